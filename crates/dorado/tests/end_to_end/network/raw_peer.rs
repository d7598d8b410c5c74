//! Clients of the peer-to-peer port that do not behave as `dorado node` does.

use std::{io::Read, net::SocketAddr, sync::Arc};

use dorado_client::SignedDescriptor;
use dorado_core::{Descriptor, PeerId, WriteId, packing, wire};
use dorado_net::{PeerKey, TrafficClass, Transport};
use dorado_node::messages::*;
use dorado_transport::{Credentials, SocketTransport};
use rustls::{
    DigitallySignedStruct, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    pki_types::{CertificateDer, ServerName, UnixTime},
};

use super::*;

/// An admitted coordinator that checks nothing before it sends a write to the holders.
pub struct UncheckedCoordinator {
    /// True if its store rounds claim the space for repair.
    pub is_merge: bool,
    pub peer_id: PeerId,
    transport: SocketTransport,
    descriptor: Arc<Descriptor>,
}

impl UncheckedCoordinator {
    /// Requires that `cluster` has one range.
    pub async fn start(cluster: &Cluster) -> UncheckedCoordinator {
        let read_file = |name| fs::read_to_string(cluster.get_path("cluster/network").join(name));
        let invitation = Invitation::from_pem(&read_file("invitation.pem").unwrap()).unwrap();
        let first: SignedDescriptor =
            serde_json::from_str(&read_file("first-descriptor.json").unwrap()).unwrap();
        let credentials = Credentials::new(&invitation, &PeerKey::generate());
        let (peer_id, any_port) = (credentials.get_peer_id(), ([127, 0, 0, 1], 0).into());
        let transport =
            SocketTransport::bind(any_port, credentials, Default::default()).await.unwrap();
        let descriptor = packing::decode(&first.descriptor).unwrap();
        UncheckedCoordinator { peer_id, transport, descriptor, is_merge: false }
    }

    /// Sends the store round of a put, or of a delete, to one holder. Returns true if it was
    /// stored, false if the holder asks for the proof, or else why it is forbidden.
    pub async fn store_key(
        &mut self,
        slot_index: usize,
        create_claim: impl Fn() -> AuthorityClaim,
        (key, is_delete): (&str, bool),
    ) -> Result<bool, String> {
        wait_until("the holder answers at its epoch", async || {
            let fragment = match is_delete {
                true => StoredFragment::Tombstone,
                false => StoredFragment::Data(WriteId(1), vec![0; 32].into()),
            };
            let (claim, rows) = (create_claim(), [(key.into(), fragment)].into_iter().collect());
            let store = StoreFragments {
                may_be_declined: Default::default(),
                claim,
                fragment_index: slot_index as u8,
                minimum_round: 0,
                priority: dorado_core::overload::Priority::HIGHEST,
                rows,
                is_merge: self.is_merge,
            };
            let request = wire::encode(&Request::Range(self.descriptor.get_id(), store.into()));
            let holder = self.descriptor.slots[slot_index].contact.into();
            let response =
                self.transport.call(holder, TrafficClass::Foreground, request, None).await?;
            type Response = Result<<StoreFragments as Message>::Response, Refusal>;
            match wire::decode::<Response>(&response).unwrap() {
                Ok(answer) => Ok(Ok(answer.promises.is_some())),
                Err(Refusal::Forbidden(reason)) => Ok(Err(reason)),
                Err(Refusal::Superseded(mut newer)) => {
                    self.descriptor = newer.remove(0);
                    anyhow::bail!("the descriptor was superseded")
                }
                Err(refusal) => Err(refusal.into()),
            }
        })
        .await
    }
}

/// Accepts any server, so that it is the server's check of the client that decides.
#[derive(Debug)]
struct AcceptingVerifier;

impl ServerCertVerifier for AcceptingVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        unreachable!("peers use only TLS 1.3")
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

/// Connects with a peer certificate from the invitation `pem`, or with none. Returns the error of
/// the first read, and panics if the peer sends data.
#[expect(deprecated, reason = "peers use the same provider")]
pub fn read_handshake_error(address: SocketAddr, pem: Option<&str>) -> String {
    use rustls::pki_types::{PrivateKeyDer, pem::PemObject};
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AcceptingVerifier));
    let config = match pem {
        None => builder.with_no_client_auth(),
        Some(pem) => {
            let issuer_key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).unwrap();
            let mut issuer = rcgen::CertificateParams::default();
            issuer.distinguished_name.push(rcgen::DnType::CommonName, "Dorado invitation");
            let issuer = rcgen::Issuer::new(issuer, rcgen::KeyPair::try_from(&issuer_key).unwrap());
            let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
            let name = format!("{}.wire.dorado.invalid", dorado_net::WIRE_VERSION);
            let leaf = rcgen::CertificateParams::new([name]).unwrap().signed_by(&key, &issuer);
            let chain =
                vec![leaf.unwrap().into(), CertificateDer::from_pem_slice(pem.as_bytes()).unwrap()];
            let key = PrivateKeyDer::try_from(key.serialize_der()).unwrap();
            builder.with_client_auth_cert(chain, key).unwrap()
        }
    };
    let connection = rustls::ClientConnection::new(Arc::new(config), address.ip().into()).unwrap();
    let socket = std::net::TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    rustls::StreamOwned::new(connection, socket).read(&mut [0]).unwrap_err().to_string()
}
