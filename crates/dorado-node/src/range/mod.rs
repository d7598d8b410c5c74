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
//! | | Decides that the holder is gone, and picks another | [`failures`], [`plan`], [`placement`] |
//! | | Has the next descriptor decided | [`paxos`] |
//! | The new holder | Copies the entries | [`sync`] |
//! | | Copies or rebuilds the fragments | [`upkeep`], [`repair`] |
//! | The old holder, if it returns | Offers its fragments, and forgets the range | [`handoff`] |

mod anti_entropy;
mod calls;
mod failures;
mod garbage;
mod handoff;
mod health;
mod hotspot;
mod inspection;
mod leader;
mod merge;
mod paxos;
mod placement;
mod plan;
mod purge;
mod remainder;
mod repair;
mod schedule;
mod split;
mod spreading;
mod survey;
mod suspension;
mod sync;
mod task;
mod upkeep;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicU64},
};

use dorado_core::{
    HashInterval, Key, KeyInterval, PeerId, RangeId, Rectangle, range_map::RangeMap,
    rectangle::Corner,
};
use futures::{
    FutureExt,
    future::{AbortHandle, abortable},
};
use parking_lot::Mutex;
use repair::RepairQueues;
pub use survey::Reports;
use task::RangeTask;
use tokio::sync::{Notify, Semaphore};

use crate::{peer::Peer, rpc::messages::Refusal};

/// Ranges that run Sync at a time.
const CONCURRENT_SYNC_COUNT: usize = 8;
/// Ranges whose entries are compared and spread at a time.
const CONCURRENT_ANTI_ENTROPY_COUNT: usize = 4;
/// Batches of fragments that are handed off at a time.
const CONCURRENT_HANDOFF_COUNT: usize = 4;

struct RunningTask {
    task: Arc<RangeTask>,
    abort_handle: AbortHandle,
}

impl Drop for RunningTask {
    fn drop(&mut self) {
        self.abort_handle.abort();
    }
}

pub struct RangeTasks {
    running: Mutex<RangeMap<RunningTask>>,
    /// The highest ballot counter that this process has used or seen, in any range.
    ballot_counter: AtomicU64,
    /// The granted requests to merge, by the end and the hashes of the range that granted them.
    merge_requests: Mutex<BTreeMap<(Option<Key>, HashInterval), merge::MergeRequest>>,
    /// When each range, by its corner, may try to merge again.
    merge_cooldowns: Mutex<BTreeMap<Corner, dorado_runtime::Instant>>,
    survey_permits: survey::SurveyPermits,
    sync_permits: Semaphore,
    anti_entropy_permits: Semaphore,
    handoff_permits: Semaphore,
    pub repair_queues: RepairQueues,
    pub health: health::HealthMonitor,
    /// Signals an epoch at which every holder is recorded as synced.
    garbage_wakeup: Notify,
}

impl Default for RangeTasks {
    fn default() -> RangeTasks {
        RangeTasks {
            running: Mutex::default(),
            ballot_counter: AtomicU64::default(),
            merge_requests: Mutex::default(),
            merge_cooldowns: Mutex::default(),
            survey_permits: Default::default(),
            sync_permits: Semaphore::new(CONCURRENT_SYNC_COUNT),
            anti_entropy_permits: Semaphore::new(CONCURRENT_ANTI_ENTROPY_COUNT),
            handoff_permits: Semaphore::new(CONCURRENT_HANDOFF_COUNT),
            repair_queues: RepairQueues::default(),
            health: Default::default(),
            garbage_wakeup: Notify::new(),
        }
    }
}

impl RangeTasks {
    pub fn get_task(&self, range: &RangeId) -> Result<Arc<RangeTask>, Refusal> {
        let tasks = self.running.lock();
        let task = tasks.get(&range.rectangle).map(|piece| &piece.value.task);
        task.filter(|task| task.range == *range).cloned().ok_or(Refusal::UnknownRange)
    }

