//! One end of a read. A request of four bytes is the length of its response; any other delivers itself.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use dorado_core::PeerId;
use dorado_net::{Destination, PeerKey, RequestHandler, RootKey, TrafficClass, Transport};
use dorado_transport::{Credentials, Invitation, SocketTransport, TransportOptions};
use futures::future::BoxFuture;
use tokio::sync::watch;

/// The default limits of a home peer.
const UPLOAD_BYTES_PER_SECOND: u64 = 2_500_000;
const DOWNLOAD_BYTES_PER_SECOND: u64 = 12_500_000;
/// Short, so that every run starts without connections.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

pub fn create_home_options() -> TransportOptions {
    TransportOptions {
        upload_bytes_per_second: Some(UPLOAD_BYTES_PER_SECOND),
        download_bytes_per_second: Some(DOWNLOAD_BYTES_PER_SECOND),
        idle_timeout: IDLE_TIMEOUT,
        ..Default::default()
    }
}

struct Handler {
    delivery_count: watch::Sender<usize>,
}

impl RequestHandler for Handler {
    fn handle_request(&self, _: PeerId, request: Bytes) -> BoxFuture<'static, Bytes> {
        let response_bytes = request[..].try_into().map(u32::from_le_bytes).unwrap_or_else(|_| {
            self.delivery_count.send_modify(|count| *count += 1);
            0
        });
        Box::pin(async move { vec![0; response_bytes as usize].into() })
    }
}

/// Dorado's transport, with a new identity.
pub struct Endpoint {
    pub transport: SocketTransport,
    pub peer: PeerId,
    pub delivery_count: watch::Receiver<usize>,
}

impl Endpoint {
    /// Listens on any port of `address`. With a wildcard, the endpoint finds its own address.
    pub async fn bind(mut address: SocketAddr, options: TransportOptions) -> Result<Endpoint> {
        let invitation = Invitation::create(&RootKey::from_seed([0; 32]));
        let credentials = Credentials::new(&invitation, &PeerKey::generate());
        let peer = credentials.get_peer_id();
        address.set_port(0);
        let transport = SocketTransport::bind(address, credentials, options).await?;
        let (sender, delivery_count) = watch::channel(0);
        transport.start_serving(Arc::new(Handler { delivery_count: sender }));
        Ok(Endpoint { transport, peer, delivery_count })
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
        let request = vec![0; byte_count as usize].into();
        self.transport.call(reader, class, request, None).await?;
        Ok(())
    }
}
