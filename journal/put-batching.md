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
| Starting each commit from the run queue, so that ready requests join it | Mixes gained 5 to 9%, and large puts lost 11 to 16%. Dropped, and later kept for the first commit of a series only. |

A later run reached 35,244 puts/s and 31,503 requests/s on that mix. etcd reached 35,182 and 32,751 on
another machine of the kind. A put that has no company still takes 28 syncs.

## The hand-over to the commit thread

The commit thread woke every waiter itself. In Tokio each such wakeup is a system call, and the task goes
to a queue that is served only when the local one is empty. So each reply reached its connection, and was
written, before the next waiter ran: group commit batched the syncs and then unbatched the replies. Now the
thread defers one job to the scheduler, which wakes all waiters. The first commit of a series is deferred
too, so that the requests of one poll share it. Later ones start at once, which keeps the disk busy.

Three alternating runs on 14 cores of a quiet machine, in that order. The host was contended in the second.
The new side also has the changes in [put-overload.md](put-overload.md). Small puts do not reach them.

| Requests per second | Before (e9bde27) | After | After, with jemalloc |
| --- | --- | --- | --- |
| 250 B puts, 256 clients | 14,837, 12,869, 12,614 | 16,923, 13,787, 15,208 | 19,247, 17,365, 17,532 |
| CPU per put (µs) | 816, 926, 909 | 673, 786, 714 | 584, 605, 614 |
| 250 B mix, 40 stations | 4,490, 4,423, 4,423 | 5,328, 4,256, 4,825 | 5,147, 4,582, 4,744 |
| 100 KB mix | 4,363, 2,808, 3,304 | 5,073, 4,182, 4,318 | 4,707, 3,858, 4,369 |
| 250 B puts, 2 clients | 771, 651, 680 | 742, 583, 687 | 799, 692, 637 |

The first version spawned tasks from the store. The simulator draws the next task at random, so that changed
every schedule, and two scenarios with tight bounds failed. One of them, on repair calls in flight, also fails
without the change under one of eight other seeds. The order matters only to Tokio, so it became `Runtime::defer_job`.

## What did not help

| Attempt | Result |
| --- | --- |
| jemalloc, with one arena | 14 to 26% more small puts, and no gain on either mix. The same memory under load, but 1 MB more of anonymous memory when idle. Not kept. |
| mimalloc | About the same speed as jemalloc in one run, and 57 MB against 40 while loading a million rows. |
| `SCHED_BATCH`, so that a message does not preempt the running peer | Inside the spread of the unchanged runs. |
| `--threads 2` | 11,706 puts/s against 13,264 to 15,125, and half the 100 KB mix at 1,024 clients, in one run. |
| Optimizing the Clay encoder, which had 11% of the profile | A wrong guess. That build had no link-time optimization, so its inner loop was not inlined. It has about 2%. |

One benchmark compared a commit with itself, because both builds shared a target directory and Cargo trusted
the timestamps. Its four "variants" differed by up to 14%, which is a fair figure for the noise.

## The put without company

With 2 clients a put costs 6 ms of CPU on this virtual machine, against 0.7 ms with 256, and nothing above
changed that. Each of its 28 calls wakes six sleeping threads: the holder, its commit thread, that thread twice
more for the write and the cache flush, the holder again, and the coordinator. The context switches and the
interrupts between cores were a third of the samples, and the rest of the profile is flat, with cold caches.

A C program that only writes and syncs, in 14 processes on a busy machine, gives the floor of a sync:

| CPU per sync (µs) | 200 B | 10 KB | 200 KB |
| --- | --- | --- | --- |
| Append | 103 | 192 | 324 |
| Over zeros that were written before, as the log does below 32 KiB | 88 | 85 | 155, and twice the bytes |
| The same with `O_DIRECT` and `O_DSYNC` | 67 | 66 | 119 |
| Into `fallocate`d space | | 148 | 274 |

Entries and fragments already share one log and one sync. Segments cannot be reused, because they keep the
fragments. I built none of these further options:

- `O_DIRECT` saves a quarter of a sync, but scans of the newest readings would then read the disk.
- Syncing on the scheduler's thread saves two of the six wakeups, but a stalled disk would silence the peer.
- Only 9 commits must be durable, so 4 could skip their sync and reply. That saves at most 20 of the 168
  wakeups, and the writer would wait for 9 of 10 instead of 9 of 14.
- A second round without a sync makes an entry recoverable only from pending fragments, which is the failure
  of the [one-round write](protocol-one-round-write.md).

## Does the wait of 20 ms raise the write p99?

The main job's write p99 was once 28 ms and later 94 ms. The wait adds at most 20 ms, and only behind another put of the
same peer. Two clusters of 100 peers side by side, at a load average of 150, gave 105 ms without the wait and 142 ms with
it. Their scans, which never wait, differed as much: 191 and 226 ms. A quiet comparison with `baseline` was not run.

## Shedding

A fixed limit on requests cannot suit both a put of 250 B and a scan of 2 MB. The limit is therefore
the number of requests that ended in the last 500 ms. A first target of 300 ms refused a closed loop of
146 clients for each peer on a starved machine, which would have been served in time.

The first overload run seemed to collapse to 60%. Its capacity had been measured on a fresh cluster, and
the closed loop itself fell as far once the ranges had split. The benchmark now measures it before
each step. The large profile still fell to 60 or 70%, and its slowest requests took 0.4 to 0.8 s without
any fault. I blamed the one disk, wrongly: [put-overload.md](put-overload.md) has the causes.
