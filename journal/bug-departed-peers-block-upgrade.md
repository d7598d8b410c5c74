# Peers that had left before an upgrade counted as missing witnesses

**Found by** an independent tester (a model), on real peers.

**How it showed.** 3 of 17 peers left under 3119c58. The others stopped, and 11 started upgraded. Reads failed until `accept-restore`.

**Cause.** A [directory without witnesses](bug-snapshot-before-upgrade.md) awaited one neighbour for each remembered address, and 3119c58 keeps those of departed peers.

**Fix.** Both releases save the addresses in the order in which their peers were last live. An address no longer counts if it follows those of all
holders and live peers, and its port is closed. 13 always count. A waiting peer keeps that order when it saves the addresses.

| Failed attempt | Result in the simulator |
| --- | --- |
| Leave out every address with a closed port | Snapshots served an old value while their witnesses were stopped, in 20 of 20 seeds. |
| Also leave out silent addresses at the end | The same with witnesses that were partitioned at the snapshot and at the rollback, in 20 of 20 seeds |
| Save the live addresses first during the wait | The same after a second restart, in 8 of 20 seeds |

**Cost.** A snapshot of 3119c58 does not await peers without a slot that were not live when it was taken, and whose ports are closed when it starts.
If they ran in between and are its only witnesses, it can serve old values. A snapshot with saved witnesses does the same, but only for peers that had
announced their departure or been gone for 5 minutes.

**Still open.** A departed peer whose machine is switched off still counts, because the second attempt failed.
`silent_hosts_of_peers_that_departed_before_an_upgrade_block_no_range` is expected to fail.

**Tests.** `peers_that_departed_before_an_upgrade_are_no_missing_witnesses` failed without the fix. The attempts fail
`snapshots_without_saved_witnesses_wait_for_peers_that_stopped_later` or `snapshots_without_saved_witnesses_wait_for_silent_peers_that_were_partitioned_before`.
