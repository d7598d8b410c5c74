# Python's `get` returned an empty value after a broken connection

**Found by** an independent tester (a model). 145 of 213 cuts of a response did so.

**Cause.** `http.client` takes the end of the stream for the end of the headers.

**Fix.** A response needs a length or chunks, unless it is a scan's, which ends with its summary.

**Cost.** A proxy that removes both cannot be used.

**Test.** `test_response_that_ends_in_its_headers_is_an_error` in `python/tests/`. It failed before the fix.
