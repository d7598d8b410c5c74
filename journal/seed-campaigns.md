# What tens of thousands of seeds found

## The problem

Restores, salvage, closed losses and the repair reserve were each tested with a few hundred seeds. Together they failed
50 of seeds 0 to 3,999. A seed costs about 7 core-seconds, so each campaign ran on several hundred cores, with one
process per seed. The failures were sorted by the plan that their seeds draw, which separated the causes before any
trace was read: all but 3 of the 37 with endless traffic had excess damage or restores and no operator, and all 13 others had a full network.

Each fault below has a scenario that failed before its fix, and a mutation in `mutate.py`. The move of complete slots has a unit test instead.

## A value on fewer disks than its receipt

This was the only safety failure, in one seed of about 3,000. A write with a receipt of 14 had 14 fragments on 13 disks. A peer had left slot 11
and entered slot 8 half a second later. It confirmed the handoff of fragment 8, whose sender then deleted it, while it still had the
only fragment 11. The checker was right: with a receipt of 12, two lost disks could then have left 9 fragments.

| Option | Verdict |
| --- | --- |
| The receiver refuses a handoff while it has fragments of other slots | Not built. Two peers that have swapped slots would refuse each other for ever. |
| Never give a slot to a peer that still has fragments of the range | Not built. In a small network that may be the only replacement for a dead holder. |
| The sender keeps its copy until the receiver has no such fragments, or every slot is complete | Chosen. It still sends at once, since its fragment may be the tenth. |

## Maintenance that never fell idle

- **Garbage passes without enough answers** (35 of 4,000 seeds). A pass was skipped only if the range was unreadable and a holder was suspected or
  unrecorded. Restored holders are neither. Skipping every unreadable range would have fixed those, but one key with 9
  fragments would then stop all collection in its range, and it missed the seed in which 11 holders answered and the 3 dead ones were no
  longer suspected. A pass that lacked answers is now repeated only if a survey shows all 14 synced, or other holders or entries than before.
- **A fragment that repair counted but never fetched** (2 of 4,000). A former holder with an unfinished handoff entered another slot, and its old
  fragment made 10. Repair fetches only from the peers that the descriptor names for a slot, so it failed, and was never suspended.
  Both now use the same sources. The fragment becomes useful again once its slot has a holder.

One more suspension lasted too long (1 of 17,700). A holder lacked a version that the others had released, and rightly suspended its repair. The
later entry then arrived, and it still lacked exactly one fragment. A suspension now watches a digest of the missing entries instead of their number.
The digest of all entries would have resumed it after every write.

## Full networks

- **A batch on a slow uplink was always refused** (7 of 4,000). Its 112 requests of 8 KB took 1.8 s, the timeout was 1.5 s, and no request was long
  enough to count as progress. Each holder's reply now counts. The first version counted a success after any number of retries, and a full network
  then kept one batch waiting for 8 timeouts. Only the first reply counts.
- **Descriptors that did not fit restarted the peer** (3 of 4,000). Its new incarnation entered dozens of slots again, and those descriptors
  overflowed the next peers. A larger share for metadata would only move the threshold. The adoption is now undone, and only that range waits. Its old region
  serves nothing meanwhile, because a stand-in that has seen a newer descriptor must not count at the old epoch.
