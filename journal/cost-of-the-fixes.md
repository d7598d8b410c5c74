# The cost of the correctness fixes

`a92d2a4` against `3119c58`, in the main job on 200 peers under churn. Between the two, each commit gained a
[second sync](bug-corrupt-last-frame.md) and each slot a [spare](spares.md), among many smaller changes. The runs do not separate
their costs. [Results](earlier-results.md#cost-of-spares-and-the-second-sync) has the medians.

All 12 runs were valid, with no violation, no lost reading, no refused write and no incomplete scan. Writes are slower,
and the peers use more CPU, disk space and traffic. The scan latencies of the two commits overlap.

## Method

Each profile had its own virtual machine with 32 AMD EPYC cores and 128 GiB, which ran nothing else. The hosts had
other tenants. All peers shared one virtual disk, and used loopback. The commits alternated, in the order of the rows.

```sh
CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --locked -p dorado -p dorado-bench
target/release/dorado-bench main-job --profile small --peers 200 --duration 90s --churn-interval 5s \
    --settle-timeout 90s --locate-budget 5s --json report.json -- --range-size 4MB
target/release/dorado-bench main-job --profile large --peers 200 --duration 45s --churn-interval 5s \
    --settle-timeout 60s --locate-budget 5s --json report.json -- --range-size 4MB
```

- Both commits have 16 codegen units instead of the release profile's 1. A first attempt gave no run, because
  `cargo build --release --locked` of the whole workspace of `3119c58` exceeded its timeout of 15 minutes.
- Each commit ran its own `dorado-bench`. The load and the checks are the same, but the newer one also waits for
  spares to settle, and for 9 idle seconds instead of 5. So the settling times are not comparable.

## `small`

Each run had 13,131 writes, 2,308 scans, and 17 kills and joins. Every request succeeded at its first attempt.

| Run | Commit | Write p50, p99, max (ms) | Scan p50, p99, max (ms) | Cores | RSS median, max (MB) | Disk bytes per value byte |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `3119c58` | 5.5, 14.2, 78 | 11.8, 26.0, 74 | 4.03 | 28.8, 50.5 | 4.61 |
| 2 | `a92d2a4` | 9.6, 25.9, 80 | 11.1, 22.5, 65 | 5.11 | 30.6, 46.2 | 9.99 |
| 3 | `3119c58` | 5.8, 14.6, 106 | 12.5, 23.4, 73 | 4.10 | 25.7, 44.4 | 4.66 |
| 4 | `a92d2a4` | 17.4, 96.1, 166 | 14.5, 56.2, 108 | 6.28 | 31.9, 49.4 | 9.97 |
| 5 | `3119c58` | 5.1, 17.8, 117 | 11.0, 26.7, 108 | 3.68 | 27.9, 48.7 | 4.63 |
| 6 | `a92d2a4` | 9.6, 24.5, 74 | 11.4, 23.4, 74 | 5.23 | 31.1, 47.7 | 10.03 |

| Run | Foreground (MB) | Repair (MB) | Rebalance (MB) | Other traffic (MB) | Reconfigurations | Lookups | Preload (s) | Settling before, after (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3,833 | 321 | 85 | 39 | 483 | 520 | 17.4 | 50, 22 |
| 2 | 3,899 | 22 | 235 | 82 | 639 | 651 | 24.2 | 88, 73 |
| 3 | 3,773 | 314 | 70 | 40 | 424 | 2,299 | 21.6 | 48, 8 |
| 4 | 3,878 | 23 | 266 | 86 | 681 | 1,358 | 27.4 | 79, 83 |
| 5 | 3,777 | 317 | 52 | 37 | 390 | 1,535 | 22.0 | 52, 14 |
| 6 | 3,884 | 24 | 258 | 83 | 594 | 1,168 | 21.8 | Timeout, 79 |

In runs 4 and 5, the virtual CPUs waited 416 and 402 s in all for the host's, against 9 to 99 s in the others. That may explain
run 4, whose generator lag had a p99 of 5.6 ms instead of 1.2 to 1.5 ms. Run 5 shows no such effect.

## `large`

Each run had 6,708 writes, 1,172 scans, and 8 kills and joins. In run 4, one write lost its HTTP connection, and its retry was
acknowledged. It had entered through peer 31, which the seed's churn script kills. Every other request succeeded at its first attempt.

| Run | Commit | Write p50, p99, max (ms) | Scan p50, p99, max (ms) | Cores | RSS median, max (MB) | Disk bytes per value byte |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `3119c58` | 6.9, 15.1, 65 | 10.1, 35.7, 71 | 5.23 | 27.1, 36.0 | 1.69 |
| 2 | `a92d2a4` | 15.2, 48.6, 523 | 9.7, 29.3, 37 | 7.75 | 32.7, 39.6 | 3.79 |
| 3 | `3119c58` | 6.6, 15.4, 75 | 8.5, 20.2, 57 | 5.02 | 29.4, 34.2 | 1.70 |
| 4 | `a92d2a4` | 19.3, 65.6, 1,020 with the retry | 8.9, 18.4, 52 | 8.11 | 31.7, 39.4 | 3.74 |
| 5 | `3119c58` | 6.6, 14.7, 58 | 8.3, 18.7, 31 | 5.16 | 29.1, 35.8 | 1.71 |
| 6 | `a92d2a4` | 16.1, 47.4, 544 | 8.8, 17.4, 27 | 7.64 | 32.4, 39.6 | 3.81 |

| Run | Foreground (MB) | Repair (MB) | Rebalance (MB) | Other traffic (MB) | Reconfigurations | Lookups | Preload (s) | Settling before, after (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4,449 | 145 | 104 | 86 | 1,710 | 188 | 0.9 | 47, 22 |
| 2 | 4,104 | 29 | 1,238 | 234 | 2,455 | 4,917 | 1.6 | Timeout, 83 |
| 3 | 4,210 | 161 | 102 | 88 | 1,758 | 1,414 | 1.2 | 42, 17 |
| 4 | 4,058 | 30 | 1,216 | 242 | 2,596 | 4,938 | 1.5 | Timeout, 74 |
| 5 | 4,294 | 162 | 144 | 99 | 2,037 | 995 | 1.0 | 40, 23 |
| 6 | 4,035 | 29 | 1,193 | 233 | 2,384 | 4,965 | 1.8 | Timeout, 81 |

## Limits

- In the four runs marked "Timeout", the load began before the cluster had settled, though with no degraded slot or missing
  fragment. Their figures may include work left from the preload.
- The slowest `large` write took over 0.5 s in every run of `a92d2a4`, and there were several times as many lookups. The causes
  were not investigated.
- The report's count of disk syncs is left out, because `disk_sync_count` omits the syncs of `store.mark`.
- 200 peers queue for one disk, so a sync may cost more here than on a disk of its own. Home links and peak throughput were not measured.
