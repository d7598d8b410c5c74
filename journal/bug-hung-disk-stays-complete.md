# A holder whose sync hung counted as complete

Found by an independent tester (a model), on real processes.

## Symptom

`fdatasync` blocked on 2 holders for 90 s. They kept their slots, and `doctor` reported that no fragment was missing.
After their restart and the loss of 3 others, 149 of 150 values were lost.

## Cause

A report is computed from memory and waits only for the batch of the region's record. Nothing timed a sync out.

## Fix

The periodic check of [the disk](bug-dead-disk-stays-healthy.md) first waits for all earlier batches. After 2 failure
timeouts the holder refuses surveys and reports no free space, until the check ends. The simulator has the new fault
`hung_disk`.

The report suggested that each survey wait for the last batch. That would make every survey of a busy range as slow as
its slowest disk, and a hung peer would still attract slots.

A second tester found that syncs of 8 s kept a holder in its slot, because each overdue check cleared the fault at its end.
Now only a check with a whole sync that ends in time does (`overdue_check_that_ends_does_not_clear_the_fault`).

## Cost

A hang is reported after up to 12 s, and the holder is replaced 18 s later. A disk that needs more than 6 s for each
sync makes its ranges degraded.

## Tests

`failed_disks::holder_with_a_hung_disk_is_replaced` failed without the fix.
`holder_whose_disk_hangs_briefly_keeps_its_slot` guards against needless replacement.
