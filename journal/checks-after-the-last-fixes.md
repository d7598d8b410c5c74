# Checks after the last fixes

The testers are models that wrote none of the code. They checked 71cb6300. Five fixes followed, up to 6e281e14: two of archives, and one each of import, TLS and the uplink estimate.
No tester has tried those, but I repeated some of their campaigns.

| Check | Commit | Result |
| --- | --- | --- |
| Records of 35 peers on `field` links, under faults | 71cb6300 | No violation in 15 runs with 53,184 acknowledged writes. The checker finds the stale base of d77054e3, on loopback only. It missed 2 of 12 mutated records: stale digests and stale listings of uploads. |
| The same | 6e281e14 | No violation in one run of 2,651 requests |
| Power cuts of all peers under load, on ext4 and XFS | 71cb6300 | Nothing lost in 35 cuts, of which 2 hit peers of d77054e3 |
| Data of the four releases, and two upgrades of d77054e3 under load | 71cb6300 | Everything opened, and nothing was lost. 3119c58 ran only from fixtures. A CSV backup of a979d28 can change a label, which is a known issue. |
| The recovery guide's steps in random order, with two losses | 6e281e14 | 6 of 6 runs were right. Directed scripts had found 13 bugs in archives shortly before, so more are likely. |
| 268 reproduction scripts, 7 at a time on 6 cores | 71cb6300 | 255 passed. 5 more passed on later commits and less busy cores, one at its third attempt, because its set-up is a race. 6 expect column names of frames that have changed, one expects a log without filler bytes and passes once adapted, and one cannot set itself up at d77054e3 either. |
| Fresh seeds | 71cb6300, 6e281e14 | 1 of 720 and 4 of 1,420 failed, all as `RequestHang`, and none unsafe: 58000114, 61100149, 61300052, 61300166 and 61400182. They are not traced. [Two earlier ones](bug-write-on-slow-disks-outlasts-its-timeout.md) are. |
| 60 peers on one core beside 500 busy loops, for a minute | 0df47f2b | In both runs, gets and repair were normal 30 s later. No slot moved in one. In the other, 3 of 1,680 sampled slots did, for an unknown reason. |
| A fresh clone | 6e281e14 | The demo and `.ci/run` pass. |

**Not done:** the planned 3,000 seeds on one commit, and a run of all mutations on this code.

## What the fixes cost

- **Speed.** None that `field` shows: [fixes and speed work together](runs-of-the-hard-cases.md#field-after-the-last-fixes) lower its p99. Each fix's own entry has its extra round trips.
- **Availability.** After a restart of most holders, a range [needs an operator](bug-restart-beyond-the-loss-budget.md) if 3 to 5 holders and over 2 witnesses stay away. d77054e3 served it, and could be stale.
- **Import.** Of a tester's 274 files, many of them awkward on purpose, 78 imported with d77054e3 and were refused at 71cb6300. 34 of those are ambiguous aligned tables.
- **Uploads.** Recognizing a console's retry [can drop an equal reading](bug-half-closing-console-loses-equal-readings.md) of a console that half-closes.
