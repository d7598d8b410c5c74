//! Caps this peer's share of a link while a queue stands in it.
//!
//! A peer has many connections, and their congestion controllers together would fill the router's
//! buffer and starve the home's other traffic. A burst such as a scan ends before this applies.

use std::time::Duration;

use tokio::time::Instant;

const INTERVAL: Duration = Duration::from_millis(200);
/// After this time without a sample, the link is idle and the cap ends.
const IDLE_TIME: Duration = Duration::from_secs(1);
/// An interval has a queue if three quarters of its delays exceed this. The queues of other links,
/// and lost packets, delay only some samples.
const MAX_DELAY_MS: u16 = 20;
/// The consecutive intervals with a queue that start a cap, and those without use that end it.
const STANDING_INTERVAL_COUNT: u32 = 5;
/// What an interval with a queue leaves of the delivered rate.
const DECREASE_FACTOR: f64 = 0.92;
/// The following are fractions of the highest delivered rate. An interval without a queue adds this.
const INCREASE_STEP: f64 = 0.006;
/// Other traffic may keep a queue for good, and must not stop this peer.
const MIN_SHARE: f64 = 0.45;
/// A peer that delivers less has not caused the queue.
const MIN_USED_SHARE: f64 = 0.3;

pub(super) struct Share {
    cap_bytes_per_second: Option<f64>,
    started_at: Instant,
    /// The samples of this interval up to `MAX_DELAY_MS`, and above it.
    sample_counts: [u32; 2],
    delivered_bytes: usize,
    queued_interval_count: u32,
    unused_interval_count: u32,
}

impl Share {
    pub fn new(now: Instant) -> Share {
        Share {
            cap_bytes_per_second: None,
            started_at: now,
            sample_counts: [0; 2],
            delivered_bytes: 0,
            queued_interval_count: 0,
            unused_interval_count: 0,
        }
    }

    /// Returns the cap in bytes per second, which is infinite if there is none.
    pub fn get_cap(&self) -> f64 {
        self.cap_bytes_per_second.unwrap_or(f64::INFINITY)
    }

    pub fn record_delivery(&mut self, byte_count: usize, now: Instant) {
        if now - self.started_at > IDLE_TIME {
            *self = Share::new(now);
        }
        self.delivered_bytes += byte_count;
    }

    /// Records a connection's queueing delay. The link has delivered up to `peak_rate` bytes/s.
    pub fn record_delay(&mut self, delay_ms: u16, peak_rate: f64, now: Instant) {
        self.sample_counts[usize::from(delay_ms > MAX_DELAY_MS)] += 1;
        let elapsed = now - self.started_at;
        if elapsed < INTERVAL {
            return;
        }
        self.started_at = now;
        let [short_count, long_count] = std::mem::take(&mut self.sample_counts);
        let rate = std::mem::take(&mut self.delivered_bytes) as f64 / elapsed.as_secs_f64();
        let is_used = rate >= MIN_USED_SHARE * peak_rate;
        let is_queued = is_used && long_count >= 3 * short_count;
        let count_interval =
            |count: u32, is_counted| if is_counted { count.saturating_add(1) } else { 0 };
        self.queued_interval_count = count_interval(self.queued_interval_count, is_queued);
        self.unused_interval_count =
            count_interval(self.unused_interval_count, rate < self.get_cap() / 2.0);
        let reduce_rate = |rate: f64| (DECREASE_FACTOR * rate).max(MIN_SHARE * peak_rate);
        self.cap_bytes_per_second = match self.cap_bytes_per_second {
            None => (self.queued_interval_count >= STANDING_INTERVAL_COUNT)
                .then(|| reduce_rate(peak_rate)),
            Some(cap) if is_queued => Some(reduce_rate(cap)),
            Some(_) if self.unused_interval_count >= STANDING_INTERVAL_COUNT => None,
            Some(cap) => Some(cap + INCREASE_STEP * peak_rate),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEAK_RATE: f64 = 500_000.0;

    /// Returns the cap after `interval_count` intervals with `delivered_bytes` and `delays_ms` each.
    fn run_intervals(
        share: &mut Share,
        interval_count: u32,
        delivered_bytes: usize,
        delays_ms: &[u16],
    ) -> f64 {
        for _ in 0..interval_count {
            let now = share.started_at;
            share.record_delivery(delivered_bytes, now);
            delays_ms[1..]
                .iter()
                .for_each(|delay_ms| share.record_delay(*delay_ms, PEAK_RATE, now));
            share.record_delay(delays_ms[0], PEAK_RATE, now + INTERVAL);
        }
        share.get_cap()
    }

    #[test]
    fn standing_queue_lowers_the_cap_to_its_minimum_until_it_ends() {
        let share = &mut Share::new(Instant::now());
        assert_eq!(run_intervals(share, 4, 100_000, &[80, 30]), f64::INFINITY);
        assert_eq!(run_intervals(share, 20, 100_000, &[80, 30]), MIN_SHARE * PEAK_RATE);
        assert!(run_intervals(share, 100, 100_000, &[0]) > PEAK_RATE);
    }

    #[test]
    fn cap_ends_when_it_is_not_used() {
        let share = &mut Share::new(Instant::now());
        assert!(run_intervals(share, 20, 100_000, &[80]).is_finite());
        assert_eq!(run_intervals(share, 5, 10_000, &[80]), f64::INFINITY);
        assert!(run_intervals(share, 20, 100_000, &[80]).is_finite());
        share.record_delivery(100, share.started_at + 2 * IDLE_TIME);
        assert_eq!(share.get_cap(), f64::INFINITY);
    }

    #[test]
    fn queue_at_other_peers_or_of_other_traffic_sets_no_cap() {
        let share = &mut Share::new(Instant::now());
        assert_eq!(run_intervals(share, 20, 100_000, &[80, 0, 80]), f64::INFINITY);
        assert_eq!(run_intervals(share, 20, 10_000, &[80, 80, 80]), f64::INFINITY);
    }
}
