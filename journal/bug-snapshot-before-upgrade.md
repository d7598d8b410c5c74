# Snapshots from before an upgrade awaited no witness

**Found by** an independent tester (a model), on real peers.

**How it showed.** 10 holders among 18 peers were rolled back to device snapshots of release 3119c58, and started with the new binary while
the others were unreachable. After 3 s they served old values.

**Cause.** Such a directory has no record of witnesses, so its peer awaited none.

**Fix.** Without that record, a peer awaits as many neighbours as it remembers addresses, up to 16. A neighbour that knows an earlier
process of its lineage counts as having outlived that process, so a rolling upgrade waits for no timeout.

**Rejected.** Awaiting the addresses themselves would block a network whose addresses change during the upgrade. Awaiting only the
other holders leaves 4 missing, which is allowed.

**What remains.** [Distant peers count too](bug-new-peers-count-as-witnesses.md).

**Cost.** If all peers stop for the upgrade, they wait for each other as after any other restart.

**Test.** `snapshots_without_saved_witnesses_wait_for_as_many_neighbours`.
