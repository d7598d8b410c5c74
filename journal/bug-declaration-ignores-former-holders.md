# `declare-lost` discarded a range that its former holders still had

**Found by** an independent tester (a model).

**How it showed.** 6 holders were replaced, their successors lost their disks, and the 6 returned. `declare-lost` discarded all 500 keys
if they had their own disks, or had backups and were paused for 15 s.

**Cause.** Only a flagged region, a remainder or a predecessor reported its entries, and only live peers were asked.

**Fix.** Every region with a synced mark reports its entries, and a former holder keeps them while the range is lost. The search also
asks the dead peers, the descriptor's earlier holders and the recorded former holders, and counts the silent ones.

The tester also suspected that a survivor which returns to its former slot counts as demoted, so that Sync leaves out its entries. An
acceptance now delists it as an earlier holder of that slot.

**Cost.** `declare-lost` needs `--force` if enough silent peers are known, whether or not they ever held the range. `leave` waits while
one of the peer's former ranges is lost.

**Tests.** `stranded_entries::former_holders_with_their_own_disks_make_a_range_restorable` and `silent_former_holders_prevent_a_declaration`.
`restore::tests::survivor_that_returns_to_its_former_slot_is_not_demoted`.
