//! One host's connections: their setup, their limits and their end.

use std::{collections::VecDeque, time::Duration};

use dorado_net::{CallError, DIAL_BURST_SECONDS, FOREGROUND_DIAL_TOKENS, TrafficClass};
use rustc_hash::FxHashMap;

use super::{
    Content, Presence, Router,
    connection_model::{
        HANDSHAKE_BYTES, HANDSHAKE_ROUND_TRIPS, INITIAL_RETRANSMISSION_TIMEOUT,
        KEEP_ALIVE_INTERVAL, NAT_HANDSHAKE_ROUND_TRIPS, RELAYED_HANDSHAKE_ROUND_TRIPS,
    },
    endpoint::Stack,
    uplink::Transfer,
};

/// The `ready_ns` of a connection whose other end has departed.
pub(super) const NEVER_NS: u64 = u64::MAX;
/// The transport's longest delay before it dials a peer that was at its limit.
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
/// Packets of a handshake whose loss costs the initial retransmission timeout: the first of each end.
const TIMED_HANDSHAKE_PACKET_COUNT: f64 = 2.0;

pub(super) struct Connection {
    /// When this end may first send.
    pub ready_ns: u64,
    /// True if the other end has departed, and nothing has been sent since that would show it.
    is_half_open: bool,
    /// The messages that wait for the handshake.
    pub blocked_transfers: Vec<Transfer>,
    created_ns: u64,
    last_used_ns: u64,
    /// Unfinished calls in both directions.
    call_count: u32,
}

#[derive(Default)]
pub(super) struct Pool {
    pub connections: FxHashMap<usize, Box<Connection>>,
    /// The hosts to which connections are kept open.
    links: Vec<usize>,
    /// When the token bucket of dials will be full again.
    dial_bucket_full_ns: u64,
    /// When each incoming handshake ends.
    handshake_ends_ns: VecDeque<u64>,
}

