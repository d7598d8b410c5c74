# An upload on a reused connection lost everything after `#`

**Found by** an independent tester (a model). It got `success`, and without its `dateutc` was stored at the current
time. A JSON body got `success` and stored no field.

**Cause.** Only the first request of a connection was repaired, and the parser drops a fragment silently. Any body was
parsed as a form.

**Fix.** Every request line is repaired. That needs the end of each body, so a small state machine follows lengths and
chunks, and leaves all errors to the parser. Turning keep-alive off was simpler, but would have [lost pipelined
uploads](bug-upload-lost-after-disconnect.md). A body that is no form gets 400.

**Cost.** One more copy of each upload.

**Test.** `test_every_request_of_a_connection_is_repaired` and `test_body_that_is_not_a_form_is_refused` in
`python/tests/`. It failed before the fix.
