# `close-loss` could not close staggered partitions

**Found by** an independent tester (a model).

**How it showed.** Hash partitions that had split at different keys stayed lost in every run.

**Cause.** A closure reaches every partition of its keys, and was rejected if it covered only a part of one.

**Fix.** It leaves such a partition to its own closure. Widening each closure to the span of its group was tried first, but with a key or bounds the
group lacks the partitions that reach further.

**Test.** `partitions_that_have_split_at_different_keys_are_closed_one_by_one`.

**Open.** On 45 real peers with uplinks of 1.5 Mbit/s, `close-loss` exceeded the tester's timeout of 100 s in three runs. With a longer timeout it closed the loss
and the scan was complete, but it took 112 s, and exited with 1 because one peer did not answer while the merged writes were released. That is not traced.
