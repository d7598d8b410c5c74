//! The coordinator's side of authorization: verifies a client's token once, and names it to holders.

use std::sync::Arc;

use dorado_core::Incarnation;
use dorado_net::{AccessCredential, AccessError, AuthorityProof, KeyId, Scope, Subject};

use crate::{peer::Peer, rpc::messages::AuthorityClaim};

/// The proof goes with every request in this fraction of the failure timeout after the first,
/// because those may overtake it.
const PROOF_PERIOD_DIVISOR: u32 = 10;
/// Failure timeouts after which a holder is sent the proof again. A holder that has lost it asks for
/// it, but a write does not wait for its slowest holders' answers.
const PROOF_REPEAT_TIMEOUTS: u32 = 20;

/// A verified credential, without its private key.
#[derive(Debug)]
pub struct Authority {
    pub id: KeyId,
    pub scope: Scope,
    proof: AuthorityProof,
}

impl Authority {
    /// Returns the claim that any holder can verify.
    pub fn create_full_claim(&self) -> AuthorityClaim {
        AuthorityClaim::Proof(Box::new(self.proof.clone()))
    }
}

impl Peer {
    /// Returns the authority of a credential of this network that is not revoked.
    ///
    /// The cache is indexed by a hash, so the time of a lookup reveals nothing about other tokens.
    pub fn verify_token(&self, token: &str) -> Result<Arc<Authority>, AccessError> {
        let token_hash = blake3::hash(token.as_bytes()).into();
        let cached = self.access.authorities.lock().get(&token_hash).cloned();
        let authority = match cached {
            Some(authority) => authority,
            None => {
                let proof = AccessCredential::from_token(token)?.create_proof(self.get_id());
                let scope = proof.verify(&self.config.root_public_key, self.get_id())?.clone();
                let authority = Arc::new(Authority { id: proof.get_id(), scope, proof });
                self.access.authorities.lock().insert(token_hash, authority.clone());
                authority
            }
        };
        self.check_not_revoked(authority.id)?;
        Ok(authority)
    }

    pub fn check_not_revoked(&self, credential: KeyId) -> Result<(), AccessError> {
        match self.config.revocations.contains(Subject::Credential(credential)) {
            true => Err(AccessError::Revoked(credential)),
            false => Ok(()),
        }
    }

    /// Returns the claim for a request to the holder process `holder`: usually only the id.
    pub fn create_claim(&self, authority: &Authority, holder: Incarnation) -> AuthorityClaim {
        let (now, timeout) = (self.runtime.now(), self.config.failure_timeout);
        let mut proof_times = self.access.proof_times.lock();
        let age = proof_times.get(&(authority.id, holder)).map(|time| now.saturating_sub(*time));
        match age.filter(|age| *age < timeout * PROOF_REPEAT_TIMEOUTS) {
            Some(age) if age > timeout / PROOF_PERIOD_DIVISOR => {
                return AuthorityClaim::Id(authority.id);
            }
            Some(_) => {}
            None => proof_times.insert((authority.id, holder), now),
        }
        authority.create_full_claim()
    }
}
