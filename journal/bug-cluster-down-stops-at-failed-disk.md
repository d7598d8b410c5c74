# One failed disk kept `cluster down` from stopping the other peers

**Found by** an independent tester (a model). With the file system of peer 3 returning EIO, `cluster down` left peers 4 to 13 running, and
`cluster add` could not add a replacement.

**Cause.** Both commands query the lock of every peer, and ended at the first error.

**Fix.** `cluster add` keeps that peer's last record. `cluster down` stops the others, and then fails with that peer's recorded pid. It does not
signal that pid, because without the lock nothing shows that another process has not reused it.

**Cost.** None.

**Test.** `unreadable_directory_of_one_peer_blocks_neither_add_nor_down` failed before the fix.
