# Goodput on saturated CPUs

## Problem

With 1,000 peers on one machine, a load above the CPUs' capacity took the goodput to a fraction of its peak. A holder refuses only after its handshake,
and a coordinator with 3 requests a second never fills a queue.

The figures here are leads, one run each: 188 peers on 6 cores of a shared machine, with 47 stations and `--max-connections 96`, for 20 s, through random peers.

## The generator measured itself

In the collapse, a scan spent 1 s inside its peer and 20 to 55 s outside. The generator needs 4% of the machine at the design load, and got 0.9%.
`dorado cluster` starts each peer in a session of its own, and Linux's autogroups divide saturated CPUs between sessions, so all of the generator's threads together had
the share of one peer. It now raises its session's weight. Its lag at 3 times the load is then 1.4 ms at the median and 7 ms at p99.

That does not ease the load: a starved generator sends late, and this one sends everything on time. At 3 times the load the peers still collapsed.

| Option | Verdict |
| --- | --- |
| A lower nice value for the generator's threads | No effect between autogroups, by sched(7). Not tried. |
| Cores for the generator alone | It would take 2 or 3 of 32 from the peers even when it needs one. Not built. |
| A higher nice value for each peer's autogroup | The ratio is at most 68, and any other program would starve the peers. Not built. |
| The generator's autogroup at -20 | Chosen. It requires root. |

## The signal

Each peer's `schedstat`, over 2 s, for the 10th, 50th and 90th percentile of the peers:

| State | Time in the run queue | The same over its time on a CPU | Wait for each time slice |
| --- | --- | --- | --- |
| 3 times the load, first 2 s | 78%, 89%, 95% | 22, 32, 41 | 14, 23, 38 ms |
| The same, collapsed | 92%, 97%, 102% | 26, 35, 42 | 23, 47, 85 ms |
| The same, with shedding | 32%, 44%, 60% | 13, 18, 24 | 3, 4, 6 ms |

The wait for one time slice, which is what a late timer shows, stays far below the 200 ms at which holders refuse. But every peer is runnable nearly all the time, and sees
that within a second, without a message. So the coordinator refuses a fraction of its clients that is proportional to that wait, as RED does for a router's queue.

## Result

| `--load 3` | Writes acknowledged, with the retry | Scans complete, with the retry | Write goodput, in design loads |
| --- | --- | --- | --- |
| Holders refuse | 8.1% | 23% | 0.24 |
| Coordinators also shed | 34.8% | 32% | 1.04 |

The design load itself nearly saturates these cores. With shedding, no admitted request failed except those of the killed peer, and the median scan took 0.37 s instead of 6.5 s.