- **One slot could not move** (1 of 4,000). Of 17 peers, the holder had 10 KB free and the 3 outside the range 47 to 58 KB, while 7 others had over 150 KB.
  Moving any slot of such a holder had [already proved costly](repair-progress.md#repair-after-the-reserve-has-run-out). A complete slot now moves only if that
  also evens out the load, and still after the incomplete one.

## A range without any descriptor

After the loss of all 14 holders and a restart of the others, no peer knew the range, so there was nothing to declare.

| Option | Verdict |
| --- | --- |
| Store the directory on disk | Not built. It makes the case rarer, and costs a write for every descriptor that a peer hears of. |
| The operator names the interval | Not built. A typing error would discard live ranges. |
| Declare the gap in the peer's directory | Rejected. That is a cache, so on a new peer the gap includes live ranges. |
| Ask every peer in the gap and in the window around it | Chosen. The search narrows its own copy of the gap, since the directory may evict what it has learned. |

## Where the simulator was wrong

- The storm in a full network destroyed 15% of up to 48 peers within 7 failure timeouts. Five of them can be holders of one
  value (2 of 4,000). It destroys as many as before, and waits for repair after every fourth.
- The real transport counts a moving response as progress of the calls behind it, and the simulated one did not. Scans that
  read ahead on a slow link timed out (3 of 8,800).
- A cooling hot spot was still merging 200 failure timeouts after the last write (2 of 8,800). Restarting the timeout at each new minimum of
  ranges was a wrong guess, because partitions split at each other's bounds before they merge. It now restarts after a merge, at most once per range.
- The hang limit of 8 timeouts also applied to requests of many steps, each of which has its own timeout. Closing a loss with pages of one key took 8.6
  (2 of 17,700), and a batch of 445 deletes across a hot spot more than 8 (1 of 17,700). They now get one more for each key, and for each further range.

The seeds that took minutes were no fault. Of 13 that exceeded 80 s, all have hot phases, with thousands of descriptors. The 6 that were run to their end
passed, in up to 293 s.

## Mutations that seeds no longer catch

`unsynced_holder_answers` and `skip_settled_counter_check` survived seeds 0 to 499. The cause was not traced. A reader now also checks the role
in each answer, and restore detection flags most old disks, either of which may hide them. Each now names a test.

## A merge that undid itself

A leader aligned its own slot away for a merge. The next leader ended the merge and moved the slot back, for ever (seed 1133122 at
a4b5d4a). The cooldown is kept by the peer that ends a merge, so the first leader never had one. It now takes a cooldown whenever it
gives up its own slot, and a cooldown stops only the start of a merge. Only that seed tests this.

## Open

| Commit | Seeds | Ended | Failed |
| --- | --- | --- | --- |
| a4b5d4a | From 1,000,000, in blocks | 21,444 | 4 |
| 1907bf9 | 2,000,000 to 2,019,999 | 18,833 | 0 |
| 5cd7add | 3,000,000 to 3,019,999 | 19,934 | 1 |

None had a wrong answer. Each run was stopped before its slowest seeds had ended. `mutate.py` caught all 55 mutations at the last two commits.

**A batch exceeds the hang limit of 8 timeouts**, in about one seed of 20,000. Each is the first batch of its run: over 500 kB on an uplink of
500 kB/s with a timeout of 500 ms, beside other writes, into the only range, which then splits and spreads.

| Seed | Bytes | Timeouts until it ended, without the limit | Outcome |
| --- | --- | --- | --- |
| 3012487 | 508 kB | 8.8 | Acknowledged, after up to 8 epoch changes |
| 1014226 | 562 kB | 9.8 | Acknowledged, after up to 5 |
| 1022202 | 857 kB | 15.5 | Refused. Its third attempt moved as many chunks as its first. |

A wrong guess: that the limit should count the ranges after the splits. Both earlier seeds still failed. A single put gets one more timeout
for each 250 kB and a batch does not, which would excuse the first two. It would not excuse the third, whose fragments seem to have been sent
twice, so the limit was left as it is. The next step is to find why its holders did not keep the fragments of the first attempt.

**Rebalancing still moved slots** 200 failure timeouts after the faults in seed 1140091 at a4b5d4a. Whether it converges is not known.

**The popular-station scenario fails with `DORADO_SCENARIO_SEED=28`**, one of seeds 0 to 39. The scan is right, but the holders send 316 kB
where they should refer the reader. With one round of warm-up scans, seed 10 failed too, and one holder sent its whole page. A lower upload
limit, twice the scan rate, and forcing all readers onto the same 11 holders each left some seed failing. The second round assumes that holders
go idle while the first one waits for its slowest page. That is a guess: no trace has confirmed it.

**The scenario with a silent zone no longer kills the leader.** With seed 19 the new leader replaced the five holders in other groups than the
scenario needs. Dropping the probes of all spares until every failure was confirmed was tried, and then the zone limit was exceeded in 20 of
60 seeds. That is probably the rule for a fitting peer that does not answer, but it was not traced.

## Slow seeds, and slots that move among the same peers

At cad6e0e, seed 90 passes in 106 s and seed 7000275 in 606 s, on a busy machine. The second fills a network that has many partitions,
and decides about 37,000 descriptors in 620 T. For a while, slots pass back and forth among the same few peers, and then that ends.

The cause is a guess from the code. A move is reserved in the candidate's load but not in its free space. So many ranges can choose the
same peer at once, fill it, and move away again. Nothing bounds that, so it could outlast the check for `EndlessTraffic`. Seeds 5007362 and
5007621, which failed that check on an abandoned branch, pass.

Counting the reservation against the free space was tried on 24 full peers with about 100 ranges, on 4 seeds. The fill took 661 to 714
descriptors instead of 877 to 916, but repair after 3 losses fell idle after 33 to 66 s instead of 33 to 36 s. It was dropped.

## Four failures of liveness

Each of the peer's three faults has a scenario that failed before its fix.

**A full range answered `backlogged` for ever** (seed 104 at 94cb3649, `NoProgress`). A full holder says that its slots are moving
while the network's mean load is under 85% of its own limit. Half of the peers kept no spares and had twice the limit of the others, so the
mean was probably low for them although no peer had space. At b6819204 the same seed was still refused after 2,000 s. My first guess was the slots that move among the same
peers: the trace has 3,500 descriptors in that fill, but they end after 100 failure timeouts.

| Option | Verdict |
| --- | --- |
| Scale the mean by each peer's share of spares | Not built. Only the simulator mixes them, and unreachable peers have the same effect. |
| Let the answer expire after 60 failure timeouts of refusals in which the holder's load has not fallen | Chosen. The scenario blocks the probes of the 14 empty peers. |

**Anti-entropy never fell idle** (seed 60 at 94cb3649, `EndlessTraffic`). After excess deaths a range had 5 synced holders with different
entries, and 5 that could not finish Sync. Its leader had a quorum and started a pass after each survey, but a pass needs 9 synced
holders, so each ran to its timeout. The seed passed at b6819204 only because its trace had changed. The leader now starts none below 9.

**A delete outlived 8 timeouts** (seed 8001161, `RequestHang`). With 3 slow holders the answers of the others expire, and each
doubling of their allowed age counts as progress. A round has few doublings, but other writers preempted the delete, and each attempt began
them again. Each age now counts once for a write's store rounds, and once for its accept rounds.

**The simulated operator was too slow** (seed 7200478 at b6819204, `NoRecovery`). The last error blamed silent peers, but that refusal was right: the
request was not forced. The operator declared the lost ranges one at a time, each after a put and a proposal that waited for silent holders,
and had done 11 when the 200 failure timeouts ended. The limit is unchanged. After half of it, the operator leaves the rest to the declaration of all lost ranges.

## The campaign on bd50a4c8

The goal was 10,000 fresh seeds on the final code. It was missed by far. A seed took 12 to 16 core-seconds even with
[faster compiler flags](simulator-speed.md#compiler-flags-for-a-campaign), so the goal needs about 40 core-hours, and the campaign had a few cores of a busy machine.

| Code | Seeds from | Ended | Failed |
| --- | --- | --- | --- |
| b6819204 | 8,000,000 | 181 | 0 |
| b6819204, with the faster operator | 8,001,000 and 8,010,000 | 342 | 1, the delete above |
| bd50a4c8 | 9,000,000 | 316 | 0 |

None had a wrong answer. The first run was stopped with 12 seeds in progress, and the last with 24, among which slow seeds are likelier. With no failure in 316 seeds, the rate could still be 1%.

The 8 tests of the model check with larger bounds pass at bd50a4c8, in 5 minutes on 3 threads.
