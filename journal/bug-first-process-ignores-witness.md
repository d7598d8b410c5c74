# A peer in its first process ignored the witness that showed it outdated

**Found by** an independent tester (a model).

**How it showed.** Six peers were suspended, copies of their directories ran and took writes, and the originals resumed. None was
flagged, and the range refused puts although 8 holders were intact.

**Cause.** A new store takes a position of an unknown process for that of an erased predecessor, unless the witness had already
answered this process. Commit 35ea9291 moved the wait into the core, and dropped the only insertion into the set of those witnesses.
The compiler did not warn, because the set was still read. No test had a suspended original, as the simulator runs one process per peer.

**Fix.** An answer is recorded again. That also stops a holder from asking the same peers before each of its ranges.

**Test.** `restores::peers_in_their_first_process_catch_up_after_copies_have_run_in_their_place`, on real processes.
