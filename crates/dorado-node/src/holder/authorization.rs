//! Checks that a coordinator may write the keys that it stores.
//!
//! A version exists only after 12 holders have answered its store round, so that round is the one
//! that is checked. Commits, Sync, repair and handoff only spread what a store round has admitted.

use dorado_core::PeerId;
use dorado_net::{AccessError, CredentialLimits, Scope};

use super::Holder;
use crate::rpc::messages::{AuthorityClaim, StoreFragments};

impl Holder {
    /// Fails unless the claim of `request` lets `sender` write each of its keys. Returns its scope, or
    /// `None` if the claim is an id whose proof this holder does not have.
    pub fn check_claim(
        &self,
        sender: PeerId,
        StoreFragments { claim, rows, .. }: &StoreFragments,
    ) -> Result<Option<Scope>, AccessError> {
        let id = match claim {
            AuthorityClaim::Id(id) => *id,
            AuthorityClaim::Proof(proof) => proof.get_id(),
        };
        let check_rows = |scope: &Scope, limits: CredentialLimits| {
            self.ring.check_credential(id, limits)?;
            self.ring.check_not_suspended(scope)?;
            rows.0.iter().try_for_each(|(key, _)| scope.check_write(key))
        };
        if let Some((scope, limits)) = self.scopes.lock().get(&(id, sender)) {
            return check_rows(scope, *limits).map(|()| Some(scope.clone()));
        }
        let AuthorityClaim::Proof(proof) = claim else { return Ok(None) };
        let scope = proof.verify(&self.config.root_public_key, sender)?;
        self.scopes.lock().insert((id, sender), (scope.clone(), proof.get_limits()));
        check_rows(scope, proof.get_limits()).map(|()| Some(scope.clone()))
    }
}
