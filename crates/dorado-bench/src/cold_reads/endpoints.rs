//! One end of a read. A request of four bytes is the length of its response; any other has an empty one.

use std::{net::SocketAddr, sync::Arc};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use dorado_core::PeerId;
use dorado_net::{Destination, PeerKey, RequestHandler, RootKey, TrafficClass, Transport};
use dorado_transport::{Credentials, Invitation, SocketTransport, TransportOptions};
use futures::future::BoxFuture;

/// The default limits of a home peer.
const UPLOAD_BYTES_PER_SECOND: u64 = 2_500_000;
const DOWNLOAD_BYTES_PER_SECOND: u64 = 12_500_000;

pub fn create_home_options() -> TransportOptions {
    TransportOptions {
        upload_bytes_per_second: Some(UPLOAD_BYTES_PER_SECOND),
        download_bytes_per_second: Some(DOWNLOAD_BYTES_PER_SECOND),
        ..Default::default()
    }
}

/// Returns `byte_count` incompressible bytes.
fn create_payload(byte_count: u32) -> Bytes {
    let mut payload = vec![0; byte_count as usize];
    rand::fill(&mut payload[..]);
    payload.into()
}

struct Handler;

impl RequestHandler for Handler {
    fn handle_request(&self, _: PeerId, request: Bytes) -> BoxFuture<'static, Bytes> {
        let response_bytes = request[..].try_into().map_or(0, u32::from_le_bytes);
        Box::pin(async move { create_payload(response_bytes) })
    }
}

/// Dorado's transport, with a new identity.
pub struct Endpoint {
    transport: SocketTransport,
    peer: PeerId,
}

impl Endpoint {
    /// Listens on any port of `address`. With a wildcard, the endpoint finds its own address.
    pub async fn bind(mut address: SocketAddr, options: TransportOptions) -> Result<Endpoint> {
        let invitation = Invitation::create(&RootKey::from_seed([0; 32]));
        let credentials = Credentials::new(&invitation, &PeerKey::generate());
        let peer = credentials.get_peer_id();
        address.set_port(0);
        let transport = SocketTransport::bind(address, credentials, options).await?;
        transport.start_serving(Arc::new(Handler));
        Ok(Endpoint { transport, peer })
    }

    pub fn get_destination(&self) -> Result<Destination> {
        let address = self.transport.get_advertised_address().context("no address yet")?;
        Ok(Destination { address, peer: Some(self.peer) })
    }

    pub async fn fetch_bytes(
        &self,
        holder: Destination,
        class: TrafficClass,
        byte_count: u32,
    ) -> Result<()> {
        let request = Bytes::copy_from_slice(&byte_count.to_le_bytes());
        let response = self.transport.call(holder, class, request, None).await?;
        let length = response.len();
        ensure!(length == byte_count as usize, "{length} bytes arrived, expected {byte_count}");
        Ok(())
    }

    pub async fn deliver_bytes(
        &self,
        reader: Destination,
        class: TrafficClass,
        byte_count: u32,
    ) -> Result<()> {
        let request = create_payload(byte_count);
        self.transport.call(reader, class, request, None).await?;
        Ok(())
    }
}
