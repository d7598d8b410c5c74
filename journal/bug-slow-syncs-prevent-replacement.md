# Slow syncs kept a range from replacing its dead holders

**Found by** an independent tester (a model). With 1.1 s for each sync on 6 holders, puts were acknowledged, but no dead holder was
replaced, and single departures made the range unreadable. At 0.7 s a bulk load stayed on its first 14 holders, and was refused as full at 6%.

**Cause.** Paxos had one failure timeout for both phases, and each vote waits for up to two commits of two syncs. The same mistake was in
five more places, each of which stopped repair at a somewhat higher latency:

| Place | Fixed deadline | Now |
| --- | --- | --- |
| Paxos | T for both phases | 10 T since the last vote. It ends after T only if 6 holders have failed. A preempted proposer waits for two of its own phases. |
| Survey | T. A later answer was dropped, and its holder was replaced as silent after 6 T. | 10 T for a quorum. A late answer ends the silence, and the next survey waits for that holder. |
| A page of Sync | 3 T | Twice the holders' late answers, which a survey measures after a failed attempt |
| The offer of a joint rebuild, and the request to merge | T and T/2 | The same |
| The check of the disk | 2 T for all pending commits | 2 T for each sync |

The refusal as full had [another cause](bug-slow-disks-move-slots.md). [The design](slowness-and-failure.md) has the alternatives.

**Cost.** A leader can spend up to 10 T in one survey or phase, but only on connected holders that it needs.

**Tests.** `dead_holders_are_replaced_although_the_disks_of_a_quorum_are_slow` and `holders_whose_answers_are_late_keep_their_slots`
failed without the fix. `holder_that_answers_no_survey_is_replaced_although_epochs_keep_changing` stood for "no answer" with one
that was 0.75 s late, which is this bug. Its holder now refuses the surveys, as after a disk failure.
