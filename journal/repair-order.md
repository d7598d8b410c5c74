# The order of repair

Repair rebuilds first the values with the fewest live fragments. After a mass failure the backlog takes
longer than the next failures do, so the order decides which values fall below 10 fragments.

`--repair-order first-come` exists only to measure that choice. It has one queue, in the order in which
losses were noticed, and rebuilds from 10 whole fragments. It therefore differs from the default in two
ways, the order and the Clay repair, and a comparison of the two cannot attribute a gain to either one.

## On real processes

[The storm lab](earlier-results.md#storm-lab) has the later runs. These are the steps that led to them, with
1,000 peers and one run for each figure. Losses cluster, so a factor of 2 between two rows is noise. Repair bytes
per lost byte are the steadier signal: a lone loss costs 3.3, and a double one 5.5 to 6.

| Step | Seed | Unreadable | Repair bytes per lost byte |
| --- | --- | --- | --- |
| First version, 208 cores | 1; 2 | 0.19%; 0.10% | 6.3 |
| No wait for peers that do not return, but only 150 cores | 1 | 0.77% | 5.8 |
| The same on 252 cores, with sources by queue length and the new placement | 1 | 0.074% | 4.8 |
| The same with a failure timeout of 1 s | 1 | 0.13% | 5.0 |
| Repairs from shares move up one class in a storm | 1; 2; 3 | 0.089%; 0.015%; 0.015% | 4.3; 4.2; 4.0 |

On 150 cores the machines were at 94% CPU, and the 20 peers of the slowest one failed their requests. That run
measured the machines. In the last row, the scans of one station [collapsed](cache-referral.md) with seed 2. The manual
has the repeat of that run after the fix.

### Where the time goes

Debug logs give each slot's time from the kill to its last fragment. With seed 1, before the last step, a range
spent a mean of 9.3, 6.9, 2.9 and 1.5 s at 1, 2, 3 and 4 missing slots. Detection and Paxos took 0.4 to 0.5 s of
each. I had expected a shorter failure timeout to close the gap, and it gained nothing: a killed peer refuses
connections, so once the wait for its return is gone, the timeout no longer matters.

What remains is transfer on uneven links. In a storm of 200 peers, 45% of the uplinks were full while a quarter
carried under 60% of their limit, because only a range's own holders can be its sources. The roofline at 4 missing
is 0.6 s: each of 10 sources sends 400 KB at 5.7 Mbit/s.

### What was tried

Simulated with 28 MB per peer and 5.2 Mbit/s, where losses can be counted; 24 to 32 seeds, per 100,000 ranges.

| Change | Unreadable | Verdict |
| --- | --- | --- |
| None | 70 ± 34 | |
| Sources with the shortest send queue at the last survey | 32 ± 18 | Adopted. With Zipf scans it gave 48 for 115. |
| One traffic class for 1 and 2 missing | 17 ± 8 | Rejected: steady losses at `home` rose 2.5 times, and storm losses of small values 19 times. |
| That class only for repairs from shares and only in a storm, with the queue lengths | 18 ± 12 | Adopted. Steady losses are unchanged. |
| A window of 300 peers for 250 | 34 ± 18 | Rejected: the rank correlation is already 0.96. |
| More ranges or batches at a time, 2 spare sources, a later takeover, smaller shares for low classes | 49 to 99 | Noise |

### Three faults that the runs found

- **A return grace learned from false deaths.** The grace counted only outages older than itself. For a long
  grace those were the false deaths of the restart before each run, which had all ended. With 200 peers and a
  timeout of 1 s, a tenth of lone failures waited over 37 s, and 1.2% of the ranges were lost. My first fix, a
  check of the last 16, had the same filter. A Kaplan-Meier estimate counts an outage for as long as it has lasted.
- **A dead leader that nobody heard of.** While 5 of 1,000 peers were replaced each second, one range kept its epoch
  until it had lost its quorum, and 14 others lost fragments. Holders that heard of a death told the leader only if
  their routing table was full, and ignored the outcome of that call, while idle surveys had become up to 2 minutes
  apart. I inferred that from the code, because the logs had no detail. Now every holder that sees no survey
  follow a death tells the leader, and so also finds a dead one. The next preparation lost nothing.
- **A mass restart that never ended:** see [congestion-collapse.md](congestion-collapse.md).

### The simulator against real runs

| Percent unreadable, 1,000 peers | Simulated, as specified | Simulated, 24 MB and 5.2 Mbit/s | Real |
| --- | --- | --- | --- |
| Risk order | 0.0014 ± 0.0019 | 0.009 ± 0.006 | 0.04, the mean of 3 |
| First-come without Clay | 0.88 ± 0.14 | 3.0 ± 0.3 | 1.7 to 3.8 |

The second column has what real victims held, since the load adds 4 MB, and the uplink that control traffic and
framing leave. That explains first-come. For risk order a factor of 5 remains. The simulator has evenly spread
scans and independent holders, and I have not measured which of those matters.

## A bound that the test measured wrongly

The test of repair in flight saw 178 calls against a bound of 130. The simulated network kept counting
a cancelled call until its response arrived, which the real transport does not do. Without those calls
the bound holds. Anti-entropy takes no permit, though: it runs once for each range that a peer leads, so
its calls grow with the number of ranges and not with a constant.
