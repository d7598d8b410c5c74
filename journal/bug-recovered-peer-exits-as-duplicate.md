# A peer that had caught up exited together with its copy

**Found by** an independent tester (a model).

**Cause.** Of two processes with one key, the flagged one exits. A process counted as flagged for its whole life.

**Fix.** It no longer exits for a conflict of ring records once it has run Sync. That Sync has made every other copy an old disk, which is flagged and exits instead.

**Rejected.** Ending the state after a time without conflicts. A copy that starts while its original is paused would then never exit, and never catch up.

**Test.** `moved_peer_that_has_caught_up_outlasts_its_copy`, on real processes.
