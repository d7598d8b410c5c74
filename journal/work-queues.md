# Work queues in place of limits that expire

## Problem

Thirty home peers completed 24 scans of 30 offered each second, but 9 of 60, and refused none. A shedder counted HTTP requests, and
could not act below 128 of them, which is 20 s of a home link. A page budget and a write window returned their permits after 0.5 to 1 s,
so that an unavailable range could not block the others. Under a real overload every request outlasted that lease, and nothing was
limited. Holders refused nothing.

The design is that of commit 6bc2353, whose `journal/admission.md` has its options and numbers. This entry has what changed on the way
to main. Every figure is one run of a development build on a shared machine, so it is a lead.

## Choices

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Memory | The existing budgets, sized by `--memory-limit` | The pools of 6bc2353: they have no separate budget for operators, so stalled bodies would block a revocation. |
| Queue or back-pressure first? | The queue, and a write that waits for a grant counts as running | Inside: the parts of one admitted batch could be refused, and bulk puts would still wait 3.5 s for their refusal. |
| What may holders refuse? | Single writes in their first store round, and first pages | Batches: a batch would need an `overloaded` result for each write, and an order among its writes of one key. |
| Read-ahead | It queues, with one waiting page for each scan | Starting only if the queue is empty: a scan across damaged ranges would never get its probes. |
| Requests of many scans | Only the first scan is refusable | A check in each route, which the next route would forget. |

## Wrong guesses

- **Counting a holder's pages is enough.** 16 home peers at 10 times their capacity completed 1 scan a second within 4 s, and holders refused
  10 of 4,331. They had referred their readers to caches, so their own pages were only lists of entries. With the responses of caches
  and the fetches of fragments counted, it was 66 a second, where the closed loop had 84.
- **A window of rate × 500 ms suits every link.** It cannot grow once requests take longer than 500 ms. In `field` at the design load, 4 puts ran
  on a peer behind a congested relay, and 80 of 1,191 were refused although its own uplink was a fifth used. A peer now refuses only on evidence:
  a busy link of its own, a late timer, back-pressure, or 32 requests that do not end.
- **A short send queue shows an idle uplink.** One slow relay keeps that queue long. The rate is compared with the limit instead.
- **A write that waits for a grant is silent.** Probes then started ever more of them, and the p99 of puts was 20 s.
- **Windows at the coordinators bound a CPU overload.** 125 peers on 4 cores at 4 times the design load: 125 windows of 8 scans are 40 s of work.
  Hot holders answered no status request for 4 s, 7,400 of 11,272 writes ended with an unknown outcome or unsent, and the last reply came 45 s
  after the load. Nothing in a process counts what waits in its socket buffers, so a holder now measures how late its timers fire. With that, 5 writes
  timed out, and the last reply came 4 s after the load.
- **Refusals are cheap.** In that run, a refusal by the holders cost 14 calls and the discard of the fragments that others had stored, and
  100 writes and 7 scans succeeded each second. With the coordinator refusing what the holders have just refused, it was 131 and 12. The capacity is about
  140 and 23. A peer scans too rarely to learn the same for reads, so their refusal still wastes the pages of the holders that admit them.
- **A second request to a holder may be refused like the first.** In 1 of 20 seeds, a scan had 10 answers, needed one of them again, and
  timed out. Such a request now has the highest priority.
- **The first unsent key tells whether a read belongs to the first page.** A scan forgot that key once it had asked for the ends of its pages, so a
  later page could be refused. Its consumer no longer watched for a refusal, and the scan never ended. One of 3,500 scans hung in a CPU overload.
  That run has no trace, so this cause is inferred from the code.

## Results

16 peers, with `dorado-bench overload --stations 6 --concurrency 64`. `home` has `--routers none --home-links`, and `loopback` 5 cores. The closed loop
is not the peak: on home links, the caches need a higher load before holders refer to them. Goodput counts the successes within 4 s.

| Load | Closed loop, per second | Successes at 3 and 10 times | Goodput | Refusal p99, s | p99 5 s later, s |
| --- | --- | --- | --- | --- | --- |
| `home`, scans of 2 MB | 21, 52 | 61, 44 | 59, 29 | None refused, 4.8 | 0.8, 6.4 |
| `home`, puts of 100 KB | 60, 61 | 130, 114 | 125, 114 | 4.8, 0.4 | 0.5, some refused |
| `loopback`, scans of 2 MB | 278, 274 | 191, 183 | 184, 172 | 0.5, 0.2 | 0.08, 0.13 |
| `loopback`, batches of 1 MB | 67, 71 | 25, 54 | 14, 53 | 3.7, 1.0 | 0.8, 0.4 |
| `loopback`, puts of 250 B, an earlier build | 1,135, 1,141 | Not recorded | 3,009, 3,437 | 0.5, 0.7 | 0.15, 0.08 |

Every failure was a refusal, the median refusal took at most 121 ms, and no peer exceeded 83 MB.

## Open

- The goal of 80% of the peak holds for puts, and not for scans or batches. Batches wait for back-pressure, whose rate varies with the spares.
- The first refusals of an overload take up to the timeout, because a burst is queued until the rate shows that it is too long.
- Admitted scans on overloaded home links have a p99 of 18 s. The suspect is a few caches that get most referrals.
- A holder that is silent for the failure timeout still counts as failed, even if only its CPU is starved. Its refusals normally keep its lag far below that.
