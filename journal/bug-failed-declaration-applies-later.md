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

The selected peer also used to learn the descriptor before it had reached anyone. Now it first requires answers from 12 of the
new holders, and that the range is still lost. So a declaration has no effect if the link or the holders failed before the
request, or if a paused peer reads it after the recovery.

## What was considered, and what remains

A peer that was cut off between that check and its messages still kept the descriptor. It now learns it only once another holder has
confirmed it. If the two are cut off together, it can still take effect until the next run, as the error says. Requiring more
confirmations does not help, because the first receiver cannot know of them, and a plain second phase has the same window.

One fix is untried. A first signed descriptor could only block the range, reversibly, and a second discard it. A late first one
would lose nothing, and a late second one would meet a range that has acknowledged nothing since. That needs a new state in the
descriptor's pinned encoding.

## Cost

A cancellation makes the range run Sync, and it then merges only with ranges of that generation.

## Test

`operator_mistakes::declaration_that_was_not_installed_is_cancelled_by_the_next_run` and
`declaration_has_no_effect_if_its_holders_are_missing_or_its_range_has_recovered`. `loss_evidence::declaration_that_reached_no_holder_has_no_later_effect`.
`declaration_that_reached_only_an_isolated_holder_has_no_later_effect` is expected to fail.
