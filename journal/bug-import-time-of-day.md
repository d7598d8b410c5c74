# Import stored a wrong time of day or year

**Found by** an independent tester (a model). `130` with `%H%M` became 13:00, `26` with `%Y` the year 26, and an AM/PM
column was ignored. A later JSON member `created_at` became the time. A second tester added ignored columns, and hour
columns beside a date.

**Cause.** The library parses numbers of any width. The search for an unused part of the time needed a colon. Time
columns were chosen again for each new member, and `created_at` ranked above `time`.

**Fix.** A pattern pads a final time of day, and otherwise requires every digit, which is checked by formatting the
result again. Without a pattern, numbers of different widths are refused. So are an unused AM/PM or hour column, and
`created_at` beside another time. The first choice of columns stays.

**Cost.** Those files need `--time-format` or `--time-column`.

**Test.** `unpadded_time_of_day_needs_its_pattern` and `column_that_may_belong_to_the_time_is_not_ignored` and
`later_json_member_does_not_become_the_time` in `crates/dorado-tables/tests/files/`. It failed before the fix.

**Further forms**, found by an independent tester (a model): a date that a spreadsheet had saved as its midnight, `7h30`, a `minute` beside an hour
that is named `time`, and any date with `--time-format`. Each left the time of day in a field. A midnight counts as a date only if every row
has one, or a `sunrise` column would refuse ordinary hourly files. `time_of_day_beside_a_midnight_or_an_hour_is_not_dropped` failed before the fix.
