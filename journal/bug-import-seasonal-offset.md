# A header with two offsets was read as its first

**Found by** an independent tester (a model). With `Time (UTC+1/+2)` or `Time (UTC+1 + DST)`, summer readings were stored an hour late,
despite a correct `--time-zone`.

**Cause.** The words for daylight saving time were examined only in a header without an offset, and the text after an offset not at all.

**Fix.** With two offsets the flag decides, as for `CET/CEST`. An offset beside a word such as `DST` is treated like `CET`: the flag must agree
with it at every time, or nothing is written.

**Failed attempt.** The first version let the flag decide in both cases. A further tester (a model) showed that `UTC-5 DST off` with
`America/New_York` was then an hour off for half the year. No list of negations is complete.

**Cost.** `Summer time (UTC+2)` needs the flag, and `Time (UTC+1 with DST)` has to be renamed.

**Test.** `offset_with_daylight_saving_time_in_a_header_does_not_override_the_flag` failed before the fix.
