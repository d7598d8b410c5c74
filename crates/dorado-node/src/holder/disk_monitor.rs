//! Checks that the disk stores and reads, because a holder computes its reports from memory.
//!
//! While a check fails or is overdue, the holder refuses surveys and reports no free space. Its ranges
//! are then degraded, and their leaders replace it. Nothing is discarded, so a disk that recovers in
//! time keeps its slots.

use std::pin::pin;

use dorado_runtime::Instant;
use dorado_storage::{ScrubTarget, StoreError};

use super::Holder;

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
                    tracing::error!("{error}; this peer counts as a failed holder")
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
            let mut check = pin!(self.check_disk(std::mem::take(&mut was_overdue)));
            if let Some(result) = self.run_with_disk_timeout(&mut check).await {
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

    /// Returns `None` if `future` exceeds `disk_timeout`. A pause of the process, or a jump of its
    /// clock, uses up only one step of that timeout.
    async fn run_with_disk_timeout<F: Future + Unpin>(&self, mut future: F) -> Option<F::Output> {
        const STEP_COUNT: u32 = 8;
        let step = self.timing.disk_timeout / STEP_COUNT;
        for _ in 0..STEP_COUNT {
            if let Some(output) = self.runtime.run_with_timeout(step, &mut future).await {
                return Some(output);
            }
        }
        None
    }

    async fn check_disk(&self, was_overdue: bool) -> Result<(), StoreError> {
        if was_overdue {
            // The check then waits for a whole sync.
            self.request_commit();
        }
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
