//! Accepts connections within the connection limit.
//!
//! The listener never stops accepting, because a dial that waits in the backlog looks like a dead
//! peer. When there is no room, it closes a handshake that is less likely to complete than the new
//! one, or else refuses the new one with an alert that its dialler reports as `Refused`.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use dorado_net::Destination;
use rustc_hash::FxHashMap;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::watch,
    time::Instant,
};

use crate::{
    liveness::apply_timeout,
    nat,
    socket::Socket,
    tls::{ConnectionError, Session},
    transport::{Shared, run_connection},
};

const LISTEN_BACKLOG: u32 = 4096;
/// The pause after a failed accept. Without it, running out of file descriptors is a busy loop.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The minimum time between two warnings about refused connections.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// A TLS record with the fatal alert `internal_error`. It costs no cryptography.
const BUSY_ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 80];

struct Handshake {
    id: u64,
    source: IpAddr,
    has_input: bool,
    /// A change tells the task to close its socket. The task then drops the receiver.
    eviction: watch::Sender<()>,
}

/// The incoming handshakes in progress, oldest first.
#[derive(Default)]
pub(crate) struct Handshakes {
    entries: Vec<Handshake>,
    last_id: u64,
    warned_at: Option<Instant>,
}

impl Handshakes {
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    fn add_handshake(&mut self, source: IpAddr) -> (u64, watch::Receiver<()>) {
        let (eviction, receiver) = watch::channel(());
        self.last_id += 1;
        self.entries.push(Handshake { id: self.last_id, source, has_input: false, eviction });
        (self.last_id, receiver)
    }

    fn record_input(&mut self, id: u64) {
        let entry = self.entries.iter_mut().find(|entry| entry.id == id);
        entry.into_iter().for_each(|entry| entry.has_input = true);
    }

    fn remove_handshake(&mut self, id: u64) {
        self.entries.retain(|entry| entry.id != id);
    }

    fn warn_of_refusal(&mut self, shared: &Shared, source: IpAddr) {
        if self.warned_at.is_none_or(|time| time.elapsed() > WARNING_INTERVAL) {
            self.warned_at = Some(Instant::now());
            tracing::warn!(
                %source,
                "refusing connections: the limit of {} connections, or of {} incomplete \
                 handshakes, is reached",
                shared.options.max_connection_count,
                shared.options.get_connection_limits().handshake_count
            );
        }
    }

    /// Starts to close a handshake for a new one from `source`. It is from an address with the most
    /// handshakes, and has sent nothing unless `source` has fewer.
    fn evict_handshake(&self, source: IpAddr) -> Option<watch::Sender<()>> {
        let mut counts = FxHashMap::from_iter([(source, 1)]);
        self.entries.iter().for_each(|entry| *counts.entry(entry.source).or_default() += 1);
        let candidates = (self.entries.iter()).filter(|entry| {
            counts[&entry.source] >= counts[&source] + usize::from(entry.has_input)
        });
        let victim = candidates.rev().max_by_key(|entry| (counts[&entry.source], !entry.has_input));
        victim.map(|entry| entry.eviction.clone()).inspect(|eviction| eviction.send_replace(()))
    }
}

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// The right to hold one socket that has no session yet. The socket must be closed, or counted
/// elsewhere, before the slot is dropped.
pub(crate) struct HandshakeSlot {
    shared: Arc<Shared>,
    /// `None` once the socket counts as a connection.
    id: Option<u64>,
    eviction: watch::Receiver<()>,
}

impl HandshakeSlot {
    /// Returns a slot for a socket of `source` if one is free.
    pub fn reserve(shared: &Arc<Shared>, source: IpAddr) -> Option<HandshakeSlot> {
        let mut pool = shared.pool.lock();
        let (id, eviction) =
            pool.has_room_for_handshake(source).then(|| pool.handshakes.add_handshake(source))?;
        Some(HandshakeSlot { shared: shared.clone(), id: Some(id), eviction })
    }

