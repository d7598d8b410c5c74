//! Leaves part of the uplink to the home's other traffic.
//!
//! The upload limiter alone keeps the router's queue short, and the peer's connections ignore random
//! loss, so a competing flow would get only what the peer leaves unused. Such a flow fills the queue,
//! which lengthens the round trips of all connections. The limiter then slows down, to a little over
//! half of its rate. See `journal/transport-congestion.md`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::watch;

use super::overflow::OverflowDetector;
use crate::limiter::RateLimiter;

const INTERVAL: Duration = Duration::from_millis(200);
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

/// The control law, with no clock.
struct ShareController {
    share: f64,
    started_at: Instant,
    /// The round trips of this interval without `MIN_QUEUE_DELAY`, and with it.
    sample_counts: [u32; 2],
    acknowledged_bytes: u64,
    queued_interval_count: u32,
}

impl ShareController {
    fn new(now: Instant) -> ShareController {
        ShareController {
            share: 1.0,
            started_at: now,
            sample_counts: [0; 2],
            acknowledged_bytes: 0,
            queued_interval_count: 0,
        }
    }

    /// Returns true if the sample is the last of its interval.
    fn record_sample(&mut self, byte_count: u64, queue_delay: Duration, now: Instant) -> bool {
        self.sample_counts[usize::from(queue_delay >= MIN_QUEUE_DELAY)] += 1;
        self.acknowledged_bytes += byte_count;
        now - self.started_at >= INTERVAL
    }

    /// Returns the share of `bytes_per_second` for the next interval.
    fn end_interval(&mut self, bytes_per_second: f64, now: Instant) -> f64 {
        let ended = std::mem::replace(self, ShareController::new(now));
        let seconds = (now - ended.started_at).as_secs_f64();
        let [short_count, long_count] = ended.sample_counts;
        let is_used =
            ended.acknowledged_bytes as f64 >= MIN_USED_SHARE * bytes_per_second * seconds;
        if is_used && long_count >= 3 * short_count {
            self.queued_interval_count = ended.queued_interval_count.saturating_add(1);
            if ended.share < 1.0 || self.queued_interval_count >= STANDING_INTERVAL_COUNT {
                self.share = MIN_SHARE.max(ended.share * DECREASE_FACTOR);
            }
        } else {
            self.share = (ended.share + INCREASE_PER_SECOND * seconds).min(1.0);
        }
        self.share
    }
}

/// The upload limiter, and the share of its rate that the peer takes.
pub(crate) struct LinkShare {
    pub limiter: Arc<RateLimiter>,
    /// The bytes per second that the link carried during its last overflow.
    pub overflow_rate: watch::Sender<f64>,
    controller: Mutex<ShareController>,
    overflow_detector: Mutex<OverflowDetector>,
}

impl LinkShare {
    pub fn new(limiter: Arc<RateLimiter>) -> Arc<LinkShare> {
        Arc::new(LinkShare {
            limiter,
            overflow_rate: watch::Sender::default(),
            controller: Mutex::new(ShareController::new(Instant::now())),
            overflow_detector: Mutex::new(OverflowDetector::new(Instant::now())),
        })
    }

    /// Records lost bytes of a path that crosses no relay.
    pub fn record_loss(&self, path_id: u64, byte_count: u64) {
        self.overflow_detector.lock().record_loss(path_id, byte_count);
    }

    /// Records an acknowledgement of any connection, whose round trip exceeded the shortest by `queue_delay`.
    /// `path_id` is `None` if the path may cross a relay.
    pub fn record_acknowledgement(
        &self,
        path_id: Option<u64>,
        byte_count: u64,
        queue_delay: Duration,
        now: Instant,
    ) {
        let rate = self.overflow_detector.lock().record_acknowledgement(
            path_id,
            byte_count,
            queue_delay,
            now,
        );
        rate.into_iter().for_each(|rate| _ = self.overflow_rate.send_replace(rate));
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
        let mut now = controller.started_at;
        for index in 0..duration_ms / 10 {
            now += Duration::from_millis(10);
            let delay = Duration::from_millis(if index % 10 < queued_count { 80 } else { 5 });
            if controller.record_sample((used_share * RATE / 100.0) as u64, delay, now) {
                controller.end_interval(RATE, now);
            }
        }
        controller.share
    }

    #[test]
    fn standing_queue_lowers_the_share_to_its_minimum_until_the_queue_ends() {
        let controller = &mut ShareController::new(Instant::now());
        assert_eq!(send_traffic(controller, 3000, 0.5, 10), MIN_SHARE);
        assert_eq!(send_traffic(controller, 6000, 0.5, 0), 1.0);
    }

    /// A peer that is saturated from its start cannot probe its uplink, so its limiter is too fast.
    #[test]
    #[should_panic(expected = "the peer keeps the whole link")]
    fn standing_queue_lowers_the_rate_below_an_unmeasured_link() {
        let link_share = 0.25;
        let share = send_traffic(&mut ShareController::new(Instant::now()), 10_000, link_share, 10);
        assert!(share < link_share, "the peer keeps the whole link");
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
