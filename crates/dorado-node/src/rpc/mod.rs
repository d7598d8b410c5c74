//! The lowest component: the messages between peers, single calls, and the failure detector that
//! learns from their outcomes.

mod call;
mod forwarding;
pub mod messages;
mod operation;
mod reply;
mod sent_bytes;
#[cfg(test)]
mod wire_format;

pub use call::{Encoded, RpcError, RpcFuture};
pub use operation::{BlockingReason, FULL_STORAGE_ADVICE, Operation};
pub use reply::{Outcome, Reply};

use std::{
    net::SocketAddr,
    ops::Deref,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use dorado_core::{
    Contact, PeerId,
    overload::{ContentionMeter, CpuTimes},
    peer_health::PeerHealth,
    slowdown::SlowdownMeter,
    timing::Timing,
};
use dorado_net::{
    CallError, KeyId, PathKind, REVOKED_REASON, ResponseEncoder, RevocationSet, TrafficCounters,
    Transport,
};
use dorado_runtime::{Instant, Runtime};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::Environment;

/// What [`Rpc`] needs from the components above it.
pub trait LocalPeer: Send + Sync {
    /// Serves an encoded request, and returns the encoded response after `encode`.
    fn answer_request(
        self: Arc<Self>,
        sender: PeerId,
        request: Bytes,
        encode: ResponseEncoder,
    ) -> BoxFuture<'static, Bytes>;

    /// Is told that `peer` has begun to fail, or has been reported dead.
    fn handle_new_suspect(&self, peer: PeerId);
}

pub struct Rpc {
    pub peer_id: PeerId,
    pub runtime: Arc<dyn Runtime>,
    pub timing: Arc<Timing>,
    pub sent_bytes: sent_bytes::SentBytes,
    /// No other lock is taken while it is locked.
    pub slowdown_meter: Mutex<SlowdownMeter>,
    pub forwarding: forwarding::Forwarding,
    /// No other lock is taken while it is locked.
    pub contention_meter: Mutex<ContentionMeter>,
    transport: Arc<dyn Transport>,
    health: Mutex<PeerHealth>,
    revocation_refusal: Mutex<Option<(SocketAddr, CallError, u64)>>,
    revocations: RevocationSet,
    local_peer: Weak<dyn LocalPeer>,
}

impl Rpc {
    pub fn new(
        peer_id: PeerId,
        environment: &Environment,
        timing: Arc<Timing>,
        revocations: RevocationSet,
        local_peer: Weak<dyn LocalPeer>,
    ) -> Rpc {
        Rpc {
            peer_id,
            runtime: environment.runtime.clone(),
            transport: environment.transport.clone(),
            health: Mutex::new(PeerHealth::new(timing.clone())),
            sent_bytes: Default::default(),
            forwarding: forwarding::Forwarding::new(environment.runtime.get_unix_time()),
            contention_meter: Mutex::default(),
            slowdown_meter: Mutex::new(SlowdownMeter::new(timing.clone())),
            revocation_refusal: Mutex::default(),
            revocations,
            timing,
            local_peer,
        }
    }

    /// Returns a view of the failure detector, which is locked until the view is dropped.
    pub fn get_health(&self) -> impl Deref<Target = PeerHealth> {
        self.health.lock()
    }

    /// Calls `update` with the failure detector and the time, and reports the new suspects.
    pub fn update_health(&self, update: impl FnOnce(&mut PeerHealth, Instant)) {
        let mut health = self.health.lock();
        update(&mut health, self.runtime.now());
        let suspects: Vec<_> = std::iter::from_fn(|| health.poll_new_suspect()).collect();
        drop(health);
        for suspect in suspects {
            if let Some(local_peer) = self.local_peer.upgrade() {
                local_peer.handle_new_suspect(suspect);
            }
        }
    }

    /// Returns the recent contention for the CPU, after a new sample if one is due.
    pub fn measure_contention(&self) -> f64 {
        let read_times = || {
            let (run_time, wait_time) = self.runtime.read_cpu_times()?;
            Some(CpuTimes { run_time, wait_time })
        };
        let mut meter = self.contention_meter.lock();
        meter.update_means(read_times, self.runtime.now());
        meter.get_contention()
    }

    /// Records that a periodic timer for `deadline` has just fired.
    pub fn record_timer_lag(&self, deadline: Instant) {
        let contention = self.measure_contention();
        self.slowdown_meter.lock().handle_timer(deadline, contention, self.runtime.now());
    }

    /// Returns the factor by which this peer's lag extends its timeouts. It is 1 without lag.
    pub fn get_slowdown(&self) -> f64 {
        self.slowdown_meter.lock().get_slowdown()
    }

    /// Returns `duration` times [`Rpc::get_slowdown`].
    pub fn extend_for_lag(&self, duration: std::time::Duration) -> std::time::Duration {
        duration.mul_f64(self.get_slowdown())
    }

    pub fn get_advertised_address(&self) -> Option<SocketAddr> {
        self.transport.get_advertised_address()
    }

    pub fn get_source_ip(&self) -> Option<std::net::IpAddr> {
        self.transport.get_source_ip()
    }

    pub fn find_invitation(&self, peer: PeerId) -> Option<KeyId> {
        self.transport.find_invitation(peer)
    }

    /// Returns the last refusal of this peer as revoked. It lapses if this peer learns of a revocation,
    /// which may be that of the peer that refused it.
    pub fn get_revocation_refusal(&self) -> Option<(SocketAddr, CallError)> {
        let (address, error, digest) = self.revocation_refusal.lock().clone()?;
        (digest == self.revocations.get_digest()).then_some((address, error))
    }

    fn record_admission<T>(&self, address: SocketAddr, response: &Result<T, CallError>) {
        match response {
            Err(error @ CallError::Incompatible(cause)) if cause.contains(REVOKED_REASON) => {
                let digest = self.revocations.get_digest();
                *self.revocation_refusal.lock() = Some((address, error.clone(), digest));
            }
            _ => {}
        }
    }

    pub fn has_listened(&self, contact: Contact) -> bool {
        self.transport.has_listened(contact)
    }

    pub fn find_path(&self, peer: PeerId) -> Option<PathKind> {
        self.transport.find_path(peer)
    }

    pub fn find_round_trip(&self, peer: PeerId) -> Option<std::time::Duration> {
        self.transport.find_round_trip(peer)
    }

    pub fn get_connection_capacity(&self) -> usize {
        self.transport.get_connection_capacity()
    }

    pub fn has_relayed(&self, peer: PeerId) -> bool {
        self.transport.has_relayed(peer)
    }

    pub fn get_traffic_counters(&self) -> TrafficCounters {
        self.transport.get_counters()
    }
}
