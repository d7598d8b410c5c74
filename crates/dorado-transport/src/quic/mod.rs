//! Connections over QUIC, whose own TLS handshake checks the peers' certificates.
//!
//! A first response arrives after two round trips and without slow start, where TCP needs three
//! and then several more. The connection has one stream with the same frames as TCP, so priorities,
//! credit and rate limits apply unchanged. A dial tries both protocols at once, so TCP serves without
//! delay where UDP is blocked. TCP also serves nearby peers and fast links, where it costs a fifth
//! of the CPU time. See `journal/transport-tcp-or-quic.md`.

mod congestion;
mod link_share;
mod min_round_trip;
mod overflow;
mod send_backlog;
mod stream;

use std::{
    io,
    net::{IpAddr, SocketAddr, UdpSocket},
    sync::{Arc, Weak},
    time::Duration,
};

use noq::{
    ClientConfig, Connection, Endpoint, EndpointConfig, Incoming, ServerConfig, TransportConfig,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use noq_proto::HashedConnectionIdGenerator;
use rustls::pki_types::CertificateDer;
use tokio::{
    net::TcpStream,
    time::{Instant, sleep, timeout},
};

pub(crate) use self::{
    congestion::JumpStartFactory,
    link_share::LinkShare,
    stream::{QuicStream, TraversalConnection},
};
use crate::{
    Credentials,
    listener::{HandshakeSlot, run_accepted_session},
    liveness::apply_timeout,
    tls::{ConnectionError, Session},
    transport::Shared,
};

const PROTOCOL: &[u8] = b"dorado";
/// A peer whose TCP handshake is faster is nearby: all the round trips that QUIC saves cost less
/// than a disk sync.
pub(crate) const NEARBY_ROUND_TRIP: Duration = Duration::from_millis(3);
/// A peer with a higher upload limit, or with none, dials over TCP. A QUIC connection carries only
/// about twice this rate.
pub(crate) const MAX_UPLOAD_BYTES_PER_SECOND: u64 = 100_000_000 / 8;
/// The delay of TLS after the TCP handshake. The QUIC handshake, which includes the key exchange and the
/// certificates, usually ends within it.
const HANDSHAKE_ALLOWANCE: Duration = Duration::from_millis(15);
/// Shorter than the 30 s after which some firewalls forget a UDP flow. The calls of the other end
/// would then be dropped.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(25);
/// The round trip before the first acknowledgement. A lost first packet is resent after three of them,
/// which by default is 1 s.
pub(crate) const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The unacknowledged bytes of a connection: 100 Mbit/s at a round trip of 330 ms.
const WINDOW_BYTES: u32 = 4 << 20;
/// The kernel's receive buffer, which all connections share. The kernel may grant less.
const SOCKET_BUFFER_BYTES: usize = 2 << 20;

/// The UDP socket on the port of the TCP listener. Dropping it closes its connections.
pub(crate) struct DirectEndpoint(Endpoint);

fn build_transport_config(congestion: Arc<JumpStartFactory>) -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(congestion)
        .initial_rtt(INITIAL_ROUND_TRIP)
        .max_concurrent_bidi_streams(1u32.into())
        .max_concurrent_uni_streams(0u32.into())
        .datagram_receive_buffer_size(None)
        // The driver detects silence, and closes idle connections.
        .max_idle_timeout(None)
        .keep_alive_interval(Some(KEEP_ALIVE_INTERVAL))
        .send_window(WINDOW_BYTES.into())
        .stream_receive_window(WINDOW_BYTES.into());
    Arc::new(config)
}

/// Derives the keys of connection ids and stateless resets from the peer's key. So a restarted peer
/// resets the connections of its earlier process at their first packet, as the kernel does for TCP.
fn build_endpoint_config(credentials: &Credentials) -> EndpointConfig {
    let reset_key = credentials.derive_secret("dorado QUIC stateless reset 1");
    let id_key = u64::from_le_bytes(credentials.derive_secret("dorado QUIC id 1").as_chunks().0[0]);
    let reset_key = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, &reset_key);
    let mut config = EndpointConfig::new(Arc::new(reset_key));
    config.cid_generator(Arc::new(move || Box::new(HashedConnectionIdGenerator::from_key(id_key))));
    config
}

