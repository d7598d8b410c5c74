# A slow earlier holder delays a new holder by minutes

This is open. An independent tester (a model) found it on real processes. A holder with an uplink of 200 kbit/s was replaced and
returned. After 60 s the new holder lacked 420 of 560 fragments, which a rebuild supplies in 4 s. The earlier holder still has them meanwhile.

**Cause.** A copy is abandoned only if its source sends nothing, and the rebuild starts after the copy.

**Options.** Both were judged by calculation, and neither was built.

| Option | Defect |
| --- | --- |
| Rebuild once a copy is below some rate, or has lasted too long | A peer with 700 MB and 20 Mbit/s that leaves gives each of its 110 slots about 23 KB/s, which is the tester's rate. Every `leave` would cost 3.3 to 10 times the traffic, and so would copies on the full links of a storm. |
| Rebuild one batch, and continue with the faster method | It has the same effect on a `leave`. |

**Test.** The scenario `new_holder_does_not_wait_for_a_slow_earlier_holder` is expected to fail.
