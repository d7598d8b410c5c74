# Runs of the hard cases on 32 cores

These are the runs of `scripts/measure-cases.py` during the work on cold requests, crowds and slow downlinks. [Results](../docs/results.md#the-main-job-on-one-machine) defines the cases, and has the final comparison.
Times are of first attempts, in milliseconds. No run had a violation. A breakdown is total/lookup/connection/queue/transfer/other, of the slowest 1% of the complete scans.
Each intermediate commit has one run, with seed 1, and the runs were on several machines of one kind. So a difference between two rows is a lead, and no measured gain.

## Stand-in with random peers

All are invalid. Until 340dafa8 the load generator got 0.3 to 0.6 cores of the 1.3 that it needs, and 97% of a scan's time passed outside its peer. The first two rows have that generator.

| Commit | Adds | Failed scans | Failed writes | Peers' cores | Dials/s | Syncs/s | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d77054e3 | | 37% | 37% | 28.5 | 6,600 | 6,200 | 36038/16/59/324/15/35624 |
| af82bedf | Bug fixes | 55% | 70% | 28.2 | 9,600 | 2,600 | 39043/25/61/1287/16/37655 |
| d77054e3 | The generator's priority | 74% | 63% | 31.4 | 10,700 | 5,500 | 13995/811/1124/7343/1196/3521 |
| 9f941323 | Faster signatures, shedding | 57% | 59% | 29.5 | 8,900 | 3,900 | 4934/21/35/4146/187/545 |
| f4e33ca0 | Forwarded calls | 63% | 84% | 29.3 | 1,900 | 1,200 | 10237/16/105/8878/1151/87 |
| 7f6f7d6f | Reads during syncs | 67% | 87% | 27.9 | 3,200 | 1,100 | 6042/298/139/4727/177/701 |
| 1d213f46 | A first page in one step | 33% | 60% | 28.2 | 1,900 | 2,100 | 6046/24/9/5885/20/108 |
| 48d008ba | Timeouts that allow for the CPU | 19% | 51% | 28.5 | 1,500 | 1,600 | 8343/17/12/8064/61/189 |
| eafb19b9, seed 1 | Spread lookups, more shedding | 29% | 75% | 28.7 | 1,600 | 1,300 | 8548/22/19/8251/65/192 |
| Seed 2 | | 17% | 53% | 28.0 | 1,300 | 1,700 | 7289/15/16/7124/29/105 |
| Seed 3 | | 1.5% | 22% | 26.6 | 900 | 2,800 | 6131/12/17/5994/27/80 |

**The handshakes were not the whole cause.** Five sixths of the dials are gone, and the CPUs are as full as before. The profile at 1d213f46 is flat: system calls 23%, serving requests 15%, allocation 6.5%, page faults 5.4%,
pair keys 3.0% and signatures 2.5%. With seeds 2 and 3, the first 10 s had 1 failed scan in 2,408, so the collapse now builds up during the load. The most frequent error is a write with too few stored fragments, after about 4 s.
Syncs fall to a fifth of those of `stand-in`. Whether the stores wait for them was not measured.

## Stand-in

| Commit | Valid | Scan p50, p99 | Write p50, p99 | Peers' cores | Dials/s | Cores withheld | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| af82bedf | Yes | 95, 460 | 392, 780 | 21.8 | 1,700 | 0.5 | 524/2/14/460/3/46 |
| 9f941323 | No, missing fragments | 84, 581 | 533, 1141 | 20.4 | 1,600 | 0.8 | 710/2/7/680/4/18 |
| f4e33ca0 | Yes | 65, 456 | 435, 927 | 19.9 | 310 | 0.2 | 557/2/1/533/1/20 |
| 7f6f7d6f | Yes | 45, 288 | 478, 919 | 20.0 | 330 | 0.5 | 413/3/1/390/1/19 |
| eafb19b9 | Yes | 56, 788 | 600, infinite | 19.6 | 320 | 3.5 | 971/6/2/915/3/45 |

The machine has no idle time: what the CPUs leave is spent waiting for its one disk, which takes about 25,000 writes and 500 flushes a second.

At three times the load, f4e33ca0 completed 82 writes and 72 scans a second, and eafb19b9 502 and 169. In the latter, only about half of the failed scans have a peer's error. The others appear never to have left the generator.

## Field

| Commit, seed | Valid | Scan p50, p99 | Cold p50, maximum | Write p50, p99 | Slowest 1% | Their dials |
| --- | --- | --- | --- | --- | --- | --- |
| d77054e3, 1 | Yes | 656, 1912 | 1240, 2048 | 333, 1463 | 2221/69/11/1597/518/26 | 4.0 |
| d77054e3, 2 | Yes | 668, 1843 | 1109, 1833 | 329, 1582 | 2175/0/0/1519/626/30 | 0 |
| d77054e3, 3 | No | 641, 1862 | 1133, 2085 | 317, 1861 | 2107/119/253/1099/606/30 | 12.2 |
| 7f6f7d6f, 1 | Yes | 562, 1611 | 912, 1631 | 320, 1351 | 1938/57/427/1146/222/86 | 9.8 |
| eafb19b9, 1 | No | 585, 2068 | 929, 9777 | 318, 1505 | 3515/31/1586/1251/262/385 | 19.3 |
| eafb19b9, 2 | Yes | 579, 2984 | 1066, 6768 | 320, 1782 | 4077/161/2846/1003/47/20 | 56.0 |
| eafb19b9, 3 | Yes | 652, 1592 | 1077, 1633 | 342, 1540 | 1731/18/6/1268/350/90 | 1.2 |

The median through 25 Mbit/s fell from 1.1 to 1.4 s to 1.1 to 1.3 s, and the slowest 1% spend less in `transfer`. **But the readers have a new tail.** With seed 2, all six slowest scans entered through readers, which may keep 32 connections.
They made 56 dials each, and waited 2.8 s for connections. The cause is not traced. The crowd's forwarders are a suspect, because a cold scan of `crowd` makes 25 to 30 dials, where it made 10.5.

| At twice the load | Valid | Scan p50, p99 | Failed scans, of 709 | Failed writes, of 4,164 | Cores withheld | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| d77054e3 | No | 1071, 4336 | 0 | 26 | 0.1 | 7271/13/195/6037/960/67 |
| 48d008ba | Yes | 919, 3994 | 1 | 45 | 0.9 | 5802/10/65/5370/305/51 |
| eafb19b9 | No | 1688, 11381 | 2 | 257 | 4.4 | 13871/0/0/13601/190/80 |

At 48d008ba, 7 of the 8 slowest scans entered through one peer with 5 Mbit/s behind a symmetric NAT. The uplinks of 5 Mbit/s were 59 to 80% used, and the public ones of 20 Mbit/s, which relay, 81%.

## Crowd, with 7 readers

| Commit, seed | Valid | Scan p50, p99 | First 10 s, p99 | Cold p50, maximum | Cores withheld | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| d77054e3, 1 | Yes | 315, 2578 | 3325 | 936, 1592 | 0.1 | 2977/0/0/1419/1521/37 |
| 7f6f7d6f, 1 | No, missing fragments | 334, 1216 | 1431 | 955, 1493 | 0.3 | 1332/7/67/1006/148/103 |
| eafb19b9, 1 | No | 393, 2317 | 2713 | 958, 1822 | 2.2 | 2516/15/81/1753/384/283 |
| eafb19b9, 2 | No | 463, 2311 | 1106 | 1042, 2409 | 2.7 | 2492/17/163/2099/52/159 |
| eafb19b9, 3 | No | 722, 3880 | 1547 | 1020, 2614 | 5.2 | 4878/0/32/4571/98/177 |

The last three ran on a busy host, and differ from the second also by 57f897a7, which rebalances the crowd. These runs cannot say which of the two made them slower.

## `field` after the fixes of limits

1d01015e and dafcd3ec alternated on one machine, with seed 1. The second has the fixes of [the cold scans](bug-cold-scans-wait-for-connections.md), of the moves and of the shedding. No scan failed, and no reply was wrong.

| Commit | Valid | Scan p50, p99, ms | Slowest cold scan, ms | Write p50, p99, ms | Epochs | Cores withheld by the host |
| --- | --- | --- | --- | --- | --- | --- |
| 1d01015e | Yes | 566, 1,976 | 2,005 | 321, 1,715 | 947 | 0 |
| dafcd3ec | Yes | 537, 1,620 | 2,243 | 316, 1,448 | 819 | 0.1 |
| 1d01015e | Yes | 1,126, 3,832 | 6,560 | 684, 5,506 | 956 | 12.5 |
| dafcd3ec | Yes | 806, 1,810 | 2,619 | 463, 2,019 | 1,021 | 10.8 |
| 1d01015e | Yes | 731, 1,875 | 1,875 | 396, 2,222 | 1,017 | 9.1 |
| dafcd3ec | No: 7 fragments were missing at the end | 542, 1,400 | 1,360 | 318, 1,495 | 813 | 0 |

The fixes cost nothing that these runs show. Only the first two pairs had comparable hosts. The slow cold scans of 1d01015e appeared in one run of three, so the runs agree with their fix, but do not prove it.

## `field` after the last fixes

The commits alternated on one quiet machine, with the load generator of bae00a7b. All six runs were valid, and no request failed.

| Commit, seed | Scan p50, p99, ms | Cold p50, maximum, ms | Write p50, p99, ms | Peers' cores | Dials/s | Cores withheld by the host |
| --- | --- | --- | --- | --- | --- | --- |
| d77054e3, 1 | 623, 2,291 | 1,040, 2,625 | 326, 1,983 | 13.4 | 94 | 0.3 |
| bae00a7b, 1 | 534, 1,514 | 927, 1,532 | 312, 1,363 | 11.5 | 68 | 0.5 |
| d77054e3, 2 | 682, 2,109 | 1,240, 3,270 | 329, 1,835 | 13.8 | 84 | 0.1 |
| bae00a7b, 2 | 560, 1,431 | 923, 1,559 | 328, 1,370 | 12.8 | 63 | 0.1 |
| d77054e3, 3 | 633, 2,003 | 1,213, 2,442 | 324, 1,863 | 12.9 | 89 | 0.2 |
| bae00a7b, 3 | 608, 1,807 | 952, 1,807 | 335, 1,591 | 14.2 | 76 | 0.2 |

Fixes and speed work together lower the p99 in each pair, by 10 to 34%. The runs do not separate the two, and all miss the goal of 1.4 s. In the slowest 1%, about three quarters of the time is still the transfer.
A later change of the [uplink estimate](bug-limiter-debt-holds-the-uplink-estimate.md) is not in these runs.

## Runs that measured nothing

I guessed that 70 peers on shaped links need under 10 cores, and ran cases side by side. They need 20 to 25, of which the generator's delay threads take 6 or 7.

| Cores each | Commits | Outcome |
| --- | --- | --- |
| 10 to 12 | d77054e3, af82bedf | `field`, `field-load-2` and `crowd` all collapsed: 35 to 80% of the writes failed. |
| 16 | 9f941323 | Saturated. `field` was valid, with a p99 of 3.5 s. At twice the load, 61% of the writes failed. |

## Before this work

At bd50a4c8, with 45 s of load, `field` was valid in three runs, with a scan p99 of 2.46, 1.81 and 1.97 s. c30ed86, alternating, had an infinite one twice and 22 s once. One valid run of `stand-in` had 374 ms.
