# After `revoke peer`, `cluster up` failed and killed every peer

Found by an independent tester (a model), on a local cluster without any fault.

**Cause.** The launcher waited for every recorded peer to join, which a revoked one never does, and killed its children at the timeout.

**Fix.** The launcher stops each peer whose id the ledger lists as revoked, and goes on. It takes the id from the running peer, because
the recorded one is outdated once a data directory is replaced. If another peer of a restarted cluster does not join, the command
fails but leaves the peers running.

**Cost.** None.

**Test.** `cluster_restarts_without_its_revoked_peer`, which failed before the fix.
