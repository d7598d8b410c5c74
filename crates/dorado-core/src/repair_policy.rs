//! When a failed holder is replaced, and how urgent a repair is.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

use crate::quorum::{SLOT_COUNT, STORE_QUORUM};

/// How close a value is to unreadable. Repairs are served in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Risk {
    /// 4 fragments are missing, so one more loss makes it unreadable.
    Critical,
    /// 3 fragments are missing.
    High,
    /// 2 fragments are missing.
    Elevated,
    /// 1 fragment is missing.
    Low,
}

impl Risk {
    /// Every risk, most urgent first.
    pub const ALL: [Risk; 4] = [Risk::Critical, Risk::High, Risk::Elevated, Risk::Low];

    /// Returns the risk of a value that lacks `missing_count` of its 14 fragments.
    pub fn from_missing_count(missing_count: usize) -> Risk {
        Risk::ALL[Risk::ALL.len() - missing_count.clamp(1, Risk::ALL.len())]
    }
}

/// Returns the risk whose traffic class a repair from shares uses. Such a value lacks one fragment.
///
/// In a storm the links are full, and these repairs cost the fewest bytes for each fragment. If they
/// waited for every value that lacks two, most of them would come to lack two as well. Outside a storm
/// they would only delay those values.
pub fn get_share_repair_risk(is_storm: bool) -> Risk {
    if is_storm { Risk::Elevated } else { Risk::Low }
}

/// Returns how long a holder is silent before it is replaced.
///
/// `unavailable_count` counts the range's slots that are silent or still lack fragments, this one
/// included. A lone failure waits `lone_delay` for the holder to come back with its disk. A range that
/// has lost its write quorum, or would with one more failure, waits less.
pub fn get_replacement_delay(
    unavailable_count: usize,
    failure_timeout: Duration,
    lone_delay: Duration,
) -> Duration {
    match SLOT_COUNT.saturating_sub(unavailable_count) {
        available_count if available_count > STORE_QUORUM => lone_delay,
        STORE_QUORUM => failure_timeout * 2 / 3,
        _ => failure_timeout / 3,
    }
}

/// Tells a storm from the usual churn, by the times of the departures that gossip has reported.
#[derive(Debug, Default)]
pub struct StormDetector {
    departure_times: VecDeque<Duration>,
}

impl StormDetector {
    const CAPACITY: usize = 256;
    /// The departures that count as the latest.
    const LATEST_COUNT: usize = 16;

    /// Records that a peer was reported dead at the monotonic time `now`.
    pub fn record_departure(&mut self, now: Duration) {
        if self.departure_times.len() == Self::CAPACITY {
            self.departure_times.pop_front();
        }
        self.departure_times.push_back(now);
    }

    /// Returns true if the latest departures came at over 3 times the usual rate. That is the lowest
    /// rate of any 32 consecutive ones, which a long storm does not raise.
    pub fn is_storm(&self, now: Duration) -> bool {
        let times = &self.departure_times;
        let Some(latest_index) = times.len().checked_sub(Self::LATEST_COUNT) else { return false };
        let latest_span = now.saturating_sub(times[latest_index]);
        let ends = times.iter().skip(2 * Self::LATEST_COUNT);
        times
            .iter()
            .zip(ends)
            .any(|(first, last)| last.saturating_sub(*first) > latest_span * 2 * 3)
    }
}