impl Stack<'_> {
    /// Counts a call to `target`, and dials unless there is a connection.
    pub(super) fn start_outgoing_call(
        &mut self,
        target: usize,
        class: TrafficClass,
    ) -> Result<(), CallError> {
        self.connect_to_host(target, class)?;
        self.start_call(target);
        self.probe_connection(target);
        Ok(())
    }

    fn connect_to_host(&mut self, target: usize, class: TrafficClass) -> Result<(), CallError> {
        if !self.has_connection(target) {
            let start_ns = self.reserve_dial(class)?;
            self.state.counters.dial_count += 1;
            self.insert_connection(target, NEVER_NS);
            self.dial_host(target, start_ns);
        }
        Ok(())
    }

    /// Dials those of `links` that have no connection. A later call dials again where that fails.
    pub(super) fn replace_links(&mut self, links: Vec<usize>) {
        for &link in &links {
            drop(self.connect_to_host(link, TrafficClass::Rebalance));
        }
        self.state.pool.links = links;
    }

    /// Counts a call on the connection with `peer`. A request that crosses a `Close` reopens it.
    pub(super) fn start_call(&mut self, peer: usize) {
        if !self.state.pool.connections.contains_key(&peer) {
            self.insert_connection(peer, self.now_ns);
            self.handle_departure(peer);
        }
        self.state.pool.connections.entry(peer).and_modify(|connection| connection.call_count += 1);
    }

    pub(super) fn end_call(&mut self, peer: usize) {
        if let Some(connection) = self.state.pool.connections.get_mut(&peer) {
            connection.call_count = connection.call_count.saturating_sub(1);
            connection.last_used_ns = self.now_ns;
        }
    }

    pub(super) fn has_connection(&self, peer: usize) -> bool {
        let idle_timeout_ns = self.network.transport_options.idle_timeout.as_nanos() as u64;
        let pool = &self.state.pool;
        pool.connections.get(&peer).is_some_and(|connection| {
            connection.call_count > 0
                || self.now_ns - connection.last_used_ns < idle_timeout_ns
                || pool.links.contains(&peer)
        })
    }

    pub(super) fn is_established(&self, peer: usize) -> bool {
        self.has_connection(peer) && self.state.pool.connections[&peer].ready_ns <= self.now_ns
    }

    /// Takes a token of the dial rate, and returns when the dial may start.
    fn reserve_dial(&mut self, class: TrafficClass) -> Result<u64, CallError> {
        let options = &self.network.transport_options;
        let rate = f64::from(options.dials_per_second);
        let reserved_tokens = if class.is_background() { 0.0 } else { FOREGROUND_DIAL_TOKENS };
        let burst_ns = ((DIAL_BURST_SECONDS + reserved_tokens / rate) * 1e9) as u64;
        let pool = &mut self.state.pool;
        let full_ns = pool.dial_bucket_full_ns.max(self.now_ns) + (1e9 / rate) as u64;
        let start_ns = full_ns.saturating_sub(burst_ns).max(self.now_ns);
        let limits = options.get_connection_limits();
        let socket_limit =
            if class.is_background() { limits.background_count } else { limits.foreground_count };
        if start_ns - self.now_ns > self.network.get_silence_timeout_ns()
            || pool.connections.len() >= socket_limit
        {
            return Err(CallError::Refused("the dial rate or connection limit is reached".into()));
        }
        pool.dial_bucket_full_ns = full_ns;
        Ok(start_ns)
    }

    fn dial_host(&mut self, target: usize, start_ns: u64) {
        let network = self.network;
        let ready_ns = match network.get_presence(target) {
            Presence::Running => {
                // A refusal takes one round trip too, and must arrive first.
                let ready_ns = start_ns + self.draw_setup_ns(target) + 1;
                self.charge_uplink(HANDSHAKE_BYTES);
                self.send_signal(target, start_ns, Content::Open { ready_ns });
                ready_ns
            }
            Presence::Refusing => self.schedule_failure(target, start_ns + 2 * network.latency_ns),
            Presence::Silent => {
                self.schedule_failure(target, start_ns + network.get_silence_timeout_ns())
            }
        };
        self.state.pool.connections.entry(target).and_modify(|c| c.ready_ns = ready_ns);
    }

    /// Returns the time from the start of a dial until the first request may leave.
    fn draw_setup_ns(&mut self, target: usize) -> u64 {
        let network = self.network;
        let round_trips = if network.is_relayed(self.index, target) {
            RELAYED_HANDSHAKE_ROUND_TRIPS
        } else if network.sites[target].link.router == Router::Reachable {
            HANDSHAKE_ROUND_TRIPS
        } else {
            NAT_HANDSHAKE_ROUND_TRIPS
        };
        let loss_probability = TIMED_HANDSHAKE_PACKET_COUNT * network.loss_rate;
        let timeout_count = u64::from(self.state.random.generate_bool(loss_probability));
        (round_trips * 2.0 * network.latency_ns as f64) as u64
            + timeout_count * INITIAL_RETRANSMISSION_TIMEOUT.as_nanos() as u64
    }

    /// Adds a connection, and closes the least recently used idle one if there are too many.
    fn insert_connection(&mut self, peer: usize, ready_ns: u64) {
        let Pool { connections, links, .. } = &mut self.state.pool;
        connections.remove(&peer);
        let limits = self.network.transport_options.get_connection_limits();
        let mut closed_peers = Vec::new();
        while connections.len() >= limits.idle_count {
            let idle = connections.iter().filter(|(_, c)| c.call_count == 0);
            let idle = idle.filter(|(peer, c)| c.ready_ns <= self.now_ns && !links.contains(peer));
            let Some((&oldest, _)) = idle.min_by_key(|(_, c)| c.last_used_ns) else { break };
            connections.remove(&oldest);
            closed_peers.push(oldest);
        }
        let connection = Connection {
            ready_ns,
            is_half_open: false,
            blocked_transfers: Vec::new(),
            created_ns: self.now_ns,
            last_used_ns: self.now_ns,
            call_count: 0,
        };
        connections.insert(peer, Box::new(connection));
        for closed_peer in closed_peers {
            self.send_signal(closed_peer, self.now_ns, Content::Close);
        }
    }

    pub(super) fn handle_open(&mut self, source: usize, ready_ns: u64) {
        let network = self.network;
        self.fail_if_departed(source);
        let pool = &mut self.state.pool;
        if pool.connections.get(&source).is_some_and(|connection| connection.call_count > 0) {
            return;
        }
        pool.handshake_ends_ns.retain(|end_ns| *end_ns > self.now_ns);
        let limits = network.transport_options.get_connection_limits();
        if pool.handshake_ends_ns.len() >= limits.handshake_count
            || pool.connections.len() >= limits.inbound_count
        {
            self.state.counters.refused_connection_count += 1;
            return self.send_signal(source, self.now_ns, Content::Busy);
        }
        // The listener has a handshake from its first flight of TLS to its last.
        pool.handshake_ends_ns.push_back(self.now_ns + 2 * network.latency_ns);
        self.charge_uplink(HANDSHAKE_BYTES);
        self.insert_connection(source, ready_ns + network.latency_ns);
    }

    /// Dials again with a doubling delay, until the silence timeout has passed since the first dial.
    pub(super) fn handle_busy(&mut self, source: usize) {
        let Some(connection) = self.state.pool.connections.get(&source) else { return };
        if self.now_ns - connection.created_ns < self.network.get_silence_timeout_ns() {
            let delay_ns =
                (self.now_ns - connection.created_ns).min(MAX_REDIAL_DELAY.as_nanos() as u64);
            return self.dial_host(source, self.now_ns + delay_ns);
        }
        self.fail_connection(source, CallError::Refused("the peer has no free connection".into()));
    }

    pub(super) fn handle_close(&mut self, source: usize) {
        let connections = &mut self.state.pool.connections;
        if connections.get(&source).is_some_and(|connection| connection.call_count == 0) {
            connections.remove(&source);
        }
    }

    /// Marks the connection with `peer` if that has departed. Only a call or a ping finds that out.
    pub(super) fn handle_departure(&mut self, peer: usize) {
        let is_running = self.network.get_presence(peer) == Presence::Running;
        let pool = &mut self.state.pool;
        let Some(connection) = pool.connections.get_mut(&peer).filter(|_| !is_running) else {
            return;
        };
        connection.is_half_open = true;
        if connection.call_count > 0 {
            self.probe_connection(peer);
        } else if pool.links.contains(&peer) {
            let delay = KEEP_ALIVE_INTERVAL.mul_f64(self.state.random.generate_fraction());
            self.schedule_action(self.now_ns + delay.as_nanos() as u64, move |stack| {
                stack.probe_connection(peer);
            });
        }
    }

    /// Ends a half-open connection on which a packet is sent, as its reset or its silence would.
    fn probe_connection(&mut self, peer: usize) {
        let connection = self.state.pool.connections.get_mut(&peer);
        let Some(connection) = connection.filter(|connection| connection.is_half_open) else {
            return;
        };
        connection.is_half_open = false;
        connection.ready_ns = NEVER_NS;
        let delay_ns = match self.network.get_presence(peer) {
            Presence::Silent => self.network.get_silence_timeout_ns(),
            Presence::Running | Presence::Refusing => 2 * self.network.latency_ns,
        };
        self.schedule_failure(peer, self.now_ns + delay_ns);
    }

    /// Fails the connection with the departed `peer` at `time_ns`, and returns [`NEVER_NS`].
    fn schedule_failure(&self, peer: usize, time_ns: u64) -> u64 {
        self.schedule_action(time_ns, move |stack| stack.fail_if_departed(peer));
        NEVER_NS
    }

    fn fail_if_departed(&mut self, peer: usize) {
        if self.state.pool.connections.get(&peer).is_some_and(|c| c.ready_ns == NEVER_NS) {
            self.fail_connection(peer, CallError::Unreachable("the peer has departed".into()));
        }
    }

    fn fail_connection(&mut self, peer: usize, error: CallError) {
        let connection = self.state.pool.connections.remove(&peer);
        for transfer in connection.into_iter().flat_map(|c| c.blocked_transfers) {
            self.discard_transfer(&transfer);
        }
        self.fail_calls(peer, &error);
    }
}
