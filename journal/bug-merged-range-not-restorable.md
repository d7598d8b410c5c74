# Backups from before a merge cannot be accepted

**Found by** an independent tester (a model).

**How it showed.** 27 of 28 peers returned to backups from before their ranges merged. `accept-restore` found no range, and most
keys stayed unreadable although all their fragments were restored.

**Cause.** The newer peer shows the merged descriptor. A holder keeps its synced mark only if its backup covers the whole merged
range, and the parents had different holders, so fewer than 9 survivors remain.

**Fix.** Open, and not yet attempted. A restored holder could keep the mark of each part, and the command could accept each
part as a range of its own.

**Test.** `stranded_entries::backup_is_accepted_although_its_ranges_have_merged` is expected to fail.
