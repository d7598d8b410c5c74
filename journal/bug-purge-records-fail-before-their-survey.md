# The records of purged tombstones failed faster than they were repaired

**Found by** a model that read the code. The simulator confirmed it.

**How it showed.** After a loss, a range purged more tombstones than it archives. Its holders then failed in pairs, each once the last pair was replaced. When the
former holders returned, `close-loss` revived the deleted keys.

**Cause.** Peers without archived fragments looked for each other only every 63 failure timeouts, and a range can replace all of its holders in less.

**Fix.** A peer surveys at its next interval, of 3 failure timeouts, if it suspects a peer that its last survey found. It also surveys again after each change, to learn of the new copies.

**Not built.** Each record could name the purge counters that it covers, so that a merge refuses keys whose records are missing. Repair would then have to
keep a union of those intervals complete across splits and merges, and any gap would turn all late writes of a range into conflicts.

**Limit.** The records are lost if all 10 or more of their peers fail between two surveys, while the range itself survives.

**Test.** `span_of_purged_tombstones_outlasts_holders_that_fail_as_fast_as_they_are_replaced`, which fails without the fix.