    /// Returns a free slot or that of an evicted handshake, or `None` if the socket is to be refused.
    pub async fn acquire(shared: &Arc<Shared>, source: IpAddr) -> Option<HandshakeSlot> {
        if let Some(slot) = HandshakeSlot::reserve(shared, source) {
            return Some(slot);
        }
        // The accepted sockets' tasks read their input, which exempts them from eviction.
        tokio::task::yield_now().await;
        if let Some(slot) = HandshakeSlot::reserve(shared, source) {
            return Some(slot);
        }
        shared.refused_connection_count.fetch_add(1, Ordering::Relaxed);
        let victim = {
            let mut pool = shared.pool.lock();
            pool.handshakes.warn_of_refusal(shared, source);
            pool.reclaim_connections(1);
            pool.handshakes.evict_handshake(source)?
        };
        victim.closed().await;
        HandshakeSlot::reserve(shared, source)
    }

    /// Records that the socket has input. Returns false if it was evicted before that.
    pub fn record_input(&self) -> bool {
        self.id.inspect(|id| self.shared.pool.lock().handshakes.record_input(*id));
        !self.eviction.has_changed().unwrap_or(true)
    }

    pub async fn run_until_evicted<T>(
        &mut self,
        future: impl Future<Output = Result<T, ConnectionError>>,
    ) -> Result<T, ConnectionError> {
        tokio::select! {
            result = future => result,
            _ = self.eviction.changed() => Err(ConnectionError::Evicted),
        }
    }
}

impl Drop for HandshakeSlot {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            let mut pool = self.shared.pool.lock();
            pool.handshakes.remove_handshake(id);
            pool.wake_dial_scheduler();
        }
    }
}

pub(crate) async fn run_listener(shared: Arc<Shared>, listener: TcpListener) {
    let mut is_failing = false;
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                is_failing = false;
                match HandshakeSlot::acquire(&shared, address.ip()).await {
                    Some(slot) => {
                        tokio::spawn(run_accepted_socket(shared.clone(), socket, address, slot));
                    }
                    None => refuse_socket(&socket),
                }
            }
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    tracing::warn!("cannot accept connections, retrying: {error}");
                }
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

fn refuse_socket(socket: &TcpStream) {
    // If the alert is lost, the other end sees a closed connection.
    let _ = socket2::SockRef::from(socket).send(&BUSY_ALERT);
}

async fn run_accepted_socket(
    shared: Arc<Shared>,
    socket: TcpStream,
    address: SocketAddr,
    mut slot: HandshakeSlot,
) {
    let handshake = async {
        let mut first_byte = [0];
        let result =
            slot.run_until_evicted(async { Ok(socket.peek(&mut first_byte).await?) }).await;
        if matches!(result, Err(ConnectionError::Evicted)) || !slot.record_input() {
            refuse_socket(&socket);
            return Err(ConnectionError::Evicted);
        }
        result?;
        let handshake = async {
            if first_byte == [nat::PROBE_MARKER] {
                nat::receive_probe(&shared, socket).await?;
                return Err(ConnectionError::EndOfStream);
            }
            Session::accept(Socket::from_tcp(socket)?, &shared.credentials).await.map(Box::new)
        };
        slot.run_until_evicted(handshake).await
    };
    let session = apply_timeout(shared.get_silence_timeout(), handshake).await;
    run_accepted_session(shared, slot, address, session).await;
}

/// Exchanges `slot` for a connection in the pool if its handshake succeeded, and drives that.
pub(crate) async fn run_accepted_session(
    shared: Arc<Shared>,
    mut slot: HandshakeSlot,
    address: SocketAddr,
    session: Result<Box<Session>, ConnectionError>,
) {
    let add_connection = |session: Box<Session>| {
        let (peer, session) = (session.peer, shared.nat.claim_session(session));
        let mut pool = shared.pool.lock();
        slot.id.take().inspect(|id| pool.handshakes.remove_handshake(*id));
        let Some(session) = session else {
            pool.record_dial_back(peer);
            return Ok(None);
        };
        Ok(Some((pool.add_accepted_connection(session.peer)?, session)))
    };
    let result = session.and_then(add_connection);
    drop(slot);
    match result {
        Ok(Some((connection, session))) => {
            run_connection(shared, connection, Destination { address, peer: None }, Ok(session))
                .await
        }
        Ok(None) => {}
        Err(error) => drop(error.report_failure(address)),
    }
}
