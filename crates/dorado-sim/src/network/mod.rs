//! The simulated network: hosts, and the calls between their processes.
//!
//! Every call resolves in bounded time. It stays in `calls` until a response or an error removes
//! it, and a periodic sweep fails it once its peer has been silent for the silence timeout, or
//! once it reaches the age limit. A message travels independently of its call, so a request may be
//! handled after its caller has seen an error, as on a real network. The cost of a message does
//! not depend on the number of hosts.

mod connections;
mod delivery;
mod faults;
pub(crate) mod link;
#[cfg(test)]
mod tests;

use std::{
    mem,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use dorado_core::{Contact, PeerId};
use dorado_net::{
    CallError, Destination, PathKind, Progress, RequestHandler, TrafficClass, TrafficCounters,
    Transport,
};
use futures::{FutureExt, channel::oneshot, future::BoxFuture};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHasher};

use self::{
    connections::{Connection, create_public_key},
    delivery::Envelope,
    faults::Faults,
    link::Link,
};
use crate::{Executor, Process, Random};
pub use faults::{FaultId, Message, Verdict};

/// The address of host 0. It is only a name: the simulator opens no socket.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 0);
const PORT: u16 = 7000;
/// Sweeps per silence timeout.
const SWEEP_COUNT: u64 = 4;
/// Silence timeouts after which a call fails even though its peer is alive.
const CALL_AGE_LIMIT: u64 = 60;

/// The access link of one host.
#[derive(Clone, Copy, Debug)]
pub struct LinkOptions {
    /// The bandwidth from the host.
    pub uplink_bytes_per_second: u64,
    /// The bandwidth to the host.
    pub downlink_bytes_per_second: u64,
    /// The one-way latency between two hosts is the sum of theirs.
    pub latency: Duration,
    /// The maximum random addition to the latency of what the host sends. It reorders messages.
    pub max_jitter: Duration,
}

/// A home connection: 20 Mbit/s up, 100 Mbit/s down, and 80 ms round trips to its like.
impl Default for LinkOptions {
    fn default() -> LinkOptions {
        LinkOptions {
            uplink_bytes_per_second: 2_500_000,
            downlink_bytes_per_second: 12_500_000,
            latency: Duration::from_millis(20),
            max_jitter: Duration::from_millis(2),
        }
    }
}

/// The network of one simulation. A host's index is the index of its peer.
pub struct Network {
    executor: Arc<Executor>,
    silence_timeout_ns: u64,
    state: Mutex<State>,
}

struct State {
    random: Random,
    hosts: Vec<Host>,
    faults: Faults,
    calls: FxHashMap<u64, Call>,
    created_call_count: u64,
    is_sweep_scheduled: bool,
    delivered_message_count: u64,
    delivery_hasher: FxHasher,
    /// `None` if connections are not modelled.
    connection_capacity: Option<usize>,
}

struct Host {
    options: LinkOptions,
    uplink: Link,
    downlink: Link,
    listener: Option<Listener>,
    /// Every peer that has run on this host.
    listener_ids: Vec<PeerId>,
    /// True if the host, when it has no process, ignores requests rather than refusing them.
    is_silent: bool,
    counters: TrafficCounters,
    /// Least recently used first.
    connections: Vec<Connection>,
}

struct Listener {
    peer_id: PeerId,
    process: Process,
    handler: Option<Arc<dyn RequestHandler>>,
}

struct Call {
    source: usize,
    target: usize,
    class: TrafficClass,
    /// The length of the request, and later of the response.
    byte_count: usize,
    /// True from the request's delivery until the handler has responded.
    is_being_handled: bool,
    is_delivered: bool,
    /// True if the response will not arrive in time, whatever the state of the path.
    is_lost: bool,
    started_ns: u64,
    last_heard_ns: u64,
    progress: Option<Progress>,
    result_sender: oneshot::Sender<Result<Bytes, CallError>>,
}

/// Returns the address of the host with this index.
pub fn get_host_address(index: usize) -> SocketAddr {
    SocketAddr::from((Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + index as u32), PORT))
}

/// Returns the index that `address` names.
pub fn find_host_index(address: SocketAddr) -> Option<usize> {
    let SocketAddr::V4(address) = address else { return None };
    let index = address.ip().to_bits().checked_sub(FIRST_ADDRESS.to_bits())?;
    (address.port() == PORT).then_some(index as usize)
}

impl Network {
    /// Returns true if some host has lost power.
    pub(crate) fn has_silent_host(&self) -> bool {
        self.state.lock().hosts.iter().any(|host| host.is_silent)
    }

