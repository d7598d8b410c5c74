# Nine restarted holders were trusted while the other five were silent

**Found by** an independent reviewer (a model), as a gap in the [proofs](indistinguishable-executions.md): a range must serve with 12 holders, but served with 9.

**How it showed.** By the rules, 9 to 11 snapshots or former holders could serve old values while the other holders were off. In the simulator, clones of 4 holders gave both sides of a partition a quorum.

**Cause.** A restarted holder trusted its disk without 5 of its witnesses. In a small network, those are the very holders that know better.

## Options

All were built. The shares are computed for a restart of a large network, in which each peer stays off independently.

| Share of ranges that need an operator, if this share of the peers stays off | 1% | 2% | 5% | 10% | 15% | 25% |
| --- | --- | --- | --- | --- | --- | --- |
| Before. Nearly all have fewer than 9 holders. | 0 | 0 | 0.003% | 0.15% | 1.2% | 13% |
| A. A decision needs 6 running holders, or 12 that answer. | 0.03% | 0.25% | 3% | 16% | 35% | 72% |
| **B. As A, but a holder that misses at most 2 witnesses counts as running.** | 0 | 0 | 0.003% | 0.5% | 15% | 71% |

A is the cleanest rule, and leaves no stale read from snapshots that a program could avoid. But among 10,000 ranges, a power cut that destroys 1 machine in 100 would stop 3, and a stopped range is not repaired.
B needs an operator about where some range is lost anyway. In a network of 14, where the holders are the witnesses, B equals A. I chose B.

The model `clones` counts the clones that a fork takes among 14 peers. It refuted my guess that either rule raises that to 7:

| Rule | All clones on one side | On both sides |
| --- | --- | --- |
| Before | 4 | 4 |
| A or B | 7 | 4: each side has 7 running holders, and clones of 2 others fill its quorum. |
| C. As B, with 8 running holders instead of 6 | 7 | 7 |

C broke no more of 84 scenarios than B. But 3 absent holders and 4 restarts would stop a range in a small network, without any power cut. It would prevent only forks with clones in both directions.

## Fix

A stand-in that misses over 2 witnesses reports them in surveys. Unless 12 holders answer, the leader counts it as restored, and so do the recovery commands, which makes `accept-restore` the way out.
Sync is unchanged. Until its ranges are synced, the peer keeps its list of witnesses, or a second restart would forget the missing ones.

**Failed attempt.** At first every holder that answered counted among the 12. The leader then decided as soon as a twelfth returned, before that one had revealed the snapshots as their witness.
A holder now counts only for the stand-ins that no longer miss it.

## What remains

- 9 to 11 snapshots or former holders serve if all but 2 of their witnesses answer, and know nothing later.
- 7 clones fork a range, because 9 running holders decide without the others. Only a quorum of 12 for them too would give the proven 10, and it would end repair after 3 losses.
- 4 clones do if they reach all but 2 of their witnesses, or are on both sides.

## Cost

See the table. Among 14 peers, a restart of 9 needs 12 that answer, or `accept-restore`. So does one of 4 while 5 are absent. With 3 absent, writes were refused before too.
Erased peers [no longer count as missing](bug-erased-peers-block-restart.md), and two [other quorums](bug-snapshots-learn-undecided-split.md) now have the same discount.

Several scenarios restarted 9 to 11 holders of a small network, and expected them to serve. That now equals the stale case. They keep their faults and assertions, but their absent holders first answer as
witnesses (`answer_only_as_witnesses`), as other peers would in a large network. `new_holders_that_restart_before_their_sync_enter_again` also loses its disks after the restart instead of before it, because the first order now needs an operator.

## Tests

`snapshots_wait_for_three_to_five_silent_holders`, `eleven_former_holders_that_restart_with_most_of_their_witnesses_cause_no_stale_read`, `device_clones_on_both_sides_of_a_partition_do_not_fork_a_range`
and `six_clones_of_running_holders_do_not_fork_a_range`. `twelfth_holder_ends_the_wait_after_a_power_cut` and `acceptance_ends_the_wait_for_three_holders_that_are_gone` show the ways out.

## A cost that two reproductions show

Two testers' scripts stop all 14 peers of a network, erase 3 of their disks, and start all 14 again. The range used to recover by itself, and now waits for `accept-restore`, although its losses are within the budget.
The three erased machines answer at their old addresses as new peers, but count as silent holders. Whether such an answer may count as evidence that the disk is gone is not examined.
