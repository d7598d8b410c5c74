# A rollback of every peer at once is trusted

**Found by** an independent tester (a model).

**How it showed.** The one device of 14 peers was rolled back. They served the old state without an error.

**Cause.** No peer kept any state from after the snapshot.

**Fix.** A [position record](machine-state.md) on another device reveals the tester's case. There is none for snapshots of whole machines. Compare a network that loses power at the time of the snapshot and stays off, with one
that runs on and is then rolled back. At the next start both have the same bytes on every disk, and the same clocks. Peers
therefore act the same in both, and the first must serve without an operator.

The cases that differ are recognized: one neighbour that was not rolled back, even if it has restarted or returns late, and a
snapshot that is mounted at another path.

**Cost.** None.

**Tests.** The scenario `witnesses::rollback_of_every_peer_is_recognized` is expected to fail.
`witnesses::witness_that_returns_late_stops_the_snapshots_from_answering` has one other peer.
