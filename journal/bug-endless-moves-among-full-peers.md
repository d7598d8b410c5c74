# Slots moved without end among nearly full peers

**Found by** a run on slow disks with small storage limits, and by simulator seed 41000876 at d77054e3, which an independent tester (a model) had drawn.
[Its trace](seed-campaign-during-the-fixes-of-losses.md) showed 15 ranges leaving a peer at once, and 15 entering it 2 s later.

## Cause

I loaded 40 real peers with limits of 40 MB and syncs of 0.3 s, in bulk. At 80% of the slot limit the first peers were full, and from then on no put was acknowledged.
Four defects formed one loop:

1. **Every leader saw the same full holder.** It lacked one slot's space, and lost dozens of slots.
2. **Every leader saw the same free space.** A move was reserved in the candidate's load only, in a window of T that could end a moment later.
   A new slot shows its size only after Paxos and Sync, which take longer than that on a slow disk.
3. **The copies that moves left behind made their peers full.** The free space was that of the disk, with its garbage and the fragments that await their handoff.
4. **Collection was slower than the moves.** It relocated 1/512 of the storage limit for each commit.

| 40 real peers, one run each | Values in 200 s | Disk use for 0.9 GB of fragments | Descriptors a second, 40 to 90 s after the load |
| --- | --- | --- | --- |
| Before | 3,154, and none after 150 s | 1,444 MB and rising | 10 to 12 |
| With the first four fixes below | 3,385, still rising | 1,046 MB | 0 to 0.2 |

## Fix

- Both peers reserve a move for its range, until their regions show it. The leader checks the move again with the loads from before its reservation, and cancels it if it is no longer useful.
  A holder counts only departures, and a candidate only arrivals, so a move that is cancelled later justifies no other.
- Fullness counts the space that is about to be freed. Capacity does not. Garbage counts only while the store's maintenance makes progress, and a handoff only while its bytes keep changing.
- A candidate must stay able to keep its largest slot, and the value that it has last refused.
- Up to 16 steps of a collection share a commit. An earlier attempt was reverted because it read the clock, and had no test.
- A written range leaves a peer that is nearly full before that refuses a put. A full holder now loses only one slot at a time, which a bulk load refills in seconds.
- Spares leave 4% of the capacity for garbage. In a second run, 26 peers had 17 MB of spares each, and refused puts at 89% of their slot limit.

So the moves of all leaders are as good as sequential. `rebalancing.rs` states the order that each one lowers.

| Option | Verdict |
| --- | --- |
| Deduct a reservation from all free space | [Dropped earlier](seed-campaigns.md), because it delayed repair. It now moves to the repair reserve instead. |
| Evict spares whenever the disk refuses a client | Not built. The peer would then have room for them again, which is another loop. |
| Judge fullness by the slot limit alone | Not built. Archives, quarantined files and long keys take space that no estimate counts. |

**Not covered by the argument.** Replacements, merges and hot slots reserve nothing. A holder that does not answer within T/3 counts with the load of its last survey.

**Single moves can still come late.** A search probes 4 random peers, and an idle range searches rarely. In 2 of 20 seeds of the scenario, one range mixed its holders over 2 minutes after the load.
An idle range no longer tries that. Other moves can be found as late, so the scenario, which first allowed none, now allows 4 of about 900 slots.

**Cost.** One more probe for each move, in parallel with the other. Three numbers in each report of a load. Spares have a twelfth less room in a full network.

**Tests.** `bulk_load_on_slow_disks_fills_small_peers_and_its_moves_end` stalled at 14% of the storage limits before, and now reaches 22%.
`collection_in_a_small_store_relocates_many_fragments_for_each_sync` had 450 syncs for 840 fragments. Seed 41000876 has other schedules by now, so it was no test of the fix.
