# A full peer cannot adopt a declaration

**Found by** a seed of the simulator. It gave an error, and lost nothing.

## How it showed

After changes to placement, `full_network_with_spares_merges_its_archives` failed with 1 of 20 seeds. One peer had 445,261 of 500,000 bytes in use, and the records for its
10 regions needed 4,185 more than the headroom allowed. It postponed the adoption about 12,000 times, so its archive was never complete, and the merge refused to count it as lost.

## Cause, as far as it is traced

A postponed adoption deletes the originals that it has archived, which normally frees the space. Here the store had grown by 15 KB during the first attempts, and then stayed at one size for 350 s.
Whether it had no garbage left, or too little to start a compaction, is not known.

A later trace showed the same for a store whose limit equals its size: its records grew by 4%, which was below the sixteenth at which garbage is reclaimed.

## Fix

A merge no longer needs the move. The peer saves the archive's record, and its remaining originals count as rows of that archive. A release deletes them, as many
at a time as fit, and the coordinator repeats the request. Only the installation still waits for the move. A closure of
the merged keys waits up to 20 failure timeouts: on one seed it outlasted the request's timeout, probably because the full peer was the range's leader.

| Other options | Why not |
| --- | --- |
| A space class for a batch that moves a row, with the reserve of commits | It was built. The peer moved a few more rows, and stopped at 143,470 of 166,617 bytes. |
| The class of garbage collection | Moved fragments could take the space that frees their originals. |
| Merging without that peer | A value whose tenth fragment it has would be absent after the closure. |

## A related fault

Found by reading. A holder that moves its rows loses its settled counter, so its archive implies no deletes. With 6 such holders, an outdated spare's value of a
purged key counted as confirmed. Keeping the counter would make an interrupted move delete values. Instead, a row is outdated if a quorum of holders lacks its key and no holder has it.

## Tests

`peer_without_space_for_a_declaration_lets_its_archive_be_merged` was expected to fail, and passes. The second test of that state asserted the error. It now
empties 4 other disks, and requires every value in the export. The related fault has only `spare_is_not_merged_for_a_key_that_six_holders_without_settled_counters_lack`.
