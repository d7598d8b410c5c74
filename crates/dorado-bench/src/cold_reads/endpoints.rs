//! One end of a read. A request is the length of its response.

use std::{net::SocketAddr, sync::Arc};

use anyhow::{Result, ensure};
use bytes::Bytes;
use dorado_core::PeerId;
use dorado_net::{Destination, PeerKey, RequestHandler, RootKey, TrafficClass, Transport};
use dorado_transport::{Credentials, Invitation, SocketTransport, TransportOptions};
use futures::future::BoxFuture;

/// The default limits of a home peer.
const UPLOAD_BYTES_PER_SECOND: u64 = 2_500_000;
const DOWNLOAD_BYTES_PER_SECOND: u64 = 12_500_000;

fn create_response(request: &[u8]) -> Vec<u8> {
    vec![0; request.try_into().map_or(0, u32::from_le_bytes) as usize]
}

fn check_response(response: &[u8], expected_bytes: u32) -> Result<()> {
    let length = response.len();
    ensure!(length == expected_bytes as usize, "{length} bytes arrived, expected {expected_bytes}");
    Ok(())
}

struct Handler;

impl RequestHandler for Handler {
    fn handle_request(&self, _: PeerId, request: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async move { create_response(&request).into() })
    }
}

/// Dorado's transport, with a new identity.
pub struct Endpoint {
    transport: SocketTransport,
    pub destination: Destination,
}

impl Endpoint {
    pub async fn bind(mut address: SocketAddr, is_quic_enabled: bool) -> Result<Endpoint> {
        let invitation = Invitation::create(&RootKey::from_seed([0; 32]));
        let credentials = Credentials::new(&invitation, &PeerKey::generate());
        let peer = Some(credentials.get_peer_id());
        let options = TransportOptions {
            upload_bytes_per_second: Some(UPLOAD_BYTES_PER_SECOND),
            download_bytes_per_second: Some(DOWNLOAD_BYTES_PER_SECOND),
            is_quic_enabled,
            ..Default::default()
        };
        address.set_port(0);
        let transport = SocketTransport::bind(address, credentials, options).await?;
        transport.start_serving(Arc::new(Handler));
        let destination = Destination { address: transport.get_local_address(), peer };
        Ok(Endpoint { transport, destination })
    }

    pub async fn read_bytes(&self, holder: Destination, byte_count: u32) -> Result<()> {
        let request = Bytes::copy_from_slice(&byte_count.to_le_bytes());
        let response = self.transport.call(holder, TrafficClass::Foreground, request, None).await?;
        check_response(&response, byte_count)
    }
}
