# A declaration would discard what spares keep

**Found by** a developer (a model), who read `declare-lost` while porting [spares](spares.md). No release had it.

**How it showed.** All 14 holders of a range lose their disks, or 6 stop at once. The range has no quorum, but its spares have
every value. `declare-lost` counted only holders, so it gave the range new, empty ones, and the spares deleted their copies.

**Fix.** A spare is a backup of one slot, so it now counts where backups do. If holders and spares together have 10 slots,
`declare-lost` leaves the range out, and `accept-restore` puts the spares into their slots. Silent spares that could complete the 10 block a declaration.

| Question | Rejected | Kept |
| --- | --- | --- |
| How does a spare stand in after the acceptance? | It grants itself a mark on adopting that descriptor. A restart before then would leave it unsynced and no longer a spare, and `declare-lost` would discard its data. | A durable mark that precedes every epoch of its generation. Only an acceptance names so low an epoch. |
| How many slots? | 9, as for backups. 8 holders and one spare then blocked a declaration, although no value could be decoded. | 10 if a spare is among them. |
| Which slot does it take? | Any free one, as a stranded backup does. The spares of 8 surviving slots would then crowd out those with the lacking fragments. | Only its own. |
| What if every holder is restored, and the spares are current? | The backups alone. Later writes would be discarded although 14 peers have them. | Current spares replace the restored holders beyond 9. The other spares stay listed as sources. |

The mark has the generation, so the spares of a declared range cannot restore it after a second loss.

Two independent testers (models) broke the last rule. One former holder with its own, older disk was not "restored", so no spare got a slot,
and `accept-restore` undid 400 writes that 13 spares had. The rule now applies whenever fewer than 6 present holders are intact, a former holder
counts as outdated, and spares take free slots first. The test is `former_holder_with_its_own_disk_does_not_exclude_the_later_writes_of_spares`.

**The same mistake elsewhere.**

- `unavailable clear` and `close-loss` counted listed spares, but holders did not record a delisted one among their former holders.
- A stopped relay made its spares look stopped.
- `revoke` allowed a spare to be revoked from a range with 10 complete holders.
- A restored spare stayed flagged forever, because only Sync cleared the flag. It now clears once the spare equals its holder.

**Tests.** The scenarios of `spare_recovery.rs`, and `range_without_holders_is_not_declared_lost_and_continues_from_its_spares` on real peers.
Each change has a scenario that failed with it disabled, except that for relayed spares, which has no test.

On 35 real peers with 2,400 keys, 11, 14 and 17 were killed at once, one run each. That left 1,920, 1,357 and 354 keys readable.
`accept-restore` made all 2,400 readable each time, and none of 600 deleted keys returned.

**A wrong guess.** One scenario's acceptance did not install in time, and I suspected the mark. Its restarted spares were waiting
30 s for stopped witnesses, as any restarted peer does.

**Cost.** A range whose spares were just appointed, and are still empty, also needs `accept-restore` instead of `declare-lost`.
Its missing keys then get a 404 under a closed loss, instead of a 503 under an open one.
