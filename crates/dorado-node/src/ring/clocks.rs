//! Reads the wall clocks of other peers, which order the generations that an operator signs.

use std::sync::Arc;

use dorado_core::descriptor::PLAUSIBLE_TIMES;

use super::Ring;
use crate::rpc::messages::ReadClock;

/// The other peers whose clocks are read.
const CLOCK_COUNT: usize = 16;

impl Ring {
    /// Returns the median of the plausible Unix times of this peer and its neighbours.
    pub async fn read_median_time(self: &Arc<Self>) -> Option<u32> {
        let contacts = self.list_neighbours(CLOCK_COUNT).into_iter().chain([self.get_contact()]);
        let calls = contacts.map(|contact| (contact, self.send_control(contact, ReadClock)));
        let outcomes = self.collect_outcomes(calls.collect(), self.timing.failure_timeout).await;
        let mut times: Vec<_> = (outcomes.into_iter().flatten().flatten())
            .filter_map(|time| u32::try_from(time.as_secs()).ok())
            .filter(|&time| PLAUSIBLE_TIMES.contains(&i64::from(time)))
            .collect();
        times.sort_unstable();
        times.get(times.len() / 2).copied()
    }
}
