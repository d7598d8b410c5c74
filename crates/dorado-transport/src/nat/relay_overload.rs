//! Divides a relay's uplink among its senders, as soon as they send more than it carries.
//!
//! Each sender starts at the whole uplink. It would notice the others only by reports of delay, which wait
//! in the same queue. That takes seconds, in which the relay drops whole flights and their streams stall.

use std::time::Duration;

use dorado_core::PeerId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// The part of the uplink that the senders may use without a limit.
const MAX_UTILIZATION: f64 = 0.9;
/// The part that their limits add up to, so that the backlog drains while their rates grow again.
const TARGET_UTILIZATION: f64 = 0.65;
/// The backlog that is an overload, and the time in which the senders obey their limits.
const MAX_BACKLOG: Duration = Duration::from_millis(120);
/// A sender's bytes are forgotten with this time constant.
const AVERAGING_SECONDS: f64 = 0.3;
/// A sender is limited if its rate is at least this fraction of the highest.
const MIN_RATE_FRACTION: f64 = 0.25;
/// The limited senders together get at least this part of the uplink.
const MIN_UTILIZATION: f64 = 0.2;
/// The headers of one frame on the link.
const FRAME_OVERHEAD_BYTES: f64 = 60.0;

/// The meter of a relay, with no clock.
pub(super) struct OverloadMeter {
    /// The queue of a link with `MAX_UTILIZATION` of the uplink.
    backlog_bytes: f64,
    updated_at: Instant,
    /// The recent bytes per second of each sender, as of `averaged_at`.
    sender_rates: FxHashMap<PeerId, f64>,
    averaged_at: Instant,
    limited_at: Instant,
}

impl OverloadMeter {
    pub fn new(now: Instant) -> OverloadMeter {
        let sender_rates = FxHashMap::default();
        OverloadMeter {
            backlog_bytes: 0.0,
            updated_at: now,
            sender_rates,
            averaged_at: now,
            limited_at: now,
        }
    }

    /// Records a frame of `sender` for an uplink of `uplink_rate`. Returns the senders that must slow down now,
    /// and the bytes per second of each.
    pub fn record_frame(
        &mut self,
        sender: PeerId,
        byte_count: usize,
        uplink_rate: f64,
        now: Instant,
    ) -> Option<(Vec<PeerId>, u64)> {
        let byte_count = byte_count as f64 + FRAME_OVERHEAD_BYTES;
        let seconds = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        self.backlog_bytes =
            (self.backlog_bytes - MAX_UTILIZATION * uplink_rate * seconds).max(0.0) + byte_count;
        if now - self.averaged_at >= MAX_BACKLOG / 4 {
            let seconds = (now - std::mem::replace(&mut self.averaged_at, now)).as_secs_f64();
            let factor = (-seconds / AVERAGING_SECONDS).exp();
            self.sender_rates.retain(|_, rate| {
                *rate *= factor;
                *rate >= 1.0
            });
        }
        *self.sender_rates.entry(sender).or_default() += byte_count / AVERAGING_SECONDS;
        let max_backlog_bytes = uplink_rate * MAX_BACKLOG.as_secs_f64();
        if self.backlog_bytes < max_backlog_bytes || now - self.limited_at < MAX_BACKLOG {
            return None;
        }
        (self.limited_at, self.backlog_bytes) = (now, max_backlog_bytes / 2.0);
        let min_rate = MIN_RATE_FRACTION * self.sender_rates.values().copied().fold(0.0, f64::max);
        let (limited, others): (Vec<_>, Vec<_>) =
            self.sender_rates.iter().partition(|(_, rate)| **rate >= min_rate);
        let other_rate: f64 = others.into_iter().map(|(_, rate)| rate).sum();
        let total_rate =
            (TARGET_UTILIZATION * uplink_rate - other_rate).max(MIN_UTILIZATION * uplink_rate);
        let rate = (total_rate / limited.len() as f64) as u64;
        // A sender's own limit is the whole uplink.
        (limited.len() > 1 || other_rate > (1.0 - MAX_UTILIZATION) * uplink_rate)
            .then(|| (limited.into_iter().map(|(sender, _)| *sender).collect(), rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPLINK_RATE: f64 = 400_000.0;

    /// Returns the first limit within 2 s for senders with `rates`, and its time in milliseconds.
    fn find_first_limit(rates: &[usize]) -> Option<(u64, usize, u64)> {
        let start = Instant::now();
        let mut meter = OverloadMeter::new(start);
        (0..2000).step_by(10).find_map(|time_ms| {
            let now = start + Duration::from_millis(time_ms);
            let (senders, rate) = rates.iter().zip(0..).find_map(|(rate, index)| {
                meter.record_frame(PeerId([index; 16]), rate / 100, UPLINK_RATE, now)
            })?;
            Some((time_ms, senders.len(), rate))
        })
    }

    #[test]
    fn concurrent_senders_are_limited_at_once_and_light_ones_are_not() {
        let (time_ms, sender_count, rate) =
            find_first_limit(&[400_000, 400_000, 400_000, 400_000, 5_000]).unwrap();
        assert_eq!((time_ms, sender_count), (120, 4));
        assert!((60_000..65_000).contains(&rate), "{rate}");
    }

    #[test]
    fn senders_within_the_uplink_get_no_limit() {
        assert_eq!(find_first_limit(&[400_000]), None);
        assert_eq!(find_first_limit(&[100_000; 3]), None);
    }
}
