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
`declaration_that_reached_only_an_isolated_holder_has_no_later_effect` was expected to fail until the next section.

## Offers

The claim that more confirmations do not help was wrong. It assumed that only the selected peer counts them. In uniform reliable broadcast every receiver
relays and counts, so whoever learns the descriptor knows that a quorum is about to learn it without further help. An offer that fails is forgotten, and needs no stored state.

| Choice | Why |
| --- | --- |
| A quorum of 8 | A quorum of q is postponed by isolating q holders, or by isolating a learner with 14 - q others. 8 gives 7, the maximum. It also leaves an acceptance with 9 survivors one to spare. |
| The receiver calls the sender back | A paused receiver reads an offer after the range has recovered. Checking again that the range is lost would cost 14 surveys, and does not apply to acceptances. |
| Only holders with a timely offer start empty | Otherwise a late generation gets 12 holders when the partition ends, and can acknowledge a write before the old holders have heard of it. |

[What remains](indistinguishable-executions.md#a-declaration-that-is-interrupted) needs 7 isolated holders. The tests are in `generation_offers`.