    /// Counts fragments that repair has stored in `range`.
    pub fn record_delivery(&self, range: &RangeId, fragment_count: usize) {
        if let Ok(task) = self.get_task(range) {
            task.state.lock().delivered_count += fragment_count;
        }
    }

    /// Returns the task of a region that has `key` and some of `hashes`.
    fn find_task(&self, key: &Key, hashes: HashInterval) -> Option<Arc<RangeTask>> {
        let rectangle = Rectangle { interval: KeyInterval::from_key(key), hashes };
        self.running
            .lock()
            .find_overlapping(&rectangle)
            .next()
            .map(|piece| piece.value.task.clone())
    }

    fn list_tasks(&self) -> Vec<Arc<RangeTask>> {
        self.running.lock().iter().map(|piece| piece.value.task.clone()).collect()
    }

    pub fn abort_all(&self) {
        *self.running.lock() = RangeMap::default();
    }

    /// Wakes the task of each range in which `peer` has a slot.
    pub fn notify_suspicion(&self, peer: PeerId) {
        for task in self.running.lock().iter().map(|piece| &piece.value.task) {
            if task.route.descriptor.find_slot(peer).is_some() {
                task.wakeup.notify_one();
                self.health.wakeup.notify_one();
            }
        }
    }
}

impl Peer {
    /// Makes the tasks within `rectangle` match the holder's regions.
    pub fn restart_range_tasks(self: &Arc<Self>, rectangle: &Rectangle) {
        let mut tasks = self.tasks.running.lock();
        if self.is_stopped() {
            return;
        }
        let regions = self.holder.list_regions(rectangle);
        let overlapping = tasks.find_overlapping(rectangle).map(|piece| &piece.value.task);
        let stale: Vec<_> = overlapping
            .filter(|task| !regions.iter().any(|piece| task.is_for_region(piece)))
            .cloned()
            .collect();
        stale.iter().for_each(|task| drop(tasks.remove(&task.route.rectangle)));
        for piece in regions {
            if tasks.get(&piece.rectangle).is_some() {
                continue;
            }
            // A region that has grown also replaces the tasks beside `rectangle`.
            let replaced = tasks.find_overlapping(&piece.rectangle);
            for rectangle in replaced.map(|other| other.rectangle.clone()).collect::<Vec<_>>() {
                tasks.remove(&rectangle);
            }
            let predecessors =
                stale.iter().filter(|task| task.route.rectangle.overlaps(&piece.rectangle));
            let task = Arc::new(RangeTask::new(self, &piece, predecessors));
            let (future, abort_handle) = abortable(self.clone().maintain_region(task.clone()));
            self.runtime.spawn(future.map(drop));
            tasks.insert_disjoint(piece.rectangle, RunningTask { task, abort_handle });
        }
    }

    async fn maintain_region(self: Arc<Self>, task: Arc<RangeTask>) {
        if task.route.rectangle != task.range.rectangle {
            self.find_remainder_descriptor(&task).await;
        }
        let Some(slot_index) = task.slot_index else {
            self.wait_while_spreading(&task.route.descriptor).await;
            return self.leave_range(&task).await;
        };
        if task.route.descriptor.is_recorded_synced() {
            self.tasks.garbage_wakeup.notify_one();
        }
        let serve_slot = async {
            self.sync_range(&task, slot_index).await;
            self.wait_while_spreading(&task.route.descriptor).await;
            self.maintain_fragments(&task, slot_index).await;
        };
        futures::future::join3(
            self.lead_range(&task, slot_index),
            serve_slot,
            self.run_anti_entropy(&task),
        )
        .await;
    }

    /// Sleeps until a multiple of an eighth of `duration`, so that many ranges wake the process once.
    async fn sleep_with_jitter(&self, duration: std::time::Duration) {
        let (deadline, step) =
            (self.runtime.now() + self.runtime.add_jitter(duration), duration / 8);
        let excess_ns = deadline.as_nanos() % step.as_nanos().max(1);
        self.runtime
            .sleep_until(deadline - std::time::Duration::from_nanos(excess_ns as u64))
            .await;
    }
}
