//! Bounds the memory of the pages that a coordinator's scans read at a time.
//!
//! Beyond a few pages, more in flight add no throughput, and their buffers leave the CPU's caches.
//! A page's size is not known beforehand, so each counts as the mean of the recent ones. Neither
//! waiting nor holding a share lasts long, so an unavailable range cannot block other scans.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use dorado_core::{HashInterval, erasure::MAX_COLUMN_VALUE_BYTES};
use dorado_net::Progress;
use tokio::sync::Semaphore;

use super::read::RecordPage;
use crate::{Record, ScanRequest, peer::Peer};

const BUDGET_BYTES: u32 = 12 << 20;
/// A page that takes longer is waiting for a link or for a holder, and stops counting.
const MAX_HOLD_TIME: Duration = Duration::from_millis(500);
/// The share of a scan's timeout after which its page starts regardless.
const MAX_WAIT_DIVISOR: u32 = 2;
/// The weight of the newest page in the mean is one in this many.
const MEAN_DIVISOR: u32 = 8;
/// A few segments. In shorter pages, the inversion of the code's matrix would dominate.
const MIN_SMALL_RECORD_COUNT: u32 = 256;

pub struct PageBudget {
    free_bytes: Semaphore,
    mean_page_bytes: AtomicU32,
    mean_record_count: AtomicU32,
}

impl Default for PageBudget {
    fn default() -> PageBudget {
        PageBudget {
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

    /// Returns true if recent pages had many small values. Such a page is decoded by segments, for
    /// which parity fragments cost little more than data fragments.
    pub fn has_small_values(&self) -> bool {
        let record_count = self.mean_record_count.load(Relaxed);
        record_count >= MIN_SMALL_RECORD_COUNT
            && (self.mean_page_bytes.load(Relaxed) / record_count) as usize
                <= MAX_COLUMN_VALUE_BYTES
    }
}

impl Peer {
    /// Runs [`Peer::read_page`] within the budget.
    pub(super) async fn read_page_within_budget(
        self: &Arc<Self>,
        request: &ScanRequest,
        hashes: HashInterval,
        progress: Progress,
    ) -> Option<RecordPage> {
        let budget = &self.page_budget;
        // The pages of all partitions of an interval add up to about one.
        let page_bytes = f64::from(budget.mean_page_bytes.load(Relaxed)) * hashes.get_share();
        let acquire = budget.free_bytes.acquire_many(page_bytes as u32);
        let permit =
            self.runtime.run_with_timeout(request.timeout / MAX_WAIT_DIVISOR, acquire).await;
        let mut read = pin!(self.read_page(request, hashes, progress));
        let early_page = self.runtime.run_with_timeout(MAX_HOLD_TIME, &mut read).await;
        drop(permit);
        let page = match early_page {
            Some(page) => page,
            None => read.await,
        };
        page.inspect(|page| budget.record_page(page))
    }
}
