# Peers that had left before an upgrade counted as missing witnesses

**Found by** an independent tester (a model), on real peers.

**How it showed.** 3 of 17 peers left under 3119c58. The others stopped, and 11 started upgraded. Reads failed until `accept-restore`.

**Cause.** A [directory without witnesses](bug-snapshot-before-upgrade.md) awaited one neighbour for each remembered address, and 3119c58 keeps those of departed peers.

**Open.** A departed peer and a stopped witness that was cut off at the time of a snapshot leave the same directory and the same closed port.
Every rule that ignores the first ignores the second, and so trades refused reads for old values.

| Failed attempt | Result in the simulator |
| --- | --- |
| Leave out every address with a closed port | Snapshots served an old value while their witnesses were stopped, in 20 of 20 seeds. |
| Also leave out silent addresses at the end | The same with witnesses that were partitioned at the snapshot and at the rollback, in 20 of 20 seeds |
| Save the live addresses first during the wait | The same after a second restart, in 8 of 20 seeds |
| Leave out closed ports whose addresses were saved after those of all holders and live peers | The tester's case passed, but snapshots served an old value if their witnesses were partitioned at the snapshot and stopped at the rollback. It was committed as b36496b, and undone because that bug is worse. |

**Tests.** `peers_that_departed_before_an_upgrade_are_no_missing_witnesses` and `silent_hosts_of_peers_that_departed_before_an_upgrade_block_no_range` are
expected to fail. Each attempt fails one of the scenarios `snapshots_without_saved_witnesses_wait_for_*`.
