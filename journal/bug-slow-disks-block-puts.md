# Three holders with slow disks blocked puts, and kept their slots

**Found by** an independent tester (a model). With 1.5 s for each `fdatasync` on 3 of 20 peers, 2 of 36 puts succeeded.
Release 3119c58 served all 10 at 1.5 s, and 5 of 13 at 2.5 s. No data was lost.

**Cause.** A put waits for a running commit and for its own, and since [the mark is synced](bug-corrupt-last-frame.md) each has two syncs. That
exceeds the put's timeout long before a commit takes the 6 s at which a disk counts as hung.

**Fix.** After an answer that waited over 1 s for the disk, a holder times a commit every 2 failure timeouts. From the second slow one
until a fast one, it reports no space for clients. Leaders of every release move such a holder's slots to peers with space.

**Rejected.** Reporting a fault would degrade every range of a busy network. Syncing the log and the mark at once can leave the mark ahead
after a power loss, which would flag the peer. Without the second sync, an acknowledged key can get a 404.

**Failed attempt.** The first probe followed the slow answer at once. In the test it fell between two stalls, and ended the probing.

**Cost.** Puts still fail until the first slot has moved. On 20 real peers that took 19 s, and the next 123 puts succeeded, while 8 of
13 failed in a minute without the fix. A slow peer commits once more every 6 s. Peers become slow and fast at different times, so
slots also move when every disk is slow: an independent tester (a model) counted 93 and 131 reconfigurations of about 16 ranges
around 45 s of slow syncs on 22 peers, against none before.

**Test.** `put_succeeds_although_three_holders_have_slow_disks` failed without the fix.
`no_slot_moves_when_all_disks_are_slow_at_once` shows the needless moves, and is expected to fail. I guessed
that free peers never find their disks slow, but under constant slowness only 4 of 40 seeds moved a slot. Most moves come as the disks recover. Keeping the slots when most holders are slow was rejected: 8 slow holders would block
puts for good, beside any number of fast peers.
