//! The connections of a transport, and the choice of one for each call.
//!
//! Calls are submitted under the pool's lock, and a connection leaves the indexes under that lock
//! before it drains or fails. So a call never lands on a closing connection, and a caller that sees
//! a failure dials afresh.

mod limits;

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use dorado_core::{Contact, PeerId};
use dorado_net::{CallError, ConnectionLimits, Destination, PathKind, TrafficClass};
use rustc_hash::FxHashMap;
use tokio::{sync::Notify, time::Instant};

use self::limits::Introduction;
use crate::{
    TransportOptions,
    connection::Connection,
    credentials::PeerIdentity,
    dial_queue::{DialKey, DialQueue, FailureCost, MAX_WAITING_DIALS},
    listener::Handshakes,
    outbox::{Outbox, TotalLimits, TotalQueuedBytes},
    tls::{ConnectionError, Session},
};

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(5);

/// A connection that is about to dial, and its destination.
pub(crate) type Dial = (Arc<Connection>, Destination);

struct Entry {
    connection: Arc<Connection>,
    /// The destination, if this peer dialled or waits to.
    dial_key: Option<DialKey>,
    /// False while the dial waits.
    has_socket: bool,
    /// When the destination first refused the dial.
    refused_at: Option<Instant>,
    /// The other end, and the time at which the handshake ended.
    handshake: Option<(PeerId, Instant)>,
    /// The version that the handshake negotiated.
    wire_version: Option<u32>,
    /// What the other end showed in the handshake.
    identity: Option<PeerIdentity>,
    /// True if this end opened the socket, which for a dial through a relay it may not have.
    is_dialled: bool,
    /// True once the other end has sent a frame. A TLS 1.3 client completes its handshake before
    /// the server has verified the client's certificate.
    is_confirmed: bool,
    is_draining: bool,
    /// When it last carried relayed packets, which are not calls.
    relayed_at: Option<Instant>,
    /// When it last carried those of this peer's own handshakes or foreground calls.
    own_packets_at: Option<Instant>,
    /// When this end last submitted a foreground call on it.
    foreground_call_at: Option<Instant>,
    /// When it was first found both draining and idle, and its `last_use` then.
    found_idle: Option<(Instant, u64)>,
}

pub(crate) struct Pool {
    local_peer: PeerId,
    limits: ConnectionLimits,
    /// Two opposite connections that are established within this time are simultaneous dials.
    dial_timeout: Duration,
    entries: FxHashMap<u64, Entry>,
    by_peer: FxHashMap<PeerId, Arc<Connection>>,
    by_dial_key: FxHashMap<DialKey, Arc<Connection>>,
    /// The peers that have answered dials, by address.
    listeners: FxHashMap<SocketAddr, PeerId>,
    /// This peer's relay at its advertised address, which a peer on its LAN may be unable to dial.
    pub own_relay: Option<Contact>,
    /// The dials that wait for a relay's introduction. They have no socket, and
    /// must leave room for the connection to the relay and for that from the target.
    introductions: FxHashMap<u64, Introduction>,
    /// The peers whose connections are not evicted, and until when.
    pinned_peers: FxHashMap<PeerId, Instant>,
    /// Notified when `listeners` grows.
    pub listener_wakeup: Arc<Notify>,
    pub handshakes: Handshakes,
    pub dial_queue: DialQueue,
    /// Notified when a waiting dial may have become able to start.
    pub dial_wakeup: Arc<Notify>,
    established_count: usize,
    established_draining_count: usize,
    is_shut_down: bool,
    /// A logical clock, which also numbers the connections.
    use_counter: Arc<AtomicU64>,
    total_queued_bytes: TotalQueuedBytes,
    total_queue_limits: Arc<TotalLimits>,
}

impl Pool {
    pub fn new(
        local_peer: PeerId,
        options: &TransportOptions,
        use_counter: Arc<AtomicU64>,
    ) -> Pool {
        Pool {
            local_peer,
            limits: options.get_connection_limits(),
            listeners: FxHashMap::default(),
            own_relay: None,
            introductions: FxHashMap::default(),
            pinned_peers: FxHashMap::default(),
            listener_wakeup: Arc::default(),
            handshakes: Handshakes::default(),
            dial_queue: DialQueue::new(options),
            dial_wakeup: Arc::default(),
            dial_timeout: options.silence_timeout,
            entries: FxHashMap::default(),
            by_peer: FxHashMap::default(),
            by_dial_key: FxHashMap::default(),
            established_count: 0,
            established_draining_count: 0,
            is_shut_down: false,
            use_counter,
            total_queued_bytes: Arc::default(),
            total_queue_limits: TotalLimits::new(options.upload_bytes_per_second),
        }
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.total_queued_bytes.iter().map(|bytes| bytes.load(Ordering::Relaxed)).sum()
    }

