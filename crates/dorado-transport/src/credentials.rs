//! A running peer's certificate, and the mutual TLS configuration that checks the other end's.
//!
//! Both ends apply one check: the chain leads to the network's root through one invitation,
//! neither that invitation nor the peer is revoked, and the leaf names a wire version of this peer's. TLS
//! proves possession of the leaf's key, from which the peer id is derived. Session resumption is
//! off, so every connection passes the check.

use std::{fmt, ops::RangeInclusive, sync::Arc, time::Duration};

use dorado_core::PeerId;
use dorado_net::{
    IdentityError, KeyId, MIN_WIRE_VERSION, PeerKey, RevocationSet, Subject, WIRE_VERSION, identity,
};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName,
    OtherError, ServerConfig, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring::cipher_suite},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, TrustAnchor, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
};
use webpki::{EndEntityCert, KeyUsage};

use crate::{
    Invitation,
    signatures::{CERTIFICATE_ALGORITHM, TRANSCRIPT_ALGORITHM},
};

/// A leaf certificate has a DNS name for each of its wire versions: the number and this suffix.
const VERSION_SUFFIX: &str = ".wire.dorado.invalid";

/// Certificates are valid from 1975 to 4096, and are verified at this time (in 2001), because a
/// peer's clock may be wrong by any amount.
const VERIFICATION_TIME: Duration = Duration::from_secs(1_000_000_000);

const ALGORITHMS: WebPkiSupportedAlgorithms = WebPkiSupportedAlgorithms {
    all: &[TRANSCRIPT_ALGORITHM],
    mapping: &[(SignatureScheme::ED25519, &[TRANSCRIPT_ALGORITHM])],
};

/// What a peer needs to authenticate itself and the other peers of its network.
#[derive(Clone)]
pub struct Credentials {
    peer_id: PeerId,
    pub(crate) invitation_id: KeyId,
    pub(crate) peer_key: PeerKey,
    revocations: RevocationSet,
    wire_versions: RangeInclusive<u32>,
    pub(crate) client_config: Arc<ClientConfig>,
    pub(crate) server_config: Arc<ServerConfig>,
}

impl Credentials {
    /// Issues a certificate for `peer_key` with `invitation`.
    pub fn new(invitation: &Invitation, peer_key: &PeerKey) -> Credentials {
        Credentials::with_wire_versions(invitation, peer_key, MIN_WIRE_VERSION..=WIRE_VERSION)
    }

    /// Issues the certificate of a release that speaks `wire_versions`.
    pub fn with_wire_versions(
        invitation: &Invitation,
        peer_key: &PeerKey,
        wire_versions: RangeInclusive<u32>,
    ) -> Credentials {
        Credentials::issue(invitation, peer_key, wire_versions)
            .expect("an invitation is verified when it is parsed")
    }

    /// Returns the id by which other peers know this one.
    pub fn get_peer_id(&self) -> PeerId {
        self.peer_id
    }

    /// Returns the revocations that the transport enforces. The set starts empty.
    pub fn get_revocations(&self) -> &RevocationSet {
        &self.revocations
    }

    /// Returns a secret that only this peer's key and `context` determine.
    pub(crate) fn derive_secret(&self, context: &str) -> [u8; 32] {
        blake3::derive_key(context, &self.peer_key.0.to_der())
    }

    /// Returns the identity and the negotiated wire version of a chain that TLS has verified.
    pub(crate) fn identify_peer(&self, chain: &[CertificateDer]) -> (PeerIdentity, u32) {
        let parse_chain = || {
            let (leaf, intermediates) = chain.split_first()?;
            let version = negotiate_version(&self.wire_versions, &leaf.try_into().ok()?).ok()?;
            Some((PeerIdentity::from_chain(leaf, intermediates)?, version))
        };
        parse_chain().expect("the verifier has accepted the chain")
    }

