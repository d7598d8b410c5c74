# An upload through two peers was stored twice after a delete

**Found by** an independent tester (a model), by pausing a peer. It had read that the first key was taken, and chose the second. The first reading was then
deleted, and another peer stored the console's retry at the first key.

**Cause.** The choice depends on several keys, but a condition covers one.

**Fix.** A writer reads the keys again after its write, so the later of two sees both copies. It confirms the first copy, which may have too few
fragments, and deletes the others by version before it replies. A retry after a crash does the same.

**Rejected.** Never reusing a deleted key moves every corrected reading by 1 ms, and fails after a purge. A wrong first guess was to read again only if the
first read saw an entry: a paused writer may have seen none. The counter of its own write shows whether the key had a history.

**Cost.** One more read for an upload with a time, if its key is not the first or has a history, as all have in a range that has purged. A scan can see both
copies before the second reply.

**Test.** `upload_through_two_peers_is_stored_once_despite_a_delete_between_their_reads`.
