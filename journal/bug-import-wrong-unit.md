# A row of data was taken for units, and `BaroMin` got inHg

**Found by** an independent tester (a model). The first row had the date `Jan 7` and the wind `W`, and was in no count.

**Cause.** A row of units was any row whose time did not start with a digit. Names were matched in any letter case.

**Fix.** A row with a valid time is no row of units. `BaroMin`, and `baromin` beside `baromax`, get no unit.

**Cost.** A `BaroMin` in inHg needs `--unit`.

**Test.** `unit_is_not_invented` in `crates/dorado-tables/tests/files/`. It failed before the fix.
