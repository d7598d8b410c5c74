# A slow batch is sent again to each new holder (open)

**Found by** a developer (a model), with seed 9100693 of the simulator at a92d2a4.

**How it showed.** A batch of 426 kB went into the only range, on an uplink of 500 kB/s and with a timeout of 500 ms. It exceeded the
simulator's limit of 8 timeouts. Without that limit it was acknowledged after 9.6.

**Cause.** The range split and spread meanwhile, with 86 descriptors in 4 s. Each epoch change restarts the rounds of a group, and each new holder is
sent its fragments. The writer sent 1.3 MB of requests instead of 0.6. [The earlier fix](bug-slow-batch-resent.md) covers only holders that stay.

**Attempts.** These are the fragments that the test's 96 values needed, on seeds 0 to 19. One for each slot would be 1,344.

| Rule | Fragments | Verdict |
| --- | --- | --- |
| Unchanged | 2,127 to 2,617 | |
| Ask a new holder first whether it has copied them | 1,853 to 2,210 | Dropped. It adds a round trip, and removes about a third of the excess. |
| Leave out 2 new holders in each attempt | 1,812 to 2,052 | Dropped. The write then needs all 12 others, and over half of the excess remains. |

**Test.** `slow_batch_sends_its_fragments_once_although_its_range_spreads` is expected to fail.
