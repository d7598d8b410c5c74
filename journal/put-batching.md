# Batching puts, and shedding load

## Problem

A put of 250 B is 56 messages and 28 syncs. With 1,024 clients on 14 cores it cost 1.3 ms of CPU, against
etcd's 0.35 ms. Each figure here is one run of 2 s with scans of 30 readings, unless it says otherwise.

| Change | Alone |
| --- | --- |
| Concurrent puts wait up to 20 ms for earlier ones, and share their rounds by range | 10,357 to 24,220 puts/s. Kept. |
| Reusing a reading of the free space for 50 ms | `fstatfs` was 6% of the profile. Kept. |
| A hash index of the memtable | Not timed alone. Kept. |
| Tokio's single-threaded scheduler, whose order should batch socket writes | No gain shown: the other one reached 30,971 requests/s on the mix, inside this one's 19,129 to 31,503. Kept, as it saves a thread. |
| Starting each commit from the run queue, so that ready requests join it | Mixes gained 5 to 9%, and large puts lost 11 to 16%. Dropped before it was committed. |

A later run reached 35,244 puts/s and 31,503 requests/s on that mix. etcd reached 35,182 and 32,751 on
another machine of the kind. A put that has no company still takes 28 syncs.

## Shedding

A fixed limit on requests cannot suit both a put of 250 B and a scan of 2 MB. The limit is therefore
the number of requests that ended in the last 500 ms. A first target of 300 ms refused a closed loop of
146 clients for each peer on a starved machine, which would have been served in time.

The first overload run seemed to collapse to 60%. Its capacity had been measured on a fresh cluster, and
the closed loop itself fell as far once the ranges had split. The benchmark now measures it before
each step. The large profile still falls to 60 or 70%, and the cause was not found. Its slowest requests
take 0.4 to 0.8 s without any fault, which suggests the one disk.
