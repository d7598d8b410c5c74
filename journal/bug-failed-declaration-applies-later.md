# A failed `declare-lost` took effect later

Found by an independent tester (a model).

## How it showed

The selected peer lost its link during the installation, and was stopped. The range recovered, a second run found
nothing lost, and clients wrote. When that peer returned, its declaration discarded all 400 keys.

## Cause

A signed descriptor is valid for ever, and outranks every epoch of a lower generation. Later runs ignored it.

## Fix

Its file is marked as pending until the installation succeeds. Every later `declare-lost` or `accept-restore` cancels
it, or exits with 1: each recovered range continues in a higher generation, as after an accepted restore, from at least
10 synced holders and without a recorded loss.

## What was considered, and what remains

An installation in two phases has the same window in its second phase. Until the next run the declaration can still take
effect, as its error says.

## Cost

A cancellation makes the range run Sync, and it then merges only with ranges of that generation.

## Test

`operator_mistakes::declaration_that_was_not_installed_is_cancelled_by_the_next_run`.
