# Stalled requests of one station blocked every put, and its own revocation

Found by an independent tester (a model), on real peers. A station sent only the headers of 16 batches of 32 MiB. The peer then refused
`dorado revoke` and every put, also after it had learned the revocation from another peer.

**Cause.** All bodies shared one budget, which large ones could take entirely, and nothing ended a request in progress.

**Fix.** Admin requests have a budget of their own. Requests of over 256 KiB cannot take the last sixteenth of a budget. A revocation
[ends the requests](bug-revoked-request-continues.md). The declared length is still charged at once. Charging bytes as they arrive
would not stop a client that sends all but the last one, and would refuse honest bodies halfway.

**Cost.** Until it is revoked, a credential can still make its peer refuse large writes: there are no quotas.

**Test.** `stalled_body_neither_blocks_nor_outlives_its_revocation`, which failed before the fix.
