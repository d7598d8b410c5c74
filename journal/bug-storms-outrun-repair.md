# Storms and churn outrun repair (open)

**Found by** the storm lab and the repair model, whose figures are in [the results](../docs/results.md#storm-lab). An
independent tester (a model) showed the worst case on real peers: a storm that hits the first 14 holders just after a bulk
load, at five times the design rate.

**Cause.** A range is lost once 5 of its holders leave within the time of one repair. That time follows from the uplinks,
so among 400,000 ranges it happens to a few. A bulk load arrives at the rate of the first holders' downlinks and leaves at
the rate of their uplinks, which then have to carry every repair too.

**Done so far.** Three bugs that lost or stalled ranges during replacements are fixed. They may be why real peers lost more
than the model. The storm lab has not been run since, so that is a guess. The model has none of those bugs and still loses
ranges. Storing more than 14 fragments, and slowing a load that outruns its spreading, are the fixes left to try.

**Tests**, expected to fail:

- `storm_at_the_design_rate_leaves_every_range_readable`: the model loses 5 ranges in 30 storms among 300 peers.
- `storm_loses_no_value_immediately_after_a_bulk_load`. Its first draft killed a peer every 4 s, and lost values after the
  load had spread too, so it did not show this cause. At 16 s it lost nothing in either case. It uses 9 s, and
  `storm_loses_no_value_once_a_bulk_load_has_spread` is its control.
