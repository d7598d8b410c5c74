# One QUIC connection for every path

## Problem

Five in seven homes are behind NATs. Between two of them a first call took about 10 round trips: a handshake with the relay, an
introduction, iroh's QUIC handshake through the relay, and a second TLS handshake inside it. A dialler that sent a long request also waited
a round trip for credit. The figures below are from `dorado-bench cold-reads` in the dev profile, on a shared machine. They compare
designs, and are not results of the product.

## Options

| Option | Outcome |
| --- | --- |
| iroh with our certificates | Not possible: it authenticates by its own raw key, and takes a socket of its own. Deleted in af5abb5. |
| noq's multipath and NAT traversal frames | Not built. They start after the handshake, so the first flight of data is always relayed. |
| A socket under QUIC that maps source addresses to peers | Rejected on paper. A packet's source does not say whether it belongs to a direct connection or to a punched one with the same peer, and a client discards packets whose address seems to change. |
| A socket under QUIC, with a flow id before each packet | Built. It costs 13 bytes, and empty connection ids return 8. |

QUIC sees one made-up address for each connection, so it never migrates and its window survives a change of path. The header's token
confirms an address with the handshake's own packets.

| Detail | Alternative | Why |
| --- | --- | --- |
| The relay's and the mapped address are packed into one IPv6 address | A field in `Contact` | Contacts are in stored, signed descriptors. Teredo packs the same two addresses. No record changed. |
| The first packet goes to the relay as a bare datagram | A connection to the relay for each dial | It saves a round trip and a handshake for the four in five pairs that end up direct. |
| The acceptor sends its credit before the handshake ends | A larger initial credit | That would break a low download limit. |
| A relay keeps packets 500 ms for a receiver that is connecting | Start through the receiver's relay | A scan's 2 MB all leave in the first round trip, and would cross one uplink. |
| Packets of 1,200 bytes | Path MTU discovery | Its probes are more bytes than a handshake, for 1% of the traffic. |

**A forwarded read must carry the reader's whole `Contact`,** and the reader must get the holders' contacts no later than they get
its own. It passes each to `expect_connection`. If that comes late, the dial costs 40 ms more.

| 2 MB from 10 holders, new connections, ms | The reader calls | The holders call |
| --- | --- | --- |
| No NAT | 332 to 334 | 293 to 298 |
| Cone NATs at both ends | 373, the first time | 292 to 295 |
| A symmetric reader, open holders | 332 to 338 | 333 to 335 |
| A symmetric reader, holders behind cone NATs, 6 relays | 589 to 603 | 508 to 561, once 684 |

The links allow 330 and 290 ms. Later calls of the reader through cone NATs took 334 ms, because the NATs still had their mappings.

## Links that are slower than their limits

A fifth of the `field` homes have a quarter of the default limits. Eleven holders at 20 Mbit/s lose three quarters of their first flight to
a reader with 25 Mbit/s. The earlier start rate halved at any loss, so it blamed the sender's uplink for that, and for random loss.

Now each direction keeps its highest delivered rate, and heavy loss lowers the rate only to that. In a cluster of 42 peers, uplinks of
5 Mbit/s settled at 5.3 to 9.6 Mbit/s, downlinks of 25 at 22 to 28, and the sampled uplinks of 20 never fell. A cold read of 2 MB at 25 Mbit/s takes
0.83 to 0.89 s, and up to 1.08 s the first time, where the link needs 0.68 s and the handshake 0.12 or 0.16 s.

With 0.2% loss a quarter of the holders lose a packet, and the read takes 30 to 120 ms longer. CUBIC would keep a window of about 38 KB at that
loss, by calculation, so single losses are ignored.

## Sharing the link

`dorado-bench shared-link` gives the part of the link that one Reno flow keeps beside a saturated peer with default limits.

