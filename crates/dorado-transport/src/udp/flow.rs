//! The packets of one QUIC connection, and the paths that they can take.

use std::{
    collections::VecDeque,
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    task::{Context, Poll},
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::{DirectPath, FlowId};
use crate::nat::Route;

/// The limit on flows whose first packet QUIC has not accepted. A further one replaces the oldest.
const MAX_PENDING_FLOW_COUNT: usize = 256;
/// The refused flows that are remembered.
const MAX_REFUSED_FLOW_COUNT: usize = 128;
/// QUIC is given no more bytes while it has this many unsent, as with `TCP_NOTSENT_LOWAT`. So the
/// backlog stays in the outbox, where priorities apply and callers see progress.
const MAX_UNSENT_BYTES: usize = 32 << 10;
/// The first half of the address by which QUIC knows a flow. The second half is the flow's id.
const ADDRESS_PREFIX: u128 = 0xfd00 << 112;

/// Evidence that the other end of a flow is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum FlowFailure {
    #[error("its UDP port is closed")]
    PortClosed,
    #[error("the connection was reset")]
    Reset,
    #[error("its relay has stopped, or has no connection to it")]
    NoRoute,
}

pub(crate) struct Paths {
    pub direct: DirectPath,
    /// The address at which an acceptor was dialled, on a host that may have several.
    pub local_ip: Option<IpAddr>,
    /// `None` unless an end is behind a NAT that the flow had to enter.
    pub route: Option<Box<Route>>,
}

/// A flow lives as long as QUIC's connection, whose congestion controller holds it.
pub(crate) struct Flow {
    pub id: FlowId,
    table: Weak<FlowTable>,
    paths: Mutex<Paths>,
    /// A copy from `paths`, for callers that hold the pool's lock.
    is_relayed: AtomicBool,
    /// True once the handshake has shown that the other end is an admitted peer.
    pub is_authenticated: AtomicBool,
    /// Set by the congestion controller, and cleared by the next packets, which report it.
    pub has_overflowed: AtomicBool,
    /// Set by the congestion controller for packets that require an acknowledgement.
    pub is_answer_required: AtomicBool,
    failure: Mutex<Option<FlowFailure>>,
    /// Never too high, because every packet that leaves counts as stream data.
    unsent_bytes: AtomicUsize,
    /// The task that dials or drives the connection.
    waker: AtomicWaker,
}

impl std::fmt::Debug for Flow {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.id.fmt(formatter)
    }
}

impl Drop for Flow {
    fn drop(&mut self) {
        if let Some(table) = self.table.upgrade() {
            let mut flows = table.flows.lock();
            if flows.get(&self.id).is_some_and(|flow| flow.strong_count() == 0) {
                flows.remove(&self.id);
            }
        }
    }
}

impl Flow {
    /// Returns the address by which QUIC knows the other end, whichever path the packets take.
    pub fn get_quic_address(&self) -> SocketAddr {
        (Ipv6Addr::from(ADDRESS_PREFIX | u128::from(self.id.0)), 1).into()
    }

    pub fn update_paths<T>(&self, update: impl FnOnce(&mut Paths) -> T) -> T {
        let mut paths = self.paths.lock();
        let output = update(&mut paths);
        let is_relayed = paths.direct.get_confirmed_address().is_none() && paths.route.is_some();
        self.is_relayed.store(is_relayed, Ordering::Relaxed);
        output
    }

    pub fn is_relayed(&self) -> bool {
        self.is_relayed.load(Ordering::Relaxed)
    }

    pub fn is_authenticated(&self) -> bool {
        self.is_authenticated.load(Ordering::Relaxed)
    }

    /// Returns true for a direct path that was opened through a NAT.
    pub fn is_punched(&self) -> bool {
        self.paths.lock().route.is_some() && !self.is_relayed()
    }

    pub fn is_silent(&self) -> bool {
        self.paths.lock().direct.is_silent(Instant::now())
    }

    pub fn get_direct_address(&self) -> Option<SocketAddr> {
        self.paths.lock().direct.get_confirmed_address()
    }

    pub fn record_failure(&self, failure: FlowFailure) {
        *self.failure.lock() = Some(failure);
        self.waker.wake();
    }

