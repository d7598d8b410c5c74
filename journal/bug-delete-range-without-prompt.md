# `delete-range` deleted without asking after an empty preview

**Found by** an independent tester (a model). 500 readings that arrived between the preview and the second scan were
deleted.

**Cause.** An empty preview skipped the question, but not the deletion.

**Fix.** It prints the report of the preview, and ends.

**Cost.** None.

**Test.** `test_empty_preview_deletes_nothing` in `python/tests/`. Its first version passed on the old code, because the
relay of the tests forwarded no POST. It now also checks the report. It failed before the fix.

**What a further tester (a model) found.** 500 keys that were written while the prompt waited were deleted with the 2
that it had counted. The preview now keeps a hash of each key and version, about 16 bytes of memory each, and only those
are deleted.
