# After a salvage, `leave` ended without a handoff

An independent tester (a model) found it on real processes. A peer with a flipped bit in its log started without a network. `leave`
printed "has handed off everything" and exited with 0, although the store still had all its other fragments.

**Cause.** A salvage that loses a batch deletes every region and keeps the rows. A leave ends once `region_count` is 0.

**Fix.** Rows outside every region count as one region, from the opening of the store until they all have a descriptor again.
A peer that has them and knows no other peer fails its leave after 15 s, as one with a slot does.

**Cost.** The search for such rows also runs once before the peer serves.

**Test.** The scenario `rows_whose_region_a_salvage_has_lost_count_as_data_to_hand_off` found a `region_count` of 0 before the fix.
