//! The recent round trips to other peers.

use std::{collections::VecDeque, time::Duration};

const SAMPLE_COUNT: usize = 32;
/// What is assumed until there is a sample.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(100);
/// From this median on, a handshake costs a scan more time than open links cost in upkeep.
const WIDE_AREA_ROUND_TRIP: Duration = Duration::from_millis(10);
/// A timeout allows for the round trip that one in this many samples exceeds.
const SLOW_SAMPLE_DIVISOR: usize = 8;
/// What a timeout allows for the handler and for the queue at an uplink.
const PROCESSING_ALLOWANCE: Duration = Duration::from_millis(40);

/// The durations of the last short calls on open connections.
#[derive(Debug, Default)]
pub struct RoundTrips {
    samples: VecDeque<Duration>,
    /// The median and a slow one of the samples.
    quantiles: Option<(Duration, Duration)>,
}

impl RoundTrips {
    /// Adds a sample.
    pub fn record_sample(&mut self, sample: Duration) {
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_unstable();
        let slow_index = sorted.len() - 1 - sorted.len() / SLOW_SAMPLE_DIVISOR;
        self.quantiles = Some((sorted[sorted.len() / 2], sorted[slow_index]));
    }

    /// Returns the median.
    pub fn get_median(&self) -> Duration {
        self.quantiles.map_or(DEFAULT_ROUND_TRIP, |(median, _)| median)
    }

    /// Returns true if most peers are known to be beyond a local network.
    pub fn is_wide_area(&self) -> bool {
        self.quantiles.is_some_and(|(median, _)| median >= WIDE_AREA_ROUND_TRIP)
    }

    /// Returns the time after which an exchange of `round_trip_count` round trips is overdue.
    pub fn get_timeout(&self, round_trip_count: u32) -> Duration {
        let slow = self.quantiles.map_or(DEFAULT_ROUND_TRIP, |(_, slow)| slow);
        slow * round_trip_count + PROCESSING_ALLOWANCE
    }
}
