# Peers that resumed after their copies had run never caught up

`peers_in_their_first_process_catch_up_after_copies_have_run_in_their_place` suspends 6 of 14 new peers, runs copies of them, and then resumes
the originals. It failed once with "6 not synced". I guessed that the peers were still catching up, and made the test retry its puts. That was
wrong: it failed again in CI, and the range had stopped for good.

A script that suspends the peers within a second of their start showed it in 13 of 37 runs, and in 11 of 15 with d77054e3. The originals never
flagged their regions. The descriptor named their copies as synced, so they did not stand in either, and 8 voters are no quorum.

## Causes

- A process with a new disk took the first answer of each witness for the position of an erased predecessor, and ignored it. A process that is
  suspended before those answers then ignores its copy. Letting the copies run 4 s longer did not help (8 of 20), so the witnesses did have their positions.
- A copy may also stop before it has shown a position. Then no witness can reveal it.

## Fix

A descriptor is now evidence too: if it names another process as synced in a later entry than the running one's, that process ran on a copy.
The peer then restarts its node with flagged regions.

I did not give such a holder the role `Restored` without a flag. It would then vote beside a copy that still runs, without the check for duplicates.

## What failed

I also let a process that had run Sync believe a witness's first answer. A salvaged peer whose clock was behind its predecessor's then restarted as restored,
on 5 of 20 seeds of `lone_holder_with_read_errors_at_the_start_is_salvaged_before_the_timeout`. Requiring a later lineage did not help, because such a
predecessor has one. I removed that rule. So a peer that is suspended before its witnesses' first answers still stands in, if no descriptor has recorded its copy's Sync.

With the descriptor's evidence alone, the script passed 30 of 30 runs.

Tests: the one above, again without retries, and `only_a_sync_after_that_of_the_running_process_reveals_a_copy`.

## A copy that ran only briefly

An independent tester (a model) pointed at the remaining case. The original then stood in, although its copy may have acknowledged writes. A copy must enter a slot
before it acknowledges anything, so the descriptor that names it is evidence enough, for that range. The original flags that one region, which needs no restart and no
check for duplicates: as a stand-in it had voted too. The flag is saved, because the next epoch names the original again, before its Sync.

I considered a part of the lineage id that copies share, so that a first answer could be believed. It would miss a copy that has told no witness.

A copy that enters a slot and then exits now costs its original a Sync of that range. At most 8 holders can be flagged so, because each decision needs 6 others.

Test: `process_whose_slot_a_copy_has_entered_does_not_stand_in`.
