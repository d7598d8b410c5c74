# An import during a purge lost to older archived values

**Found by** an independent tester (a model), in a random campaign on real processes.

**How it showed.** After a closed loss, readings were corrected, deleted by mistake, and imported 6 s later. The old holders returned, and `close-loss` replaced the corrections.

**Cause.** An import counts as a client's write if its base shows a client's delete. Once the purge has raised the floor, the base no longer does. The import then replaced the tombstone before any holder had archived it.

**Fix.** In a generation after the first, the coordinator reads the entries of the absent keys that a backup writes, and takes the origin from those. The condition of the write keeps that answer true.

A second kind of absent base was rejected, because peers of d77054e3 would take it for a version.

**Cost.** One more read for each batch of such an import.

**Test.** `import_that_undoes_a_delete_during_its_purge_stays_in_effect`.
