# Storms and churn outrun repair

Spares fixed this, and [admission](admission.md) later fixed the two cases that are open below.

**Found by** the storm lab and the repair model, whose figures are in [the results](earlier-results.md#storm-lab). An
independent tester (a model) showed the worst case on real peers: a storm that hits the first 14 holders just after a bulk
load, at five times the design rate.

**Cause.** A range is lost once 5 of its holders leave within the time of one repair. That time follows from the uplinks,
so among 400,000 ranges it happens to a few. A bulk load arrives at the rate of the first holders' downlinks and leaves at
the rate of their uplinks, which then have to carry every repair too.

**A wrong guess.** Three bugs lost or stalled ranges during replacements, and I expected real peers to lose nothing
once those were fixed. These are the unreadable ranges, of about 1,300, before and after:

| Departures | Commit | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- | --- |
| Killed | `3119c58` | 8 | 0 | 0 |
| Killed | `cad6e0e` | 1 | 0 | 8 |
| Silent | `3119c58` | 51 | 2 | 6 |
| Silent | `cad6e0e` | 3 | 2 | 13 |

Each commit ran `storm-lab prepare --peers 200 --aging-timeout 3m` once, and then the two alternated with `storm-lab run`.
The builds had no LTO, and the data was on tmpfs. The two kinds of departure ran side by side, on 12 of a quiet machine's 32
cores. For silent ones, the lab was built with `silent_departures: true` and without `deletes_data`. The failure timeout was
not compressed with the lab's time, so those figures are pessimistic. All 12 runs were valid, with no wrong reply.

The seeds differ by more than the commits, so this shows no gain. Each lost range whose kill times I read had lost at least
5 holders, such as at 99, 108, 111, 113 and 114 s. The backlog needs about 30 s to return to its calm level. I did not trace
single fragments.

**Spare copies.** Commit `94a4168` ports a second copy of each slot from `6bc2353`, and the next commit reverted it. The port
changes no stored format: a spare is encoded as an earlier holder that is listed twice. An earlier state of it ran the same lab,
alternating with `cad6e0e`, after new preparations:

| Departures | Spares | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- | --- |
| Killed | No | 0 | 3 | 1 |
| Killed | Yes | 0 | 0 | 0 |
| Silent | No | 2 | 19 | 2 |
| Silent | Yes | 0 | 0 | 0 |

All runs were valid. Spares cost about 40% more CPU, and 0.3 instead of 0.1 Mbit/s of control traffic per peer. Their three model
checks pass.

**Finishing the port.** It was withdrawn because 13 of 253 scenarios failed, recovery ignored spares, and nothing had run with mixed
releases. It is now in effect:

- `declare-lost` [would have discarded what spares keep](bug-declaration-discards-spares.md), and a reappointed spare
  [dropped fragments](bug-reappointed-spare-drops-fragments.md). Both are fixed.
- 30 real peers of `3119c58` were upgraded one at a time under load, with 1 to 4 holders killed after every fourth. The checker found
  no violation in 293,208 acknowledged writes, 9,176 gets and 2,298 scans. That was one run of a debug build, and a
  second, with paused holders, had none either. Spares appeared as the leaders were
  upgraded, and at the end there were 115 for 112 slots.
- `values_survive_five_holders_that_are_killed_at_once_and_then_four_more` shows the fix on 28 real peers. After the same first
  step, a script read 0 of 40 values with `3119c58`, and all 40 with spares.
- Of the 20 scenarios that failed with some seed, none showed a fault of spares. Most need a holder without fragments, or a former holder
  that leaves, and now run without spares. Others raced with the epoch of an appointment. One looked like a loss after 5 failures, and
  I suspected the predecessor's mark. It had 6 failures: a killed peer still had its slot, within the learned return grace.
- A review by reading changed two rules. A predecessor could be listed as the spare of another slot, whose holder would overwrite the entries that
  Sync may need. A delisted spare deleted its fragment while the holder had the only copy of another one.
  `predecessor_becomes_a_spare_only_of_its_own_slot` and `former_holder_keeps_its_fragment_while_the_receiver_has_the_only_copy_of_another` fail without them.
- The repair model has the spares of `6bc2353`, and counts lost quorums. It keeps the return grace, as the peer does.
  `storm_at_the_design_rate_leaves_every_range_readable` lost 5 ranges in 30 storms among 300 peers, and now loses none.

**A failed attempt for the bulk load.** Spares do not help there: all 14 are listed, but each copy needs 30 s of an uplink that repair takes
first. A copy protects a fragment for a tenth of a rebuild's bytes, so I gave the copies of a degraded range a repair class. That made it worse.
These are the values lost, of 300, in the scenario below:

| Class of the copies | Seed 0 | Seed 1 | Seed 2 |
| --- | --- | --- | --- |
| Rebalance, as kept | 197 | 169 | 217 |
| 2 fragments missing | 205 | 197 | 225 |
| 3 missing | 221 | 202 | 227 |
| 4 missing | 235 | 224 | 255 |
| Rebalance, 2 batches in flight instead of 12 | 207 | 166 | 165 |
| 4 missing, 2 batches in flight | 202 | 183 | 175 |

I guessed that the copies fail because each epoch cancels the batches in flight, which take 8 s on that uplink. The last two rows, from a
later commit, show that this is not the main cause. A fix probably has to admit a load no faster than its holders can send it on.

**Tests**, expected to fail:

- `storm_at_the_design_rate_leaves_every_range_readable_without_room_for_spares`.
- `storm_loses_no_value_immediately_after_a_bulk_load`. Its first draft killed a peer every 4 s, and lost values after the
  load had spread too, so it did not show this cause. At 16 s it lost nothing in either case. It uses 9 s, and
  `storm_loses_no_value_once_a_bulk_load_has_spread` is its control.
