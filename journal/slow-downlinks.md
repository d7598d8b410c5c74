# Scans through slow downlinks

"Leads" are single runs of `field` with 17 to 28 peers on 4 cores, at 30% to 120% of the design rate of writes, with a build that logged every request for a block. Each has 60 to 210
scans, of which about a fifth enter through a downlink of 25 Mbit/s, and some find values in a cache. So they show mechanisms and medians, but no p99. 35 peers saturated those cores (scan p50 1.8 s).

## Problem

The tail of `field` is the fifth of the scans that enter through 25 Mbit/s. A warm one needs 0.85 s: two round trips and 680 ms of data. The first lead showed:

| Part | Measurement |
| --- | --- |
| Overflow | Each of up to 28 sources got 128 KiB of requests at once, and sent its standing credit. Those routers dropped 4 to 9% of all packets. |
| Overlapping scans | The 3 slowest scans, at 1.2 to 1.8 s, each shared the downlink with another one, and both ended late. |
| The last blocks | Up to 250 ms passed with an almost idle link, while one or two responses waited for a retransmission or a slow holder. |
| Early assignment | The whole page was assigned in the first 100 ms, by rates that mostly measured the reader's own queue. |
| The second range | Its quorum took 200 to 450 ms, behind the first range's blocks. |

By calculation, the overlaps decide the p99 once the rest is gone: a peer scans every 8 s, so 9% of the slow scans find another one in progress. In order of arrival, the p99 of warm scans would be 1.2 s.

## Options

| Option | Judgement |
| --- | --- |
| Faster growth of credit | [Lost earlier](scan-overlap.md#faster-growth-of-credit-which-lost). |
| Credit in the order of the scans | Not built. The standing credit of 28 sources overflows the buffer by itself, and the blocks are still assigned early. |
| The reader sends its requests at the link's rate, each with its credit | Built. It knows every response's length, which the transport does not. The simulators run it unchanged. |
| Ask for the first bytes beside the listing | Not built. It would save 80 ms, and needs a request that names no write. |
| One acknowledgement for 10 packets | Not possible: [noq panics](dependency-audit.md) with that setting. |

## Changes

| Change | Gain by itself |
| --- | --- |
| One window for all pages, oldest first, with credit in the requests, and blocks in order | Leads of 21 peers: drops 4.0 and 9.4% before, 0.3 and 0% after. A slow scan of one page alone: p50 927 and p90 1,025 ms before, 874 and 937 after. Fast readers: p90 525 and 482. Simulated on equal links: 0.36 s before, 0.33 after. |
| A redundant request for each of the last blocks | Leads: p50 834 and p90 893 ms, together with two small changes of the estimator. Redundant requests are 5 to 6% of all, and 55 to 65% of them are answered. In the schedule's test, no single lost response delays a page beyond 760 ms, where 710 are the least. |
| Each block is decoded as it completes | Leads: from the last byte to the last value 8 to 16 ms before, and 60 to 100 on busy cores; under 2 ms after. |
| A source that is silent is hedged by its silence, not by its estimated latency | Not measured alone. In a lead with silent departures, a hedge to a peer without a connection had held a scan for the whole timeout of 1 s. Hedges rose from 5% to 8 to 10% of the requests. |
| The estimate stays within 15% of its median | Leads of 17 peers, with the next row: the slow readers' estimates at p90 and p99 were 28 and 71 Mbit/s before, 23 and 24 after, and the drops 1.2% and 0.2%. The latencies differed by less than their noise. |
| The window is a third larger while the reader's own uplink has a backlog | Not measured alone. Behind its own moves, a reader's responses took 170 to 200 ms instead of 130, and its downlink carried 200 KB in 100 ms instead of 300. |

`small` was unchanged in one pair of leads: p50 320 and 308 ms, and 700 to 740 through slow downlinks. Most of its bytes come with the listing, outside the window.

## Result

One run of 70 peers on a quiet machine with 32 cores, at 7f6f7d6f, which lacks the last two changes and has faster cold connections too: scan p50 562 and p99 1,611 ms, where d77054e3 has
690 to 750 and 1,760 to 2,270. The median through 25 Mbit/s is 1.0 to 1.1 s. The goal of 1.4 s is missed. [Results](../docs/results.md) has the later runs.

## What failed

- **An estimate that decays only if three samples are below it.** It had fallen to 17 Mbit/s within one scan. With the slower decay, its median on 25 Mbit/s was 30, its p90 70, and the routers dropped 4 to 5%.
  The meter sees bytes after QUIC has ordered them, so each overflow's retransmissions release bursts that raise the estimate. The median replaced it before it was committed.
- **No hedge for a block that has a redundant request.** With 6 slow holders both were slow, and a simulated scan took 1.96 s instead of 0.9 to 1.3.
- **A first burst of 70 ms, and then 1.5 times the rate.** In the window's test it overflowed with an estimate that was a quarter too high. It is now 60 ms and 1.33, which is tested up to a tenth.
- **Wrong guess: fast readers lose 3 to 5 round trips to credit.** A warm one has a standing window, and gained only 15 to 50 ms at the median.

## What remains

| Obstacle | Measurement |
| --- | --- |
| Two scans share a slow link | In the leads of 17 peers, the slowest 1 to 3 scans were second in line, at 1.4 to 2.1 s. Two pages need 1.55 s. |
| The last blocks need slow holders, where few spares have the readings | In the same leads, such responses took 600 to 800 ms. |
| Cold scans | 4 of the 6 slowest on the quiet machine were through readers, one with 2.1 s of waiting for connections. No trace of 70 peers was taken, so the transfer of the other two (1.7 and 1.9 s) is not explained. |
| The response to the client follows the last block | 20 to 50 ms for 2 MB, because a page is returned whole. |

### Twice the load

One run on the quiet machine, at 48d008ba, which lacks the last two changes, was valid, with a steady backlog: scan p50 919 and p99 3,994 ms, and 1 of 709 scans failed. The goal of 2.5 s is missed,
and one run does not show that it stays valid.

| Resource | Use |
| --- | --- |
| Uplinks of 5 Mbit/s | 80% |
| Uplinks of public peers with 20 Mbit/s | 81%, of which 4 Mbit/s are relayed |
| CPU | 25 of 32 cores. I had expected 40, from the 20 of the design load. A profile of the peers is flat, with QUIC's work for each packet at the top. |

7 of the 8 slowest scans entered through one peer with 5 Mbit/s behind a symmetric NAT, and waited 5.8 to 19 s for responses. The other classes had maxima of 1.6 to 3.9 s. Its own uplink or its relay's
is the likely cause, but no trace separates them. The next steps would be that trace, and less of the relays' uplinks for their own scans and spares.
