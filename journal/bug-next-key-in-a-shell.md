# `next_key` could not continue a scan from a shell

**Found by** an independent tester (a model). Each page repeated a record.

**Cause.** It ends in NUL, which no argument can contain, and `--start` is inclusive.

**Fix.** `--after` is an exclusive bound. Printing another `next_key` would skip keys or change the API.

**Cost.** One flag.

**Test.** `test_next_key_without_its_nul_continues_a_scan` in `python/tests/`. It failed before the fix.
