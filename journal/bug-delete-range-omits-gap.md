# After a broken connection, `delete-range` left earlier gaps out of `missing`

**Found by** an independent tester (a model). 200 keys before the reported interval remained.

**Cause.** The interval began at the last record, but only the summary names the gaps before it.

**Fix.** It is the whole interval of the command.

**Cost.** None.

**Test.** `test_deletion_without_a_summary_reports_its_whole_interval` in `python/tests/`. It failed before the fix.
