# An acceptance revived keys that `close-loss` had deleted

**Found by** an independent tester (a model), on real processes. It was a regression of [an earlier fix](bug-unconfirmed-delete-erases-mirror.md).

**How it showed.** 99 keys were deleted and purged while the spares were off, and the spares were accepted. 5 holders returned, and `close-loss` deleted the keys again. The next `accept-restore --force` made all 99 readable.

**Cause.** An unconfirmed delete had become a retraction. That archives the outdated value, also in a returned holder's own archive, and writes a closure's tombstone, which every archived write supersedes.
A purged delete has no row, and the same merge ended its evidence by releasing the holders' other rows.

**Fix.** A delete that archives only imply is copied, as before that fix, and still records a closed loss and is counted. An unconfirmed delete with a row remains a retraction, because that row is kept.

Only omitting the archived value was rejected: an outdated holder that returns later has it too.

**Cost.** An import after such a delete counts as a client's write. If absent holders have written the key again after the purge, their value becomes a conflict.

**Tests.** `second_acceptance_revives_no_key_whose_purged_delete_five_holders_have_shown`, which failed before the fix, and `unconfirmed_purged_delete_is_a_new_closed_loss`.
