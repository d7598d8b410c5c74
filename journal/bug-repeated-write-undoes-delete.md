# The second write of an import or upload undid a concurrent delete

**Found by** an independent tester (a model), with HTTP proxies in front of 14 peers. The response to a batch of `import` was
lost, and the range split before the retry. A concurrent `delete-range` counted 500 keys as deleted and exited with 0, and 80 of them came back.

**Cause.** At the new epoch the retry had another ballot, and got a conflict with its own entry. `import` then wrote the row again
with that entry as its base. A guarded put outranks a guarded delete of the same base, so the row took effect twice. An upload did the
same if a purge or a competing put came between its commit and its acknowledgement.

**Fix.** A put adopts the entry of an identical put: it stores and commits that version, and inspects the holders as the first attempt
would have. After a write that may have committed, `import` and uploads keep their base if they find their value. If the entry cannot be adopted,
`import` rejects the row and the upload gets a 503.

**Failed attempt.** An upload at first fell back to the second write if another put had a higher ballot. A scenario showed that it still undid the delete.

**Cost.** An adoption takes a further store round and inspection. Concurrent uploads of one key get a 503 more often, although the value
is usually stored. `import` rejects a stored row if another put competes for it, or if more than 3 holders changed before the retry.

A second tester (a model) measured both on healthy peers, at 8a22040 and before the fix at 90bd61e. Nothing was lost.

| Workload | 90bd61e | 8a22040 |
| --- | --- | --- |
| 300 uploads in overlapping pairs through two of 14 peers, different readings | No 503 | 12 and 18 |
| The same with identical readings | No 503 | 7 and 4 |
| An import of 3,000 rows that loses one response, on 32 peers with `--range-entries 1000` | 0 of 6 exit with 1 | 10 of 12, with up to 2,000 rejected rows |

By the code, those imports split their range, and the parts move to other holders before the retry.

**Regression.** An adopted entry could be [below another attempt's](bug-adopted-entry-below-identical-ballot.md).

**Merges.** A merge lowers the entry epochs of slots, so an adoption after one counts too few changed holders. That is safe, by the code and without a test.
`get_merge_floor` allows it only after a complete purge that began no earlier than those holders entered. Its seal expires every running put's
ballot, and it ends only when all 14 holders have every entry. So an earlier competing put is either in every inspection or never commits, and
a later one has stored its fragments on those holders.

**Tests.**

- `resent_row_keeps_its_version_after_an_epoch_change` and `row_whose_write_cannot_be_confirmed_is_rejected_without_a_second_version` in `crates/dorado/tests/end_to_end/late_batches.rs`
- `upload_that_a_purge_interrupted_does_not_undo_a_concurrent_delete` and `upload_that_another_put_outbid_does_not_undo_a_concurrent_delete` in `crates/dorado-sim/tests/scenarios/guarded_writes.rs`
- `retried_put_and_another_guarded_put_while_holders_change` in `crates/dorado-model/tests/guard.rs`, with a mutation for each condition of an adoption
