# A storm during a bulk load left values with too few fragments

Open, and not traced.

**Found by** one run of `dorado-bench fill --peers 100 --storm-after 60s --departure-fraction 0.04 --departure-interval 15s`, after
[the changes for slow peers](slowness-and-failure.md). Its 5 cores also ran two clusters of 60 peers and a compiler.

**How it showed.** 53 of 10,067 acknowledged values failed in both reads, a minute apart, because fewer than 10 fragments were returned. So this time
it is no timeout. 15 peers were killed in the storm, and 4 more, 15 s apart, just before the reads. No value was absent or wrong.

**Not known.** The previous release was not run under the same conditions. It had one run with 325 unreadable values, and four without any. So the
changes may have caused this, for example through the longer timeouts of lagging peers, or left it as it was. It is also unknown whether the storm or the later
departures took the fragments. The next step is to run both versions alternately on the same overloaded cores. No test shows it.
