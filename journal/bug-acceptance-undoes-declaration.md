# An acceptance brought back the keys of a declared loss

**Found by** an independent tester (a model), on real peers. No release had it.

**How it showed.** The loss of 10 holders was declared and closed. Later 6 holders stopped, and the 10 returned. After `accept-restore`,
a complete scan had all 100 discarded values.

**Cause.** Spares of an earlier generation did not count as survivors, but former holders did.

**Fix.** If the range has a loss on record, a former holder of an earlier generation counts only if the range is not restorable without it.
It must also be a flagged backup, or be beside 6 current holders, where [Sync replaces its entries](bug-acceptance-undoes-deletes.md).

**Rejected.** Excluding every earlier generation would let `declare-lost` discard a range after a cancellation, which also starts a
generation, and after a second restore of the same backups.

**Cost.** A descriptor does not say whether a declaration or an acceptance began its generation. So with fewer than 6 current holders,
a holder that left before an acceptance counts only from a copy of its directory. A copy from before a declaration counts too.

**Tests.** `acceptance_with_eight_intact_holders_brings_back_no_key_of_a_declared_loss` and
`former_holders_of_a_declared_range_restore_it_only_as_backups`.
