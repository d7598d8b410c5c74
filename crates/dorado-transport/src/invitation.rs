//! The secret that admits peers to a network.
//!
//! The root key signs an invitation's certificate, and the invitation signs each peer's. An
//! invitation cannot sign another authority (its path length is 0), a credential or a revocation.

use std::fmt;

use dorado_net::{
    IdentityError, KeyId, PeerKey, RootKey, RootPublicKey, WIRE_VERSION,
    code::{decode_code, encode_code},
    identity::{
        KEY_LABEL, PUBLIC_KEY_PREFIX, SecretKey, encode_block, parse_blocks, parse_public_key,
    },
};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer};
use rustls::pki_types::{CertificateDer, TrustAnchor};

use crate::Credentials;

const CODE_KIND: &str = "invitation";
const CERTIFICATE_LABEL: &str = "CERTIFICATE";
const PUBLIC_KEY_LABEL: &str = "PUBLIC KEY";
/// The tag and the length of an Ed25519 `SubjectPublicKeyInfo`.
const PUBLIC_KEY_HEADER: &[u8] = b"\x30\x2a";

const ROOT_NAME: &str = "Dorado root";
/// The contents of the distinguished name `CN=Dorado root`.
const ROOT_SUBJECT: &[u8] = b"\x31\x14\x30\x12\x06\x03\x55\x04\x03\x0c\x0bDorado root";
const INVITATION_NAME: &str = "Dorado invitation";

/// Returns the parameters of an authority with at most `path_length` authorities below it.
fn build_authority_parameters(name: &str, path_length: u8) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(path_length));
    parameters
}

fn convert_key(key: &SecretKey) -> rcgen::KeyPair {
    rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key.to_der().into(), &rcgen::PKCS_ED25519)
        .expect("to_der encodes a valid Ed25519 key")
}

fn sign_certificate(
    (issuer, issuer_key): (&CertificateParams, &SecretKey),
    (subject, subject_key): (&CertificateParams, &SecretKey),
) -> CertificateDer<'static> {
    let issuer = Issuer::from_params(issuer, convert_key(issuer_key));
    let certificate = subject.signed_by(&convert_key(subject_key), &issuer);
    certificate.expect("the certificate parameters are constants").der().clone()
}

/// A secret with which any number of peers admit themselves to one network.
#[derive(Clone)]
pub struct Invitation {
    root_public_key: RootPublicKey,
    certificate: CertificateDer<'static>,
    key: SecretKey,
}

impl Invitation {
    /// Creates an invitation to the network of `root_key`, with a new random key.
    pub fn create(root_key: &RootKey) -> Invitation {
        let root = build_authority_parameters(ROOT_NAME, 1);
        let mut authority = build_authority_parameters(INVITATION_NAME, 0);
        // The default has 20 bytes, which only lengthen the code.
        authority.serial_number = Some(1.into());
        let key = SecretKey::generate();
        let certificate = sign_certificate((&root, &root_key.0), (&authority, &key));
        Invitation { root_public_key: root_key.get_public_key(), certificate, key }
    }

    /// Verifies that the parts can admit a peer.
    fn from_parts(
        root_public_key: [u8; 32],
        certificate: Vec<u8>,
        key: SecretKey,
    ) -> Result<Invitation, IdentityError> {
        let root_public_key = RootPublicKey(root_public_key);
        let invitation = Invitation { root_public_key, certificate: certificate.into(), key };
        Credentials::issue(&invitation, &PeerKey::generate(), WIRE_VERSION..=WIRE_VERSION)?;
        Ok(invitation)
    }

    /// Parses the output of [`Invitation::to_pem`], and verifies that it can admit a peer.
    pub fn from_pem(text: &str) -> Result<Invitation, IdentityError> {
        let [root_key_info, certificate, key] =
            parse_blocks(text, &[PUBLIC_KEY_LABEL, CERTIFICATE_LABEL, KEY_LABEL])?;
        let root_public_key = (root_key_info.strip_prefix(PUBLIC_KEY_HEADER))
            .and_then(parse_public_key)
            .ok_or_else(|| IdentityError::InvalidChain("the root key is not Ed25519".to_owned()))?;
        Invitation::from_parts(root_public_key, certificate, SecretKey::from_der(&key)?)
    }

    /// Encodes the root's public key, the invitation's certificate and its key. The text is secret.
    pub fn to_pem(&self) -> String {
        let root_key_info = [PUBLIC_KEY_HEADER, PUBLIC_KEY_PREFIX, &self.root_public_key.0];
        encode_block(PUBLIC_KEY_LABEL, &root_key_info.concat())
            + &encode_block(CERTIFICATE_LABEL, &self.certificate)
            + &self.key.to_pem()
    }

    /// Parses the output of [`Invitation::to_code`], and verifies that it can admit a peer. Also
    /// returns the join addresses.
    pub fn from_code(code: &str) -> Result<(Invitation, Vec<String>), IdentityError> {
        let (root_public_key, certificate, key, join_addresses) = decode_code(CODE_KIND, code)?;
        Ok((Invitation::from_parts(root_public_key, certificate, key)?, join_addresses))
    }

    /// Encodes the invitation and the `HOST:PORT` of some peers as one word. The text is secret.
    pub fn to_code(&self, join_addresses: &[String]) -> String {
        let certificate: &[u8] = &self.certificate;
        encode_code(CODE_KIND, &(self.root_public_key.0, certificate, &self.key, join_addresses))
    }

    /// Returns the id by which the invitation is revoked.
    pub fn get_id(&self) -> KeyId {
        KeyId::from_public_key(&self.key.get_public_key())
    }

    /// Returns the public key of the network that the invitation admits to.
    pub fn get_root_public_key(&self) -> RootPublicKey {
        self.root_public_key.clone()
    }

    pub(crate) fn build_trust_anchor(&self) -> TrustAnchor<'static> {
        TrustAnchor {
            subject: ROOT_SUBJECT.into(),
            subject_public_key_info: [PUBLIC_KEY_PREFIX, &self.root_public_key.0].concat().into(),
            name_constraints: None,
        }
    }

    /// Returns a certificate for `peer_key` that names `dns_names`, and the invitation's own.
    pub(crate) fn issue_chain(
        &self,
        peer_key: &PeerKey,
        dns_names: Vec<String>,
    ) -> [CertificateDer<'static>; 2] {
        let mut leaf = CertificateParams::new(dns_names).expect("dns_names are ASCII");
        leaf.distinguished_name.push(DnType::CommonName, "Dorado peer");
        let authority = build_authority_parameters(INVITATION_NAME, 0);
        [sign_certificate((&authority, &self.key), (&leaf, &peer_key.0)), self.certificate.clone()]
    }
}

impl fmt::Debug for Invitation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("Invitation").field(&self.root_public_key).finish_non_exhaustive()
    }
}
