# With exactly 7 zones, empty ranges never merged

An independent tester (a model) found it on real processes. After peers of three zones had failed together, 8 to 12 of 13 empty
ranges remained.

**Cause.** The replacements gave the same slot different zones in adjacent ranges. Each zone had its 2 slots, so the alignment could
make no single move between zones. Its repeated requests also kept the other range from moving any slot.

**Fix.** An alignment may exchange the zones of two slots in one epoch, and it probes a spare peer in each zone. A range whose
alignment is impossible waits 20 T before it asks again.

A temporary third slot in a zone would have been simpler, but breaks the promise of `--zone`. So an exchange needs a spare peer in
both zones, and ranges stay separate if the slots of a zone with only 2 peers differ.

**Cost.** During an exchange, 12 holders are synced instead of 13.

**Test.** The scenario `ranges_merge_although_their_slots_have_different_zones` timed out before the fix. It also checks the zone
limit in every descriptor of the merges.
