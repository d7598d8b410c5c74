# A late Ctrl-C still replaced `--output`

**Found by** an independent tester (a model). The exit code was 0.

**Cause.** The table was written, synced and renamed without an await, so the signal was never polled.

**Fix.** The export yields between the sync and the rename.

**Cost.** None.

**Test.** `signal_while_the_table_is_written_creates_no_file` in `client/output.rs`. It failed before the fix.