    /// Is ready when the flow has failed. A relay's word does not count against a direct path.
    pub fn poll_failure(&self, context: &mut Context) -> Poll<FlowFailure> {
        self.waker.register(context.waker());
        let mut failure = self.failure.lock();
        failure.take_if(|failure| *failure == FlowFailure::NoRoute && !self.is_relayed());
        failure.map_or(Poll::Pending, Poll::Ready)
    }

    pub fn record_written_bytes(&self, byte_count: usize) {
        self.unsent_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Subtracts `byte_count` from the unsent bytes, and returns their earlier count.
    pub fn discard_written_bytes(&self, byte_count: usize) -> usize {
        let subtract = |unsent_bytes: usize| Some(unsent_bytes.saturating_sub(byte_count));
        self.unsent_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract).unwrap_or(0)
    }

    pub fn record_sent_bytes(&self, byte_count: usize) {
        if self.discard_written_bytes(byte_count) >= MAX_UNSENT_BYTES {
            self.waker.wake();
        }
    }

    /// Is ready when QUIC may be given more bytes.
    pub fn poll_room(&self, context: &mut Context) -> Poll<()> {
        self.waker.register(context.waker());
        match self.unsent_bytes.load(Ordering::Relaxed) < MAX_UNSENT_BYTES {
            true => Poll::Ready(()),
            false => Poll::Pending,
        }
    }
}

/// The flows of one socket. No flow is dropped under the lock of `flows`.
#[derive(Default)]
pub(crate) struct FlowTable {
    flows: Mutex<FxHashMap<FlowId, Weak<Flow>>>,
    pending_flows: Mutex<VecDeque<Arc<Flow>>>,
    refused_flows: Mutex<VecDeque<Arc<Flow>>>,
}

impl FlowTable {
    pub fn add_flow(
        self: &Arc<Self>,
        id: FlowId,
        direct: DirectPath,
        route: Option<Box<Route>>,
    ) -> Arc<Flow> {
        let flow = Arc::new(Flow {
            id,
            table: Arc::downgrade(self),
            is_relayed: route.is_some().into(),
            paths: Mutex::new(Paths { direct, local_ip: None, route }),
            is_authenticated: false.into(),
            has_overflowed: false.into(),
            is_answer_required: false.into(),
            failure: Mutex::default(),
            unsent_bytes: 0.into(),
            waker: AtomicWaker::new(),
        });
        self.flows.lock().insert(id, Arc::downgrade(&flow));
        flow
    }

    pub fn find_flow(&self, id: FlowId) -> Option<Arc<Flow>> {
        self.flows.lock().get(&id)?.upgrade()
    }

    /// Returns the flow that QUIC knows by `address`.
    pub fn find_by_quic_address(&self, address: SocketAddr) -> Option<Arc<Flow>> {
        let SocketAddr::V6(address) = address else { return None };
        self.find_flow(FlowId(address.ip().to_bits() as u64))
    }

    /// Returns the flow `id`, which is new if `packets` can start a connection.
    pub fn find_or_add_flow(self: &Arc<Self>, id: FlowId, packets: &[u8]) -> Option<Arc<Flow>> {
        if id.is_dialler() || !super::is_handshake(packets) {
            return self.find_flow(id);
        }
        // The lock keeps the direct and the relayed copy of one packet from adding two flows.
        let mut pending_flows = self.pending_flows.lock();
        self.find_flow(id).or_else(|| {
            let flow = self.add_flow(id, DirectPath::new(false, Instant::now()), None);
            pending_flows.truncate(MAX_PENDING_FLOW_COUNT - 1);
            pending_flows.push_front(flow.clone());
            Some(flow)
        })
    }

    /// Remembers a refused flow. Its first packet may arrive again on another path, and would start a
    /// handshake whose dialler is gone.
    pub fn keep_refused_flow(&self, flow: Arc<Flow>) {
        let mut flows = self.refused_flows.lock();
        flows.truncate(MAX_REFUSED_FLOW_COUNT - 1);
        flows.push_front(flow);
    }

    /// Hands over the flow of a new connection from `address`. Each flow has one connection.
    pub fn take_pending_flow(&self, address: SocketAddr) -> Option<Arc<Flow>> {
        let mut flows = self.pending_flows.lock();
        let index = flows.iter().position(|flow| flow.get_quic_address() == address)?;
        flows.remove(index)
    }
}
