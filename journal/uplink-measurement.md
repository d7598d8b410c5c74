# Measuring the uplink, and slots in proportion to it

## Problem

In `field` every peer took its default limit of 20 Mbit/s for its uplink, and held an equal share of the slots. The benchmark's `links` table showed
the fifth with 5 Mbit/s at 85 to 98%, with 60 to 77 ms of queue in the router and 7% of tail drops. All others were at 5 to 47%. Moves and repair were
0.1 Mbit/s of 5.3, so needless moves were not the cause. One 100 KB put alone overflows such a router: 140 KB arrive in 56 ms, and it holds 78 KB.

## How to measure

Only the last option was built.

| Option | Verdict |
| --- | --- |
| The background pacer's gate | It waits for a delay above 100 ms, which a buffer of 100 ms hardly gives, and it counts only background bytes. |
| The highest delivered rate | A lower bound. It cannot tell a slow link from a lack of demand, and placement needs the answer before the load comes. |
| Lowering the limiter whenever delay rises | A timestamp in the stream also waits for loss recovery and for the CPU, so a busy machine would throttle its clients. |
| A transfer of a second or two | Accurate, but several MB, and it fills the router. |
| A short train, timed by its own answers | BBR and QUIC pace each connection, so a fast link would seem slow. |
| A short train, timed by empty calls on other connections | Chosen. Only a real queue delays those calls, and most errors raise the result, which is the old behaviour. |

Peers of 20 and 100 Mbit/s measured exactly their limit in all but one case (19 of 20 Mbit/s as the mean of three peers), on a machine with a load average of 240.

**Wrong guesses.**

- A train of 100 ms measured 4.9 Mbit/s behind NATs, but 8.0 on both slow relays. Dropped padding counts as sent, and when the train is as long as the buffer,
  a train at twice an overestimate returns that overestimate.
- At 50 ms the others rose to 5.3: 16 KB before the first markers do not use up a shaper's burst of 16 KB. There are now 32 KB.

## Weights

A slot costs its holder 2.2 Mbit/s of scans and 0.9 of copies at the design load, and a spare costs almost nothing. So the uplink lowers only the weight for slots.
With the same weight for spares, slow peers would have refused them, although in a window of 28 they are the peers that are left. A peer whose paths are relayed counts a quarter.
That figure was not varied.

## Results

These are leads: `field`, `large`, 35 peers, seed 1, one run each, on an oversubscribed machine. Each row adds to the one before.

| Change | Preload, s | Scan p50, s | Scan p90, s | Write p50, s | Write p90, s | Failed writes | 5 Mbit/s behind a cone NAT: use, queue, drops |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [The allowance](admission.md#stations-waited-behind-a-finished-load) | 66 | 2.21 | 8.1 | 0.45 | 6.9 | 12 | 85%, 63 ms, 7.4% |
| The limiter and the backlog follow the uplink | 28 | 1.90 | 6.8 | 0.37 | 1.85 | 4 | 89%, 38 ms, 1.1% |
| Weights | 23 | 0.83 | 3.8 | 0.27 | 0.82 | 2 | 60%, 16 ms, 0.2% |

The p99 of scans stayed above 15 s. The slow relays were still at 91%, and every failure entered through a peer behind a symmetric NAT.

The cost: the other peers hold 1.3 times the slots, and fill first.

## Weights made empty peers attractive

The first run of 70 peers with weights failed 146 of 2,311 writes, 138 of them of the busiest station. Its append point had been given to three of the benchmark's readers,
which have 1 MB and restart after each scan. A load is bytes over weight, so an empty peer has the lowest one however small it is, and the slot of an append point is small when it moves.
The same mistake made about 200 of the preload's 1,000 epochs move a slot from a fast peer to a slow or relayed one, which then had to pass it on.

Now a candidate is judged with the slot at the size that it will reach in 15 minutes, or at its split. Peers of at least the median weight are exempt from the limit on their load, because in a
young network one slot exceeds the mean. The test of space applies only if most holders pass it, or a nearly full network would stop balancing.

The next run of 70 peers also had new congestion control and a choice of relays by uplink, so its gain is not this change's alone. It was valid, with no failed write, a preload of 30 s, and
scans of 0.78 s at the median and 5.7 s at p99. Slow peers measured 4.8 to 5.2 Mbit/s, and used half of it. The slowest 1% of the scans spent 4.6 of their 6.6 s opening connections.

## Too many spares, on too few peers

The causes were [found later](background-work.md).

In that run a slot had 1.6 spares, so copies were 626 MB for 401 MB of writes. Half of the peers had at most 14 spares, and over a third had 74 to 124. About 1,000 of its 1,245 epochs neither
moved a slot nor split a range.

**Wrong guess.** A former holder is not sent later descriptors, so it skips epochs, takes that for an absence and offers its copy. With that offer limited to members, a slot still had 1.5 spares, and a scenario
passed with and without the change, so it was not kept. The next suspect, not tested: every former holder offers its copy in the first 20 T after its start, which covers the preload, and splits inherit those spares
until the budget evicts them, one epoch at a time.

That second run had the same use of the links, but twice the latency, and was invalid because its repair backlog grew. The machine's load average was 280, so the CPU is the likely cause.