    pub fn get_established_count(&self) -> usize {
        self.established_count
    }

    /// Returns the connections to other peers that take calls now.
    pub fn list_established_connections(&self) -> Vec<Arc<Connection>> {
        let is_established = |id| self.entries.get(&id).is_some_and(|e| e.handshake.is_some());
        let others = self.by_peer.iter().filter(|(peer, _)| **peer != self.local_peer);
        others.map(|(_, connection)| connection).filter(|c| is_established(c.id)).cloned().collect()
    }

    pub fn find_identity(&self, peer: PeerId) -> Option<PeerIdentity> {
        self.entries.get(&self.by_peer.get(&peer)?.id)?.identity
    }

    pub fn find_path(&self, peer: PeerId) -> Option<PathKind> {
        let is_relayed = self.by_peer.get(&peer)?.is_relayed.load(Ordering::Relaxed);
        Some(if is_relayed { PathKind::Relayed } else { PathKind::Direct })
    }

    pub fn find_round_trip(&self, peer: PeerId) -> Option<Duration> {
        self.by_peer.get(&peer)?.get_round_trip()
    }

    pub fn find_lowest_wire_version(&self) -> Option<u32> {
        self.entries.values().filter_map(|entry| entry.wire_version).min()
    }

    #[cfg(test)]
    pub fn is_idle(&self) -> bool {
        self.entries.values().all(|entry| entry.connection.is_idle())
    }

    /// Returns the connection, established or still dialling, that serves `destination`.
    pub fn find_connection(&self, destination: Destination) -> Option<&Arc<Connection>> {
        (destination.peer.and_then(|peer| self.by_peer.get(&peer)))
            .or_else(|| self.by_dial_key.get(&(destination.address, destination.peer)))
    }

    /// Returns the number of sockets that count against the connection limit.
    pub fn get_socket_count(&self) -> usize {
        self.entries.len() - self.dial_queue.get_waiting_count() - self.introductions.len()
            + self.handshakes.get_count()
    }

    /// Records that the connection to `peer` carries relayed packets.
    pub fn record_relayed_packets(&mut self, peer: PeerId) {
        let entry = self.by_peer.get(&peer).and_then(|other| self.entries.get_mut(&other.id));
        entry.into_iter().for_each(|entry| entry.relayed_at = Some(Instant::now()));
    }

    /// Records that the connection to `relay` carries the packets of one of this peer's connections.
    pub fn record_own_packets(&mut self, relay: PeerId) {
        let entry = self.by_peer.get(&relay).and_then(|other| self.entries.get_mut(&other.id));
        entry.into_iter().for_each(|entry| entry.own_packets_at = Some(Instant::now()));
    }

    #[cfg(test)]
    pub fn find_own_packets_time(&self, relay: PeerId) -> Option<Instant> {
        self.entries[&self.by_peer.get(&relay)?.id].own_packets_at
    }

    /// Records that this end has submitted a call of `class` on the connection `id`.
    pub fn record_call(&mut self, id: u64, class: TrafficClass) {
        if let Some(entry) = self.entries.get_mut(&id).filter(|_| class == TrafficClass::Foreground)
        {
            entry.foreground_call_at = Some(Instant::now());
        }
    }

    /// Returns the established connection to `peer`, unless it traverses NATs.
    pub fn find_direct_connection(&self, peer: PeerId) -> Option<&Arc<Connection>> {
        self.by_peer.get(&peer).filter(|connection| !connection.is_traversal())
    }

    /// Returns the established connection to `peer`, if it traverses NATs.
    pub fn find_traversal_connection(&self, peer: PeerId) -> Option<&Arc<Connection>> {
        self.by_peer.get(&peer).filter(|connection| connection.is_traversal())
    }

