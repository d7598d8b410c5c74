# A number after `UTC` in a header was misread

**Found by** an independent tester (a model). `Hour UTC (0-23)` lost its zone to `--time-zone`, and `time_utc_7h`
overrode `-07:00`.

**Cause.** 4f0a3b5 took any number up to 14 after `UTC` for an offset, except before a letter.

**Fix.** A number before `min`, or with other text in brackets, is no offset. The flag must confirm UTC for `_7h`.

**Cost.** `time_utc_1h` requires `--time-zone UTC`, so that case has moved to the new test.

**Test.** `interval_or_range_after_utc_in_a_header_is_not_an_offset` in `crates/dorado-tables/tests/files/`.
