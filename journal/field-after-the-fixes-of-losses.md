# The main job after the fixes of losses and limits

The fixes changed the write path, the timeouts and the HTTP budgets, so `dorado-bench field` compared d77054e3 with 48989008. The runs alternated on a
quiet machine with 32 cores. Latencies are those of first attempts, in ms.

| Seed | Commit | Scan p50 | Scan p99 | Write p99 | Valid |
| --- | --- | --- | --- | --- | --- |
| 13371 | d77054e3 | 680 | 2,063 | 1,645 | Yes |
| 13371 | 48989008 | 641 | 1,875 | 1,758 | Yes |
| 13372 | d77054e3 | 654 | 3,199 | 1,867 | Yes |
| 13372 | 48989008 | 823 | 2,342 | 1,720 | No: 43 fragments were missing at the end, and the repair backlog was growing |
| 13373 | d77054e3 | 642 | 1,906 | 1,728 | Yes |
| 13373 | 48989008 | 650 | 2,076 | 1,615 | Yes |

The scan's p99 has not changed measurably. No scan was incomplete or wrong. The CPU time rose by 6.5%, which is outside the range of the earlier commit.

The invalid run waited 381 s for its virtual CPUs, and the others 9 to 67 s. That may explain it, but it was not repeated.

No peer was killed in any run, so the comparison says nothing about churn. Hot ranges, bulk loads, tables and gets were not timed, although their code changed.
