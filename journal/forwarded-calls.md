# Forwarding cold calls through one holder

## Problem

A scan or write through a peer without connections to the holders opened about 12, and so did its refusal. 1,000 processes on 32 cores were valid with stations
that write through their own peers (1,700 dials a second, 22 cores), and collapsed with writes through random peers (9,600 dials a second, 70% of the writes failed).

## Options

Costs are for a cold write with 14 holders. Only the chosen design was built, so the other verdicts are arithmetic.

| Design | Handshakes | Other curve operations | Verdict |
| --- | --- | --- | --- |
| Hand the whole write to a holder, which coordinates it | 1 | 0 | Fewest messages. But that holder gets a proof that it can reuse, and its death leaves the outcome unknown, where a retry could write twice. |
| Forward the read, and let the holders dial the reader, as in 6bc2353 | 14 | | It saves half a round trip, but no handshake, and does nothing for writes. |
| Forward each call, and trust the proxy to name the caller | 1 | 0 | Any holder could then write with another peer's proof, or invent a quorum. |
| Forward each call with the caller's signature | 1 | 28 verifications, and as many again for signed responses | About half of the curve arithmetic of the handshakes, for every write. |
| **Forward each call with a MAC under the X25519 key of the two identities** | 1 | 26 multiplications at the first contact, then none | Chosen |

The chosen design lies beneath the range protocol, which did not change. A failed forwarded call becomes a direct one, which is a retry as any round makes.

Three details followed from the requirements:

- **The caller needs the holder's public key**, and a descriptor has only its hash. The proxy has it from its own handshake, which costs a round trip at the first contact.
- **Revocation.** The proxy could attest each end's invitation. Comparing the digests of the three peers' revocations is shorter, and leaves the check to the proxy's transport.
- **Replay.** A session that the holder opens would cost a third round of 14 calls. A bounded set of the newest nonces, ordered by the callers' clocks, costs no message. A wrong clock causes only refusals.

## Results

Leads: 200 peers on loopback and 5 cores of a shared machine, data in memory, `small` with 30 stations at half the design load through random peers, `--max-connections 100`. One run each.

| Variant | Peers' cores | Dials of a median scan | Scan p50, p99 | Write p50, p99 |
| --- | --- | --- | --- | --- |
| Before | 4.13 | 12.0 | 112, 4,002 ms | 45, 1,379 ms |
| Before, with room for all connections | 3.13 | 2.1 | 55, 363 ms | 12, 117 ms |
| Forwarded | 2.41 | 1.1 | 38, 148 ms | 8, 38 ms |
| Forwarded, 14 silent departures in 30 s | 2.96 | 2.7 | 46, 214 ms | 10, 72 ms |

The first row is near saturation. No request failed in any run. With silent departures, the slowest writes took 0.76 to 0.80 s, which is the timeout for a silent proxy.

### 1,000 processes on a quiet machine with 32 cores

One run each. 9f941323 is the parent of f4e33ca0, which added forwarding.

| Writes enter through | Commit | Dials a second | Peers' cores | Scan p50, p99 | Scans, writes failed |
| --- | --- | --- | --- | --- | --- |
| Stations' peers | 9f941323 | 1,600 | 20.4 | 84, 581 ms | None, 9 writes. Invalid for missing fragments. |
| Stations' peers | f4e33ca0 | 310 | 19.9 | 65, 456 ms | None, 5 writes |
| Random peers | 9f941323 | 8,900 | 29.5 | Infinite | 57%, 59% |
| Random peers | f4e33ca0 | 1,900 | 29.3 | Infinite | 63%, 84% |
| Random peers | 1d213f46, with other changes too | 1,900 | 28.2 | 1.4 s, infinite | 33%, 60% |

**Forwarding removed four fifths of the dials, but not the collapse.** At f4e33ca0 it made the collapse worse. The profile of the last row is flat: system calls have 23% of the machine,
serving requests 15%, pair keys 3.0%, signatures 2.5% and the dialling side of TLS 1.7%. Writes through stations' peers already keep 73% of this machine busy. Those through random peers add a second hop for each
message, a lookup, pair keys and the check of a credential, which is more than the rest.

I tested two suspects on 200 to 250 peers:

| Suspect | Measurement | Outcome |
| --- | --- | --- |
| Slow proxies make their callers dial after all. | In two overloaded runs of 20 s, 1,226 and 167 calls fell back, where 4,000 to 4,600 writes were offered. With timeouts 6 times as long, 99% of the writes succeeded instead of 57% in one pair of runs, and 65% instead of 90% in the next. Without forwarding 59% did. | The other load on the machine decided these runs. The timeouts stay. |
| Every cold caller dialled the same nearest peer for its lookup, and then chose it as the proxy. | When callers spread over the 4 nearest, the busiest process had 1.28% of the peers' samples instead of 1.52%, in one run each. | Kept. The runs of 1,000 processes above precede it. |

## Where it is off

On home links the handshake of QUIC is one round trip. A cold write takes 3 round trips directly, and would take 6 through a proxy: its dial, the keys, and two rounds of 2. A `small` page of 1.25 MB
would need 0.5 s of one uplink of 20 Mbit/s. A home peer also has a CPU of its own for its 10 dials a second. So peers forward only among nearby peers with fast uplinks.

I forced forwarding on among 26 peers on home links. Restarted readers were still connected to most holders, and forwarded to about 5. Their cold scans had a median of 598 ms (6 scans), against 554 ms (11) with dials.
That shows no gain, and is too small to show more.

What a cold scan on home links could still save is the half round trip of the second option: 40 ms of a median of 430 ms among 1,000 peers, whose p99 of 1.2 s was on hosts that withheld CPU time. It is not built.

## Wrong guesses

- I took the handshakes for the whole difference between the two cases of 1,000 processes. The first runs of 200 peers seemed to confirm that, but their load left room.
- I first forwarded only in a network with more peers than `--max-connections` keeps. But peers on loopback keep 1,638, so the 1,000 processes would never have forwarded. They do not collapse from evictions, but while
  they build a full mesh. The threshold is now at most 128 peers.
- A single timeout for a forwarded call would have turned every stall of the disks into 14 dials for each write. So a waiting call pings along its path.
- At first each call pinged by itself, 13 for each waiting round and interval, and a round that stalled for T/6 searched the ring, which dials. The calls through one proxy now share their pings, and a live proxy counts as a sign of life.
- With jitter on those pings, the calls of a round gave up a silent proxy at different times. The first 12 made a quorum, and a holder never got its fragment. A scenario found that. They now give up together.

## What remains

- Writes through random peers exceed this machine, as above.
- A forwarded page crosses the network twice, and the proxy does not cancel a call that its caller has dropped. The last row sent about 3 times the bytes of its complete scans.
- A silent proxy costs its callers 0.75 s, until they suspect it.
- Each call is forwarded by itself, so the proxy sends up to 13 responses for a round. Answering once would need a second request for the holders beyond the quorum.
- A request for a new range still dials one peer for its lookup, and the proxy unless that is the same.
