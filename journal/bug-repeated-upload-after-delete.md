# A repeated upload was stored twice after a delete

**Found by** an independent tester (a model), on real peers. Readings A and B had one time, so B was stored 1 ms later. A was deleted, and the
logger sent B again, which was then stored at both keys.

**Cause.** An upload took the first key without another value, and never looked at the later ones.

**Fix.** It first reads the entries of all 8 keys, and starts with one that has its value. Looking only after a tombstone would miss a purged delete.

**Cost.** One more round trip for each upload. In a partitioned interval it is one for each partition of those keys, and all of them must answer.

**Test.** `repeated_upload_is_stored_once_after_the_deletion_of_another_with_its_time`.
