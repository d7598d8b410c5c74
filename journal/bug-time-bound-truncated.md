# A time bound lost its microseconds

**Found by** an independent tester (a model). `delete-range --since 12:00:00.000001` deleted the reading of
12:00:00.000. A second tester found that Python ignored nanoseconds, and took a Unix time for a date of 1801.

**Cause.** The bound was formatted as a key, which truncates. `date.fromisoformat` ignores the last 2 of 10 digits.

**Fix.** Both clients round a bound up, and Python refuses such a number.

**Cost.** None.

**Test.** `test_bound_between_two_milliseconds_is_rounded_up` and `test_time_bound_is_neither_misread_nor_truncated` in
`python/tests/`. It failed before the fix.
