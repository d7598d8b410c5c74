# Positions, moves and leaders

## Problem

Key order must survive on a ring whose keys are not uniform, with no coordinator. A network starts as
one range on 14 peers, so everything else has to be reached by local decisions.

## Positions

| Option | Why it lost |
| --- | --- |
| Fixed peer ids under a global distribution model | Each retraining moves keys. See [the comparison](#fixed-ids-under-one-cdf). |
| A gossiped histogram, from which each peer computes its quantile | It needs agreement on ranks, and a second structure that can be stale. Not built. |
| A light peer takes as its position a key drawn from a heavy peer's data | Chosen. Positions are samples of the distribution, so the routing table is also its model. |

A position only selects the windows that a peer is in. Leaders then move slots one at a time, so a wrong
position costs traffic and never redundancy. With 1,000 peers and 5,292 ranges grown from one, the
fullest peer had 1.19 times the mean, without any churn.

## What went wrong

| Failure | Cause | Change |
| --- | --- | --- |
| Slots moved to one light peer, and then all moved back. | The children of a split survey at the same moment, and saw the same load. | A leader reserves the slot's bytes at the candidate, and decides on the load that includes earlier reservations (abb6eab). |
| One peer led every range of a young network. | Children keep their parent's slots, and slot 0 led. | The order of leadership starts at a slot that the range's start selects (e2ef131). |
| A merge never finished. | The left range rebalanced away from the holders that the right one was moving to. | The left range keeps its holders while it is asked to, across epochs (3cd23db). |
| Every replacement waited for one peer. | A peer that has just joined has the least load. | Candidates are ranked by their repair queue first. |
| A zone held 3 slots of a range. | A silent holder sends no report, so it did not count in its zone while another slot was replaced. | It counts until it is replaced, with the zone in the routing table. A candidate that fits and is merely slow is awaited. |

The gains were not measured separately.

## Following a drifting load

All traffic here is that of `dorado-bench balance`: one station per peer, Zipf 0.8, half of the stations
new during the run, and each rank drawn again twice. "Moved" is fragment bytes moved per fragment byte
written. Divide the limit of 0.5 by 1.4 to state it per value byte: 0.36.

The first policy (fde3eaa) was measured before anything was changed, and at 300 processes it already
met the limits: max/mean 1.34 (1.53 at worst), 0.25 moved, rank correlation 0.951, 11.5 shared holders.
The wrong guess was that this carries over. At 300 peers a window is a quarter of the ring, and slot moves
do everything. At 40,000 it is 0.6%, the busiest station needs 4 windows, and relocation decides.

The steps were tried in the simulator with 10,000 peers, Zipf 0.9 and 0.15 writes/s per peer, which
keeps the busiest station larger than a window and runs in 30 s. Each row is one seed, when the writes
end. Rows in one group differ only in the named setting.

| Setting | max/mean | Moved | Shared | Lesson |
| --- | --- | --- | --- | --- |
| Only peers below 0.7 of the mean relocate | 1.47 | 0.58 | 8.0 | At 40,000 this stayed near 2. Most light peers are at 0.8, so the supply ran out. |
| Peers below 0.9 | 1.40 | 0.58 | 7.8 | |
| | | | | |
| Moves forecast 10% of growth | 1.40 | 0.51 | 8.4 | A long forecast chases the noise of a short history. |
| 3% | 1.35 | 0.40 | 9.3 | |
| 1% | 1.39 | 0.40 | 9.7 | |
| No forecast | 1.45 | 0.49 | 9.2 | Cold slots then move in place of growing ones. |
| | | | | |
| Relocations forecast 25% | 1.35 | 0.40 | 9.3 | |
| 10% | 1.37 | 0.36 | 9.5 | |
| No forecast | 1.37 | 0.35 | 9.5 | The trend gains nothing here. It is kept at 10% for a hot spot that outruns the moves, which is not measured. |
| | | | | |
| Split at the middle | 1.37 | 0.53 | 9.3 | It also makes 50% more ranges. |
| Split before the append point | 1.35 | 0.40 | 9.3 | The largest single gain |
| The same, and mix holders while the range is nearly empty | 1.37 | 0.41 | 5.9 | Mixing is almost free in bytes, because it replaces later moves. It takes 50% more epochs. |

Also tried, without a gain: a threshold that rises with the range's fullness (0.35 moved without it, 0.40
with), a wider least gap (0.53 at both 15% and 30%), and a split at 97% (30% more moves). A window of a
fifth raised the rank correlation from 0.961 to 0.971. It stayed a quarter, because repair gains from it.

