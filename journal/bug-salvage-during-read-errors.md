# A salvage discarded intact tables while every read failed

**Found by** an independent tester (a model), with real processes.

**How it showed.** `strace` failed every read of 5 holders with `EIO` for 5 s. Each salvaged its store and kept 0 blocks of each table. After a restart,
0 and 2,800 of 16,000 values were readable in two runs.

**Cause.** `EIO` counted as a bad sector if it repeated after a successful probe of the device. The probe only synced, so it passed on a device that served no read.

**Fix.** The probe also requires a read from the device: of the manifest, or else of a newly written page, or on a full disk of any table or log file.
Without one the error is `Io`, which starts no salvage and aborts a running one. There was no failed attempt.

**Cost.** One more read for each `EIO`, and a write and a sync of one page if the manifest is unreadable. A temporary `EIO` that repeats for the same bytes
while other reads succeed is indistinguishable from a bad sector, and still counts as one.

**Test.** `salvage_discards_nothing_while_every_read_fails` failed before the fix. `bad_sector_in_any_file_is_salvaged` and
`bad_sector_in_the_manifest_of_a_full_disk_is_damage` check that bad sectors are still damage.
`salvage_discards_nothing_during_temporary_read_errors_of_the_tables` shows the remaining case, and is expected to fail.
