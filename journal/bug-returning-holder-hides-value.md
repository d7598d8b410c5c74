# A returning holder hid a repaired value behind a refused write

An independent tester (a model) found it on real processes.

## How it showed

A put failed between its rounds: 12 holders had a fragment, and only one had the entry. That holder stopped, and kept its slot because
there was no spare peer. Two other disks were lost and repaired, and then a third. When the holder returned, the key became
unavailable with 9 fragments, although the acknowledged value had 14.

## Cause

New holders rebuild pending writes, because a reader may still choose one. After the first two losses this write had 9 reachable
fragments, so they skipped it. The absent holder kept its standing, so its entry, the highest, spread on its return.

## Fix

A replaced holder cannot do this, because its Sync drops the entries that no source has. The leader now treats a failed holder in the
same way if it finds no replacement: it gives the slot to the same peer as a new holder. It does so only if the range has pending
fragments and another slot is unavailable or joining. The peer keeps its fragments, and remains a source for Sync as its own
predecessor. That also covers a holder that was partitioned and never restarted.

The first version still failed on 4 of 25 seeds. After a partition the holder suspected all others, and finished Sync with 8 of them and
itself as the predecessor. Now a suspicion alone no longer makes Sync ask a predecessor, and its entries are left out if 6 sources are synced.

Rebuilding the write on the 2 holders that missed it would not help against two losses before that. Keeping the slot incomplete would
report every write that was refused before its store quorum as damage.

## Cost and limits

One more epoch, and the holder runs Sync on its return. No format or message changed. At most 3 slots are joining, so a fourth silent
holder is not demoted. If fewer than 9 other holders are reachable when the holder returns, and fewer than 6 of them are
synced, Sync needs its entries, and the write still comes back.

## Test

The scenario `returning_holder_drops_a_write_that_repair_could_not_keep` failed with the tester's error before the fix. The model
check has `demoted_holder_is_its_own_predecessor`.
`returning_holder_drops_that_write_as_one_of_nine_restarted_holders` shows the last limit above, and is expected to fail.
