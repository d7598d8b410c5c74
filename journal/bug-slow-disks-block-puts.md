# Three holders with slow disks block puts, and keep their slots (open)

**Found by** an independent tester (a model). With 1.5 s for each `fdatasync` on 3 of 20 peers, 2 of 36 puts succeeded.
Release 3119c58 served all 10 at 1.5 s, and 5 of 13 at 2.5 s. No data was lost.

**Cause.** A put waits for a running commit and for its own, and since [the mark is synced](bug-corrupt-last-frame.md) each has two syncs. That
exceeds the put's timeout long before a commit takes the 6 s at which a disk counts as hung.

**Not fixed yet.** The second sync stays, because without it an acknowledged key could get a 404. The fix to try is to report
a fault while commits are too slow for the default timeout. It needs care, or a busy network would replace all its holders.

**Test.** `put_succeeds_although_three_holders_have_slow_disks` is expected to fail.
