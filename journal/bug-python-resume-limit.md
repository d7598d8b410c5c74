# `Scan.resume()` applied the limit again

**Found by** an independent tester (a model). It omitted 40 of 50 missing keys, and was complete.

**Cause.** The resumed request kept every option.

**Fix.** It has no limit.

**Cost.** After a broken connection it can return more records than the first scan asked for.

**Test.** `test_resumed_scan_has_no_limit` in `python/tests/`. It failed before the fix.