    /// Returns a network with no hosts. A call to a silent peer fails after `silence_timeout`.
    pub fn new(executor: &Arc<Executor>, random: Random, silence_timeout: Duration) -> Arc<Self> {
        Arc::new(Network {
            executor: executor.clone(),
            silence_timeout_ns: silence_timeout.as_nanos() as u64,
            state: Mutex::new(State {
                random,
                hosts: Vec::new(),
                faults: Faults::default(),
                calls: FxHashMap::default(),
                created_call_count: 0,
                is_sweep_scheduled: false,
                delivered_message_count: 0,
                delivery_hasher: FxHasher::default(),
                connection_capacity: None,
            }),
        })
    }

    /// Adds a host with no process, and returns its index.
    pub(crate) fn add_host(&self, options: LinkOptions) -> usize {
        let hosts = &mut self.state.lock().hosts;
        hosts.push(Host {
            options,
            uplink: Link::new(options.uplink_bytes_per_second),
            downlink: Link::new(options.downlink_bytes_per_second),
            listener: None,
            listener_ids: Vec::new(),
            is_silent: false,
            counters: TrafficCounters::default(),
            connections: Vec::new(),
        });
        hosts.len() - 1
    }

    /// Changes the bandwidth from host `index`.
    pub fn set_uplink(&self, index: usize, bytes_per_second: u64) {
        self.state.lock().hosts[index].uplink.bytes_per_second = bytes_per_second;
    }

    /// Changes the bandwidth to host `index`.
    pub fn set_downlink(&self, index: usize, bytes_per_second: u64) {
        self.state.lock().hosts[index].downlink.bytes_per_second = bytes_per_second;
    }

    /// Binds `process` to host `index`, and returns its transport.
    pub(crate) fn attach_process(
        self: &Arc<Self>,
        index: usize,
        peer_id: PeerId,
        process: &Process,
    ) -> Arc<dyn Transport> {
        let host = &mut self.state.lock().hosts[index];
        host.listener = Some(Listener { peer_id, process: process.clone(), handler: None });
        host.listener_ids.push(peer_id);
        host.is_silent = false;
        host.counters = TrafficCounters::default();
        Arc::new(Endpoint { network: self.clone(), index, peer_id, process: process.clone() })
    }

    /// Unbinds the process of host `index`. Dropping its handler frees the peer.
    pub(crate) fn detach_process(&self, index: usize, is_silent: bool) {
        let mut state = self.state.lock();
        state.hosts[index].is_silent = is_silent;
        match is_silent {
            true => state.hosts[index].connections.clear(),
            false => state.close_connections(index),
        }
        let _listener = state.hosts[index].listener.take();
        drop(state);
    }

    /// Drops the filters and pending calls, which may refer to this network.
    pub(crate) fn clear_state(&self) {
        let mut state = self.state.lock();
        let _discarded = (mem::take(&mut state.faults), mem::take(&mut state.calls));
        drop(state);
    }

    /// Returns the bytes of `class` that the process of host `index` has sent.
    pub(crate) fn get_sent_bytes(&self, index: usize, class: TrafficClass) -> u64 {
        self.state.lock().hosts[index].counters.sent_bytes[class.get_counter_index()]
    }

    /// Returns the number of requests and responses delivered so far.
    pub fn get_message_count(&self) -> u64 {
        self.state.lock().delivered_message_count
    }

    /// Returns the number and the bytes of the unanswered calls from `source` in selected classes.
    /// A cancelled call counts until its request is delivered: the real transport discards a response.
    pub fn measure_pending_calls(
        &self,
        source: usize,
        is_selected: impl Fn(TrafficClass) -> bool,
    ) -> (usize, usize) {
        let state = self.state.lock();
        let calls = state.calls.values().filter(|c| c.source == source && is_selected(c.class));
        let calls = calls.filter(|call| !(call.is_delivered && call.result_sender.is_canceled()));
        calls.fold((0, 0), |(count, bytes), call| (count + 1, bytes + call.byte_count))
    }

    /// Returns a hash of the time, the ends and the bytes of every delivered message.
    pub fn get_delivery_hash(&self) -> u64 {
        std::hash::Hasher::finish(&self.state.lock().delivery_hasher)
    }

    fn schedule_sweep(self: &Arc<Self>, state: &mut State) {
        if !mem::replace(&mut state.is_sweep_scheduled, true) {
            let time_ns = self.executor.get_time_ns() + self.silence_timeout_ns / SWEEP_COUNT;
            let network = self.clone();
            self.executor.schedule_event(time_ns, move || network.sweep_calls());
        }
    }

