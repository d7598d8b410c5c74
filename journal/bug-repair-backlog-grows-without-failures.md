# "The repair backlog is growing" without a failure, and clusters that did not settle

**Found by** the main job: runs of `field` at twice the load were invalid, one run had 728 epochs in 45 s, and clusters often had not settled 30 s after their preload.
The earlier guess was that moves are not reserved in the free space. That was [a real defect](bug-endless-moves-among-full-peers.md), but these runs have no storage limit.

## Measurement

I ran `main-job --peers 56 --profile large --duration 45s -- --range-size 4MB` on loopback, without kills, and sorted the leaders' debug logs by reason. Each figure is from one run.

**The backlog is moves.** Repair sent about 1 MB in each run, against 250 MB for spares and moves. A new holder counts the fragments that it is copying as missing, although the outgoing one has them all.

**The epochs follow from the range size.** The load more than doubles the data, so 49 ranges became 112. With uplinks of 20 Mbit/s, its 298 epochs were 60 splits, 177 moves and 61 records of a Sync.
166 of those moves mixed the holders of a split's parts. That is about 5 epochs for each split, or one for each 6 writes. The default range size is 16 times as large.

## Causes and fixes

**Mixing went on while the uplinks were full.** Its copies have the lowest class, so they waited, and more began with each split. Now both peers of such a move must have an idle uplink.

| Uplinks of 4.5 Mbit/s, about 80% used | Mixing moves during the load | Peaks of missing fragments, over time | Verdict |
| --- | --- | --- | --- |
| Before | 68 | 13, 61, 240, 254, 206 | Growing |
| After | 13 | 41, 140, 89, 28, 7 | Not growing |

Moves for the load still run on full uplinks, because they are what relieves those. The postponed mixing follows the load: 78 moves instead of 51.

**A preload was partitioned by hash.** Admission divides a batch into single values, so the holders did not recognize a bulk load. One false append point cost 66 epochs to spread, and
its partitions were still merging 100 s later. A request for admission now says that it is for a batch.

| Uplinks of 20 Mbit/s | Epochs of partitions, after the preload and after the load | Settled after the preload |
| --- | --- | --- |
| Before | About 100, and 48 | Not in 30 s |
| After | None | In 17 s, of which 9 are the idle period |

## What remains

The rule of validity is unchanged, and still counts moves. So a run can be invalid if a burst of moves fills its last third. I did not rerun `field`, which needs 25 cores.
The overload of `large` at 1.5 times the load on 1,000 peers is not this: it saturated the CPUs.

**Tests.** `mixing_waits_for_idle_uplinks_and_ends_in_an_idle_range` and `sorted_bulk_load_is_not_partitioned_although_grants_divide_its_batches`.
