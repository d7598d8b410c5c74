# Where the time goes at 1,000 peers

## Questions that need separate machines

One machine with 32 cores carries about 70 peers on shaped links, its testbed has addresses for 256, and 1,000 peers on loopback share its one disk. It cannot answer these:

1. Among 1,000 peers with a round trip of 80 ms and uplinks of 20 Mbit/s, where most connections are closed and a lookup takes several hops, where does a scan's time go, and at which load does it fail? The smallest cluster is about 100 machines of 2 cores: an earlier run needed 23 to 28 cores for each 750 writes/s, and 10 peers to a machine leave 99% of the paths delayed.
2. Do 1,000 peers on unlimited links carry 30,000 writes/s and 5,000 scans/s, and if not, what stops them? That needs up to 800 cores. A twenty-fifth of the load runs on one machine first.

On one machine, 40 peers carried a twenty-fifth of the whole load of `small` on 12 cores, with a scan p99 of 51 ms. That predicts 300 cores for all of it, and virtual machines have cost 2 to 3 times
their prediction. So the second question gets 100 machines of 8 cores.

## Method

Each run has 1,000 peers, 10 on each of 100 virtual machines, ranges of 4 MB, sessions of 3 hours, and stations that write through their own peers. Each is a single run of the
[`multi-host` steps](../docs/testing/many-machines.md), and counts first attempts. The machines had other tenants, their processors differ by up to a factor of 2, and their
traffic passed through tunnels that used their cores. Every 10 s, each machine recorded `/proc/stat`, `/proc/diskstats`, each process's CPU time and each peer's status.

There are no NATs and no unequal links here, so `home` is the nearest setting to `field` that runs at this size. No run had a wrong answer.

The limit of a scan on home links is 3 round trips to find and reach the holders (240 ms), and its bytes at the reader's 100 Mbit/s: 0.35 s for `small` and 0.41 s for `large`.

## Before the changes

`small` at b6819204, on home links and 200 cores, in the second 40 s at the design load. The three figures of a cell are for the median, the 90th percentile and the last.

| Phase | Limit | Half, 90%, last | Where the time went | Why the last were last |
| --- | --- | --- | --- | --- |
| Preload of 1.25 GB, by machine | 60 s, its ramp. The uplinks need 2 s. | 176, 206, 221 s | Uplinks 4%, 12%, 37% used. CPUs 67%, 88%, 98%. Writers waited for back-pressure, while 55 epochs a second spread the ranges. | They waited for others: the five busiest uplinks were of peers with over 20 slots, where the median had 3. |
| Settling | | 50 s after the last write | | |
| Scan, by request | 0.35 s | 0.62, 0.88 s, p99 1.47 s | Median: lookup 80 ms, connections 86, waiting for responses 356, transfer 38, decoding 60. Slowest 1%: 64, 239, 1,001, 160, 309. | Slower machines. Through the tenth whose hosts withheld the most CPU (39%), the 90th percentile was 1.21 s, against 0.76 s through the better half (3%). |
| Write, by request | 0.16 s, two round trips | 0.18, 0.23 s, p99 0.48 s | Round trips | |
| Machines during the load | | | Computing 21%, 25%, 32%. Kernel and tunnels 30%, 36%, 40%. Withheld by the host 7%, 25%, 58%. Disk busy 17%, 35%, 57%. Uplinks 6%, 14%, 51%. | |

The peers mostly waited, for round trips: a scan took 4.5 of them after its connections were open, and opened 11 connections. That led to
[one step for small values](scan-small-values.md), and to overlapping the steps of a cold scan.

### Twice the load collapsed

| Load | Scans complete | Writes acknowledged | CPUs | Dials a second |
| --- | --- | --- | --- | --- |
| 1 | 100% | 100% | 60% | 1,400 |
| 2 | 62% | 64% | 92%, then 100% | 3,500, then 9,600 |
| 4 | 3% | 0.3% | 100% | 13,600 |

The uplinks were 5% used, so this is the limit of a fifth of a core for each peer, of which the peers got a third. But goodput should have stayed near its peak, and did not.
A holder refuses a request only after its handshake, and each coordinator sees too few requests to learn that all holders are overloaded. So a refused scan still costs 11 handshakes, and its retry 11 more.
This is not fixed. It needs requests that travel over open connections, as forwarded reads would.

## The whole load

`small` at 23a1acc5, on unlimited links and 800 cores, in steps of 20 s. The whole load is 40. The preload ended after 62, 74 and 75 s.

| Load | Scans/s | Scan p50, p90, p99 | Scans complete | Writes acknowledged | Peers' cores | Disk busy | Syncs/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 625 | 94, 232, 668 ms | 100% | 100% | | | |
| 10 | 1,250 | 80, 263, 1,604 ms | 100% | 99.3% | 119 | 74%, 93%, 96% | 135,000 |
| 20 | 2,500 | 83, 299, 3,894 ms | 99.6% | 98.8% | 181 | 86%, 93%, 96% | 203,000 |
| 30 | 3,750 | 189, 1,003 ms, infinite | 96.6% | 87.8% | | | |
| 40 | 5,000 | Infinite | 46% | 77% | 291 | 87%, 93%, 95% | 180,000 |

