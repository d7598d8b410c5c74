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

**Wrong guesses.** The tester and the model both blamed the connections. Halving them only lowered the peak from 186 to 161 MB. Boxing the planning of a scan
left the same future in every get.

**Cost.** With TLS, or at 128 MB, a peer serves 2,083 connections. Each page costs one more allocation.

**Tests.** `connections_count_toward_the_memory_limit` fails without its fix. `meter_counts_the_whole_buffer_of_an_unfinished_response` and
`only_an_abandoned_response_loses_its_buffer` cover the buffers. No test checks the size of the futures.
