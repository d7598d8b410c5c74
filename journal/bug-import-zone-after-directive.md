# Zones in `--time-format` were missed or misread

**Found by** an independent tester (a model). `%.fZ`, `%Y -0500` and `UTC on` lost to `--time-zone`. Since 119c079, `%Q`
read `CET` in July as +02:00.

**Cause.** The search assumed directives of one letter and no text after the zone. `%Q` used the database's `CET`, which
has daylight saving time.

**Fix.** The search tracks the end of each directive, and accepts a minus after a space. `%Q` treats an abbreviation as
any other time does.

**Cost.** `--time-zone` must confirm an abbreviation, and a zone before further text.

**Test.** `literal_zone_is_recognized_after_any_directive_and_before_other_text`,
`abbreviation_in_a_zone_directive_has_no_daylight_saving_time` in `crates/dorado-tables/tests/files/`.
