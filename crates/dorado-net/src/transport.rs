//! The request and response interface between peers, which the simulator replaces.

use std::{
    fmt,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use dorado_core::{Contact, PeerId, repair_policy::Risk};
use futures::{FutureExt, future::BoxFuture};

use crate::ResponseMeter;
use crate::trace::{Span, SpanState, Trace, WaitPhase};

/// The newest version of the frames and messages that this release speaks. A connection uses the
/// highest version that both ends speak. `docs/design/wire-compatibility.md` has the rules.
pub const WIRE_VERSION: u32 = 7;
/// The oldest version that this release speaks. Raising it cuts off the peers that are older.
pub const MIN_WIRE_VERSION: u32 = 7;

/// Part of a [`CallError::Incompatible`] whose cause is the caller's revocation.
pub const REVOKED_REASON: &str = "this peer or its invitation is revoked";

/// Maximum length of a request or a response.
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// Length of the header of each chunk of a message.
pub const FRAME_HEADER_BYTES: usize = 12;
/// Maximum length of a chunk. With its header it fills one TLS record.
pub const CHUNK_BYTES: usize = (16 << 10) - FRAME_HEADER_BYTES;

/// The priority of a message on a link, highest first. A response has the class of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TrafficClass {
    /// Failure detection, lookups and Paxos.
    Control,
    /// Clients' reads and writes, and Sync.
    Foreground,
    /// Rebuilding lost fragments, most urgent first.
    Repair(Risk),
    /// Moving fragments between live peers.
    Rebalance,
}

impl TrafficClass {
    /// Every class, highest priority first.
    pub const ALL: [TrafficClass; 7] = [
        TrafficClass::Control,
        TrafficClass::Foreground,
        TrafficClass::Repair(Risk::Critical),
        TrafficClass::Repair(Risk::High),
        TrafficClass::Repair(Risk::Elevated),
        TrafficClass::Repair(Risk::Low),
        TrafficClass::Rebalance,
    ];

    /// Returns true for the repair and rebalance classes, which use what the others leave.
    pub const fn is_background(self) -> bool {
        matches!(self, TrafficClass::Repair(_) | TrafficClass::Rebalance)
    }

    /// Returns the index of the class in [`TrafficClass::ALL`].
    pub const fn get_priority_index(self) -> usize {
        match self {
            TrafficClass::Control => 0,
            TrafficClass::Foreground => 1,
            TrafficClass::Repair(risk) => 2 + risk as usize,
            TrafficClass::Rebalance => 2 + Risk::ALL.len(),
        }
    }

    /// Returns the index of the class in [`TrafficCounters`], where all risks share one counter.
    pub const fn get_counter_index(self) -> usize {
        match self {
            TrafficClass::Control => 0,
            TrafficClass::Foreground => 1,
            TrafficClass::Repair(_) => 2,
            TrafficClass::Rebalance => 3,
        }
    }
}

/// Where a request goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Destination {
    /// The address to connect to, if there is no connection to the peer yet.
    pub address: SocketAddr,
    /// The peer that must answer, or `None` for any peer of the network.
    pub peer: Option<PeerId>,
}

impl From<Contact> for Destination {
    fn from(contact: Contact) -> Destination {
        Destination { address: contact.address, peer: Some(contact.id) }
    }
}

/// Why a call has no response. The request may or may not have been handled.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The connection could not be made, broke or went silent.
    #[error("peer is unreachable: {0}")]
    Unreachable(String),
    /// The host has answered that the peer is not at the address: the port is closed, or another
    /// peer listens there and has no connection to it.
    #[error("peer is unreachable: {0}")]
    Absent(String),
    /// The other end is not an admitted peer of this network, or shares no wire version.
    #[error("peer is incompatible: {0}")]
    Incompatible(String),
    /// A queue or a connection limit on either end is full, or the message is over [`MAX_MESSAGE_BYTES`].
    #[error("request was refused: {0}")]
    Refused(String),
}

/// Counts the chunks that a call has transferred, so that its caller can tell slow from stalled.
///
/// The last chunk of a message does not count, so a message of up to 1 KiB never advances the
/// counter. The chunks of a response that the call is queued behind do count.
///
/// It also carries the [`Trace`] of an operation that has one.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    state: Arc<ProgressState>,
    trace: Option<Arc<Trace>>,
    /// The span of the one call that has this copy.
    call_span: Option<Arc<SpanState>>,
    /// True if this copy does not advance the counter.
    is_uncounted: bool,
    meter: Option<Arc<ResponseMeter>>,
    reserved_bytes: usize,
}

