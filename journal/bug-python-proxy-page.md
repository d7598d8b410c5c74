# Python's `get` returned a proxy's page as the value

**Found by** an independent tester (a model). With `error_page 502 = /maintenance.html`, nginx answers 200 while the peer is down.

**Cause.** The client took any status 200 for the peer's. `set_station` and `remove_station` also reported success, `put`, `delete` and
`stations` raised `JSONDecodeError` or `KeyError`, and a scan advised to install another release. After a proxy's redirect,
`may_take_effect` was false.

**Fix.** Each reader requires what only a peer sends: `Dorado-Version`, the members of its JSON object, or the scan's media type. Anything
else counts as a failed connection, so the outcome of a write is unknown, a scan is incomplete, and the next request prefers another peer.

**Cost.** A proxy that removes `Dorado-Version` now breaks `get`, as it does for the command.

**Test.** `test_page_of_a_proxy_is_an_error` in `python/tests/`, with 9 requests and 5 pages. All 45 cases failed before the fix.
