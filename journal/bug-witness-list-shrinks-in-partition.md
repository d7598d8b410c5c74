# Holders that were cut off before they stopped awaited too few witnesses

**Found by** an independent tester (a model), on real peers.

**How it showed.** 10 holders among 28 peers were cut off, and killed 12 s later. The others accepted a restore and overwrote a key. The 10
restarted beyond a partition, and served the old value.

**Cause.** The [fix for departed witnesses](bug-departed-witnesses-block-range.md) also dropped silent ones, down to 13. Only 4 were then missing.
The last peers to stop in a gradual shutdown had the same lists. After a partition of 5 minutes, every silent witness had expired.

**Fix.** Fewer than 12 peers that reach only each other must not shorten their lists. A peer keeps all its witnesses in memory. Its saved list omits
one only if that one has announced its departure, and only while 11 neighbours are live. An announcement raises the version of
the ring record, and a report of a death does not. Witnesses expire only while 13 neighbours are live.

**Rejected.** Announcements alone leave the gradual shutdown. The count of live neighbours alone is too high while a partition is being detected.

**What remains.** If 12 or more peers outlast the shutdown of all others, they cannot tell that from a network that has shrunk, and their lists may have 13.

**Cost.** In a network of up to 17 peers, one that crashed again counts as missing for 5 minutes, or for as long as fewer than 14 run.

**Tests.** `holders_that_were_cut_off_before_they_stopped_wait_for_their_witnesses` and
`holders_that_stopped_last_in_a_shutdown_wait_for_their_witnesses`.
