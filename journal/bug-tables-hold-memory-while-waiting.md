# After a burst of tables, a peer refused every scan

**Found by** an independent tester (a model). It was a regression of the fix in [bug-reads-exceed-memory-limit.md](bug-reads-exceed-memory-limit.md).

**How it showed.** A peer that served 45 CSV tables a second got 150 a second for 4 s, and then 10. From 10 to 30 s later, 50 of 200 tables and 0 of 40 scans succeeded.

**Cause.** Tables wait for the one permit to encode, with their rows charged. The table with the permit then waited for 32 MiB, the length of the
largest table, which the waiters held. So each kept the permit for the 0.4 s of the admission timeout, and the queue drained more slowly than the light load filled it.

**Fix.** A table with the permit never waits. Its output takes over the charge of its rows, and grows as it is written. Without room it gets 503 at once.
The tester's workload now gives 200 of 200 tables and 40 of 40 scans.

**Rejected.** Not charging the table that is being encoded would add 32 MiB to a peer with 128 MB. A permit before the rows are read would let one slow scan block all tables.

**The same mistake elsewhere.** Only the first scan of a request had a timeout for the memory of its first page. A later station of `/v1/readings` waited
for ever, and kept its own memory meanwhile. Now it is `missing` after `timeout_ms`.

Thirteen loads, of tables, statistics, scans, gets, listings, puts and batches, each got a burst of 3 s, at 3 to 18 times the rate of one client, and then a quarter of that rate.
From 5 s after the burst, every request succeeded, and so did every scan beside it.

**Cost.** A table that is longer than its rows can be refused after part of it is encoded.

**Tests.** `table_counts_for_its_own_length` and `later_station_without_memory_is_missing`.
