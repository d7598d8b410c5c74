# A second header was missed after a row without a line break

**Found by** an independent tester (a model). After `cat a.csv b.csv`, where `a.csv` had no final line break, the wind of `b.csv` was stored
as its temperature. Only the joined row was rejected. In an export, `#station,time,rain,temp` did the same with the exit code 0.

**Cause.** A header was looked for only in rows without a time, and an export's comments were not looked at.

**Fix.** The text after the last number of a row that is too wide is checked like any header. An export's comments and damaged rows are searched
for `station,time,`. Valid rows are not, because their values may be those words.

The same tester found the reverse: two equal headers were refused as different, because the second file began with a byte order mark. It is
now skipped at the start of each row, except in an export's data, where a station may start with that character.

**Cost.** None.

**Tests.** `second_header_is_noticed_after_a_row_without_a_line_break`,
`second_header_of_an_export_is_noticed_after_a_marker_or_a_truncated_row` and `byte_order_mark_of_a_second_file_is_skipped` failed before the fix.
