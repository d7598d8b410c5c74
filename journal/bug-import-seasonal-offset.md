# A header with two offsets was read as its first

**Found by** an independent tester (a model). With `Time (UTC+1/+2)` or `Time (UTC+1 + DST)`, summer readings were stored an hour late,
despite a correct `--time-zone`.

**Cause.** The words for daylight saving time were examined only in a header without an offset, and the text after an offset not at all.

**Fix.** Such a header names no zone, like `CET/CEST`, so the flag decides. `UTC+1 no DST` and `Local time (UTC+1)` keep their one offset.

**Cost.** `Summer time (UTC+2)` needs the flag.

**Test.** `offset_with_daylight_saving_time_in_a_header_does_not_override_the_flag` failed before the fix.
