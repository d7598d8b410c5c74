//! The coordinator: serves the requests of this peer's clients. There is no leader for data, so any
//! peer calls the holders of any key.

mod admission;
mod credentials;
mod digest;
mod expiry;
mod range_listing;
mod read;
mod scan;
mod work_queues;
mod write;

pub use credentials::Authority;
pub use digest::IntervalDigest;
pub use range_listing::{CONCURRENT_SURVEY_COUNT, survey_holders};
pub use read::{KeyContent, PageRequest, RecordPage};
pub use scan::ScanAdmission;
pub use work_queues::{WorkPermit, WorkQueues};

use std::{sync::Arc, time::Duration};

use dorado_core::{Incarnation, Key, overload::RefusalHistory, timing::Timing};
use dorado_net::KeyId;
use dorado_runtime::{Instant, Runtime};
use parking_lot::Mutex;

use self::{
    admission::AdmissionGate,
    read::{ForwardingCalls, ReadCache, ReadStatistics, UnmeasuredPages},
    write::{ConflictCounts, FirstRounds, QuotaLeases, WriteQueue},
};
use crate::{
    Location, NodeConfig, RequestError,
    holder::Holder,
    quorum::{SourceSpeeds, locate_key},
    recent_map::RecentMap,
    ring::Ring,
};

/// The verified credentials that are remembered.
const AUTHORITY_CAPACITY: usize = 4096;
/// The pairs of a credential and a holder for which it is remembered that the proof was sent.
const PROOF_CAPACITY: usize = 14_000;
/// The ranges that all requests together survey at a time. More would fill the queue of control calls.
const MAX_SURVEY_COUNT: usize = 64;

pub struct Coordinator {
    config: Arc<NodeConfig>,
    timing: Arc<Timing>,
    runtime: Arc<dyn Runtime>,
    ring: Arc<Ring>,
    /// It is only told of the writes that wait. Rows are read through calls, also from this peer.
    holder: Arc<Holder>,
    /// The verified credentials, by the BLAKE3 hash of their tokens.
    authorities: Mutex<RecentMap<[u8; 32], Arc<Authority>>>,
    /// When this peer last began to send a credential's proof to a holder's process.
    proof_times: Mutex<RecentMap<(KeyId, Incarnation), Instant>>,
    admission_gate: Mutex<AdmissionGate>,
    write_queue: Mutex<WriteQueue>,
    pub work_queues: Arc<WorkQueues>,
    write_refusals: Mutex<RefusalHistory>,
    first_rounds: FirstRounds,
    conflict_counts: ConflictCounts,
    quota_leases: QuotaLeases,
    read_statistics: ReadStatistics,
    unmeasured_pages: UnmeasuredPages,
    survey_permits: tokio::sync::Semaphore,
    cache: Mutex<ReadCache>,
    source_speeds: SourceSpeeds,
    forwarding_calls: Mutex<ForwardingCalls>,
}

impl Coordinator {
    pub fn new(ring: Arc<Ring>, holder: Arc<Holder>) -> Coordinator {
        Coordinator {
            config: ring.config.clone(),
            timing: ring.timing.clone(),
            runtime: ring.runtime.clone(),
            cache: Mutex::new(ReadCache::new(ring.config.read_cache_bytes)),
            work_queues: WorkQueues::new(ring.rpc.clone(), &ring.config, ring.incarnation.0),
            ring,
            holder,
            authorities: Mutex::new(RecentMap::new(AUTHORITY_CAPACITY)),
            proof_times: Mutex::new(RecentMap::new(PROOF_CAPACITY)),
            admission_gate: Mutex::default(),
            write_queue: Mutex::default(),
            write_refusals: Mutex::default(),
            first_rounds: FirstRounds::default(),
            conflict_counts: ConflictCounts::default(),
            quota_leases: QuotaLeases::default(),
            read_statistics: ReadStatistics::default(),
            unmeasured_pages: UnmeasuredPages::default(),
            survey_permits: tokio::sync::Semaphore::new(MAX_SURVEY_COUNT),
            source_speeds: SourceSpeeds::default(),
            forwarding_calls: Mutex::default(),
        }
    }

    pub async fn locate_key(&self, key: Key, timeout: Duration) -> Result<Location, RequestError> {
        key.validate()?;
        self.require_initialized()?;
        locate_key(&self.ring, key, timeout).await
    }

    pub fn require_initialized(&self) -> Result<(), RequestError> {
        if self.ring.is_initialized() {
            return Ok(());
        }
        let peer_count = self.ring.get_table().get_ring().len();
        Err(RequestError::NotInitialized { peer_count })
    }
}
