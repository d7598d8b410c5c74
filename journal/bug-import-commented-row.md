# A row that was commented out was imported

**Found by** an independent tester (a model). `#8812,...` created the station `#8812`, and with a record number in the
first column the removed value displaced its correction.

**Cause.** Any first cell with a marker and no space could be a station such as `#4`.

**Fix.** It is one only in the station column, and only if no other of the first rows has the name without the marker. A
column in which every row has the marker is data too.

**Cost.** The only row of a station, if it is commented out without a space, still looks like a station with `#`.

**Test.** `row_that_is_commented_out_is_skipped` in `crates/dorado-tables/tests/files/`. It failed before the fix.

**What a further tester (a model) found.** That first fix silently dropped rows that start with `#N/D`, `//./` or the id
`#1`. The first two are data now, and a row that may be either is rejected. A skipped row of a known station gets a
warning.