    /// Models keepalives: a call survives while its peer runs and both directions are open.
    fn sweep_calls(self: &Arc<Self>) {
        let now_ns = self.executor.get_time_ns();
        let state = &mut *self.state.lock();
        let State { calls, hosts, faults, .. } = state;
        let expired_calls = calls.extract_if(|_, call| {
            let listener = hosts[call.target].listener.as_ref();
            let answers_pings = |process: &Process| {
                !process.is_paused()
                    && process.get_queue_delay() < Duration::from_nanos(self.silence_timeout_ns)
            };
            if !call.is_lost
                && listener.is_some_and(|listener| answers_pings(&listener.process))
                && !faults.is_blocked(call.source, call.target)
                && !faults.is_blocked(call.target, call.source)
            {
                call.last_heard_ns = now_ns;
            }
            now_ns - call.last_heard_ns >= self.silence_timeout_ns
                || now_ns - call.started_ns >= CALL_AGE_LIMIT * self.silence_timeout_ns
        });
        for (_, call) in Vec::from_iter(expired_calls) {
            state.close_connection(call.source, call.target);
            let cause = if call.is_being_handled { "no response" } else { "connection is silent" };
            drop(call.result_sender.send(Err(CallError::Unreachable(cause.into()))));
        }
        state.is_sweep_scheduled = false;
        if !state.calls.is_empty() {
            self.schedule_sweep(state);
        }
    }
}

/// The transport of one process.
struct Endpoint {
    network: Arc<Network>,
    index: usize,
    peer_id: PeerId,
    process: Process,
}

impl Transport for Endpoint {
    fn has_listened(&self, contact: Contact) -> bool {
        let state = self.network.state.lock();
        let host = find_host_index(contact.address).and_then(|index| state.hosts.get(index));
        host.is_some_and(|host| host.listener_ids.contains(&contact.id))
    }

    fn start_serving(&self, handler: Arc<dyn RequestHandler>) {
        if let Some(listener) = &mut self.network.state.lock().hosts[self.index].listener {
            listener.handler = Some(handler);
        }
    }

    fn call(
        &self,
        destination: Destination,
        class: TrafficClass,
        request: Bytes,
        progress: Option<Progress>,
    ) -> BoxFuture<'static, Result<Bytes, CallError>> {
        let network = &self.network;
        let state = &mut *network.state.lock();
        let target = find_host_index(destination.address)
            .filter(|&index| index < state.hosts.len() && !self.process.is_killed());
        let Some(target) = target else {
            let error = CallError::Unreachable(format!("no route to {}", destination.address));
            return Box::pin(std::future::ready(Err(error)));
        };
        let (result_sender, result_receiver) = oneshot::channel();
        let now_ns = network.executor.get_time_ns();
        let call = Call {
            source: self.index,
            target,
            class,
            byte_count: request.len(),
            is_being_handled: false,
            is_delivered: false,
            is_lost: false,
            started_ns: now_ns,
            last_heard_ns: now_ns,
            progress,
            result_sender,
        };
        state.created_call_count += 1;
        state.calls.insert(state.created_call_count, call);
        network.schedule_sweep(state);
        let envelope = Envelope {
            call_id: state.created_call_count,
            source: self.index,
            target,
            class,
            request_peers: Some((self.peer_id, destination.peer)),
            sending_process: self.process.clone(),
            payload: request,
        };
        network.send_message(state, envelope);
        Box::pin(result_receiver.map(|result| {
            result.unwrap_or_else(|_| Err(CallError::Unreachable("simulation has ended".into())))
        }))
    }

    fn find_path(&self, peer: PeerId) -> Option<PathKind> {
        self.network.state.lock().find_connection(self.index, peer).map(|_| PathKind::Direct)
    }

    fn find_round_trip(&self, peer: PeerId) -> Option<Duration> {
        let state = self.network.state.lock();
        let indexes = [self.index, state.find_connection(self.index, peer)?];
        Some(indexes.into_iter().map(|index| 2 * state.hosts[index].options.latency).sum())
    }

    fn find_public_key(&self, peer: PeerId) -> Option<[u8; 32]> {
        self.find_path(peer).map(|_| create_public_key(peer))
    }

    fn derive_pair_key(&self, peer: PeerId, public_key: &[u8; 32]) -> Option<[u8; 32]> {
        let own_key = create_public_key(self.peer_id);
        (*public_key == create_public_key(peer))
            .then(|| std::array::from_fn(|index| own_key[index] ^ public_key[index]))
    }

    fn get_connection_capacity(&self) -> usize {
        self.network.state.lock().connection_capacity.unwrap_or(usize::MAX)
    }

    fn get_counters(&self) -> TrafficCounters {
        let host = &self.network.state.lock().hosts[self.index];
        let downlink_bytes_per_second = Some(host.downlink.bytes_per_second);
        TrafficCounters { downlink_bytes_per_second, ..host.counters }
    }
}
