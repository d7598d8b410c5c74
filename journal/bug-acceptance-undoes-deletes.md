# An acceptance undid deletes although current holders had every entry

**Found by** two independent testers (models), on real peers.

**How it showed.** A spare stopped, 100 keys were deleted, and their tombstones were purged. After a power cut all 14 holders and that spare
returned, without enough witnesses. After `accept-restore`, a complete scan had the 100 keys.

**Cause.** Sync united the entries of every survivor. Holders that only lacked witnesses counted as backups, and any spare as current,
so the spare even replaced a holder. A stale spare or former holder in a free slot did the same beside 6 to 13 current holders.

**Fix.** Six current holders have every acknowledged write and delete, so no other survivor may add an entry. Each survivor now has a kind.
Beside 6 current ones the acceptance demotes the others, and Sync counts those toward its quorum but replaces their entries.
Beside even one intact holder, former holders now rank below spares, and count only if the range needs them.

**Rejected.** Leaving the others out does not work for 6 to 8 current holders, which need them for a quorum and for fragments.
Always trusting holders without witnesses would discard the later writes of spares after a rollback that was revealed only in part. So they
must outnumber the flagged survivors.

**What remains.** With fewer than 6 current holders, [the settled counters decide](bug-acceptance-undoes-purged-deletes.md). That includes current
holders that lose their disks before the first Sync. A holder of an earlier release may unite them too.

**Cost.** If most holders are snapshots that no witness has revealed, an acceptance no longer keeps the later writes of spares.

**Tests.** `acceptance_of_holders_without_witnesses_undoes_no_delete`,
`former_holder_undoes_no_delete_if_two_intact_holders_and_current_spares_suffice` and
`stale_spare_and_former_holder_undo_no_delete_of_six_intact_holders`.
