# Both clients waited for ever on a half-open connection

**Found by** an independent tester (a model). They still waited after 150 s.

**Cause.** A silent connection was kept while a status request on another one succeeded.

**Fix.** TCP keepalive and `TCP_USER_TIMEOUT` end it after 20 s without an acknowledgement. The second covers a request
that was sent into such a connection, for which no keepalive runs.

**Cost.** A path that is down for over 20 s fails the request.

**Test.** `test_half_open_connection_ends_a_scan` in `python/tests/`. A socket filter drops the packets, which needs no
privilege. It failed before the fix.
