# One upload took effect twice, and undid a delete

**Found by** an independent tester (a model), on real peers. A reading was read and deleted while its upload's peer was paused between
the commit and the second inspection. The upload then stored it again. After a correcting put, it returned 1 ms later.

**Cause.** The inspection reported a conflict for any higher entry, and an upload writes again after a conflict.

**First fix, which lost uploads.** A put was acknowledged if the higher entry was unguarded, or a tombstone just above its version. Another
independent tester (a model) paused an upload's peer while a second upload for that time was stored and then deleted. The delete released the
second upload's fragments, so the first found no competing ballot, and got `success` although it was stored nowhere. The model had missed this
because it never released fragments. That fix also left cases open: a guarded put that had read the upload, a purge, and, as the same
tester found, another upload after the delete.

**Fix.** A put is acknowledged only if the higher entry provably has it as its base. For a delete, the version shows that. A ballot's low
34 bits now come from the key, the base and the value's hash, so an entry alone shows it for a put. Every other conflict names the version
whose commit was sent. The upload then writes again only if the key has its value, or has none and is below that version. The base of an absent
key is the purge counter, so that covers purges. Otherwise the upload gets a 503.

**Rejected.** Recognizing a competitor by its base, and going on to the next millisecond. A reader may have seen and deleted the upload before
that competitor's late commit. Reporting the ballots in the answer to the commit would spare the 503 for unguarded writes, but leaves an overlap
of 2 holders instead of 7.

**Cost.** An upload gets a 503 if its key takes an unguarded write, two guarded ones or a competing upload between its first inspection and its
second. A console that repeats it sends a new upload, which is stored. The same mistake in `import` is in `bug-import-repeats-purged-row.md`.

**Tests.** `put_is_not_acknowledged_after_an_unguarded_write_has_replaced_its_competitor`, `put_that_is_the_base_of_another_guarded_put_is_acknowledged`
and the three scenarios `upload_that_was_*`. Each failed without its part of the fix. The model releases fragments now, and has two more mutations.
