# An offset in brackets, or a column `TZone`, was ignored

**Found by** an independent tester (a model), on the real program.

**How it showed.** With the header `Time UTC (07.00)` or `Time GMT (5.5)`, times were stored as UTC whatever `--time-zone` said. A column `TZone` with -7 did not contradict `--time-zone UTC`. The exit code was 0.

**Cause.** b128ffe narrowed two rules, so that `Hour UTC (0-23)` is no offset and `TZimmer` is no zone. What they no longer matched counted as plain UTC, or as a field.

**Fix.** A number of hours after `UTC` that may be an offset needs a matching `--time-zone`. `TZone` is a zone column in any letter case.

**Cost.** A file with such a header in another zone needs that column renamed. `Tz` with a plain number stays a field, because it also names a wave period. It is a case of the known issue of zone columns with unknown names.

**Tests.** `possible_offset_in_brackets_does_not_override_the_flag` and `column_named_tzone_must_agree_with_the_flag`.
