# The repair of an archive confirmed the rows of outdated spares

**Found by** an independent tester (a model), on real processes. Release d77054e3 is not affected.

**How it showed.** 100 readings were corrected while the spares were off. After a loss, the mirror was imported, and the holders returned and were merged. 12 of the 14 spares then returned.
`close-loss` wrote their old values over all 100 corrections, and the next `mirror` followed it.

**Cause.** The repair of the 2 missing fragments gave each copy the spares' rows, and the evidence of the 14 holders that had released those keys. A replica with a row never counts as released,
so the old values were confirmed, and a confirmed write replaces an import.

**Fix.** For each row, a copy keeps only the holders of those sources that have an entry of that key, or cannot have released it. A copy therefore confirms no row that its sources do not confirm.

Leaving out every source with a released span was rejected: holders that have released some keys still confirm the rows that they keep, such as conflicts.

**Cost.** A record has one set of holders for all its rows, so one outdated row removes them for the others too. Those need `accept-restore --force` once the original archives are gone.
Such a copy does not show the holders' release either. That stays in their own archives, and in the repaired records without rows.

**Test.** `repaired_archive_of_outdated_spares_replaces_no_import` read the old value without the fix.
