# Limits on dials and connections

## Problem

1,000 peers that restarted at once with a failure timeout of 1 s collapsed into 27,000 dials per
second. Separately, 256 sockets that sent nothing held every handshake permit, so real peers waited in
the listen backlog and took the listener for dead.

## Choices

**A call waits for a backoff, and does not fail from it.** Failing fast would let the failure detector
count one refused dial twice, which is all that it needs to report a death. The cost is that calls to
a dead peer take up to an eighth of a timeout longer. A connection from that peer takes over the
waiting calls, so a restart is noticed at once.

**A full listener refuses with a TLS alert.** Leaving the socket in the backlog looks like silence.
The alert costs 7 bytes and no cryptography, and the dialler reports it as `Refused`.

**A refused dial is repeated** (7778380). At first it failed its calls, although the listener was already
closing an idle connection for it, and the test of calls that race with eviction had to retry refusals.
Holding the socket in the listener until there is room would have stopped accepting during a flood. No
request has been sent at that point, so the dialler can wait, as it does for its own limits.

**50 dials per second at home, 500 otherwise.** A gateway to 1,000 peers misses its 512 connections
half of the time, so by calculation 50 per second would hold it to about 7 puts per second.

## What failed

- `TcpStream::readable` returned at once on accepted sockets without input, so every silent socket
  looked like a handshake in progress and none was evicted. `peek` is exact.
- A socket could get input between its selection as the victim and its eviction. It was then closed
  in mid-handshake, which its dialler took for a failure, in 3 of 5 runs of the eviction test.

## Result

No gain was measured. 300 peers with 583 ranges were killed and restarted on 4 cores, once with each
version, on a machine whose other load was not constant. The rate was 500 per second.

| Version | Time until no range was degraded | Dials |
| --- | --- | --- |
| Before | 38 s | 56,246 |
| After | over 46 s, with 293 of 8,171 slots left | 64,674 |

There are 44,850 pairs, so few of those dials were retries, and this size does not reproduce the
collapse. On 2 cores neither version had recovered after 70 s. The collapse was 27 dials per second
for each peer, which is under both default rates: only the backoff and a lower `--dial-rate` act on it.