The goal, a p99 of 250 ms at 40, is missed at every step, and the run is invalid. What stands in the way:

| Obstacle | Measurement |
| --- | --- |
| Slow machines | At load 10, hosts withheld 18%, 56% and 69% of the CPU time. Scans through the worst tenth had a median of 345 ms, and those through the better half 66 ms. A scan can avoid 3 slow holders, but not its own peer. |
| Syncs | The disks gave about 2,300 a second each, so 230,000 in all. A write took 18 at load 10, and the whole load would need 420,000 without spares, unless commits are shared. |
| One peer for the busiest station | It sends 1,900 writes a second at load 40, and its peer runs 111 at once. That fails above 58 ms a write, which was the median. One machine had 3 in 4 of the failed writes at load 20, and all at load 10. |
| Readers that preempt each other | 11,544 scans were incomplete because "other writes of its key are in progress". An independent tester found the same livelock among 30 peers. |
| CPU | Peers, kernel and tunnels used 62% of the median machine at load 40. The profile is flat: the allocator has 4% of a machine, copying 2%, and nothing else of the peer over 1.2%. |

## After the changes

The first question again, and for `large`, which has not run at this size on these links. It sends 2.4 times the bytes of `small`, which kept 2 cores 60% busy, so the machines get 4.

Both runs are at bd50a4c8 on 400 cores, in the second 40 s at the design load. `large` writes through random peers, because its busiest station needs 54 Mbit/s.
The earlier run had half the cores and other machines, so the two tables are no comparison of commits. [Results](../docs/results.md) has such comparisons on one machine.

| Phase | Limit | Half, 90%, last | Where the time went | Why the last were last |
| --- | --- | --- | --- | --- |
| `small`: preload, by machine | 60 s, its ramp | 127, 148, 159 s | Back-pressure. Uplinks 5%, 16%, 58% used. | Waiting for the peers with the most data: 14 MB, where the median had 1. |
| `small`: scan | 0.35 s | 0.43, 0.66 s, p99 1.21 s. 1 of 4,978 failed. | Median: lookup 58 ms, connections 85, waiting for responses 148, transfer 125, decoding 13. Slowest 1%: 64, 196, 570, 483, 103. | Slower machines: the 90th percentile was 0.90 s through the worst tenth (62% of the CPU withheld), and 0.56 s through the better half (3%). More work: 0.93 s for the most popular station. |
| `small`: write | 0.16 s | 0.19, 0.25 s, p99 0.37 s | Round trips | |
| `small`: machines | | | Computing 10%, 13%, 16%. Kernel and tunnels 17%, 21%, 25%. Withheld 12%, 54%, 67%. Disk busy 22%, 70%, 88%. Uplinks 6%, 15%, 52%. The median machine was idle for 57%. | |
| `large`: preload of 2 GB | 60 s, its ramp | 66, 67, 73 s | The ramp | |
| `large`: scan | 0.41 s | 0.62, 1.22 s, p99 3.35 s. 16 of 4,978 failed. | Median: lookup 53 ms, connections 45, waiting for responses and blocks 435, transfer 64, decoding 20. Slowest 1%: 200, 218, 2,208, 1,014, 202. | Slower machines: the 90th percentile was 2.40 s through the worst tenth (45% withheld), and 0.82 s through the better half. More work: 2.28 s for the most popular station. |
| `large`: write | 0.38 s: a handshake, two round trips, and 140 KB at 20 Mbit/s | 0.44, 0.67 s, p99 2.88 s. 0.3% failed. | Round trips and 10,000 dials a second | |
| `large`: machines | | | Computing 24%, 30%, 40%. Kernel and tunnels 33%, 38%, 42%. Withheld 6%, 35%, 56%. Disk busy 50%, 76%, 90%. Uplinks 20%, 32%, 62%. | |

The medians are 1.2 and 1.5 times the limit, and the p99 3.5 and 8 times. The first 40 s had a p99 of 1.90 s for `small` and 3.16 s for `large`. The goal is 0.6 s.

| Profile | Load | Scan p50, p99 | Scans complete | Writes acknowledged | CPU of the median machine |
| --- | --- | --- | --- | --- | --- |
| `small` | 2 | 0.51, 2.84 s | 99.99% | 100% | 58% |
| `small` | 4 | 7.2 s, infinite | 68% | 79% | 90% |
| `large` | 1.5 | 1.04 s, infinite | 92% | 95% | 85% |

Those last steps make both runs invalid. The window of a `small` scan moves with the schedule, so refused writes also make complete scans shorter than the profile's count.

### What stood in the way at bd50a4c8

- **A scan opens 8 or 9 connections.** A peer keeps 512, and among 40,000 peers it would open all 11 or 14. That is a round trip of every scan, and the cost that a refusal cannot save. Forwarded reads over open connections are not built.
- **The most popular station.** At 1.5 times the load of `large`, 42% of its scans failed and 3% of the others. The busiest uplinks sent 12 Mbit/s, three times the median. Caches served only 11 of 260 MB/s.
- **The reader's own machine.** No choice of holders hides it. A home peer has a machine of its own, so this part of the tail belongs to the test's shared hosts, and these runs cannot say what the p99 would be without it.

