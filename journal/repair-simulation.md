# Simulating repair at 40,000 peers

All figures are simulated. `±` is a 95% interval over seeds, because the losses of one run cluster.
Later results are in [earlier-results.md](earlier-results.md). [repair-order.md](repair-order.md) compares the simulator
with real processes.

## Problem

One storm at 20 TB repairs about a million slots. The target is one unreadable range in 100,000, so
a run needs hundreds of thousands of ranges, and neither processes nor messages scale to that.

## Design

A slot is a 64-bit mask of stripes, so a half-repaired slot protects the right values, and the peer's
passes (own share, wait, takeover, rest) can be followed literally. Links are priority queues served
in time steps, and a batch waits for its slowest source. I chose that over fluid rates to keep the
effect of one slow source, which turned out to be the largest effect of all.

For `home`, batches are 800 KB instead of 64 KiB. A deliberately overloaded storm (2,000 peers, 20%,
no Clay, 5 seeds) lost 143 ± 51 per 100,000 with 800 KB and steps of 0.2 s, 211 ± 173 with 400 KB,
462 ± 275 with 400 KB and 0.1 s, and 156 ± 74 with 130 KB and 0.05 s: no trend, but much noise. The
mean repair time was 27.1 to 27.5 s in all four. A 40,000-peer storm fell from 135 to 85 CPU seconds.
I had aimed at 60. `storm-lab` uses the real batch size and single values.

## `storm-lab` predictions

Percent of ranges unreadable; 1,000 peers, 4,761 ranges, 30 seeds.

| Failure timeout | Scans | Risk | First-come | Risk, no Clay | First-come, no Clay |
| --- | --- | --- | --- | --- | --- |
| 0.3 s | even | 0.0007 ± 0.0014 | 0.015 ± 0.010 | 0.006 ± 0.006 | 1.30 ± 0.15 |
| 1 s | even | 0.004 ± 0.005 | 0.018 ± 0.011 | 0.011 ± 0.006 | 1.30 ± 0.20 |
| 3 s | even | 0.015 ± 0.008 | 0.076 ± 0.024 | 0.032 ± 0.012 | 1.40 ± 0.15 |
| 1 s | Zipf 0.99, no cache | 0.046 ± 0.019 | 2.33 ± 0.19 | | |
| 3 s | Zipf 0.99, no cache | 0.085 ± 0.026 | 2.51 ± 0.30 | | |

With 200 peers and 1 s: risk 0.08 ± 0.08, first-come 0.61 ± 0.36, and 2.8 ± 0.6 without Clay.

I expected Clay repair to save traffic only. It also keeps the links out of saturation, so most
values are repaired before a second loss. At 40,000 peers it cuts storm losses from 5.2 to 0.54 per
100,000 and recovery from 301 to 67 s. It even rescues the first-come baseline.

## Holders that reads saturate

Without a cache, the most popular station fills its 14 holders' uplinks. They give repair 1/33 of the
link, and every batch that includes one of them waits. Each change alone, at 1 s, 12 to 30 seeds:

| Change | Percent unreadable |
| --- | --- |
| None (10 sources) | 0.46 ± 0.15 |
| Read 11 sources and use the first 10 (adopted above low risk) | 0.053 ± 0.019 |
| Guarantee each repair class 11% of a link, or 20% | 0.14 ± 0.10, 0.034 ± 0.010 |
| Guarantee only the highest waiting repair class a third (`promotes_highest_class`) | 0.040 ± 0.017 |
| Use busy sources last, and not for Clay (`busy_source_share=0.7`) | 0.029 ± 0.014 |
| Do not read values with fewer than 10 fragments | 0.32 ± 0.13 |
| 8 ranges at a time; most missing first; no Clay | 0.44; 0.44; 0.50 |

On top of the adopted spare source, promotion gives 0.0014 instead of 0.046, and at 3 s 0.024 instead
of 0.085. Its cost in scan latency is not modelled. My first recommendation, 20% for each class, was
wrong: it lets low risk take from high risk, and loses 5 times more under even load (next table).
Avoiding busy sources together with an 11% share was worse than avoiding them alone (0.12 ± 0.06). I
did not find out why.

## Policies under even load

`home` with 4,000 peers, no Clay and no spare source, so that losses can be counted; 4 seeds. Losses
are few, so the number of ranges that reached 4 missing is the better signal.

| Change | Unreadable per 100,000 | Reached 4 missing | Recovery, s |
| --- | --- | --- | --- |
| None | 7.8 ± 5.2 | 162 | 322 |
| One spare source in every class | 1.8 ± 2.3 | 59 | 207 |
| One spare source above low risk (adopted); with promotion | 4.8; 4.2 | 120; 88 | 256; 248 |
| Window 64; 1,024 | 400; 3.0 | 1,973; 49 | over 600; 211 |
| Ranges of 16 MB (4 times as many) | 1.5 ± 0.8 | 284 | 239 |
| 20% for each class | 41 ± 41 | 457 | 341 |
| Do not read values with fewer than 10 fragments | 6.6 | 132 | 239 |
| Most missing first; descending keys | 4.8; 5.4 | 134; 131 | 262; 248 |
| Take over a share after 4 failure timeouts, not 0.5 | 6.0 | 131 | 276 |
| 1 range at a time; 4 | 7.8; 7.2 | 220; 141 | 309*; 318* |
| No replacement delay | 5.4 | 138 | 290 |
| Rank candidates by load alone; probe 2, not 8 | 4.8; 4.8 | 132; 98 | 382*; 277 |
| No rebalancing | 8.4 | 175 | 301* |

\* Without one run that had not recovered after 600 s.

Only the spare source, the window and the range size clearly gain. Queue depth, replacement delays
and candidate ranking are within the noise.

## The return grace

When 90% return after a mean of 2 minutes, the learned grace of about 180 s cuts repair from 1.13 to
0.69 Mbit/s. But it outlasts the start of a storm, whose peers do not return: 6.0 ± 4.7 unreadable per
100,000 instead of 0.4 ± 0.8 (4,000 peers, 6 seeds). Setting the grace to 0 while the last 16
departures came at over twice the rate of the last 256 gives 0.4 ± 0.8 at
0.70 Mbit/s. That rule is now in `ReturnModel`.

With a mean downtime of 10 minutes, a limit of 1,800 s instead of 300 s raised repair from 1.22 to
1.45 Mbit/s and the estimated unreadable rate 30-fold. The probable cause is that a quarter of the
ranges then wait, so a second failure often rules out Clay repair. I found no policy that reaches
1 Mbit/s at that downtime or longer.

## Loss per year

I extrapolate from measured residence times instead of using importance sampling. A departure loads
its whole window, so forced departures would bias the load that they are meant to sample. The
extrapolation from 1 missing is useless (9 times that from 2 missing without a grace, and over
1,000 times with one), and
from 3 missing it matched a direct count within 5% on links that were not saturated.
