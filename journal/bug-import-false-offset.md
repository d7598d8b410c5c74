# Import read offsets that the file did not state

**Found by** an independent tester (a model). `10-05`, `06:00 - 07:00` and the header `UTC(+2)` moved times by 2 to 14
hours. A second tester added the headers `Etc/GMT-1`, `+01:00 UTC` and `GMT Daylight Time`.

**Cause.** Any sign after a time of day began an offset. A header was searched only for the text directly after `UTC` or
`GMT`.

**Fix.** A minus after a bare hour, or before a space, is invalid. `06:00-07:00` is valid ISO 8601, so no single row
decides: a file is refused if its offsets move with its times. Comparing only neighbouring rows would refuse true
offsets at a change of the clocks. A header gives an offset only if all its signed numbers and words agree.

**Cost.** A file in which every row has the same interval without spaces is still read as an offset.

**Test.** `hyphen_in_a_time_of_day_is_no_offset` and `header_gives_its_own_offset_or_none` in
`crates/dorado-tables/tests/files/`. It failed before the fix.

**What a further tester (a model) found.** The fix had lost the offsets of `Time (Etc/UTC)`, `GMT no DST` and
`T10-05:00`. `unambiguous_files_need_no_flag` has them, with four other files that the new checks had refused: a comment
that lists columns, the state `AM`, the time `1300`, and a short word in aligned columns.
