# Fields were taken for zones, and legends for rows

**Found by** an independent tester (a model). `T_Zuluft` and a `zone` of `West` refused a file since 119c079. `T2M,air
temperature` and `Elevation,120 m` were rejected since 4f0a3b5.

**Cause.** Any name that started with `tz` without its punctuation had numeric offsets. Any digit in the time column
marked a data row.

**Fix.** Only the word `tz` or `TZ`, or the prefix `tzoff`, marks numeric offsets. In a column such as `zone`, an
abbreviation must be in upper case. The digits of an identifier are not a time.

**Cost.** `Elevation,120 m` stays open. It has the form of `ERR,11.5 °C`, and the earlier rule that skipped it left such
rows in no count.

**Test.** `field_that_resembles_a_zone_column_is_imported`, `legend_with_a_digit_in_an_identifier_is_skipped`,
`footer_with_a_measurement_is_skipped` in `crates/dorado-tables/tests/files/`.
