# `cluster up` said "ready" while every put failed for lack of space

Found by an independent tester (a model), after the upgrade of a nearly full cluster.

**Cause.** The readiness probes are deletes, which a full store accepts.

**Fix.** After a restart, the command asks each peer for its free space, and names a range with more than 2 full holders. The peers keep
running. A put as the probe would show users a key.

**Cost.** The restart of a full cluster takes 45 s, in which compaction or moves may free space, and then exits with 1.

**Test.** `full_cluster_keeps_running_but_is_not_ready`, which failed before the fix.
