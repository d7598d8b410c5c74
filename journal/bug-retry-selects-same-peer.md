# An import retried on the peer that had just failed

**Found by** an independent tester (a model). It stopped although 15 other peers worked.

**Cause.** The first ready answer won, and a peer that is cut off still reports ready.

**Fix.** Peers that have failed the command are probed only if no other answers.

**Cost.** None.

**Test.** `test_import_retries_on_another_peer` in `python/tests/`. It failed before the fix.