#[derive(Debug, Default)]
struct ProgressState {
    chunk_count: AtomicU64,
    is_withdrawn: AtomicBool,
}

impl Progress {
    /// Returns a new counter whose calls and other waits are spans of `trace`.
    pub fn with_trace(trace: Arc<Trace>) -> Progress {
        Progress { trace: Some(trace), ..Progress::default() }
    }

    /// Returns a copy whose calls can be withdrawn, but advance no counter and have no trace.
    pub fn to_uncounted(&self) -> Progress {
        Progress { state: self.state.clone(), is_uncounted: true, ..Progress::default() }
    }

    /// Returns a copy whose calls count their responses in `meter`.
    pub fn with_meter(&self, meter: Arc<ResponseMeter>) -> Progress {
        Progress { meter: Some(meter), ..self.clone() }
    }

    /// Returns a copy for a call whose caller has reserved its downlink for `byte_count` bytes of the response.
    /// The other end gets credit for them with the request.
    pub fn with_reserved_bytes(&self, byte_count: usize) -> Progress {
        Progress { reserved_bytes: byte_count, ..self.clone() }
    }

    /// Returns the count of [`Progress::with_reserved_bytes`], or 0.
    pub fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    /// Returns the meter of this copy's responses.
    pub fn get_meter(&self) -> Option<&ResponseMeter> {
        self.meter.as_deref()
    }

    /// Returns the output of `wait`, which is a span in `phase` if there is a trace.
    pub async fn trace_wait<F: Future>(&self, phase: WaitPhase, wait: F) -> F::Output {
        let span = self.trace.as_ref().map(|trace| trace.start_span(phase));
        let output = wait.await;
        span.into_iter().for_each(Span::finish);
        output
    }

    /// Makes this copy that of one call, and returns the call's span if there is a trace.
    pub fn start_call_span(&mut self) -> Option<Span> {
        let span = self.trace.as_ref()?.start_span(WaitPhase::Queue);
        self.call_span = Some(span.0.clone());
        Some(span)
    }

    /// Records that the call is the first on a connection that is being opened.
    pub fn record_new_connection(&self) {
        self.trace.iter().for_each(|trace| trace.record_new_connection());
    }

    /// Records what the call waits for from now on. A call starts in [`WaitPhase::Queue`].
    pub fn enter_phase(&self, phase: WaitPhase) {
        self.call_span.iter().for_each(|span| span.enter_phase(phase));
    }

    /// Records one transferred chunk.
    pub fn record_chunk(&self) {
        self.state.chunk_count.fetch_add(u64::from(!self.is_uncounted), Ordering::Relaxed);
    }

    /// Returns the number of chunks transferred so far.
    pub fn get_chunk_count(&self) -> u64 {
        self.state.chunk_count.load(Ordering::Relaxed)
    }

    /// Lets the transport discard the unsent requests of these calls, which then fail as refused.
    pub fn withdraw_requests(&self) {
        self.state.is_withdrawn.store(true, Ordering::Relaxed);
    }

    /// Returns true after [`Progress::withdraw_requests`].
    pub fn is_withdrawn(&self) -> bool {
        self.state.is_withdrawn.load(Ordering::Relaxed)
    }
}

/// How other peers reach this one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reachability {
    /// At the address that it was given, which is not verified.
    #[default]
    Configured,
    /// At an address that another peer has connected to.
    Direct,
    /// The same, through a port that the router has mapped on request.
    Mapped,
    /// Through a relay, which introduces diallers.
    Relayed,
    /// Not at all: it has not reached a peer yet, or has lost its relay.
    Unknown,
}

impl Reachability {
    /// Returns true if other peers dial this peer's own listener.
    pub fn is_direct(self) -> bool {
        !matches!(self, Reachability::Relayed | Reachability::Unknown)
    }
}

