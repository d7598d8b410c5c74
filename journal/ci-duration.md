# The duration of a release build and of CI

## Problem

`cargo build --release` did not finish in an hour, and `.ci/run` took 26 minutes on 32 cores. The goal is 15, with every test and seed.

## Changes

Each figure is from one run on a machine that other builds shared, so it is only a lead.

| Change | Effect | Kept |
| --- | --- | --- |
| 16 codegen units instead of 1 | LLVM no longer stalls on `dorado-sim`. It gives up the smaller code that readings-files.md measured. | Yes |
| Concurrent steps | Components (211 s), processes (229 s), namespaces (332 s), Python (169 s) and virtual time (476 s) overlap. The tests with real timeouts passed at a load average of 150, because those in virtual time have a lower priority. | Yes |
| `opt-level = 2`, not incremental, for the 19 further seeds | A sample of scenarios took 14.9 s of CPU instead of 19.7. The second build takes 1,500 s of CPU, and should save about 5,000. | Yes |
| `MIMALLOC_PURGE_DELAY=-1` | None: 16.0 s. The profile that suggested it, with 11% in zeroing pages, covered only the start of a process. | No |

## What remains

A wrong guess: the sequential steps were thought to be most of the time. But one seed of the scenarios takes about 1,100 s of CPU, so 20 seeds
alone fill 32 cores for 11 minutes. The profile is flat: `memcmp` has 9%, and allocation 7%. The two scenarios of `bulk_load.rs`,
`listing_of_many_lost_ranges_takes_no_timeout_for_each` and those of `degraded_scans.rs` are among the longest, and should be profiled next.

With the register, retention, admission and archives, there are 435 scenarios instead of 377. A full run that rebuilt the workspace's crates then took 19 minutes, beside
some other work: 5 for the builds, and 13 for the further seeds. So the goal is missed again. The new scenarios of `admission.rs` are among the longest.

On a quiet machine, with a partly warm build directory, 98404c0 took 878 s: 190 for the builds, and 688 for the further seeds. A cold run will exceed the goal.
