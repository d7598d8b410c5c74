# `--missing` was ignored with a decimal comma, a list or a mistyped column

**Found by** an independent tester (a model). The sentinel was stored, with exit code 0.

**Cause.** Only a number with a point was matched by value. Anything else was a text that no cell had.

**Fix.** The flag takes either mark and a list of numbers. `NAME=NUMBER` with a name that no file has is an error, as
for `--unit`.

**Cost.** None.

**Test.** `missing_flag_accepts_a_decimal_comma_and_a_list` in `crates/dorado-tables/tests/files/`. It failed before the
fix.

**What a further tester (a model) found.** `--missing 999,9999` is one number or two. If a file without decimal commas
has one of its parts as a sentinel, the import now asks for separate flags.
