//! The iroh endpoint, which starts a QUIC connection through a relay and punches a direct path.
//!
//! It is built with none of iroh's relays, address lookups or port mapping, so it sends packets
//! only to Dorado peers.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
};

use dorado_core::PeerId;
use iroh::{
    Endpoint, EndpointAddr, EndpointId, TransportAddr,
    endpoint::{
        Builder, ConnectOptions, Connection, QuicTransportConfig, presets,
        transports::{PathSelection, PathSelectionContext, PathSelector},
    },
};

use super::{
    datagrams::{RelayTransport, encode_address},
    direct_start::{DirectPath, RELAYED_START_PROTOCOL},
    handshake::accept_connections,
    service::{EndpointKey, Nonce},
};
use crate::{
    quic::{INITIAL_ROUND_TRIP, JumpStartFactory},
    tls::ConnectionError,
    transport::Shared,
};

/// Its length differs from that of a nonce.
const STREAM_PROTOCOL: &[u8] = b"dorado-stream/2";
/// The unacknowledged and unsent bytes of a connection: 25 Mbit/s at a round trip of 160 ms. More
/// would move the backlog out of the outbox, where priorities apply.
const WINDOW_BYTES: u32 = 512 << 10;

pub(super) struct QuicEndpoint(pub Endpoint);

/// Prefers any direct path to the relay, whose bandwidth is another volunteer's.
#[derive(Debug)]
struct DirectPathSelector;

impl PathSelector for DirectPathSelector {
    fn select(&self, context: &PathSelectionContext<'_>) -> PathSelection {
        let ranked_paths = context.paths().filter_map(|path| {
            let is_current = Some(path.network_path()) == context.current();
            // Only a clearly faster path replaces the current one.
            let round_trip = path.stats()?.rtt / if is_current { 2 } else { 1 };
            Some(((!path.network_path().is_ip(), round_trip), path))
        });
        let mut selection = PathSelection::none();
        if let Some((_, path)) = ranked_paths.min_by_key(|(rank, _)| *rank) {
            selection.set(&path);
        }
        selection
    }
}

/// Binds any free UDP port of the listener's IP address. Direct QUIC has the listener's port.
fn bind_sockets(builder: Builder, mut listen: SocketAddr) -> io::Result<Builder> {
    listen.set_port(0);
    let builder = match listen {
        _ if !listen.ip().is_unspecified() => Ok(builder.clear_ip_transports()),
        SocketAddr::V4(_) => Ok(builder),
        SocketAddr::V6(_) => builder.bind_addr((Ipv4Addr::UNSPECIFIED, listen.port())),
    };
    builder.and_then(|builder| builder.bind_addr(listen)).map_err(io::Error::other)
}

impl QuicEndpoint {
    pub async fn get_or_start(shared: &Arc<Shared>) -> Result<&QuicEndpoint, ConnectionError> {
        let start = || Box::pin(QuicEndpoint::start(shared));
        shared.nat.endpoint.get_or_try_init(start).await.map_err(|error| {
            let listen = shared.nat.listen_address.ip();
            let error = ConnectionError::Local(format!("cannot listen on UDP {listen}: {error:#}"));
            tracing::warn!("{error}");
            error
        })
    }

    async fn start(shared: &Arc<Shared>) -> io::Result<QuicEndpoint> {
        // `ack_frequency_config` must stay unset: noq 1.7 writes that frame without checking that the
        // packet has room, and panics. See `journal/dependency-audit.md`.
        let transport_config = QuicTransportConfig::builder()
            .congestion_controller_factory(JumpStartFactory::new(shared.link_share.clone(), true))
            .initial_rtt(INITIAL_ROUND_TRIP)
            .max_concurrent_bidi_streams(1u32.into())
            .max_concurrent_uni_streams(0u32.into())
            .datagram_receive_buffer_size(None)
            .send_window(WINDOW_BYTES.into())
            .stream_receive_window((2 * WINDOW_BYTES).into())
            .build();
        let builder = Endpoint::builder(presets::Minimal)
            .alpns(vec![STREAM_PROTOCOL.to_vec()])
            .clear_relay_transports()
            .add_custom_transport(Arc::new(RelayTransport(Arc::downgrade(shared))))
            .path_selector(Arc::new(DirectPathSelector))
            .transport_config(transport_config);
        let builder = bind_sockets(builder, shared.nat.listen_address)?;
        #[cfg(test)]
        let builder =
            match shared.nat.is_punching_disabled.load(std::sync::atomic::Ordering::Relaxed) {
                true => builder.clear_ip_transports(),
                false => builder,
            };
        let endpoint = builder.bind().await.map_err(io::Error::other)?;
        shared.spawn_task(accept_connections(Arc::downgrade(shared), endpoint.clone()));
        Ok(QuicEndpoint(endpoint))
    }

    pub fn get_key(&self) -> EndpointKey {
        *self.0.id().as_bytes()
    }

    /// Starts a handshake with `protocol`, and returns once the peer at `address` has refused it.
    /// That is before the peer would have to prove that it has `key`.
    pub async fn send_handshake(&self, key: EndpointKey, address: SocketAddr, protocol: &[u8]) {
        let Ok(id) = EndpointId::from_bytes(&key) else { return };
        let address = EndpointAddr::from_parts(id, [TransportAddr::Ip(address)]);
        let _ = self.0.connect(address, protocol).await;
    }

    /// Returns the local port for the address family of `ip`.
    pub fn find_port(&self, ip: IpAddr) -> Option<u16> {
        let mut sockets = self.0.bound_sockets().into_iter();
        sockets.find(|address| address.is_ipv4() == ip.is_ipv4()).map(|address| address.port())
    }

    /// Connects to the endpoint `key` of `peer`, which expects `nonce`, through the route to that peer
    /// and on `direct_path`. The connection takes the path on which the answer arrives.
    pub async fn connect(
        &self,
        peer: PeerId,
        key: EndpointKey,
        nonce: Nonce,
        direct_path: DirectPath,
    ) -> io::Result<Connection> {
        let id = EndpointId::from_bytes(&key).map_err(io::Error::other)?;
        let mut paths = vec![TransportAddr::Custom(encode_address(peer))];
        let mut protocols = vec![nonce.to_vec()];
        match direct_path {
            DirectPath::Unknown => {}
            DirectPath::Offered(address) => paths.push(TransportAddr::Ip(address)),
            DirectPath::Failed => protocols.push(RELAYED_START_PROTOCOL.to_vec()),
        }
        let address = EndpointAddr::from_parts(id, paths);
        let options = ConnectOptions::new().with_additional_alpns(protocols);
        let connecting = self.0.connect_with_opts(address, STREAM_PROTOCOL, options).await;
        connecting.map_err(io::Error::other)?.await.map_err(io::Error::other)
    }
}
