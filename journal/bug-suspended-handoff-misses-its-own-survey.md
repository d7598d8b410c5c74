# A suspended handoff kept fragments for 20 minutes

**Found by** the simulator's seed 53000737 at 85601667: a spare that had been the holder kept the fragment of an overwritten value. It sent no offer for the last 100 failure timeouts that I traced.
No data was at risk, only space.

**Cause.** A handoff deletes nothing while its survey shows an unhealthy range, and either no report of the receiver or fragments of another slot there. It is then suspended until
an observation differs from the one before that pass, or for 400 T. But the pass had its own survey, and the observations had no health. So one lost report, or writes in flight, could block the pass although
nothing differed afterwards. I found that by reading, and did not see which of the two the seed had.

**Fix.** The suspension compares with the reports that the pass has used, and with their health.

**Test.** `handoff_resumes_although_only_its_own_surveys_have_missed_the_receiver` failed without it.
