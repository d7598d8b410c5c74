# Overlapping the steps of a cold scan

## Problem

In `field`, the slowest 1% of scans took 2.3 to 2.9 s, and nearly all were cold. A build that logged every dial, answer and block showed their sequence:

| Step | p10 to p90, ms | What it waited for |
| --- | --- | --- |
| Lookup | 0 to 380 | The 2 nearest peers, which half of the time were both behind NATs and not connected |
| Quorum | 200 to 520 | The tenth holder. The first ones had answered after 90 ms, and the downlink was idle. |
| Blocks | 600 to 1,260 | Credit, relayed paths, and second dials to holders that had just answered |

The second dials were a surprise. A reader with 32 connections closes the least recently used idle one, and that was a holder between its answer and the
quorum. In the slowest traced scans, 15 to 26 of 70 requests for blocks went to a peer without a connection. A scan whose 20 readings are in two ranges paid all three
steps twice, and such scans were 8 of the 15 slowest cold ones once the second dials were gone.

## Changes

"Leads" are single runs of 56 peers at half the design load, on a machine at load 100 to 900, with about 53 scans through readers each. Their total times varied
more between runs than between commits, so each change is judged by the step that it touches.

| Change | Gain by itself |
| --- | --- |
| The connections with the latest foreground calls are not evicted | Lead: of the 25 slowest scans, 15 asked a peer without a connection for a block before, and 5 and 3 after |
| A first lookup asks 4 peers, not 2. Most are holders, so their dials are not wasted. | Lead: lookup p90 383 ms before, 236 and 343 after |
| Blocks are requested from the first holders while the quorum is late | Lead, with the first and the next row: blocks p50 951 ms before, 792 after. The quorum went from 395 to 466 ms, probably because handshakes then share the downlink. |
| A source's latency is its connection's round trip, without its dial | Not measured alone. A holder that answered at 500 ms counted as 500 ms away, so it was neither chosen nor hedged in time. |
| A scan with a limit reads the next range while the values of this one arrive | Simulated on home links: the next range is asked 126 ms sooner. A cold reader also overlaps that range's lookup and dials. |
| QUIC stays in the race during TCP's TLS handshake, dial-backs get QUIC slots, and a lost first packet is resent after 0.3 s, not 1 s | Not measured alone. On a busy machine many dials missed the 15 ms and got TCP's slow start. |
| Only connected holders list entries | Within the noise: `small` had a p99 of 1,583 ms without it and 1,556 with it, and a cold median of 1,064 and 1,061. It applies to pages of more than 32 entries. |

## Result

A quiet machine with 32 cores, 70 peers at the design load, seed 1, one run each, with all changes but the last. Times are in ms.

| Setting, profile | Before: p50, p99 | After: p50, p99 | Cold before: p50, p99 | Cold after: p50, p99 |
| --- | --- | --- | --- | --- |
| `field`, `large` | 770, 2,800 | 684, 1,982 | 1,700, 3,100 | 1,116, 1,817 |
| `field`, `small` | 657, 2,069 | 525, 1,583 | 1,531, 2,515 | 1,064, 1,610 |
| `home`, `large` | 570, 1,044 | 553, 878 | 841, 1,209 | 757, 900 |

The `small` run after the changes was invalid, because a move was in progress 5 s after its load. Every goal of `field` is still missed.

## Faster growth of credit, which lost

ea265c84 let a transfer's credit grow by twice its received bytes, and kept the downlink's estimate through bursts. 2ab43ccb removed it. These are single
runs in `field` that shared the machine with a second run, which inflates `large`, so they compare only with each other.

| | Without | With |
| --- | --- | --- |
| `large`: p50, p99, cold p99, ms | 1,027, 2,729, 2,963 | 960, 2,726, 3,404 |
| `small`: p50, p99, ms | 520, 1,556 | 577, 1,704 |
| Packets that downlinks of 25 Mbit/s dropped, `large` | 1.3% | 3.4% |

With seed 2, `large` had a p99 of 3,975 ms without it beside a second run, and 2,245 ms with it alone.

## What remains

The last two rows are the subject of [a later entry](slow-downlinks.md).

| Obstacle | Measurement |
| --- | --- |
| Holes are punched late, so a cold scan's blocks start relayed | Most holes opened 400 to 900 ms after the dial had ended (leads). The first answer takes 160 ms. The offer and its reply could carry both UDP addresses. |
| A holder behind a NAT answers after five direct round trips | The dial to its relay, the introduction and the call take 400 ms. Only a request that travels with the introduction would shorten that. |
| Credit grows for 3 to 5 round trips | Readers with 100 Mbit/s received 2 MB in 400 to 600 ms, in one burst for each round trip (leads). |
| Downlinks of 25 Mbit/s overflow | Their routers drop 1.5 to 2.5% at a mean use of 20%, and their blocks take about 1 s where 0.8 s is possible. A connection that has ever carried relayed data keeps a window of 250 KB, which is the likely cause. |

## Wrong guesses, and options not built

- **The path of every source is unknown.** `TransportSwitch` did not forward `find_path`, which looked like the whole answer. Only a peer with `--monthly-limit`
  uses it, so no benchmark was affected. It is fixed, and a lint now requires that type to implement every method.
- **Use a distant peer's cached descriptor at once.** It would save the slowest lookups 300 ms. But readers that began with a stale descriptor, in one trace 20 epochs old, showed the price:
  a round trip, and dials to former holders.
- **Prefetch from every holder with its listing.** The reader does not know then which holders are slow or relayed, and the long answers would delay the quorum.
