# A second acceptance kept closed values from returning

**Found by** an independent tester (a model), in a random campaign on real processes.

**How it showed.** `close-loss` deleted 100 values with 8 fragments after an acceptance, and the range purged the tombstones. After a second acceptance, the values were `superseded` although every peer had returned.

**Cause.** The 8 survivors count as a release of the first generation, unless the key's last write is a closure's tombstone. That was sought only in the present generation.

**Fix.** It is also sought in the generations between. A spare of such a generation has its settled counter but no archived tombstones, so its absent key no longer outranks a closure's tombstone.
A later delete by a client would have replaced that row, or be in a span.

**Test.** `value_that_a_closure_has_given_up_returns_after_a_purge_and_a_second_acceptance`.
