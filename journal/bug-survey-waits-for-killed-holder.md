# A survey waited 3 s for a holder that it knew to be dead

**Found by** the scenario `one_failed_call_does_not_replace_a_holder_although_the_return_grace_is_zero`, with some seeds, after which its clock had been started later.

**Cause.** A poll decided at its start which holders to wait for. If one was killed before its answer arrived, the poll waited a whole failure timeout, although other calls to it had failed long before.

**Fix.** A poll checks its suspects again every T/6.

**Wrong guess.** I first woke the leader again when a suspicion was confirmed. That changed nothing, because the leader was still in its survey.

**Tests.** `holder_that_is_killed_during_a_survey_and_a_put_is_replaced_at_once` was an expected failure with a pinned seed. It now delays that answer itself, and took 3.2 s without the fix.

`followers_keep_reporting_a_failure_to_a_leader_whose_survey_does_not_arrive` has its first deadline again: further evidence used to restart a follower's reminders, and no longer does.
The scenario of one failed call still times the replacement from the first call to the killed holder. In an idle simulated network that call came up to 2.9 s after the kill, and it asserts that bound too.
