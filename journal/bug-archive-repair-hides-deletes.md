# The repair of an archive hid its purged deletes

**Found by** an independent tester (a model), on real processes.

**How it showed.** 2 holders and the spares were accepted in a partition, while the other holders deleted 100 keys and purged the tombstones. After the partition `close-loss` exited with 0, and all 100 stayed readable.

**Cause.** A repaired copy had the union of all records: the released span of the 2 survivors, and the evidence of all holders. For a key without a row, that reads as a release by a quorum, so the implied delete counted as merged.

**Fix.** The copy has that union only if a quorum has released the whole span. Otherwise it stands for the holders without a release if they are a quorum, and else for those that have released. A repair that
overlaps a release starts again. The id of a copy includes its evidence, because a peer keeps the released span of a copy that is replaced.

Leaving out only the records without rows was rejected: 2 holders that return first release their applied rows too, and keep others.

**Cost.** If neither group is a quorum, the copy confirms less than its sources did. Its writes then need `accept-restore --force` once those are gone.

**Test.** `repaired_copy_hides_no_delete_that_its_sources_imply`.
