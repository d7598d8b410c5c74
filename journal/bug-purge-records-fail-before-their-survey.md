# The records of purged tombstones failed faster than they were repaired

**Found by** a model that read the code. The simulator confirmed it.

**How it showed.** After a loss, a range purged more tombstones than it archives. Its holders then failed in pairs, each once the last pair was replaced. When the
former holders returned, `close-loss` revived the deleted keys.

**Cause.** Peers without archived fragments looked for each other only every 63 failure timeouts, and a range can replace all of its holders in less.

**Fix.** A peer surveys at its next interval, of 3 failure timeouts, if it suspects a peer that its last survey found. It also surveys again after each change, to learn of the new copies.

**Not built.** Each record could name the purge counters that it covers, so that a merge refuses keys whose records are missing. Repair would then have to
keep a union of those intervals complete across splits and merges, and any gap would turn all late writes of a range into conflicts.

**Test.** `span_of_purged_tombstones_outlasts_holders_that_fail_as_fast_as_they_are_replaced`, which fails without the fix.

## Emptied holders outran any survey

**Found by** reading, as the limit of that fix, and then reproduced in the simulator. Holders that restart with empty disks are never suspected, and sync within a fraction of a failure timeout. Emptying them in groups of 4
revived the deleted key.

**Fix.** A holder without entries of its own copies the archived tombstones and their span from one source, before it completes Sync. Every synced holder thus has them, and they last as long as the range.

| Other option | Why not |
| --- | --- |
| A survey at each change of the holders | It would still race with the next failure. |
| Copying only a span | Each move of a slot would turn the late values between two deleted keys into conflicts. |

**Cost.** In a range whose loss is closed, such a Sync takes one more round trip. After a purge it also reads the entries of one peer's archives. No message or format has changed.

**Tests.** `span_of_purged_tombstones_outlasts_holders_that_are_emptied_as_fast_as_they_sync`, and `purged_tombstones_outlast_holders_that_are_emptied_as_fast_as_they_sync`, which failed on 2 of 7 seeds before the fix.
