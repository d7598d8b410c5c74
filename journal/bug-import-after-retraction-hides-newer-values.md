# An import after a late retraction outranked the newer values

**Found by** an independent tester (a model), on real processes.

**How it showed.** Outdated spares were accepted, and 2 holders returned. `close-loss` deleted 100 outdated values, and advised an import of the backup. After that import, the corrections of the other holders were conflicts.

**Cause.** An import counts as a client's write if its base is a client's delete. The base of every tombstone with a delete mark had only its counter, so that of the retraction had lost its origin.

**Fix.** The base of a closure's tombstone is its version, like that of an unmarked tombstone. A merged delete that is confirmed keeps the other base, because an import that undoes a client's delete stays in effect.

**Cost.** Such a base ends with the purge of its own tombstone, instead of that of a higher one.

**Test.** `backup_that_is_imported_after_a_late_retraction_yields_to_the_other_holders`, which failed before the fix.
