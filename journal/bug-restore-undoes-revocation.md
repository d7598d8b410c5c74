# Accepting a restore undid revocations

**Found by** an independent tester (a model).

**How it showed.** A credential that was revoked after the backup wrote again, while `network list` showed it as revoked.

**Cause.** Only the peers' stores had the signed revocations.

**Fix.** `accept-restore` and `declare-lost` sign and send those of the ledger again. Credentials go first, before any range
accepts writes. Peers and invitations go last, once the ranges can spare them, because their backups may be needed. If that
takes over a minute, the command fails and names the revocations that remain. At first it stopped at the first such peer,
and a second tester found later invitations unrevoked and unnamed
(`peers_that_a_restored_range_needs_hold_back_no_other_revocation`).

A third tester found that peers and invitations were skipped if the selected peer had as many revocations as the ledger, even
other ones. All are now sent, and the peer's check of the ranges passes an id that it has already revoked
(`revocation_is_repeated_although_the_peers_have_one_that_the_ledger_lacks`).

**Cost.** A revoked peer that was restored is admitted until then.

**Tests.** `restores::revocation_after_the_backup_stays_in_effect_when_the_restore_is_accepted` on real processes.