The last step raised the load at which a window attracts peers from 1.25 to 1.33, and let ranges share
one more holder. At 40,000 peers that took the moved bytes from 0.38 to 0.35, and max/mean from 1.23 to
1.28 (bce4e09). Later figures, real and simulated, are in [earlier-results.md](earlier-results.md).

The mean load is gossiped as one averaged number. Loads in the peer records were rejected on paper: each
10% of growth would flood every table with every record.

## Fixed ids under one CDF

`dorado-ring-sim fixed-ids`, with 40,000 peers and the same writes. It gets an exact model for free,
and its imbalance is the mean just before a retraining. The first three rows put a key on 14 successive
peers. The others hash it over 256, so that a small shift moves only a part of the data.

| Peers per key | Retrained after growth of | max/mean | Moved |
| --- | --- | --- | --- |
| 14 | 1% | 1.79 | 65.8 |
| 14 | 5% | 4.79 | 18.7 |
| 14 | 25% | 14.2 | 5.2 |
| 256 | 1% | 1.07 | 6.2 |
| 256 | 5% | 1.35 | 6.3 |
| 256 | 25% | 2.39 | 3.7 |

At the same balance it moves about 18 times as much as moving peers does. One station that grows shifts the
quantile of every key after it. It was never a candidate for the peer, and stays as the simulator's baseline.

## Draining the first holders

A bulk load into an empty cluster arrives at the rate of 14 downlinks, and leaves at that of 14 uplinks. With 20 Mbit/s up
and 100 down, the first holders had 90% of 1.5 million small readings when the load ended. Sync, the copies and the
handoffs then took about 140 B per row and slot, and ran at 35 MB/s, the sum of 14 uplinks. A move under the load took 3 to 6 s, and the last range split so
often that its newcomer did not finish Sync for 11 s.

Each pair below ran at the same time on 150 peers with 300 stations, at a load average of 80 to 230. Neither change was kept,
and neither was landed.

| Change | Max/mean about 2 after, without and with | Why it lost |
| --- | --- | --- |
| A holder above 3 times the mean is relieved without waiting for fragments, also along with a split | 118 s, 119 s | The uplinks are the limit. It also moved 1,019 MB in the repair classes, against 228 MB. |
| The newest holder lists the entries for Sync, with 128 writers | 156 s, about 160 s | No gain |

A random order of the stations, which the first pair had, did not help either. With 128 writers the drain moved three times
the bytes of that with 32, for a cause that was not examined.

Only spreading before the load can help. That needs a limit of the range size that follows the mean load, so that
100,000 rows make 70 ranges, and a loader that starts slowly. The gossiped mean is too low during a fast load to set that
limit, which would then make thousands of ranges. It is not built.

## What remains

- **The first holders are still a bottleneck.** A split moves no data, and a range moves one slot per
  epoch. Preloading 1.5 million small readings into 300 new peers took 50 and 53 s just before efd3894,
  and 65 and 55 s with it, alternately on an overloaded machine. Nothing here shortens the first moves.
  Splitting a young network's ranges early, while they are cheap to move, was not tried.
- **What mixing costs writers is not known.** Write p99 at 300 processes was 28 ms before and 94 ms after,
  in single runs under different outside load. Each move is an epoch, and costs a writer one retry.
- **Moves trickle on after the writes.** No real run with the default table had 5 quiet seconds within a minute of its last write.
- **A move costs 170 to 300 calls,** estimated from the rounds: surveys, Paxos, Sync and handoff each ask
  all 14. About half are surveys.

## The limits of the placement model

`dorado-ring-sim` called the policies, routing table, gossip and search of `dorado-core`, and simplified the rest.

| Command | Simplifications |
| --- | --- |
| `balance` | Every peer knows the ring. A move takes 1 s, and repair no time. There are no merges, hash partitions or link limits, but a new cluster takes at most 20 times the mean write rate per holder. |
| `routing` | Tables start converged, an exchange takes T/12, and no message is lost. A descriptor is always at its 4 nearest live peers. Gossip is simulated. The other jobs are calculated from their production rates and estimated message lengths. |
| `fixed-ids` | The baseline of this page: fixed peer ids under one retrained CDF |
