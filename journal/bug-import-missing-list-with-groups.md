# `--missing=-999,999.9` was ignored

**Found by** an independent tester (a model). 999.9 was stored as a pressure.

**Cause.** The list spells -999999.9, and since 4f0a3b5 the check for its parts covered only decimal commas.

**Fix.** It also covers commas as group separators.

**Cost.** Such a list requires one flag for each number.

**Test.** `missing_list_that_spells_a_number_with_group_separators_is_not_ignored` in
`crates/dorado-tables/tests/files/`.
