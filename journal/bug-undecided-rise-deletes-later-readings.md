# An undecided rise of the cutoff deleted readings that were written under `forever`

## Symptom

An independent tester (a model) slowed the syncs of 6 holders, set `30d`, and then `forever`. Another 100 old readings were acknowledged. When the
disks were fast again, those were deleted too.

## Cause

The decree with the raised cutoffs was accepted, but not decided. Paxos must propose it again, whatever the policy is by then. Holders checked a
write only against the current descriptor.

## First fix

A holder also refused a write whose key had expired in the decree that it had accepted. A write needs 12 holders, so that took 3 acceptors, and a
decree that only 1 or 2 had accepted could still be decided after such a write. Reading the code showed a third form: the leader plans the rise, and
its prepare is delayed while the period is lengthened and the write is acknowledged. No holder has accepted anything then.

## Fix

The prepare announces the cutoffs, and a holder that answers refuses the writes below them until the epoch ends. No decree is first sent for
acceptance without 9 such promises, so at most 5 holders store such a write. After the promises the leader reads the holders' policies again,
which covers the writes before them. The rule also holds for the rise that a merge of partitions implies.

The announcement is only in memory, because a restarted holder serves no write of that epoch. A holder with one asks for a new epoch, so an abandoned
rise does not refuse writes for long.

| Option | Verdict |
| --- | --- |
| An acceptor refuses cutoffs that its policy does not permit | The decree may already be chosen, and the range would then never decide again. |
| The proposer drops such a decree if enough promises show that it was not chosen | It changes the rule of Paxos, and fails while holders are absent. |
| One epoch announces the cutoff and refuses writes, and a second one deletes | It needs a new format of the descriptor, and two epochs for each rise. I had called it the only complete fix. |
| The prepare announces it | Chosen. Paxos is unchanged: a holder only refuses more, and a proposer may always give up before its accept. So the model, which has no policy, is unchanged too. |

It costs one more exchange of policies with the holders for each rise.

## Tests

`undecided_rise_deletes_no_reading_that_is_acknowledged_later`, `rise_that_only_two_holders_have_accepted_deletes_no_later_reading` and
`rise_whose_prepare_is_delayed_deletes_no_later_reading`. The mutations `skip_announcement_of_cutoffs` and `skip_policy_check_after_promises` remove one half each.
