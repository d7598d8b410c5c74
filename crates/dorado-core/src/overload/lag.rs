//! Detects a holder whose CPU is overloaded, by how late its timers fire.
//!
//! Its requests then wait in socket buffers and in the runtime's queue, where nothing counts them. A
//! pause of the process makes one timer late, so only several in a row start the refusals.

use std::time::Duration;

use super::{Priority, SHEDDING_DURATION};

/// The lag at which every refusable request is refused. A put waits for it about six times.
const MAX_LAG: Duration = Duration::from_millis(200);
/// The consecutive samples above [`MAX_LAG`] that start the refusals.
const LATE_SAMPLE_COUNT: u32 = 3;
/// The time between two samples, normally and while the lag is high.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const SHORT_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// The lag of one process. It is sampled only while requests arrive.
#[derive(Debug, Default)]
pub struct LagMeter {
    /// When the timer of the running sample is due.
    deadline: Option<Duration>,
    has_request: bool,
    mean_lag: Duration,
    late_sample_count: u32,
    shedding_end: Duration,
}

impl LagMeter {
    /// Records a request. Returns a deadline if the caller must start a timer for it.
    pub fn handle_request(&mut self, now: Duration) -> Option<Duration> {
        self.has_request = true;
        self.deadline.is_none().then(|| *self.deadline.insert(now + SAMPLE_INTERVAL))
    }

    /// Records that the timer has fired. Returns its next deadline, unless the sampling ends.
    pub fn handle_timer(&mut self, now: Duration) -> Option<Duration> {
        let lag = now.saturating_sub(self.deadline.take()?);
        self.late_sample_count = if lag > MAX_LAG { self.late_sample_count + 1 } else { 0 };
        self.mean_lag = (self.mean_lag + lag.min(2 * MAX_LAG)) / 2;
        if self.late_sample_count >= LATE_SAMPLE_COUNT {
            self.shedding_end = now + SHEDDING_DURATION;
        }
        self.deadline = match lag > MAX_LAG || now < self.shedding_end {
            true => Some(now + SHORT_SAMPLE_INTERVAL),
            false => std::mem::take(&mut self.has_request).then_some(now + SAMPLE_INTERVAL),
        };
        self.deadline
    }

    /// Returns false if a request with `priority` is refused.
    pub fn admit_request(&mut self, priority: Priority, now: Duration) -> bool {
        // An overdue timer cannot have ended the refusals.
        let sample_time = self.deadline.map_or(now, |deadline| deadline.min(now));
        if !priority.is_refusable() || sample_time >= self.shedding_end {
            return true;
        }
        let lag = self.mean_lag.max(now - sample_time);
        let is_admitted =
            priority.is_admitted(lag.as_micros() as usize, MAX_LAG.as_micros() as usize);
        if !is_admitted {
            self.shedding_end = now + SHEDDING_DURATION;
        }
        is_admitted
    }
}
