# Small requests failed behind a large put through relays

Found by an independent tester (a model).

## How it showed

A peer with 20 Mbit/s behind a symmetric NAT put 8 MiB through relays with 3 Mbit/s. About 40% of its small requests timed out meanwhile.

## Cause

The peer sent at its own rate, so the backlog moved from its outboxes into 14 QUIC streams and the relays' queues, where nothing overtakes it. A trace
showed windows of 200 to 450 KB on connections that carried 30 KB/s, a second of queue, whole flights lost, and then stalls of 2 s.

## Options

Each cell has the failed small requests of one writer, and the time of its large put. They are single runs of two or three puts, on a shared machine.
The writers together put 8 MiB.

| Design | 1 writer, 4 relays | 4 writers, 3 relays | 8 writers, 2 relays |
| --- | --- | --- | --- |
| Before | 23 of 190, 22 s | | |
| A: a stream's unsent bytes follow its rate | 27 of 210, 23 s | | |
| A, and B: relayed connections share a limiter at the relay's uplink | 0 of 522, 40 s | 21 of 158, 25 s | |
| B, and C: that limiter slows while frames arrive late | | 0 of 312, 20 s; p99 of 5.4 s | 47 of 190, 43 s |
| A, B and C, which is the fix | 0 of 720, 39 s | 0 of 402, 13 s; p99 of 1.4 s | 36 of 212, 45 s |

**Wrong guesses.**

- That the 48 KiB of unsent bytes in each stream were the main delay. They matter only once the windows are bounded.
- That in the last column, long frames starve behind short ones in the relay's limiter. Ranking all full packets equally gave 47 failures of 236, and was not kept.

A window that shrinks with the delay was not built. The controller cannot tell a relayed path from a punched one, where it would starve behind a competing flow.

## Cost

A peer's relayed traffic is at most the uplink of its own relay, although it could also use those of its receivers.

## What remains

The last column, where handshakes through the relays already time out at the start of the network. The first second of the writers' puts fills the relays' queues
before any report of the delay returns.

## Tests

`small_call_overtakes_a_transfer_through_a_slow_relay`, and those of `nat/relay_share.rs` and `quic/send_backlog.rs`.
