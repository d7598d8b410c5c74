# `--time-column` made an hour a part of the date

**Found by** an independent tester (a model). `year,doy,hour` stored day 2, 13:00 as 13 February, and `07/15` with hour
`10` as a day of 2010.

**Cause.** Any two columns after a year were the month and the day, and the flag disabled the check that a date column
has a whole date.

**Fix.** The second header must be named like a month, or `--time-format` is required. The date is checked with the flag
too, unless the next column is `year` or `day`.

**Cost.** A month column with another name, such as `Kk`, needs `--time-format`.

**Test.** `time_column_flag_does_not_make_an_hour_a_part_of_the_date` in `crates/dorado-tables/tests/files/`.
