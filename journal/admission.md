# One admission mechanism

## Problem

Four mechanisms limited requests: a shedder that counted HTTP requests, a budget of body bytes, a window of large puts and a
budget of pages. Three gave a permit back after 0.5 to 2 s, so that an unavailable range could not block the others. Under a
real overload every request outlasted that lease, and nothing was limited. The shedder could not act below 128 requests, which
is 20 s of a home link. Holders refused nothing.

| Input, one run each of a development build on a busy machine | Before | After |
| --- | --- | --- |
| 20 scans of 2 MB a second through a peer with 100 Mbit/s | 1.4 a second complete, none refused | 7.6 a second, counting those that end after the load; the others refused; 59 MB |
| 100 batches of 10,000 writes at once | 3,856 acknowledged, the rest with an unknown outcome, 1.5 GB | 170,000 acknowledged, the rest refused, 144 MB |
| 100 scans of 300 MB that nobody reads | 23 MB each, which stayed resident | 131 MB in all, and 26 MB after 30 s |

The parts went in together. Only the figures below separate them.

## The unavailable range

The leases existed for requests that hold a permit and use no link. I considered four replacements, and built the last.

| Option | Fault |
| --- | --- |
| A window for each range | With a range for each station, it bounds nothing. |
| Release when the round knows that its quorum is gone | A silent holder is known only after 3 s, and a lookup has no round. |
| Release after a time without progress | It is the lease again on a starved machine. |
| Discount a request once a later one has overtaken it, and probe when nothing moves | See [what remains](#what-remains). |

Overtaking by age alone was wrong: the transport sends the shortest message first, so a large request is overtaken all the time.
It therefore counts from the request's last progress.

## When to refuse

A short queue refuses a researcher with 16 threads on a home link. A long one keeps the latency at the timeout for as long as
an overload lasts. So the first refusal comes only when a request would miss its timeout, and while refusals recur the queue is an
eighth of that. In a model of one shared link, at 3 and 10 times its capacity, goodput is above 90% and every refusal is made on
arrival. In the simulator, on 20 seeds at 3 to 10 times the capacity, scans through one peer kept 95% of what its downlink
allows, and puts 92 to 99% of its uplink.

## Holders

If each holder refuses two thirds of its requests independently, 10 of 14 accept 0.4% of them. A priority that is the same at
all holders makes their choices nest. Twelve readers at 3 times the holders' uplinks, simulated:

| Variant | Goodput, of what the uplinks allow |
| --- | --- |
| Threshold between 0.5 and 1 MB, uplinks of 4 Mbit/s | 47%: one page moved the threshold by a fifth, so the holders disagreed |
| Between 2 and 4 MB | 74% |
| The same, and the simulator cancels abandoned responses as the transport does | 81% |
| The same with uplinks of 10 Mbit/s, 20 seeds | 81 to 89% |

I first wanted to measure a holder's rate, as a coordinator does. A few slow readers would then look like a full uplink. So
it uses its upload limit, and counts one reader as at most an eighth.

## Wrong guesses

- **A first window of 3 MB for puts.** On 4 Mbit/s that is 6 s, and fragments of 10 KB show no progress while they wait, so
  puts timed out with "14 unreachable". Windows now start at their minimum, and that message says "did not answer in time".
- **Eight large batches may always run**, so that an import is never refused. With 16 coordinators on 4 cores, 3 times the
  capacity left 6 of 37 batches a second within 4 s. Now two run, and six more may always wait. On 8 cores that gave 13 of 46,
  so it is no cure.

## Real processes

16 peers on 8 cores of a quiet machine, one run, with `dorado-bench overload --stations 10 --concurrency 64 --warmup 5s
--duration 2s`. Goodput counts successes within 4 s. That build lost wakeups when it [added a thread](threads.md), which may
explain the third row, and its host took up to 93 s of CPU time from it.

| Load | Closed loop, per second | Goodput at 3 times | At 10 times | Refusal p99 |
| --- | --- | --- | --- | --- |
| Puts of 100 KB | 1,595 to 1,686 | 2,577 | 2,685 | 54 and 60 ms |
| Scans of 1.25 MB | 622 to 655 | 326 | 501 | 315 and 3,837 ms |
| Scans of 2 MB | 844 to 967 | 110 | 914 | 6,439 and 37 ms |
| Batches of 1,024 small writes | 38 to 46 | 13 | 19 | 2,458 and 960 ms |

No peer exceeded 107 MB.

With `--profile home` on loopback, where the uplinks are the bottleneck. One run of a development build without that fault, on a
busy machine:

| Load | Closed loop, per second | Goodput at 3 times | At 10 times | Refusal p99 | p99 at half the load, 5 s later |
| --- | --- | --- | --- | --- | --- |
| Puts of 100 KB | 234 to 245 | 274 | 276 | 2 and 7 ms | 339 and 249 ms |
| Scans of 2 MB, all of one range | 20 | 13 | 10 | 2,929 and 1,555 ms, with medians of 85 and 116 ms | 230 and 332 ms |

## What remains

- At overloaded holders on home links, the slowest 1% of the admitted scans take 8 to 10 s. The transport sends the shortest page
  first, and I believe that it starves the others. The closed loop, which refuses nothing, has a p99 of 7 s too.
- Where the CPU is the bottleneck, requests often have no progress for 300 ms, and count as overtaken. The window of scans
  then grew from 8 to 30, where memory stopped it.
- Batches leave work behind, such as splits, Sync and copies to spares, which no budget counts. Their latency was not normal 5 s
  after an overload.
- The buffers of HTTP connections are not counted. Each may hold 128 KiB of headers.
