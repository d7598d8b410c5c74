# Unit rows were taken for names, refused or skipped

**Found by** an independent tester (a model). Since 4f0a3b5, `PREC` over `in` had no unit, and statistics above units
refused the file. A change from `#UTC+1` to `#UTC+2` was skipped.

**Cause.** `in` required a known name, the header ended at the statistics, and zones were not compared.

**Fix.** Only `min` and `std` outside square brackets require a known name. Statistics are skipped above units as below
them. Zones are compared.

**Cost.** `SD` over `min` stays open as `SD min`. The earlier rule, which took every `min` for minutes, gave a minimum
temperature that unit, and the two files have the same form.

**Test.** `unit_row_applies_to_unknown_names_and_below_statistics`, `changed_zone_in_a_commented_unit_row_is_refused`,
`unit_row_of_minutes_applies_to_an_unknown_name` in `crates/dorado-tables/tests/files/`.
