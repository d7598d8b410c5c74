# Backups from before a merge cannot be accepted

**Found by** an independent tester (a model).

**How it showed.** 27 of 28 peers returned to backups from before their ranges merged. `accept-restore` found no range, and most
keys stayed unreadable although all their fragments were restored.

**Cause.** The newer peer shows the merged descriptor. A holder keeps its synced mark only if its backup covers the whole merged
range, and the parents had different holders, so fewer than 9 survivors remain.

**Fix.** A region without a mark keeps the marks of its parts, after the other fields of its record. They count only while the
region is flagged or for a new generation, so the ordinary protocol is unchanged, but they are kept before that too, because a witness may flag a
snapshot after it has adopted the merged descriptor. `FindStrandedEntries` returns each part. The commands divide a range that is not
restorable as a whole at those bounds, and accept or declare each part by itself.

**The same mistake elsewhere.** A flagged former holder handed its fragments to the one newer peer and dropped its mark with them,
and one with an empty part left at once. It now stays while the range is lost. `StrandedHolders::find` took the `Unsupported` of an
earlier release for "no entries", and ignored a holder that had answered only the survey.

**Wrong guess.** The first run failed in the simulator's checker, which held that `purged` never falls. An acceptance lowers it on
purpose, or no backup from before a purge could stand in. No scenario had combined the two.

**Cost.** One survey for each part. `declare-lost` is refused while peers of an earlier release could complete a quorum of backups.

**Tests.** `stranded_entries::backup_is_accepted_although_its_ranges_have_merged`, which now also reads every key after a restart,
`declaration_of_a_merged_range_discards_only_the_parts_without_backups` and `peer_of_an_earlier_release_may_have_stranded_entries`.
