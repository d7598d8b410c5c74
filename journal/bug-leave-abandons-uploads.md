# A leave abandoned uploads

**Found by** an independent tester (a model).

**How it showed.** `leave --api` exited with 0 while the spool had the only copy of 10 uploads. Any `leave` did so with uploads that were set aside.

**Cause.** The command read the spool from the data directory, if it knew that, and read no other file.

**Fix.** The peer itself refuses to start or finish a leave: with a 503 while its spool has uploads, and with a 409 while it has some set aside or an
unreadable spool. The command repeats a 503 until its stall timeout.

**Test.** `peer_with_uploads_beside_its_spool_refuses_to_leave` and `refused_uploads_are_stored_once_after_an_outage_and_a_restart`.
