//! Decides how many of its sources a read asks, when it needs only some of them.
//!
//! A read first asks as many sources as it requires, and its spares. It replaces one that fails at
//! once. Those that are still silent after the delay are each backed up by one more source, and
//! after a second delay every source is asked. Once half of the required sources have answered, the
//! delay shrinks to the time that they took.
//!
//! Every time is a reading of one monotonic clock.

use std::time::Duration;

/// The limits of a [`Hedge`].
#[derive(Clone, Copy, Debug)]
pub struct HedgePolicy {
    /// The sources that are asked at the start, beyond the required ones.
    pub spare_count: usize,
    /// The shortest delay.
    pub min_delay: Duration,
    /// The delay before half of the sources have answered, and after a timeout.
    pub max_delay: Duration,
}

/// The hedging of one read.
#[derive(Debug)]
pub struct Hedge {
    policy: HedgePolicy,
    start: Duration,
    /// The answers that lack until half of the required ones have arrived.
    answers_until_median: usize,
    spare_count: usize,
    has_timed_out: bool,
    delay: Duration,
}

impl Hedge {
    /// Starts a read that requires `required_count` sources.
    pub fn new(policy: HedgePolicy, required_count: usize, now: Duration) -> Hedge {
        Hedge {
            policy,
            start: now,
            answers_until_median: required_count.div_ceil(2),
            spare_count: policy.spare_count,
            has_timed_out: false,
            delay: policy.max_delay,
        }
    }

    /// Records the first answer of a source.
    pub fn handle_answer(&mut self, now: Duration) {
        if self.answers_until_median == 1 {
            let HedgePolicy { min_delay, max_delay, .. } = self.policy;
            self.delay = now.saturating_sub(self.start).max(min_delay).min(max_delay);
        }
        self.answers_until_median = self.answers_until_median.saturating_sub(1);
    }

    /// Records that `silent_count` sources have sent nothing for [`Hedge::get_delay`].
    pub fn handle_timeout(&mut self, silent_count: usize) {
        self.spare_count =
            if self.has_timed_out { usize::MAX } else { self.spare_count + silent_count };
        self.has_timed_out = true;
        self.delay = self.policy.max_delay;
    }

    /// Returns true if one more source should be asked, when `required_count` are required and
    /// `usable_count` have been asked and have not failed.
    pub fn is_request_due(&self, required_count: usize, usable_count: usize) -> bool {
        usable_count < required_count.saturating_add(self.spare_count)
    }

    /// Returns the time without any received data after which the read times out.
    pub fn get_delay(&self) -> Duration {
        self.delay
    }
}
