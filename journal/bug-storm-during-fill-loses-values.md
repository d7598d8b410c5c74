# A storm during a bulk load left values with too few fragments

Open, and not traced.

**Found by** one run of `dorado-bench fill --peers 100 --storm-after 60s --departure-fraction 0.04 --departure-interval 15s`, after
[the changes for slow peers](slowness-and-failure.md). Its 5 cores also ran two clusters of 60 peers and a compiler.

**How it showed.** 53 of 10,067 acknowledged values failed in both reads, a minute apart, because fewer than 10 fragments were returned. So this time
it is no timeout. 15 peers were killed in the storm, and 4 more, 15 s apart, just before the reads. No value was absent or wrong.

**Comparison.** The same command then ran six times on each of d77054e3 and 7bc3680d, on 3 or 5 cores of a quiet machine. The new commit had no unreadable
value, and the release had one in one run, which its tool did not read again. The new commit's load took about 10% longer, beside twice the wait for virtual CPUs.

**Not known.** In those runs 60 to 74% of the bytes had a spare when the storm began, and in the failed one 55%. So they neither reproduce the loss nor
exclude a rare regression, for example through the longer timeouts of lagging peers. It is also unknown whether the storm or the later departures took the fragments. No test shows it.
