//! What recent reads were like. The size of a page or a value is not known before it is read.

use std::time::Duration;

use dorado_core::{erasure::MAX_COLUMN_VALUE_BYTES, page::PAGE_BYTES};
use parking_lot::Mutex;

/// The weight of the newest sample in a mean is one in this many.
const MEAN_DIVISOR: u32 = 8;
/// A few segments. In shorter pages, the inversion of the code's matrix would dominate.
const MIN_SMALL_RECORD_COUNT: usize = 256;
/// A quorum that takes this long is waiting for links. Decoding a page takes a fraction of it.
const NETWORK_BOUND_TIME: Duration = Duration::from_millis(20);
/// The size that is expected of a value before any was read.
const INITIAL_VALUE_BYTES: usize = 512 << 10;

/// A moving mean, which starts at its first sample.
#[derive(Default)]
struct Mean(Mutex<Option<usize>>);

impl Mean {
    fn record_sample(&self, sample: usize) {
        let divisor = MEAN_DIVISOR as usize;
        let mean = &mut *self.0.lock();
        *mean = Some((mean.unwrap_or(sample) * (divisor - 1) + sample) / divisor);
    }

    fn get_value(&self) -> Option<usize> {
        *self.0.lock()
    }
}

/// The statistics of one coordinator.
pub struct PageStatistics {
    /// The time that a quorum takes. It follows a faster one at once, so that a burst of local work
    /// is not taken for a slow network.
    quorum_time: Mutex<Duration>,
    page_bytes: Mean,
    record_count: Mean,
    value_bytes: Mean,
}

impl Default for PageStatistics {
    fn default() -> PageStatistics {
        PageStatistics {
            quorum_time: Mutex::new(NETWORK_BOUND_TIME),
            page_bytes: Mean::default(),
            record_count: Mean::default(),
            value_bytes: Mean::default(),
        }
    }
}

impl PageStatistics {
    /// Records the size of a page of a scan.
    pub fn record_page(&self, byte_count: usize, record_count: usize) {
        self.page_bytes.record_sample(byte_count);
        self.record_count.record_sample(record_count);
    }

    /// Records the size of the result of a get.
    pub fn record_value(&self, byte_count: usize) {
        self.value_bytes.record_sample(byte_count);
    }

    pub fn estimate_page_bytes(&self) -> usize {
        self.page_bytes.get_value().unwrap_or(PAGE_BYTES)
    }

    pub fn estimate_value_bytes(&self) -> usize {
        self.value_bytes.get_value().unwrap_or(INITIAL_VALUE_BYTES)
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
        self.record_count.get_value().is_some_and(|record_count| {
            record_count >= MIN_SMALL_RECORD_COUNT
                && self.estimate_page_bytes() / record_count <= MAX_COLUMN_VALUE_BYTES
        })
    }
}
