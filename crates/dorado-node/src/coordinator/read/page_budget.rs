//! Bounds the memory of the pages that a coordinator's scans read at a time.
//!
//! Beyond a few pages, more in flight add no throughput, and their buffers leave the CPU's caches.
//! A page's size is not known beforehand, so each counts as the mean of the recent ones. Neither
//! waiting nor holding a permit lasts long, so an unavailable range cannot block other scans.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use dorado_core::erasure::MAX_COLUMN_VALUE_BYTES;
use dorado_net::WaitPhase;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{PageRequest, page::RecordPage};
use crate::{Record, coordinator::Coordinator};

const BUDGET_BYTES: u32 = 12 << 20;
/// A page that takes longer is waiting for a link or for a holder, and stops counting.
const MAX_HOLD_TIME: Duration = Duration::from_millis(500);
/// The fraction of a scan's timeout after which its page starts regardless.
const MAX_WAIT_DIVISOR: u32 = 2;
/// The weight of the newest page in the mean is one in this many.
const MEAN_DIVISOR: u32 = 8;
/// A few segments. In shorter pages, the inversion of the code's matrix would dominate.
const MIN_SMALL_RECORD_COUNT: u32 = 256;
/// A quorum that takes this long is waiting for links. Decoding a page takes a fraction of it.
const NETWORK_BOUND_TIME: Duration = Duration::from_millis(20);

/// The memory of the pages in flight, and the statistics of the recent ones.
pub struct PageBudget {
    /// The time that a quorum takes. It follows a faster one at once, so that a burst of local work
    /// is not taken for a slow network.
    quorum_time: Mutex<Duration>,
    free_bytes: Semaphore,
    mean_page_bytes: AtomicU32,
    mean_record_count: AtomicU32,
}

impl Default for PageBudget {
    fn default() -> PageBudget {
        PageBudget {
            quorum_time: Mutex::new(NETWORK_BOUND_TIME),
            free_bytes: Semaphore::new(BUDGET_BYTES as usize),
            mean_page_bytes: 0.into(),
            mean_record_count: 0.into(),
        }
    }
}

impl PageBudget {
    fn record_page(&self, page: &RecordPage) {
        let measure_record = |record: &Record| size_of::<Record>() + record.value.len();
        let page_bytes =
            page.records.iter().map(measure_record).sum::<usize>().min(BUDGET_BYTES as usize);
        for (mean, sample) in
            [(&self.mean_page_bytes, page_bytes), (&self.mean_record_count, page.records.len())]
        {
            mean.store(
                (mean.load(Relaxed) * (MEAN_DIVISOR - 1) + sample as u32) / MEAN_DIVISOR,
                Relaxed,
            );
        }
    }

    pub(super) fn record_quorum_time(&self, sample: Duration) {
        let mut estimate = self.quorum_time.lock();
        *estimate = sample.min((*estimate * (MEAN_DIVISOR - 1) + sample) / MEAN_DIVISOR);
    }

    /// Returns true unless recent quorums were fast.
    pub(super) fn is_network_bound(&self) -> bool {
        *self.quorum_time.lock() >= NETWORK_BOUND_TIME
    }

    /// Returns true if recent pages had many small values. Such a page is decoded by segments, for
    /// which parity fragments cost little more than data fragments.
    pub fn has_small_values(&self) -> bool {
        let record_count = self.mean_record_count.load(Relaxed);
        record_count >= MIN_SMALL_RECORD_COUNT
            && (self.mean_page_bytes.load(Relaxed) / record_count) as usize
                <= MAX_COLUMN_VALUE_BYTES
    }
}

impl Coordinator {
    /// Runs [`Coordinator::read_page`] within the budget.
    pub(in crate::coordinator) async fn read_page_within_budget(
        self: &Arc<Self>,
        request: &PageRequest<'_>,
    ) -> Option<RecordPage> {
        let budget = &self.page_budget;
        // The pages of all partitions of an interval add up to about one.
        let page_bytes =
            f64::from(budget.mean_page_bytes.load(Relaxed)) * request.hashes.get_fraction();
        let acquire = budget.free_bytes.acquire_many(page_bytes as u32);
        let acquire = request.progress.trace_wait(WaitPhase::Queue, acquire);
        let permit =
            self.runtime.run_with_timeout(request.scan.timeout / MAX_WAIT_DIVISOR, acquire).await;
        let mut read = pin!(self.read_page(request));
        let early_page = self.runtime.run_with_timeout(MAX_HOLD_TIME, &mut read).await;
        drop(permit);
        let page = match early_page {
            Some(page) => page,
            None => read.await,
        };
        page.inspect(|page| budget.record_page(page))
    }
}
