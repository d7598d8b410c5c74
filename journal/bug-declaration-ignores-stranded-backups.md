# `declare-lost` discarded a range that `accept-restore` would have kept

**Found by** an independent tester (a model).

**How it showed.** 14 peers were backed up, 8 of them left, and all backups were restored beside one newer peer. `declare-lost`
exited with 0 and discarded all 1,000 keys.

**Cause.** Only `accept-restore` searched for the peers that have a range's entries without counting as its holders.

**Fix.** Every proposal of a declaration searches for them too. A peer that does not answer the search counts as having the
entries, unless it has stopped.

**Cost.** One call to each known peer for each page that has lost ranges. Such a range must be accepted instead of declared.

**Tests.** `stranded_entries::backup_is_accepted_although_its_range_has_split_and_moved` and
`remainder_of_a_partly_declared_range_is_accepted_with_its_keys` first check both kinds of proposal.

**What remains.** The undeclared part does not recover by itself: `remainder_of_a_partly_declared_range_recovers_by_itself` is expected to fail. Its holders keep
their votes, so they could decide a split of the old descriptor at the bounds of the declaration. That was examined on paper, and not built. Narrowed regions
would have to answer surveys and vote again, which the model check rules out today, and a remainder need not be one rectangle.
