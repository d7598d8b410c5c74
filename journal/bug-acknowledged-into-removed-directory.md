# A peer confirmed fragments after its directory was removed

Found by an independent tester (a model), on real processes.

## Symptom

With 5 of 14 data directories removed, a put was acknowledged with 14 durable fragments.

## Cause

Writes and syncs of an unlinked file succeed.

## Fix

Each commit reads the link count of its log file after the sync. If it is 0, neither that batch nor a later one is
reported as durable. Maintenance flushes the memtable and then fails the store. Failing at once would have discarded the
only copy of the earlier batches when just the log file was removed.

## Cost

One `statx` per commit.

## Tests

`removed_files::batch_in_a_removed_directory_is_not_durable` and
`batch_in_a_removed_log_file_is_not_durable_and_earlier_rows_survive` failed without the fix.

## Renamed files

A second tester renamed the directories, as a desktop's delete does. That leaves the link count at 1, and the peers went on
confirming fragments. Opening the log file by its name after each sync made `transient_error_of_any_operation_is_never_damage`
fail, for a reason that was not traced, and was withdrawn. It would also have needed a free file descriptor in each commit.

Each commit now looks up the names of the directory and the log file, which costs three more `statx` calls.
`batch_in_a_renamed_log_file_is_not_durable` and `batch_in_a_renamed_directory_is_not_durable` failed without that.
