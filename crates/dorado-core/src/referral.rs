//! When a holder refers a reader to an earlier one, and to which.

use std::{ops::Range, time::Duration};

/// The share of the upload limit that foreground traffic must use before readers are asked to cache.
pub const CACHING_UTILIZATION: f64 = 0.15;
/// The share from which readers are referred to each other.
pub const REFERRAL_UTILIZATION: f64 = 0.3;
/// A referral names one of this many of the youngest readers that have their page. The holder must
/// still send what was written since, so they should be young. A scan uses 10, which should differ.
pub const CANDIDATE_READER_COUNT: usize = 32;

/// The time that a read takes apart from its transfer: several round trips, with handshakes.
const READ_DELAY: Duration = Duration::from_millis(500);
/// The age at which a reader may have evicted its page or left, as a multiple of the lowest.
const MAX_AGE_FACTOR: u32 = 40;

/// Returns the ages at which the reader of a page of `page_bytes` probably has it.
pub fn get_reader_ages(page_bytes: usize, upload_bytes_per_second: u64) -> Range<Duration> {
    let transfer_s = page_bytes as f64 / upload_bytes_per_second.max(1) as f64 / 2.0;
    let min_age = READ_DELAY + Duration::from_secs_f64(transfer_s);
    min_age..min_age * MAX_AGE_FACTOR
}
