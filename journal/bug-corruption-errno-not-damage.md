# `EUCLEAN` and `EBADMSG` did not count as damage

Found by an independent tester (a model), on real processes.

## Symptom

Every read of one log file failed with such an error for 15 scrub intervals. No fragment was rebuilt, and nothing was
reported.

## Cause

Only `EIO` from a read was damage. Any other error was taken to be transient, and dropped.

## Fix

All three errors are damage, from an open as well, if they occur before and after a sync that succeeds. A read that
fails with any other error is repeated by [the disk check](bug-dead-disk-stays-healthy.md), so the holder counts as
failed for as long as it does.

## Cost

None. A corrupt inode that makes the listing of the directory fail still keeps the store closed, and the holder is then
replaced.

## Tests

`device_errors::file_system_corruption_makes_a_fragment_corrupt` failed without the fix.
