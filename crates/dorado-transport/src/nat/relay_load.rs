//! Measures the uplink of a relay, and compares relays by it. See `journal/relays-by-uplink.md`.

use std::{sync::atomic::Ordering, time::Duration};

use dorado_core::wire::Added;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::transport::Shared;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The time constant of the average. Single reads last less, and must not move connections.
const AVERAGING_SECONDS: f64 = 2.0;
/// A faster uplink, or one without a limit, counts as this: 50 Mbit/s. It adds little to a relayed
/// call, and would otherwise attract so many clients that its failure would affect most peers.
const MAX_UPLINK_BYTES_PER_SECOND: u64 = 50_000_000 / 8;
/// A new flow gets at least the inverse of this of a full uplink, because queues are fair.
const FAIR_SHARE_DIVISOR: u64 = 8;
/// A relay with this uptime counts as twice as slow as one that has run for long.
const YOUNG_RELAY_SECONDS: f64 = 60.0;
/// An upload limit that no measurement has confirmed counts as this many times the uplink.
const UNMEASURED_DIVISOR: f64 = 16.0;
/// A move changes a client's contact everywhere, so it must reduce the delay to this fraction.
const MAX_DELAY_RATIO: f64 = 0.8;

/// What a relay offers one more client.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RelayOffer {
    pub uplink_bytes_per_second: u64,
    pub other_client_count: u32,
    pub uptime_seconds: u64,
    /// True if `uplink_bytes_per_second` is only the upload limit.
    pub is_unmeasured: Added<7401, bool>,
}

impl RelayOffer {
    /// Returns a value proportional to the queueing delay, which is the utilization (clients over
    /// uplink) times the transmission time of a message (1 over uplink). It omits the current
    /// traffic, which changes faster than clients should move. A peer that has just started has no
    /// clients, but is the most likely to stop.
    fn estimate_delay(self) -> f64 {
        let risk = 1.0 + YOUNG_RELAY_SECONDS / (1.0 + self.uptime_seconds as f64);
        let divisor = if self.is_unmeasured.0 == Some(true) { UNMEASURED_DIVISOR } else { 1.0 };
        risk * (f64::from(self.other_client_count) + 1.0)
            / (self.uplink_bytes_per_second as f64 / divisor).powi(2)
    }

    /// Returns true if a client should leave the relay with the offer `current` for this one.
    pub fn is_better_than(self, current: RelayOffer) -> bool {
        self.estimate_delay() < MAX_DELAY_RATIO * current.estimate_delay()
    }
}

pub(super) struct LoadMeter {
    sampled_at: Instant,
    sent_bytes: u64,
    bytes_per_second: f64,
}

impl LoadMeter {
    pub fn new() -> LoadMeter {
        LoadMeter { sampled_at: Instant::now(), sent_bytes: 0, bytes_per_second: 0.0 }
    }

    /// Applies the current value of a byte counter, and returns its average rate.
    fn update_rate(&mut self, sent_bytes: u64) -> f64 {
        let elapsed = self.sampled_at.elapsed();
        if elapsed >= SAMPLE_INTERVAL {
            let seconds = elapsed.as_secs_f64();
            let rate = sent_bytes.saturating_sub(self.sent_bytes) as f64 / seconds;
            let weight = 1.0 - (-seconds / AVERAGING_SECONDS).exp();
            self.bytes_per_second += weight * (rate - self.bytes_per_second);
            (self.sampled_at, self.sent_bytes) = (Instant::now(), sent_bytes);
        }
        self.bytes_per_second
    }
}

/// Returns the rate of the upload limiter, which is at most that of the link.
fn get_upload_rate(shared: &Shared) -> u64 {
    shared.upload_limiter.as_ref().map_or(u64::MAX, |limiter| limiter.get_bytes_per_second() as u64)
}

/// Returns this peer's offer as a relay that has `other_client_count` clients.
pub(super) fn create_offer(shared: &Shared, other_client_count: u32) -> RelayOffer {
    let uplink_bytes_per_second = get_upload_rate(shared).min(MAX_UPLINK_BYTES_PER_SECOND);
    let is_withdrawn = shared.nat.is_relay_withdrawn.load(Ordering::Relaxed);
    // That is worse than any other offer, but a client without another relay stays.
    let other_client_count = if is_withdrawn { u32::MAX } else { other_client_count };
    let uptime_seconds = shared.started_at.elapsed().as_secs();
    let is_unmeasured =
        shared.upload_limiter.is_some() && shared.uplink.get_bytes_per_second().is_none();
    RelayOffer {
        uplink_bytes_per_second,
        other_client_count,
        uptime_seconds,
        is_unmeasured: Added(Some(is_unmeasured)),
    }
}

/// Returns the bytes per second that a new flow through this peer can expect.
pub(super) fn measure_free_rate(shared: &Shared) -> u32 {
    if shared.nat.is_relay_withdrawn.load(Ordering::Relaxed) {
        return 0;
    }
    let counters = shared.sent_bytes.iter().chain([&shared.nat.forwarded_bytes]);
    let sent_bytes = counters.map(|counter| counter.load(Ordering::Relaxed)).sum();
    let used_rate = shared.nat.load_meter.lock().update_rate(sent_bytes) as u64;
    let rate = get_upload_rate(shared);
    let free_rate = rate.saturating_sub(used_rate).max(rate / FAIR_SHARE_DIVISOR);
    free_rate.min(MAX_UPLINK_BYTES_PER_SECOND) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the client count of each relay once no client has a better offer.
    fn distribute_clients<const N: usize>(uplinks_mbit: [u64; N], client_count: u32) -> [u32; N] {
        let mut counts = [0; N];
        counts[0] = client_count;
        loop {
            let create_offer = |index: usize, other_client_count| RelayOffer {
                uplink_bytes_per_second: uplinks_mbit[index] * 125_000,
                other_client_count,
                uptime_seconds: 3600,
                is_unmeasured: Added::default(),
            };
            let mut moves = (0..N).flat_map(|old| (0..N).map(move |new| (old, new)));
            let Some((old, new)) = moves.find(|&(old, new)| {
                counts[old] > 0
                    && create_offer(new, counts[new])
                        .is_better_than(create_offer(old, counts[old] - 1))
            }) else {
                return counts;
            };
            counts[old] -= 1;
            counts[new] += 1;
        }
    }

    #[test]
    fn relay_attracts_clients_only_after_it_has_run_for_a_while() {
        let create_offer = |other_client_count, uptime_seconds| RelayOffer {
            uplink_bytes_per_second: 2_500_000,
            other_client_count,
            uptime_seconds,
            is_unmeasured: Added::default(),
        };
        assert!(!create_offer(0, 10).is_better_than(create_offer(3, 3600)));
        assert!(create_offer(3, 3600).is_better_than(create_offer(0, 10)));
        assert!(create_offer(0, 60).is_better_than(create_offer(3, 3600)));
    }

    #[test]
    fn slow_relay_has_clients_only_if_the_fast_ones_have_many() {
        assert_eq!(distribute_clients([5, 20, 20], 20)[0], 0);
        assert_eq!(distribute_clients([20, 5], 19), [19, 0]);
        assert_eq!(distribute_clients([20, 5], 60), [58, 2]);
        assert_eq!(distribute_clients([5, 5], 6), [3, 3]);
    }
}
