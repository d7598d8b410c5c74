//! Verifies a client's token once, and names it to holders.

use std::sync::Arc;

use dorado_core::{Incarnation, archive::Origin};
use dorado_net::{AccessCredential, AccessError, AuthorityProof, CredentialLimits, KeyId, Scope};

use super::Coordinator;
use crate::rpc::messages::AuthorityClaim;

/// A verified credential, without its private key.
#[derive(Clone, Debug)]
pub struct Authority {
    pub id: KeyId,
    pub scope: Scope,
    pub limits: CredentialLimits,
    /// What the writes with this credential record as their origin.
    pub origin: Origin,
    proof: AuthorityProof,
}

impl Authority {
    pub fn with_origin(&self, origin: Origin) -> Authority {
        Authority { origin, ..self.clone() }
    }

    /// Returns the claim for a holder that has verified the proof.
    pub fn create_short_claim(&self) -> AuthorityClaim {
        AuthorityClaim::Id(self.id)
    }

    /// Returns the claim that any holder can verify.
    pub fn create_full_claim(&self) -> AuthorityClaim {
        AuthorityClaim::Proof(Box::new(self.proof.clone()))
    }
}

impl Coordinator {
    /// Returns the authority of a credential of this network that is not revoked or expired.
    ///
    /// The cache is indexed by a hash, so the time of a lookup reveals nothing about other tokens.
    pub fn verify_token(&self, token: &str) -> Result<Arc<Authority>, AccessError> {
        let token_hash = blake3::hash(token.as_bytes()).into();
        let cached = self.authorities.lock().get(&token_hash).cloned();
        let authority = match cached {
            Some(authority) => authority,
            None => {
                let proof = AccessCredential::from_token(token)?.create_proof(self.ring.get_id());
                let scope = proof.verify(&self.config.root_public_key, self.ring.get_id())?.clone();
                let authority = Arc::new(Authority {
                    id: proof.get_id(),
                    scope,
                    limits: proof.get_limits(),
                    origin: Origin::Client,
                    proof,
                });
                self.authorities.lock().insert(token_hash, authority.clone());
                authority
            }
        };
        self.ring.check_credential(authority.id, authority.limits)?;
        Ok(authority)
    }

    /// Returns the claim for a request to the holder process `holder`: usually only the id.
    pub fn create_claim(&self, authority: &Authority, holder: Incarnation) -> AuthorityClaim {
        let now = self.runtime.now();
        let mut proof_times = self.proof_times.lock();
        let age = proof_times.get(&(authority.id, holder)).map(|time| now.saturating_sub(*time));
        match age.filter(|age| *age < self.timing.proof_repeat_interval) {
            Some(age) if age > self.timing.proof_period => {
                return AuthorityClaim::Id(authority.id);
            }
            Some(_) => {}
            None => proof_times.insert((authority.id, holder), now),
        }
        authority.create_full_claim()
    }
}