    pub(crate) fn issue(
        invitation: &Invitation,
        peer_key: &PeerKey,
        wire_versions: RangeInclusive<u32>,
    ) -> Result<Credentials, IdentityError> {
        let to_chain_error = |error: webpki::Error| IdentityError::InvalidChain(error.to_string());
        let (root, revocations) = (invitation.build_trust_anchor(), RevocationSet::default());
        let verifier = PeerVerifier {
            root,
            wire_versions: wire_versions.clone(),
            revocations: revocations.clone(),
        };
        let names = wire_versions.clone().map(|version| format!("{version}{VERSION_SUFFIX}"));
        let chain = invitation.issue_chain(peer_key, names.collect());
        verifier.verify_chain(&chain[0], &chain[1..]).map_err(to_chain_error)?;
        let (client_config, server_config) = build_configs(Arc::new(verifier), &chain, peer_key)
            .map_err(|error| IdentityError::InvalidChain(error.to_string()))?;
        Ok(Credentials {
            peer_id: peer_key.get_peer_id(),
            invitation_id: invitation.get_id(),
            peer_key: peer_key.clone(),
            revocations,
            wire_versions,
            client_config: Arc::new(client_config),
            server_config: Arc::new(server_config),
        })
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("Credentials").field(&self.peer_id).finish_non_exhaustive()
    }
}

#[expect(
    deprecated,
    reason = "ring has no post-quantum key exchange; see docs/design/transport.md"
)]
fn build_configs(
    verifier: Arc<PeerVerifier>,
    chain: &[CertificateDer<'static>],
    peer_key: &PeerKey,
) -> Result<(ClientConfig, ServerConfig), rustls::Error> {
    let peer_key_der = || PrivateKeyDer::Pkcs8(peer_key.0.to_der().into());
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![rustls::crypto::ring::kx_group::X25519],
        ..rustls::crypto::ring::default_provider()
    });
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_auth_cert(chain.to_vec(), peer_key_der())?;
    client.resumption = rustls::client::Resumption::disabled();
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain.to_vec(), peer_key_der())?;
    server.send_tls13_tickets = 0;
    server.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
    Ok((client, server))
}

fn extract_public_key(certificate: &CertificateDer) -> Option<[u8; 32]> {
    let key_info = EndEntityCert::try_from(certificate).ok()?.subject_public_key_info();
    // The first two bytes are the tag and the length of the enclosing SEQUENCE.
    identity::parse_public_key(key_info.get(2..)?)
}

/// The other end of a connection, and the invitation that admitted it.
#[derive(Clone, Copy)]
pub(crate) struct PeerIdentity {
    pub peer: PeerId,
    pub public_key: [u8; 32],
    pub invitation: KeyId,
}

impl PeerIdentity {
    /// Requires exactly one intermediate. With more, a revoked invitation could complete the path
    /// while another one's certificate is taken for it.
    fn from_chain(leaf: &CertificateDer, intermediates: &[CertificateDer]) -> Option<Self> {
        let [invitation] = intermediates else { return None };
        let public_key = extract_public_key(leaf)?;
        Some(PeerIdentity {
            peer: identity::derive_peer_id(&public_key),
            public_key,
            invitation: KeyId::from_public_key(&extract_public_key(invitation)?),
        })
    }

    /// Returns the subjects whose revocation excludes the peer.
    pub fn list_subjects(&self) -> [Subject; 2] {
        [Subject::Peer(self.peer), Subject::Invitation(self.invitation)]
    }
}

/// Why the other end's certificate was rejected.
#[derive(Debug, thiserror::Error)]
enum Rejection {
    #[error("its certificate is not from this network's root key ({0})")]
    ForeignCertificate(webpki::Error),
    #[error(
        "it speaks the wire versions {remote:?}, and this peer speaks {local:?}: upgrade {} to the \
         newer release, as docs/guide/upgrade.md describes",
        if remote < local { "that peer" } else { "this peer" }
    )]
    WireVersion { remote: Vec<u32>, local: Vec<u32> },
    #[error("its certificate chain does not have exactly one invitation, with Ed25519 keys")]
    NoInvitation,
    #[error("it is revoked, as a peer or through its invitation")]
    Revoked,
}

