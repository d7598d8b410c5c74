# `declare-lost` discarded ranges that running peers could recover

Found by an independent tester (a model).

## How it showed

After a move without `confirm-move`, the command printed a hint and discarded a range whose 14 holders answered with
current data. A scenario also showed it proposing a range whose ninth voter was still copying from its predecessor.

## Cause

Only present voters counted, and at most 3 copied directories vote.

## Fix

The command leaves a restorable range out, and exits with 1. A new holder counts as a voter unless its predecessor has
stopped or has no entries.

## Failed attempt

At first every predecessor counted as a full voter. Sync counts at most 3 predecessors and restored holders together, so a
random run of the simulator had a range that neither recovered nor could be declared. The check now uses the same rule.

## Cost

A restorable range cannot be declared lost. Accept the restore instead.

## Test

`operator_mistakes::range_whose_holders_were_all_copied_is_not_declared_lost` and
`loss_evidence::range_that_a_new_holder_can_recover_from_its_predecessor_is_not_lost`.
