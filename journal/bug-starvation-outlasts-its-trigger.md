# A lack of CPU time replaced live holders, and outlasted its trigger

**Found by** an independent tester (a model). 60 loaded peers shared one core with busy loops, and 500 more loops took it for a minute, beside 100 clients.

**Cause.** Surveys dropped every answer after 3 s, and then released their permits, so that the next survey added to the queue. Holders that were only
late were replaced as silent. The probe of a spare had 1 s, so the slot was often rebuilt instead. Repair's own surveys had no limit at all.

**Fix.** A peer's [own lag and the late answers of others](slowness-and-failure.md) extend its timeouts. A late answer ends a holder's silence.
A survey keeps its permit until it has a quorum, and the surveys of all other jobs share 8 permits.

**Measured**, once each, with 300 lasting loops. With the tester's 120, the old release did not collapse on my faster core.

| | Before | After |
| --- | --- | --- |
| Degraded slots at the end of the trigger | 1,796 of 1,923 | 14 of 2,072 |
| Degraded slots 70 s later | 1,952, of which 1,629 unreadable | 0, since 13 s after it |

One slot changed its holder as the trigger ended. I did not find out whether that was a move for balance.

**Tests.** `killed_holder_is_replaced_although_the_cpus_are_starved` and `starved_cpus_replace_no_live_holder`. Neither was run on the old code in its
present form. A first version of the second passed there, because its starvation was so severe that no Paxos ended either. The first version of the
other had an unbounded load, and failed before and after the fix. `holders_whose_answers_are_late_keep_their_slots` did fail without the fix.
