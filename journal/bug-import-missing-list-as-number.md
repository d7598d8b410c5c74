# `--missing=-1,255` was ignored

**Found by** an independent tester (a model). Both numbers were stored as measurements, with exit code 0.

**Cause.** The list spells one number. Its parts were refused only if they were known sentinels, in a file without
decimal commas. `--not-missing=-9999,9999` was ignored likewise.

**Fix.** Any part is refused, unless the file also has the whole number with its comma. `--not-missing` applies to the
number and to its parts.

**Cost.** `--missing 999,9` is refused for a file that has 9 but not 999,9. `--missing 999.9` works.

**Test.** `flag_list_that_spells_one_number_is_not_ignored` in `crates/dorado-tables/tests/files/`.
