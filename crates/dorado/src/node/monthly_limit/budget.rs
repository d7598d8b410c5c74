//! What a peer does at each level of its monthly traffic. It does no I/O.

use std::time::Duration;

use jiff::{Timestamp, ToSpan, tz::TimeZone};
use serde::{Deserialize, Serialize};

/// The traffic that may pass between the last poll and the closing of the connections.
const STOP_MARGIN_BYTES: u64 = 6_000_000;
/// The most that waits in the sockets of a peer without a download limit: 64 full receive buffers of Linux.
const MAX_UNREAD_BYTES: u64 = 400_000_000;
/// The credit of a download limit covers less than the inverse of this, in seconds.
const MARGINS_PER_SECOND: u64 = 2;
/// The share of the limit by which the traffic may be ahead of an even pace.
const PACE_SLACK: f64 = 0.05;
/// The time for which a handoff is assumed to share the link with the present traffic.
const HANDOFF_SECONDS: f64 = 600.0;
/// 2026-01. A peer with an earlier time has not set its clock.
const MIN_SET_MONTH: i32 = 2026 * 12;
/// The uptime after which the saved month counts as wrong, if the clock still has an earlier one.
const CLOCK_SYNC_TIMEOUT: Duration = Duration::from_secs(3600);

/// A later variant uses less traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficMode {
    Normal,
    /// It keeps its slots, and takes no new ones that another peer can take.
    Conserving,
    /// It hands off its slots, and then only serves its own clients.
    Withdrawn,
    /// It has no connection to other peers.
    Offline,
}

/// The totals of one calendar month in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonthlyUsage {
    /// The months since the start of year 0.
    pub month: i32,
    pub used_bytes: u64,
    /// The limit at which the peer has withdrawn. It stays so for the month, unless the limit is raised.
    pub withdrawal_limit_bytes: u64,
}

/// Returns the month of `time`, and the share of it that has passed.
fn find_month(time: Timestamp) -> (i32, f64) {
    let time = TimeZone::UTC.to_datetime(time);
    let start = time.first_of_month().start_of_day();
    let length = start.saturating_add(1.month()).duration_since(start);
    let month = i32::from(time.year()) * 12 + i32::from(time.month()) - 1;
    (month, time.duration_since(start).div_duration_f64(length))
}

fn compute_margin_bytes(limit_bytes: u64) -> u64 {
    STOP_MARGIN_BYTES.min(limit_bytes / 4).max(limit_bytes / 50)
}

/// Returns the download limit that keeps the unread bytes within the margin of `limit_bytes`, if one is needed.
/// They have crossed the link before they count, and only a download limit makes their senders wait for credit.
pub fn compute_max_download_rate(limit_bytes: u64) -> Option<u64> {
    let margin_bytes = compute_margin_bytes(limit_bytes);
    (margin_bytes < MAX_UNREAD_BYTES).then_some(MARGINS_PER_SECOND * margin_bytes)
}

impl MonthlyUsage {
    pub fn new(time: Timestamp) -> MonthlyUsage {
        MonthlyUsage { month: find_month(time).0, used_bytes: 0, withdrawal_limit_bytes: 0 }
    }

    /// Returns the totals of a peer that has used `limit_bytes` evenly until `time`.
    pub fn estimate_at_even_pace(limit_bytes: u64, time: Timestamp) -> MonthlyUsage {
        let used_bytes = (limit_bytes as f64 * find_month(time).1) as u64;
        MonthlyUsage { used_bytes, ..MonthlyUsage::new(time) }
    }

    /// Starts new totals in a later month. A clock that goes back keeps the totals. Soon after the start it
    /// also keeps their month, because the correction of that clock would otherwise reset them.
    pub fn update_month(&mut self, time: Timestamp, uptime: Duration) {
        match find_month(time).0 {
            ..MIN_SET_MONTH => {}
            month if month > self.month => *self = MonthlyUsage::new(time),
            month if uptime >= CLOCK_SYNC_TIMEOUT => self.month = month,
            _ => {}
        }
    }

    /// Returns the traffic that is left before the peer goes offline.
    pub fn compute_remaining_bytes(&self, limit_bytes: u64) -> u64 {
        (limit_bytes - compute_margin_bytes(limit_bytes)).saturating_sub(self.used_bytes)
    }

    /// Returns the mode of a peer that holds `held_bytes`, and whose traffic is `bytes_per_second`.
    pub fn choose_mode(
        &mut self,
        limit_bytes: u64,
        (held_bytes, bytes_per_second): (u64, f64),
        time: Timestamp,
    ) -> TrafficMode {
        let remaining_bytes = self.compute_remaining_bytes(limit_bytes);
        let concurrent_bytes = ((bytes_per_second * HANDOFF_SECONDS) as u64).min(limit_bytes / 3);
        // A tenth is for the gossip and the own station's uploads in the rest of the month.
        if remaining_bytes <= held_bytes + held_bytes / 2 + concurrent_bytes + limit_bytes / 10 {
            self.withdrawal_limit_bytes = limit_bytes;
        }
        let paced_bytes = limit_bytes as f64 * (find_month(time).1 + PACE_SLACK);
        match remaining_bytes {
            0 => TrafficMode::Offline,
            _ if self.withdrawal_limit_bytes >= limit_bytes => TrafficMode::Withdrawn,
            _ if self.used_bytes as f64 > paced_bytes => TrafficMode::Conserving,
            _ => TrafficMode::Normal,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    fn parse_date(date: &str) -> Timestamp {
        format!("{date}T00:00:00Z").parse().unwrap()
    }

    #[test]
    fn peer_conserves_ahead_of_its_pace_and_withdraws_while_it_can_pay_for_the_handoff() {
        let time = parse_date("2027-04-16");
        let mut usage = MonthlyUsage::new(time);
        for (limit_gb, used_gb, held_gb, expected_mode) in [
            (200, 105, 10, TrafficMode::Normal),
            (200, 115, 10, TrafficMode::Conserving),
            (200, 162, 10, TrafficMode::Withdrawn),
            (200, 173, 0, TrafficMode::Withdrawn),
            (200, 196, 0, TrafficMode::Offline),
            (400, 196, 0, TrafficMode::Normal),
        ] {
            usage.used_bytes = used_gb * GB;
            let mode = usage.choose_mode(limit_gb * GB, (held_gb * GB, 0.0), time);
            assert_eq!(mode, expected_mode, "{used_gb} of {limit_gb} GB");
        }
    }

    #[test]
    fn only_a_later_month_resets_the_totals() {
        let mut usage =
            MonthlyUsage { used_bytes: GB, ..MonthlyUsage::new(parse_date("2027-12-05")) };
        for (date, expected_bytes) in [
            ("2027-12-31", GB),
            ("1970-01-01", GB),
            ("2027-12-06", GB),
            ("2027-03-01", GB),
            ("2027-12-07", GB),
            ("2028-01-01", 0),
        ] {
            usage.update_month(parse_date(date), Duration::ZERO);
            assert_eq!(usage.used_bytes, expected_bytes, "{date}");
        }
    }

    #[test]
    fn month_of_a_fast_clock_does_not_prevent_the_next_reset() {
        let mut usage =
            MonthlyUsage { used_bytes: GB, ..MonthlyUsage::new(parse_date("2036-01-01")) };
        for (date, expected_bytes) in [("2027-12-31", GB), ("2028-01-01", 0)] {
            usage.update_month(parse_date(date), CLOCK_SYNC_TIMEOUT);
            assert_eq!(usage.used_bytes, expected_bytes, "{date}");
        }
    }
}
