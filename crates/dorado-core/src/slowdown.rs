//! Measures how slow this peer and the others are, so that timeouts can follow.
//!
//! A peer that lacks CPU time sees every other peer as slow, and a holder with a slow disk answers late.
//! Neither is a failure. A fixed timeout would replace live holders, and their repair would slow down
//! the others too.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use crate::{PeerId, timing::Timing};

/// The timers whose lag is remembered. There is one for each round of gossip.
const LAG_SAMPLE_COUNT: usize = 12;
const MAX_SLOWDOWN: f64 = 20.0;
/// The slowdown at a contention of 1. It grows with the square, so one under 0.3 has no effect.
const FULL_CONTENTION_SLOWDOWN: f64 = 10.0;

/// The recent late answers of one peer.
struct LateAnswer {
    /// The longest latency, which decays with each further late answer.
    latency: Duration,
    time: Duration,
}

/// The lag of this peer's timers, and the late answers of other peers.
pub struct SlowdownMeter {
    timing: Arc<Timing>,
    lag_samples: VecDeque<Duration>,
    slowdown: f64,
    late_answers: BTreeMap<PeerId, LateAnswer>,
}

impl SlowdownMeter {
    /// Starts with a slowdown of 1.
    pub fn new(timing: Arc<Timing>) -> SlowdownMeter {
        let (lag_samples, late_answers) = Default::default();
        SlowdownMeter { timing, lag_samples, slowdown: 1.0, late_answers }
    }

    /// Records that a timer for `deadline` has fired at `now`, at this peer's
    /// [`contention`](crate::overload::ContentionMeter). Among many short time slices, a timer waits for only
    /// one, but a call for several at each end.
    pub fn handle_timer(&mut self, deadline: Duration, contention: f64, now: Duration) {
        let contention_lag = self
            .timing
            .max_ordinary_lag
            .mul_f64(FULL_CONTENTION_SLOWDOWN * contention * contention);
        self.lag_samples.truncate(LAG_SAMPLE_COUNT - 1);
        self.lag_samples.push_front(now.saturating_sub(deadline).max(contention_lag));
        let mut lags = Vec::from(self.lag_samples.clone());
        lags.sort_unstable();
        // A pause of the process, or a jump of its clock, makes only one timer late.
        let lag = lags.into_iter().nth_back(1).unwrap_or_default();
        self.slowdown = lag.div_duration_f64(self.timing.max_ordinary_lag).clamp(1.0, MAX_SLOWDOWN);
        self.late_answers.retain(|_, answer| now < answer.time + self.timing.late_answer_retention);
    }

    /// Returns the factor by which this peer's lag extends its timeouts. It is 1 without lag.
    pub fn get_slowdown(&self) -> f64 {
        self.slowdown
    }

    /// Records that `peer` has answered a poll of a range's holders late, after `latency`.
    pub fn handle_late_answer(&mut self, peer: PeerId, latency: Duration, now: Duration) {
        let previous_latency = self.get_latency(peer) * 7 / 8;
        let answer = LateAnswer { latency: latency.max(previous_latency), time: now };
        self.late_answers.insert(peer, answer);
    }

    /// Returns when `peer` last answered late, if that was recently.
    pub fn get_late_answer_time(&self, peer: PeerId) -> Option<Duration> {
        self.late_answers.get(&peer).map(|answer| answer.time)
    }

    /// Returns `timeout`, extended for this peer's lag and for the late answers of any of `peers`.
    pub fn extend_timeout(
        &self,
        timeout: Duration,
        peers: impl IntoIterator<Item = PeerId>,
    ) -> Duration {
        let latency = peers.into_iter().map(|peer| self.get_latency(peer)).max();
        let answer_timeout = (2 * latency.unwrap_or_default()).min(self.timing.maintenance_timeout);
        timeout.mul_f64(self.slowdown).max(answer_timeout)
    }

    fn get_latency(&self, peer: PeerId) -> Duration {
        self.late_answers.get(&peer).map_or(Duration::ZERO, |answer| answer.latency)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(3);

    fn create_meter() -> SlowdownMeter {
        SlowdownMeter::new(Arc::new(Timing::new(TIMEOUT)))
    }

    #[test]
    fn only_repeated_lag_extends_timeouts_and_only_while_it_lasts() {
        let mut meter = create_meter();
        meter.handle_timer(Duration::ZERO, 0.0, 100 * TIMEOUT);
        assert_eq!(meter.extend_timeout(TIMEOUT, []), TIMEOUT);
        meter.handle_timer(Duration::ZERO, 0.0, TIMEOUT / 2);
        assert_eq!(meter.extend_timeout(TIMEOUT, []), 10 * TIMEOUT);
        (0..LAG_SAMPLE_COUNT).for_each(|_| meter.handle_timer(TIMEOUT, 0.0, TIMEOUT));
        assert_eq!(meter.extend_timeout(TIMEOUT, []), TIMEOUT);
    }

    #[test]
    fn contention_extends_timeouts_although_the_timers_are_punctual() {
        let mut meter = create_meter();
        for (contention, expected_slowdown) in [(0.3, 1.0), (0.5, 2.5)] {
            (0..2).for_each(|_| meter.handle_timer(TIMEOUT, contention, TIMEOUT));
            assert_eq!(meter.get_slowdown(), expected_slowdown);
        }
    }

    #[test]
    fn late_answer_extends_only_the_timeouts_for_its_peer() {
        let (mut meter, [slow_peer, other_peer]) =
            (create_meter(), [1, 2].map(|b| PeerId([b; 16])));
        meter.handle_late_answer(slow_peer, 2 * TIMEOUT, TIMEOUT);
        assert_eq!(meter.extend_timeout(TIMEOUT, [other_peer, slow_peer]), 4 * TIMEOUT);
        assert_eq!(meter.extend_timeout(TIMEOUT, [other_peer]), TIMEOUT);
        let expiry_time = TIMEOUT + meter.timing.late_answer_retention;
        meter.handle_timer(expiry_time, 0.0, expiry_time);
        assert_eq!(meter.extend_timeout(TIMEOUT, [slow_peer]), TIMEOUT);
    }
}
