# An oversized body with `Expect` got a broken pipe instead of 413

Found by an independent tester (a model), with a client that sends `Expect: 100-continue` and does not wait.

**Cause.** Such a body was not discarded, because reading it would send `100 Continue`. The socket was closed with unread input, and its
reset destroyed the response.

**Fix.** Before it closes any connection, the server ends its output and discards the input, until 2 s pass without any, or 30 s in all.
That also delivers the 431 for long headers.

**Cost.** A client that leaves its end open counts as a connection for 2 s longer.

**Test.** `oversized_body_gets_its_error_if_the_client_does_not_wait_for_continue`, which failed before the fix.

**A second form.** That test failed with the same broken pipe in 5 of 11 runs of its suite on an overloaded machine, and in none of 600 runs
alone. In the suite it took 3 to 7 s instead of 0.1 s, and a stall of its client for 2 s ended the discarding. A deliberate stall gave the same
error. After a refused request with `Expect`, the API now discards for the 30 s that the reference promises, as it does without that header.
`oversized_body_gets_its_error_if_its_upload_stalls` failed before this. A first attempt kept the 2 s for the first input only, and failed in 1
of 7 runs, because the stall can precede the body.
