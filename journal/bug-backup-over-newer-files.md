# A backup that was copied over newer files looked damaged

**Found by** an independent tester (a model).

**How it showed.** After `cp -a BACKUP/. DIR` on 8 holders, a range stayed blocked, and `accept-restore` found nothing.

**Cause.** The later log files stayed beside the backup's. The gap between them counted as damage, and the salvage discarded
every region.

**Fix.** The mark is inspected before the log is read. If the files are copies and the log does not replay, the log files
after the first discontinuity are dropped, and the store is flagged as truncated. A restored holder may have forgotten
anything, so that is safe.

**Cost.** None.

**Tests.** `continuity::backup_that_is_copied_over_newer_log_files_opens_with_its_rows` of the store, over 250 later states.
