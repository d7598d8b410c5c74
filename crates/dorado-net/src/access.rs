//! Clients' credentials, and the proof with which a coordinator writes on a client's behalf.
//!
//! The root key signs a grant: a scope, its limits and a public key. The credential is that grant with
//! its private key. A coordinator that is shown the credential signs its own peer id with that key, and
//! sends holders only the result. So a holder, which knows the sender of every request from TLS,
//! can verify the authority but cannot use it.

use std::{fmt, time::Duration};

use dorado_core::registry_key::split_registry_key;
use dorado_core::{PeerId, packing, station_limits::WriteRate};
use serde::{Deserialize, Serialize};

use crate::{
    CodeError, KeyId, RootKey, RootPublicKey,
    code::{decode_code, encode_code},
    identity::{SecretKey, Signature},
};

const CODE_KIND: &str = "credential";
const GRANT_PREFIX: &[u8] = b"dorado grant 1\0";
const PROOF_PREFIX: &[u8] = b"dorado authority proof 1\0";

/// What a credential may write. Every credential may read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// Every key.
    Operator,
    /// The keys that start with this station's name and `/`, and its keys in the registry.
    Station(String),
    /// Nothing.
    Reader,
}

impl Scope {
    /// Fails unless this scope may write `key`.
    pub fn check_write(&self, key: &[u8]) -> Result<(), AccessError> {
        let is_own_key = |station: &str| {
            key.strip_prefix(station.as_bytes()).is_some_and(|rest| rest.starts_with(b"/"))
                || split_registry_key(key).is_some_and(|(_, owner)| owner == station)
        };
        match self {
            Scope::Operator => Ok(()),
            Scope::Station(station) if is_own_key(station) => Ok(()),
            Scope::Station(station) => Err(AccessError::OtherStation {
                station: station.clone(),
                key: String::from_utf8_lossy(key).into_owned(),
            }),
            Scope::Reader => Err(AccessError::ReadOnly),
        }
    }
}

/// How much and for how long a credential may be used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialLimits {
    /// The rate of a station, in place of the network's default.
    pub rate: Option<WriteRate>,
    /// The Unix time from which the credential is refused.
    pub expiry_time_s: Option<u64>,
}

impl CredentialLimits {
    /// Returns true if the credential is refused at `unix_time`.
    pub fn has_expired(&self, unix_time: Duration) -> bool {
        self.expiry_time_s.is_some_and(|time_s| unix_time.as_secs() >= time_s)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "EncodedGrant", into = "EncodedGrant")]
struct Grant {
    scope: Scope,
    limits: CredentialLimits,
}

/// A grant without limits has the encoding of its [`Scope`], as in released tokens.
#[derive(Serialize, Deserialize)]
enum EncodedGrant {
    Operator,
    Station(String),
    Reader,
    Limited(Scope, CredentialLimits),
}

impl From<Grant> for EncodedGrant {
    fn from(Grant { scope, limits }: Grant) -> EncodedGrant {
        match scope {
            _ if limits != CredentialLimits::default() => EncodedGrant::Limited(scope, limits),
            Scope::Operator => EncodedGrant::Operator,
            Scope::Station(station) => EncodedGrant::Station(station),
            Scope::Reader => EncodedGrant::Reader,
        }
    }
}

impl From<EncodedGrant> for Grant {
    fn from(encoded: EncodedGrant) -> Grant {
        let scope = match encoded {
            EncodedGrant::Limited(scope, limits) => return Grant { scope, limits },
            EncodedGrant::Operator => Scope::Operator,
            EncodedGrant::Station(station) => Scope::Station(station),
            EncodedGrant::Reader => Scope::Reader,
        };
        Grant { scope, limits: CredentialLimits::default() }
    }
}

/// Why a credential is not accepted, or may not write a key.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    /// The text is no credential.
    #[error(transparent)]
    Malformed(#[from] CodeError),
    /// The root key did not sign the grant.
    #[error("the credential is not from this network's root key")]
    ForeignCredential,
    /// The credential's key did not sign the proof for the peer that sent it.
    #[error("credential {credential} has not authorized peer {peer} to write")]
    InvalidProof {
        /// The credential that the proof names.
        credential: KeyId,
        /// The sender of the proof.
        peer: PeerId,
    },
    /// The root key has revoked the credential.
    #[error("credential {0} is revoked")]
    Revoked(KeyId),
    /// The clock of the peer that checks the credential has passed its expiry time.
    #[error("credential {0} has expired: ask the network's operator for a new one")]
    Expired(KeyId),
    /// The network's policy lists this station as suspended.
    #[error("the network's operator has suspended station {0:?}")]
    Suspended(String),
    /// The request has no credential.
    #[error(
        "a peer's own API token is read-only: a write requires a station or operator credential"
    )]
    NoCredential,
    /// The credential is a reader's.
    #[error("the credential is read-only")]
    ReadOnly,
    /// The credential is a station's, and the key is not.
    #[error(
        "the credential of station {station:?} writes only keys that start with \"{station}/\", \
         not {key:?}"
    )]
    OtherStation {
        /// The station of the credential.
        station: String,
        /// The refused key.
        key: String,
    },
}

