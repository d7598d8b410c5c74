# One upload took effect twice, and undid a delete

**Found by** an independent tester (a model), on real peers. A reading was read and deleted while its upload's peer was paused between
the commit and the second inspection. The upload then stored it again. After a correcting put, it returned 1 ms later.

**Cause.** The inspection reported a conflict for any higher entry, and an upload writes again after a conflict.

**Fix.** A put that has its version is acknowledged if the higher entry is unguarded, or is a tombstone just above that version, and no
higher ballot exists. The same holds when it repeats its rounds at a later epoch. The model has the rule too.

**Cost and limits.** No cost. An entry does not name its base, so a guarded put that has read this one still looks like a competitor.
So does a purge. Acknowledging there could lose an upload, so the upload still writes again. No fix for that was attempted.

**Tests.** `put_that_was_read_and_then_deleted_or_overwritten_is_acknowledged` failed before the fix.
`put_that_is_the_base_of_another_guarded_put_is_acknowledged` shows the limit, and is expected to fail.
