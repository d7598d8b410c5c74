# Spreading a single append point

## Problem

With time-first keys, every write goes to 14 holders. On 300 peers with 3 Mbit/s up and 15 down that gave
170 to 180 writes/s and a max/mean load of 22, against 520 and 1.5 for random keys. Key splits only move the
append point into a new range with the same holders.

All runs below had 300 processes on one machine that other jobs kept busy, one run each.

## Representation

| Option | Why it lost |
| --- | --- |
| Arbitrary hash intervals | Overlap queries need a two-dimensional index, and any two cuts leave slivers that never merge. |
| One descriptor for all partitions of an interval | A new kind of Paxos instance, and one failed holder would change every partition's epoch. |
| Hash prefixes | Chosen. Two intervals are nested or disjoint, a lookup is one probe per depth, and each has one sibling. |

The range protocol did not change. The model check and the first 400 simulator seeds passed at once.

## Moving 14 slots quickly

| Option | Why it lost |
| --- | --- |
| Replace all holders of an empty range in one epoch | The newcomers have no synced mark, so a power cut before Sync freezes the range. It also needs a proof of emptiness. |
| Split ahead of the append point, and move the empty part | It has to extrapolate strings, and one writer with a fast clock fills the part. |
| Wait for each newcomer's fragments, as other moves do | They travel in the rebalance class, which gets 1/33 of a saturated link. |
| One move per epoch, waiting only for Sync | Chosen. 14 moves took 5.5 s, at 0.15 to 0.3 s each once the queues had drained. |

Only the last was built. A descriptor now lists up to 20 earlier holders, since all 14 may be needed.

## Detection

I first meant to keep a meter in each region. A range at a saturated append point splits by size several times
a second, so it has no history. The sample therefore belongs to the peer.

The first rule wanted 60% of each period's writes beyond the previous period's median. One run then took
30 s to partition and another 12 s. My explanation is that writers behind one congested queue finish together and
begin together, so that two periods see the same keys. The rule now wants 85% after three periods, and a
property test has such waves.

One later jump stayed at a max/mean of 3 to 6 until 30 s. The partition count came from the quietest of the 4 periods, which can
have only the start of the load, so it was probably too low. It now comes from the last period. In a later run the jump was below 3 from 15 s on.

## What kept it from reacting

The first run (1 Mbit/s up, 5 down, two writes in flight per peer) decided no epoch for 35 s, and made no
partition in 80 s. Under a saturated download limit, a control message waits as long as the writes, 1 to 3 s.

| Change | Effect |
| --- | --- |
| Connections with recent control calls go first in the download limiter | None that I could see: surveys took 1 to 3 s with it, and 1 to 2.6 s without. Not kept. |
| No search of the ring while 9 holders have answered something recently | Every stalled write had started a search, because searches were rationed per key: about 70 per peer in 50 s. |
| The split no longer needs all 14 answers to a survey | Surveys had 11 to 13, so the split that ends the congestion was never proposed. With the previous change, a jump went from no partition in 25 s to spread after 27 s. |
| A stale write gets one descriptor, from about 3 holders | By calculation, 16 descriptors from 14 holders were more bytes than a 100 KB write. Not measured alone. |
| Writes wait up to 1.5 s for a spreading partition | Surveys fell from 1.2 s to under 0.1 s within 3 s of the split, while slots also moved away. Not measured alone. |
| The mean leaves out the 2 busiest of 12 sampled peers, and uses the last period | One run had made 8 partitions in place of 16, and stayed at a max/mean of 4 to 7. |

## A wrong guess about the load

Max/mean rose from 1.6 to 4.1 within 20 s although every peer had one hot slot. I looked for partitions that had
been marked cold. The counter was wrong: a fragment that arrives just after a split by size is kept and then
only confirmed, and neither step counted it. So the mean was too low, and new holders stood out. With both
counted it stays near 1.5. The search did find a real fault: a holder that knew one child of a split counted the rest of the
parent as a second hot slot, which caused needless moves.

## Scans

Asking each of 16 partitions for its share of a limit of 20, with a margin of two standard deviations, sent 8.8 MB for
2 MB of values. Listing the keys first costs a round trip and sends 2.9 MB.

## Merging

Moving each partition's data straight to its final holders copies it once, but takes about 18 epochs for each
partition and final range: 36,000 at 2,048 partitions. Merging siblings level by level copies half the data at each
level, and needs only a local rule. Splitting at each other's bounds halves the siblings, so the merged range has
their original size.

