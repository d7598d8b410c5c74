# An unreadable range without any of the file's keys stopped an import

**Found by** an independent tester (a model). It lay between two stations.

**Cause.** The comparison with the store failed for any gap in its scan.

**Fix.** It fails only for a gap that contains one of its keys.

**Cost.** None.

**Test.** `test_import_ignores_an_unreadable_interval_without_its_keys` in `python/tests/`. It failed before the fix.
