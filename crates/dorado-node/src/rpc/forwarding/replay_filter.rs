//! Lets a destination serve each forwarded request at most once, in bounded memory.
//!
//! It remembers the newest requests by their callers' clocks, and refuses any that is not newer than one
//! that it has forgotten. So a wrong clock makes it refuse too much, and those callers dial instead.

use std::{collections::BTreeSet, time::Duration};

const CAPACITY: usize = 4096;
/// A caller whose clock is further ahead is refused. Its requests would make all others too old.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(10);

/// The Unix time of a request in milliseconds, and its nonce.
type RequestId = (u64, u64);

pub struct ReplayFilter {
    recent_ids: BTreeSet<RequestId>,
    newest_forgotten_id: RequestId,
}

impl ReplayFilter {
    /// Refuses the requests before `unix_time`, which an earlier process may have served.
    pub fn new(unix_time: Duration) -> ReplayFilter {
        let newest_forgotten_id = (unix_time.as_millis() as u64, 0);
        ReplayFilter { recent_ids: BTreeSet::new(), newest_forgotten_id }
    }

    /// Returns true if the request `id` has certainly not been admitted before.
    pub fn admit_request(&mut self, id: RequestId, unix_time: Duration) -> bool {
        let is_new = id > self.newest_forgotten_id
            && Duration::from_millis(id.0) <= unix_time + MAX_CLOCK_LEAD
            && self.recent_ids.insert(id);
        if self.recent_ids.len() > CAPACITY {
            self.newest_forgotten_id = self.recent_ids.pop_first().expect("the set is not empty");
        }
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::from_secs(100);

    #[test]
    fn request_is_admitted_once_even_after_it_is_forgotten() {
        let mut filter = ReplayFilter::new(START);
        let ids = (0..3 * CAPACITY as u64).map(|index| (100_001 + index / 4, index ^ 3));
        assert!(ids.clone().all(|id| filter.admit_request(id, START)));
        assert_eq!(filter.recent_ids.len(), CAPACITY);
        assert!(!ids.into_iter().any(|id| filter.admit_request(id, START)));
    }

    #[test]
    fn request_from_before_the_start_or_from_the_future_is_refused() {
        let mut filter = ReplayFilter::new(START);
        assert!(!filter.admit_request((99_999, 1), START));
        assert!(!filter.admit_request((110_001, 1), START));
        assert!(filter.admit_request((110_000, 1), START));
    }
}
