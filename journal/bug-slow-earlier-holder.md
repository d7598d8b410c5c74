# A slow earlier holder delayed a new holder by minutes

**Found by** an independent tester (a model), on real processes. A holder with an uplink of 200 kbit/s was replaced and
returned. After 60 s the new holder lacked 420 of 560 fragments, which a rebuild supplies in 4 s. The earlier holder still has them meanwhile.

**Cause.** A copy was abandoned only if its source sent nothing, and the rebuild starts after the copy.

| Option | Verdict |
| --- | --- |
| Rebuild once a slot's copy is below some rate | Not built. A peer with 700 MB and 20 Mbit/s that leaves gives each of its 110 slots about 23 KB/s, which is the tester's rate. Every `leave` would cost 3.3 to 10 times the traffic, and so would copies on the full links of a storm. |
| Rebuild one batch, and continue with the faster method | Not built. It has the same effect on a `leave`. |
| Rebuild once one batch has taken 5 T at under 16 KB/s, if 11 holders have empty send queues | Chosen. That `leave` takes 8 s for a batch of 64 KiB, and a storm has no idle uplinks. |

**Cost.** By calculation, a peer with 110 slots and under about 10 Mbit/s that leaves a network without spares has part of its slots rebuilt. With spares, those take its slots without a copy.

**Test.** The scenario `new_holder_does_not_wait_for_a_slow_earlier_holder` was expected to fail, and passes.
