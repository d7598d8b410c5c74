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

use rustc_hash::FxHashMap;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::watch,
    time::Instant,
};

use crate::{
    Destination,
    liveness::apply_timeout,
    tcp::{Shared, run_connection},
    tls::{ConnectionError, Session},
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

pub(crate) async fn run_listener(shared: Arc<Shared>, listener: TcpListener) {
    let mut is_failing = false;
    let mut warned_at: Option<Instant> = None;
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                is_failing = false;
                if !admit_socket(&shared, socket, address).await
                    && warned_at.is_none_or(|time| time.elapsed() > WARNING_INTERVAL)
                {
                    warned_at = Some(Instant::now());
                    let limits = shared.options.get_connection_limits();
                    tracing::warn!(
                        %address,
                        "refusing connections: the limit of {} connections, or of {} incomplete \
                         handshakes, is reached",
                        shared.options.max_connection_count,
                        limits.handshake_count
                    );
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

/// Starts the handshake of `socket` if there is room. Returns false if any socket was refused.
async fn admit_socket(shared: &Arc<Shared>, socket: TcpStream, address: SocketAddr) -> bool {
    let try_add_handshake = || {
        let mut pool = shared.pool.lock();
        pool.has_room_for_handshake().then(|| pool.handshakes.add_handshake(address.ip()))
    };
    let mut handshake = try_add_handshake();
    if handshake.is_none() {
        // The accepted sockets' tasks read their input, which exempts them from eviction.
        tokio::task::yield_now().await;
        handshake = try_add_handshake();
    }
    let has_room = handshake.is_some();
    if !has_room {
        let victim = shared.pool.lock().handshakes.evict_handshake(address.ip());
        if let Some(victim) = victim {
            victim.closed().await;
            handshake = try_add_handshake();
        }
    }
    match handshake {
        Some((id, eviction)) => {
            tokio::spawn(run_accepted_connection(shared.clone(), socket, address, id, eviction));
        }
        None => {
            refuse_socket(shared, &socket);
            shared.pool.lock().reclaim_connections(1);
        }
    }
    has_room
}

fn refuse_socket(shared: &Shared, socket: &TcpStream) {
    shared.refused_connection_count.fetch_add(1, Ordering::Relaxed);
    // If the alert is lost, the other end sees a closed connection.
    let _ = socket2::SockRef::from(socket).send(&BUSY_ALERT);
}

async fn run_accepted_connection(
    shared: Arc<Shared>,
    socket: TcpStream,
    address: SocketAddr,
    handshake_id: u64,
    mut eviction: watch::Receiver<()>,
) {
    let handshake = async {
        let mut first_byte = [0];
        let is_evicted = tokio::select! {
            result = socket.peek(&mut first_byte) => {
                result?;
                shared.pool.lock().handshakes.record_input(handshake_id);
                eviction.has_changed().unwrap_or(true)
            }
            _ = eviction.changed() => true,
        };
        if is_evicted {
            refuse_socket(&shared, &socket);
            return Err(ConnectionError::Evicted);
        }
        tokio::select! {
            session = Session::accept(socket, &shared.credentials) => session.map(Box::new),
            _ = eviction.changed() => {
                shared.refused_connection_count.fetch_add(1, Ordering::Relaxed);
                Err(ConnectionError::Evicted)
            }
        }
    };
    let session = apply_timeout(shared.get_silence_timeout(), handshake).await;
    let connection = {
        let mut pool = shared.pool.lock();
        pool.handshakes.remove_handshake(handshake_id);
        pool.wake_dial_scheduler();
        session.and_then(|session| Ok((pool.add_accepted_connection(session.peer)?, session)))
    };
    drop(eviction);
    match connection {
        Ok((connection, session)) => {
            run_connection(shared, connection, Destination { address, peer: None }, Ok(session))
                .await
        }
        Err(error) => drop(error.report_failure(address)),
    }
}
