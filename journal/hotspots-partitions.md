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
have only the start of the load, so it was probably too low. It now comes from the last period. That change has not been measured
with real processes.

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
