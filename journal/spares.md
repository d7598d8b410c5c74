# Spares

## The problem

With 3-hour sessions the model lost 15 ranges a year to ordinary churn, and 4% of them when 15% of the peers left in a
minute. Repair could not get faster: a rebuild sends 3.3 to 10 bytes for each byte, and already filled the uplinks in
a storm. Meanwhile a peer used 700 MB of a 10 GB quota, and one that returned deleted what it had.
[The manual](../docs/design/spares.md) describes the result. T is the failure timeout.

The design and the figures on this page are from `6bc2353`, an earlier line of work. Only its spare copies were
[ported](bug-storms-outrun-repair.md). Its flag to turn spares off, its announcement of a stop and its joint rebuild by pages were not, and
the learned return grace was kept.

## Design choices

These were decided by reasoning, and only the kept option was built.

| Question | Rejected | Kept |
| --- | --- | --- |
| Who knows the spares? | Only the holder. The knowledge would leave with the peer whose departure needs it. | The descriptor. It costs an epoch for each change, so spares change only when the holders have settled. |
| Who sends new fragments? | The writer. Its uplink is on the path of the write, and it would send twice as much. The spare, by polling: idle ranges would pay for it. | The holder, in batches every 2 T, in the lowest class. A digest follows, so a lost update needs no retry logic. |
| What may a spare's entries be used for? | Counting them after a promotion. It may have missed a purge, and would revive a deleted value. | Nothing. They only make Sync by differences cheap. |
| May a spare delete what its holder lacks? | Always. A former holder can have the only copy of a fragment, which the new holder has yet to fetch. | Only after it has matched a complete holder once. Until then it hands off. |

The model check has spares, promotions and a spare that misses a purge. Its three configurations are safe in 45,000,
94,000 and 368,000 states, and each of three mutations of the rules gives a violation.

## The variants

Simulated, with 100 KB values, 700 MB per peer, 3-hour sessions and no returns, except in the column that says so. Yearly
losses are for 40,000 peers, and include lost quorums. Storms are unreadable ranges per 100,000, from 2 runs of 4,000
peers. Traffic is rebuilds plus copies, in Mbit/s per peer.

| Spares | Lost per year | 15% in 10 min | 15% in 1 min | 30% in 10 min | Traffic | The same for 250 B, 90% return after 8 h | New writes | Disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None | 15 | 1.2 | 4,128 | 4,867 | 1.23 | 3.68 | 0 | 1 |
| Only returning and outgoing holders | 23 | 0 | 3,922 | 4,364 | 1.08 | 1.40 | 0.10 | 1.12 |
| For 7 of 14 slots | 0.6 | 0 | 163 | 3.6 | 0.86 | 0.94 | 0.47 | 1.56 |
| For every slot | 0.002 | 0 | 0 | 0 | 0.74 | 0.34 | 0.83 | 1.99 |

A spare for every slot is the only variant under 0.01 ranges a year, and needs the least repair traffic. It pays
with the copy of each new write. The second row loses more than the first because one spare in a range turns on the
return grace for its other slots, and nobody returns in that run.

The storm columns, except in the last row, were run with the earlier limit of 1.5 on a peer's spares (see below).

Scan p99 was measured only for the first and last variant, in the storm lab described below, with one run each and the same
seed. When 15% left in a minute, it rose from 1,130 to 1,314 ms with spares, and from 1,128 to 1,573 ms without. Control
traffic was 0.26 Mbit/s per peer with spares and 0.11 without. Its cause was not isolated; the extra epochs and the digests are
candidates.

## The model against real processes

The storm lab with 200 peers, a debug build, and a shared machine whose load average reached 200. One run for each row, unless it says two.
The model is `storm-lab peer_count=200` with the same storm, over 10 or 20 seeds. No parameter was fitted to these runs.

