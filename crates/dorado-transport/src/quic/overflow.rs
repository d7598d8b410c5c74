//! Notices that the peer sends more than its uplink carries, and measures what it does carry.
//!
//! A probe needs a router's queue that has room, so it fails exactly when the upload limiter is much
//! too fast. The queue then stands and overflows: most connections have long round trips, and several
//! lose packets. Random loss causes no queue, a busy CPU no loss, and another peer's link affects one
//! connection. See `journal/bug-slow-relay-attracts-clients.md`.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

const INTERVAL: Duration = Duration::from_millis(400);
/// The consecutive intervals with a queue that make a measurement. A burst ends sooner.
const INTERVAL_COUNT: u32 = 3;
/// A longer time without an acknowledgement shows that the link was idle.
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// A round trip has a queue if it has this delay, of which a delayed acknowledgement explains 25 ms.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(60);
/// Loss is heavy from the acknowledged bytes divided by this. A competing TCP flow keeps a queue too, but
/// causes far less loss.
const LOSS_DIVISOR: u64 = 10;
/// The loss must be heavy on this many paths, and on all paths divided by `PATH_DIVISOR`. One slow receiver
/// can cause most of the total.
const MIN_LOSSY_PATH_COUNT: usize = 3;
const PATH_DIVISOR: usize = 3;

#[derive(Default)]
struct Delivery {
    acknowledged_bytes: u64,
    lost_bytes: u64,
}

impl Delivery {
    fn is_loss_heavy(&self) -> bool {
        self.lost_bytes > self.acknowledged_bytes / LOSS_DIVISOR
    }
}

/// The detector, with no clock. A path id is `None` for a path that may cross a relay, whose delay and
/// loss say nothing about this peer's link.
pub(super) struct OverflowDetector {
    started_at: Instant,
    acknowledged_at: Instant,
    ended_interval_count: u32,
    total: Delivery,
    paths: FxHashMap<u64, Delivery>,
    /// For each path, its round trips of this interval that had a queue, less those that had none.
    queue_votes: FxHashMap<u64, i32>,
}

impl OverflowDetector {
    pub fn new(now: Instant) -> OverflowDetector {
        OverflowDetector {
            started_at: now,
            acknowledged_at: now,
            ended_interval_count: 0,
            total: Delivery::default(),
            paths: FxHashMap::default(),
            queue_votes: FxHashMap::default(),
        }
    }

    pub fn record_loss(&mut self, path_id: u64, byte_count: u64) {
        self.total.lost_bytes += byte_count;
        self.paths.entry(path_id).or_default().lost_bytes += byte_count;
    }

    /// Returns the bytes per second that the link has carried, if this ends a measurement with an overflow.
    pub fn record_acknowledgement(
        &mut self,
        path_id: Option<u64>,
        byte_count: u64,
        queue_delay: Duration,
        now: Instant,
    ) -> Option<f64> {
        if now - std::mem::replace(&mut self.acknowledged_at, now) > MAX_PAUSE {
            *self = OverflowDetector::new(now);
            return None;
        }
        self.total.acknowledged_bytes += byte_count;
        if let Some(path_id) = path_id {
            let has_queue = queue_delay >= MIN_QUEUE_DELAY;
            self.paths.entry(path_id).or_default().acknowledged_bytes += byte_count;
            *self.queue_votes.entry(path_id).or_default() += if has_queue { 1 } else { -1 };
        }
        let elapsed = now - self.started_at;
        if elapsed < INTERVAL * (self.ended_interval_count + 1) {
            return None;
        }
        self.ended_interval_count += 1;
        let is_standing =
            self.queue_votes.drain().map(|(_, votes)| votes.signum()).sum::<i32>() > 0;
        if is_standing && self.ended_interval_count < INTERVAL_COUNT {
            return None;
        }
        let ended = std::mem::replace(self, OverflowDetector::new(now));
        let lossy_count = ended.paths.values().filter(|path| path.is_loss_heavy()).count();
        let is_lossy = ended.total.is_loss_heavy()
            && lossy_count >= MIN_LOSSY_PATH_COUNT.max(ended.paths.len() / PATH_DIVISOR);
        (is_standing && is_lossy)
            .then(|| ended.total.acknowledged_bytes as f64 / elapsed.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 100 kB/s on 8 paths for 4 s. The first `queued_count` have a queue for `queue_ms`, and the
    /// first `lossy_count` together lose `lost_rate`. Returns the first measurement in kB/s.
    fn send_traffic(
        queued_count: u64,
        queue_ms: u64,
        lossy_count: u64,
        lost_rate: u64,
    ) -> Option<u64> {
        let start = Instant::now();
        let mut detector = OverflowDetector::new(start);
        (1..=400).find_map(|index: u64| {
            if lossy_count > 0 {
                detector.record_loss(index % lossy_count, lost_rate / 100);
                detector.record_loss(index % 8, 2);
            }
            let has_queue = index % 8 < queued_count && 10 * index <= queue_ms;
            let queue_delay = Duration::from_millis(if has_queue { 100 } else { 25 });
            let now = start + Duration::from_millis(10 * index);
            let rate = detector.record_acknowledgement(Some(index % 8), 1000, queue_delay, now)?;
            Some((rate / 1e3).round() as u64)
        })
    }

    #[test]
    fn standing_queue_with_heavy_loss_gives_the_carried_rate() {
        assert_eq!(send_traffic(6, 4000, 4, 30_000), Some(100));
    }

    #[test]
    fn other_causes_of_delay_or_loss_give_no_rate() {
        assert_eq!(send_traffic(0, 4000, 8, 30_000), None, "random loss");
        assert_eq!(send_traffic(8, 4000, 0, 0), None, "a busy CPU");
        assert_eq!(send_traffic(8, 4000, 8, 2000), None, "a competing flow");
        assert_eq!(send_traffic(3, 4000, 3, 30_000), None, "slow receivers");
        assert_eq!(send_traffic(8, 4000, 1, 90_000), None, "one slow receiver and a busy CPU");
        assert_eq!(send_traffic(8, 700, 8, 30_000), None, "a burst");
    }
}
