//! The transport: its listeners, its dials and its counters.
//!
//! Every connection in the pool has one task, which removes it from the pool when it ends for any
//! reason. So every call completes, and a failure affects only its own connection.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use dorado_core::{Contact, PeerId};
use dorado_net::{
    CallError, Destination, KeyId, PathKind, Progress, REVOKED_REASON, RequestHandler,
    TrafficClass, TrafficCounters, Transport,
};
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use tokio::{runtime::Handle, sync::Notify, task::JoinSet, time::Instant};

use crate::{
    Credentials, TransportOptions,
    compression::encode_message,
    connection::Connection,
    dial_queue::FailureCost,
    downlink::Downlink,
    driver::Driver,
    frame::FrameKind,
    limiter::RateLimiter,
    listener::{bind_listener, run_listener},
    nat::{self, Nat},
    pacer::{DOWNLOAD_TARGET_MS, Pacers, UPLOAD_TARGET_MS},
    pair_key::PairKeySource,
    pool::Pool,
    quic::{DirectEndpoint, JumpStartFactory, LinkShare},
    request_memory::RequestMemory,
    silence::SilenceHistory,
    tls::{ConnectionError, Session},
    uplink::{Uplink, run_uplink_probes},
};

/// What the tasks of one transport share.
pub(crate) struct Shared {
    pub credentials: Credentials,
    runtime: Handle,
    pub options: TransportOptions,
    pub started_at: Instant,
    silence_history: Mutex<SilenceHistory>,
    /// Locked before a connection's state, never after.
    pub pool: Mutex<Pool>,
    pub handler: RwLock<Option<Arc<dyn RequestHandler>>>,
    pub request_memory: Arc<RequestMemory>,
    pub uplink: Uplink,
    /// Its rate follows `uplink`.
    pub upload_limiter: Option<Arc<RateLimiter>>,
    pub download_limiter: Option<Arc<RateLimiter>>,
    /// `None` without a download limit.
    pub downlink: Option<Arc<Downlink>>,
    pub upload_pacers: Pacers,
    pub download_pacers: Pacers,
    pub nat: Nat,
    /// `None` without an upload limit.
    pub link_share: Option<Arc<LinkShare>>,
    /// `None` if QUIC is off, or its UDP port is taken.
    pub direct_endpoint: Option<DirectEndpoint>,
    /// Makes peers on loopback seem distant.
    #[cfg(test)]
    pub tcp_dial_delay: Mutex<Duration>,
    /// Dials to this address time out.
    #[cfg(test)]
    pub unreachable_address: Mutex<Option<SocketAddr>>,
    /// The tasks that end with the transport.
    tasks: Mutex<JoinSet<()>>,
    #[cfg(test)]
    pub is_loopback_paced: std::sync::atomic::AtomicBool,
    pub sent_bytes: [AtomicU64; 4],
    pub received_bytes: [AtomicU64; 4],
    /// Both directions, with TLS and packet headers.
    pub link_bytes: AtomicU64,
    pub dial_count: AtomicU64,
    pub refused_connection_count: AtomicU64,
    use_counter: Arc<AtomicU64>,
}

impl Shared {
    pub fn get_silence_timeout(&self) -> Duration {
        self.silence_history.lock().get_timeout()
    }

    /// Returns true if messages to `address` are worth compressing. `None` is a path through NATs.
    pub fn is_link_slow(&self, address: Option<SocketAddr>) -> bool {
        let is_local = address.is_some_and(|address| address.ip().is_loopback());
        #[cfg(test)]
        let is_local = is_local && !self.is_loopback_paced.load(Ordering::Relaxed);
        self.upload_limiter.is_some() && !is_local
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.lock().spawn_on(task, &self.runtime);
    }

    /// Calls `submit` with the connection to `destination`, and dials if there is none.
    pub fn use_connection<T>(
        self: &Arc<Self>,
        destination: Destination,
        class: TrafficClass,
        submit: impl FnOnce(&Arc<Connection>) -> Result<T, CallError>,
    ) -> Result<T, CallError> {
        let mut pool = self.pool.lock();
        if let Some(connection) = pool.find_connection(destination).cloned() {
            self.record_use(&connection);
            pool.raise_dial_class(connection.id, class);
            pool.record_call(connection.id, class);
            let result = submit(&connection);
            drop(pool);
            if let Some(peer) = destination.peer.filter(|_| connection.is_traversal()) {
                self.nat.routes.lock().record_contact(peer, destination.address);
            }
            return result;
        }
        let connection = pool.add_waiting_connection(destination, class)?;
        let result = submit(&connection)
            .inspect_err(|error| pool.remove_connection(connection.id, error))?;
        pool.record_call(connection.id, class);
        if !pool.has_earlier_waiting_dial() {
            start_dials(self, &mut pool);
        }
        pool.wake_dial_scheduler();
        Ok(result)
    }

