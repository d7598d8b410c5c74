# A repeated `declare-lost` cancelled a generation that had acknowledged writes

Found by an independent tester (a model), in the fix of [a failed declaration](bug-failed-declaration-applies-later.md).
No release has it.

## How it showed

The command was killed after the installation, before it renamed the pending file. Clients wrote 200 keys. The new holders
became unreachable, and the former ones restarted. A second run through those cancelled the declaration, and all 200 writes
vanished without a recorded loss.

## Cause

The proposal surveyed only the former holders. It took a pending file for proof that the installation had failed.

## Fix

The request carries the pending descriptor. At least 9 of its holders must answer a lookup, and none may know a newer
descriptor. Stopped holders prove nothing here, and `--force` does not override the rule. A lookup is used because a survey
would show them the descriptor, and so install it.

Three answers would exclude a write at that epoch, but not a successor that has replaced those three. Six would exclude both.
Nine also allow for 3 restored disks.

## Cost, and what remains

With 6 of those holders offline, the command exits with 1 and the declaration stays pending. The check is no fence: a peer
that returns with the declaration between the check and the installation of the cancellation can still spread it.

## Test

`loss_evidence::installed_generation_is_not_cancelled_while_its_holders_do_not_answer`.

Since offers, a declaration that returns during its cancellation forks nothing. The 9 holders that never received it do not start empty, so it acknowledges no write,
and the cancellation then restores the range. `declaration_that_returns_during_its_cancellation_forks_no_range` shows that for three delays.
