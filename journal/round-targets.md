# Targets and figures

Each numeric target of the work after c30ed86, beside what was measured. The final peer is bd50a4c8. "Quiet" figures are from a 32-core machine that ran nothing else, and
"busy" ones from one that builds and tests shared. A figure is one run unless it says otherwise, although most targets ask for three. "Earlier" means a commit between c30ed86 and
b6819204, which the linked entry describes. [Results](../docs/results.md) has the commands of the final figures.

## Latency

| Target | Measured | Commit | Verdict |
| --- | --- | --- | --- |
| `field`, `large`: scan p99 1.5 s, cold scans too | 2.46, 1.81, 1.97 s in runs of 45 s. Cold: 2.46, 1.92, 1.54 s. The run of 3 minutes gave no report. | bd50a4c8, quiet | Missed |
| The same: write p99 1.2 s, 99.9% at the first attempt | 1.41, 1.57, 1.70 s, and 100% | bd50a4c8, quiet | Missed, met |
| `field`, `small`: scan p99 1 s, write p99 0.5 s | 1.57 and 0.52 s over 3 minutes. Cold scans: 1.94 s. | bd50a4c8, quiet | Missed |
| `field`, `weather`: scan p99 0.6 s, write p99 0.5 s | 1.53 and 0.52 s over 3 minutes. Cold scans: 1.79 s. | bd50a4c8, quiet | Missed |
| The same with the most peers that one machine carries | Not measured. 70 peers use 13 cores, and a second cluster beside them slows `large`. | | |
| Twice the load: `large` under 3 s | 6.3 s, and 4.5% of the writes failed. Invalid. | b6819204, quiet | Missed |
| The highest load that meets the goals | Not measured. It is below the design load. | | |
| `home`: p99 0.6 s | `large` 0.88 s, `small` 0.94 s | 537f2d62 and b6819204, quiet | Missed |
| The same among 1,000 peers | `large` 3.35 s, `small` 1.21 s. The most popular station was slower. | bd50a4c8, [100 machines](where-the-time-goes.md) | Missed |
| A storm in `field`: at most twice the calm p99 | 3.02 s over 90 s in which 11 of 70 peers fell silent, and 2.95 s outside the storm's 60 s. No scan failed. | b6819204, quiet | Met, in a storm of one minute instead of ten |
| 10,000 simulated peers: within 1.25 times the goals | Not measured | | |
| A cold scan in `home` twice as fast as etcd with TLS | Not measured | | |
| A competing TCP flow keeps a third of 5 Mbit/s | 48%, but 3% if the link is saturated from the peer's start | [Earlier](transport-congestion.md) | Partly met |
| An idle peer sends under 5 KB/s | 370 B/s in `field`, without data | 9bad59d7, quiet | Met |
| `long-scans` omits nothing, an append point takes 70% of the rate, the storm lab loses nothing | Not measured at full size | | |

