# Earlier results

These figures are of earlier commits, and their statements about what has been measured are as old. [Results](../docs/results.md) has the current ones.

- **Commit.** "At `X`" names the commit that was measured. "Recorded at `X`" names the commit that added the figure:
  the measured build was that commit or an earlier one. Unless a section says otherwise, these commits are release
  `a979d28` or precede it, so their figures lack the later changes to the read path, the repair reserve,
  and [spares and the second sync](#cost-of-spares-and-the-second-sync).
- **Commands** are those of the named commit, after `cargo build --release`, with `target/release` on the `PATH`.
- **Machine.** Unless stated, it is one 32-core AMD EPYC virtual machine, with traffic over loopback. A *shared*
  machine ran other jobs at the same time, which inflates its times.
- **Simulated** figures come from the simulator or the repair model, and are labelled.
- The *main job* is a scan of one station's recent readings while stations append and peers come and go. Its `small`
  profile scans 5,000 readings of 250 B, and its `large` profile 20 of 100 KB. The *design load* is 0.75 writes/s and
  0.125 scans/s for each peer. *Home links* have 20 Mbit/s up, 100 Mbit/s down and a round trip of 80 ms.

| Subject | Sections |
| --- | --- |
| Scan latency | [Real homes](#scans-among-real-homes), [home links](#scans-on-home-links), [10,000 peers](#scans-among-10000-peers-simulated), [unlimited links](#scans-on-unlimited-links), [behind NATs](#behind-nats) |
| Throughput | [Beside etcd and MinIO](#throughput-beside-etcd-and-minio), [overload](#overload-and-faults), [hardware limits](#hardware-limits), [clients](#clients) |
| Data loss | [Storm lab](#storm-lab), [full networks](#full-networks-and-bulk-loads), [simulated durability](#durability-simulated) |
| Distribution | [Placement](#placement), [hotspots](#hotspots) |
| Cost | [Spares and the second sync](#cost-of-spares-and-the-second-sync), [disk wear](#disk-wear), [footprint](#footprint), [store](#store), [transport](#transport), [operations](#operations) |

## Scans among real homes

At `f0bd077c`, with 70 peers in the `field` setting: NATs, links of 5, 20 and 100 Mbit/s up, and 0.2% loss. It is the `large` profile at the design load, with seeds 1 to 3
on an otherwise idle machine. The goal is a p99 of 1.5 s.

```sh
sudo unshare --net dorado-bench main-job --peers 70 --readers 7 --setting field --profile large --duration 45s \
    --settle-timeout 45s --recovery-timeout 10s --locate-budget 1s --seed 1 -- --range-size 4MB
```

| First attempts | p50 | p99 |
| --- | --- | --- |
| Scans | 0.77, 0.74, 0.76 s | 2.8, 2.5, 3.2 s |
| Cold scans | 1.6, 1.7, 1.8 s | 3.1, 2.7, 3.4 s |
| Writes | 0.36, 0.34, 0.33 s | 1.7, 1.7, 1.6 s |

No request failed, and no answer was wrong. The third run is invalid, because 11 fragments were missing at its end. It is the only one in which a peer left.
A run has about 380 scans, so its p99 is rough, and no cluster had settled when its load began. [The journal](main-job-among-real-homes.md) compares earlier commits.

## Scans on home links

The goal is a p99 of 1 s, and 2 s in a storm. These runs had no NATs. No storm has been measured on these links
in a valid run. Both had the design load, a round trip of 80 ms and a 1,500-byte MTU. The
[`multi-host` steps](../docs/testing/many-machines.md) run such a measurement.

**1,000 peers, at `a979d28`.** One run of the `small` profile on 250 machines, with BBR and ranges of 4 MB. The figures
span its three periods of 45 s. The exact command was not recorded.

| Scans | p50 | p99 |
| --- | --- | --- |
| All | 0.76 to 0.83 s | 1.81 to 1.92 s |
| The most popular station | 1.17 to 1.40 s | 1.92 to 2.14 s |

**300 peers, recorded at `0d78959`.** One run for each profile on 100 virtual machines of one core, with CUBIC.
The peers' default limits set the link rates. Traffic went through tunnels that took part of each core, and the
processors differed by up to a factor of 2.

```sh
dorado-bench multi-host run --directory run --start-time TIME --load 1,1,1 --duration 50s \
    --station-peers --median-session 3h --output record-0
```

| Profile | Stations | Period | Scans | p50 | p99 | p99, cold routes | p99, most popular station | p99, median stations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | 300 | Second | 1,828 | 580 ms | 1,151 ms | 908 ms | 810 ms | 1,108 ms |
| `small` | 300 | Third | 1,931 | 441 ms | 1,028 ms | 859 ms | 682 ms | 1,129 ms |
| `large` | 600 | Second | 1,870 | 548 ms | 870 ms | 939 ms | 810 ms | 904 ms |
| `large` | 600 | Third | 1,819 | 518 ms | 822 ms | 1,190 ms | 788 ms | 898 ms |

- Every scan was complete at its first attempt, and no reply was wrong.
- The first periods moved much of the preloaded data. Their p99 was 1,246 ms (`small`) and 1,522 ms (`large`).
- The `large` run is invalid: only 99.865% of the writes of its first period were acknowledged, and its write
  p99 was about 20 s. By calculation, its busiest station alone needs 19 Mbit/s of one peer's uplink.
- A cold route is one without a cached descriptor. Among 300 peers a lookup takes one hop, and many connections are
  already open. After a connection was idle, a holder's 200 KB take 4 round trips because of TCP slow start.

## Scans among 10,000 peers, simulated

[`dorado-sim scale`](../docs/testing/scale-simulator.md) runs the production peer on simulated links, at the
design load with 3-hour sessions. Each row is one run of the simulator of `71ea154` with the peer of `4083884`. No answer
was wrong, and no range was lost. Peers store only 2 to 3 MB, so the storm causes little repair.

```sh
dorado-sim scale --peers 10000 --readings-per-value 50 --warmup 24s --duration 10s --recovery 5s    # 61 GB
dorado-sim scale --peers 10000 --readings-per-value 50 --warmup 16s --duration 6s --recovery 10s \
    --storm-fraction 0.015 --silent-departures                                                     # 46 GB
dorado-sim scale --peers 10000 --profile large --warmup 16s --duration 6s --recovery 0s             # 85 GB
dorado-sim scale --profile large --warmup 10s --duration 20s --recovery 10s
dorado-sim scale --setting field --readings-per-value 50 --warmup 10s --duration 20s --recovery 10s
```

Times are in ms. A pair is the p50 and the p99.

| Peers | Profile | Condition | Scans | All | Cold | Top station | Incomplete | Write p99 | Writes failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000 | `small` | Calm | 12,645 | 990, 2,226 | 991, 2,239 | 1,424, 2,196 | 0% | 195 | 0.001% |
| 10,000 | `small` | 1.5% fall silent in 6 s | 7,523 | 993, 2,670 | 996, 2,530 | 1,437, 2,407 | 0.16% | 194 | 0.024% |
| 10,000 | `large` | Calm | 7,523 | 1,110, 2,489 | 1,119, 2,492 | 1,455, 2,649 | 0% | 1,890 | 0.073% |
| 1,000 | `large` | Calm | 2,512 | 826, 1,786 | 868, 1,861 | 1,324, 1,923 | 0% | 403 | 0% |
| 1,000 | `small` | NATs, unequal links, loss | 2,512 | 1,567, 6,529 | 1,686, 7,046 | 2,811, 7,628 | 0.48% | 758 | 0.32% |

| Mean critical path, ms | Lookup | Connection | Slow start | Queue | Transfer | Timeout | Calls in sequence |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First row, all scans | 382 | 207 | 210 | 98 | 217 | 0 | 3.3 |
| First row, slowest 1% | 451 | 332 | 222 | 909 | 512 | 3 | 5.2 |
| Second row, slowest 1% | 1,009 | 308 | 220 | 244 | 659 | 726 | 9.6 |
| Third row, slowest 1% | 443 | 439 | 351 | 979 | 439 | 13 | 5.5 |
| Last row, slowest 1% | 1,558 | 385 | 217 | 1,706 | 1,396 | 1,460 | 9.6 |

- Every row misses its goal. The last is invalid, because under 99.9% of its writes were acknowledged. They are not retried.
- Among 10,000 peers, 22% of the lookups took one hop and the rest two.
- These periods are short, and follow a ramp. When the scans began at once, 74% of those of the top station still
  failed 12 to 27 s later.

**Against the [1,000 real peers](#scans-on-home-links).** `dorado-sim scale --warmup 0s --periods 3` with the peer of
`8c7f481`, which has the read path of that release, gave a p50 of 781, 637 and 628 ms and a p99 of 1,805, 1,686 and
1,603 ms. The first period is within 6% of the real figures. The later ones are optimistic, by 16 to 24% at the p50 and 7 to 17% at
the p99, because real scans gained nothing from a cached descriptor and simulated ones do. The cause is
[unknown](scale-simulation.md#the-comparison-with-1000-real-peers). With the peer of `4083884`, the p99 is 1,711, 1,029
and 1,018 ms.

## Scans on unlimited links

**`95e2e1e` against release `a979d28`.** Three alternating runs of each on a 32-core virtual machine that ran nothing else, with the
release's load generator for both. The host had other tenants. No request failed.

```sh
dorado-bench main-job --dorado BINARY --profile small --peers 100 --load 10 --duration 30s --churn-interval 10s --locate-budget 1s
dorado-bench main-job --dorado BINARY --profile large --peers 50 --load 4 --duration 30s --churn-interval 10s --locate-budget 1s
```

| Median (range), ms | `small`, release | `small`, now | `large`, release | `large`, now |
| --- | --- | --- | --- | --- |
| Scan p99 | 65 (44 to 80) | 36 (26 to 47) | 15.4 (14.2 to 25.1) | 16.1 (15.0 to 17.0) |
| Scan p50 | 10.7 (9.9 to 10.8) | 10.5 (10.0 to 12.2) | 5.6 (5.2 to 5.9) | 6.4 (5.7 to 6.5) |
| Write p99 | 45 (26 to 64) | 31 (26 to 49) | 9.5 (9.0 to 10.6) | 10.6 (9.0 to 11.3) |

The ranges overlap in every pair of cells. The p50 of `large` scans was higher in all three pairs of runs, and so was the
resident memory of that profile's median peer: 22.7 MB against 20.2.

**Ten machines, at `d0bcf7c`**, which precedes store format 2. One run for each profile, with 100 peers on 10 virtual
machines of 8 cores. The last row is a tenth of the design load of 40,000 peers. The whole load has not been run.

```sh
dorado-bench multi-host run --directory run --start-time TIME --load 10,20,30,40 --duration 15s --output record-0
```

| Writes/s | Scans/s | Scan p99, `small` | Cores | Scan p99, `large` | Cores |
| --- | --- | --- | --- | --- | --- |
| 750 | 125 | 89 ms | 28 | 71 ms | 30 |
| 1,500 | 250 | 74 ms | 41 | 99 ms | 45 |
| 2,250 | 375 | 123 ms | 50 | 215 ms | 53 |
| 3,000 | 500 | 546 ms | 59 | 5,499 ms | 61 |

No request failed. The cores are those of whole machines, and about a third of them went to the tunnels, the
virtual disks and the load generators.

**One machine, at `5f85a8f`**, the baseline of later comparisons. Each row is one valid run on one disk, in
which a peer is killed and replaced every 10 s. The two runs of 100 peers shared the machine with each other and
with a third cluster.

```sh
dorado-bench main-job --peers 100 --profile small --duration 5m --churn-interval 10s
dorado-bench main-job --peers 1000 --station-peers --churn-interval 10s
dorado-bench scan-cost --peers 30
```

| Peers | Profile | `--load` | Load time | Scan p50 | Scan p99 | Write p50 | Scans complete at the first attempt | Writes acknowledged at the first attempt | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | small | 1 | 5 min | 10.8 ms | 28.9 ms | 4.1 ms | 100% | 100% | 1.9 |
| 100 | large | 1 | 5 min | 4.3 ms | 11.3 ms | 4.6 ms | 100% | 100% | 1.6 |
| 1,000 | small | 1 | 1 min | 47 ms | 193 ms | 183 ms | 99.987% | 99.989% | 22 |
| 1,000 | large | 0.25 | 1 min | 14 ms | 43 ms | 5.8 ms | 100% | 100% | 8.8 |

The 1,000 peers queued for the one disk, because every write took 28 syncs. One machine does not carry their
`large` profile at the design load. At half of it every request succeeds, but ranges split and move faster than
their fragments are copied. The disks held 4.58 bytes per value byte in the `small` profile, and 1.53 in the
`large` one. A scan of 5,000 small readings sent 0.93 times its key and value bytes between peers.

## Behind NATs

Recorded at `3996f72`, with a build without link-time optimization and with data in memory. Each row is the
range of three runs of the main job on 30 peers in the [NAT testbed](../docs/testing/nat-testbed.md), with seeds
1 to 3 and a kill every 10 s. Three or four clusters ran at the same time. The rows marked * are from a quiet
machine and a build that sent fewer QUIC acknowledgements. The others are from a shared machine, at a load
average of about 50.

```sh
sudo unshare --net target/release/dorado-bench main-job --routers KINDS --seed 1 --churn-interval 10s \
    --locate-budget 2s --home-links --settle-timeout 12s --recovery-timeout 40s --profile small
sudo unshare --net target/release/dorado-bench main-job --routers KINDS --seed 1 --churn-interval 10s \
    --locate-budget 2s --duration 25s --settle-timeout 5s --recovery-timeout 10s -- --profile dedicated
```

| Routers | `KINDS` | Direct connections |
| --- | --- | --- |
| No NAT | `none` | 100%, all TCP |
| 27 cone NATs | `none` and 9 times `cone` | 99.8% to 100%, four in five of them QUIC |
| 24 mixed NATs | `none,cone,symmetric,cone,symmetric` | 51% to 57% |

| Links, profile | Routers | Valid runs | Scan p50, ms | Scan p99, ms | Write p50, ms | Cores | Median RSS, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Unshaped, `small` | No NAT * | 3 | 34 to 37 | 84 to 138 | 3 to 4 | 1.2 to 1.3 | 31 to 33 |
| Unshaped, `small` | Cone * | 3 | 41 to 42 | 89 to 150 | 5 to 6 | 1.2 to 1.9 | 35 to 36 |
| Unshaped, `small` | Mixed * | 3 | 41 to 46 | 122 to 178 | 5 to 6 | 1.2 to 2.3 | 34 to 37 |
| Unshaped, `large` | No NAT | 3 | 50 to 71 | 92 to 755 | 6 to 15 | 0.7 | 22 to 23 |
| Unshaped, `large` | Mixed | 3 | 60 to 70 | 146 to 437 | 9 to 13 | 1.5 to 1.7 | 30 to 31 |
| Home, `small` | No NAT | 3 | 362 to 374 | 648 to 794 | 172 to 175 | 1.2 | 33 to 34 |
| Home, `small` | Cone * | 3 | 316 to 333 | 838 to 1,348 | 171 to 172 | 2.9 to 3.0 | 43 to 44 |
| Home, `small` | Mixed | 3 | 631 to 743 | 1,841 to 3,277 | 337 to 367 | 2.9 to 3.5 | 42 to 43 |
| Home, `large` | No NAT | 3 | 391 to 419 | 721 to 952 | 223 to 229 | 1.0 to 1.1 | 32 to 33 |
| Home, `large` | Mixed | 3 | 931 to 1,058 | 2,747 to 5,221 | 421 to 443 | 2.5 to 2.8 | 41 to 42 |

Latencies are those of first attempts, of which at most 2 scans and 5 writes failed in a run. No run had a wrong
reply or lost a reading. In the mixed network (6 reachable peers, 12 cone and 12 symmetric NATs), 225 of 435
pairs can connect directly, and the 6 relays' uplinks carry 68% of all bytes. By calculation that caps the
network at about 20 MB/s, against 68 MB/s without NAT. The `large` profile and its repair need about 75% of
those uplinks.

The next two tables are from `sudo unshare --net dorado-bench nat-faults`, recorded at `27c89f7`, on a shared
machine at load averages of 150 to 200.

| Fault in `nat-faults` | Recovery, two runs |
| --- | --- |
| The public address changes | 10.5 and 10.8 s |
| SIGSTOP for 15 and for 120 s, with the NAT's mappings gone | 7.1 and 2.8 s |
| The peer starts before its network | 4.1 and 4.8 s |
| The relay with the most clients is cut off (timed from the cut) | 7.9 and 4.3 s |
| It is killed | 0.3 to 2.2 s in 12 runs |

| Saturated peer, higher of two runs | Peak upload, of the limit | Peak download, of the limit |
| --- | --- | --- |
| Public, and a relay | 102.0% | 99.3% |
| Behind a cone NAT | 102.4% | 90.3% |
| Behind a symmetric NAT | 99.9% | 98.9% |

## Throughput beside etcd and MinIO

Scans were recorded at `5214ffb`, and the mixes of puts and scans at `621e819`. The baseline is `5f85a8f`.

```sh
dorado-bench throughput --peers 14 --store-cores 14 --profile large --operations scan,mix \
    --concurrency 16,64,256 --warmup 500ms --duration 2s --etcd PATH --minio PATH -- --threads 2
```

Each store runs alone on the same 14 cores of a quiet machine, with synced writes on one disk. The load
generator has the other cores, and checks every reply. Figures are requests per second: the median of three
alternating runs of 2 s, with the worst in parentheses. Runs on another such machine differ by up to 35%.

| Workload | etcd | MinIO | Baseline | Dorado | Over the best rival | With `--read-cache 256MB` |
| --- | --- | --- | --- | --- | --- | --- |
| 100 KB, scans of 20 | 2,840 (2,824) | 218 (204) | 1,400 (1,368) | 1,700 (1,610) | 0.60 | 4,293 (3,964) |
| 100 KB, 6 puts per scan | 1,660 (978) | 468 (322) | 3,288 (3,242) | 4,645 (4,485) | 2.8 | not run |
| 250 B, scans of 5,000 | 605 (519) | not run | 705 (634) | 1,232 (1,227) | 2.0 | 1,901 (1,786) |
| 250 B, 6 puts per scan | 4,502 (3,808) | not run | 2,935 (2,672) | 5,273 (5,229) | 1.2 | not run |

![The table above as bars](earlier-throughput.svg)

| Store | Setup |
| --- | --- |
| Dorado | 14 peers with TLS between them, and 256 clients. Each peer has 2 threads in the scan rows, and 1 in the mix rows. The read cache holds all 100 stations. |
| etcd 3.4.23 | 5 members without TLS, and the better of 64 and 256 clients. Reads are linearizable and go to every member. Writes go to the leader. |
| MinIO 2025-01-20 | One process with 10 data and 4 parity directories, and the better of 16 and 64 clients (64 in the scan rows). A scan lists the keys, and gets 32 at a time. |

- A scan reads a station's newest readings by start bound. The scan rows had `--warmup 1s`, or 3 s with the
  cache. In the mix rows, MinIO and the baseline ran on another such machine.
- Run by run, small scans were 2.40, 1.91 and 2.03 times etcd's. A separate measurement at `a979d28` gave 2.3
  for small scans and 0.39 for large ones.
- With the default of one thread per peer, Dorado serves 1,478 (1,392) large and 1,198 (1,136) small scans.
- Dorado's rate falls as ranges or peers multiply, because fewer puts are batched in one request. Single runs of
  the mix for 20 s gave 4,914 at 250 B and 3,891 at 100 KB. With 100 peers on the same cores, the 100 KB mix
  gave 2,124.

### Short and long scans

The first two rows were recorded at `5214ffb`, and the third at `70438dc`.

| Measurement | Three runs | Flags of `throughput` |
| --- | --- | --- |
| Get of 250 B, p50 | 0.77, 0.70, 0.84 ms | `--peers 14 --store-cores 14 --scan-length 100 --operations get,scan --concurrency 1` |
| Scan of 100 such readings, p50 | 0.82, 0.93, 1.12 ms: 1.07, 1.32 and 1.33 times the get | The same |
| Scan of 500 MB over 100 Mbit/s, on a busy machine | 39.7, 37.9, 39.2 s | `--peers 60 --profile large --stations 1 --scan-length 5000 --operations scan --concurrency 1 --warmup 0s --duration 1s -- --download-limit 100Mbit` |

The link needs 40 s for 500 MB. A reader that is itself a holder has up to a tenth of the data locally, so the
link was at least 90% busy. In the simulator's scenario `read_ahead`, enlarged to 5,000 values, with a round
trip of 80 ms, such a scan uses 91% of the link forward and 92% in reverse. A scan with a `limit` reads one page
at a time, and uses 71% (simulated, recorded at `5214ffb`).

### Overload and faults

Recorded at `621e819`, before the [work queues](../docs/design/overload.md). The command finds the capacity for 6 puts per scan in a closed loop, and then offers
twice that in an open loop. Goodput counts the successes within 2 s. Last, at the capacity, it pauses one peer
and kills one.

```sh
dorado-bench overload --peers 16 --store-cores 14 --concurrency 128 --percentages 200 --warmup 1s --duration 2s
```

| Three runs each | `--profile small` | `--profile large` |
| --- | --- | --- |
| Capacity with 128 clients, per second | 3,613, 4,025, 3,802 | 3,529, 3,606, 3,858 |
| Goodput at twice that, per second | 7,030, 8,032, 7,492 | 2,955, 3,252, 3,088: 84, 90 and 80% |
| Time to a success, p99 | 1.5, 1.2, 1.2 s | 3.9, 4.3, 3.9 s |
| Time to a refusal, p99 | 74, 62, 44 ms | 424, 127, 31 ms |
| Slowest request without a fault | 99, 103, 77 ms | 130, 84, 226 ms |
| Slowest request through the others, one peer paused | 128, 146, 96 ms | 102, 110, 106 ms |
| The same, one peer killed | 124, 94, 128 ms | 87, 81, 69 ms |

128 clients saturate neither profile. The `small` one served nearly all of twice their rate, so those runs are
near its peak and not far beyond it. The goodput of the `large` one is about two thirds of its rate with 14
peers and 256 clients.

### Hardware limits

Recorded at `5214ffb`. The last column is measured with `dorado-bench throughput`, and the others are
calculated. Times at home assume home links and a cached descriptor. The CPU bounds are estimates: the part of a
CPU profile that is system calls, TLS, checksums and the isolated per-row loops.

| Request | Round trips | Bytes between peers | Syncs | Least time at home | Bound on 14 cores | CPU time measured |
| --- | --- | --- | --- | --- | --- | --- |
| Put, 250 B | 2 | about 3 KB | 28, shared with concurrent puts | 161 ms | 56 messages unless batched | 0.7 ms with 256 clients, and 6 ms with 2 |
| Put, 100 KB | 2 | 143 KB | the same | 217 ms | 3,600 to 10,000/s at a disk's 0.5 to 1.5 GB/s | 2.3 to 2.8 ms |
| Get, 250 B | 1 | about 3 KB | 0 | 81 ms | 20 messages | 0.29 ms with 1,024 clients |
| Get, 100 KB | 1 | 102 KB | 0 | 88 ms | 20 messages, and 0.2 ms for the bytes | not measured |
| Scan of 5,000 of 250 B | 1 | 1.3 MB | 0 | 185 ms | 5.8 ms of CPU: 2,400/s | 11.1 ms, or 7.2 from the cache |
| Scan of 20 of 100 KB | 1 | 2 MB | 0 | 240 ms | 3.7 ms of CPU: 3,800/s | 8.1 ms, or 2.9 from the cache |

etcd serves a scan from one member's full copy. Dorado reads 10 holders, and every byte crosses TLS and one more
socket, so without a cache its bound for large scans is near etcd's measured rate.

## Storm lab

The [storm lab](../docs/testing/storm-lab.md) kills 15% of the peers within a minute, under load. It compresses time
tenfold, so that minute stands for ten.

With [spares](../docs/design/spares.md), 200 real peers on one machine lost none of about 1,300 ranges in 6 storms, of which 3 had silent
departures. The same 6 storms without spares cost 27 ranges. That was an earlier state of the spares' code
([method](bug-storms-outrun-repair.md)), and no larger network has been measured with them.

The rest of this section is without spares, recorded at `78c1be7`. Each row is one run of 1,000 real peers
with the default failure timeout, on 63 virtual machines of 4 cores whose traffic passed through tunnels.

```sh
dorado-bench storm-lab run --from DIR --seed N --attach FILE --start-time TIME
```

| Seed | Repair order | Ranges unreadable | Scan p99, calm and storm | Repair bytes per lost byte |
| --- | --- | --- | --- | --- |
| 1 | risk | 6 of 6,769 (0.089%) | 2.2 s, 2.3 s | 4.3 |
| 2 | risk | 2 of 6,765 (0.030%) | 2.0 s, 2.4 s | 4.5 |
| 3 | risk | 1 of 6,752 (0.015%) | 2.0 s, 2.4 s | 4.0 |
| 1 | first-come | 258 of 6,774 (3.8%) | 2.3 s, 2.5 s | 8.1 |
| 3 | first-come | 117 of 6,752 (1.7%) | 2.1 s, 2.3 s | 8.5 |

- No reply was wrong, and every write was acknowledged, counting one retry.
- The run with seed 2 is formally invalid: a machine with 16 peers failed after the storm. The audit counted 4
  more ranges because it read through those peers, and all 4 scanned completely afterwards.
- The other runs predate two changes: referrals only to readers that have confirmed their cache, and limits that
  count packet headers.
- Small networks choose holders from fewer peers. With 200 peers, three storms of 15% cost between none and 0.6%
  of the ranges, and 0.15% to 1% with silent departures ([method](bug-storms-outrun-repair.md), recorded at
  `cad6e0e`).
- With 100 peers on one machine, `--storm-fraction 0.25` and `--return-after`, 92 unreadable ranges were
  readable again 23 s after the killed peers returned (recorded at `3663a1e`).

## Full networks and bulk loads

`dorado-bench fill --peers 100 --storage-limit-mb 20` [loads a cluster until refusal](../docs/testing/benchmarks.md#full-networks-and-bulk-loads), with uplinks of
5.7 Mbit/s. Each row is one run of a debug build, on 32 cores that other jobs oversubscribed 2 to 14 times. The code is that of `d1abf3c`, except for later
changes of the write protocol. [The journal](admission.md#results) has the runs of earlier code, and those with departures.

| Flags | Data on | Values, as a share of the limits | Bytes with a spare | Values lost |
| --- | --- | --- | --- | --- |
| `--storm-after 10s --departure-fraction 0` | tmpfs | 25.1% | 100% | 0 of 5,011 |
| The same | A saturated disk | 16.5%, so the run is invalid | 82% | 0 of 3,305 |

## Durability, simulated

Every figure in this section comes from the [repair model](../docs/testing/repair-model.md). Only the first table has
[spares](../docs/design/spares.md). The others describe a network without them (`max_spares_per_slot=0`), and count no lost
quorums. Their steady churn was recorded at `c9bd8c6`, and their storms and traffic at `78c1be7`. **Read the storm figures as
optimistic.** Without spares, real peers in the storm lab lose about 30 times as many ranges as the model predicts for that setting, and 5 times as many
once it is given their stored bytes and overhead.

```sh
cargo build --release -p dorado-flow-sim
target/release/dorado-flow-sim home peer_count=4000 --seeds 6    # a storm
target/release/dorado-flow-sim home peer_count=2000 storm_share=0 calm_s=7200 \
    restores_unreadable_ranges=true median_session_s=3600 --seeds 2    # a steady row
target/release/dorado-flow-sim storm-lab --seeds 30 failure_timeout_s=0.3
target/release/dorado-flow-sim home --print-config           # every parameter
```

Unless a table says otherwise, peers have 700 MB of fragments of 100 KB values, home links, the default
settings, and foreground traffic on 15% of each uplink. Sessions are exponential, and a departed peer is silent.
Counts are for 20 TB on 40,000 peers, which is 416,666 ranges. A range counts as soon as one of its values is
affected. `±` is a 95% interval over seeds. The model assumes that caches spread the reads of popular keys:
holders whose uplinks were full of reads made storm losses 6 to 11 times higher in the `storm-lab` setting.

### With spares

Steady churn is for 2,000 peers and 2 seeds of two hours, extrapolated to 40,000 peers. Storms are for 4,000 peers and 6 seeds,
which is 250,000 ranges. Nearly every loss is that of a quorum: 6 holders leave before one is replaced, and the range then needs
[`accept-restore`](../docs/guide/recovery.md).

| Churn | Ranges unreadable | Repair and copies, Mbit/s per peer |
| --- | --- | --- |
| Median session of 3 h, no returns | 0.0002 per year | 0.7 |
| The same, 90% return after 2 min | 0.03 per year | 0.3 |
| 1 h, no returns | 0.2 per year | 2.3 |
| 30 min, no returns | 6 per year | 4.6 |
| A storm of 15% in 10 min, with or without Clay repair | None | |
| 15% in 1 min | None | |
| 30% in 10 min | None | |
| 5% at once | 3.6 ± 2.0 per 100,000 | |
| 15% at once | 1,190 ± 130 per 100,000 | |

Copying new writes to the spares takes another 0.8 to 1.0 Mbit/s.

### Steady churn

| Median session | Return with their disks | Mean downtime | Ranges unreadable per year | Of those, lost |
| --- | --- | --- | --- | --- |
| 30 min | none | | all | all |
| 40 min | none | | 35,000 | 35,000 |
| 1 h | none | | 3,100 | 3,100 |
| 1 h | 90% | 8 h | 2,900 | 2,600 |
| 1 h | 90% | 2 min | 18,000 | 0.4 |
| 3 h | none | | 15 | 15 |
| 3 h | 90% | 8 h | 16 | 11 |
| 3 h | 90% | 10 min | 60 | 0.002 |
| 3 h | 90% | 2 min | 250 | 0.003 |
| 8 h | none | | 0.08 | 0.08 |
| 8 h | 90% | 8 h | 0.11 | 0.01 |
| 8 h | 90% | 2 min | 1.9 | 0.00002 |
| 24 h | none | | 0.0005 | 0.0005 |

The counts are extrapolated, and proportional to the number of ranges. Read them as orders of magnitude. Quick
returns raise the unreadable count because a range then waits up to 5 minutes for a single failed holder. Where
losses are frequent enough to count, the extrapolation from ranges that lack *k* fragments can be checked. These
figures are per range and year:

| Setting | Estimate, *k* = 2 | Estimate, *k* = 3 | Counted |
| --- | --- | --- | --- |
| 1 h sessions, failure timeout 60 s | 98 | 69 | 66 (628 cases) |
| 35 min sessions | 1.0 | 0.26 | 0.63 (3 cases) |
| 30 min sessions, links saturated | 16,300 | 14,100 | 4,660 (44,261 cases) |

### Storms

The peers of a storm never return, and ordinary churn with 3-hour sessions continues. Redundancy is normal again
when the ranges that lack a fragment are at most 1.5 times their mean before the storm (1.3% of the ranges).
With 3-hour sessions, each storm of 15% in ten minutes costs about 2 ranges.

| Storm | Peers × seeds | Unreadable per 100,000 ranges | Worst run | Normal after |
| --- | --- | --- | --- | --- |
| 15% in 10 min | 40,000 × 8 | 0.42 ± 0.15 (14 ranges) | 0.72 | 42 ± 7 s, worst 58 s |
| The same, first-come repair | 40,000 × 2 | 5.4 (45 ranges) | 6.0 | 53 s |
| The same, no Clay repair, as for small values | 40,000 × 2 | 1.9 (16 ranges) | 2.6 | 258 s |
| The same, first-come and no Clay repair | 4,000 × 6 | 942 ± 128 | 1,142 | 287 ± 28 s |
| The same, 90% of other departures return in 2 min | 4,000 × 6 | 0 | 0 | 2 ± 3 s |
| The same, failure timeout 30 s | 4,000 × 6 | 103 ± 18 | 144 | 90 ± 14 s |
| 20% in 10 min | 4,000 × 6 | 4.4 ± 2.3 | 9.6 | 108 ± 26 s |
| 30% in 10 min | 4,000 × 6 | 6,600 ± 800 | 8,000 | over 600 s |
| 15% in 1 min | 4,000 × 6 | 4,580 ± 210 | 4,870 | over 600 s |
| 2% at once | 4,000 × 6 | 0.8 ± 1.6 (2 ranges) | 4.8 | 77 ± 8 s |
| 5% at once | 4,000 × 6 | 48 ± 12 | 65 | 492 s; over 600 s in 3 runs |

### Repair traffic

Mbit/s of upload per peer with 3-hour sessions, for 2,000 peers and 3 seeds of one hour. The interval is at most
± 0.2 with Clay repair and ± 0.4 without. Rebalancing fills the peers that join.

| Return | Mean downtime | Repair | Repair without Clay | Rebalancing | Learned grace |
| --- | --- | --- | --- | --- | --- |
| none | | 1.21 | 3.63 | 0.26 | 0 s |
| 90% | 30 s | 0.26 | 0.65 | 0.04 | up to 110 s |
| 90% | 2 min | 0.67 | 1.43 | 0.09 | up to 220 s |
| 90% | 10 min | 1.19 | 3.36 | 0.27 | 0 s |
| 90% | 8 h | 1.17 | 3.37 | 0.27 | 0 s |

Without returns, a peer uploads about 3.3 times its stored bytes per mean session (the median / 0.69), or 10
times without Clay repair. Repair kept up when that was 38% of the uplink (35-minute sessions), and collapsed
with 30-minute sessions.

## Placement

Each row is one run. Real processes ran on a shared machine, at a load average of 75 to 200, with their data in
memory.

### Balance and key order

Recorded at `8e31f6e`. Each peer has a station. Write rates are Zipf 0.8, half of the stations appear during the
run, and each gets a new rank twice. The cluster starts empty, and a range splits at 64 readings of 10 KB.

```sh
target/release/dorado-bench balance --peers 300 --write-rate 1.5 --settle-timeout 40s
target/release/dorado-bench balance --peers 1000 --write-rate 0.5 --readings-per-peer 100 --settle-timeout 30s
```

| Peers | Writes/s per peer | max/mean bytes | Moved per stored byte | Per value byte | Rank correlation | Holders shared by adjacent ranges |
| --- | --- | --- | --- | --- | --- | --- |
| 300 processes | 1.5 | 1.22 | 0.23 | 0.32 | 0.959 | 8.4 |
| 1,000 processes | 0.5 | 1.35 | 0.33 | 0.46 | 0.960 | 7.2 |

- The figures are from 30 to 60 s after the last write, when a few slots were still moving.
- The correlation is Spearman's, between a fragment's key quantile and its holder's ring rank, unwrapped to
  within half a ring. A random placement has 0.70. No range was hash-partitioned in these runs.
- With `--routing-table-size 28`, 200 peers reached a max/mean of 1.95 and a rank correlation of 0.87.
- With uplinks of 20 Mbit/s, a bulk load of 1.5 million readings of 250 B into an empty cluster was balanced 65
  to 100 s after it ended (recorded at `b3d7488`).

### Lookups and idle traffic

Recorded at `08e62b3`. `routing` counts every byte on the loopback device, so it needs its own network namespace.

```sh
unshare -rn sh -c 'ip link set lo up && target/release/dorado-bench routing --peers 300 \
    --write-rate 3 --idle-delay 120s --idle-duration 45s --duration 30s'
```

| Peers | Table size | Median session | Lookups within 1, 2 and 3 hops |
| --- | --- | --- | --- |
| 300 processes | 1,024 | No churn | 100%, 100%, 100% |
| 300 processes | 28 | 30 min | 11%, 43%, 71% |

The run with a table of 28 had
`--write-rate 1 --readings-per-peer 100 --median-session 30m -- --routing-table-size 28`. Its peers were still
relocating, and a slow answer counts as a hop.

Among 300 processes without churn, an idle peer with 85 slots sends 1,276 bytes per second, with all headers and
handshakes. It uses 0.28% of a core.

## Hotspots

Recorded at `b3d7488`, and popular stations at `08e62b3`. Real processes ran on a shared machine, at a load
average of 70 to 240, with their data on tmpfs and no delay on the links. Every reply was checked.

```sh
dorado-bench hotspots append --peers 300 --preload 10000 --settle-timeout 40s --warmup 5s --duration 10s -- \
    --upload-limit 3Mbit --download-limit 15Mbit --range-entries 160
```

This is one run, in which each peer writes one value of 100 KB at a time. The uplinks allow 800 writes/s. Each
append point is measured from 30 s to 40 s after it appears.

| Keys | Writes/s | Share of the rate of random keys | Max/mean write load | Partitions |
| --- | --- | --- | --- | --- |
| Random | 529 | 100% | 1.47 | 1 |
| Time-first | 652 | 123% | 1.65 | 16 |
| Time-first, after a jump | 647 | 122% | 1.50 | 16 |

For the first 10 s of an append point the rate is 140 to 215 writes/s. It was above 70% of the rate of random
keys, with a max/mean below 3, from 10 s on, and from 15 s after the jump. The run refused 1 write. In another
run, with 90 peers at 3 Mbit/s, 2.2 GB of cold data merged from 6 partitions on average to 1.9 in 270 s.

| Scan of the newest 20 records, 2 MB | Result |
| --- | --- |
| 16 partitions, no writes | Median 1.3 s, and 3.0 MB between peers. The downlink alone needs 1.1 s. |
| At the append point, every uplink saturated | 11 of 16 scans took over 5 s. Those of random keys, with 1 MB, took 3.2 s at the median. |

Among the [300 peers on home links](#scans-on-home-links), the p99 of the most popular station was 0.6 to 1.1
times that of the median stations.

## Cost of spares and the second sync

At `a92d2a4`, peers keep [spares](../docs/design/spares.md) and sync two files for each commit. `3119c58` has neither, and lacks many smaller
fixes too. Each profile had three alternating runs of both on an otherwise idle machine, built with 16 codegen units. The 200 peers
shared one disk, and one was killed and replaced every 5 s.

```sh
dorado-bench main-job --profile small --peers 200 --duration 90s --churn-interval 5s --settle-timeout 90s --locate-budget 5s -- --range-size 4MB
dorado-bench main-job --profile large --peers 200 --duration 45s --churn-interval 5s --settle-timeout 60s --locate-budget 5s -- --range-size 4MB
```

| Median (range) | `small`, `3119c58` | `small`, `a92d2a4` | `large`, `3119c58` | `large`, `a92d2a4` |
| --- | --- | --- | --- | --- |
| Write p50, ms | 5.5 (5.1 to 5.8) | 9.6 (9.6 to 17.4) | 6.6 (6.6 to 6.9) | 16.1 (15.2 to 19.3) |
| Write p99, ms | 14.6 (14.2 to 17.8) | 25.9 (24.5 to 96.1) | 15.1 (14.7 to 15.4) | 48.6 (47.4 to 65.6) |
| Scan p50, ms | 11.8 (11.0 to 12.5) | 11.4 (11.1 to 14.5) | 8.5 (8.3 to 10.1) | 8.9 (8.8 to 9.7) |
| Scan p99, ms | 26.0 (23.4 to 26.7) | 23.4 (22.5 to 56.2) | 20.2 (18.7 to 35.7) | 18.4 (17.4 to 29.3) |
| Cores of all peers | 4.0 (3.7 to 4.1) | 5.2 (5.1 to 6.3) | 5.2 (5.0 to 5.2) | 7.8 (7.6 to 8.1) |
| Resident memory of the median peer, MB | 27.9 (25.7 to 28.8) | 31.1 (30.6 to 31.9) | 29.1 (27.1 to 29.4) | 32.4 (31.7 to 32.7) |
| Traffic between peers, GB | 4.20 (4.18 to 4.28) | 4.25 (4.24 to 4.25) | 4.70 (4.56 to 4.78) | 5.55 (5.49 to 5.61) |
| Of that, repair, MB | 317 (314 to 321) | 23 (22 to 24) | 161 (145 to 162) | 29 (29 to 30) |
| Disk bytes per value byte | 4.63 (4.61 to 4.66) | 9.99 (9.97 to 10.03) | 1.70 (1.69 to 1.71) | 3.79 (3.74 to 3.81) |

Every run was valid, with no violation and no incomplete scan. One write at `a92d2a4` needed its retry. In four of that commit's six
runs, the load began before the cluster had settled. [The journal](cost-of-the-fixes.md) has each run.

## Disk wear

At the design load, a put of 250 B writes 146 to 147 KB to all devices together, spares included. That is three runs at `59097a2c`, with 30 peers that each have an ext4 loop
device. [The journal](one-sync-per-commit.md#measurement) has the method.

## Footprint

The idle figures are from `8c7f481`, and the others from `e34286a`. One run each on ext4, on a shared machine. Each
cell is the median peer, with the maximum in parentheses. Memory under load is the peak resident size.

```sh
target/release/dorado-bench footprint idle --peers 1000
sudo unshare --net target/release/dorado-bench footprint idle --peers 20 --routers none,cone,cone,cone \
    --warmup 15s --duration 15s
```

The first command waits 30 s, and then measures every peer of an empty cluster for 60 s.

| Idle | 1,000 peers | Their p99 | 20 peers, 15 behind NATs | Goal |
| --- | --- | --- | --- | --- |
| Anonymous memory (MB) | 3.0 (5.7) | 4.0 | 5.4 (7.0) | 6 |
| Peak resident memory (MB) | 21 (24) | 22 | 29 (31) | |
| CPU (% of a core) | 0.18 (0.30) | 0.22 | 0.67 (0.80) | 0.3 |
| Bytes sent per second, mean | 176 | | 249 | |

Anonymous memory grows by about 17 KB for each connection, and the first peer of a new cluster has the most. The
other resident pages belong to the binary and the C library, and all peers on a machine share them.

In that build, the largest peers behind NATs missed the goal because they kept free heap. Peers now
[return it every 10 s](footprint.md#anonymous-memory). One such call in the measured build left 4.6 MB (5.3).

```sh
target/release/dorado-bench footprint loaded --profile large    # 10 GB of disk
target/release/dorado-bench footprint loaded --profile small
```

Each of 14 peers holds a fragment of every value. The command loads a tenth of the stations in batches of 1 MB,
14 at a time, and waits until the cluster has settled. It measures the allocated blocks, and times 500
sequential scans of random stations. For 10 s it then keeps 56 requests in progress: 6 puts per scan, and only
scans once the puts have added 5%. It repeats all that with every station.

| | 100 KB, a tenth | 100 KB | 250 B, a tenth | 250 B | Goal |
| --- | --- | --- | --- | --- | --- |
| Values | 7,040 | 70,752 | 1,050,420 | 10,515,015 | |
| Disk per peer (MB) | 72 | 725 | 71 | 696 | |
| Disk bytes per value byte | 1.44 | 1.44 | 3.77 | 3.71 | 1.5 and 4 |
| Memory while loading (MB) | 22 (24) | 33 (40) | 36 (38) | 62 (67) | 64 |
| Memory under load (MB) | 32 (38) | 38 (42) | 37 (39) | 62 (63.8) | 64, and twice a tenth's |
| Scan, median (ms) | 6.5 | 8.8 | 12 | 11 | Twice a tenth's |
| CPU of all peers per scan (ms) | 6.1 | 8.1 | 10 | 13 | |

- With 700 MB of small values the largest peer misses the goal. It passed 64 MB during the bulk load, and
  reached 65 MB under load in a second run. Overload takes more memory.
- Block indexes take 6 MB for those 10.5 million rows, and would take 90 MB at the default `--storage-limit` of 10 GB.
- A peer has up to about 2 MB of log, so with 25 MB of small values or less the disk ratio is 4.0 to 4.3.

## Store

Recorded at `9d81d3a`, before store format 2. The machine had ext4 and was shared, at a load average of 15
to 84. Files were in the page cache. Each reading is written twice, as a pending fragment and then with its
entry. Times are medians.

```sh
cargo run --release -p dorado-storage --example measure_store -- <empty directory> 7000000 25
cargo run --release -p dorado-storage --example measure_store -- <empty directory> 70000 10000
```

| | 7,000,000 fragments of 25 B, one run | 70,000 fragments of 10 KB, three runs |
| --- | --- | --- |
| Disk bytes per row | 59.1 | 10,194 |
| Bytes passed to `write` per row | 658 | 10,400 to 10,700 |
| Rows written per second, waiting for a commit every 200 | 50,600 | 9,900 to 19,500 |
| Mean time in `write_batch` | 6.7 µs | 5.7 to 8.2 µs |
| Durable write of one reading | 0.27 ms | 0.30 to 1.8 ms |
| Scan of 5,000 rows with fragments, per row, either direction | 59 ns | 2.4 to 3.5 µs |
| `read_row`, present | 13 µs | 3.3 to 4.8 µs |
| `read_row`, absent | 2.4 µs | 0.7 to 0.8 µs |
| Rows deleted per second | 253,000 | 130,000 to 278,000 |
| Open | 31 ms | 6 to 15 ms |
| Anonymous resident memory after the writes | 19 MB | 11 to 15 MB |
| The same after reopening and deleting every row | 50 MB | 13 to 17 MB |
| Disk bytes after deleting every row, without the reserve file | 65 | 64 |

A process with an empty store has 0.2 MB of anonymous memory.

## Transport

Recorded at `27c89f7`, with `cargo run --release -p dorado-net --example measure`. These are ranges of three
runs on an overloaded shared machine. Both ends run on one thread, so CPU and memory are the sum of both.
Responses have 32 bytes. Both examples are now in the crate `dorado-transport`.

| Measurement | Result |
| --- | --- |
| CPU per 100 B call, one at a time | 21 to 23 µs (plain TCP: 11 µs) |
| CPU per 100 B call, 16 at a time | 2.3 to 2.7 µs |
| CPU per 10 KB call, one at a time | 26 to 28 µs (plain TCP: 12 µs) |
| CPU per 10 KB call, 16 at a time | 8.1 to 11.1 µs |
| CPU per 1.7 MB call | 1.8 to 2.2 ms |
| CPU per handshake and first call | 0.86 to 1.12 ms |
| Resident memory per idle connection | 37 KiB, so 19 KiB for each end |

The example also saturates a limit on 14 connections. These figures are from the best of four runs. In the
others, the rate fell to 83% of the limit, and a control call took up to 54 ms.

| Limit | Traffic | Payload rate, of the limit | Slowest of 20 control calls |
| --- | --- | --- | --- |
| 20 Mbit/s up | Repair | 99.8% | 0.3 ms |
| 20 Mbit/s up | Foreground | 101.0% | 0.3 ms |
| 100 Mbit/s down | Repair | 97.9% | 0.7 ms |
| 100 Mbit/s down | Foreground | 101.3% | 0.4 ms |

### Pacing

Recorded at `f3e26d6`.

```sh
cargo build --release -p dorado-net --example measure_link
sudo crates/dorado-net/examples/measure_link.sh target/release/examples/measure_link upload 5700 0
```

Repair saturates one direction of a peer's link on 10 connections, while foreground calls of 4 KB use about
0.6 Mbit/s. A shaped link is a router with a 1 s buffer and no propagation delay, and its rate includes TCP/IP
headers. The last argument is the peer's limit in kbit/s. With a limit, the other ends have limits of
100 Mbit/s. Each row is one run of 10 s after 4 s of warm-up, or the range of five.

| Link | Repair, Mbit/s | Foreground p50, ms | Foreground p99, ms |
| --- | --- | --- | --- |
| Upload limit of 5.7 Mbit/s | 4.80 | 0.3 | 0.6 |
| Download limit of 5.7 Mbit/s | 4.74 | 0.3 | 0.6 |
| Upload shaped to 5.7 Mbit/s, limit of 20 | 4.87 to 4.90 | 22 to 24 | 36 to 46 |
| Download shaped to 5.7 Mbit/s, limit of 20 | 4.72 to 4.79 | 25 to 66 | 142 to 319 |
| Upload shaped to 5.7 Mbit/s, no limit | 4.87 | 25 | 38 |
| Upload shaped to 20 Mbit/s, no limit | 17.97 | 23 | 40 |
| Download shaped to 5.7 Mbit/s, no limit | 4.82 | 25 | 52 |
| Download shaped to 20 Mbit/s, no limit | 18.10 | 24 | 35 |

### Cold reads over TCP and QUIC

Recorded at `9a6c1ad`, before peers used QUIC for direct connections, with `sudo unshare --net dorado-bench cold-reads --congestion-controls reno,bbr`. One
reader fetches a tenth of the bytes from each of 10 holders over home links. This is a scan without its lookup,
disks and decoding. QUIC is plain iroh, without Dorado's frames and certificates. Each cell gives the times for
1.25 MB and for 2 MB, as the median of three alternating runs on a shared machine, which differed by at most
26 ms.

| Transport | Initial window | New connections, ms | Just used, ms | Idle for 2 s, ms |
| --- | --- | --- | --- | --- |
| TCP, Reno | 10 packets | 525, 573 | 184, 246 | 362, 404 |
| TCP, BBR | 10 packets | 525, 588 | 184, 245 | 184, 247 |
| TCP, Reno | 160 packets, which takes root | 376, 454 | 183, 246 | 185, 246 |
| QUIC | Default | 495, 547 | 201, 246 | 185, 247 |
| QUIC | 160 packets | 281, 348 | 188, 252 | 186, 250 |

A small response on a new connection takes 3 round trips over TCP and 2 over QUIC. Of a cold read over TCP,
handshakes take 160 ms and slow start about 170 ms.

## Clients

Each of these used 20 local peers on a shared machine, so the ratios mean more than the times.

**Export**, recorded at `29512cf`. The median time of `dorado scan --station`, as a multiple of `curl` fetching
the same scan as JSON lines, both to `/dev/null`. Readings have 12 fields in 256 B, and the data was in memory.
At a load average of about 50, single runs differed by up to a factor of 3.

```sh
python3 crates/dorado-tables/measure.py scan --cluster DIR --rows 1000000 --repeats 7
```

| Readings | Runs | `curl` | `raw` | `jsonl` | `csv` | `parquet` | `table` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 41 | 23.5 ms | 0.78 | 0.84 | 1.04 | 1.11 | 1.02 |
| 1,000,000 | 7 | 1.58 s | 1.01 | 0.88 | 1.18 | 1.02 | 1.28 |
| Peak memory at 1,000,000 | | | 11 MB | 16 MB | 24 MB | 72 MB | 24 MB |

**Import**, recorded at `3b01435`. One run of a million readings of 256 B from CSV, with the data in memory, at
a load average of 140 to 240. The comparison is the faster of two settings for `POST /v1/batch`, with bodies
that were encoded beforehand.

```sh
python3 crates/dorado-tables/measure.py import --cluster DIR --rows 1000000 --stations 1
```

| Batch API, rows/s | Import, rows/s | Ratio | Peak memory |
| --- | --- | --- | --- |
| 32,500 | 39,900 | 1.23 | 36 MB |

The command writes three million rows, which took 100 s and 2.5 GB. The peers set the rate: the import itself
uses 4 s of CPU for a million rows. Ten million rows needed 36 MB with `--dry-run`, and 38 MB when written with
one field each. A Parquet file adds its footer and one page of each column.

**Python**, recorded at `a6a619f`, with
`DORADO_BINARY=target/release/dorado python python/tools/measure_scans.py`. Medians, with the worst run in
parentheses, for readings of about 250 B and 11 fields. The build had no link-time optimization, and the load
average was over 130. The times exclude importing pandas and finding a peer.

| Client | 5,000 readings, 100 runs | Ratio | 1,000,000 readings, 7 runs | Ratio |
| --- | --- | --- | --- | --- |
| curl, in the faster of JSON lines and frames | 32 ms (202) | 1 | 1.94 s (2.78) | 1 |
| A loop over `scan` | 41 ms (260) | 1.29 | 2.35 s (2.50) | 1.21 |
| `readings` | 41 ms (352) | 1.30 | 3.31 s (3.63) | 1.70 |
| `readings_arrow` | 32 ms (85) | 1.02 | 2.91 s (3.24) | 1.50 |

## Operations

| Operation | Result | Conditions | Commit |
| --- | --- | --- | --- |
| `dorado cluster up --peers 1000 --detach` | Ready after 5.6, 5.9 and 6.8 s | Three runs on a shared machine | Recorded at `c054768` |
| The same start in `dorado-bench main-job` | Ready after 3.5 and 4.5 s | Two runs | At `5f85a8f` |
| `dorado node --invite`, until `dorado doctor` succeeds | 2 s, and 6 s behind a NAT in the testbed | A prebuilt binary. The first is on a second virtual machine, with `advertise` and `no-port-mapping` set. | Recorded at `9333535` |
| A revocation reaches all of 1,000 peers | 4.1 to 4.7 s, simulated | `cargo test -p dorado-sim --test scenarios measure_spread -- --ignored --nocapture` | Recorded at `ea5c6d7` |

The traffic of one `dorado leave` on an idle local cluster, recorded at `f29a784`, is the growth of the status
counters summed over all peers. Fragment traffic is `rebalance_sent_bytes` plus `repair_sent_bytes`. With small
values, keys and entries outweigh the fragments.

| Values | Peers | Ranges held | `stored_bytes` | `disk_bytes` | Fragment traffic | All traffic |
| --- | --- | --- | --- | --- | --- | --- |
| 500 of 100 KB | 15 | 1 | 5.00 MB | 5.34 MB | 5.02 MB | 5.12 MB |
| 500 of 100 KB, `--range-size 4MB` | 20 | 13 | 3.80 MB | 4.55 MB | 3.81 MB | 4.77 MB |
| 20,000 of 250 B | 15 | 1 | 0.50 MB | 1.96 MB | 0.80 MB | 1.80 MB |
