# Connections without a token exhausted memory and file descriptors

Found by an independent tester (a model), on real peers. 4,000 connections that had each sent one refused put took 1.7 GB. With a limit of
1,024 file descriptors, 1,050 idle connections failed the store.

**Cause.** Discarding a body grew the connection's read buffer to 400 KB, and unfinished headers could take 128 KiB. Both listeners had
fixed limits on connections, whatever the process could open.

**Fix.** A connection's buffers and its headers are limited to 16 KiB; the longest valid request has about 11 KB. Before each accept, a
listener derives its limit from the current limit on descriptors, less those for other peers and the store. While connections
wait in the backlog, an idle refused one is closed after 250 ms instead of 2 s.

**Cost.** Headers of 16 to 128 KiB now get 431. A large body takes more system calls. With 1,024 descriptors and the home profile, the
API serves 128 connections.

**Tests.** `connection_does_not_buffer_long_headers` and `idle_connections_leave_file_descriptors_for_the_store`. Both failed before the fix.