    /// Makes `connection` the most recently used.
    pub fn record_use(&self, connection: &Connection) {
        let now = self.use_counter.fetch_add(1, Ordering::Relaxed);
        connection.last_use.store(now, Ordering::Relaxed);
    }
}

/// Multiplexed calls over mutual TLS on TCP or QUIC, with one connection for each pair of peers.
///
/// Dropping the transport closes its listener and connections, and fails its outstanding calls.
pub struct SocketTransport {
    shared: Arc<Shared>,
    local_address: SocketAddr,
    pair_keys: PairKeySource,
}

impl SocketTransport {
    /// Listens on `listen`, and runs on the current Tokio runtime. Requests are refused until
    /// [`Transport::start_serving`].
    pub async fn bind(
        listen: SocketAddr,
        credentials: Credentials,
        options: TransportOptions,
    ) -> io::Result<SocketTransport> {
        options.check_values()?;
        let listener = bind_listener(listen).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {listen}: {error}"))
        })?;
        let local_address = listener.local_addr()?;
        let upload_limiter = options.upload_bytes_per_second.map(RateLimiter::new);
        let link_share = upload_limiter.clone().map(LinkShare::new);
        let bind_endpoint = || {
            DirectEndpoint::bind(
                local_address,
                &credentials,
                JumpStartFactory::new(link_share.clone(), false),
            )
            .inspect_err(|error| {
                tracing::warn!("cannot listen on UDP {local_address}, using only TCP: {error}")
            })
            .ok()
        };
        let direct_endpoint = options.is_quic_enabled.then(bind_endpoint).flatten();
        let use_counter = Arc::<AtomicU64>::default();
        let pool = Pool::new(credentials.get_peer_id(), &options, use_counter.clone());
        let dial_wakeup = pool.dial_wakeup.clone();
        let shared = Arc::new(Shared {
            pool: Mutex::new(pool),
            runtime: Handle::current(),
            refused_connection_count: AtomicU64::new(0),
            started_at: Instant::now(),
            silence_history: Mutex::new(SilenceHistory::new(options.silence_timeout)),
            handler: RwLock::new(None),
            request_memory: RequestMemory::new(&options),
            uplink: Uplink::default(),
            upload_limiter,
            download_limiter: options.download_bytes_per_second.map(RateLimiter::new),
            downlink: options.download_bytes_per_second.map(Downlink::new),
            upload_pacers: Pacers::new(UPLOAD_TARGET_MS, options.upload_bytes_per_second),
            download_pacers: Pacers::new(DOWNLOAD_TARGET_MS, options.download_bytes_per_second),
            nat: Nat::new(local_address, options.advertised_address),
            link_share,
            direct_endpoint,
            #[cfg(test)]
            tcp_dial_delay: Default::default(),
            #[cfg(test)]
            unreachable_address: Default::default(),
            tasks: Mutex::default(),
            #[cfg(test)]
            is_loopback_paced: Default::default(),
            sent_bytes: Default::default(),
            received_bytes: Default::default(),
            link_bytes: AtomicU64::new(0),
            dial_count: AtomicU64::new(0),
            use_counter,
            credentials,
            options,
        });
        shared.spawn_task(run_listener(shared.clone(), listener));
        if let Some(endpoint) = &shared.direct_endpoint {
            endpoint.start_accepting(&shared);
        }
        shared.spawn_task(run_dial_scheduler(shared.clone(), dial_wakeup));
        if let Some(link_share) = &shared.link_share {
            shared.spawn_task(run_uplink_probes(shared.clone(), link_share.clone()));
        }
        if shared.nat.get_own_address().address.is_none() {
            shared.spawn_task(nat::run_address_discovery(shared.clone()));
        }
        let pair_keys = PairKeySource::new(&shared.credentials.peer_key);
        Ok(SocketTransport { local_address, shared, pair_keys })
    }

    /// Returns the address of the listener, with the port that was chosen for port 0.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the bytes sent and received, with estimates of packet headers and acknowledgements.
    pub fn get_link_bytes(&self) -> u64 {
        self.shared.link_bytes.load(Ordering::Relaxed)
    }

    /// While `is_withdrawn`, this peer stays the relay only of clients that find no other.
    pub fn set_relay_withdrawn(&self, is_withdrawn: bool) {
        self.shared.nat.is_relay_withdrawn.store(is_withdrawn, Ordering::Relaxed);
    }

    /// Replaces [`TransportOptions::advertised_address`]. It has no effect on a discovered address.
    pub fn set_advertised_address(&self, address: SocketAddr) {
        self.shared.nat.set_configured_address(address);
    }

    #[cfg(test)]
    pub(crate) fn is_idle(&self) -> bool {
        self.shared.pool.lock().is_idle()
    }

    #[cfg(test)]
    pub(crate) fn get_shared(&self) -> &Arc<Shared> {
        &self.shared
    }

    /// Makes a transport on loopback find its address, as one with a wildcard listener does.
    #[cfg(test)]
    pub(crate) fn start_address_discovery(&self) {
        let own =
            nat::OwnAddress { reachability: dorado_net::Reachability::Unknown, address: None };
        self.shared.nat.own_address.send_replace(own);
        self.shared.spawn_task(nat::run_address_discovery(self.shared.clone()));
    }
}

