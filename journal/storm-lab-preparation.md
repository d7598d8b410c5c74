# Preparing a cluster for the storm lab

## Problem

A storm's losses depend on how well the holders are mixed: ranges with the same holders fail together,
and are repaired through the same links. A split keeps its parent's 14 holders, and a slot moves only
for balance. So a freshly loaded cluster does not resemble one that has seen hours of churn.

## Choice

Create and mix the ranges while every value is 1 byte, with a limit of 40 entries in place of 4 MB.
Then overwrite the values. A plain preload, which moves each byte again with every move of its slot,
was not measured.

Measured at 200 peers, on 32 cores that other jobs kept saturated: 49 s to split, 60 s to replace 135
peers, 28 s to write the values. The result had 1,112 ranges, 20.1 MB per peer and max/mean 1.10, in
4.5 GB of files.

| Peers replaced | Co-holders per peer | Holders shared by adjacent ranges |
| --- | --- | --- |
| 23 | 87 | 8.2 |
| 63 | 92 | 6.5 |
| 100 | 92 | 5.4 |
| 135 | 95 | 4.7 |

Independent ranges in a window of 50 would share 3.9 holders. The co-holder count saturates long before
that, so it is a poor measure of mixing by itself, and the report gives both.

The victims of a round are chosen from the range map, at most 3 for each range. That allowed about
10% of the peers in each round without risking a quorum.

## What failed

- **A failure timeout of 1 s to speed up the rounds.** On a machine with a load average of 1,000, the
  first round of 100 peers took 94 s.
- **An empty `/proc/PID/fd` as proof of exit.** The kernel releases the sockets later, and a
  replacement found its port in use.
- **Three reads of every value with too few fragments.** A failing read waits for its timeout, and
  3,657 of them were not finished after 2 minutes. One lost value is enough to count its range.

## 1,000 peers

One machine cannot run this lab: 200 peers take 10 cores on average and 17 in the storm, in a flat profile
of small messages. Four preparations of 1,000 failed there. They found
[two collapses](congestion-collapse.md), and a round of aging that killed 7 holders of one range because
slots had moved since the range map was read. A round now takes at most 2, and waits until few slots move.

So the peers run on several machines. The lab prints its schedule, and each machine kills and starts its
own peers by the clock. That needs no command channel, but a run cannot wait for a slow start: allow
135 s between the restart and the load. On 26 machines the ranges took 39 s to split and 34 s to load.
Replacing 550 peers in 110 s left adjacent ranges with 2.7 shared holders.

## Reading the reports

| Figure of `placement` | Meaning |
| --- | --- |
| max/mean | The fragment bytes of the fullest peer, over the mean. |
| co-holders per peer | The distinct peers with which a peer shares a range. They share the work of its repair. |
| holders shared by adjacent ranges | 14 just after a split. About 14 × 14 over the window's size for independent ranges. |

| Line of the summary | Meaning |
| --- | --- |
| `unreadable` | The ranges with an unreadable reading, out of those at the end. A range is frozen if fewer than 10 of its holders answer. |
| `scans`, `writes` | Requests by the period in which they were scheduled, with one retry through another peer. An incomplete scan takes infinite time. |
| `backlog` | The time from the storm's end until the missing fragments are down to their calm peak, and to none. Steady churn keeps the backlog above zero until the load ends, and a loss keeps it there for good. |
| `traffic` | Bytes sent, over the fragment bytes that all victims last reported. |

The JSON report adds every kill, every lost reading, and the degraded slots, missing fragments and traffic every 2 s.
