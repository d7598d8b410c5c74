//! Measures how much of a relay's upload limit is in use.

use std::{sync::atomic::Ordering, time::Duration};

use tokio::time::Instant;

use crate::transport::Shared;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The time constant of the average. Single reads last less, and must not move connections.
const AVERAGING_SECONDS: f64 = 2.0;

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

/// Returns the recent upload of this peer in percent of its limit, or 0 if it has none.
pub(super) fn measure_load_percent(shared: &Shared) -> u8 {
    let Some(limit) = shared.options.upload_bytes_per_second else { return 0 };
    let counters = shared.sent_bytes.iter().chain([&shared.nat.forwarded_bytes]);
    let sent_bytes = counters.map(|counter| counter.load(Ordering::Relaxed)).sum();
    (100.0 * shared.nat.load_meter.lock().update_rate(sent_bytes) / limit as f64) as u8
}