impl Transport for SocketTransport {
    fn start_serving(&self, handler: Arc<dyn RequestHandler>) {
        *self.shared.handler.write() = Some(handler);
    }

    fn call(
        &self,
        destination: Destination,
        class: TrafficClass,
        request: Bytes,
        progress: Option<Progress>,
    ) -> BoxFuture<'static, Result<Bytes, CallError>> {
        let request = encode_message(request, self.shared.is_link_slow(Some(destination.address)));
        let call = self.shared.use_connection(destination, class, |connection| {
            connection.submit_call(FrameKind::Request, class, request, progress)
        });
        Box::pin(async move { call?.wait_for_result().await })
    }

    fn get_source_ip(&self) -> Option<std::net::IpAddr> {
        self.shared.nat.get_source_ip()
    }

    fn get_advertised_address(&self) -> Option<SocketAddr> {
        self.shared.nat.get_own_address().address
    }

    fn has_listened(&self, contact: Contact) -> bool {
        // No partition separates the peers of one machine.
        contact.address.ip().is_loopback()
            || self.shared.nat.dialled_listeners.lock().contains(&contact)
    }

    fn has_relayed(&self, peer: PeerId) -> bool {
        self.shared.nat.clients.lock().has_relayed(peer)
    }

    fn find_path(&self, peer: PeerId) -> Option<PathKind> {
        self.shared.pool.lock().find_path(peer)
    }

    fn find_round_trip(&self, peer: PeerId) -> Option<Duration> {
        self.shared.pool.lock().find_round_trip(peer)
    }

    fn find_invitation(&self, peer: PeerId) -> Option<KeyId> {
        let credentials = &self.shared.credentials;
        match peer == credentials.get_peer_id() {
            true => Some(credentials.invitation_id),
            false => Some(self.shared.pool.lock().find_identity(peer)?.invitation),
        }
    }

    fn find_public_key(&self, peer: PeerId) -> Option<[u8; 32]> {
        Some(self.shared.pool.lock().find_identity(peer)?.public_key)
    }

    fn derive_pair_key(&self, peer: PeerId, public_key: &[u8; 32]) -> Option<[u8; 32]> {
        self.pair_keys.derive_key(peer, public_key)
    }

    fn get_connection_capacity(&self) -> usize {
        self.shared.options.get_connection_limits().idle_count
    }

    fn get_counters(&self) -> TrafficCounters {
        let load = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        let nat = &self.shared.nat;
        let (own_address, client_count) =
            (nat.get_own_address(), nat.clients.lock().count_clients());
        let pool = self.shared.pool.lock();
        TrafficCounters {
            reachability: own_address.reachability,
            advertised_address: own_address.address,
            punched_connection_count: load(&nat.punched_connection_count),
            relayed_connection_count: load(&nat.relayed_connection_count),
            downlink_bytes_per_second: (self.shared.downlink.as_ref())
                .and_then(|downlink| downlink.find_bytes_per_second()),
            uplink_bytes_per_second: self.shared.uplink.get_bytes_per_second(),
            relay_client_count: client_count as u64,
            forwarded_bytes: load(&nat.forwarded_bytes),
            sent_bytes: self.shared.sent_bytes.each_ref().map(load),
            received_bytes: self.shared.received_bytes.each_ref().map(load),
            open_connection_count: pool.get_established_count() as u64,
            lowest_negotiated_wire_version: pool.find_lowest_wire_version(),
            queued_bytes: pool.get_queued_bytes() as u64,
            socket_count: pool.get_socket_count() as u64,
            waiting_dial_count: pool.dial_queue.get_waiting_count() as u64,
            refused_connection_count: load(&self.shared.refused_connection_count),
            dial_count: load(&self.shared.dial_count),
        }
    }
}

