# A revocation through a revoked peer reported success

**Found by** an independent tester (a model), on real peers.

**How it showed.** An operator revoked an invitation, and then a credential through a peer of that invitation. The command said that gossip would do the rest. The credential still wrote through every other peer.

**Cause.** `install_revocation` counted every peer that confirmed. Revoked peers that lack their own revocation accept each other, and no other peer accepts them.

**Fix.** The request fails if the peer had its own revocation or a refusal as revoked before it, or meets such a refusal while it sends. The ledger then does not record it. A peer can still send its own revocation. It also still applies the revocation itself, so its API refuses the credential.

**Cost.** Repeating a peer's revocation through that same peer is now an error.

**Test.** `revocation_through_a_revoked_peer_fails`.
