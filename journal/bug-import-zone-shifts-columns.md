# A zone after a space shifted `--columns`

**Found by** an independent tester (a model). With `--columns time,temp,humidity`, the offset of `10:00:00 +0200` was
stored as `temp`.

**Cause.** The offset is a column of aligned text, and columns beyond the flag are accepted.

**Fix.** Such a file is refused unless every column is named, or the zone is the last of `--time-column`. Joining it to
the time would be a guess, as `+0200` may be a value.

**Cost.** It needs `--time-column`.

**Test.** `zone_after_a_space_does_not_shift_the_named_columns` in `crates/dorado-tables/tests/files/`.
