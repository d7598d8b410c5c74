# A column with the offset lost to `--time-zone`

**Found by** an independent tester (a model) as a lead, which a developer confirmed on the real program. `12:00` beside
a `utc_offset` of `-07:00` was stored in the zone of the flag. `--time-column time,utc_offset` rejected each midnight.

**Cause.** The column was an ordinary field. As the second of two time columns, it was taken for the time of day.

**Fix.** A column that is named like a zone must agree with the flag, unless `--time-column` is set. The second time
column may be a zone.

**Cost.** Times in UTC without an offset, beside a column with the station's zone, need `--time-column`. A column with
an unknown name is not compared.

**Test.** `zone_column_must_agree_with_the_flag` in `crates/dorado-tables/tests/files/`.
