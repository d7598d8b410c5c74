# Slots moved for ever on slow disks

**Found by** an independent tester (a model). After a bulk load on 40 peers with syncs of 0.4 s, I counted 11 to 16 reconfigurations a second
for as long as the run lasted, with every slot degraded. With small storage limits, garbage outran its collection.

**Cause.** A peer counted as slow if a commit took 1 s including its queue, so the receiver of a copy did. A slow peer reported no space, so it
passed its slots on, and took neither slots nor spares. If all were slow, a load could not leave its first holders.

**Fix.**

- A peer divides its wait by the syncs that ran meanwhile, and reports its real space beside the flag.
- A slot leaves a slow disk only while clients write its range, and only for a disk that is 4 times as fast in overlapping measurements
  (`MeasureSync`). Every other move measures its candidate too, because an idle peer does not know that its disk is slow.
- Balancing never goes from a fast disk to a slow one, and a slow range is balanced only while it is written.
- Failed puts filled the first holders with 600 MB of garbage in 90 s at 3 s a sync, because only committed writes were in the backlog.
  The queue of a slow disk now counts too, and a failed put uses up its peer's allowance. The peak was then 170 MB.
- A request for admission granted everything if the holders needed over 1 s. It now waits for them until the put's timeout.

**Failed attempts.**

- Slow slots moved one at a time, each after the repair of the last. With 7 slow holders at 3 s, one slot moved in 90 s.
- One fast probe cleared the flag. A probe that joins a running commit can be far too low, and each cleared flag attracted slots.
- Moves to unmeasured idle peers gave a range slow holders about as fast as it lost them.

**What remained.** With small storage limits, slots [kept moving for another reason](bug-endless-moves-among-full-peers.md).
With a third of the peers slow, balancing among the fast ones also trails off for over 3 minutes.

**Cost.** A new request, and one more commit for each move. Old releases refuse it, so no slot moves to or from them for its speed.
A cold range on slow disks is not balanced.

**Tests.** `load_spreads_and_then_no_slot_enters_or_leaves_a_slow_disk` failed without the fix, and `no_slot_moves_when_all_disks_are_slow_at_once` was
expected to fail. `written_range_leaves_slow_disks_but_an_idle_one_stays` and `bulk_write_waits_for_the_grants_of_slow_holders` are new too.
