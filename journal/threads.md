# Threads for a busy peer, and the CPU time of a request

## Problem

At the whole load, the holders of the top station saturated their one thread while other cores idled. Tokio's multi-threaded
scheduler is no default: [it cost](put-batching.md) 12 to 23% of the puts, and wakes a second thread for most requests, which
1,000 peers on one machine cannot afford.

## Design

Further single-threaded schedulers start on demand, and the tasks of connections move between them. I did not offload only page
building and decoding, because TLS and the kernel are over half of a large scan.

14 peers, 20 stations and 256 clients on a quiet machine, one run of 2 s each. Requests per second, and CPU time for each.

| Cores | Load | One thread | Up to 4 | Up to 4, with 5 glibc arenas instead of 2 |
| --- | --- | --- | --- | --- |
| 26 | Scans of 2 MB | 1,319, 9.5 ms | 1,651, 12.1 ms | 2,050, 11.2 ms |
| 26 | The 100 KB mix | 2,057, 7.1 ms | 2,720, 6.8 ms | 3,339, 5.8 ms |
| 26 | The 250 B mix, where the generator was nearly saturated | 4,502, 2.9 ms | 3,922, 4.8 ms | 4,334, 4.3 ms |
| 14 | Scans of 2 MB | 1,350, 9.9 ms | 1,230, 10.4 ms | |
| 14 | The 250 B mix | 4,693, 2.7 ms | 4,191, 3.1 ms | |

That policy added a thread if the saturated one seldom waited for a core. With 14 peers on 14 cores that is true although no core
is free, which cost 10%. It now requires idle cores. I kept 2 arenas: glibc fixes their number at the start, and each may keep
4 MB after a burst.

**Lost wakeups.** With the number of threads forced to change every second, 46 of 108 end-to-end tests failed. A connection stores
its waker once, and a moved task has another. A movable task now keeps one waker for life. The table above was measured with that
fault, which stalls a moved connection until its next input.

## The floor of a request

| Request | Floor | Measured |
| --- | --- | --- |
| A put without company | 28 syncs at [88 µs](put-batching.md#the-put-without-company) are 2.5 ms, before any message | 7.4 to 8.8 ms with spares. 65% is the kernel, and 39% context switches and wakeups. No function of Dorado has 1%. |
| A scan of 2 MB | The kernel's copies and TCP (46%), AES-GCM (11%), BLAKE3 (7%) and CRC (1%) are 65% of today's | 7.6 to 10.2 ms, against etcd's 4.0 to 4.3 |
| The 250 B mix | | The kernel 37%, `malloc` 12%, `memmove` 7%, and nothing else above 3% |

The six copies of a large scan inside the peers are 12% together, and three of them are in rustls. Removing all would leave
it above etcd's, so I changed none. Only fewer bytes would close that gap, as with `--read-cache`.

Beside etcd 3.4 on the same 14 cores, three alternating runs of 2 s with 100 stations, in requests per second. The build had 16
code generation units.

| Load | Dorado | etcd | Ratio of the medians |
| --- | --- | --- | --- |
| Scans of 250 B readings | 1,424, 1,189, 1,245 | 465, 708, 577 | 2.2 |
| The 250 B mix | 3,652, 4,642, 5,163 | 2,966, 4,183, 4,231 | 1.1 |
| Scans of 100 KB readings | 1,754, 1,290, 1,236 | 3,323, 3,443, 3,152 | 0.39 |
| The 100 KB mix | 4,431, 3,752, 3,548 | 1,224, 2,027, 1,898 | 2.0 |

A scan of 100 small readings took 1.27, 1.55 and 1.30 gets.

## 1,000 processes on one machine

`main-job --peers 1000 --stations 200 --duration 40s --churn-interval 10s` still collapses: 62% of the scans and 61% of the
writes succeeded, and the median scan took 41 s. By the peers' own account, 0.15 s of that was lookups, queues and transfers. The
generator ran up to 7.6 s late, so it may lack CPU time among 1,000 processes. That is one run, with the lost wakeups, and the
cause was not isolated.