| Miss | Limit | Cause |
| --- | --- | --- |
| `field`, `large` | 0.92 s for a cold scan through 25 Mbit/s | The slowest 1% wait 1.4 to 2.1 s for responses and blocks, and only 0.1 s for connections. [Relayed starts, the growth of credit and drops on slow downlinks](scan-overlap.md#what-remains) are the known parts. |
| `field`, `small` and `weather` | 0.4 s for the bytes of `small` at 25 Mbit/s, and 0.24 s for three round trips | Round trips: a holder behind a NAT answers after five. Compression removes bytes only, so `weather` is hardly faster. Forwarded reads are not built. |
| Writes in `field` | 0.38 s for 140 KB through 5 Mbit/s, with two round trips | Not traced. Those uplinks are half used, so concurrent writes queue. |
| Twice the load | A slow peer's own writes take 1.9 of its 5 Mbit/s. | Spares, scans and control traffic took those uplinks to 85%. Peers with 100 Mbit/s stay at their default limit of 20. Later commits send fewer bytes to spares. |
| `home` | 0.35 s for `small`, 0.41 s for `large` | Large values take two steps, a listing and then blocks. Among 1,000 peers, a scan also opens 8 or 9 connections, and hosts withheld CPU time. |

## Load

| Target | Measured | Commit | Verdict |
| --- | --- | --- | --- |
| 1,000 processes: valid, scan p99 250 ms | Valid, 374 ms, through stations' own peers. b6819204 had 1.26 s, and the baseline 5f85a8f 10.5 s while its host withheld CPU time. Random peers are not measured. | bd50a4c8, quiet | Missed |
| A twenty-fifth of the whole load: p99 250 ms | `small`: 51 ms, on 40 peers and 12 cores | b6819204, quiet | Met. `large` is not measured. |
| The whole load: p99 250 ms | `small`: 46% of the scans were complete. The p99 was 668 ms at an eighth of it. | 23a1acc5, [100 machines](where-the-time-goes.md#the-whole-load) | Missed. `large` is not measured. |
| Overload: 80% goodput, refusals within 0.5 s | Goodput holds for puts, and not for scans or batches. The p99 of refusals is 0.2 to 4.8 s. Among 1,000 peers, goodput [collapses](where-the-time-goes.md#twice-the-load-collapsed). | [Earlier](work-queues.md#results), busy | Missed |
| A kill or a pause adds at most 250 ms | Not measured | | |
| Memory under 256 MB in those runs | At most 83 MB in overload, and 79 MB in `field` at twice the load | Earlier and b6819204 | Met where measured |
| 96 MB with 700 MB stored | Not measured | | |
| A put of 250 B writes at most 170 KB | 146, 147, 146 KB | [59097a2c](one-sync-per-commit.md#measurement) | Met |
| Bulk loads: 3 times as fast at 112 peers as at 28, a third of the uplinks, one import at 70% | Not measured. A preload among 1,000 peers used 5% of the median uplink. | bd50a4c8 | Probably missed |
| The mix: 4 times etcd at 100 KB, twice at 250 B | 3,362 requests a second against 2,017: 1.7 times. At 250 B, 4,319 against 4,943 on another such machine: about 0.9. | b6819204 and 23a1acc5, quiet | Missed |
| Scans: equal to etcd at 100 KB, 3 times at 250 B | 1,395 a second against 3,651: 0.38 times. At 250 B, 1,106 against 716 on another such machine: about 1.5. | b6819204 and 23a1acc5, quiet | Missed |
| A scan of 100 readings costs at most 1.5 gets | Not measured | | |

| Miss | Limit | Cause |
| --- | --- | --- |
| 1,000 processes | The machine's 32 cores | The peers alone used 22, and no request shares a wakeup or a sync with another. [The profile is flat](unbatched-cost.md). |
| The whole load | The disks gave 230,000 syncs a second, and it needs 420,000. | Also slow hosts, one peer for the busiest station, and a [livelock of readers](bug-readers-livelock.md) that is since fixed |
| Overload | | A holder refuses only after its handshake, so a refused scan still costs 11 of them. |
| etcd | [By estimate](earlier-results.md#hardware-limits), 2,400 small and 3,800 large scans a second on 14 cores | etcd reads one full copy without TLS. Dorado reads 10 holders through TLS, and a put has 28 syncs. |

The comparisons with etcd are single rounds of `dorado-bench throughput --peers 14 --store-cores 14 --profile PROFILE --operations scan,mix --concurrency 64,256 --warmup 1s --duration 2s --rounds 1 --etcd PATH`.
Without etcd, c30ed86 gave 3,983 and 5,194 for the mixes, and 1,270 and 1,140 for scans. So both mixes may be about 16% slower than that release, although machines differ by more.

## Writes

| Target | Measured | Commit | Verdict |
| --- | --- | --- | --- |
| 8 clients increment a counter for 2 minutes under faults | 955 increments, each applied once, and 101 to 135 for each client. A repeat on the final peer had no violation. | [Earlier](design-conditional-write-api.md#a-counter), bd50a4c8 | Met |
| An upload takes 2 round trips | 2, [by design](design-register-per-key.md#two-round-trips-for-an-upload). Not timed against a put. | | |
| An import of 150,000 rows rejects none, and `delete-range` deletes them | None was rejected, during 144 reconfigurations. The deletion removed all, but exited with 1 for 1,024 unknown outcomes. | bd50a4c8, [busy](acceptance-runs.md#import-and-deletion-on-home-links) | Partly met |
| Three releases open whole, and 40 peers upgrade with a tenth late | [All values and versions were equal](upgrade-check.md). | bd50a4c8 | Met |
| The full CI in 15 minutes | 14.6 minutes with a partly warm build | [98404c0](ci-duration.md), quiet | Missed for a cold build |

## Space and recovery

[The acceptance runs](acceptance-runs.md) have these figures and their commits. They are from the busy machine, and mostly of b6819204. The final peer has no valid run of `fill`.

| Target | Measured | Verdict |
| --- | --- | --- |
| A full network: values take 22% of the limits, 99% have a spare, and departures lose nothing | 25.1%, 100% and no loss in three runs, of which one had only the storm | Met, except on a disk whose syncs take seconds: the load then stalls at 7 to 19%. |
| A storm during a bulk load loses nothing | Nothing in two runs. A third, starved of CPU, ended with 325 values unreadable, which is unexplained. | Not shown |
| Retention: flat for 20 minutes, no reading omitted, under 5% of the traffic | 1.00 times the disk use, none of 462,228 omitted, and 0.2% without any moves that it causes | Met, in a run that two refusals made invalid |
| Health shows each event among 1,000 peers within a minute | A killed tenth: 9.1 and 7.2 s. The other two events are not measured. | Partly measured |
| A forced declaration in a partition loses no reading | 80 of 80 were in the last scan. | Met |
| `revoke` among 1,000 peers within 10 s | 0.4 to 3.0 s in six runs | Met |
| Less recovery code | 6,642 lines, from 4,571 | Missed. Archives are 1,500 of them. |

## Outages

[Spares do not vote](spares-that-vote.md), which these targets need.

| Target | Measured | Verdict |
| --- | --- | --- |
| After 15% of 200 peers fail at once, each range with 6 holders takes writes within 30 s | No valid run. A range still needs 9 of its holders. | Missed |
| The model: under 0.02% of the ranges stopped, and under 0.01 lost a year | [1.2%, and 0.0002 a year](earlier-results.md#with-spares), simulated before c30ed86 and not repeated | Missed, met |
| A third of the peers return, and no command is needed | Not measured. Its [known issues](../README.md#known-issues) are open. | |
| A storm with 700 MB on each of 200 peers | Not measured | |

## Researchers and operators

These are earlier figures from the busy machine, mostly of debug builds with 14 peers on loopback.

| Target | Measured | Verdict |
| --- | --- | --- |
| 200 stations in `home`: daily means in 8 s, the latest readings in 2 s | [1.3 and 0.16 s](questions-across-stations.md) on loopback, with hourly readings | Not measured in `home` |
| 40,000 stations: the latest readings in 10 s, the list in 2 s | [84 and 55 s](station-registry.md) | Missed. Each station costs two or more scans of ten holders. |
| The stations within 50 km in 0.2 s | 0.04 s for one station, 1.2 s for a process's first call, and 3.0 s for 2,270 stations at the pole | Partly met |
| A second mirror costs under 2% | [1.04%](mirror.md) | Met |
| The README's first command in under 2 minutes | Not measured. Two concurrent release builds took 3.3 to 3.5 minutes on the quiet machine. | |
| A flood stores at most twice its rate | [1.0 to 1.97 times](station-limits.md) in six runs | Met |
| Other stations' p99 rises by under a fifth | The median of three runs rose by 18% at 90 times the rate, and by 65% under ten closed loops. | Partly met. Refusals cost the entry peer CPU time. |
| `network peers` lists 1,000 within 10 s | [0.3 to 1.7 s](acceptance-runs.md) in six runs, at b6819204 | Met |
| 500 volunteers are enrolled by one command | [0.8 s](peer-list.md). Their 500 joins are not measured. | Partly measured |
| A peer stays within its monthly limit | [25 of 60 MB](monthly-limit.md) after three kills, with no loss | Met |

## Seeds

The targets of 5,000 and 10,000 fresh seeds are missed. [316 ended on the final peer](seed-campaigns.md#the-campaign-on-bd50a4c8), and none failed.

## What went wrong in measuring

- **Two clusters side by side distort `large`.** With `small` beside it, 21 cores were busy and the generator's lag stayed under 12 ms at p99. Yet the median scan took 0.86 to 1.03 s, against 0.68 s
  for similar commits alone.
- **`dorado-bench overload` gave no report in four runs** on the quiet machine. Two failed alike, and the one with a log had exhausted the generator's 20,000 open files at 45,000 puts a second. A timeout of the run's script ended the others
  during their faults.
- **The run of `large` for 3 minutes was ended during its audit**, by a timeout that was too short for its 372 ranges. The report comes only after the audit, so its latencies are lost.
- **Two of three runs against the baseline are invalid**, with a growing backlog, while the baseline's are valid. A kill falls in the last third of those 20 s. Whether repair is slower or the run is too short was not traced.
- **Small scans had lost two thirds of their rate unnoticed**, because [blocks](scan-blocks.md) were measured only with large values. [That is fixed](scan-small-values.md).
