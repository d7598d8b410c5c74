# Received uploads were lost if the client closed without reading

**Found by** an independent tester (a model). 2 of 10 on one connection were stored.

**Cause.** The failed write of a response ended the connection, with the requests that waited in it. Two uploads for one
second also refused each other, through a lock that guarded writes have since replaced.

**Fix.** After a failed write, responses are discarded and the remaining input is served.

**Cost.** None.

**Test.** `test_uploads_are_stored_although_no_response_is_read` in `python/tests/`. It failed before the fix.
