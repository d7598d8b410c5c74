# `declare-lost` took unanswered lookups for a gap

Found by an independent tester (a model).

## How it showed

Through a new peer with a round trip of 3.3 s, one declaration replaced up to 24 healthy ranges.

## Cause

`confirm_gap` counted a lookup that failed or took 3 s as the answer that there is no descriptor.

## Fix

`confirm_gap` returns the peers that did not answer, and also asks those that gossip reports dead. The [check by other
peers](bug-declaration-with-stale-descriptor.md) must show that all but 3 of them have stopped.

## Cost

The search also calls the dead peers around the gap.

## Test

`loss_evidence::unanswered_lookups_confirm_no_gap`.
