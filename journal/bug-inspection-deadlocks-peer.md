# A peer with several threads deadlocked under an import

**Found by** an independent tester (a model), half an hour after [the fix for read errors](bug-read-error-counts-as-loss.md) had introduced it.
With `--threads 2`, one import beside puts hung 7 of 14 peers within 15 s. No release has it.

**Cause.** `handle_inspect` held the read lock of the regions' state, and asked whether the store had failed, which takes that lock again. A
second read waits behind a writer that waits for the first.

**Fix.** It releases the lock first. The simulator and the default of one thread can never show such a deadlock, so a debug build now
panics at any second read by one thread (`state_lock.rs`). Recursive reads were rejected, because they can starve the writers.

**Cost.** None.

**Test.** With that check and without the fix, all 22 scenarios of `guarded_writes` failed.