impl DirectEndpoint {
    pub fn bind(
        address: SocketAddr,
        credentials: &Credentials,
        congestion: Arc<JumpStartFactory>,
    ) -> io::Result<DirectEndpoint> {
        let socket = UdpSocket::bind(address)?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        let transport_config = build_transport_config(congestion);

        let mut tls = rustls::ServerConfig::clone(&credentials.server_config);
        tls.alpn_protocols = vec![PROTOCOL.to_vec()];
        let crypto = QuicServerConfig::try_from(tls).map_err(io::Error::other)?;
        let mut server_config = ServerConfig::with_crypto(Arc::new(crypto));
        server_config.transport_config(transport_config.clone());

        let mut tls = rustls::ClientConfig::clone(&credentials.client_config);
        tls.alpn_protocols = vec![PROTOCOL.to_vec()];
        let crypto = QuicClientConfig::try_from(tls).map_err(io::Error::other)?;
        let mut client_config = ClientConfig::new(Arc::new(crypto));
        client_config.transport_config(transport_config);

        let config = build_endpoint_config(credentials);
        let runtime = Arc::new(noq::TokioRuntime);
        let endpoint = Endpoint::new(config, Some(server_config), socket, runtime)?;
        endpoint.set_default_client_config(client_config);
        Ok(DirectEndpoint(endpoint))
    }

    pub fn start_accepting(&self, shared: &Arc<Shared>) {
        shared.spawn_task(accept_connections(Arc::downgrade(shared), self.0.clone()));
    }

    /// Closes every connection, and tells their other ends.
    pub fn close_connections(&self) {
        self.0.close(0u32.into(), &[]);
    }

    async fn connect(
        &self,
        address: SocketAddr,
        credentials: &Credentials,
    ) -> Result<Session, ConnectionError> {
        let connecting = self.0.connect(address, &address.ip().to_string());
        let connection = connecting.map_err(io::Error::other)?.await?;
        let streams = connection.open_bi().await?;
        Ok(create_session(connection, streams, address, credentials))
    }
}

fn create_session(
    connection: Connection,
    streams: (noq::SendStream, noq::RecvStream),
    address: SocketAddr,
    credentials: &Credentials,
) -> Session {
    let chain = connection.peer_identity().and_then(|chain| chain.downcast().ok());
    let chain: Box<Vec<CertificateDer>> = chain.expect("both ends require a certificate");
    let is_dialled = connection.side().is_client();
    let stream = QuicStream::from_direct(connection, streams, address);
    Session::from_quic(stream, is_dialled, credentials.identify_peer(&chain))
}

/// Returns a session with the peer that listens at `address`, over QUIC or TCP.
///
/// TCP decides every failure, so a refusal, a dead process and a foreign certificate are reported
/// in one way. `is_rejecting` means that the host has rejected the last dials.
pub(crate) async fn dial_address(
    shared: &Shared,
    address: SocketAddr,
    is_rejecting: bool,
) -> Result<Session, ConnectionError> {
    #[cfg(test)]
    if *shared.unreachable_address.lock() == Some(address) {
        return std::future::pending().await;
    }
    let credentials = &shared.credentials;
    let upload_limit = shared.options.upload_bytes_per_second;
    let is_link_slow = upload_limit.is_some_and(|limit| limit <= MAX_UPLOAD_BYTES_PER_SECOND);
    let is_local = address.ip().is_loopback();
    #[cfg(test)]
    let tcp_delay = *shared.tcp_dial_delay.lock();
    #[cfg(test)]
    let is_local = is_local && tcp_delay.is_zero();
    let is_quic_preferred = is_link_slow && !is_local;
    let Some(endpoint) = shared.direct_endpoint.as_ref().filter(|_| is_quic_preferred) else {
        return Session::dial(address, credentials).await;
    };
    if is_rejecting {
        // A closed port costs both links 100 bytes over TCP, and 1,800 over QUIC.
        TcpStream::connect(address).await?;
    }
    let started_at = Instant::now();
    let mut tcp_dial = Box::pin(async {
        #[cfg(test)]
        tokio::time::sleep(tcp_delay).await;
        TcpStream::connect(address).await
    });
    if let Ok(socket) = timeout(NEARBY_ROUND_TRIP, &mut tcp_dial).await {
        return Session::connect_tcp(socket?, credentials).await;
    }
    let quic_delay = started_at.elapsed();
    let quic_dial = async {
        endpoint.connect(address, credentials).await.inspect_err(|error| {
            tracing::debug!(%address, "QUIC handshake failed: {error}");
        })
    };
    let tcp_handshake = async {
        let socket = tcp_dial.await?;
        sleep(quic_delay + HANDSHAKE_ALLOWANCE).await;
        Session::connect_tcp(socket, credentials).await
    };
    // QUIC may still win during the TLS handshake, which the other end cannot have completed then.
    tokio::select! {
        biased;
        result = tcp_handshake => result,
        Ok(session) = quic_dial => Ok(session),
    }
}

