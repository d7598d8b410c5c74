//! The retention policy, as the root key signs it.

use dorado_core::{packing, retention::RetentionPolicy};
use serde::{Deserialize, Serialize};

use crate::{RootKey, RootPublicKey, identity::Signature};

const POLICY_PREFIX: &[u8] = b"dorado retention policy 1\0";

fn encode_message(policy: &RetentionPolicy) -> Vec<u8> {
    [POLICY_PREFIX, &packing::encode(policy)].concat()
}

/// Orders policies: the serial number, and a digest for two with the same one.
pub type PolicyRank = (u64, u32);

/// The root key's statement of how long readings are kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedPolicy {
    /// What is signed.
    pub policy: RetentionPolicy,
    signature: Signature,
}

impl RootKey {
    /// Signs `policy`.
    pub fn sign_policy(&self, policy: RetentionPolicy) -> SignedPolicy {
        SignedPolicy { signature: self.0.sign_bytes(&encode_message(&policy)), policy }
    }
}

impl SignedPolicy {
    /// Returns true if the key of `root` signed this policy.
    pub fn is_signed_by(&self, root: &RootPublicKey) -> bool {
        self.signature.is_valid(&root.0, &encode_message(&self.policy))
    }

    /// Returns the rank. The policy with the highest applies.
    pub fn compute_rank(&self) -> PolicyRank {
        let hash = blake3::hash(&encode_message(&self.policy));
        (self.policy.serial, u32::from_le_bytes(hash.as_bytes().as_chunks().0[0]))
    }
}
