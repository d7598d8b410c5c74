# A sparse copy of a store does not open on a full disk (open)

**Found by** an independent tester (a model), with real processes.

**How it showed.** 14 directories were copied with `cp -a --sparse=always`, and their disks were then filled. Every peer exited with "store is full".

**Cause.** The copy of `store.reserve` has no blocks to release. A copy must record its flags before it serves, and they do not fit.

**Failed attempt.** The first two metadata batches were admitted regardless of the free space. The peers then started, but all 14 stayed flagged and the scan
incomplete, because a confirmed move needs a new mark file. That makes no data readable, so it was dropped.

**Partial fix.** The reserve now has incompressible bytes, and an open overwrites the zeros of an earlier release, so a sparse copy has its blocks
(`sparse_copy_keeps_the_blocks_of_the_reserve`). A copy that was made before that, or without the file, still has none.

**Test.** `copy_without_a_reserve_opens_on_a_full_disk` of the store is expected to fail.
