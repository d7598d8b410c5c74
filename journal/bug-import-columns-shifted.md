# A second header or an extra cell stored wind as temperature

**Found by** an independent tester (a model). The header was a comment or had the name `10m wind`, or the extra cell was
empty. A second tester showed it with `--columns`, and that the rows of a first table could vanish above a second
header.

**Cause.** Comments were skipped before the test for a header, which also rejected any leading digit. Empty extra cells
were ignored, and `--columns` took the widest row for the width.

**Fix.** A line without numbers that has the names of the header in another arrangement is an error. A row must have the
most frequent width of the first 200. Rows above the header are also tested with the time column of an earlier header.

**Cost.** A row with a stray final separator is rejected, as it cannot be told from one with an extra cell.

**Test.** `second_header_is_an_error_in_any_spelling` and `row_must_have_the_width_of_the_other_rows` and
`rows_of_an_earlier_table_are_counted` in `crates/dorado-tables/tests/files/`. It failed before the fix.
