# Full disks refused deletes

Found by an independent tester (a model), on real processes.

## Symptom

While another program kept the disks full, deletes stopped after 100 to 200. On disks of 16 MB that clients had filled,
they stopped for good.

## Cause

The reserve file was released whole, to any program. Deletions could use the space of their own compaction, whose tables
had 4 MiB on any disk.

## Fix

Admission counts the reserve file as free space. It shrinks only when a write lacks space, and grows in the step that
frees space. That also covers a quota, and a disk that fills between admission and write. Compaction writes smaller
tables on a nearly full disk and [splits large inputs](bug-lowered-limit-blocks-deletes.md), and deletions leave it
space while it runs.

## Failed attempts

The reserve first covered the memtable only once maintenance had run for another reason, so a disk that filled before
the first flush could never flush. Treating the disk as full until the reserve had grown again refused the first batch
after space returned.

With real processes, one run still failed all five stores: the reserve was gone, and the write of a table lacked space.
Such a write of a table or a manifest now only abandons its step (`flush_that_exceeds_the_disk_quota_does_not_fail_the_store`),
and a write releases no more blocks than it needs.

## Cost

The reserve file has 1/32 of the tables (at most 32 MiB, and twice that on a nearly full disk), 8 times the metadata and
twice the memtable. A store of an earlier release whose disk is already full has only its old 128 KiB.

`holder_without_space_for_a_descriptor_keeps_running_and_adopts_it_later` could no longer use up the reserve, and now
removes the file.

## Still open

A program that appends without end takes released blocks before the write is repeated. To reproduce that, 5 of 14 processes had disks that another process refilled
every millisecond. A client deleted 3,000 keys, and the 5 then restarted 6 times. One run each:

| Version | ext4 | XFS |
| --- | --- | --- |
| A sync of the directory between the release and the write | 300 deletes; gets fail after 2 restarts | All deletes; gets fail after 4 restarts |
| The write is repeated before that sync too | All deletes and gets; reserves as low as 0 | All deletes; gets fail after 4 restarts |
| A start on a full disk also keeps its mark file | All deletes and gets; reserves of 319 to 741 KB | All deletes; gets fail after 6 restarts |

The reserve still shrinks, because the other program also gets the blocks of each replaced file. Only overwriting allocated blocks is immune. Zeros ahead of the log
would cover a few restarts, but a flush needs new files, so a complete fix has to reuse old log files and tables by renaming them.
`device_errors::deletion_succeeds_although_another_program_takes_released_space_at_once` is expected to fail. On a btrfs that was filled once, the same run passed.

## Tests

`reclamation::every_row_can_be_deleted_while_another_program_keeps_the_disk_full` and
`device_errors::disk_quota_refuses_rows_without_a_failure_and_admits_deletions` failed without the fix.
`every_row_can_be_deleted_from_a_small_disk_that_clients_have_filled` passed without it too.
