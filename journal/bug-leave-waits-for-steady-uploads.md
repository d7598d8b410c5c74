# `leave` never started beside steady uploads

**Found by** an independent tester (a model), with 5 RapidFire consoles and a round trip of 300 ms.

**Cause.** Its start and its finish required an empty spool, and one upload was always in its first attempt.

**Fix.** Each waits up to 2 s for the uploads that the spool has at its request. The finish then closes the listener, waits for the rest, and opens it again if that fails. That also keeps
uploads out of the spool of a process that is about to exit. Closing it first would drop the readings of an outage, for as long as `leave` waits.

**Test.** `leave_waits_only_for_the_uploads_that_the_spool_has_at_its_request`. `peer_that_has_finished_its_leave_spools_no_upload` covers the closure.
