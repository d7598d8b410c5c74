# A client failed over to another network

**Found by** an independent tester (a model). On a machine with a default cluster and a default peer, `cluster down`
during a `delete-range` made it delete up to 44,150 keys of the real network. Python and import wrote to the wrong one.

**Cause.** After a failure, a client repeated the whole search for a default, which spans both.

**Fix.** Both clients decide once between the cluster and the peer, and search again only within that choice.

**Cost.** One more status request when Python's default client connects. A directory that is deleted and created anew
under a running client is still followed.

**Test.** `test_default_client_stays_in_its_network` and `test_import_stays_in_its_network` in `python/tests/`. It
failed before the fix.
