# A power loss made intact peers count as restored

**Found by** an independent tester (a model), on ext3. It named btrfs and torn pages from reading the code.

**How it showed.** After a power loss shortly after `store.mark` was replaced, most peers were flagged, and their range stopped.

| Form | Cause | Fix |
| --- | --- | --- |
| No preallocation | The rename sets only the change time, as a copy that preserves times does. The next append makes both equal, but [was no longer synced](one-sync-per-commit.md). | The times of a mark without a position are no evidence. Its first append is synced, which keeps that state short. The sync alone would have left a window. |
| Older btrfs | Its log does not record birth times, so a recovered file has any. | A birth time before the recorded one, or after the change time, is ignored if the file and the anchor still have their reserved blocks. No copy has those. |
| A torn page | A frame within one page was assumed to be written atomically. | The log is preallocated with 0xa5, so a sector that was not written differs from one that was zeroed later. |

The simulated disk gave a rename no time of its own, so the existing tests of a power loss at each operation passed. With that modelled, they fail without the fix.

**Options for the torn page.** With zeros as the filler, a torn frame and a zeroed sector are the same bytes. Stating 512 bytes as the atomic unit is right too,
but syncs the mark for every third small commit instead of every tenth. By the [measured](one-sync-per-commit.md#measurement) costs of one and two syncs, that would about double the device writes.
A frame whose own data fills a sector with 0xa5 syncs the mark.

**Not run.** No kernel with that fault of btrfs was run, so that form has only a unit test.

**Cost.** One more sync in 244 commits.

**Tests.** `continuity::power_loss_during_a_replacement_of_the_mark_is_no_rollback`, `implausible_birth_time_is_evidence_only_without_reserved_blocks`,
`last_page::frame_that_is_torn_between_its_sectors_is_no_rollback` and `corruption_is_evident_in_a_frame_whose_data_equals_the_filler`.
