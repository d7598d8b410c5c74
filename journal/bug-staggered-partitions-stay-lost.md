# `close-loss` could not close staggered partitions

**Found by** an independent tester (a model).

**How it showed.** Hash partitions that had split at different keys stayed lost in every run.

**Cause.** A closure reaches every partition of its keys, and was rejected if it covered only a part of one.

**Fix.** It leaves such a partition to its own closure. Widening each closure to the span of its group was tried first, but with a key or bounds the
group lacks the partitions that reach further.

**Test.** `partitions_that_have_split_at_different_keys_are_closed_one_by_one`.

**Speed.** On 45 real peers with uplinks of 1.5 Mbit/s, `close-loss` then took 98 to over 112 s, around the tester's timeout of 100 s. Once it exited with 1, because a peer
did not answer a release in time. The release sent the names of all merged writes to every peer with an archive, and first read each key in a request of its own.
It now sends a peer only the names within its archives, and reads pages. With both changes it took 45 s. Each figure is from one run.
