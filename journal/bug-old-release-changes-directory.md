# An earlier release changed a migrated directory before it refused it

**Found by** an independent tester (a model). Release a979d28 exited on a directory of 3119c58, as promised, but had by
then shortened or rewritten the last log file in 27 of 28 directories. No key was lost.

**Cause.** Only the metadata version had been raised. It is a record in the store, so it is read after the store's recovery.

Looking for the same mistake showed a worse form. The fixes since 3119c58 changed `store.mark`, widened generations and
added metadata records. Each was readable together with the old form, so none of them raised a version, and 3119c58 would
have opened such a directory without understanding it.

**Fix.** The data directory has version 2. A peer raises it before it opens the store, and both releases check it before
they open theirs. The cost is that there is no downgrade. A directory that only 3119c58 has used is beyond the reach of a fix.

The first version replaced `format.json`. Another tester found that a peer on a full disk then exited at its upgrade, because
only the store can release the reserve. The digit is now changed in place (`format_version_is_raised_within_the_existing_file`).

**Test.** `json_files_are_written_as_the_release_wrote_them` requires version 2 of a migrated directory, and
`unknown_or_foreign_directory_is_refused_without_change` that an unknown version changes nothing.
