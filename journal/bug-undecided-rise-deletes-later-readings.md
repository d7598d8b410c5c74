# An undecided rise of the cutoff deleted readings that were written under `forever`

## Symptom

An independent tester (a model) slowed the syncs of 6 holders, set `30d`, and then `forever`. Another 100 old readings were acknowledged. When the
disks were fast again, those were deleted too.

## Cause

The decree with the raised cutoffs was accepted, but not decided. Paxos must propose it again, whatever the policy is by then. Holders checked a
write only against the current descriptor.

## Fix

A holder also refuses a write whose key has expired in the decree that it has accepted. A write needs 12 holders, so 3 acceptors prevent it.
It costs nothing without a pending rise, and during one only the writes of keys that are about to expire wait.

## What stays open

A decree that only 1 or 2 holders have accepted can still be decided after such a write.

| Option | Why not yet |
| --- | --- |
| An acceptor refuses cutoffs that its policy does not permit | The decree may already be chosen, and the range would then never decide again. |
| The proposer drops such a decree if enough promises show that it was not chosen | It changes the rule of Paxos, and needs the model check. |
| One epoch announces the cutoff and refuses writes, and a second one deletes | It needs a new format of the descriptor. This is the complete fix. |

## Tests

`undecided_rise_deletes_no_reading_that_is_acknowledged_later`. `rise_that_only_two_holders_have_accepted_deletes_no_later_reading` is expected to fail.