fn encode_grant(grant: &Grant, public_key: &[u8; 32]) -> Vec<u8> {
    [GRANT_PREFIX, &packing::encode(&(grant, public_key))].concat()
}

fn encode_delegation(peer: PeerId) -> Vec<u8> {
    [PROOF_PREFIX, &peer.0].concat()
}

/// A client's secret, which it sends to a coordinator as its bearer token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccessCredential {
    grant: Grant,
    key: SecretKey,
    root_signature: Signature,
}

impl RootKey {
    /// Creates a credential with a new random key.
    pub fn issue_credential(&self, scope: Scope) -> AccessCredential {
        self.issue_limited_credential(scope, CredentialLimits::default())
    }

    /// Creates a credential with `limits` and a new random key.
    pub fn issue_limited_credential(
        &self,
        scope: Scope,
        limits: CredentialLimits,
    ) -> AccessCredential {
        self.sign_grant(Grant { scope, limits }, SecretKey::generate())
    }

    /// Creates the credential that `seed` determines.
    pub fn issue_credential_from_seed(&self, scope: Scope, seed: [u8; 32]) -> AccessCredential {
        self.sign_grant(Grant { scope, limits: CredentialLimits::default() }, SecretKey(seed))
    }

    fn sign_grant(&self, grant: Grant, key: SecretKey) -> AccessCredential {
        let root_signature = self.0.sign_bytes(&encode_grant(&grant, &key.get_public_key()));
        AccessCredential { grant, key, root_signature }
    }
}

impl AccessCredential {
    /// Parses the output of [`AccessCredential::to_token`]. It does not verify the signature.
    pub fn from_token(token: &str) -> Result<AccessCredential, CodeError> {
        decode_code(CODE_KIND, token)
    }

    /// Encodes the credential as one word. The text is secret.
    pub fn to_token(&self) -> String {
        encode_code(CODE_KIND, self)
    }

    /// Returns the id by which the credential is revoked.
    pub fn get_id(&self) -> KeyId {
        KeyId::from_public_key(&self.key.get_public_key())
    }

    /// Returns what the credential may write.
    pub fn get_scope(&self) -> &Scope {
        &self.grant.scope
    }

    /// Returns its rate and its expiry time.
    pub fn get_limits(&self) -> CredentialLimits {
        self.grant.limits
    }

    /// Returns the proof that lets `coordinator`, and no other peer, write with this credential.
    pub fn create_proof(&self, coordinator: PeerId) -> AuthorityProof {
        AuthorityProof {
            grant: self.grant.clone(),
            public_key: self.key.get_public_key(),
            root_signature: self.root_signature,
            signature: self.key.sign_bytes(&encode_delegation(coordinator)),
        }
    }
}

/// Shows that one peer may write within a scope. It is not secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct AuthorityProof {
    grant: Grant,
    public_key: [u8; 32],
    root_signature: Signature,
    signature: Signature,
}

impl AuthorityProof {
    /// Returns the id of the credential.
    pub fn get_id(&self) -> KeyId {
        KeyId::from_public_key(&self.public_key)
    }

    /// Returns the limits of the credential, which [`AuthorityProof::verify`] also verifies.
    pub fn get_limits(&self) -> CredentialLimits {
        self.grant.limits
    }

    /// Returns the scope in which `sender` may write. It costs up to two signature verifications, and
    /// does not consider revocations.
    pub fn verify(&self, root: &RootPublicKey, sender: PeerId) -> Result<&Scope, AccessError> {
        if !self.root_signature.is_valid(&root.0, &encode_grant(&self.grant, &self.public_key)) {
            return Err(AccessError::ForeignCredential);
        }
        if !self.signature.is_valid(&self.public_key, &encode_delegation(sender)) {
            return Err(AccessError::InvalidProof { credential: self.get_id(), peer: sender });
        }
        Ok(&self.grant.scope)
    }
}

impl fmt::Debug for AuthorityProof {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("AuthorityProof").field(&self.get_id()).field(&self.grant).finish()
    }
}
