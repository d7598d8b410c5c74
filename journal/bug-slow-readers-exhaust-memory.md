# Slow readers took memory without bound

Found by an independent tester (a model), on real peers. 38 to 57 unread gets of a 16 MiB value aborted a peer that was capped at 1 GB.
100 unread scans took 2.3 GB.

**Cause.** A page counted toward no limit once it was read, and each scan read about nine pages ahead.

**Fix.** Each request has an account in a `MemoryBudget`. A page's charge is attached to its last value, and so lasts until the
connection has sent it. A scan reserves room for one page, so that it can finish whatever others do. It reads ahead only while
three quarters of the budget are free, and a page that is read ahead never waits for room: its own consumer may need that first.

A page's size is unknown until it arrives. Reserving the worst case of 19 MB would allow 7 gets at a time, and the mean of recent
pages bounds nothing in a burst. So 8 pages are read unmeasured, and any further read first lists the entries, which have the lengths.

100 unread scans now peak at 171 MB.

**Cost.** With more than 8 pages in flight on a peer, a read takes a second quorum round. Its effect on throughput was not measured.
About 40 scans without `limit` run at a time on one peer.

**Remaining.** A scan needs one page of every partition at once. So that it stays possible, an account counts for at most 80 MiB,
which a scan of 16 MiB values in many partitions exceeds.

**Tests.** `stalled_gets_count_until_their_connections_close` and `stalled_scans_are_bounded_and_each_can_still_finish` failed before
the fix. `scan_of_largest_values_does_not_block_itself` guards the rule for reading ahead.
