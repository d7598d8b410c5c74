//! The keys of a network and of a peer.
//!
//! A peer id is a hash of the peer's own public key, so no peer can impersonate another. Each kind
//! of signed message has a prefix of its own, so no signature is valid for two purposes.

use std::{fmt, num::ParseIntError, str::FromStr};

use dorado_core::PeerId;
use ring::signature::{Ed25519KeyPair, KeyPair as _};
use serde::{Deserialize, Serialize};

use crate::{CodeError, signatures::verify_cached_signature};

/// The DER encoding of an Ed25519 PKCS#8 key up to its 32-byte seed (RFC 8410, section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The contents of an Ed25519 `SubjectPublicKeyInfo` up to its 32-byte key (RFC 8410, section 4).
pub const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// A certificate's signed bytes start with 0x30, so no signed message is also a certificate.
const MESSAGE_PREFIX: &[u8] = b"dorado root message 1\0";

/// The label of the PEM block of a private key.
pub const KEY_LABEL: &str = "PRIVATE KEY";

/// Why a key or an invitation could not be parsed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IdentityError {
    /// The text is not PEM.
    #[error("invalid PEM: {0}")]
    InvalidPem(String),
    /// The text is PEM of another kind, such as an invitation where a key is expected.
    #[error("expected the PEM blocks {expected:?}, found {found:?}")]
    UnexpectedBlocks {
        /// The labels of the required blocks, in order.
        expected: &'static [&'static str],
        /// The labels of the blocks in the text.
        found: Vec<String>,
    },
    /// The private key has another algorithm or encoding.
    #[error("the private key is not an Ed25519 key in PKCS#8 version 1")]
    InvalidKey,
    /// The parts of the invitation are corrupt or do not belong together.
    #[error("the invitation's keys and certificate do not form a valid chain: {0}")]
    InvalidChain(String),
    /// The text is not an invitation code.
    #[error(transparent)]
    InvalidCode(#[from] CodeError),
}

/// Returns the contents of the PEM blocks of `text`, which must have the labels `expected`.
pub fn parse_blocks<const N: usize>(
    text: &str,
    expected: &'static [&'static str; N],
) -> Result<[Vec<u8>; N], IdentityError> {
    let blocks =
        pem::parse_many(text).map_err(|error| IdentityError::InvalidPem(error.to_string()))?;
    let found: Vec<String> = blocks.iter().map(|block| block.tag().to_owned()).collect();
    if found != expected {
        return Err(IdentityError::UnexpectedBlocks { expected, found });
    }
    Ok(std::array::from_fn(|index| blocks[index].contents().to_vec()))
}

/// Returns the PEM block with `label` and `contents`.
pub fn encode_block(label: &str, contents: &[u8]) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&pem::Pem::new(label, contents), config)
}

/// Returns the Ed25519 key in the contents of a `SubjectPublicKeyInfo`.
pub fn parse_public_key(contents: &[u8]) -> Option<[u8; 32]> {
    contents.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok()
}

/// Returns the id of the peer that has `public_key`.
pub fn derive_peer_id(public_key: &[u8; 32]) -> PeerId {
    let hash = blake3::hash(public_key);
    PeerId(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// Names an invitation or a credential: the first 8 bytes of the BLAKE3 hash of its public key.
/// Only the root key's owner chooses such keys, so 64 bits suffice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId([u8; 8]);

impl KeyId {
    /// Returns the id of `public_key`.
    pub fn from_public_key(public_key: &[u8; 32]) -> KeyId {
        KeyId(blake3::hash(public_key).as_bytes().as_chunks().0[0])
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", u64::from_be_bytes(self.0))
    }
}

impl fmt::Debug for KeyId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for KeyId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<KeyId, ParseIntError> {
        u64::from_str_radix(text, 16).map(|id| KeyId(id.to_be_bytes()))
    }
}

/// An Ed25519 signature, as its two halves.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Signature([[u8; 32]; 2]);

impl Signature {
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    pub fn is_valid(&self, public_key: &[u8; 32], message: &[u8]) -> bool {
        verify_cached_signature(public_key, message, self.as_bytes())
    }
}

/// An Ed25519 seed.
#[derive(Clone, Serialize, Deserialize)]
pub struct SecretKey(pub(crate) [u8; 32]);

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}

