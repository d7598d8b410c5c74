# `accept-restore` refused a range that had a joining slot

Found by an independent tester (a model).

## How it showed

A range with 5 intact, 6 restored and 3 unsynced holders was blocked. The command said that running peers could recover it.

## Cause

The check added the predecessors of joining slots to the voters, although they share the limit of 3 with restored holders.

## Fix

The check uses the quorum rule of Sync, in which a predecessor counts as a restored holder. It has no cost.

## Test

`loss_evidence::restore_is_accepted_although_a_joining_slot_has_a_running_predecessor`. It was written after the fix, and
fails if predecessors count as stand-ins.
