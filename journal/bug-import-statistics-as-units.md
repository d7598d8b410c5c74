# A row of statistics replaced the units

**Found by** an independent tester (a model). A TOA5 file with the row `Min,Avg,Tot` gave `AirT[Avg]`, and `,min,avg`
gave `Temp[min]`.

**Cause.** `Min` counted as minutes, and a later row of units replaced the first.

**Fix.** A row whose only units are words such as `min` and `std` gives units only under a name such as `sunshine`, as
in a header's parentheses, and never below other units. `min` beside `avg` or `mean` is a name.

**Cost.** A lone `in` below `P` gives the name `P in`, without a unit.

**Test.** `row_of_statistics_is_not_a_row_of_units` in `crates/dorado-tables/tests/files/`.