impl fmt::Display for Reachability {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// Peer-to-peer traffic since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrafficCounters {
    /// Bytes sent with their framing, indexed by [`TrafficClass::get_counter_index`].
    pub sent_bytes: [u64; 4],
    /// Bytes received with their framing, indexed by [`TrafficClass::get_counter_index`].
    pub received_bytes: [u64; 4],
    /// Connections that are open now.
    pub open_connection_count: u64,
    /// Bytes of every class that wait in the send queues now.
    pub queued_bytes: u64,
    /// Connections that this peer has dialled.
    pub dial_count: u64,
    /// Sockets that count against the connection limit now: open, or in a handshake.
    pub socket_count: u64,
    /// Dials that wait now for a backoff or a limit.
    pub waiting_dial_count: u64,
    /// Incoming connections that were refused or closed for lack of room.
    pub refused_connection_count: u64,
    /// How other peers reach this one.
    pub reachability: Reachability,
    /// The address that they dial, which is the relay's if there is one.
    pub advertised_address: Option<SocketAddr>,
    /// Open connections that take a direct path through two NATs.
    pub punched_connection_count: u64,
    /// Open connections that pass through a relay.
    pub relayed_connection_count: u64,
    /// The lower of the uplink's rate and the upload limit, once it has been measured.
    pub uplink_bytes_per_second: Option<u64>,
    /// The estimate of the downlink, if there is a download limit and bytes have crossed the link.
    pub downlink_bytes_per_second: Option<u64>,
    /// Peers whose relay this one is.
    pub relay_client_count: u64,
    /// Bytes that this peer has passed between other peers.
    pub forwarded_bytes: u64,
    /// The lowest wire version that an open connection has negotiated.
    pub lowest_negotiated_wire_version: Option<u32>,
}

/// The path that the packets of a connection take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathKind {
    /// Between the two peers, which may be behind NATs.
    Direct,
    /// Through a third peer, whose uplink it uses. The round trip is about twice as long.
    Relayed,
}

/// Converts a response to the payload that a transport sends, which may be another buffer.
pub type ResponseEncoder = fn(Bytes) -> Bytes;

/// Answers the requests of other peers.
pub trait RequestHandler: Send + Sync + 'static {
    /// Returns the response to `request` from the authenticated peer `sender`.
    fn handle_request(&self, sender: PeerId, request: Bytes) -> BoxFuture<'static, Bytes>;

    /// Returns the same response after `encode`. The transport holds exactly this buffer until it is
    /// sent, so a handler that counts unsent responses attaches its charge after `encode`.
    fn create_payload(
        &self,
        sender: PeerId,
        request: Bytes,
        encode: ResponseEncoder,
    ) -> BoxFuture<'static, Bytes> {
        self.handle_request(sender, request).map(encode).boxed()
    }
}

/// Authenticated calls between the peers of one network. Calls may complete in any order.
pub trait Transport: Send + Sync + 'static {
    /// Starts passing incoming requests to `handler`.
    fn start_serving(&self, handler: Arc<dyn RequestHandler>);

    /// Queues `request` at once, and returns its response.
    ///
    /// The request is sent even if the future is dropped, unless `progress` is withdrawn. Dropping
    /// the future may cancel the response, except in the control class. The call fails within a bounded time
    /// when the peer is dead, paused or cut off.
    fn call(
        &self,
        destination: Destination,
        class: TrafficClass,
        request: Bytes,
        progress: Option<Progress>,
    ) -> BoxFuture<'static, Result<Bytes, CallError>>;

    /// Returns the address that other peers should dial now, if the transport knows it.
    fn get_advertised_address(&self) -> Option<SocketAddr> {
        None
    }

    /// Returns the address from which other peers see this one connect, if the transport knows it. Unlike the
    /// advertised address, it is never that of a relay.
    fn get_source_ip(&self) -> Option<std::net::IpAddr> {
        None
    }

    /// Returns true if this process has seen `peer` use a relay. [`CallError::Absent`] at its
    /// address then does not show that `peer` has stopped.
    fn has_relayed(&self, _peer: PeerId) -> bool {
        false
    }

    /// Returns true if the address of `contact` is known to have been its own, and not its relay's.
    /// That always holds for a transport without relays.
    fn has_listened(&self, _contact: Contact) -> bool {
        true
    }

    /// Returns the current path to `peer`, if there is an established connection to it.
    fn find_path(&self, _peer: PeerId) -> Option<PathKind> {
        None
    }

    /// Returns the shortest time that a call has taken on the established connection to `peer`.
    fn find_round_trip(&self, _peer: PeerId) -> Option<std::time::Duration> {
        None
    }

    /// Returns the invitation with which `peer` was admitted, if there is a connection to it.
    fn find_invitation(&self, _peer: PeerId) -> Option<crate::KeyId> {
        None
    }

    /// Returns the public key of `peer`, if there is an established connection to it.
    fn find_public_key(&self, _peer: PeerId) -> Option<[u8; 32]> {
        None
    }

    /// Returns a secret that only this peer and `peer` can derive, or `None` unless `public_key` is that
    /// of `peer`.
    fn derive_pair_key(&self, _peer: PeerId, _public_key: &[u8; 32]) -> Option<[u8; 32]> {
        None
    }

    /// Returns the number of idle connections that stay open.
    fn get_connection_capacity(&self) -> usize {
        usize::MAX
    }

    /// Returns the traffic counters.
    fn get_counters(&self) -> TrafficCounters;
}
