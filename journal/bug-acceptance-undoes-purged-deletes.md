# An acceptance with few current holders undid purged deletes

**Found by** a developer (a model), as the remaining case of [an earlier fix](bug-acceptance-undoes-deletes.md).

**How it showed.** In the simulator, a spare or holder stopped, 6 keys were deleted, and their tombstones were purged. Then 11 or more holders were lost, and
the stopped peer returned. After `accept-restore`, the 6 keys existed again as unavailable keys. With 14 backups and 3 current spares, a scan returned their values.

**Cause.** Without 6 current holders, Sync united the entries of all survivors. A purged tombstone outranks nothing.

**Fix.** A holder's mark already has a settled counter, up to which it has the newest entry of every key. Spares now record one too. Sync takes
versions up to the highest counter only from the survivors that have it, and the others drop theirs. Later versions are still united. Once a source has
completed Sync, it alone decides the versions of earlier generations. A former holder from before a cancellation is demoted.

**Rejected.** Demoting every survivor with a lower counter would discard the later writes of a spare that is still being filled.

**What remains.** A delete that no survivor has received is undone, as the command warns. So is one in a later generation than a
backup's, because the same absence may be a loss that the backup is meant to repair. A holder of 3119c58 still unites all entries.

**Cost.** One newer survivor now keeps its deletes against all backups, as it did before their purge. A spare writes its region once more for each purge.

**Tests.** `stale_spare_undoes_no_delete_of_three_intact_holders`, `stale_spare_undoes_no_delete_of_current_spares`,
`former_holder_that_completes_the_ten_slots_undoes_no_delete`, `former_holder_from_before_a_cancellation_undoes_no_delete` and
`fourteen_backups_undo_no_delete_of_three_current_spares`.

Two scenarios of merged ranges expected deleted keys to return beside a newer holder. Each now runs twice. If that holder loses its disk, every key
must return. If it keeps it, no deleted key may.
