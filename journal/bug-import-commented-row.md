# A row that was commented out was imported

**Found by** an independent tester (a model). `#8812,...` created the station `#8812`, and with a record number in the
first column the removed value displaced its correction.

**Cause.** Any first cell with a marker and no space could be a station such as `#4`.

**Fix.** It is one only in the station column, and only if no other of the first rows has the name without the marker. A
column in which every row has the marker is data too.

**Test.** `row_that_is_commented_out_is_skipped` in `crates/dorado-tables/tests/files/`. It failed before the fix.

**What a further tester (a model) found.** That first fix silently dropped rows that start with `#N/D`, `//./` or the id
`#1`. The first two are data now, and a row that may be either is rejected. A skipped row of a known station gets a
warning.

**The remaining guess.** A tester (a model) then got the station `#A` from a commented first row of an export. A
station's only row and 200 commented rows at the start of a file did the same. A file whose data would include rows both
with and without a marker now writes nothing until `--marked-rows` decides. Quotes make the cell data. Looking for `A` in
later rows was rejected, because an export of 3119c58 may have both stations. The cost is that a file with a real station
`#4`, without quotes and beside other stations, needs the flag. The test is
`row_that_may_be_commented_out_does_not_create_a_station`.
