# `DDMMYYYYHH` became a Unix time, and `+10` a field

**Found by** an independent tester (a model). July 2026 was stored in 1973 to 2068. In aligned text, the offset `+10`
was stored as the temperature.

**Cause.** The checks covered only year-first dates, and two-digit offsets with a leading zero.

**Fix.** They also cover day-first and month-first dates, `+10` to `+14`, and a constant `-10` to `-14`.

**Cost.** More short files of Unix times require `--time-format`. Whole Unix minutes of 2023 to 2030 still count as Unix
times.

**Test.** `compact_date_that_starts_with_the_day_or_month_is_not_a_unix_time`,
`two_digit_offset_does_not_shift_the_named_columns` in `crates/dorado-tables/tests/files/`.
