# Mirrors instead of referrals

## Problem

The top station of 40,000 peers needs 340 uplinks, and has 14. Referrals to earlier readers ([cache-referral.md](cache-referral.md)) cost a
round trip to the holders and then a handshake with a cache, and each reader still dialled the holders. A new reading needed a second
mechanism, the forwarder. Simulated p99 of the top station was above 1 s among 1,000 peers.

## Options

| Design | Verdict |
| --- | --- |
| Referrals and forwarders | Built, and last on main at `1f17a2d`. Removed in `4eb42c0`. [forwarded-reads.md](forwarded-reads.md) has both sets of figures. |
| A peer on the path makes one quorum read for all waiting readers | It adds a round trip, and a safety rule for who may join a read. A reader still needs ten senders for the bytes. Not built. |
| A caching proxy for each slot, which revalidates with its holder | 80 ms for each level. Not built. |
| The holder passes each fresh page down a tree, as hashes | 40 ms for each level, and no safety rule at all. Chosen. |

Content-defined chunking would have made the mirrors ignorant of pages altogether. It costs two chunks at each change, and the
simulator's values are mostly zeros, which it would have flattered. Pieces follow the segments and long fragments instead.

## Four versions of the planner

Simulated: 600 peers, of which one station gets 100 scans/s from the first instant, and 3 large writes/s.

| Planner | Result |
| --- | --- |
| Add a mirror when a page waits, choose the earliest finish, and forget a mirror at a timeout | Every scan failed for good. Both queue estimates were capped at 1 s, the tie went to the holder, and it never fed its mirrors. |
| A lower cap for mirrors, which report how many senders are below them | 15 to 22% failed. The counts grew in cycles, and the trees became deep and narrow. |
| Breadth first, by virtual queues | 44 to 70% failed. Whichever mirror looked idle got every page for a round trip, because its report was that old. |
| The count from the measured demand, and the choice among the three least recently used | None failed. p99 was 2.9 s in the first 4 s, and then 0.64 to 0.99 s. |

The lesson is an old one: feedback that is a round trip old herds, so the common case must be open loop. I tuned the feedback twice before I read a trace.

Two reads of the same pages within 2 s first counted as popularity. A scan and its reverse then lost a tenth of the link to replication.

## Overload

Once holders refused reads by their backlog, 26 peers at three times the holders' capacity, all of them each other's mirrors, showed no good choice:

| A saturated mirror | Goodput, of the holders' 15.9 scans/s | Other effect |
| --- | --- | --- |
| No mirrors | 13.1 | Every refusal within 2 s |
| Drops the page | 15.1 | A third of the refusals took over 2 s, and some scans timed out |
| Keeps every page | Not reached | Scans timed out |
| Returns the page to the holder | 10.4 to 11.7 | Scans timed out |

None of these passed. The trace of a sudden crowd of 425 scans/s among 4,000 peers then showed the common cause: pages that overdue mirrors
returned bypassed admission, and one holder queued 27 s of them. Now a mirror refuses by its own queue, and a holder refuses a popular or
returned page behind more than 0.5 to 1 s, by the read's priority. The scenario passes on 20 seeds, with at least 80% of the holders' capacity.

## What remains at 425 scans/s

Simulated among 4,000 peers with 3 large writes/s, in single runs. The trees fill within about 6 s, and the median is then 490 ms. The p99 is 1.5 to 5 s.

- In 3% of the reads a write lands between the holders' answers. The reader then dials the holders for a fragment or a write-back, which took 0.2 s at
  the median and over 1 s in a tenth of the cases. Waiting for the eleventh page first, or delivering pending fragments too, would avoid most of that.
- Rebalancing moves the station's slots, and each new holder starts without mirrors. I first blamed the split by load, and took mirrored pages out of
  a range's load. The moves went on. A former holder could hand its mirrors to its successor.
