//! One host's connections: their setup, their limits and their end.

use std::{collections::VecDeque, time::Duration};

use dorado_net::{CallError, DIAL_BURST_SECONDS, FOREGROUND_DIAL_TOKENS, TrafficClass};
use rustc_hash::FxHashMap;

use super::{
    Content, Presence, Router, connection_model::CongestionWindow, endpoint::Stack,
    uplink::Transfer,
};

/// The `ready_ns` of a connection whose other end has departed.
pub(super) const NEVER_NS: u64 = u64::MAX;
/// The transport's longest delay before it dials a peer that was at its limit.
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
/// Packets of a handshake whose loss costs the initial retransmission timeout: SYN and SYN-ACK.
const TIMED_HANDSHAKE_PACKET_COUNT: f64 = 2.0;

pub(super) struct Connection {
    /// When this end may first send.
    pub ready_ns: u64,
    pub window: CongestionWindow,
    /// The messages that wait for the handshake or the window.
    pub blocked_transfers: Vec<Transfer>,
    created_ns: u64,
    last_used_ns: u64,
    /// Unfinished calls in both directions.
    call_count: u32,
}

#[derive(Default)]
pub(super) struct Pool {
    pub connections: FxHashMap<usize, Box<Connection>>,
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
        if !self.is_connected(target) {
            let start_ns = self.reserve_dial(class)?;
            self.state.counters.dial_count += 1;
            self.insert_connection(target, NEVER_NS);
            self.dial_host(target, start_ns);
        }
        self.start_call(target);
        Ok(())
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

    fn is_connected(&self, peer: usize) -> bool {
        let idle_timeout_ns = self.network.transport_options.idle_timeout.as_nanos() as u64;
        self.state.pool.connections.get(&peer).is_some_and(|connection| {
            connection.call_count > 0 || self.now_ns - connection.last_used_ns < idle_timeout_ns
        })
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
                let ready_ns = start_ns + self.draw_setup_ns(target);
                self.charge_uplink(network.model.handshake_bytes);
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
        let model = &network.model;
        let is_reachable = |index: usize| network.sites[index].link.router == Router::Reachable;
        let mut round_trips = model.handshake_round_trips;
        if !is_reachable(target) {
            let is_near = |relay| relay == self.index || self.is_connected(relay);
            if network.find_relay(target).is_some_and(is_near) {
                round_trips = 0.0;
            }
            round_trips += if is_reachable(self.index) {
                model.dial_back_round_trips
            } else {
                model.introduction_round_trips
            };
        }
        let loss_probability = TIMED_HANDSHAKE_PACKET_COUNT * network.loss_rate;
        let timeout_count = u64::from(self.state.random.generate_bool(loss_probability));
        (round_trips * 2.0 * network.latency_ns as f64) as u64
            + timeout_count * model.initial_retransmission_timeout.as_nanos() as u64
    }

    /// Adds a connection, and closes the least recently used idle one if there are too many.
    fn insert_connection(&mut self, peer: usize, ready_ns: u64) {
        let connections = &mut self.state.pool.connections;
        connections.remove(&peer);
        let limits = self.network.transport_options.get_connection_limits();
        let mut closed_peers = Vec::new();
        while connections.len() >= limits.idle_count {
            let idle = connections.iter().filter(|(_, c)| c.call_count == 0);
            let idle = idle.filter(|(_, c)| c.ready_ns <= self.now_ns);
            let Some((&oldest, _)) = idle.min_by_key(|(_, c)| c.last_used_ns) else { break };
            connections.remove(&oldest);
            closed_peers.push(oldest);
        }
        let connection = Connection {
            ready_ns,
            window: CongestionWindow::new(&self.network.model),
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
        self.charge_uplink(network.model.handshake_bytes);
        self.insert_connection(source, ready_ns + network.latency_ns);
    }

    /// Dials again with a doubling delay, until the silence timeout has passed since the first dial.
    pub(super) fn handle_busy(&mut self, source: usize) {
        let Some(connection) = self.state.pool.connections.get(&source) else { return };
        if self.now_ns - connection.created_ns < self.network.get_silence_timeout_ns() {
            // A refusal takes the place of the last flight of the handshake.
            let refusal_ns = self.now_ns
                + self.network.get_handshake_ns().saturating_sub(2 * self.network.latency_ns);
            let delay_ns =
                (refusal_ns - connection.created_ns).min(MAX_REDIAL_DELAY.as_nanos() as u64);
            return self.dial_host(source, refusal_ns + delay_ns);
        }
        self.fail_connection(source, CallError::Refused("the peer has no free connection".into()));
    }

    pub(super) fn handle_close(&mut self, source: usize) {
        let connections = &mut self.state.pool.connections;
        if connections.get(&source).is_some_and(|connection| connection.call_count == 0) {
            connections.remove(&source);
        }
    }

    /// Ends the connection with `peer` if that has departed, as its reset or its silence would.
    pub(super) fn handle_departure(&mut self, peer: usize) {
        if !self.state.pool.connections.contains_key(&peer) {
            return;
        }
        let delay_ns = match self.network.get_presence(peer) {
            Presence::Running => return,
            Presence::Refusing => self.network.latency_ns,
            Presence::Silent => self.network.get_silence_timeout_ns(),
        };
        // The next call on an idle connection finds the departure as late as a new dial does.
        self.handle_close(peer);
        if self.state.pool.connections.contains_key(&peer) {
            let ready_ns = self.schedule_failure(peer, self.now_ns + delay_ns);
            self.state.pool.connections.entry(peer).and_modify(|c| c.ready_ns = ready_ns);
        }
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
