# Restarted peers declared a loss while its holders were only silent

**Found by** an independent tester (a model), on real peers.

**How it showed.** 14 peers that had handed their range off restarted while its 14 holders were paused. `declare-lost` succeeded without `--force`,
and all 200 keys were lost. With backups from before the handoff, or with paused spares, `accept-restore` undid 150 writes.

**Cause.** The search for a later descriptor took the silent peers only from the routing table, which a restart empties.

**Fix.** The search asks every peer that answers for its saved witnesses that are not live, with the new request `ListAbsentWitnesses`,
and counts those too. New neighbours replace silent witnesses, so a second restart would lose them. The new record `former-witnesses`
keeps up to 32 until they are live again. An acceptance also counts the listed spares.

**Rejected.** The remembered addresses have no peer ids, so other peers cannot check them, and an error cannot name them.

**What remains.** Peers that never had the present holders as witnesses cannot know of them. Peers of an earlier release name none.

**Cost.** One more round of requests. A restart no longer lifts the need for `--force` if 4 former neighbours are switched off.

**Tests.** `restarted_peers_declare_no_loss_while_the_holders_are_silent` and `restored_peers_accept_no_restore_while_later_holders_are_silent`.
