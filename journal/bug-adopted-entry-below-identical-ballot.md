# A deleted row returned under the ballot of another attempt

**Found by** an independent tester (a model), who tested [the adoption of entries](bug-repeated-write-undoes-delete.md) on 17 peers.
`import` and a later `delete-range` both exited with 0, and the key then came back, in 4 of 7 runs.

**Cause.** Two attempts of one put, at different epochs, each committed on one holder before their coordinators crashed. The third adopted
the lower version while the holder of the higher one was paused. The guarded delete's tombstone was just above its base, and so below the higher version.

**Fix.** A guarded delete has a conflict if its inspection finds fragments of a higher ballot with the low bits of its base. An attempt that commits
such a ballot has stored it on 12 holders before the base was on 9, and garbage collection removes it only if no holder has its entry and its writer is
fenced. The rule is in the delete, so it also holds if no attempt was acknowledged. A retried upload now adopts its entry without first storing a new ballot.

**Rejected designs**, none of them implemented.

- No adoption below an identical ballot: a resent batch has stored one itself, and attempts of one epoch share it.
- A tombstone above that ballot: it could outrank an acknowledged put of the same base.
- No adoption, and an inspection after the delete's commit: the second write would still undo a delete that readers have seen.

**Cost.** After an import has resent a batch at a later epoch, `delete-range` exits with 1 for those rows until garbage collection has removed
the retry's fragments. That needs all 14 holders. Each batch of 32 or more rows postpones it by 90 s, also a refused delete's, until the epoch is 300 s old.
A `delete-range` of 500 such rows that ran every second still failed after 100 s. Unguarded deletes are not affected.
In one run of 1,200 overlapping uploads, 14 through two peers got a 503, and so did 2 through one peer, where two earlier runs had none.

**Still open.** The inspection misses the ballot if at least 7 of the 12 holders that stored it lose or leave those fragments, their successors do not
rebuild them, and the holder with its entry stays unheard in its slot. Only the model check shows that, and it has no rebuild. A delete cannot
expire with changed holders as a ballot does, because old values could then never be deleted.

**Tests.**

- `retried_put_and_a_guarded_delete_while_holders_change` in `crates/dorado-model/tests/guard.rs`. Its mutation omits the rule, and the value returns.
- `guarded_delete_has_a_conflict_until_the_higher_ballot_of_a_retried_put_is_collected` in `crates/dorado-sim/tests/scenarios/guarded_writes.rs`
- `retried_put_stays_deleted_after_the_holders_of_its_second_ballot_are_replaced` in the model check is expected to fail.
- `guarded_delete_of_a_retried_put_succeeds_while_a_holder_is_stopped` shows [the cost](bug-retried-import-blocks-delete-range.md), and is expected to fail.