    /// Returns true if a connection to `peer` has completed its handshake, even one that drains.
    pub fn has_established_connection(&self, peer: PeerId) -> bool {
        self.entries.values().any(|entry| entry.handshake.is_some_and(|(other, _)| other == peer))
    }

    pub fn record_listener(&mut self, address: SocketAddr, peer: PeerId) {
        if self.listeners.len() >= 2 * self.limits.foreground_count {
            self.listeners.retain(|_, peer| self.by_peer.contains_key(peer));
        }
        self.listeners.insert(address, peer);
        self.listener_wakeup.notify_waiters();
    }

    pub fn forget_listener(&mut self, address: SocketAddr) {
        self.listeners.remove(&address);
        self.own_relay.take_if(|relay| relay.address == address);
    }

    /// Returns the peer that last answered at `address`.
    pub fn find_last_listener(&self, address: SocketAddr) -> Option<PeerId> {
        let relay = self.own_relay.filter(|relay| relay.address == address).map(|relay| relay.id);
        self.listeners.get(&address).copied().or(relay)
    }

    /// Returns the peer that listens at `address`, if there is a connection to it.
    pub fn find_listener(&self, address: SocketAddr) -> Option<PeerId> {
        let peer = self.find_last_listener(address)?;
        self.find_direct_connection(peer).map(|_| peer)
    }

    /// Returns the address of the direct connection to `peer`, if this end has dialled it.
    pub fn find_dialled_address(&self, peer: PeerId) -> Option<SocketAddr> {
        let entry = self.entries.get(&self.find_direct_connection(peer)?.id)?;
        entry.dial_key.filter(|_| entry.is_dialled).map(|(address, _)| address)
    }

    /// Returns the other peers that have answered dials, except `excluded`: the connected ones, if
    /// there are any. One with an open dialled connection is listed even after `forget_listener`,
    /// because no new dial would record it again.
    pub fn list_listeners(&self, excluded: &[Contact]) -> Vec<Contact> {
        let forgotten = (self.by_peer.keys())
            .filter_map(|&id| Some(Contact { id, address: self.find_dialled_address(id)? }))
            .filter(|contact| !self.listeners.contains_key(&contact.address));
        let (connected, others): (Vec<_>, _) = (self.listeners.iter())
            .map(|(address, id)| Contact { id: *id, address: *address })
            .chain(forgotten)
            .filter(|contact| contact.id != self.local_peer && !excluded.contains(contact))
            .partition(|contact| self.find_direct_connection(contact.id).is_some());
        if connected.is_empty() { others } else { connected }
    }

    /// Exempts the connection to `peer` from eviction for `duration`.
    pub fn pin_connection(&mut self, peer: PeerId, duration: Duration) {
        let now = Instant::now();
        self.pinned_peers.retain(|_, expires_at| *expires_at > now);
        self.pinned_peers.insert(peer, now + duration);
    }

    fn is_pinned(&self, peer: PeerId) -> bool {
        self.pinned_peers.get(&peer).is_some_and(|expires_at| *expires_at > Instant::now())
    }

    /// Makes the next call to `peer` dial at once. The peer has asked for that, so it is alive and
    /// does not have the other end of any connection that this pool has.
    pub fn prepare_redial(&mut self, address: SocketAddr, peer: PeerId) {
        if let Some(id) = self.by_peer.get(&peer).map(|connection| connection.id) {
            self.drain_connection(id);
        }
        self.dial_queue.clear_backoff((address, Some(peer)));
        self.wake_dial_scheduler();
    }

    pub fn ping_quic_connections(&self) {
        let connections = self.by_peer.values().filter(|connection| connection.is_traversal());
        connections.for_each(|connection| connection.submit_ping());
    }

    /// Closes every established connection, and fails its outstanding calls with `error`.
    pub fn close_connections(&mut self, error: &CallError) {
        let entries = self.entries.values().filter(|entry| entry.handshake.is_some());
        for connection in entries.map(|entry| entry.connection.clone()).collect::<Vec<_>>() {
            self.drain_connection(connection.id);
            connection.close(error);
        }
    }

