# Dates without separators were imported as Unix times

**Found by** an independent tester (a model). `2601071200` (YYMMDDHHMM) was stored in 2052, and `1893010106` (YYYYMMDDHH, as in old
German archives) in 2029. The exit code was 0.

**Cause.** A number of 10 digits counted as ambiguous only if it started with `19` or `20`.

**Fix.** The import counts the Unix times in seconds that are valid dates in either form. At 90% it writes nothing, and names `--time-format`.

**Rejected.** Refusing each such row would reject about 1% of real Unix times. Refusing times in the future needs a clock, and misses
`1001071200`, which is in 2001 as a Unix time.

**A wrong guess.** I took the rows for independent. A further tester (a model) computed that 4% of files with three 5-minute rows were refused,
since neighbouring times share their digits. A whole minute from 2023 to 2030 therefore counts as a Unix time.

**Cost.** A file with only a few other Unix times can need `--time-format unix`. YYMMDDHHMM of 2017 or 2018 is missed if over 10% of its
rows are multiples of 60.

**Test.** `times_of_ten_digits_that_are_all_dates_too_are_refused` failed before the fix.
