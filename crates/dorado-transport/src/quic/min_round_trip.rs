//! The shortest recent round trip of a path. It expires, because a route can change to a longer one, and
//! the difference would then count as a queue for good.

use std::time::{Duration, Instant};

/// The minimum covers one to two of these. It exceeds the interval of keep-alives.
const PERIOD: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
pub(super) struct MinRoundTrip {
    period_started_at: Instant,
    current: Duration,
    previous: Duration,
}

impl MinRoundTrip {
    pub fn new(now: Instant, round_trip: Duration) -> MinRoundTrip {
        MinRoundTrip { period_started_at: now, current: round_trip, previous: round_trip }
    }

    pub fn record_sample(&mut self, now: Instant, round_trip: Duration) {
        if now - self.period_started_at >= PERIOD {
            *self = MinRoundTrip { previous: self.current, ..MinRoundTrip::new(now, round_trip) };
        }
        self.current = self.current.min(round_trip);
    }

    pub fn get_duration(self) -> Duration {
        self.current.min(self.previous)
    }
}
