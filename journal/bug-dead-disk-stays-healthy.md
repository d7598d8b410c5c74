# A holder with a dead disk stayed healthy

Found by an independent tester (a model), on real processes.

## Symptom

Five file systems were shut down one at a time under running peers that got no writes. No holder was replaced, every
status stayed clear, and after the fifth all 100 values were lost.

## Cause

Only a failed commit or maintenance step failed the store. A read's `Io` error was dropped, the scrub only logged its
own, and surveys are answered from memory.

## Fix

`holder/disk_monitor.rs` reads a page of the manifest from the device every 2 failure timeouts, and repeats the last
read that failed. While that fails, the holder refuses surveys, reports no free space and asks its leaders for a survey.
An I/O error while the scrub verifies files fails the store. The random runs of the simulator have the new fault
`dead_disk`.

Failing the store at each read error was considered. It would cost a new incarnation and a Sync of every range for one
transient error, and would still leave an idle disk unchecked until the scrub.

## Failed attempt

The first version refused a survey before recording the health that the leader sends with it, so the faulty peer itself
went on reporting its range as healthy (3 of 30 seeds).

## Cost

One read of 4 KiB every 6 s, which can keep a hard disk from spinning down.

## Tests

`failed_disks::idle_holder_with_a_dead_disk_is_replaced` and `range_is_degraded_only_while_a_disk_is_dead` failed
without the fix. `device_errors::disk_check_fails_for_as_long_as_a_read_does` covers the new check.
