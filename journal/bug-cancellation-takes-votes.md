# Cancelling a declaration took the votes of offline holders

Found by an independent tester (a model), in the fix of [a failed declaration](bug-failed-declaration-applies-later.md).
No release has it.

## How it showed

A declaration was cancelled while 4 holders were offline. Then 2 disks were lost, and the 4 returned. The range had 8 voters
and was unreadable, although 12 holders were intact.

## Cause

The cancellation used the descriptor of an accepted restore, in which only the holders that answered may stand in.

## Fix

The other slots keep their `synced_epoch`, joining slots stay as they are, and the range keeps its `purged` counter. Keeping
`synced_epoch` alone would have made a restored holder take the descriptor for the acceptance of its disk. So those slots
name no incarnation, and their holders enter them again as after a restart.

Requiring 14 synced holders was rejected: the peer that has the failed declaration is often the missing one.

## Cost

None.

## Test

`loss_evidence::cancellation_keeps_the_votes_of_offline_holders`.
