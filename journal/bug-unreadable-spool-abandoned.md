# One read error at a start abandoned every spooled upload

**Found by** an independent tester (a model), with one injected `EIO`. 0 of 20 readings were stored, and `doctor` was silent.

**Cause.** The spool was renamed after any error, and nothing read that file again. If the rename failed too, the first flush replaced the file.

**Fix.** The read is tried twice. After that the rename is a precondition of every flush, and never takes an existing name. Each renamed file, also one
from an earlier release, is read until that succeeds, replayed as a spool of its own, and removed. `doctor` warns meanwhile.

**Rejected.** Copying the entries to the new spool leaves them in two files after a crash, and the old copy lacks the later attempts that protect a delete.
Waiting for the read before serving would stop all uploads on a bad sector.

**Cost.** Until it is replayed, the renamed file is in addition to the spool's limit.

**Test.** `spool_that_was_unreadable_at_a_start_is_replayed_once_it_is_readable`.
