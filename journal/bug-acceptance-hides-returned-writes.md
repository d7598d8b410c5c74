# An acceptance hid the writes of holders that returned

**Found by** an independent tester (a model).

**How it showed.** `close-loss` said that no loss was open, and 300 of 300 gets stayed wrong.

**Cause.** A merge wrote only in an open loss, and an acceptance opens none.

**Fix.** `close-loss` also merges outside an open loss. [Merges at any time](merges-at-any-time.md) has the options, the failed attempts and the
costs.

**Test.** `holders_that_return_after_an_accepted_restore_are_merged`.
