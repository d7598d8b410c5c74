# Concurrent imports through one healthy peer failed

**Found by** an independent tester (a model), who tried to break the new memory limits of the API. Of 8 imports of
40,000 rows at once, 5 or 6 exited with `overloaded`. Release 3119c58 served all 8, at any cost in memory. No data was lost.

**Cause.** Each import keeps 8 batches in flight, and the limit admits about 21. The client counted each refusal as one
of its 3 retries, so it gave up after 4 s although the peer was making progress.

**Fix.** `import`, `delete-range` and an export of all stations, whose prefetches overloaded a peer in 3119c58 too, repeat
a request that was shed, for up to a minute in each attempt. Raising the limit
would only have moved the number of imports at which they fail. The cost is that a peer which stays overloaded is
reported after 4 minutes instead of 4 s.

**Test.** `import_and_delete_range_wait_for_an_overloaded_peer` puts a proxy that sheds 5 of 6 requests before a real peer.
