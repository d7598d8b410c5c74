# Times marked CST were an hour early in summer

**Found by** an independent tester (a model). With `America/Chicago`, every reading from March to November was wrong,
with exit code 0.

**Cause.** An abbreviation allowed each offset that it has in some country. CST is -05:00 in Cuba, as CDT is in Chicago.

**Fix.** An abbreviation with several offsets must also be the name that the zone has at that time. Requiring that of
every abbreviation would refuse `MEZ` in Berlin. A fixed offset has no name, and is taken as given.

**Cost.** Such a file is refused until `--time-zone -06:00` is set.

**Test.** `abbreviation_has_the_meaning_that_the_zone_gives_it` in `crates/dorado-tables/tests/files/`. It failed before
the fix.