async fn accept_connections(shared: Weak<Shared>, endpoint: Endpoint) {
    while let Some(incoming) = endpoint.accept().await
        && let Some(shared) = shared.upgrade()
    {
        let source = incoming.remote_address();
        let source = SocketAddr::new(source.ip().to_canonical(), source.port());
        let protocols = incoming.decrypt().and_then(|initial| initial.alpns());
        let protocol = protocols.and_then(|mut protocols| protocols.next()?.ok());
        if protocol.is_some_and(|protocol| shared.nat.record_observation(&protocol, source)) {
            incoming.refuse();
            continue;
        }
        let is_advertised = shared.nat.is_udp_port_advertised();
        match is_advertised.then(|| reserve_slot(&shared, source.ip())).flatten() {
            Some(slot) => drop(tokio::spawn(accept_connection(shared, incoming, source, slot))),
            None => incoming.refuse(),
        }
    }
}

/// A source address may be forged until its handshake ends. So these handshakes evict no other one,
/// and leave half of the slots to TCP, which a refused dialler uses. The dial-backs that this peer has
/// asked for come in addition.
fn reserve_slot(shared: &Arc<Shared>, source: IpAddr) -> Option<HandshakeSlot> {
    let max_count = shared.options.get_connection_limits().handshake_count / 2;
    let pool = shared.pool.lock();
    let has_room = pool.handshakes.get_count() < max_count + pool.count_introductions();
    drop(pool);
    has_room.then(|| HandshakeSlot::reserve(shared, source))?
}

async fn accept_connection(
    shared: Arc<Shared>,
    incoming: Incoming,
    source: SocketAddr,
    mut slot: HandshakeSlot,
) {
    // The dialler may have sent its request by the time that this end sees its certificate.
    slot.record_input();
    let handshake = async {
        let connection = incoming.await?;
        let streams = connection.accept_bi().await?;
        Ok(Box::new(create_session(connection, streams, source, &shared.credentials)))
    };
    let session =
        apply_timeout(shared.get_silence_timeout(), slot.run_until_evicted(handshake)).await;
    run_accepted_session(shared, slot, source, session).await;
}

impl From<noq::ConnectionError> for ConnectionError {
    fn from(error: noq::ConnectionError) -> ConnectionError {
        /// The transport error codes that carry a TLS alert (RFC 9001, section 4.8).
        const ALERT_CODES: std::ops::Range<u64> = 0x100..0x200;
        match &error {
            noq::ConnectionError::ConnectionClosed(close)
                if ALERT_CODES.contains(&close.error_code.into()) =>
            {
                rustls::Error::AlertReceived((u64::from(close.error_code) as u8).into()).into()
            }
            noq::ConnectionError::ApplicationClosed(_) => ConnectionError::EndOfStream,
            _ => io::Error::from(error).into(),
        }
    }
}
