//! Leaves part of the uplink to the home's other traffic.
//!
//! The upload limiter alone keeps the router's queue short, and the peer's connections ignore random
//! loss, so a competing flow would get only what the peer leaves unused. Such a flow fills the queue,
//! which lengthens the round trips of all connections. The limiter then slows down, to a little over
//! half of its rate. See `journal/transport-congestion.md`.

use std::{
    mem::{replace, take},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::limiter::RateLimiter;

const INTERVAL: Duration = Duration::from_millis(200);
/// A longer interval had no continuous traffic.
const MAX_INTERVAL: Duration = Duration::from_secs(1);
/// An interval has a queue if three quarters of its round trips have this delay. The queues of other
/// peers' links delay only some.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(35);
/// The consecutive intervals with a queue that start a reduction. A burst ends sooner.
const STANDING_INTERVAL_COUNT: u32 = 5;
/// What an interval with a queue leaves of the share.
const DECREASE_FACTOR: f64 = 0.92;
/// The following are fractions of the limiter's rate. A second without a queue adds this.
const INCREASE_PER_SECOND: f64 = 0.1;
/// Other traffic may keep a queue for good, and must not stop this peer.
const MIN_SHARE: f64 = 0.5;
/// A peer that sends less leaves enough already.
const MIN_USED_SHARE: f64 = 0.4;
/// A standing queue with this much loss shows that the link is slower than the limiter.
const MIN_OVERRUN_LOSS: f64 = 0.03;
/// The least that an overrun leaves of the limiter's rate.
const MIN_OVERRUN_SHARE: f64 = 0.1;

/// What the connections have reported in a period.
#[derive(Clone, Copy, Default)]
struct Period {
    interval_count: u32,
    seconds: f64,
    acknowledged_bytes: u64,
    lost_bytes: u64,
}

/// The control law, with no clock. Rates are in bytes per second.
struct ShareController {
    /// The rate that an overrun link has carried. A peer that is saturated from its start cannot
    /// probe its uplink, so this stands in for the limiter's rate. It grows while there is no queue.
    link_rate: f64,
    share: f64,
    started_at: Instant,
    /// The round trips of this interval without `MIN_QUEUE_DELAY`, and with it.
    sample_counts: [u32; 2],
    interval: Period,
    /// The last consecutive intervals with a queue, up to `STANDING_INTERVAL_COUNT`.
    queued: Period,
}

impl ShareController {
    fn new(now: Instant) -> ShareController {
        ShareController {
            link_rate: f64::INFINITY,
            share: 1.0,
            started_at: now,
            sample_counts: [0; 2],
            interval: Period::default(),
            queued: Period::default(),
        }
    }

    /// Returns true if the sample is the last of its interval.
    fn record_sample(&mut self, byte_count: u64, queue_delay: Duration, now: Instant) -> bool {
        self.sample_counts[usize::from(queue_delay >= MIN_QUEUE_DELAY)] += 1;
        self.interval.acknowledged_bytes += byte_count;
        now - self.started_at >= INTERVAL
    }

    /// Returns the fraction of `limiter_rate` for the next interval.
    fn end_interval(&mut self, limiter_rate: f64, now: Instant) -> f64 {
        let seconds = (now - replace(&mut self.started_at, now)).as_secs_f64();
        let Period { acknowledged_bytes, lost_bytes, .. } = take(&mut self.interval);
        let [short_count, long_count] = take(&mut self.sample_counts);
        let has_queue = long_count >= 3 * short_count && seconds < MAX_INTERVAL.as_secs_f64();
        let earlier = take(&mut self.queued);
        let queued = Period {
            interval_count: earlier.interval_count + 1,
            seconds: earlier.seconds + seconds,
            acknowledged_bytes: earlier.acknowledged_bytes + acknowledged_bytes,
            lost_bytes: earlier.lost_bytes + lost_bytes,
        };
        let is_standing = has_queue && queued.interval_count == STANDING_INTERVAL_COUNT;
        if has_queue && !is_standing {
            self.queued = queued;
        }
        let rate = queued.acknowledged_bytes as f64 / queued.seconds;
        let is_overrun = is_standing
            && self.share == 1.0
            && rate >= MIN_OVERRUN_SHARE * limiter_rate
            && queued.lost_bytes as f64 >= MIN_OVERRUN_LOSS * queued.acknowledged_bytes as f64;
        if is_overrun {
            self.link_rate = rate;
        }
        let is_used = rate >= MIN_USED_SHARE * self.link_rate.min(limiter_rate);
        if has_queue && is_used {
            if is_standing || self.share < 1.0 {
                self.share = MIN_SHARE.max(self.share * DECREASE_FACTOR);
            }
        } else if self.share < 1.0 {
            self.share = (self.share + INCREASE_PER_SECOND * seconds).min(1.0);
        } else {
            self.link_rate *= (1.0 + INCREASE_PER_SECOND).powf(seconds);
        }
        self.share * (self.link_rate / limiter_rate).min(1.0)
    }
}

/// The upload limiter, and the share of its rate that the peer takes.
pub(crate) struct LinkShare {
    pub limiter: Arc<RateLimiter>,
    controller: Mutex<ShareController>,
}

impl LinkShare {
    pub fn new(limiter: Arc<RateLimiter>) -> LinkShare {
        LinkShare { limiter, controller: Mutex::new(ShareController::new(Instant::now())) }
    }

    pub fn record_loss(&self, byte_count: u64) {
        self.controller.lock().interval.lost_bytes += byte_count;
    }

    /// Records an acknowledgement of any connection, whose round trip exceeded the shortest by `queue_delay`.
    pub fn record_acknowledgement(&self, byte_count: u64, queue_delay: Duration, now: Instant) {
        let mut controller = self.controller.lock();
        if controller.record_sample(byte_count, queue_delay, now) {
            self.limiter
                .set_share(controller.end_interval(self.limiter.get_bytes_per_second(), now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: f64 = 600_000.0;

    /// Sends at `used_share` of `RATE`, with a queue in `queued_count` of 10 round trips. Returns the share.
    fn send_traffic(
        controller: &mut ShareController,
        duration_ms: u32,
        used_share: f64,
        queued_count: u32,
    ) -> f64 {
        let (mut now, mut share) = (controller.started_at, 1.0);
        for index in 0..duration_ms / 10 {
            now += Duration::from_millis(10);
            let delay = Duration::from_millis(if index % 10 < queued_count { 80 } else { 5 });
            if controller.record_sample((used_share * RATE / 100.0) as u64, delay, now) {
                share = controller.end_interval(RATE, now);
            }
        }
        share
    }

    #[test]
    fn standing_queue_lowers_the_share_to_its_minimum_until_the_queue_ends() {
        let controller = &mut ShareController::new(Instant::now());
        assert_eq!(send_traffic(controller, 3000, 0.5, 10), MIN_SHARE);
        assert_eq!(send_traffic(controller, 6000, 0.5, 0), 1.0);
    }

    #[test]
    fn overrun_link_bounds_the_rate_until_it_has_had_no_queue() {
        let controller = &mut ShareController::new(Instant::now());
        controller.interval.lost_bytes = 20_000;
        assert_eq!(send_traffic(controller, 1000, 0.25, 10), 0.25 * DECREASE_FACTOR);
        assert_eq!(send_traffic(controller, 4000, 0.25, 10), 0.25 * MIN_SHARE);
        assert_eq!(send_traffic(controller, 25_000, 0.25, 0), 1.0);
    }

    #[test]
    fn burst_and_light_traffic_and_queues_of_other_peers_leave_the_share() {
        for (duration_ms, used_share, queued_count) in
            [(800, 1.0, 10), (5000, 0.3, 10), (5000, 1.0, 6)]
        {
            let controller = &mut ShareController::new(Instant::now());
            assert_eq!(send_traffic(controller, duration_ms, used_share, queued_count), 1.0);
        }
    }
}