impl Drop for SocketTransport {
    fn drop(&mut self) {
        self.shared.tasks.lock().abort_all();
        if let Some(endpoint) = &self.shared.direct_endpoint {
            endpoint.close_connections();
        }
        self.shared
            .pool
            .lock()
            .shut_down(&CallError::Unreachable(ConnectionError::Shutdown.to_string()));
    }
}

/// Starts the dials that the limits allow now. Returns when to try again.
fn start_dials(shared: &Arc<Shared>, pool: &mut Pool) -> Option<Instant> {
    let (dials, next_poll_at) = pool.poll_dials();
    for (connection, destination) in dials {
        shared.dial_count.fetch_add(1, Ordering::Relaxed);
        shared.runtime.spawn(run_dialled_connection(shared.clone(), connection, destination));
    }
    next_poll_at
}

async fn run_dial_scheduler(shared: Arc<Shared>, wakeup: Arc<Notify>) {
    loop {
        let next_poll_at = start_dials(&shared, &mut shared.pool.lock());
        match next_poll_at {
            Some(deadline) => drop(tokio::time::timeout_at(deadline, wakeup.notified()).await),
            None => wakeup.notified().await,
        }
    }
}

async fn run_dialled_connection(
    shared: Arc<Shared>,
    connection: Arc<Connection>,
    destination: Destination,
) {
    let session = nat::dial_destination(&shared, connection.id, destination).await;
    if !matches!(session, Err(ConnectionError::Busy))
        || !shared.pool.lock().requeue_refused_dial(connection.id, destination)
    {
        run_connection(shared, connection, destination, session).await;
    }
}

/// Drives `connection` if its handshake succeeded, then removes it from the pool.
pub(crate) async fn run_connection(
    shared: Arc<Shared>,
    connection: Arc<Connection>,
    Destination { address, mut peer }: Destination,
    session: Result<Box<Session>, ConnectionError>,
) {
    if let Ok(session) = &session {
        shared.silence_history.lock().record_handshake(*peer.insert(session.peer));
    }
    let start_driver = |session: Box<Session>| {
        Ok((session.identity.list_subjects(), Driver::new(&shared, &connection, *session)?))
    };
    let result = match session.and_then(start_driver) {
        Ok((subjects, driver)) => tokio::select! {
            biased;
            subject = shared.credentials.get_revocations().wait_until_revoked(subjects) => {
                Err(ConnectionError::Handshake(format!("{subject} is revoked")))
            }
            result = driver.run_until_closed() => result,
        },
        // Anyone can send an alert during a handshake, and a peer that is told of its revocation stops.
        Err(ConnectionError::Handshake(cause)) if cause.contains(REVOKED_REASON) => {
            Err(ConnectionError::Handshake("it has rejected this peer's certificate".into()))
        }
        Err(error) => Err(error),
    };
    if let Some(peer) = peer.filter(|_| result.as_ref().is_err_and(ConnectionError::is_silence)) {
        shared.silence_history.lock().record_silence(peer);
        shared.nat.probe_wakeup.notify_one();
    }
    use ConnectionError::*;
    let failure_cost = match &result {
        Ok(()) => None,
        Err(
            Io(_)
            | EndOfStream
            | WrongPeer { .. }
            | WrongAddress { .. }
            | NoAddress
            | Relay(_)
            | Evicted,
        ) => Some(FailureCost::Low),
        Err(_) => Some(FailureCost::High),
    };
    let error = match result {
        Ok(()) => EndOfStream,
        Err(error) if connection.is_traversal() => error.attribute_to_traversal(),
        Err(error) => error,
    };
    let error = error.report_failure(address);
    let mut pool = shared.pool.lock();
    if let Some(cost) = failure_cost {
        pool.record_failure(connection.id, cost);
    }
    pool.remove_connection(connection.id, &error);
}
