# Acceptance runs of space, recovery and import

Real processes, on one 32-core machine that builds and other tests shared, at load averages of 50 to 1,400. The commit is b6819204
unless a row names another. Times are therefore upper bounds, and no figure here is a benchmark.

## A full network

`dorado-bench fill --peers 100 --seed N [--storm-after T]` loads until refusal. A storm replaces 15% of the peers, and 40% then leave one by one.
The targets are 22% of the storage limits, a spare for 99% of the bytes, and no unreadable value.

| Seed | Storm | Data on | Load | Share of the limits | With a spare | Unreadable |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | After the load | tmpfs | 156 s | 25.1% | 100% | 0 of 10,032 |
| 3 | After the load | tmpfs | 172 s | 25.1% | 100% | 0 of 10,026 |
| 2 | After the load, without the 40% | Disk | 182 s | 25.1% | 100% | 0 of 10,034 |
| 1 | After the load | Saturated disk | 243 s | **18.3%** | **80.5%** | 0 of 7,336 |
| 2 | Stopped by hand | Saturated disk | | **7.4%** | **98.7%** | Not read |
| 5 | After 5 s | tmpfs | 214 s | 25.1% | 100% | 0 of 10,021 |
| 4 | After 20 s | Saturated disk | 278 s | **19.1%** | **72.8%** | 0 of 7,624 |
| 6 | After 60 s | tmpfs | 380 s | 25.1% | 100% | **325 of 10,056** |
| 6, at bd50a4c8 | After 60 s | tmpfs, with too little CPU | About 560 s | 24.9% | **95.3%** | Not read |

- **The load stalls on a disk whose syncs take seconds.** In the stopped run, a tenth of the peers had over 10 MB of slots, and a tenth had over
  17 MB of spares. With garbage, as many used over 35 of their 40 MB. The median peer had 2.6 MB of slots. Puts failed with "7 full".
- **Back-pressure does not bound the backlog of 100 writers.** The largest was 6 to 17 MB, which is up to 24 s of an uplink. When the
  storm of seed 6 began, a third of the bytes had a spare.
- **The unreadable values of seed 6 are unexplained.** Its storm and its last departures ran while 1,000 other processes took most of the CPUs.
  The benchmark gives a read 20 s, records no error and deletes the data, so timeouts cannot be told from a loss. In the repetition, each of 356 ranges had at
  least 12 complete holders after the storm, and none was degraded after 35 of the 40 departures.
- **That repetition collapsed in its reads.** Its 60 peers then had 2 cores together, and `network health` counted 7 to 18 as live. Two minutes after the reads
  were suspended, they had not recovered. Two more runs at bd50a4c8 also had too little CPU, stalled at 19% and 4% of the limits, and were stopped.
  So the final code has no valid run of `fill`.

## Retention

`dorado-bench retention --peers 100 --profile large --period 5m --periods 6`, one run, on disk.

| Target | Result |
| --- | --- |
| Flat disk use and range count | 1.00 and 0.99 times, at 9.4 GB and 64 ranges |
| Every reading within the period | None of 462,228 omitted |
| Expiry under 5% of the written fragments | Traffic other than for clients and copies rose from 5,278 to 5,577 B per write, or by 0.2%. |

The run is formally invalid, because 2 requests were refused twice as overloaded. The benchmark's own figure of the cost was −103%, which shows nothing:
its baseline is the first period, in which a new network spreads. Copies took 380 KB per write then, and 236 KB later, of which spares need 140 KB.
So any moves that expiry causes are not measured.

## 1,000 processes

| Target | Command | Result |
| --- | --- | --- |
| Health shows a killed tenth within a minute | `dorado-bench health --peers 1000 -- --storage-limit 8MB --range-size 1MB` | 9.1 and 7.2 s |
| The same for a full network and an unreadable range | | **Not measured.** Both runs were stopped while they filled the network, which took 22 cores for over 7 minutes. By then `network health` named full ranges in both. |
| `revoke` of a healthy peer within 10 s, without `--force` | Beside `main-job --peers 1000 --stations 200 --load 0.05 --churn-interval 2s -- --range-size 1MB` | 6 of 6, in 0.4 to 3.0 s, with 400 ranges |
| `network peers` within 10 s | The same | 0.3 to 1.7 s in 6 runs |

## Recovery

Each case ends with `close-loss` and a scan. One run each, on loopback with dropped packets.

| Case | Peers | Result |
| --- | --- | --- |
| Forced declaration during a partition, with uploads on both sides, 10 of them for the same times | 44 | 80 of 80 acknowledged readings |
| The holders and spares restart beyond a partition | 44 | 50 of 50. Their side acknowledged no upload. |
| Declaration by peers that never knew the holders | 42 | 60 of 60 |
| A declaration from an old network directory, by clocks an hour behind, while the last one's holders are stopped (bd50a4c8) | 42 | 60 of 60 |
| The declaring peer and one other are cut off during the declaration (bd50a4c8) | 28 | 40 of 40 in three runs. **None hit the moment at which only they have it:** twice it was not sent, and once all had it. |
| Device snapshots of 3119c58 on every peer | 30 | 30 of 30 gets are errors |
| Concurrent copies of a979d28 without their file times | 14 | 15 of 15 gets are errors |

Following the rest of the guide found [three faults](archived-generations.md#faults-in-the-last-step-of-the-guide), and
[a blocked declaration](bug-policy-blocks-declaration.md). Their fixes have tests. The run with random partitions that found one of them was not completed again.

**Recovery has more code, not less:** 6,642 lines, of which 1,500 are archives, against 4,571 in c30ed86. That counts the operator's requests and
commands, the rules of losses and restores, and the witnesses, without tests.

## Import and deletion on home links

At bd50a4c8, one run on 40 peers without NATs, with 20 Mbit/s up, 100 down, a round trip of 80 ms and `--range-size 4MB`.

| Command | Result |
| --- | --- |
| `dorado import` of 150,000 rows of 30 stations | All written and none rejected, in 184 s, during 144 reconfigurations. A scan returned all. |
| `dorado delete-range --prefix s --yes` | **Exit code 1** after 291 s: 1,024 deletes had an unknown outcome, with "14 unreachable". A scan then returned no row. |

The deletion shared its CPUs with the preload of 200 other peers.

## Outages

**There is no valid figure** for 15% or 30% of 200 peers that fail at once. One run of 15% at bd50a4c8 had too little CPU, and showed 5 unreadable
ranges before any kill. About 45 s after the kills, 1 of 123 ranges had fewer than 9 voters. Its command was
`dorado-bench main-job --peers 200 --stations 24 --load 0.3 --storm-fraction 0.15 --storm-duration 1ms --silent-departures -- --range-size 400KB`.
