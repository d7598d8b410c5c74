# A restart with 2,000 ranges on each peer left them unreadable for minutes

**Found by** an independent tester (a model), with 14 peers on 3 cores, `--range-entries 16` and 24,000 keys. All peers were killed and started again.

**Cause.** Each answer to a survey walked all regions twice, for the peer's totals and for its hot slots. That was 51% of the CPU time, and made a restart quadratic in the ranges.
d77054e3 had the same walks. Why it suffered less is not traced; the tester suspects that proposals now wait for slow holders instead of ending after 3 s.

**Fix.** Both values are cached until the next write lock of the regions' state, so they stay exact, and no decision changes. A cache with a lifetime would also have
helped between writes, but admission reads the same totals.

| Build | 95% of the gets succeed after | CPU time of each peer |
| --- | --- | --- |
| d77054e3 | 62 and 66 s | 13 and 14 s |
| Before | Over 90, over 120 and over 213 s, when the runs ended | Over 45 s in the longest |
| After, one run | 75 s | 16 s |

**Test.** `derived_value_is_computed_once_for_each_state` checks the cache. No test measures the restart, because it would assert a speed.
