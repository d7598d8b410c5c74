# A backup without an intact mark was trusted

**Found by** an independent tester (a model).

**How it showed.** Backups whose `store.mark` was missing, empty or corrupt gave stale reads.

**Cause.** The mark was rewritten in place, so a power loss could tear it, and a bad mark had to count as no evidence.

**Fix.** The mark is now replaced atomically, its header is never rewritten, and the anchor is created only after it. So an
undecodable mark, or an anchor without a mark, is a copy. So is a store that has regions and a lineage record, but neither
file. The header is stored twice: the first version flagged a peer for one corrupt byte, which the test of every corrupt byte
refused.

**Cost.** Deleting `store.mark` flags a peer. One test asserted the opposite, and now deletes both files, as a979d28 has
none.

**Tests.** `continuity::backup_without_an_intact_mark_is_a_copy` and
`power_loss_during_a_replacement_of_the_mark_is_no_rollback` of the store.
