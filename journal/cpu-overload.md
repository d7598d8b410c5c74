# Goodput on saturated CPUs

## Problem

With 1,000 peers on one machine, a load above the CPUs' capacity took the goodput to a fraction of its peak. A holder refuses only after its handshake,
and a coordinator with 3 requests a second never fills a queue.

The figures here are leads, one run each: 188 peers on 6 cores of a shared machine, with 47 stations and `--max-connections 96`, for 20 s, through random peers.

## The generator measured itself

In the collapse, a scan spent 1 s inside its peer and 20 to 55 s outside. The generator needs 4% of the machine at the design load, and got 0.9%.
`dorado cluster` starts each peer in a session of its own, and Linux's autogroups divide saturated CPUs between sessions, so all of the generator's threads together had
the share of one peer. It now raises its session's weight. Its lag at 3 times the load is then 1.4 ms at the median and 7 ms at p99.

That does not ease the load: a starved generator sends late, and this one sends everything on time. At 3 times the load the peers still collapsed.

| Option | Verdict |
| --- | --- |
| A lower nice value for the generator's threads | No effect between autogroups, by sched(7). Not tried. |
| Cores for the generator alone | It would take 2 or 3 of 32 from the peers even when it needs one. Not built. |
| A higher nice value for each peer's autogroup | The ratio is at most 68, and any other program would starve the peers. Not built. |
| The generator's autogroup at -20 | Chosen. It requires root. |

## The signal

Each peer's `schedstat`, over 2 s, for the 10th, 50th and 90th percentile of the peers:

| State | Time in the run queue | The same over its time on a CPU | Wait for each time slice |
| --- | --- | --- | --- |
| 3 times the load, first 2 s | 78%, 89%, 95% | 22, 32, 41 | 14, 23, 38 ms |
| The same, collapsed | 92%, 97%, 102% | 26, 35, 42 | 23, 47, 85 ms |
| The same, with shedding | 32%, 44%, 60% | 13, 18, 24 | 3, 4, 6 ms |

The wait for one time slice, which is what a late timer shows, stays far below the 200 ms at which holders refuse. But every peer is runnable nearly all the time, and sees
that within a second, without a message. So the coordinator refuses a fraction of its clients that is proportional to that wait, as RED does for a router's queue.

## Result

| `--load 3` | Writes acknowledged, with the retry | Scans complete, with the retry | Write goodput, in design loads |
| --- | --- | --- | --- |
| Holders refuse | 8.1% | 23% | 0.24 |
| Coordinators also shed | 34.8% | 32% | 1.04 |

The design load itself nearly saturated these cores. With shedding, no admitted request failed except those of the killed peer, and the median scan took 0.37 s instead of 6.5 s.

With [forwarded calls](../docs/design/forwarding.md), the highest valid load that was tried is 1.6, with 225 writes/s. Five runs at 3 times the load gave 211, 167, 182, 146 and 179 writes/s, or 65% to 94% of that,
with a p99 to an error of 262, 406, 300, 356 and 279 ms. They differ mostly by the machine's other load. The first 4 s of each had latencies near the timeout, before the shedding took hold.

## On 32 cores it was not enough

With 1,000 peers on a quiet machine, writes through random peers still collapsed at the design load: 59% failed with the shedding alone, and 84% and 87% with forwarded calls, on 28 to 29 cores.
The scaled-down cluster had hidden two effects.

**Searches.** With 1,000 peers on 6 cores at a fifth of the load, half of the CPU time in the collapse went to connections, mostly those of lookups. A round that is slow for 500 ms searches the ring for a
newer descriptor, and one that finds nothing dials dozens of peers. Timeouts already grew with the lag of timers, but only from 150 ms. They now grow with the contention too, and the search waits for that factor.
That took the lookups from 8,286 to 3,505, and the goodput from 7 to 38 of 150 writes/s, in one run each. The first also began with unfinished repair. The factor was then proportional to the contention. It is now its square,
so that a machine that is merely busy keeps its timeouts. On 32 cores, the last run before this change, at 1d213f46, lost 60% of its writes and 33% of its scans, and the first after it, at 48d008ba, 51% and 19%.

**Light peers starve busy holders.** The kernel gives each runnable process an equal share, and a range's holders need more. A coordinator with little work waits for only 10% to 40% of its time, so it
neither started to shed nor refused much, while the holders waited for 92%. Its ratio of waiting to running is as high as theirs. With 8 stations among the 188 peers, at 3 times the load:

| Rule | Writes/s | p99 to an error | Writes that holders refused |
| --- | --- | --- | --- |
| Refusals from a wait of 20% to 40% | 209, 204 | 1.5, 1.5 s | 439, 820 |
| The same, starting only after a request of 2 s | 191 | 8.2 s | 551 |
| From 10% to 20% | 232 | 1.1 s | 374 |
| The same, starting after 0.5 s | 172 | 2.0 s | 964 |
| Chosen: from a ratio of 10 to 20, and a holder's refusal also starts the shedding | 234 | 0.36 s | 26 |

The last run started at a ratio of 10, and shed for as long as that lasted. Other programs' load could then have prolonged the refusals without end, so the landed rule starts at 20, and
ends after 20 s of little contention. It ran once in each case, beside a full CI on the same cores. With 8 stations it gave only 189 writes/s, a p99 to an error of 1.1 s, 239 refusals by holders and a growing
backlog, so its own gain is not established. With 47 stations it gave 257 writes/s and 0.21 s, and every failure was a coordinator's refusal.

## What lost

| Option | Result |
| --- | --- |
| Start also at a contention of 40%, after a request of 3 s | With 60 peers, 32 connections each and 9 times the load, the median scan fell from 3.1 to 1.8 s. But 42% of the writes succeeded instead of 79%: long queues share syncs, wakeups and connections. Not landed. |
| Refuse a dial before its handshake | Not built. By the profile, such a refusal still costs a sixth of a handshake at each of 14 holders. The holder must get a CPU to send it, and the `ClientHello` would have to carry the request's priority. A coordinator's refusal costs one HTTP exchange. |
| A window of one request for each coordinator | Not built. 1,000 requests would still run at once, which keeps every peer runnable. |

**Wrong guesses.** The lag of timers was expected to show the overload. A cluster with a fifth of the peers and of the cores was expected to behave like the whole: its busiest holders have a fifth of the work.

## What remains

- Below about 16 runnable processes for each core the shedding does not start. 30 peers on 6 cores kept 96% of their writes at 24 times the load without it. Ten peers on two cores with home links, where the collapse was first seen, were not run again.
- The shedding restores goodput, but adds no capacity. [The cost of a request](first-request-cost.md#what-remains) is what keeps the stand-in near saturation.
