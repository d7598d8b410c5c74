# `cluster up` said "ready" with a lost hash partition

Found by an independent tester (a model), on 46 real peers. Puts to a quarter of the newest keys failed.

**Cause.** The command probed one key for each key interval, and so one of its partitions.

**Fix.** It takes the ranges from `/v1/ranges`, and searches for a probe key whose hash is in each partition. A range that is too narrow
for a probe key, whose probe used to land in a neighbour, must have 12 synced holders. An interval without a known range is not ready.

**Cost.** One survey of each range.

**Test.** `each_partition_must_accept_a_write`, which failed before the fix.