/// Returns the highest of `local_versions` that the other end's `leaf` names. Both ends compute the
/// same one, and TLS authenticates both lists.
fn negotiate_version(
    local_versions: &RangeInclusive<u32>,
    leaf: &EndEntityCert,
) -> Result<u32, Rejection> {
    let names = leaf.valid_dns_names().filter_map(|name| name.strip_suffix(VERSION_SUFFIX));
    let remote: Vec<u32> = names.filter_map(|version| version.parse().ok()).collect();
    let version = local_versions.clone().rfind(|version| remote.contains(version));
    version
        .ok_or_else(|| Rejection::WireVersion { remote, local: local_versions.clone().collect() })
}

/// Returns the reason for a failure of the other end's or of this peer's certificate.
pub(crate) fn describe_rejection(error: &rustls::Error) -> Option<String> {
    use rustls::Error::{AlertReceived, InvalidCertificate, NoCertificatesPresented};
    Some(match error {
        InvalidCertificate(CertificateError::Other(reason)) => reason.to_string(),
        InvalidCertificate(CertificateError::Revoked) => Rejection::Revoked.to_string(),
        NoCertificatesPresented => "it sent no certificate, so it has no invitation".to_owned(),
        AlertReceived(AlertDescription::CertificateRevoked) => {
            format!("it says that {}: ask the network's operator", dorado_net::REVOKED_REASON)
        }
        _ => return None,
    })
}

#[derive(Debug)]
struct PeerVerifier {
    root: TrustAnchor<'static>,
    wire_versions: RangeInclusive<u32>,
    revocations: RevocationSet,
}

impl PeerVerifier {
    fn verify_chain<'a>(
        &self,
        leaf: &'a CertificateDer<'a>,
        intermediates: &[CertificateDer],
    ) -> Result<EndEntityCert<'a>, webpki::Error> {
        let leaf = EndEntityCert::try_from(leaf)?;
        leaf.verify_for_usage(
            &[CERTIFICATE_ALGORITHM],
            std::slice::from_ref(&self.root),
            intermediates,
            UnixTime::since_unix_epoch(VERIFICATION_TIME),
            // One certificate serves both directions, and has no extended key usage.
            KeyUsage::server_auth(),
            None,
            None,
        )?;
        Ok(leaf)
    }

    fn verify_peer(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
    ) -> Result<(), Rejection> {
        let identity =
            PeerIdentity::from_chain(leaf, intermediates).ok_or(Rejection::NoInvitation)?;
        let leaf = self.verify_chain(leaf, intermediates).map_err(Rejection::ForeignCertificate)?;
        if self.revocations.find_revoked(identity.list_subjects()).is_some() {
            return Err(Rejection::Revoked);
        }
        negotiate_version(&self.wire_versions, &leaf).map(drop)
    }
}

impl From<Rejection> for rustls::Error {
    fn from(rejection: Rejection) -> rustls::Error {
        match rejection {
            // It has an alert of its own, which tells the other end why.
            Rejection::Revoked => CertificateError::Revoked.into(),
            _ => CertificateError::Other(OtherError(Arc::new(rejection))).into(),
        }
    }
}

/// Implements the methods that the two verifier traits have in common.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _leaf: &CertificateDer,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            leaf: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            rustls::crypto::verify_tls13_signature(message, leaf, signature, &ALGORITHMS)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            ALGORITHMS.supported_schemes()
        }
    };
}

impl ServerCertVerifier for PeerVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        _server_name: &ServerName,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verify_peer(leaf, intermediates)?;
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

impl ClientCertVerifier for PeerVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.verify_peer(leaf, intermediates)?;
        Ok(ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}