## After the changes to crowds, block pacing and handshakes

Among 1,000 peers on home links, what is the scan p99 of `small` and `large` now, and do scans still fail at 1.5 times the design load? At bd50a4c8 the p99 was 1.21 s and 3.35 s, and 8% of the scans of `large` failed at 1.5 times the load.

One machine cannot answer this, because it carries about 70 peers on shaped links. Each profile gets one run on 100 machines of 4 cores, as before, with 40 s each at loads 1, 1 and 1.5. `large` kept those machines 60% busy, so fewer cores would measure saturation.

Both runs are at f68c0efd, built without link-time optimization. `small` is valid. `large` is invalid, because 83% of its writes were acknowledged at 1.5 times the load, counting the retry. Neither had a wrong answer.
The table is of the second 40 s. A scan's parts are means of the median band and of the slowest 1%.

| Phase | Limit | Half, 90%, last | Where the time went | Why the last were last |
| --- | --- | --- | --- | --- |
| `small`: preload, by machine | 60 s, its ramp | 97, 114, 121 s | Computing 22%, 30%, 37%. Uplinks 6%, 12%, 31% used. The median machine was idle for 55%, while 67 epochs a second spread the ranges. | Not traced |
| `small`: scan | 0.35 s | 0.43, 0.70 s, p99 1.04 s. None of 4,978 failed. | Median: lookup 55 ms, connections 84, waiting for responses 154, transfer 119, decoding 16, with 7.6 dials. Slowest 1%: 82, 193, 497, 368, 79. | Partly slower machines: the p99 was 1.38 s through the worst tenth (62% of the CPU withheld), but still 0.97 s through the better half (2%). |
| `small`: write | 0.16 s | 0.17, 0.19 s, p99 0.26 s | Round trips | |
| `small`: machines | | | Computing 12%, 15%, 19%. Kernel and tunnels 18%, 20%, 24%. Withheld 2%, 18%, 62%. Disk busy 16%, 36%, 77%. Uplinks 7%, 15%, 32%. The median machine was idle for 67%. | |
| `large`: preload | 60 s, its ramp | 64, 66, 70 s | The ramp | |
| `large`: scan | 0.41 s | 0.56, 0.76 s, p99 1.43 s. None of 4,978 failed. | Median: lookup 50 ms, connections 77, waiting for responses and blocks 407, transfer 15, decoding 14, with 11.4 dials. Slowest 1%: 242, 254, 1,331, 69, 100. | Slower machines: the p99 was 2.92 s through the worst tenth (46% withheld), and 0.87 s through the better half (3%). The most popular station had 1.52 s. |
| `large`: write | 0.38 s | 0.44, 0.64 s, p99 1.19 s. 2 of 29,832 failed. | Round trips. All requests together made 10,100 dials a second. | |
| `large`: machines | | | Computing 31%, 34%, 37%. Kernel and tunnels 39%, 42%, 44%. Withheld 3%, 13%, 46%. Disk busy 54%, 68%, 86%. Uplinks 20%, 33%, 61%. | |

| Profile | Load | Scan p50, p99 | Scans complete | Writes acknowledged at the first attempt | Idle time of the median machine |
| --- | --- | --- | --- | --- | --- |
| `small` | 1, first 40 s | 0.49, 1.18 s | 100% | 100% | 65% |
| `small` | 1.5 | 0.46, 1.29 s | 100% | 100% | 57% |
| `large` | 1, first 40 s | 0.59, 1.29 s | 99.98% | 99.97% | 29% |
| `large` | 1.5 | 1.63 s, infinite | 92% | 72% | 9% |

The p99 is 3.0 and 3.5 times the limit, and misses the goals of 0.7 and 0.9 s. It is lower than at bd50a4c8, but that is no measure of the code: at the 90th percentile the hosts withheld 18% and 13% of the
CPU time, against 54% and 35% then. The median of `small` did not change. Two figures are worse: the median machine of `large` was 70% busy where it had been 57%, and at 1.5 times the load 72% of the
writes were acknowledged at once, where the earlier table has 95%.

### What stands in the way

- **Scans on home links still dial their holders.** [Forwarding](forwarded-calls.md) does not apply at this round trip, so the median scan opens 8 to 11 connections. The median machine of `small` is two thirds idle, and its scans wait for round trips.
- **`large` runs out of CPU at 1.5 times the load**, with 0.4 cores for each peer and its tunnels. The dials rose to 17,800 a second, while the busiest uplink was 63% used. 27% of the most popular station's scans failed, and 5% of the others.
- **Shared hosts**, for `large`: through the better half of the machines its p99 meets the goal. For `small` it does not.
- **Missing fragments of `small`** peaked at 12,700, 21,300 and 43,700 in the three steps, with 5 departures in all. None was missing at the audit.
