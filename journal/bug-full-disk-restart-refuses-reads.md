# After a restart on full disks, intact stores served no reads

Found by an independent tester (a model), on real processes.

## Symptom

With 100 to 200 ranges on each peer, all were unreadable 60 s after the restart.

## Cause

Entering a slot again rewrites its record several times. The reserve file had a fixed 128 KiB, and batches could use the
space that the flush needed to free them.

## Fix

The reserve file follows the size of the metadata, the memtable and the tables. Batches leave the space for a flush with
a margin, and a flush starts once it needs a third of the free space.

## Cost

See [deletes on a full disk](bug-full-disk-refuses-deletes.md).

## Tests

`reclamation::every_metadata_record_can_be_rewritten_after_each_restart_on_a_full_disk` failed without the fix.
