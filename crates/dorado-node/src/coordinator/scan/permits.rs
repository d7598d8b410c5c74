//! A scan's share of its [work queue](dorado_core::overload).
//!
//! Only the reads of the first page can be refused, so a scan that has sent a record never is. Later
//! reads queue too, but only one of each scan at a time. A long scan therefore delays a new one by one page.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use dorado_core::{
    HashInterval, KeyInterval,
    overload::{Priority, WorkClass},
};
use dorado_net::{Progress, WaitPhase};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::Scan;
use crate::{ScanRequest, coordinator::WorkPermit};

/// The limit up to which a scan of keys costs about as much as a get.
const MAX_SHORT_LISTING_COUNT: u64 = 1024;

pub struct ScanPermits {
    pub class: WorkClass,
    /// The priority of the first page at its holders.
    priority: Priority,
    /// The permit with which the scan was admitted, until its first read takes it.
    first_permit: Mutex<Option<WorkPermit>>,
    queue_turn: tokio::sync::Mutex<()>,
}

/// The admission of one client request. Of the scans that it makes, only the first can be refused.
#[derive(Default)]
pub struct ScanAdmission {
    has_scan: AtomicBool,
    /// Why that scan was refused as overloaded.
    pub refusal: SetOnce<String>,
}

impl ScanAdmission {
    /// Returns true for the first caller.
    pub(super) fn claim_first_scan(&self) -> bool {
        !self.has_scan.swap(true, Relaxed)
    }
}

impl ScanPermits {
    pub fn new(request: &ScanRequest, priority: Priority) -> ScanPermits {
        let is_short = request.limit.is_some_and(|limit| limit <= MAX_SHORT_LISTING_COUNT);
        ScanPermits {
            class: if request.keys_only && is_short { WorkClass::Get } else { WorkClass::Scan },
            priority,
            first_permit: Mutex::default(),
            queue_turn: Default::default(),
        }
    }
}

impl Scan {
    /// Waits until the scan may start. Returns false if it is refused.
    pub(super) async fn admit_scan(&self) -> bool {
        if self.request.interval.is_empty() {
            return true;
        }
        let ScanPermits { class, priority, .. } = self.permits;
        let timeout = priority.is_refusable().then_some(self.request.timeout);
        let request =
            self.coordinator.read_statistics.create_work_request(class, HashInterval::ALL, timeout);
        let admission = self.coordinator.work_queues.admit_request(request);
        match self.create_progress().trace_wait(WaitPhase::Queue, admission).await {
            Ok(permit) => *self.permits.first_permit.lock() = Some(permit),
            Err(overload) => drop(self.admission.refusal.set(overload.to_string())),
        }
        !self.admission.refusal.initialized()
    }

    /// Returns the priority of a read by the task whose consumer still lacks `unsent`.
    pub(super) fn choose_priority(&self, unsent: &KeyInterval) -> Priority {
        let ScanRequest { interval, direction, .. } = &self.request;
        match unsent.get_first_bound(*direction) == interval.get_first_bound(*direction) {
            true => self.permits.priority,
            false => Priority::HIGHEST,
        }
    }

    /// Waits until a page of the partition with `hashes` may be read.
    pub(super) async fn acquire_page_permit(
        &self,
        hashes: HashInterval,
        progress: &Progress,
    ) -> WorkPermit {
        let first_permit = self.permits.first_permit.lock().take();
        match first_permit {
            Some(permit) => permit,
            None => progress.trace_wait(WaitPhase::Queue, self.queue_page(hashes)).await,
        }
    }

    async fn queue_page(&self, hashes: HashInterval) -> WorkPermit {
        let _turn = self.permits.queue_turn.lock().await;
        let request =
            self.coordinator.read_statistics.create_work_request(self.permits.class, hashes, None);
        let admission = self.coordinator.work_queues.admit_request(request).await;
        admission.expect("a request without a timeout is never refused")
    }
}
