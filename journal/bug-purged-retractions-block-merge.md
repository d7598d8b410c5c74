# The tombstones of `close-loss` blocked its own later merge

**Found by** an independent tester (a model), on real processes.

**How it showed.** `close-loss` retracted 9,000 outdated values of one range, which purged those tombstones. With all holders back, the corrections stayed conflicts, although no client had deleted anything.

**Cause.** Beyond 8,192 tombstones a holder records only their span, in which any absent key may have been deleted by a client. It counted the tombstones of closures too.

**Fix.** Those never enter the span, because every archived write supersedes them. They have 8,192 rows of their own, so they push no client's delete into a span either.

**Limit.** Further ones are not archived. That matters only if 6 holders survived the acceptance: such a value is then `superseded`, and only `export-archive` returns it.

**Test.** `values_return_although_their_many_retractions_are_purged`.
