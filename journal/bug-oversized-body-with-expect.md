# An oversized body with `Expect` got a broken pipe instead of 413

Found by an independent tester (a model), with a client that sends `Expect: 100-continue` and does not wait.

**Cause.** Such a body was not discarded, because reading it would send `100 Continue`. The socket was closed with unread input, and its
reset destroyed the response.

**Fix.** Before it closes any connection, the server ends its output and discards the input, until 2 s pass without any, or 30 s in all.
That also delivers the 431 for long headers.

**Cost.** A client that leaves its end open counts as a connection for 2 s longer.

**Test.** `oversized_body_gets_its_error_if_the_client_does_not_wait_for_continue`, which failed before the fix.

**A second form.** That test failed with the same broken pipe in 1 of 3 runs of its suite on an overloaded machine, and in none of 600 runs
alone. The probable cause is a stall of its client for 2 s, which ended the discarding. A deliberate stall gave the same error. Now only the
first input must come within 2 s, and the rest has the 30 s that the reference promises. A client could already use them by sending
slowly. `oversized_body_gets_its_error_if_its_upload_stalls` failed before this.
