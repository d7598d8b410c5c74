# Stores that no salvage could open

**Found by** an independent tester (a model), by reading. The first two were then reproduced.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A damaged table on a full disk | Its replacement needs up to 4 MiB, and `store.reserve` was smaller in stores with under 56 MB of tables. | On a disk with under 1 GiB free, the reserve has room for a table. Originals are quarantined only within the free space, if 12 other holders have every fragment. |
| A log file whose open fails with `EIO` | The salvage opened each replayed log file again, in order to sync it. | It skips that file, which is quarantined. |
| `fallocate` fails with `ENOSYS`, `EINVAL` or `EPERM` | Only `EOPNOTSUPP` meant that blocks cannot be reserved. | These do too. |

**Rejected.** Rewriting the table in place needs no space. But a crash would leave the old index over moved blocks, and a bad sector would stay in the file.

**Cost.** Up to 4 MiB more for the reserve on a low disk.

**What remains.** A disk that fills from over 1 GiB while the peer is stopped finds the smaller reserve.

**Tests.** `damaged_tables_are_salvaged_on_a_full_disk` and `log_file_that_cannot_be_opened_is_quarantined`.