## 40,000 peers

In the flow model, all writers first learned each descriptor from the 14 holders of the parent, and the rate was
10% of that of random keys after 60 s and 28% after 240 s. With 8 descriptors per answer, and two random peers asked
first, it is 44% and 50%. The baseline changed between those figures too: random keys now pay for their lookups.
What is left is that a writer uses each of 2,048 partitions once in half an hour. A writer that could choose
its partition would need one descriptor, but a get would then have to ask all of them.

## 40,000 peers, with every writer simulated

The flow model had one number for each level's share of known descriptors, so it could not compare ways of learning them. The
new one has 40,000 writers and their queues. At 300 peers it gives 115% of the rate of random keys, and real processes 122%.
Its figures are not comparable with the 15% and 44% above, and the old lookups were not run in it.

| Step, each added to the one before (b856b62) | Rate from 30 to 32 s | At 60 s | 70% from | Max/mean 3 from |
| --- | --- | --- | --- | --- |
| Random peers send 64 descriptors in every round, and few writers ask a holder | 43% | 85% | 40 s | 46 s |
| The second split counts the waiting writes | 49% | 86% | 46 s | 40 s |
| Random peers answer even if they lack the key's own partition, nearest hashes first | 76% | 123% | 30 s | 34 s |

- The first step made three levels, of 64, 492 and 2,048. A partition that has just spread has seen a tenth of its load,
  because its writers were held back, so it split by 2 or 3 bits in place of 5.
- The second step made the rate worse. I had let a peer answer only if it knew the asker's partition, to avoid repeated
  answers. With 2,048 partitions it seldom did, so writers never heard that their partition of 64 had split, and waited 1.5 s.
- Assuming a write of 0.33 s in place of 0.5 s for the waiting writers changed nothing.

| Rejected on paper | Why |
| --- | --- |
| 2,048 partitions in one split | Their moves would take about 77 MB at each of the 14 first holders, against 2.4 MB for 64. |
| A writer keeps to partitions that it knows | A get would have to ask all of them. |
| Forwarding through a peer that knows the partition | Finding that peer is the same lookup, and the value crosses one more uplink. |
| Publishing partitions by hash on the ring | Each write would pay two hops for good. After the third step most pay none. |

What is left is 28 moves in sequence, at an assumed 9 round trips each.

## A sorted bulk load

A preload of 200 stations in ascending order, with 1 million small readings, was partitioned after 14 s. The merges then
moved slots onto their siblings' holders whatever their load: max/mean went from 1.9 up to 2.7, and 33 of 200 peers had
nothing. That is probably also the run that had 14 of 60 peers at 3 times the mean. Two things were wrong: each row of a batch counted as
a request of 400 B, and a load that 14 downlinks carry easily was partitioned although it ends. With fb53cfd the same
preload, on capped links, made no partition and was at 1.7 after 107 s.

## Why merging is slow

In the simulator, with almost no data, a level takes 9 failure timeouts: 4 for 14 moves, and 5 for the purge. On 90 real
peers at 3 Mbit/s, with 2.2 GB in about 200 ranges, the first level took about two minutes.

I suspected idle time: a cold partition whose holders were busy had backed off to long survey intervals, and a failed probe
started a cooldown of 60 s that partitions do not need. Both were removed, and both builds ran at the same time. The mean
number of partitions went from 6.0 to 1.9 in 270 s before, and from 5.7 to 1.8 after. The change was not landed.

About 55 ranges were moving at any time, at 9 MB/s of the 34 that the uplinks have. Each move is one transfer on one
uplink, and the next waits for it. Waiting only for Sync, as spreading does, would run a range's 14 transfers
together, for a gain of at most 3.7 here. It is not built.

## Partitions outlived their append point

An earlier run of 1,000 peers had an interval of 20 ordinary stations that stayed partitioned, and its scans were the slowest. A partition cooled only below an eighth of the
threshold, whatever the order of its writes. The traffic meter cannot tell: with 32 partitions, each has less than one write in a period. So the leader uses the order of the partition's last
32 writes. If the newer half lies on both sides of their median, and the interval is under the threshold, the partition cools and merges. An interval above the threshold stays partitioned, although a key
could divide it. This was tested only in the simulator.
