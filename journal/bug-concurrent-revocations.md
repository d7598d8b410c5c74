# Concurrent revocations lost a range

**Found by** an independent tester (a model), on real peers.

**How it showed.** Eight `dorado revoke peer` commands ran at once on one network directory, as `xargs -P` starts them. Seven or eight succeeded without `--force`, and all 2,000 values were lost. One after another, two succeeded.

**Cause.** Each command checked the ranges before any had sent its revocation, so each counted the others' peers as remaining holders.

**Fix.** A command holds the lock of the root key from its check until its revocation is in the ledger. The lock alone would leave a gap: the next command can select a peer that gossip has not reached. So that peer is first sent the ledger's revocations of peers and invitations. The revocation of a credential and a forced one take no lock, because they check nothing and may be urgent.

**Failed attempt.** They were at first sent only if the peer had fewer revocations than the ledger. A second tester (a model) revoked credentials from a copy of the directory, which hid the difference, and lost a range in 3 of 5 runs with 100 peers.

**Limit.** Copies of a network directory share no lock. A holder that another copy revokes during the check counts against the loss budget, as one that fails at that time does. `concurrent_revocation_checks_keep_twelve_holders` is expected to fail.

**Cost.** Two more requests for each revoked peer or invitation in the ledger, and concurrent commands wait for each other.

**Test.** `concurrent_revocations_keep_twelve_holders`. Without the fix, all 7 of its commands succeed. `selected_peer_gets_the_revocations_of_the_ledger_before_a_check` fails with the first attempt.
