//! Tells whether a reader waits for its own downlink, or for its sources.

use std::{collections::VecDeque, time::Duration};

/// The time over which the rate is averaged.
const RATE_WINDOW: Duration = Duration::from_millis(100);
/// The shortest time between two samples, which bounds their number.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// The time in which the highest rate decays to half, so that a link may become slower.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(60);
/// The fraction of the highest rate from which the downlink is busy.
const BUSY_FRACTION: f64 = 0.5;

/// The recent rate of a peer's downlink, and its highest.
#[derive(Debug, Default)]
pub struct DownlinkMeter {
    /// Times and received bytes, oldest first.
    samples: VecDeque<(Duration, u64)>,
    rate: f64,
    peak_rate: f64,
    is_busy: bool,
}

impl DownlinkMeter {
    /// Records the total `received_bytes` at `now`. Returns true if the rate is near its highest.
    pub fn record_sample(&mut self, now: Duration, received_bytes: u64) -> bool {
        let elapsed = self.samples.back().map_or(RATE_WINDOW, |(time, _)| now - *time);
        if elapsed < MIN_SAMPLE_INTERVAL {
            return self.is_busy;
        }
        self.samples.push_back((now, received_bytes));
        while self.samples.get(1).is_some_and(|(time, _)| *time + RATE_WINDOW <= now) {
            self.samples.pop_front();
        }
        let (start, start_bytes) = self.samples[0];
        let rate = received_bytes.saturating_sub(start_bytes) as f64
            / (now - start).max(RATE_WINDOW).as_secs_f64();
        let decay = 0.5f64.powf(elapsed.div_duration_f64(PEAK_HALF_LIFE));
        self.rate = rate;
        self.peak_rate = rate.max(self.peak_rate * decay);
        self.is_busy = rate > self.peak_rate * BUSY_FRACTION;
        self.is_busy
    }

    /// Returns the recent rate at the last sample.
    pub fn get_bytes_per_second(&self) -> f64 {
        self.rate
    }
}
