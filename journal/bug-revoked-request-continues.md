# Requests outlived the revocation of their credential

Found by an independent tester (a model), on real peers. A reader stopped reading a scan, was revoked, resumed, and received a value
that was written 10 s after every peer knew the revocation.

**Cause.** The token was checked once, when the headers arrived.

**Fix.** Every handler runs in a race with the revocation of its credential. While a long response is sent, a task waits for the
same event and closes the connection. A check for each page would not do: a blocked connection polls no page, and keeps its memory.

A write that has started gets 503 `unavailable`, because a 4xx status promises that nothing was written. The request that installs
a revocation is exempt, or one that revokes its own credential would be cancelled before that is durable.

**Cost.** One task for each response over 16 KiB. Bytes in the kernel's buffers still arrive; they were read before the revocation.

**Tests.** `revocation_closes_a_stalled_scan_before_it_returns_later_writes` and
`write_that_its_revocation_ends_has_an_unknown_outcome`. Both failed before the fix.
