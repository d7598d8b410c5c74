# Stores that no salvage could open

**Found by** an independent tester (a model), by reading. The first two were then reproduced.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Unreadable tables on a full disk | Each original was kept beside its replacement, until `store.reserve` was used up. | Originals are quarantined only within the free space, if 12 other holders have every fragment. |
| A log file whose open fails with `EIO` | The salvage opened each replayed log file again, in order to sync it. | It skips that file, which is quarantined. |
| `fallocate` fails with `ENOSYS`, `EINVAL` or `EPERM` | Only `EOPNOTSUPP` meant that blocks cannot be reserved. | These do too. |

**Rejected.** Rewriting the table in place needs no space. But a crash would leave the old index over moved blocks, and a bad sector would stay in the file.

**Wrong guess.** I took the reserve for too small for one table, and enlarged it. The test passed without that, with 4 sizes of store, so I removed it again.

**What remains.** A reserve that is smaller than the damaged table, or absent, still keeps the store closed until space is freed.

**Tests.** `damaged_tables_are_salvaged_on_a_full_disk` and `log_file_that_cannot_be_opened_is_quarantined`. The errors of `fallocate` have no test.
