# Some uploads were stored at a wrong time

**Found by** an independent tester (a model). `lastdateutc` was taken for the time, a body that starts with `?` lost it,
the first of two won, `10.5` was 10:05, and half a second before the year 0 gave a negative year.

**Cause.** The search for parameters that a console appends to its path matched inside any name. The check of the year
truncated towards zero.

**Fix.** That search skips later names, a leading `?` is dropped, and the other three get 400.

**Cost.** None.

**Test.** `time_comes_only_from_one_unambiguous_dateutc` in `crates/dorado-readings/tests/upload.rs`, beside
`time_just_before_the_year_0_has_no_key`. It failed before the fix.

**What a further tester (a model) found.** The first fix lost the time after `&?` and `&amp;`, and refused `now` beside
a real time. Only a letter before the name makes it another name now, and a real time wins over `now`.
