//! Checks that a coordinator may write the keys that it stores.
//!
//! A version exists only after 12 holders have answered its store round, so that round is the one
//! that is checked. Commits, Sync, repair and handoff only spread what a store round has admitted.

use dorado_core::{Key, PeerId};
use dorado_net::{AccessError, Scope};

use super::Holder;
use crate::rpc::messages::AuthorityClaim;

impl Holder {
    /// Fails unless `claim` lets `sender` write every key of `rows`. Returns false if the claim is
    /// an id whose proof this holder does not have.
    pub fn check_claim<T>(
        &self,
        sender: PeerId,
        claim: &AuthorityClaim,
        rows: &[(Key, T)],
    ) -> Result<bool, AccessError> {
        let id = match claim {
            AuthorityClaim::Id(id) => *id,
            AuthorityClaim::Proof(proof) => proof.get_id(),
        };
        self.ring.check_not_revoked(id)?;
        let check_rows =
            |scope: &Scope| rows.iter().try_for_each(|(key, _)| scope.check_write(key));
        if let Some(scope) = self.scopes.lock().get(&(id, sender)) {
            return check_rows(scope).map(|()| true);
        }
        let AuthorityClaim::Proof(proof) = claim else { return Ok(false) };
        let scope = proof.verify(&self.config.root_public_key, sender)?;
        self.scopes.lock().insert((id, sender), scope.clone());
        check_rows(scope).map(|()| true)
    }
}
