# A scan that had begun ended without its summary

Found by an independent tester (a model), in the fix for [slow readers](bug-slow-readers-exhaust-memory.md). While one
reader of a large value stalled, the connection of another scan was closed after its first records. Its client had to
treat the whole interval as missing.

**Cause.** A scan reserves room for an ordinary page. If a larger one found no room within the timeout, the HTTP server
closed the connection, because it does not know what the scan has covered.

**Fix.** The scan itself watches that wait. After the timeout it drops its reads, and reports the unread keys in `missing`.
Reserving room for the largest value would admit only three scans at a time.

**Cost.** None.

**Test.** `admitted_scan_ends_with_a_summary_while_another_reader_stalls`, which failed before the fix.
