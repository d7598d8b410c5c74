# Outdated values replaced an import after a second loss

**Found by** an independent tester (a model), on real processes. In both forms `close-loss` wrote 100 outdated values over imported corrections, and the mirror followed.

## An accepted value

It was a regression of [an earlier fix](bug-merged-value-conflicts-after-second-loss.md).

**Cause.** A later generation's confirmed copy counted instead of any unconfirmed original. That included the copy of an acceptance, whose original was never confirmed.

**Fix.** A holder of the original must have released the key, as a confirmed merge does.

**Test.** `accepted_copy_of_an_unconfirmed_value_replaces_no_import`, which failed before the fix.

## An import after a purged delete

**Cause.** Such an import has the origin of a backup, and only the archived tombstone shows that it is later than older generations. A merge read that tombstone only in the range's own generation.

**Fix.** A generation's last write outranks earlier generations if it is an import, and that generation has archived a client's delete of the key.

**Test.** `archived_import_that_has_undone_a_purged_delete_outranks_older_generations`, which failed before the fix.

## What remains

In one random campaign with two acceptances, `close-loss` deleted an unavailable correction, and an older backup was imported after the second acceptance. With every holder back, 1 to 3 corrections stayed
conflicts. The mirror kept them. The likely cause is that the survivors had released the generation in between, which protects an import although that generation's last write was the closure's tombstone.
The case has not been reduced, and no fix was attempted.
