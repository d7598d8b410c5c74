# A pending declaration of c30ed86 blocked recovery

**Found by** an independent tester (a model).

**How it showed.** After the upgrade, every `declare-lost` and `accept-restore` exited with 1.

**Cause.** The command and the route that cancel it decoded only the present encoding.

**Fix.** Both use `decode_signed_descriptor`. The other callers of `packing::decode` get descriptors from a peer of the same release.

**Test.** `pending_declaration_of_an_earlier_release_is_cancelled`.
