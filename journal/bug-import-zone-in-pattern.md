# A zone in `--time-format` lost to `--time-zone`

**Found by** an independent tester (a model) as a lead, which a developer confirmed on the real program. With
`%Y-%m-%dT%H:%MZ` and `Europe/Berlin`, `12:00Z` was stored as 10:00. A literal `UTC` and `%Q` did the same.

**Cause.** Only an offset from `%z` was used.

**Fix.** A literal offset and `%Q` take precedence over the flag, and a literal abbreviation must agree with it.

**Cost.** A pattern can no longer skip a `Z` that a logger appends to local times.

**Test.** `zone_in_a_pattern_takes_precedence_over_the_flag` in `crates/dorado-tables/tests/files/`.
