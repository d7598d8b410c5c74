# `file-order` took a duplicate row for the transition

**Found by** an independent tester (a model). The duplicate and the following rows were stored an hour late.

**Cause.** Only the times were compared.

**Fix.** A row that equals an earlier one is the transition only if it continues the station's interval. At an interval
under an hour, a copy of the row before is a duplicate. Anything else is refused. Counting every equal row as a
duplicate would lose a reading of an hourly rain gauge.

**Cost.** Constant values with a gap at the transition are refused. An hourly file that has one 02:00 twice and lacks
the other is identical to a complete file, and is read as one.
`file_order_follows_each_station_and_requires_ascending_times` now has distinct values, as two equal rows alone are
refused.

**Test.** `file_order_does_not_take_a_duplicate_row_for_the_transition` in `crates/dorado-tables/tests/files/`.
