# An export without rows prevented a restore

**Found by** an independent tester (a model). `dorado import backup-*.jsonl` wrote nothing if one period had no
readings.

**Cause.** An empty file was an error. So was a CSV export without rows, with `--file-kind export`.

**Fix.** Both get a warning.

**Cost.** A [JSON Lines file](bug-import-empty-backup.md) that was truncated to no bytes gives exit code 0.

**Test.** `export_without_rows_does_not_prevent_the_restore_of_other_files` in `crates/dorado-tables/tests/files/`.
