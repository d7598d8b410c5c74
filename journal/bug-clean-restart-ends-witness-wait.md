# A clean restart ended the wait of a snapshot from before the upgrade

**Found by** a developer (a model), by reading, and shown in the simulator.

**How it showed.** 11 snapshots without witness records waited for 6 stopped peers. After a clean restart of each, the wait had ended.

**Cause.** A stopping peer saved its witnesses. During that wait those were only the live neighbours, so the next process missed none.

**Fix.** A peer that started without a witness record writes none until its wait has ended.

**Cost.** It also saves no positions of other peers in that time, as after a crash.

**Test.** `snapshots_without_saved_witnesses_still_wait_after_a_clean_restart` failed without the fix.