impl SecretKey {
    /// Creates a random key.
    pub fn generate() -> SecretKey {
        let seed = ring::rand::generate(&ring::rand::SystemRandom::new());
        SecretKey(seed.expect("the operating system provides random bytes").expose())
    }

    /// Parses the output of [`SecretKey::to_der`].
    pub fn from_der(der: &[u8]) -> Result<SecretKey, IdentityError> {
        let seed = der.strip_prefix(PKCS8_PREFIX).and_then(|seed| seed.try_into().ok());
        seed.map(SecretKey).ok_or(IdentityError::InvalidKey)
    }

    fn from_pem(text: &str) -> Result<SecretKey, IdentityError> {
        let [der] = parse_blocks(text, &[KEY_LABEL])?;
        SecretKey::from_der(&der)
    }

    /// Encodes the key as PKCS#8 DER.
    pub fn to_der(&self) -> Vec<u8> {
        [PKCS8_PREFIX, &self.0].concat()
    }

    /// Encodes the key as PKCS#8 PEM.
    pub fn to_pem(&self) -> String {
        encode_block(KEY_LABEL, &self.to_der())
    }

    fn to_key_pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.0).expect("any 32 bytes are an Ed25519 seed")
    }

    pub(crate) fn sign_bytes(&self, message: &[u8]) -> Signature {
        let signature = self.to_key_pair().sign(message);
        Signature(std::array::from_fn(|index| signature.as_ref().as_chunks().0[index]))
    }

    /// Returns the Ed25519 public key.
    pub fn get_public_key(&self) -> [u8; 32] {
        let key_pair = self.to_key_pair();
        key_pair.public_key().as_ref().try_into().expect("an Ed25519 public key has 32 bytes")
    }
}

/// The key that defines a network. It signs invitations, credentials and revocations, and need not
/// be online.
#[derive(Clone, Debug)]
pub struct RootKey(pub SecretKey);

impl RootKey {
    /// Creates the key of a new network.
    pub fn generate() -> RootKey {
        RootKey(SecretKey::generate())
    }

    /// Creates the key that `seed` determines.
    pub fn from_seed(seed: [u8; 32]) -> RootKey {
        RootKey(SecretKey(seed))
    }

    /// Parses the output of [`RootKey::to_pem`].
    pub fn from_pem(text: &str) -> Result<RootKey, IdentityError> {
        SecretKey::from_pem(text).map(RootKey)
    }

    /// Encodes the key as PKCS#8 PEM. The text is secret.
    pub fn to_pem(&self) -> String {
        self.0.to_pem()
    }

    /// Returns the public key, which identifies the network.
    pub fn get_public_key(&self) -> RootPublicKey {
        RootPublicKey(self.0.get_public_key())
    }

    /// Returns a signature of `message` for [`RootPublicKey::verify_signature`].
    pub fn sign_message(&self, message: &[u8]) -> Vec<u8> {
        self.0.to_key_pair().sign(&[MESSAGE_PREFIX, message].concat()).as_ref().to_vec()
    }
}

/// The public half of a [`RootKey`].
#[derive(Clone, PartialEq, Eq)]
pub struct RootPublicKey(pub [u8; 32]);

impl RootPublicKey {
    /// Returns true if the root key made `signature` for `message`.
    pub fn verify_signature(&self, message: &[u8], signature: &[u8]) -> bool {
        let signed_bytes = [MESSAGE_PREFIX, message].concat();
        verify_cached_signature(&self.0, &signed_bytes, signature)
    }
}

impl fmt::Display for RootPublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

impl fmt::Debug for RootPublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "RootPublicKey({self})")
    }
}

/// The key that defines a peer. It is stored in the peer's data directory.
#[derive(Clone, Debug)]
pub struct PeerKey(pub SecretKey);

impl PeerKey {
    /// Creates the key of a new peer.
    pub fn generate() -> PeerKey {
        PeerKey(SecretKey::generate())
    }

    /// Parses the output of [`PeerKey::to_pem`].
    pub fn from_pem(text: &str) -> Result<PeerKey, IdentityError> {
        SecretKey::from_pem(text).map(PeerKey)
    }

    /// Encodes the key as PKCS#8 PEM. The text is secret.
    pub fn to_pem(&self) -> String {
        self.0.to_pem()
    }

    /// Returns the first 16 bytes of the BLAKE3 hash of the public key.
    pub fn get_peer_id(&self) -> PeerId {
        derive_peer_id(&self.0.get_public_key())
    }
}
