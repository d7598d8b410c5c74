# A purge overtook a put, or the write of an import

**Found by** the developer (a model) and an independent tester. Both were known issues. An import into a new cluster once rejected 1,024 rows.

**How it showed.** A put had sent its accept when a purge sealed its version, or ended its base. The key had no entry at 12 holders, and the put got a 503.

**Cause.** The other 2 holders might have had the entry, which a reader could still choose. A key without an entry has nothing to accept again, so the writer could not preempt its own proposal.

**Fix.** A purge advances only while all 14 holders are synced, so the writer asks all 14.

- If none has an entry at a later epoch, and the version is not yet purged, the proposal has never taken effect and never will. The write starts again, or has a plain conflict.
- If all have one entry that meets a base without a value, no earlier write up to `sealed` can still be chosen. The base then holds until a higher counter is purged.

**Failed attempt.** The second rule was once built with the answers of a quorum, and the model found a delete that it undid. The model's mutation `QuorumIsUnanimous` shows the same for the first.

**Cost.** Such a write waits for the last 2 holders, for at most a sixth of the failure timeout.

**Limit.** A put that reaches no holder from the seal until the purge has ended still gets a 503. It may have been chosen, deleted and purged, and no holder can tell.
`put_succeeds_although_it_reaches_no_holder_during_a_whole_purge` is expected to fail.

**Tests.** `put_succeeds_although_a_purge_seals_its_version` and `put_whose_accept_the_last_step_of_a_purge_refuses_is_acknowledged` were expected failures, and pass unchanged.
The model has `sealed_put_starts_again_only_if_no_holder_has_it` and `insert_with_a_base_outlasts_the_purge_of_other_keys`.
