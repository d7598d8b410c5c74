//! Checks that the disk stores and reads, because a holder computes its reports from memory.
//!
//! While a check fails or is overdue, the holder refuses surveys and every request that would wait for the
//! disk, and reports no free space. Its ranges are then degraded, and their leaders replace it. Nothing is discarded, so a disk that recovers in
//! time keeps its slots.

use std::{
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use dorado_runtime::Instant;
use dorado_storage::{ScrubTarget, StoreError};

use super::Holder;
use crate::ring::LocalStore;

#[derive(Default)]
pub struct DiskHealth {
    /// Why the last check did not pass.
    fault: Option<StoreError>,
    /// The time before which this peer takes no new slot.
    placement_resume_time: Instant,
}

impl Holder {
    /// Calls `notify_change` each time that the disk starts or stops failing.
    pub async fn run_disk_monitor(&self, notify_change: impl Fn()) {
        let record_fault = |fault: Option<StoreError>| {
            let previous = std::mem::replace(&mut self.disk_health.lock().fault, fault.clone());
            match (previous, fault) {
                (None, Some(error)) => {
                    tracing::error!("{error}; this peer counts as a failed holder");
                    self.disk_fault_signal.notify_waiters();
                }
                (Some(_), None) => tracing::info!("the disk works again"),
                _ => return,
            }
            notify_change();
        };
        let timeout = self.timing.disk_timeout;
        let mut was_overdue = false;
        loop {
            self.runtime.sleep(self.timing.disk_check_interval).await;
            if self.regions.has_failed() {
                return notify_change();
            }
            let is_committed = AtomicBool::new(false);
            let mut check = pin!(self.check_disk(std::mem::take(&mut was_overdue), &is_committed));
            if let Some(result) = self.run_with_disk_timeout(&mut check, &is_committed).await {
                record_fault(result.err());
            } else {
                let message = format!("the disk has not answered within {timeout:.1?}");
                record_fault(Some(StoreError::Io(message)));
                // Only a check that ends in time clears the fault.
                drop(check.await);
                was_overdue = true;
            }
        }
    }

    /// Returns `None` if `check` makes no progress for `disk_timeout`. Until it `is_committed`, each sync
    /// is progress. A pause of the process, or a jump of its clock, uses up only one step of the timeout.
    async fn run_with_disk_timeout<F: Future + Unpin>(
        &self,
        mut check: F,
        is_committed: &AtomicBool,
    ) -> Option<F::Output> {
        const STEP_COUNT: u32 = 8;
        let step = self.timing.disk_timeout / STEP_COUNT;
        let get_progress =
            || (!is_committed.load(Relaxed)).then(|| self.regions.store.get_sync_count());
        let (mut progress, mut idle_count) = (get_progress(), 0);
        for _ in 0..self.timing.commit_timeout.div_duration_f64(step) as u32 {
            let timeout = self.ring.rpc.extend_for_lag(step);
            if let Some(output) = self.runtime.run_with_timeout(timeout, &mut check).await {
                return Some(output);
            }
            let previous_progress = std::mem::replace(&mut progress, get_progress());
            idle_count = if progress == previous_progress { idle_count + 1 } else { 0 };
            if idle_count == STEP_COUNT {
                break;
            }
        }
        None
    }

    async fn check_disk(
        &self,
        was_overdue: bool,
        is_committed: &AtomicBool,
    ) -> Result<(), StoreError> {
        if was_overdue {
            // The check then waits for a whole sync.
            self.request_commit();
        }
        self.regions.wait_for_earlier_writes().await?;
        is_committed.store(true, Relaxed);
        match self.regions.store.check_disk().await {
            Err(StoreError::Damaged(_)) => self.scrub_file(ScrubTarget::Manifest).await,
            result => return result,
        }
        // Whatever damaged the manifest may have damaged other files.
        self.regions.store.check_disk().await.inspect(|()| self.scrub_request.notify_one())
    }

    /// Returns why the disk is unusable, if its last check failed or is overdue.
    pub fn get_disk_fault(&self) -> Option<StoreError> {
        self.disk_health.lock().fault.clone()
    }

    /// Returns the same, once there is a fault.
    pub(super) async fn wait_for_disk_fault(&self) -> StoreError {
        loop {
            let signal = self.disk_fault_signal.notified();
            if let Some(fault) = self.get_disk_fault() {
                return fault;
            }
            signal.await;
        }
    }

    /// Keeps new slots away from a store that has failed repeatedly, until it has run for a while.
    pub fn suspend_placement(&self) {
        self.disk_health.lock().placement_resume_time =
            self.runtime.now() + self.timing.store_failure_retention;
    }

    pub(super) fn can_take_slots(&self) -> bool {
        let has_store_failed = self.regions.has_failed();
        let health = self.disk_health.lock();
        !has_store_failed
            && health.fault.is_none()
            && self.runtime.now() >= health.placement_resume_time
    }
}
