# The commit of a failed reopening overwrote the next store's log

Found by an independent tester (a model), on real processes.

## Symptom

After a read error during a reopening and a sync of 15 s, a later restart found a damaged frame and discarded its
regions.

## Cause

Loading the regions queues a batch, and can then fail. The supervisor opened the files again while that commit was still
running.

## Fix

The supervisor opens the store itself, and awaits `Store::close` if the peer does not start on it.

## Failed attempt

The first test looked for damage, and passed without the fix. In the simulator the stale commit also writes its
preallocated zeros, so the log looks intact and merely ends early. The test now checks that a confirmed write stays.

## Cost

A reopening waits for a hung commit of the attempt before it.

## Tests

`failed_disks::commit_of_a_failed_reopening_ends_before_the_next_one` failed without the fix.
