# A second file defeated the rule against 40% conflicting rows

**Found by** an independent tester (a model). Half of a table with two probes was stored, alternately from each.

**Cause.** The share was taken over all files together.

**Fix.** It also applies to the conflicts within each file. Those between files count only in the total, or a small file
of corrections would be refused.

**Cost.** One row in memory for each file.

**Test.** `second_file_does_not_dilute_the_conflicts_of_the_first` in `crates/dorado-tables/tests/files/`. It failed
before the fix.
