# Keys changed without a write after `accept-restore`

**Found by** an independent tester (a model).

**How it showed.** 13 of 14 peers returned to backups. The last one had later deletes and overwrites, and was stopped as the
command returned. The range served the backups' values, and an import found them unchanged. When that peer returned, 50 keys
were absent and 50 unavailable.

**Cause.** Sync read any 9 of the survivors. That suffices only if every write is on 9 of them.

**Fix.** Until one holder has synced in the new generation, Sync reads every survivor that still has its disk. Later ones must
read such a holder.

**Cost.** One survey for each such Sync. A survivor that stops at that moment blocks the range until it returns or is replaced.
Another tester (a model) showed that a second `accept-restore` did not end that wait.

**Fix of that regression.** The command returns only once 9 holders of each range have synced, so a later stop blocks nothing. A range that waits
for a survivor is restorable again, and a second run leaves that one out once it counts as stopped. Dropping it by a Paxos decision after a
delay was rejected: it would discard the only copy of later writes without an operator.

**Tests.** `stranded_entries::accepted_restore_serves_no_version_that_a_stopped_survivor_has_replaced`.
`accepted_restore_does_not_change_when_a_replaced_survivor_returns` passed before too, and shows that a replacement ends the wait.
`second_acceptance_ends_the_wait_for_a_stopped_survivor`, and `restores::holder_may_stop_for_good_as_soon_as_the_restore_is_accepted` on real processes.
