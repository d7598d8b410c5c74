# An answer in flight kept reads going to a paused holder

**Found by** `reads_avoid_silent_holders_before_they_are_suspected`, which failed on 1 of 100 seeds. No answer was wrong.

**Cause.** Reads avoid a holder that one read has waited for in vain, unless it has answered another call since that read
began. An answer that was sent just before the pause arrives after that. Later reads then took the holder as their spare,
so none waited for it again.

**Fix.** Only an answer in the second half of the read counts, since a read takes at least a round trip. The cost is that a
slow holder is avoided slightly more often.

**Test.** That scenario, unchanged, and `answer_that_was_in_flight_does_not_excuse_an_overdue_peer`.
