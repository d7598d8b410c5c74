# An oversized body with `Expect` got a broken pipe instead of 413

Found by an independent tester (a model), with a client that sends `Expect: 100-continue` and does not wait.

**Cause.** Such a body was not discarded, because reading it would send `100 Continue`. The socket was closed with unread input, and its
reset destroyed the response.

**Fix.** Before it closes any connection, the server ends its output and discards the input, until 2 s pass without any, or 30 s in all.
That also delivers the 431 for long headers.

**Cost.** A client that leaves its end open counts as a connection for 2 s longer.

**Test.** `oversized_body_gets_its_error_if_the_client_does_not_wait_for_continue`, which failed before the fix.
