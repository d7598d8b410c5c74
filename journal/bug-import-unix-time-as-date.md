# Some Unix times of 1976 were stored as dates

**Found by** an independent tester (a model). 190105200 became 1901-05-20.

**Cause.** A compact date won over a Unix time at any length, also with an hour of one digit.

**Fix.** A compact date has 8, 12 or 14 digits.

**Cost.** None.

**Test.** `unix_time_is_not_a_date` in `crates/dorado-tables/tests/files/`. It failed before the fix.
