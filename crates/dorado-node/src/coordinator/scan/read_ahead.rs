//! Bounds the ranges that a scan reads ahead of its consumer.
//!
//! A damaged range takes seconds, and uses almost no bandwidth or memory. So each page with a failure widens
//! the window, and each other page narrows it again.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MIN_RANGE_COUNT: usize = 4;
pub const MAX_READ_AHEAD_RANGE_COUNT: usize = 32;
/// The ranges that one page with a failure adds.
const INCREMENT_RANGE_COUNT: usize = 4;

pub struct ReadAhead {
    permits: Arc<Semaphore>,
    counts: Mutex<Counts>,
}

struct Counts {
    /// The size that the window should have.
    target: usize,
    /// The permits that exist, which are at least as many.
    issued: usize,
}

impl Default for ReadAhead {
    fn default() -> ReadAhead {
        let counts = Counts { target: MIN_RANGE_COUNT, issued: MIN_RANGE_COUNT };
        ReadAhead { permits: Arc::new(Semaphore::new(MIN_RANGE_COUNT)), counts: counts.into() }
    }
}

impl ReadAhead {
    /// Waits until another range may be read. The consumer drops the permit when it reaches that range.
    pub async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        loop {
            let permit = self.permits.clone().acquire_owned().await.expect("it is never closed");
            let counts = &mut *self.counts.lock();
            if counts.issued == counts.target {
                return permit;
            }
            counts.issued -= 1;
            permit.forget();
        }
    }

    pub fn record_page(&self, has_failure: bool) {
        let counts = &mut *self.counts.lock();
        let target =
            if has_failure { counts.target + INCREMENT_RANGE_COUNT } else { counts.target - 1 };
        counts.target = target.clamp(MIN_RANGE_COUNT, MAX_READ_AHEAD_RANGE_COUNT);
        self.permits.add_permits(counts.target.saturating_sub(counts.issued));
        counts.issued = counts.issued.max(counts.target);
    }
}
