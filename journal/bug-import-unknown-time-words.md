# Unknown words in the header of a time were ignored

**Found by** an independent tester (a model). `Time (non-UTC)` and `Time (UTC minus 5)` were read as UTC, in spite of a
correct `--time-zone`. A column `min`, `hr` or `ampm` became a field, so 12:50 was stored as 12:00. The exit code was 0.

**Cause.** `UTC` meant the offset 0 unless a listed word contradicted it. Parts of a time were known by one name each.

**Fix.** Beside an unknown word, `UTC` is now treated like `CET`: `--time-zone` must agree, or nothing is written. After
a negation, the flag decides. A column that may be the next part of the time needs `--time-column`. Using it without the
flag was rejected, because `min` is also a minimum, and `HR` a humidity.

**Cost.** A header such as `Time (UTC start)` needs `--time-zone UTC`. A part of the time under an unlisted name is still
a field.

**Tests.** `qualified_utc_in_a_header_does_not_override_the_flag` and
`part_of_the_time_under_another_name_is_not_dropped` in `crates/dorado-tables/tests/files/`. Both failed before the fix.

**What a further tester (a model) found.** `hours,minutes`, `h,min` and `hour_utc` were still fields. The check now ignores
a zone in a name, and follows the columns from the date to the second, so its message names all of them. `hours` alone
stays a field, such as a duration of sunshine.

`Time (UTC) minus 5` and `Eastern time from UTC` were still read as UTC, because only the phrase that has `UTC` was examined. Now
every later word of the header is, and a relation such as `from` anywhere. Treating every earlier unknown word so was rejected:
`Observation time (UTC)` and `valid_utc` are ordinary headers. The test is `words_around_utc_in_a_header_do_not_override_the_flag`.
