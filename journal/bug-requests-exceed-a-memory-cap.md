# Small requests, and large gets, exceeded the memory limit

**Found by** an independent tester (a model), for the small requests. A model found the rest by loading each route of a peer whose `RLIMIT_DATA` was 1.25 times its limit.

**How it showed.** With `--memory-limit 128MB`, 3,000 clients with small puts and scans took a peer to 186 MB. Under a cap of 160 MB, 200 gets of 16 MiB aborted it, and so did
2,000 gets of 1 MiB. Earlier surveys had sampled the resident memory, which misses short peaks and buffers that are not filled yet.

A histogram of the live allocations showed three causes.

| Cause | Size | Fix |
| --- | --- | --- |
| A peer served 4,096 connections at any limit. | 11 KiB when idle, 21 KiB in a request, and up to 37 KiB. With TLS, 21, 31 and 56 KiB. | Connections may take half of the limit, at 30 KiB each, or 60 KiB with TLS. rustls buffers 16 KiB of output, not 64. |
| The future of each get and scan had room for the read of a page, also while it waited for a permit or for memory. | 55 KB, of which 32 KiB were charged | The read is boxed. A waiting get has 5 KB, and a scan 9 KB. |
| A response's buffer has its whole length from its first chunk. The meter of an uncharged read counted only the chunks, and a cancelled call kept its buffer until the `Abort`. | 102 buffers of 1.7 MB | The meter counts the buffer. An abandoned one is freed at the connection's next answer. |

**The run under a cap.** 15 release peers on 4 cores, beside a build. One had `RLIMIT_DATA` of 1.25 times its limit, and was restarted before each of 66 loads of 4 s. They cover the data routes in their formats,
status and metrics, four admin routes, and four mixes. They have up to 3,500 clients, values of 16 MiB, batches of 32 MB, tables of 30 MB, and readers that stall. The other admin routes, TLS and uploads were not loaded.

| Limit | Cap | Survived | Highest data segment |
| --- | --- | --- | --- |
| 256 MB, the default | 320 MB | 66 of 66. The excess got 503, or waited. | 211 MB for listings of archives, and otherwise 187 MB |
| 128 MB | 160 MB | 63 of 66 | 138 MB among those |

One of the three was 2,000 listings of archives: an admin request counted only for its body. It now reserves 128 KiB, and that load takes 119 MB.

**Still open, at 128 MB.** A mix of gets, puts and scans of 16 MiB needs about 200 MB. A request counts for at most 5/32 of the limit, so that an idle peer serves it, and several such
requests run at once. Admitting only one would save 49 MB of that, and was not tried. 500 stalled listings of unavailable keys need 180 MB, because an operator's budgets do not follow the limit.
`only_one_scan_of_the_largest_value_fits_in_the_lowest_memory_limit` is expected to fail.

**Wrong guesses.** The tester and the model both blamed the connections. Halving them only lowered the peak from 186 to 161 MB. Boxing the planning of a scan
left the same future in every get. With all three fixes the tester's load takes 119 MB.

**Cost.** With TLS, or at 128 MB, a peer serves 2,083 connections. Each page costs one more allocation.

**Tests.** `connections_count_toward_the_memory_limit` fails without its fix. `admin_requests_are_bounded_and_each_has_room_for_its_body` covers the reservation. `meter_counts_the_whole_buffer_of_an_unfinished_response` and
`only_an_abandoned_response_loses_its_buffer` cover the buffers. No test checks the size of the futures.
