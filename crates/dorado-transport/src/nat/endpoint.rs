//! The iroh endpoint, which starts a QUIC connection through a relay and punches a direct path.
//!
//! It is built with none of iroh's relays, address lookups or port mapping, so it sends packets
//! only to Dorado peers.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::{Arc, Weak},
};

use dorado_core::PeerId;
use iroh::{
    Endpoint, EndpointAddr, EndpointId, TransportAddr,
    endpoint::{
        Builder, ConnectError, ConnectingError, Connection, ConnectionError as QuicError, Incoming,
        IncomingAddr, QuicTransportConfig, TransportErrorCode, presets,
        transports::{PathSelection, PathSelectionContext, PathSelector},
    },
};

use super::{
    datagrams::{RelayTransport, encode_address},
    service::EndpointKey,
};
use crate::{
    listener::{HandshakeSlot, run_accepted_session},
    liveness::apply_timeout,
    quic::{JumpStartFactory, QuicStream},
    socket::Socket,
    tls::{ConnectionError, Session},
    transport::Shared,
};

const STREAM_PROTOCOL: &[u8] = b"dorado-stream/1";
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
        let congestion = JumpStartFactory { upload_limiter: shared.upload_limiter.clone() };
        // `ack_frequency_config` must stay unset: noq 1.7 writes that frame without checking that the
        // packet has room, and panics. See `journal/dependency-audit.md`.
        let transport_config = QuicTransportConfig::builder()
            .congestion_controller_factory(Arc::new(congestion))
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
        let endpoint = builder.bind().await.map_err(io::Error::other)?;
        shared.spawn_task(accept_connections(Arc::downgrade(shared), endpoint.clone()));
        Ok(QuicEndpoint(endpoint))
    }

    pub fn get_key(&self) -> EndpointKey {
        *self.0.id().as_bytes()
    }

    /// Starts a handshake with `protocol`, and returns once the peer at `address` has refused it.
    pub async fn send_handshake(&self, address: SocketAddr, protocol: &[u8]) {
        // The handshake ends before the other end would have to prove that it has this key.
        let key = *iroh::SecretKey::generate().public().as_bytes();
        let _ = connect_endpoint(&self.0, key, TransportAddr::Ip(address), protocol).await;
    }

    /// Returns the local port for the address family of `ip`.
    pub fn find_port(&self, ip: IpAddr) -> Option<u16> {
        let mut sockets = self.0.bound_sockets().into_iter();
        sockets.find(|address| address.is_ipv4() == ip.is_ipv4()).map(|address| address.port())
    }

    /// Opens a stream to the endpoint `key` of `peer`, through the route to that peer.
    pub async fn connect(
        &self,
        shared: &Arc<Shared>,
        peer: PeerId,
        key: EndpointKey,
    ) -> Result<Socket, ConnectionError> {
        let address = TransportAddr::Custom(encode_address(peer));
        let connection = connect_endpoint(&self.0, key, address, STREAM_PROTOCOL).await?;
        let streams = connection.open_bi().await.map_err(io::Error::from)?;
        Ok(QuicStream::create_socket(shared, connection, streams))
    }
}

async fn connect_endpoint(
    endpoint: &Endpoint,
    key: EndpointKey,
    address: TransportAddr,
    protocol: &[u8],
) -> Result<Connection, ConnectionError> {
    let id = EndpointId::from_bytes(&key).map_err(io::Error::other)?;
    endpoint.connect(EndpointAddr::from_parts(id, [address]), protocol).await.map_err(|error| {
        match error {
            ConnectError::Connecting {
                source:
                    ConnectingError::ConnectionError {
                        source: QuicError::ConnectionClosed(close), ..
                    },
                ..
            } if close.error_code == TransportErrorCode::CONNECTION_REFUSED => {
                ConnectionError::Busy
            }
            error => io::Error::other(error).into(),
        }
    })
}

async fn accept_connections(shared: Weak<Shared>, endpoint: Endpoint) {
    while let Some(incoming) = endpoint.accept().await
        && let Some(shared) = shared.upgrade()
    {
        let source = match incoming.remote_addr() {
            // A redial sends its first packet on the earlier path and through the relay. After a
            // Retry of one copy, the other would start a second handshake that never completes.
            IncomingAddr::Ip(address) if shared.nat.punched_addresses.lock().contains(&address) => {
                address
            }
            // A forged source address must not take a handshake slot.
            IncomingAddr::Ip(_) if !incoming.remote_addr_validated() => {
                let _ = incoming.retry();
                continue;
            }
            IncomingAddr::Ip(address) => address,
            _ => (Ipv4Addr::UNSPECIFIED, 0).into(),
        };
        match HandshakeSlot::acquire(&shared, source.ip()).await {
            Some(slot) => drop(tokio::spawn(accept_connection(shared, incoming, source, slot))),
            None => incoming.refuse(),
        }
    }
}

async fn accept_connection(
    shared: Arc<Shared>,
    incoming: Incoming,
    source: SocketAddr,
    mut slot: HandshakeSlot,
) {
    slot.record_input();
    let handshake = async {
        let connection = incoming.await.map_err(io::Error::other)?;
        let streams = connection.accept_bi().await.map_err(io::Error::from)?;
        let socket = QuicStream::create_socket(&shared, connection, streams);
        Session::accept(socket, &shared.credentials).await.map(Box::new)
    };
    let handshake = slot.run_until_evicted(handshake);
    let session = apply_timeout(2 * shared.get_silence_timeout(), handshake).await;
    run_accepted_session(shared, slot, source, session).await;
}
