//! The maintenance of held ranges.
//!
//! Each region has one task, which lives for one epoch. Adopting a descriptor cancels the tasks of
//! the regions that it changes and starts new ones, so no step is ever taken for a stale epoch.
//! All progress that must survive an epoch is in the store.
//!
//! A failed holder is repaired in this order:
//!
//! | Who | Step | Module |
//! | --- | --- | --- |
//! | Any holder | Hears of the failure, and tells the leader | [`schedule`] |
//! | The [`leader`] | Asks every holder for its state | [`survey`] |
//! | | Decides that the holder is gone, and picks another | [`plan`], [`placement`] |
//! | | Has the next descriptor decided | [`paxos`] |
//! | The new holder | Copies the entries | [`sync`] |
//! | | Copies or rebuilds the fragments | [`slot`], [`repair`] |
//! | The old holder, if it returns | Stays as a spare, or else hands off its fragments and forgets the range | [`spares`], [`handoff`] |

mod anti_entropy;
mod calls;
mod garbage;
mod handoff;
mod health;
mod hotspot;
mod inspection;
mod leader;
mod merge;
mod moves;
mod orphans;
mod overview;
mod paxos;
mod placement;
mod plan;
mod purge;
mod relocation;
mod remainder;
mod repair;
mod retention;
mod schedule;
mod slot;
mod slow_disks;
mod slow_writes;
mod spares;
mod split;
mod spreading;
mod survey;
mod suspension;
mod sync;
mod task;
mod tasks;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use dorado_core::{
    HashInterval, Key, hotspot::NetworkLoad, range_map::RangeMap, rectangle::Corner, timing::Timing,
};
use dorado_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use self::{
    health::HealthMonitor, merge::MergeRequest, repair::RepairQueues, spares::SpareTransfers,
    survey::SurveyPermits, tasks::RunningTask,
};
use crate::{
    NodeConfig,
    holder::{Holder, RegionStore},
    ring::Ring,
};

/// Ranges that run Sync at a time.
const CONCURRENT_SYNC_COUNT: usize = 8;
/// Ranges whose entries are compared and spread at a time.
const CONCURRENT_ANTI_ENTROPY_COUNT: usize = 4;
/// Batches of fragments that are handed off at a time.
const CONCURRENT_HANDOFF_COUNT: usize = 4;

pub struct Maintenance {
    config: Arc<NodeConfig>,
    timing: Arc<Timing>,
    runtime: Arc<dyn Runtime>,
    ring: Arc<Ring>,
    holder: Arc<Holder>,
    regions: Arc<RegionStore>,
    /// It may be locked while taking any other lock.
    running: Mutex<RangeMap<RunningTask>>,
    is_stopped: AtomicBool,
    /// The highest ballot counter that this process has used or seen, in any range.
    ballot_counter: AtomicU64,
    /// Descriptors that this process proposed and that were decided.
    reconfiguration_count: AtomicU64,
    /// The granted requests to merge, by the end and the hashes of the range that granted them.
    merge_requests: Mutex<BTreeMap<(Option<Key>, HashInterval), MergeRequest>>,
    /// When each range, by its corner, may try to merge again.
    merge_cooldowns: Mutex<BTreeMap<Corner, Instant>>,
    /// The last sample of other peers' traffic, and when it expires.
    network_sample: Mutex<Option<(NetworkLoad, Instant)>>,
    survey_permits: SurveyPermits,
    sync_permits: Semaphore,
    anti_entropy_permits: Semaphore,
    handoff_permits: Semaphore,
    repair_queues: RepairQueues,
    spare_transfers: SpareTransfers,
    health: HealthMonitor,
    /// Signals an epoch at which every holder is recorded as synced.
    garbage_wakeup: Notify,
    /// Signals that this peer has entries from which it can draw its first position.
    first_slot_signal: Notify,
}

impl Maintenance {
    pub fn new(ring: Arc<Ring>, holder: Arc<Holder>) -> Maintenance {
        Maintenance {
            config: ring.config.clone(),
            timing: ring.timing.clone(),
            runtime: ring.runtime.clone(),
            ring,
            regions: holder.regions.clone(),
            holder,
            running: Mutex::default(),
            is_stopped: AtomicBool::new(false),
            ballot_counter: AtomicU64::new(0),
            reconfiguration_count: AtomicU64::new(0),
            merge_requests: Mutex::default(),
            merge_cooldowns: Mutex::default(),
            network_sample: Mutex::default(),
            survey_permits: SurveyPermits::default(),
            sync_permits: Semaphore::new(CONCURRENT_SYNC_COUNT),
            anti_entropy_permits: Semaphore::new(CONCURRENT_ANTI_ENTROPY_COUNT),
            handoff_permits: Semaphore::new(CONCURRENT_HANDOFF_COUNT),
            repair_queues: RepairQueues::default(),
            spare_transfers: SpareTransfers::default(),
            health: HealthMonitor::default(),
            garbage_wakeup: Notify::new(),
            first_slot_signal: Notify::new(),
        }
    }

    /// Runs the jobs that belong to no single range.
    pub async fn run_background_jobs(self: Arc<Self>) {
        futures::future::join5(
            self.limit_spares(),
            self.clone().run_relocation(),
            futures::future::join(self.adopt_orphaned_rows(), self.watch_policy()),
            self.clone().run_garbage_collection(),
            self.clone().run_health_monitor(),
        )
        .await;
    }

    pub fn get_reconfiguration_count(&self) -> u64 {
        self.reconfiguration_count.load(Ordering::Relaxed)
    }
}
