# `declare-lost` took its own queued calls for dead holders

Found by an independent tester (a model).

## How it showed

After 130 requests for `/v1/ranges` through a peer with an upload limit of 1 Mbit/s, the command showed 0 of 14 holders
and discarded a healthy range.

## Cause

Each request queued 448 control calls. A survey counted a holder as gone if its call had waited 3 s in that queue, or
the local transport had refused it.

## Fix

`collect_outcomes` keeps an unfinished or refused call apart from a failed one. A listing reports a range as `unknown`
if such calls could change its verdict. All requests together survey at most 64 ranges at a time. The [check by other
peers](bug-declaration-with-stale-descriptor.md) guards the declaration itself.

## Cost

Under a burst, listings have `unknown` intervals.

## Test

`loss_evidence::late_or_lost_surveys_make_no_range_lost`.
