//! The two transports of the comparison. A request is the length of its response.

use std::{net::SocketAddr, sync::Arc};

use anyhow::{Result, ensure};
use bytes::Bytes;
use dorado_core::PeerId;
use dorado_net::{Destination, PeerKey, RequestHandler, RootKey, TrafficClass, Transport};
use dorado_transport::{Credentials, Invitation, TcpTransport, TransportOptions};
use futures::future::BoxFuture;
use iroh::{
    Endpoint, EndpointAddr, TransportAddr,
    endpoint::{Connection, QuicTransportConfig, presets},
};
use noq_proto::congestion::CubicConfig;
use tokio::sync::OnceCell;

const PROTOCOL: &[u8] = b"dorado-bench/1";
/// The default download limit of a home peer.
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
pub struct TcpEndpoint {
    transport: TcpTransport,
    pub destination: Destination,
}

impl TcpEndpoint {
    pub async fn bind(mut address: SocketAddr) -> Result<TcpEndpoint> {
        let invitation = Invitation::create(&RootKey::from_seed([0; 32]));
        let credentials = Credentials::new(&invitation, &PeerKey::generate());
        let peer = Some(credentials.get_peer_id());
        let download_bytes_per_second = Some(DOWNLOAD_BYTES_PER_SECOND);
        let options = TransportOptions { download_bytes_per_second, ..Default::default() };
        address.set_port(0);
        let transport = TcpTransport::bind(address, credentials, options).await?;
        transport.start_serving(Arc::new(Handler));
        let destination = Destination { address: transport.get_local_address(), peer };
        Ok(TcpEndpoint { transport, destination })
    }

    pub async fn read_bytes(&self, holder: Destination, byte_count: u32) -> Result<()> {
        let request = Bytes::copy_from_slice(&byte_count.to_le_bytes());
        let response = self.transport.call(holder, TrafficClass::Foreground, request, None).await?;
        check_response(&response, byte_count)
    }
}

/// iroh with one stream for each request, and no relay.
pub struct QuicEndpoint {
    pub endpoint: Endpoint,
    pub address: EndpointAddr,
}

impl QuicEndpoint {
    /// `initial_window_bytes` replaces the default congestion window of a new connection.
    pub async fn bind(mut address: SocketAddr, initial_window_bytes: Option<u64>) -> Result<Self> {
        let mut congestion = CubicConfig::default();
        if let Some(window_bytes) = initial_window_bytes {
            congestion.initial_window(window_bytes);
        }
        let config = QuicTransportConfig::builder();
        let config = config.congestion_controller_factory(Arc::new(congestion)).build();
        address.set_port(0);
        let builder = Endpoint::builder(presets::Minimal)
            .alpns(vec![PROTOCOL.to_vec()])
            .clear_relay_transports()
            .clear_ip_transports()
            .transport_config(config);
        let endpoint = builder.bind_addr(address)?.bind().await?;
        let sockets = endpoint.bound_sockets().into_iter().map(TransportAddr::Ip);
        Ok(QuicEndpoint { address: EndpointAddr::from_parts(endpoint.id(), sockets), endpoint })
    }

    /// Answers requests until the runtime ends, and returns the address.
    pub fn start_serving(self) -> EndpointAddr {
        tokio::spawn(async move {
            while let Some(incoming) = self.endpoint.accept().await {
                tokio::spawn(async move { answer_requests(incoming.await?).await });
            }
        });
        self.address
    }

    /// Dials `holder` unless `connection` is set.
    pub async fn read_bytes(
        &self,
        (holder, connection): &(EndpointAddr, OnceCell<Connection>),
        byte_count: u32,
    ) -> Result<()> {
        let dial = || self.endpoint.connect(holder.clone(), PROTOCOL);
        let (mut sender, mut receiver) = connection.get_or_try_init(dial).await?.open_bi().await?;
        sender.write_all(&byte_count.to_le_bytes()).await?;
        sender.finish()?;
        check_response(&receiver.read_to_end(byte_count as usize).await?, byte_count)
    }
}

async fn answer_requests(connection: Connection) -> Result<()> {
    loop {
        let (mut sender, mut receiver) = connection.accept_bi().await?;
        let request = receiver.read_to_end(size_of::<u32>()).await?;
        sender.write_all(&create_response(&request)).await?;
        sender.finish()?;
    }
}
