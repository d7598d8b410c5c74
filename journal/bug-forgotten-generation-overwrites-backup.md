# Older archives replaced a backup from a generation that no peer knew

**Found by** an independent tester (a model), on real processes. It was a regression from d77054e3, which replaced no import.

**How it showed.** Readings were corrected and mirrored after a declared loss. Every running peer then lost its disk, and the mirror was imported after a second declaration. The first holders returned,
`close-loss` merged their older values, and the mirror followed.

**Cause.** A declaration named only the superseded generations that the selected peer knew. So the first generation's writes counted as confirmed.

**Fix.** The command also names, for each part of the range, the last generation that the network directory has installed. The new holders record it like a known one.

A closed loss before each replacement of an import was rejected. The gets would still be stale, and in an ordinary recovery the mirror would keep its older rows.

**Cost.** One optional parameter of `POST /v1/admin/descriptor`, which a peer of d77054e3 refuses. A directory that is older than the generation cannot name it, and a request names 3,000 bytes of parts.

**Test.** `closure_keeps_an_imported_backup_that_a_forgotten_generation_may_have_written`.
