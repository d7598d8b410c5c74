# Import refused four ordinary archives

**Found by** an independent tester (a model), with public files.

| File | Cause | Fix | Still refused |
| --- | --- | --- | --- |
| Weathercloud: 62 of 83 months | A row without values has one separator too many, and the width of a row must not vary. | No value can be in the wrong column of such a row, so it may be wider. | A wider row with a value |
| WeeWX after a power cut | SQLite cannot roll a hot journal back through a read-only connection. | It does so in a copy. Opening the file for writing would change the input of a dry run, and fail on read-only media. | |
| `2026-01` | No format had a month without a day. | A file without any whole date may have months, and a pattern may lack the day. | A month beside dates, which is a row that was cut off, and seasons such as `2001-02` |
| NDBC before 2007 | Only today's header was known. | Adjacent `YYYY MM DD hh mm` are a time in any file, a `YY` may have two digits, and the three older headers have their missing values. | |

**Other forms.** Of 157 variants of four such files, none was misread. Two refusals were needless, and are fixed: a year such as `2026.0` in a column of its own, and a table whose
lines all start with `;`, which counted as empty. Times in reversed columns, and spaces that are not ASCII, still need a flag or an edit.

**Tests.** `crates/dorado-tables/tests/files/archives.rs`.

## Weeks and decimal numbers became months

**Found by** an independent tester (a model), in this fix. One cell that fitted a pattern decided for the file, so weeks 1 to 12 of `2025-01` to `2025-52` were stored as months, and `1.2500` as January 2500.

**Fix.** Months are inferred only if no cell of that shape contradicts them, every year is from 1600 to 2200, and the header names no other period. They must also rule out quarters, seasons and,
by a leading zero, decimal numbers. Otherwise nothing is written without `--time-format`. Up to 12 weeks under a plain `date` have the bytes of ISO months, and are read as those.

**Cost.** A monthly table with one month 13, or with only January to April of several years, needs the flag.

**Test.** `weeks_quarters_seasons_and_decimal_numbers_are_no_months`.

## Day 2.5 became 05:00, and `HH24` was left out

**Found by** the same tester. The parts were joined to `2025-1-2.5`, in which the parser took the point for the start of an hour. Released versions did that too. An hour with a fraction before a column
of minutes was joined likewise. Both now refuse the file, also in a single column: a fractional day may count from 0 or from 1. `HH24`, `nn` and similar format letters were in no list of time parts,
so the check for an unused part missed them. They are listed now.

**Test.** `fraction_of_a_date_and_unused_part_of_a_time_are_refused`.

## Weeks that only the title names

A title, a comment or a field's name that names weeks or quarters now has the same effect as the header of the time, unless one names months (`title_comment_or_field_that_names_weeks_rules_out_months`).
Refusing all other files within one year was rejected: a year of monthly summaries under `DATE` is an ordinary download. That case is an expected failure.
