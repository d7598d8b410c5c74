# Recovery's own writes outranked newer ones

**Found by** an independent tester (a model).

**How it showed.** With every disk back, an acknowledged write was a `conflict`, and the guide discarded it. It lost to a merged delete, a restored
older write, an imported backup, or the tombstone of `close-loss`.

**Cause.** Each of those has a version of the new generation, and so counted as a later client's write.

**Fix.** A write id records such an origin, and a merge replaces those entries. A closure archives the fragments of a value before it deletes the
key. [Merges at any time](merges-at-any-time.md) has the options, the failed attempts and the costs.

**Test.** `accepted_archives_yield_to_each_group_of_holders_that_returns`, `imported_backup_yields_to_archived_writes_but_a_put_does_not`,
`value_that_a_closure_has_given_up_returns_with_its_tenth_fragment` and `closure_replaces_an_imported_backup_with_the_writes_of_holders_that_return`.
