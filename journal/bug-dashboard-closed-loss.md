# The dashboard hid closed losses

**Found by** an independent tester (a model) as a lead, which a developer confirmed on the real program. After a loss
was closed, it said "Complete scan" and showed the interval as a period without readings.

**Cause.** It read only `missing` of a scan's summary.

**Fix.** It names `closed_losses` in the result and in the tooltips of the gaps, and says "Possibly incomplete scan" if
the period starts before the closure.

**Cost.** None.

**Test.** `test_scan_names_a_closed_loss` in `python/tests/test_dashboard.py`.
