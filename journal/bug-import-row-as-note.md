# A row with an invalid time was skipped as a note

**Found by** an independent tester (a model). `Garden,,21.7 °C` was in no count, and the exit code was 0.

**Cause.** Only a plain number or a valid time marked a row as data.

**Fix.** A number in any notation does, also above the header and after `#N/A`. So do a digit in the time column of a
row of full width, and the first cell of the row before.

**Cost.** A footer such as `Total,,12 mm` is rejected, as `Total,,12` is.

**Test.** `row_without_a_valid_time_or_a_plain_number_is_rejected` in `crates/dorado-tables/tests/files/`.
