# With exactly 7 zones, empty ranges never merged

An independent tester (a model) found it on real processes. After peers of three zones had failed together, 8 to 12 of 13 empty
ranges remained.

**Cause.** The replacements gave the same slot different zones in adjacent ranges. Each zone had its 2 slots, so the alignment could
make no single move between zones. Its repeated requests also kept the other range from moving any slot.

**Fix.** An alignment may exchange the zones of two slots in one epoch, and it probes a spare peer in each zone. A range whose
alignment is impossible waits 20 T before it asks again.

A temporary third slot in a zone would have been simpler, but breaks the promise of `--zone`. So an exchange needs a spare peer in
both zones.

**Cost.** During an exchange, 12 holders are synced instead of 13.

**Test.** The scenario `ranges_merge_although_their_slots_have_different_zones` timed out before the fix. It also checks the zone
limit in every descriptor of the merges.

## Without a spare peer

A developer (a model) noted that ranges still stayed separate if the slots of a zone with only 2 peers differed. The same held in any
network of exactly 14 peers, because a holder could change its slot only by way of a spare.

**Fix.** If no other step is possible, two holders swap their slots in one epoch. Holders of every wire version already handle a
change of their slot, because they can miss the epoch in which they had none.

**A first version was unsafe.** Each of the two was the only predecessor of the other's slot. The loss of one and of 4 others then left
Sync with 8 sources, and the range waited for an operator. Each is now also listed as the newest predecessor of its own new slot.

**Cost.** During a swap, 12 holders are synced. No format changed.

**Tests.** `ranges_whose_slots_have_different_zones_merge_without_spare_peers` failed before the fix.
`range_survives_five_losses_during_a_swap_of_slots` failed with the first version, on 4 of 4 seeds.
