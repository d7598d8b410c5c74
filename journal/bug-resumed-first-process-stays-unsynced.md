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

A process that has run Sync could have been copied, so it no longer ignores a first answer. And a descriptor is evidence too: if it names
another process as synced in a later entry than the running one's, that process ran on a copy. Either way the peer restarts its node with flagged regions.

I did not give such a holder the role `Restored` without a flag. It would then vote beside a copy that still runs, without the check for duplicates.

The script then passed 36 of 36 runs. The cost is one needless catch-up for an erased peer whose clock is behind its predecessor's, and whose Sync ends before a witness has answered.

Tests: the one above, again without retries, and `only_a_sync_after_that_of_the_running_process_reveals_a_copy`.
