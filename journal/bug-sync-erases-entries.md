# Sync erased a holder's entries before it had their replacement

Independent testers (models) found three effects on real processes.

## How it showed

| Trigger | Effect |
| --- | --- |
| 8 moved peers catch up, and one other disk is lost | Most ranges had 8 voters, and `accept-restore` skipped them. |
| The same peers are stopped during the catch-up, for `confirm-move` | A third of the ranges had 6 to 8 voters for good, without any fault. |
| A copied or salvaged peer has a full store | Its Sync never ended, and the store grew. |

## Cause

A holder that may not stand in began each attempt of Sync by deleting its synced mark and every entry, whether or not it had
sources. Without the mark, no operator's command could trust the disk again. Rows without entries also take more space than packed
ones, so on a full store each attempt failed and the next one undid its progress.

## Fix

Sync keeps the mark, and compares the holder's rows with each page of its sources. It replaces only the entries that are higher than
the sources' or unknown to them, each in one write. At any moment every row is therefore as the backup had it or as a quorum has it, and
equal rows are not written at all. `confirm-move` keeps the flag of a region that could not stand in without it, as an interrupted
Sync of 3119c58 leaves one.

## Cost

None in format or protocol. Such a Sync reads the holder's rows once more, and writes and transfers far less.

## Tests

The scenario `moved_holders_keep_their_entries_if_sync_loses_its_sources` found no restorable range before the fix. In the model
check, `holder_is_lost_while_moved_ones_run_sync` has a counterexample with `SyncDiscardsFirst`, and
`moves_are_confirmed_during_sync` trusts disks whose Sync was interrupted. The scenario
`moved_holders_catch_up_on_full_stores` timed out with the old rule.
