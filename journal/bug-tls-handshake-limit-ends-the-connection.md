# The limit on a TLS handshake ended valid connections

**Found by** a full run of CI, in which an import over TLS failed once with "batch is unreadable after 97990 bytes".

**Cause.** The server reads at most 8 KiB until the handshake has ended, through `Take`. A client sends its first request right after its last handshake message, so a slow
server receives both at once. If the first record of the request was longer than the rest of the limit, `Take` returned 0 bytes, and rustls recorded the end of the input.
The connection then failed at the first read that had to wait. No release has this limit.

**Fix.** At the limit the reader blocks instead. The handshake fails only if it is then unfinished.

**Tests.** `test_long_request_that_arrives_with_the_end_of_the_handshake_keeps_the_connection` fails without the fix. `test_peer_closes_a_connection_whose_handshake_is_too_long`
covers the limit, which had no test.
