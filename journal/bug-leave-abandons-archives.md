# Departures lost archives

**Found by** an independent tester (a model).

**How it showed.** `leave` reported a complete handoff, and 500 of 500 archived writes were lost after five leaves. Five slow failures lost them too.

**Cause.** A leave counted only regions. Nothing copied or repaired an archive.

**Fix.** A peer that leaves copies each archive to another peer, and counts it as a region until then. The peers with archives look for each other,
and rebuild missing fragments on further peers. [Merges at any time](merges-at-any-time.md) has the options, the failed attempts and the costs.

**Test.** `peers_that_leave_hand_off_their_archives` and `archives_are_repaired_while_all_of_their_peers_fail_one_by_one`.
