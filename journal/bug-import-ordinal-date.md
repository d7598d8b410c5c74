# A time with a day of the year was read as a Unix time

**Found by** an independent tester (a model) as a lead, which a developer confirmed on the real program. `202619612` was
stored in 1976, `261961200` in 1978 and `2026196120000` in 2034.

**Cause.** The check for Unix times that are dates too knew only dates with a month.

**Fix.** It also knows `%Y%j%H`, `%y%j%H%M` and `%Y%j%H%M%S`. A first attempt refused the Unix time `190105200`, so
whole hours now count for neither meaning.

**Cost.** A short file of Unix times before 2001 may need `--time-format unix`. A file whose times are all multiples of
3,600 is still read as Unix times.

**Test.** `ordinal_date_is_not_read_as_a_unix_time` in `crates/dorado-tables/tests/files/`.
