# The wait for witnesses blocked ranges that had lost nothing

**Found by** an independent tester (a model).

**How it showed.** 3 of 17 peers left, and a minute later a power cut destroyed 3 others. The range stayed blocked until `accept-restore`. So did
one whose 14 holders were the only ones of 28 peers to return.

**Cause.** The [unbounded wait](bug-witnesses-asked-once.md) counts missing witnesses, and a departed one stayed a witness for 5 minutes.

**Fix.** Stopped witnesses fill the list only up to 13, the other holders of one range. That needs no evidence that a peer has left
for good, which its last ring record does not give. It [caused a stale read](bug-witness-list-shrinks-in-partition.md), and was narrowed.

**What remains.** The second form is open. Its holders have the same disks and messages as
[former holders beyond a partition](bug-returning-holders-in-partition.md), so one of the two must be wrong. An error was chosen over a stale read.

**Cost.** In a network of 15 to 17 peers, a restarted peer no longer waits for a witness that had stopped before it.

**Tests.** `witnesses::peers_that_have_left_are_no_missing_witnesses_after_a_power_cut`.
`intact_range_recovers_from_a_power_cut_that_destroys_its_witnesses` is expected to fail.
