# The main job after the register, admission and archives

These changes were for correctness. This measures what they cost, on a quiet machine with 32 cores, in alternating runs.

    unshare --net dorado-bench main-job --peers 70 --readers 7 --duration 45s --recovery-timeout 10s --locate-budget 1s \
        --seed N FLAGS -- --range-size 4MB

`field` has the flags `--setting field --profile large --settle-timeout 150s`. `home` has `--routers none --home-links --station-peers --profile PROFILE
--settle-timeout 40s`. The times are of first attempts, and a failed one counts as infinite. No run had a violation.

| Setting | Commit | Valid runs | Scan p50, s | Scan p99, s | Incomplete scans | Failed writes | Preload, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `field`, `large` | c30ed86 | 1 of 3 | 1.7, 2.7, 2.0 | Infinite in all | 1.6%, 2.2%, 3.4% | 2.0%, 6.2%, 3.6% | 22 to 25 |
| | 23ea2a6 | 0 of 3 | 2.2, 2.3, 2.9 | 36, and infinite twice | 0.5%, 1.7%, 4.5% | 4.1%, 5.7%, 11.7% | 79 to 91 |
| `home`, `large` | c30ed86 | 2 of 2 | 0.45, 0.50 | 1.49, 1.59 | None | None | 7 |
| | a4450e6 | 1 of 1 | 0.39 | 1.12 | None | None | 24 |
| `home`, `small` | c30ed86 | 1 of 1 | 0.35 | 0.77 | None | None | 16 |
| | a4450e6 | 1 of 1 | 0.34 | 0.70 | None | None | 59 |

One run cannot show a gain in `home`.

**Worse.** In `field`, 10, 18 and 184 writes reached their timeout of 60 s, and none had before. The preload takes 3 to 4 times as long.
[Back-pressure](admission.md) is the likely cause of both, but neither is traced.

**Better.** `field` settles in 25 to 45 s after the preload. Before, it had not settled after 150 s.
