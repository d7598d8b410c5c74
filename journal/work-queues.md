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
