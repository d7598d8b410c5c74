# `leave` reported a complete handoff for a store that was not loaded

**Found by** an independent tester (a model), with real processes.

**How it showed.** A peer started with one corrupt table block, and `leave` ran before its salvage had ended. Both exited with 0 without
sending a byte. With 5 such peers of 14, all 16,000 values were lost once the directories were deleted.

**Cause.** The load stops at the first damaged region, and the peer runs without the remaining ones until the salvage ends. So `region_count` was 0,
which is the only condition of a complete handoff.

**Fix.** An incomplete load counts as one region, as rows without a region do. The leave continues after the salvage, and a stall names the
store's failure. `confirm-move` used the same incomplete load and failed with the damage. It now salvages the store and loads it again.

**Cost.** A salvage that takes longer than `--stall-timeout` cancels the leave.

**Tests.** The scenarios `leave_is_incomplete_while_damage_prevents_the_load_of_the_regions` and `move_of_a_store_with_a_damaged_block_is_confirmed`
failed before the fix.
