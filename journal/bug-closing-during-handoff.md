# `close-loss` deleted values that a former holder was handing off

Found by an independent tester (a model).

## How it showed

A delisted holder returned with the tenth fragments, on a slow uplink. The command deleted 2,338 of 3,000 keys.

## Cause

Only the holders in the descriptor were asked.

## Fix

Before a deletion, up to 256 live peers around the range are asked whether they have fragments in its interval. Those
that do are counted as sources. If one does not answer and another peer reaches it, the deletion fails.

## Cost

One small call to each of those peers, for each 256 keys.

## Test

`loss_evidence::value_whose_tenth_fragment_is_on_a_delisted_holder_is_not_deleted`.
