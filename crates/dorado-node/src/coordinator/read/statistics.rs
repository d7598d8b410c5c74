//! The means of recent reads, from which the cost and the best sources of the next one are estimated.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use dorado_core::{
    HashInterval,
    erasure::MAX_COLUMN_VALUE_BYTES,
    overload::{WorkClass, WorkRequest},
    page::PAGE_BYTES,
    quorum::DATA_FRAGMENT_COUNT,
};
use parking_lot::Mutex;

use super::page::RecordPage;
use crate::Record;

/// The weight of the newest sample in a mean is one in this many.
const MEAN_DIVISOR: u32 = 8;
/// What the messages of one read cost, besides its records.
const READ_OVERHEAD_BYTES: usize = 4 << 10;
/// A few segments. In shorter pages, the inversion of the code's matrix would dominate.
const MIN_SMALL_RECORD_COUNT: usize = 256;
/// A quorum that takes this long is waiting for links. Decoding a page takes a fraction of it.
const NETWORK_BOUND_TIME: Duration = Duration::from_millis(20);

#[derive(Default)]
struct MovingMean(AtomicUsize);

impl MovingMean {
    fn get_mean(&self) -> usize {
        self.0.load(Relaxed)
    }

    fn add_sample(&self, sample: usize) {
        let divisor = MEAN_DIVISOR as usize;
        self.0.store((self.get_mean() * (divisor - 1) + sample) / divisor, Relaxed);
    }
}

pub struct ReadStatistics {
    /// The time that a quorum takes. It follows a faster one at once, so that a burst of local work
    /// is not taken for a slow network.
    quorum_time: Mutex<Duration>,
    get_bytes: MovingMean,
    page_bytes: MovingMean,
    page_record_count: MovingMean,
    /// The bytes of the pages of all partitions of an interval. It starts at a full page, so that
    /// the first burst of scans does not all start at once.
    scan_bytes: MovingMean,
}

impl Default for ReadStatistics {
    fn default() -> ReadStatistics {
        ReadStatistics {
            quorum_time: Mutex::new(NETWORK_BOUND_TIME),
            get_bytes: MovingMean::default(),
            page_bytes: MovingMean::default(),
            page_record_count: MovingMean::default(),
            scan_bytes: MovingMean(PAGE_BYTES.into()),
        }
    }
}

impl ReadStatistics {
    /// Returns the request for a page of the partition with `hashes`. Its size is not known
    /// beforehand, so it costs the mean of the recent ones of `class`.
    pub fn create_work_request(
        &self,
        class: WorkClass,
        hashes: HashInterval,
        timeout: Option<Duration>,
    ) -> WorkRequest {
        let record_bytes = match class {
            WorkClass::Get => self.get_bytes.get_mean(),
            _ => (self.scan_bytes.get_mean() as f64 * hashes.get_fraction()) as usize,
        };
        WorkRequest { class, cost_bytes: READ_OVERHEAD_BYTES + record_bytes, timeout }
    }

    pub fn record_page(&self, class: WorkClass, hashes: HashInterval, page: &RecordPage) {
        let measure_record = |record: &Record| size_of::<Record>() + record.value.len();
        let byte_count = page.records.iter().map(measure_record).sum();
        if class == WorkClass::Get {
            return self.get_bytes.add_sample(byte_count);
        }
        self.page_bytes.add_sample(byte_count);
        self.page_record_count.add_sample(page.records.len());
        let scan_bytes = (byte_count as f64 / hashes.get_fraction()) as usize;
        self.scan_bytes.add_sample(scan_bytes.min(byte_count.max(2 * PAGE_BYTES)));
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
    pub(super) fn has_small_values(&self) -> bool {
        let record_count = self.page_record_count.get_mean();
        record_count >= MIN_SMALL_RECORD_COUNT
            && self.page_bytes.get_mean() / record_count <= MAX_COLUMN_VALUE_BYTES
    }

    /// Returns true until a scan has read a page with records.
    pub(super) fn lacks_page_samples(&self) -> bool {
        self.page_bytes.get_mean() == 0
    }

    /// Returns the mean fragment bytes of one holder in a recent page, if those had small values.
    pub(super) fn find_small_fragment_bytes(&self) -> Option<usize> {
        self.has_small_values()
            .then(|| self.scan_bytes.get_mean().min(PAGE_BYTES) / DATA_FRAGMENT_COUNT)
    }
}