| Design | TCP download, peer uploads | Both upload | Both download | Both download, repair |
| --- | --- | --- | --- | --- |
| CUBIC on each of 11 connections | 69% | 4% | 9% | 14% |
| A share of the estimated rate, by the median delay | 88% | 33% | 33% | 14% |
| The same, rising at 3% a second instead of 7.5% | | 46% | 43% | 30% |
| By the lowest delay, and only if 70% of the estimate is used | | 58% | 3% | 6% |
| A cap from the highest delivered rate, by the lower quartile of the delay | 93% | 61% | 51% | 32% |

The median would also count the queues at the readers of a busy holder, and could halve its uplink. The fourth design failed, probably because the
estimate was too far above the link for the peer to seem to use it. The price of the last is that a saturated slow link carries 77 to 87% of payload
alone, against 93%.

## Writes over QUIC and TCP

Writes were 8 to 26% slower at p99 over QUIC. Three possible causes are removed: a killed peer was silent for the whole timeout, a lost first packet
cost 1 s, and a single loss halved every later first window. I could not separate them. Pairs of clusters then ran at the same time, one with UDP dropped:

| Home links, write p50, p90 and p99 in ms | Load average | QUIC | TCP |
| --- | --- | --- | --- |
| 16 peers, `large` | 57 | 226, 289, 368 | 227, 269, 343 |
| 16 peers, `small` | 90 | 182, 2,300, 4,894 | 174, 235, 517 |
| 24 peers, `large`, with kills of different peers | 125 | 345, 1,222, 2,050 | 287, 602, 1,542 |

So 7% remains at best, with 1.6 times the CPU time. In the second row only QUIC's testbed reported late packets, and one stall lasted about 5 s. A stall may
have left small windows paced over an inflated round trip, so pacing now uses the shortest one and a reduction is bounded. That was not measured again.

## What failed

- **The highest rate of acknowledgements** put uplinks of 5 Mbit/s at up to 17 on a busy machine. A sample now runs from the first send of a burst to its
  last acknowledgement less the shortest round trip, which no delay can raise. They then stayed at 4.3 to 6.2. Starting a sample only after a pause
  put a busy relay's 20 Mbit/s at 11.
- **Readers with 32 connections,** once peers kept routing links. They refused 2,500 handshakes in a run, and the second copy of a refused first packet held a
  slot until its timeout. Cold scans in `field` had a median of 3.5 s, and 0.56 s with 128 connections and those fixes, at about half the load average.
- **A call on each link every 2 timeouts** cost an idle relay with 40 links 13 KB/s. With one after 4 timeouts without any call it is 5.4.
- **Relayed connections of saturated peers went silent.** All of a peer's relayed flows share one connection to its relay, whose window had
  fallen to 8 KB: each single loss with a queue cut it to 70% of a flight that the limiter had already kept small. Its queue was then 4 s
  old. Windows now recover, acknowledgements pass the queue, and old packets are dropped.
- **Counting sends to find a silent path.** Retransmissions back off, so the count took 7 s. It now counts from the first packet that needs an answer.
- **A stale contact replaced the announced address,** and the pair was never punched. A contact now counts only on a silent connection.
- **A relay behind a port-mapping router saw wrong ports.** Its router changes the source port when the inbound flow collides with an outbound
  one, so clients took their NATs for symmetric. Two observers must now agree.
- **One read in six of a symmetric reader took 1.1 to 2.1 s,** when the holders had closed idle connections to the reader's relay. After a pause, one packet
  now also goes through the receiver's relay. The slowest of 63 reads then took 0.77 s.
- **Starting TCP together with QUIC** where only TCP had answered. I suspect that on a short path TCP kept winning, so that one peer in `nat-faults`
  never learned its mapped address. With a delay of 20 ms it did not recur in 5 runs.

## Not built

- A stream for each class. A lost repair packet delays a read on the same connection by one round trip.
- Sending handshake packets twice. One connection in 100 loses one, and reads and writes have spare holders.
- A local address as a second candidate, for two peers behind one router.
- Dialling back over TCP for a peer without UDP. All its incoming connections are relayed.
