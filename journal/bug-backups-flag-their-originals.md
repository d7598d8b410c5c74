# Backups that ran beside their originals got the originals flagged

**Found by** an independent tester (a model).

**How it showed.** 12 backups started beside their running originals, and exited within 8 s. In 3 of 3 runs, 3 or 4 originals were flagged
by then. In the test below all 12 were, which blocked the range.

**Cause.** A copy entered its slot and ran Sync at once. It then showed a position of a higher lineage, which rightly made the original an old disk.

**Fix.** A flagged process runs Sync only after 2 failure timeouts in which no ring record with its id and another address has
outranked its own. A copy with a running original exits first.

**Cost.** A moved or restored peer catches up 6 s later. A copy that gossip does not connect with its original in that time still flags it.

**Test.** `restores::backups_that_run_beside_their_originals_get_none_of_them_flagged`, on real processes.
