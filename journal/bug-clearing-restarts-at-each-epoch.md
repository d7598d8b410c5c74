# Clearing a key started again at each epoch

**Found by** a developer (a model), with seed 9100804 of the simulator at a92d2a4.

**How it showed.** An operator cleared over 200 unavailable keys while peers were silent. One request had not ended after 8 timeouts,
and had confirmed the loss of its key at 7 epochs.

**Cause.** The confirmation lists the fragments, and then has observers check the peers that did not answer. It started again if the epoch had
ended meanwhile. The listing took 2 s and the checks 5 to 9 s, and an epoch ended in each such period. `close-loss` uses the same function.

**Fix.** Only the listing must be from one epoch, because a handoff to a new holder could hide a fragment from it. A later epoch only
copies fragments that it has counted. So a change during the checks causes one repetition, and then no more.

**Cost.** None.

**Test.** `peer_checks::key_is_cleared_although_an_epoch_ends_during_each_check_of_a_silent_peer` ends with `RequestHang` without the fix.