    fn add_entry(&mut self, dial_key: Option<DialKey>) -> Arc<Connection> {
        let id = self.use_counter.fetch_add(1, Ordering::Relaxed);
        let outbox = Outbox::new(self.total_queued_bytes.clone(), self.total_queue_limits.clone());
        let connection = Arc::new(Connection::new(id, outbox));
        if let Some(dial_key) = dial_key {
            self.by_dial_key.insert(dial_key, connection.clone());
        }
        let entry = Entry {
            connection: connection.clone(),
            dial_key,
            has_socket: dial_key.is_none(),
            refused_at: None,
            handshake: None,
            wire_version: None,
            identity: None,
            is_dialled: false,
            is_confirmed: false,
            is_draining: false,
            relayed_at: None,
            own_packets_at: None,
            foreground_call_at: None,
            found_idle: None,
        };
        self.entries.insert(id, entry);
        connection
    }

    /// Adds a connection that waits for its turn to dial `destination`.
    pub fn add_waiting_connection(
        &mut self,
        destination: Destination,
        class: TrafficClass,
    ) -> Result<Arc<Connection>, CallError> {
        if self.is_shut_down {
            return Err(CallError::Refused(ConnectionError::Shutdown.to_string()));
        }
        let limit = MAX_WAITING_DIALS / if class.is_background() { 2 } else { 1 };
        if self.dial_queue.get_waiting_count() >= limit {
            let reason = format!("the limit of {limit} waiting dials is reached");
            return Err(CallError::Refused(reason));
        }
        let connection = self.add_entry(Some((destination.address, destination.peer)));
        self.dial_queue.push_dial(connection.id, destination, class);
        Ok(connection)
    }

    /// Makes the connection `id` dial again, because its destination closes an idle connection for
    /// each one that it refuses. Returns false once it has been refused for the dial timeout.
    pub fn requeue_refused_dial(&mut self, id: u64, destination: Destination) -> bool {
        let max_delay = self.get_reclaim_interval();
        let Some(entry) = self.entries.get_mut(&id) else { return false };
        let elapsed = entry.refused_at.get_or_insert_with(Instant::now).elapsed();
        let Some(class) = entry.connection.get_highest_class() else { return false };
        if elapsed >= self.dial_timeout {
            return false;
        }
        entry.has_socket = false;
        self.introductions.remove(&id);
        let delay = (elapsed + MIN_REDIAL_DELAY).min(max_delay);
        self.dial_queue.push_delayed_dial(id, destination, class, delay);
        self.wake_dial_scheduler();
        true
    }

    /// Adds the connection of a socket that was accepted from `peer`. It takes over the calls of a
    /// waiting dial to that peer, so a peer that returns is reachable without waiting for a backoff.
    pub fn add_accepted_connection(
        &mut self,
        peer: PeerId,
    ) -> Result<Arc<Connection>, ConnectionError> {
        if self.is_shut_down {
            return Err(ConnectionError::Shutdown);
        }
        let waiting_id = self.dial_queue.take_dial(peer);
        let Some(entry) = waiting_id.and_then(|id| self.entries.get_mut(&id)) else {
            return Ok(self.add_entry(None));
        };
        entry.has_socket = true;
        if let Some(dial_key) = entry.dial_key.take() {
            self.by_dial_key.remove(&dial_key);
            self.dial_queue.clear_backoff(dial_key);
        }
        Ok(entry.connection.clone())
    }

    /// Gives the dial of the connection `id`, if it waits, at least the priority of `class`.
    pub fn raise_dial_class(&mut self, id: u64, class: TrafficClass) {
        if self.dial_queue.get_waiting_count() > 0
            && self.entries.get(&id).is_some_and(|entry| !entry.has_socket)
            && self.dial_queue.raise_class(id, class)
        {
            self.wake_dial_scheduler();
        }
    }

    /// Returns true if the newest waiting dial is not the only one.
    pub fn has_earlier_waiting_dial(&self) -> bool {
        self.dial_queue.get_waiting_count() > 1
    }

    pub fn wake_dial_scheduler(&self) {
        if self.dial_queue.get_waiting_count() > 0 {
            self.dial_wakeup.notify_one();
        }
    }

    /// Delays the next dial to the destination of the connection `id`, if this peer dialled it.
    pub fn record_failure(&mut self, id: u64, cost: FailureCost) {
        let Some(entry) = self.entries.get(&id) else { return };
        // The end of a confirmed connection is routine, unless it went silent.
        if let Some(dial_key) = entry.dial_key
            && (!entry.is_confirmed || cost == FailureCost::High)
        {
            // A reset may overtake the alert with which the server rejects the handshake.
            let cost = if entry.handshake.is_some() { FailureCost::High } else { cost };
            self.dial_queue.record_failure(dial_key, cost, rand::random());
        }
    }

