//! Keeps the relayed connections of a peer together within what their relays carry.
//!
//! A relay cannot tell their messages apart, and each connection is one ordered stream. So a backlog in a
//! relay or in a socket delays every message, and must stay in the outboxes, where short ones overtake.
//! The rate starts at the uplink of the peer's own relay, and falls while frames arrive late, because others
//! use that relay too. An overloaded relay also [names the rate](super::relay_overload). See `journal/bug-small-put-behind-relayed-put.md`.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::{limiter::RateLimiter, pacer::INACTIVE_BYTES_PER_SECOND};

const INTERVAL: Duration = Duration::from_millis(250);
/// A connection has a queue if all its samples of an interval have this delay. A retransmission delays only some.
const MIN_QUEUE_DELAY_MS: u16 = 150;
/// What an interval with a queue leaves of the share.
const DECREASE_FACTOR: f64 = 0.65;
/// A second without a queue adds this to the share.
const INCREASE_PER_SECOND: f64 = 0.1;
/// Other traffic may keep a queue for good, and must not stop this peer.
const MIN_SHARE: f64 = 1.0 / 16.0;

/// The control law, with no clock.
struct ShareController {
    share: f64,
    started_at: Instant,
    /// For each connection id, the lowest delay of this interval, and the number of its samples.
    samples: FxHashMap<u64, (u16, i32)>,
}

impl ShareController {
    fn new(now: Instant) -> ShareController {
        ShareController { share: 1.0, started_at: now, samples: FxHashMap::default() }
    }

    /// Returns the share for the next interval, if this sample starts one.
    fn record_sample(&mut self, connection_id: u64, delay_ms: u16, now: Instant) -> Option<f64> {
        let elapsed = now - self.started_at;
        if elapsed >= INTERVAL {
            // A connection counts by its samples, so one slow receiver does not slow the others.
            let to_votes = |(delay_ms, count): (u16, i32)| {
                if delay_ms >= MIN_QUEUE_DELAY_MS { count } else { -count }
            };
            let has_queue =
                self.samples.drain().map(|(_, samples)| to_votes(samples)).sum::<i32>() > 0;
            let share = self.share * if has_queue { DECREASE_FACTOR } else { 1.0 };
            let free_time = if has_queue { elapsed - INTERVAL } else { elapsed };
            self.share =
                (share + INCREASE_PER_SECOND * free_time.as_secs_f64()).clamp(MIN_SHARE, 1.0);
            self.started_at = now;
        }
        let (min_delay_ms, count) = self.samples.entry(connection_id).or_insert((u16::MAX, 0));
        (*min_delay_ms, *count) = (delay_ms.min(*min_delay_ms), *count + 1);
        (elapsed >= INTERVAL).then_some(self.share)
    }
}

pub(crate) struct RelayShare {
    /// Its rate is the uplink of this peer's relay.
    pub limiter: Arc<RateLimiter>,
    controller: Mutex<ShareController>,
    /// The last rate that the relay has named.
    #[cfg(test)]
    pub named_rate: Mutex<Option<u64>>,
}

impl RelayShare {
    pub fn new() -> RelayShare {
        RelayShare {
            limiter: RateLimiter::new(INACTIVE_BYTES_PER_SECOND as u64),
            controller: Mutex::new(ShareController::new(Instant::now())),
            #[cfg(test)]
            named_rate: Mutex::default(),
        }
    }

    #[cfg(test)]
    pub fn get_share(&self) -> f64 {
        self.controller.lock().share
    }

    /// Lowers the rate to `bytes_per_second`, from which it grows as after a queue.
    pub fn lower_rate(&self, bytes_per_second: u64) {
        #[cfg(test)]
        self.named_rate.lock().replace(bytes_per_second);
        let share = (bytes_per_second as f64 / self.limiter.get_bytes_per_second()).max(MIN_SHARE);
        let controller = &mut *self.controller.lock();
        if share < controller.share {
            *controller = ShareController { share, ..ShareController::new(Instant::now()) };
            self.limiter.set_share(share);
        }
    }

    /// Records the queueing delay that the other end of a relayed connection has reported.
    pub fn record_delay(&self, connection_id: u64, delay_ms: u16) {
        if let Some(share) =
            self.controller.lock().record_sample(connection_id, delay_ms, Instant::now())
        {
            self.limiter.set_share(share);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records a sample every 10 ms for `seconds`. `get_sample` maps its index to its connection and delay.
    fn record_samples(
        controller: &mut ShareController,
        seconds: u32,
        get_sample: fn(u32) -> (u64, u16),
    ) -> f64 {
        let start = controller.started_at;
        for index in 1..=100 * seconds {
            let (connection_id, delay_ms) = get_sample(index);
            controller.record_sample(
                connection_id,
                delay_ms,
                start + index * Duration::from_millis(10),
            );
        }
        controller.share
    }

    #[test]
    fn standing_queue_lowers_the_share_until_it_ends() {
        let controller = &mut ShareController::new(Instant::now());
        assert_eq!(record_samples(controller, 3, |_| (0, 300)), MIN_SHARE);
        assert_eq!(record_samples(controller, 11, |_| (0, 20)), 1.0);
    }

    #[test]
    fn retransmissions_and_one_slow_receiver_leave_the_share() {
        let controller = &mut ShareController::new(Instant::now());
        assert_eq!(record_samples(controller, 3, |index| (0, 400 - 20 * (index % 20) as u16)), 1.0);
        assert_eq!(
            record_samples(controller, 3, |index| if index % 4 == 0 { (1, 2000) } else { (0, 20) }),
            1.0
        );
    }
}
