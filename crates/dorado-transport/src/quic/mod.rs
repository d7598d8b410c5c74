//! Connections over QUIC, whose own TLS handshake checks the peers' certificates.
//!
//! The dialler sends after one round trip and without slow start, where TCP needs two and then
//! several more. The connection carries the same frames as TCP, so priorities, credit and rate
//! limits apply unchanged. [`crate::udp`] chooses the path of each packet.

mod congestion;
mod stream;

use std::{
    future::poll_fn,
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, Weak, atomic::Ordering},
    time::Duration,
};

use dorado_runtime::make_movable;
use noq::{
    ClientConfig, Connection, Endpoint, EndpointConfig, Incoming, PathId, ServerConfig,
    TransportConfig,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use noq_proto::{RandomConnectionIdGenerator, TransportErrorCode};
use rustls::pki_types::CertificateDer;
use tokio::sync::mpsc;

use self::congestion::JumpStartFactory;
pub(crate) use self::stream::QuicStream;
use crate::{
    Credentials,
    credit::create_first_grant,
    listener::{HandshakeSlot, run_accepted_session},
    liveness::apply_timeout,
    tls::{ConnectionError, Session},
    transport::Shared,
    udp::{DatagramSocket, Flow, QuicSocket, RelayedPackets},
};

const PROTOCOL: &[u8] = b"dorado";
/// QUIC's smallest limit on a packet. With the flow's header it fits every IPv6 path. Searching for
/// a higher one would save 1% of the bytes, and cost more packets than a handshake.
pub(crate) const PACKET_BYTES: u16 = 1200;
/// A lost first packet is sent again after three times this.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(55);
/// Shorter than the 30 s after which some NATs and firewalls forget a UDP flow.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(25);
/// Ends an unused connection whose keep-alives get no answer. The driver detects all other silence.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(90);
/// The idle timeout is at least this many silence timeouts, more than they are ever extended to.
const IDLE_SILENCE_TIMEOUTS: u32 = 10;
/// The unacknowledged bytes of a connection: 100 Mbit/s at a round trip of 330 ms.
const WINDOW_BYTES: u32 = 4 << 20;
/// The limit on envelopes whose packets wait for QUIC.
const MAX_INBOX_LENGTH: usize = 1024;

/// The UDP socket and its connections.
pub(crate) struct QuicEndpoint {
    endpoint: Endpoint,
    pub socket: Arc<DatagramSocket>,
    pub inbox: mpsc::Sender<RelayedPackets>,
    client_config: ClientConfig,
    server_config: ServerConfig,
}

fn build_transport_config(shared: &Shared, flow: &Arc<Flow>) -> Arc<TransportConfig> {
    let factory = JumpStartFactory { uplink: shared.uplink.clone(), flow: flow.clone() };
    let idle_timeout = MIN_IDLE_TIMEOUT.max(IDLE_SILENCE_TIMEOUTS * shared.options.silence_timeout);
    let mut config = TransportConfig::default();
    // `ack_frequency_config` must stay unset: noq 1.7 writes that frame without checking that the
    // packet has room, and panics. See `journal/dependency-audit.md`.
    config
        .congestion_controller_factory(Arc::new(factory))
        .initial_rtt(INITIAL_ROUND_TRIP)
        .initial_mtu(PACKET_BYTES)
        .mtu_discovery_config(None)
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(1u32.into())
        .datagram_receive_buffer_size(None)
        .max_idle_timeout(idle_timeout.try_into().ok())
        .keep_alive_interval(Some(KEEP_ALIVE_INTERVAL))
        .send_window(WINDOW_BYTES.into())
        .stream_receive_window(WINDOW_BYTES.into());
    Arc::new(config)
}

impl QuicEndpoint {
    /// Returns the endpoint of the transport `shared`, which need not exist yet.
    pub fn new(socket: DatagramSocket, credentials: &Credentials, shared: Weak<Shared>) -> Self {
        const SUITE_REASON: &str = "the cipher suite is the one that QUIC requires";
        let mut tls = rustls::ServerConfig::clone(&credentials.server_config);
        tls.alpn_protocols = vec![PROTOCOL.to_vec()];
        let crypto = QuicServerConfig::try_from(tls).expect(SUITE_REASON);
        let mut server_config = ServerConfig::with_crypto(Arc::new(crypto));
        // A token would name a flow's address, which no later connection has.
        server_config.validation_token.sent(0);

        let mut tls = rustls::ClientConfig::clone(&credentials.client_config);
        tls.alpn_protocols = vec![PROTOCOL.to_vec()];
        let crypto = QuicClientConfig::try_from(tls).expect(SUITE_REASON);
        let client_config = ClientConfig::new(Arc::new(crypto));

        let mut config = EndpointConfig::default();
        // The flow's address already identifies the connection.
        config.cid_generator(Arc::new(|| Box::new(RandomConnectionIdGenerator::new(0))));
        let socket = Arc::new(socket);
        let (inbox, inbox_receiver) = mpsc::channel(MAX_INBOX_LENGTH);
        let endpoint = Endpoint::new_with_abstract_socket(
            config,
            Some(server_config.clone()),
            Box::new(QuicSocket::new(socket.clone(), shared, inbox_receiver)),
            Arc::new(noq::TokioRuntime),
        );
        let endpoint = endpoint.expect("QuicSocket::local_addr does not fail");
        QuicEndpoint { endpoint, socket, inbox, client_config, server_config }
    }

    pub fn start_tasks(&self, shared: &Arc<Shared>) {
        shared.spawn_task(accept_connections(Arc::downgrade(shared), self.endpoint.clone()));
        #[cfg(target_os = "linux")]
        shared.spawn_task(self.socket.clone().run_error_reader());
    }

    /// Closes every connection, and tells their other ends.
    pub fn close_connections(&self) {
        self.endpoint.close(0u32.into(), &[]);
    }

    /// Completes the handshake of the new `flow`. Also returns its round trip.
    pub async fn connect(
        &self,
        shared: &Shared,
        flow: Arc<Flow>,
    ) -> Result<(Box<Session>, Duration), ConnectionError> {
        let mut config = self.client_config.clone();
        config.transport_config(build_transport_config(shared, &flow));
        // No name is verified, and none is sent for an IP address.
        let connecting = self.endpoint.connect_with(config, flow.get_quic_address(), "0.0.0.0");
        let connection = connecting.map_err(io::Error::other)?.await?;
        let round_trip = connection.rtt(PathId::ZERO).unwrap_or(INITIAL_ROUND_TRIP);
        let stream = QuicStream::new(connection.clone(), flow, connection.open_uni().await?);
        Ok((create_session(&connection, stream, &shared.credentials), round_trip))
    }
}

fn create_session(
    connection: &Connection,
    stream: QuicStream,
    credentials: &Credentials,
) -> Box<Session> {
    let chain = connection.peer_identity().and_then(|chain| chain.downcast().ok());
    let chain: Box<Vec<CertificateDer>> = chain.expect("both ends require a certificate");
    stream.flow.is_authenticated.store(true, Ordering::Relaxed);
    Box::new(Session::from_quic(stream, credentials.identify_peer(&chain)))
}

async fn accept_connections(shared: Weak<Shared>, endpoint: Endpoint) {
    while let Some(incoming) = endpoint.accept().await
        && let Some(shared) = shared.upgrade()
        && let Some(quic) = &shared.quic
    {
        let Some(flow) = quic.socket.flows.take_pending_flow(incoming.remote_address()) else {
            incoming.refuse();
            continue;
        };
        let source = flow.update_paths(|paths| paths.direct.get_candidate());
        let source = source.unwrap_or((Ipv4Addr::UNSPECIFIED, 0).into());
        match HandshakeSlot::reserve_unverified(&shared, source.ip()) {
            Some(slot) => {
                let mut config = quic.server_config.clone();
                config.transport_config(build_transport_config(&shared, &flow));
                tokio::spawn(make_movable(accept_connection(
                    shared,
                    (incoming, config),
                    flow,
                    source,
                    slot,
                )));
            }
            None => {
                incoming.refuse();
                quic.socket.flows.keep_refused_flow(flow);
            }
        }
    }
}

async fn accept_connection(
    shared: Arc<Shared>,
    (incoming, config): (Incoming, ServerConfig),
    flow: Arc<Flow>,
    source: SocketAddr,
    mut slot: HandshakeSlot,
) {
    // The dialler may have sent its request by the time that this end sees its certificate.
    slot.record_input();
    let handshake = async {
        let connecting = incoming.accept_with(Arc::new(config))?;
        let (connection, _) = connecting.into_0rtt().expect("a server may always send early");
        // The credit travels with this end's certificate, so the dialler's first request need not
        // wait for it. It is all that a peer learns before it is admitted.
        let grant = create_first_grant(&shared.downlink);
        let mut output = connection.open_uni().await?;
        output.write_all(&grant.encode()).await.map_err(io::Error::from)?;
        tokio::select! {
            result = connection.authenticated() => result?,
            failure = poll_fn(|context| flow.poll_failure(context)) => return Err(failure.into()),
        }
        let mut stream = QuicStream::new(connection.clone(), flow, output);
        // A dialler that prefers TCP closes the connection without a frame.
        poll_fn(|context| stream.poll_readable(context)).await?;
        let mut session = create_session(&connection, stream, &shared.credentials);
        session.first_grant = Some(grant);
        Ok(session)
    };
    let session =
        apply_timeout(shared.get_silence_timeout(), slot.run_until_evicted(handshake)).await;
    run_accepted_session(shared, slot, source, session).await;
}

impl From<noq::ConnectionError> for ConnectionError {
    fn from(error: noq::ConnectionError) -> ConnectionError {
        use noq::ConnectionError::{ApplicationClosed, ConnectionClosed, TransportError};
        /// The transport error codes that carry a TLS alert (RFC 9001, section 4.8).
        const ALERT_CODES: std::ops::Range<u64> = 0x100..0x200;
        match &error {
            ConnectionClosed(close) if ALERT_CODES.contains(&close.error_code.into()) => {
                rustls::Error::AlertReceived((u64::from(close.error_code) as u8).into()).into()
            }
            ConnectionClosed(close)
                if close.error_code == TransportErrorCode::CONNECTION_REFUSED =>
            {
                ConnectionError::Busy
            }
            TransportError(cause) if ALERT_CODES.contains(&cause.code.into()) => {
                match cause.crypto.as_ref().and_then(|cause| cause.downcast_ref::<rustls::Error>())
                {
                    Some(cause) => cause.clone().into(),
                    None => ConnectionError::Handshake(cause.reason.clone()),
                }
            }
            ApplicationClosed(_) => ConnectionError::EndOfStream,
            _ => io::Error::from(error).into(),
        }
    }
}