    /// Records that the other end of the connection `id` has accepted the handshake.
    pub fn record_confirmation(&mut self, id: u64) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        entry.is_confirmed = true;
        if let Some(dial_key) = entry.dial_key {
            self.dial_queue.clear_backoff(dial_key);
            self.wake_dial_scheduler();
        }
    }

    /// Records that the connection `id` has `session`, and keeps one connection to that peer.
    pub fn record_handshake(&mut self, id: u64, session: &Session) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let (peer, is_dialled) = (session.peer, session.stream.is_dialled());
        self.introductions.remove(&id);
        entry.is_dialled = is_dialled;
        entry.wire_version = Some(session.wire_version);
        entry.identity = Some(session.identity);
        entry.handshake = Some((peer, Instant::now()));
        self.established_count += 1;
        let connection = entry.connection.clone();
        // A read that has moved on, as from the holders in a stale descriptor, reserves nothing.
        entry.foreground_call_at.take_if(|_| !connection.has_awaited_calls());
        connection.is_traversal.store(session.stream.socket.is_traversal(), Ordering::Relaxed);
        connection.is_relayed.store(session.stream.socket.is_relayed(), Ordering::Relaxed);
        if entry.dial_key.is_some() {
            self.wake_dial_scheduler();
        }
        // Both ends of a peer's connection to itself are in this pool, and are not duplicates.
        if peer == self.local_peer && !is_dialled {
            return;
        }
        if let Some(old_id) = self.by_peer.get(&peer).map(|old| old.id) {
            // Either connection may remain, and its read still needs the peer.
            let [Some(old), Some(new)] = self.entries.get_disjoint_mut([&old_id, &id]) else {
                unreachable!("both connections have entries");
            };
            old.foreground_call_at = old.foreground_call_at.max(new.foreground_call_at);
            new.foreground_call_at = old.foreground_call_at;
            if self.is_preferred(&self.entries[&old_id], is_dialled) {
                return self.drain_connection(id);
            }
            self.drain_connection(old_id);
        }
        self.by_peer.insert(peer, connection);
        self.evict_excess_connections(Some(id));
    }

    /// Returns true if `old` is kept in place of a new connection to the same peer.
    ///
    /// After simultaneous dials, both ends keep the connection that the lower peer id dialled.
    /// Otherwise the new one is kept, because the old one may lead to a process that has ended.
    fn is_preferred(&self, old: &Entry, is_new_dialled: bool) -> bool {
        let is_old_dialled = old.is_dialled;
        old.handshake.is_some_and(|(peer, established_at)| {
            is_old_dialled != is_new_dialled
                && established_at.elapsed() < self.dial_timeout
                && is_old_dialled == (self.local_peer < peer)
        })
    }

    /// Stops giving calls to the connection `id`, so that it closes once its calls are complete.
    pub fn drain_connection(&mut self, id: u64) {
        let Some(entry) = self.entries.get_mut(&id).filter(|entry| !entry.is_draining) else {
            return;
        };
        entry.is_draining = true;
        if let Some(dial_key) = entry.dial_key {
            self.by_dial_key.remove(&dial_key);
        }
        if let Some((peer, _)) = entry.handshake {
            self.established_draining_count += 1;
            if self.by_peer.get(&peer).is_some_and(|connection| connection.id == id) {
                self.by_peer.remove(&peer);
            }
        }
        entry.connection.start_draining();
    }

    /// Removes the connection `id`, and fails its outstanding calls with `error`.
    pub fn remove_connection(&mut self, id: u64, error: &CallError) {
        self.drain_connection(id);
        let Some(entry) = self.entries.remove(&id) else { return };
        if entry.handshake.is_some() {
            self.established_count -= 1;
            self.established_draining_count -= 1;
        }
        self.introductions.remove(&id);
        if !entry.has_socket {
            self.dial_queue.remove_dial(id);
        }
        entry.connection.close(error);
        self.wake_dial_scheduler();
    }

    /// Removes every connection, and admits no more.
    pub fn shut_down(&mut self, error: &CallError) {
        self.is_shut_down = true;
        for id in self.entries.keys().copied().collect::<Vec<_>>() {
            self.remove_connection(id, error);
        }
    }
}
