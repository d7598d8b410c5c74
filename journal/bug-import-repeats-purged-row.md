# An import wrote a row again that had been deleted and purged

**Found by** the developer (a model) who fixed the same mistake in uploads, by reading the code.

**How it showed.** A batch was stored, and its response was lost. Another client deleted a row, and the tombstone was purged. The
import sent the batch again, the row returned, and the exit code was 0. With `--overwrite`, it also wrote a row whose compared value had been deleted
and purged.

**Cause.** After a conflict, the import took a key without an entry for one whose base only a purge of other keys had changed.

**Fix.** A conflict in a batch now has the version of a write that has sent its commit. An attempt with an unknown outcome counts
with its base. If the key has no entry and its base is above that bound, the row is rejected. So is a row whose key had a value and has none.

**Rejected.** Rejecting every row whose base a purge has changed needs no new field, but fails each batch that overlaps a purge.

**Cost.** The import cannot tell whether such an attempt took effect, so it also rejects rows that nobody has deleted. That takes a
purge of their range together with a failed request, or with a seal during their commit. Another run writes them.
It rejected none in about 600 imports between runs of `delete-range` on 14 peers, but hardly a purge ran during those.

**Tests.** `late_batches::import_does_not_write_a_row_again_that_was_deleted_and_purged` and
`overwrite_rejects_a_row_whose_value_was_deleted_and_purged_after_the_comparison` failed without the fix.
`purge_of_another_key_rejects_no_row_that_had_no_effect` bounds the cost.
