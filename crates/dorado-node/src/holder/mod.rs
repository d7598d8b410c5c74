//! The holder: this peer's regions, and its answers to the requests of other peers about them.
//!
//! It makes no call. It is the only component that changes a row or a region, and [`RegionStore`]
//! checks the epoch of every such change.

mod admission;
mod authorization;
mod backlog;
mod block_visitor;
mod commit_latency;
mod disk_monitor;
mod fragment_verifier;
mod fragments;
mod load;
mod page_ends;
mod page_visitor;
mod quota;
mod reads;
mod redirect;
mod referral;
pub mod regions;
mod repair_sources;
mod reservations;
mod scrub;
mod traffic;
mod votes;
mod writes;

pub use quota::QuotaLedger;
pub use redirect::RequestedKeys;
pub use regions::{
    HeldRegion, MoveError, RegionStore, SalvagePlan, confirm_move, salvage_or_plan, salvage_store,
};

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering},
};

use dorado_core::{
    PeerId,
    overload::{HolderBacklog, LagMeter},
    register::PromiseTable,
    timing::Timing,
};
use dorado_net::{CredentialLimits, KeyId, Scope};
use dorado_runtime::Runtime;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::{
    admission::AdmissionState,
    commit_latency::CommitLatency,
    disk_monitor::DiskHealth,
    load::{HandoffProgress, SpaceRefusal},
    referral::Referrals,
    reservations::Reservation,
    traffic::Traffic,
};
use crate::{NodeConfig, recent_map::RecentMap, ring::Ring};

/// The pairs of a credential and a coordinator whose proofs are remembered.
const SCOPE_CAPACITY: usize = 14_000;
/// Other peers' requests may use one in this many parts of the memory limit.
const BACKLOG_MEMORY_DIVISOR: usize = 8;

pub struct Holder {
    pub regions: Arc<RegionStore>,
    config: Arc<NodeConfig>,
    timing: Arc<Timing>,
    runtime: Arc<dyn Runtime>,
    ring: Arc<Ring>,
    /// The scope that a coordinator has proved with a credential.
    scopes: Mutex<RecentMap<(KeyId, PeerId), (Scope, CredentialLimits)>>,
    quotas: Mutex<QuotaLedger>,
    /// It is locked inside a transaction, so that a promise is atomic with the entry that it reports.
    promises: Mutex<PromiseTable>,
    referrals: Mutex<Referrals>,
    traffic: Mutex<Traffic>,
    reservations: Mutex<Vec<Reservation>>,
    handoff_progress: Mutex<HandoffProgress>,
    space_refusal: Mutex<SpaceRefusal>,
    admission: Mutex<AdmissionState>,
    /// Signals that bulk writes are about to wait for the updates of the spares.
    pub backlog_signal: Notify,
    backlog: Arc<Mutex<HolderBacklog>>,
    lag: Arc<Mutex<LagMeter>>,
    disk_health: Mutex<DiskHealth>,
    /// Signals that the disk has begun to fail.
    disk_fault_signal: Notify,
    commit_latency: CommitLatency,
    /// Starts the next scrub before it is due.
    scrub_request: Notify,
    is_leaving: AtomicBool,
    /// True while this peer takes no slot or spare that another peer can take.
    pub is_conserving: AtomicBool,
    /// Ranges that are queued for a rebuild, or being rebuilt.
    rebuild_count: AtomicU64,
    written_fragment_count: AtomicU64,
    repaired_fragment_count: AtomicU64,
}

impl Holder {
    pub fn new(ring: Arc<Ring>, regions: Arc<RegionStore>) -> Holder {
        let backlog = HolderBacklog::new(ring.config.memory_limit_bytes / BACKLOG_MEMORY_DIVISOR);
        Holder {
            backlog: Arc::new(backlog.into()),
            regions,
            config: ring.config.clone(),
            timing: ring.timing.clone(),
            runtime: ring.runtime.clone(),
            promises: Mutex::new(PromiseTable::new(ring.timing.failure_timeout)),
            ring,
            scopes: Mutex::new(RecentMap::new(SCOPE_CAPACITY)),
            quotas: Mutex::default(),
            referrals: Mutex::default(),
            traffic: Mutex::default(),
            reservations: Mutex::default(),
            handoff_progress: Mutex::default(),
            space_refusal: Mutex::default(),
            admission: Mutex::default(),
            backlog_signal: Notify::new(),
            lag: Arc::default(),
            disk_health: Mutex::default(),
            disk_fault_signal: Notify::new(),
            commit_latency: CommitLatency::default(),
            scrub_request: Notify::new(),
            is_leaving: AtomicBool::new(false),
            is_conserving: AtomicBool::new(false),
            rebuild_count: AtomicU64::new(0),
            written_fragment_count: AtomicU64::new(0),
            repaired_fragment_count: AtomicU64::new(0),
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.is_leaving.load(Ordering::Relaxed)
    }

    /// Makes this holder's reports ask the leaders to move its slots, or stops that.
    pub fn set_leaving(&self, is_leaving: bool) {
        self.is_leaving.store(is_leaving, Ordering::Relaxed);
    }

    /// Returns the fragments that this process has stored for clients' writes.
    pub fn get_written_fragment_count(&self) -> u64 {
        self.written_fragment_count.load(Ordering::Relaxed)
    }

    /// Returns the fragments that it has rebuilt or copied from other peers.
    pub fn get_repaired_fragment_count(&self) -> u64 {
        self.repaired_fragment_count.load(Ordering::Relaxed)
    }
}
