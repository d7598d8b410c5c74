//! Keeps one running task for each region, at its current epoch.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use dorado_core::{
    HashInterval, Key, KeyInterval, PeerId, RangeId, Rectangle, range_map::RangeMap,
};
use futures::{
    FutureExt,
    future::{AbortHandle, abortable},
};

use super::{Maintenance, task::RangeTask};
use crate::rpc::messages::Refusal;

pub(super) struct RunningTask {
    task: Arc<RangeTask>,
    abort_handle: AbortHandle,
}

impl Drop for RunningTask {
    fn drop(&mut self) {
        self.abort_handle.abort();
    }
}

impl Maintenance {
    pub(super) fn get_task(&self, range: &RangeId) -> Result<Arc<RangeTask>, Refusal> {
        let tasks = self.running.lock();
        let task = tasks.get(&range.rectangle).map(|piece| &piece.value.task);
        task.filter(|task| task.range == *range).cloned().ok_or(Refusal::UnknownRange)
    }

    /// Returns the task of a region that has `key` and some of `hashes`.
    pub(super) fn find_task(&self, key: &Key, hashes: HashInterval) -> Option<Arc<RangeTask>> {
        let rectangle = Rectangle { interval: KeyInterval::from_key(key), hashes };
        self.running
            .lock()
            .find_overlapping(&rectangle)
            .next()
            .map(|piece| piece.value.task.clone())
    }

    pub(super) fn list_tasks(&self) -> Vec<Arc<RangeTask>> {
        self.running.lock().iter().map(|piece| piece.value.task.clone()).collect()
    }

    pub(super) fn list_overlapping_tasks(&self, rectangle: &Rectangle) -> Vec<Arc<RangeTask>> {
        self.running
            .lock()
            .find_overlapping(rectangle)
            .map(|piece| piece.value.task.clone())
            .collect()
    }

    /// Ends every task, and starts no more.
    pub fn stop_tasks(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        *self.running.lock() = RangeMap::default();
    }

    /// Wakes the task of each range in which `peer` has a slot.
    pub fn handle_new_suspect(&self, peer: PeerId) {
        for task in self.running.lock().iter().map(|piece| &piece.value.task) {
            if task.route.descriptor.find_slot(peer).is_some() {
                task.wakeup.notify_one();
                self.health.wakeup.notify_one();
            }
        }
    }

    /// Starts a task for each region that the store had when it was opened.
    pub fn start_stored_tasks(self: &Arc<Self>) {
        self.update_tasks(&Rectangle::default(), true);
    }

    /// Makes the tasks within `rectangle` match the holder's regions.
    pub fn restart_range_tasks(self: &Arc<Self>, rectangle: &Rectangle) {
        self.update_tasks(rectangle, false);
    }

    fn update_tasks(self: &Arc<Self>, rectangle: &Rectangle, is_from_disk: bool) {
        let mut tasks = self.running.lock();
        if self.is_stopped.load(Ordering::Relaxed) {
            return;
        }
        let regions = self.regions.list_regions(rectangle);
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
            let now = self.runtime.now();
            let task =
                Arc::new(RangeTask::new(now, &self.timing, &piece, predecessors, is_from_disk));
            let (future, abort_handle) = abortable(self.clone().maintain_region(task.clone()));
            self.runtime.spawn(future.map(drop));
            tasks.insert_disjoint(piece.rectangle, RunningTask { task, abort_handle });
        }
    }

    async fn maintain_region(self: Arc<Self>, task: Arc<RangeTask>) {
        if task.route.rectangle != task.range.rectangle {
            self.find_remainder_descriptor(&task).await;
        }
        futures::future::join(self.drop_expired_rows(&task), self.run_role(task.clone())).await;
    }

    /// Runs the work of a spare, of a former holder or of a holder.
    async fn run_role(self: &Arc<Self>, task: Arc<RangeTask>) {
        if task.spare_index.is_some() {
            return self.keep_spare(&task).await;
        }
        let Some(slot_index) = task.slot_index else {
            self.wait_while_spreading(&task.route.descriptor).await;
            self.offer_spare(&task).await;
            return self.leave_range(&task).await;
        };
        if task.route.descriptor.is_recorded_synced() {
            self.garbage_wakeup.notify_one();
        }
        let serve_slot = async {
            self.sync_range(&task, slot_index).await;
            if task.has_slot_in_divided_keys()
                && self.ring.get_table().get_own_record().position.is_empty()
            {
                self.first_slot_signal.notify_one();
            }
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
    pub(super) async fn sleep_with_jitter(&self, duration: Duration) {
        let deadline = self.runtime.now() + self.runtime.add_jitter(duration);
        let step = duration / 8;
        let excess_ns = deadline.as_nanos() % step.as_nanos().max(1);
        self.runtime.sleep_until(deadline - Duration::from_nanos(excess_ns as u64)).await;
    }
}
