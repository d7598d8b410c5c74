# A peer at its connection limit stayed at the lowest uplink estimate

**Found by** an independent tester (a model). 35 peers on `field` links with `--max-connections 32` restarted, and two then had 512 kbit/s for 15 s.

**How it showed.** In 3 of 3 runs their estimate stayed at 32,000 B/s for 30 s or more after the links had recovered, and for 4 of the 6 peers until the run ended. Their scans were incomplete.
d77054e3 and the default limit each passed one run.

**Cause.** Handshakes are charged to the upload limiter without waiting, and such a peer keeps dialling. At that rate they kept the limiter in debt, so a probe sent 0.3 to 9 KB instead of 12 KB.
The estimator took that for a busy CPU, and discarded the probe. The debt is inferred from the code and from the effect of the fix; no log shows it.

**Fix.** A probe that starts with a debt of over 12 KiB, and meets no queue, raises the estimate like a complete one. A queue still lowers it.
Forgiving the debt was not built, because the peer could then exceed `--upload-limit`.

**Result.** 2 of 3 runs pass. In the third, one status still had the lowest estimate over 30 s after the recovery, which is not traced, so the README keeps a row.
No tester has tried this change.

**Test.** `debt_of_the_limiter_keeps_only_a_queued_link_at_the_lowest_estimate`
