# `restore-archive` brought deleted keys back

**Found by** an independent tester (a model).

**How it showed.** Keys that were deleted after the closure returned, with or without their tombstones.

**Cause.** It wrote to any key without a value, and a purge left no trace of a delete.

**Fix.** A peer compares each line with the tombstone, and holders archive tombstones before a purge. [Merges at any time](merges-at-any-time.md) has
the options, the failed attempts and the costs.

**Test.** `delete_that_is_purged_before_the_holders_return_stays_in_effect`.