| Storm | Spares | Unreadable, real | Unreadable, model | Scan p99, storm over calm |
| --- | --- | --- | --- | --- |
| 15% in 60 s | No | 0 of 1,295 | 0.02% | 1.39 |
| 15% in 60 s | Yes | 0 of 1,295 | Not run | 1.16 |
| 30% in 60 s, two runs | Yes | 0 of 2,595 | 0.09% | 2.36 and 1.67 |
| 30% in 10 s | Yes | 10 of 1,225 (0.82%) | 0.86% ± 0.34 | 10 |
| 40% in 10 s | Yes | 177 of 1,223 (14.5%) | 9.4% ± 2.7 | Scans failed |

The totals agree within a factor of 1.6. The ranges without a quorum agree less well: none against 0.38% in the fourth
row, and 6.5% against 2.2% in the last. No run gave a wrong reply.

### The estimate of lost quorums

With spares, a range is lost mostly when 6 holders leave within the 5 s that a replacement takes. The first estimate
gave 0.012 ranges a year, just over the goal of 0.01. It assumed, as for fragments, that a range stays as long at 5
missing voters as at 2. But replacements do not share a link, so the time falls as 1 / *j*. The measured times agree:
5.3, 3.5 and 2.3 s at 1, 2 and 3 with 30-minute sessions. The corrected estimate is 0.002. Since the correction was
made after seeing the miss, it was checked where losses can be counted: with 20-minute sessions and T = 30 s it
predicts 21 per range and year, and 6.6 were counted (10 cases).

## What `6bc2353` deleted, and what it did not

| Mechanism | Evidence | Decision |
| --- | --- | --- |
| The learned return grace, of up to 5 minutes | A promotion costs no rebuild, and the returning holder becomes the spare. Waiting only keeps a voter missing. | Deleted. A fixed 10 T remains for a slot that lacks a spare while others have one. |
| Clay repair | With spares it changes nothing: 30% in 10 minutes loses no range without it. Without spares it is 1.23 against 3.65 Mbit/s, and 15 against 29 ranges a year. | Kept. Spares give way in a full network, and the codec is needed for stored data anyway. |
| The joint rebuild | Not measured alone. It serves the same full network, and storms that outrun the copies. | Kept, and now by pages. |

## Salvage

A range with a quorum needs no new mechanism. A returning holder hands its fragments off, and the present holder copies
them to its spare, so they outlast it. A scenario brings former holders back in groups that never make 10, and the range
recovers.

Without a quorum there is no safe rule for 7 or more absent holders: they may be behind a partition and apply the
same rule. With exactly 6 absent, 8 could vote, but two quorums of 8 share 2 members, so the margin of 3 old disks
would shrink to 1. Collecting 9 votes over time, from holders that are never online together, would be safe, since
Paxos needs no simultaneous votes. It was not built: the new holders could not Sync without 9 sources of entries
either, so it would need a durable, resumable form of both. An operator can instead
[continue such a range from its spares](bug-declaration-discards-spares.md).

## Failures on the way

- **A copy that never ended** (seed 285). A spare over its budget kept refusing, in a range that had no quorum to
  delist it, and the holder kept comparing. A spare now stops after a grace, and comparisons back off.
- **A limit of 1.5 times the mean on a peer's spares.** With returns, second and third copies used it up, and slots went
  without a first spare: 0.46 Mbit/s. At most one spare for each slot gave 0.84. A limit of 2.25 gives 0.34.
- **An announced stop saved nothing** at first, because the leader's survey still waited T for the stopping peer.
- **A postponed adoption** (seed 624). The holder of a remainder did not ask the directory again afterwards.
- **Returns do not help large values** at the design load: 0.89 Mbit/s against 0.74 without returns. The store turns over
  in under 2 hours, so a copy that returns after 8 has nothing of use, and it also receives new writes. Relisting
  only copies that are mostly current would avoid that. It was not tried.

## Scenarios that run without spares

A reviewer (a model) who had not written the change ran those 20 scenarios with spares, on 3 seeds. None showed a lost value or a wrong answer, and most fail because
their situation does not arise. Two exceed a limit of cost, and [have forms with spares](test-review.md) that show it. With 4 replaced holders and a slow one, a scan received 2.02 times its values, where
`scan_sends_few_bytes_while_up_to_four_holders_lack_fragments` allows 2. In `unrecoverable_values_are_not_fetched_until_a_holder_returns`, repair
fetched fragments of values that it could not decode before it became idle.
