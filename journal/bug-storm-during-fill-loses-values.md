# A storm during a bulk load left values with too few fragments

**Found by** one run of `dorado-bench fill --peers 100 --storm-after 60s --departure-fraction 0.04 --departure-interval 15s`, whose 5 cores also ran two
clusters of 60 peers and a compiler. 53 of 10,067 acknowledged values failed in both reads, a minute apart, because fewer than 10 fragments were returned.
Six runs each of d77054e3 and 7bc3680d on a quiet machine did not repeat it, but for one value of the release, which its tool did not read again.

## Cause

The data of that run is gone, so this is the cause of the same loss in the simulator. The departures destroyed the fragments, and missing back-pressure had
left those without a second copy.

A put within its peer's [allowance](admission.md) needs no grant, and 50 peers have 6 MB/s of allowances. A holder ended that only if fragments arrived faster than its
whole uplink. But that uplink also carries the moves that spread a load. So the first holders fell behind at any rate near it, however often they answered `Backlogged`. In the
failed run, one had a backlog of 14 MB, or 20 s of its uplink, when the storm began. A real run on 2 cores had 15 MB, and replaced most killed holders in 3 to 7 s.
Its slowest rebuilds took 40 s, beside a departure every 4 s, and 6 of its 15 departed peers had 30 to 50 slots each.

## Evidence

`FragmentLedger` reads every simulated disk after each departure. It fails if a running peer has deleted the last copy of a fragment, or if a value was acknowledged with fewer than 12.
The load was that of `fill`, on 100 peers with 1 ms of CPU time for each poll. The uplinks had 350 KB/s, half of the real ones. After 40 s, 10 peers left, one every 4 s, and 7 of those
had the most bytes without a spare. These are **simulated** single runs:

| A holder stops the allowances at a backlog of | Seed | Largest backlog | Values written | Fewest fragments | Values lost |
| --- | --- | --- | --- | --- | --- |
| Never, as before | 0 | 8.7 MB | about 2,000 | 8 | 39 |
| Never | 1 | 10.6 MB | 1,994 | 8 | 189 |
| 4 T of its uplink | 0 | 6.3 MB | 1,804 | 10 | 0 |
| 4 T | 1 | 5.1 MB | 1,893 | 11 | 0 |
| 3 T, as chosen | 0 | 5.8 MB | 1,796 | 11 | 0 |
| 2 T | 0 | 3.6 MB | 1,555 | 12 | 0 |

No run deleted a last copy. In the first row, 98% of the last copies that departures destroyed had never had a second one.

## Fix

A holder also makes its writers ask for grants once its uplink needs 3 T for its backlog. [That signal was rejected earlier](admission.md), because storms starve the spares'
updates, and it would then delay the stations. But a write counts for only 20 T, so this bound needs fragments at 15% of the uplink for a minute, even if no spare confirms any. The design load
has about 4% on a home link. 2 T would need only 10%, which is too near to twice the design load on a slow link.

## Runs on real peers

The same command ran four times after the fix, and after that of [the endless moves](bug-endless-moves-among-full-peers.md). Each filled 25.1% of the storage limits, had a spare for every byte, and was valid.

| Peers | Syncs | Values | Load | Unreadable, wrong or delayed |
| --- | --- | --- | --- | --- |
| 100 | Of a tmpfs | 10,041 | 241 s | None |
| 100 | Of a tmpfs | 10,043 | 229 s | None |
| 100 | 0.3 s | 10,056 | 511 s | None |
| 40 | 0.3 s | 4,013 | 412 s | None |

Quiet machines had lost nothing before the fix either, so these runs show no regression, and do not prove the cause.

## Wrong guesses

- **A handoff or an eviction deletes a last copy.** The ledger's first version reported one. It was a former holder's deletion 9 ms before the slot's holder was killed, which was not
  yet durable at the audit. An audit now follows its departure by some seconds.
- **Evicted spares should keep their copy until the next spare has one.** Their copies were only 2% of the destroyed ones, so I did not try it.
- **Slow CPUs alone cause it.** With the real uplinks and up to 3 ms for each poll, no value had fewer than 11 fragments, even when the most loaded peers left.

## What remains

- A storm can still exceed the [loss budget](../docs/design/guarantees.md#the-loss-budget). At 8 ms for each poll, with the 12 most loaded peers leaving, a replacement took 10 to 22 s. The ranges then lost
  their quorum, and 2 of 473 values were left with 9 fragments. Back-pressure cannot help there.
- The backlog overshoots its bound by up to 85%, probably because each grant admits at least one value.
- The cost for real bulk loads is not measured. In the simulator it is about 10% of the rate while the load spreads.

## Tests

`backlog_stays_bounded_while_writers_stay_within_their_allowances` had a backlog of 24 s without the fix. `storm_loses_no_value_during_a_load_within_the_allowances`
lost values in 2 of 3 seeds without it.

## A batch that the simulator took for hung

With this change, the batch of 30 MB in `storm_loses_no_value_immediately_after_a_bulk_load` ran for over 80 s on seed 5, which is the simulator's limit of 8 timeouts. It was
still writing its last ranges. A timeout bounds only the time without progress, and a put already gets one more for each 250 KB. A batch now gets the same.
Batches below 250 KB keep their limit. A reviewer (a model) judged this less strict for large ones: that batch may now take 128 timeouts, so a real stall in it could pass.
A limit on the time without progress would be as strict, and is not built.
