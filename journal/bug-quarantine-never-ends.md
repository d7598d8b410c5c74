# Three states that a quarantine never left

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A peer with one bad sector reopened its store for ever, once it held another slot. | The restoration brought back the old slot's fragments, and handoff deleted them again. | Such fragments return only when the file has more intact fragments than at its last restoration. Those of the peer's own slot always return. |
| After temporary read errors, half-full peers stayed full and incomplete. | The restoration wanted four times the file's length, which repair had taken. Repair waited for the space of the quarantined files. | Rows refer to the fragments of a readable log file again, so only the rows need space. They may use the headroom, as a relocation does. |
| A salvage exceeded `--storage-limit`. | A table with one unreadable block was kept beside an almost equal replacement, without admission. | Originals are kept only within the limit. The others are dropped if 12 other holders have every fragment, and else the salvage waits. |

**Options that lost.**

- Copying a log file's fragments in pieces, with a flush after each file. The headroom has room for only two log files, and the store has no timer with which to wait for a flush.
- Restoring from a damaged file only once. A later read error in the same file would then cost the peer its own fragments for good.
- Punching holes in a quarantined table. The limit counts lengths too.

**What remains.** Files with permanent errors keep their space while a range needs repair. A store that is mostly such files cannot repair.

**Tests.** In `quarantine` of the store: `fragment_that_its_owner_deletes_returns_only_once_from_a_file_with_a_bad_sector`,
`fragments_return_to_a_store_that_repair_has_filled` and `quarantined_tables_stay_within_the_storage_limit`.
