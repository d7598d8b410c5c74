# The first late merge deleted right values and revived deleted ones

**Found by** an independent tester (a model), on the first version of [merges at any time](merges-at-any-time.md). The release before it passes the first three.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two outdated holders made `close-loss` delete 100 readings that a mirror had restored. The next `mirror` then removed its copies. | One holder's differing write counted as newer than an import. That was a guess, made to keep no older backup beside a returned disk. | Only a confirmed write with 10 fragments, or a confirmed delete, replaces an import. |
| One outdated holder made it delete 100 values of an earlier late merge. | Only records of a release protected such a value, and their peers were offline. | An unconfirmed write replaces a copied value only if that value's row is still archived, and older. |
| A client deleted a value, a backup was imported, and the merge restored the deleted value. | The base of a key with a tombstone looked like that of a key without an entry. | An import that replaces a tombstone above the floor counts as a client's write. |
| After all holders had failed in pairs, 9,000 purged deletes were undone. | Beyond 8,192 tombstones the record had no row, and repair copies only archives with rows. | That record keeps one tombstone as a row. |
| After `init --force`, the earlier peers returned, and 400 purged deletes were undone. | Only a range with a closed loss archived its purged tombstones, and a forced initialization records none. | Every generation after the first archives them. |

The model check missed them: it has all holders or none, loses no record, and decides an import's origin itself.

**Cost.** An imported value stays although fewer than 10 fragments of a newer write have returned. So does an accepted value whose own archives are offline,
until the newer write is confirmed. The model check states both exceptions.

**Fixed later.** [Records without rows](bug-archive-records-are-not-repaired.md) are repaired, which replaces the fourth fix, and the
[purges of d77054e3](bug-upgrade-revives-purged-keys.md) are recorded.

**Tests.** `outdated_holders_replace_neither_a_merged_nor_an_imported_value` and `imported_backup_yields_to_archived_writes_but_a_put_does_not`.
The fifth has `delete_that_is_purged_after_a_forced_initialization_stays_in_effect`. The fourth has no test in the project.
