# Digests from the quorum, bytes from the fastest sources

Every figure from real peers here is a lead: one run of 35 peers, with unoptimized binaries, on a machine at load 90 to 160.

## Problem

In `field`, a scan asked 11 holders for their entries and their tenth of the bytes, and waited for 10. A range has about
3 holders with 5 Mbit/s and 2 behind relays, so nearly every scan waited for one of those. Their pages took 2.1 s at the
median and 24 s at p99, against 0.3 s and 1.2 s from a fast holder. A hedge needed a time without any chunk, so a source
that trickled was never replaced. Each scan also added 200 KB to the uplinks that were already full, which delayed writes.

## Options

| Option | Judgement |
| --- | --- |
| Rank the holders, and keep one round trip | Not built. A cold reader has no ranking, and with 5 slow or relayed holders the quorum still includes one. By calculation that is 45% of the ranges. |
| Ask all 14 for everything | Not built. It adds 40% to a downlink that takes 680 ms at 25 Mbit/s, and fills the slow uplinks further. |
| A first part of the bytes with the digests | Not built. It delays the quorum by its transfer time, and the link still idles for a round trip afterwards. |
| Digests from all 14, then blocks from any holder or spare | Built. It costs one round trip. The first step also opens the connections and reports each uplink, so it serves a cold reader too. |

With blocks, 6 slow holders share the 2 slots that the 8 fast ones cannot send, instead of 2 of them sending a whole slot each.
So most of the gain needs no spare. A spare lags by 6 s, so it lacks the newest readings, which are the ones that scans read.
The holders' reports name those keys.

## Gain of this change alone

`dorado-bench main-job --peers 35 --readers 3 --setting field --profile large --duration 45s --seed 1 -- --range-size 4MB`, before
the measured uplinks, the choice of relays and the new congestion control:

| | Before | After |
| --- | --- | --- |
| Scan p50, p90, p99 | 2.2, 8.1, 36 s | 0.82, 1.8, 3.0 s |
| Failed scans and writes | 1 of 199, 12 of 1,191 | None |
| Write p90 | 6.9 s | 0.98 s |
| Scan traffic of a 5 Mbit/s peer | 1.7 to 2.3 Mbit/s | 0.6 to 0.8 Mbit/s |
| Bytes of pages and fragments, for 398 MB of values | 502 MB | 408 MB |

Both runs were invalid, because the repair backlog grew. The CPU of all peers rose from 3.9 to 5.1 cores, which includes the
work that used to time out. Small values are now decoded one by one instead of by segments; that cost was not measured.

Simulated on equal home links, a scan of 2 MB takes 0.36 s, where the limit with two round trips is 0.32 s. It receives 1.01 times its
values' bytes, where the 11th holder made that 1.1. With 6 holders at 50 KB/s, of which the reader knows nothing, it takes 1.3 s; one
slot takes 4 s at that rate.

## Together with the other changes

The same command at 70a28fee, with measured uplinks, weighted placement, the choice of relays and the new congestion control, was
valid: scan p50 0.63 s, p90 1.3 s and p99 2.0 s, and 1.7 s for warm scans. No request failed. The goal of 1.5 s is missed. The two
slowest scans were cold, through a peer with a downlink of 25 Mbit/s, whose limit is 0.92 s.

The run's trace has 507 pages, those of the audit included. At p50, p90 and p99 their first step took 87, 167 and 337 ms, and their
blocks 277, 650 and 1,065 ms. Of the requests for blocks, 27% went to spares or earlier holders, 4% took a relayed path, 7% went to a peer
without a connection or to the reader itself, and 3% got no response before they were cancelled.

A block has two chunks, and a call counts as `queue` until its first. So the benchmark's `queue` now includes most of the transfer.

## What went wrong

**Long scans fell from 86% to 79% of the downlink** (simulated, 40 MB). Four pages shared the link, ended together, and left it idle for
two round trips.

| Attempt | Share of the link |
| --- | --- |
| Start the pages a round trip apart | 78%. They were in step again after one round. |
| A lock, taken after the quorum and held until every block is requested | 76%. The first page could get it last, and the window waited for that page. |
| The lock's queue entered before the quorum, a brief wait for the page ends, and windows of 128 instead of 96 KiB | 83%. The last block is requested too late to cover a round trip. |
| The lock released after a third of the bytes | 82%. A source interleaves its responses, so they complete late and together, and the next window comes too late. |
| The lock released after a round trip, and blocks of 96 KiB, so that a page is requested at once | 80%. The third block exceeded the window, and queued behind the next pages. |
| One block for each later page, and the lock released by the count of received bytes, with 3/4 of a page outstanding | 81% to 88% over 15 seeds. The simulator counted bytes before its downlink's queue, so the lock was released too early. |
| The same with that counter corrected | 84% to 88% over 20 seeds. The four tasks entered the lock's queue in random order. |
| Those tasks started 1 ms apart | 87% to 88% over 20 seeds, in both directions |

The larger window has a price: the scan with 6 unknown slow holders went from 0.97 to 1.28 s.

**Overloaded holders lost goodput**: 11.7 scans/s of a capacity of 15.9 (simulated). They admit a page by their backlog, but its bytes
now came a quorum later, so admission oscillated between 6 and 26 MB/s. A reader now asks for entries and fragments together if most
holders report a busy uplink. With the utilization as the only sign, that gave 10.9: it is a mean over 3 s, and the reports arrived
after the oscillation had begun. With half a second of backlog as a second sign: 13.3.

**Requests to empty sources.** Asking each of 10 empty or dead sources for each block exceeded a scenario's limit on request bytes. A source
that probably has nothing now gets one request at a time, and none after its second miss.

## Not built

- Requests for blocks beside the first step, from holders that a warm reader knows to be fast. They would save the round trip.
- Listing the next range while the blocks of this one arrive. A scan with a limit pays both round trips for each range.
- Using the answers that arrive after the tenth. Those holders count as slow for this page.
