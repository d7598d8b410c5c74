# Snapshots from before an upgrade took new peers for their witnesses

**Found by** a developer (a model), as the remaining case of [an earlier fix](bug-snapshot-before-upgrade.md).

**How it showed.** In the simulator, 10 holders started from snapshots without a record of witnesses. They reached only 4 peers that had joined
after the last write. Those ended the wait, and the old disks decided an epoch.

**Cause.** Each neighbour replaced one unnamed witness, even if it could not have seen the later log.

**Fix.** A peer replaces one only if the disk has its address, or its id as a holder or spare. The ids keep a network working whose addresses
change during the upgrade. Other neighbours are still asked. While it waits, a peer saves no new address, because the next process would count it.

**What remains.** In a larger network, the disk does not say which of its remembered peers were neighbours. So 11 distant ones end the wait, unless one has seen a
later position. A new peer at a remembered address counts too.

**Failed attempt.** Awaiting all but 5 of the remembered addresses fixed the case of distant peers. But after a power cut of 36 such peers, of which all 14
holders and 15 others returned, the range stayed blocked.

**Cost.** New peers no longer make up for old ones that do not return from an upgrade. A peer that restarts during the wait has only its old addresses and `--join`.

**Tests.** `snapshots_without_saved_witnesses_count_no_peer_that_joined_later` fails without either half of the fix.
`snapshots_without_saved_witnesses_count_no_distant_peer` is expected to fail.
