//! Learns the rate of one direction of this peer's link, which may be far below its limit.
//!
//! The rate starts at the limit. Only an *overflow*, which is heavy loss, lowers it, and never below
//! what the link has recently delivered. So random loss and a slow link at the other end leave it
//! alone. It stays a little above the highest delivered rate, and so rises again by itself.

use std::time::Duration;

use tokio::time::Instant;

/// The first rate of a peer without a limit: 20 Mbit/s.
const DEFAULT_BYTES_PER_SECOND: f64 = 2_500_000.0;
/// No overflow lowers the rate below 1 Mbit/s.
const MIN_BYTES_PER_SECOND: f64 = 125_000.0;
/// The rate over the highest delivered rate.
const GAIN: f64 = 1.15;
/// What an overflow leaves of the highest delivered rate, so that the rate follows a link that slows.
const PEAK_DECAY: f64 = 0.95;
/// The evidence of one overflow arrives within this time.
const OVERFLOW_PERIOD: Duration = Duration::from_secs(1);
/// The lost bytes of an overflow of the uplink, and their lowest fraction of the delivered ones.
const MIN_LOST_BYTES: usize = 12 << 10;
const LOSS_DIVISOR: usize = 20;
/// The senders that report an overflow of the downlink. Fewer may have overflowed their own links.
const MIN_REPORT_COUNT: usize = 3;
/// The most by which one overflow divides the rate. Loss may be at the other end; reports are surer.
const MAX_LOSS_DIVISOR: f64 = 2.0;
const MAX_REPORT_DIVISOR: f64 = 4.0;
/// After this time without an overflow, the rate returns to its first value.
const MEMORY: Duration = Duration::from_secs(3600);

/// What has happened in the current [`OVERFLOW_PERIOD`].
struct Evidence {
    started_at: Instant,
    lost_bytes: usize,
    delivered_bytes: usize,
    reporters: Vec<u64>,
}

/// The estimator, with no clock. Rates are in bytes per second.
pub(super) struct Estimate {
    limit: Option<f64>,
    rate: f64,
    peak_rate: f64,
    /// True while the peer sends below the rate on purpose, and so cannot deliver the peak again.
    pub is_capped: bool,
    evidence: Option<Evidence>,
    overflowed_at: Option<Instant>,
}

impl Estimate {
    pub fn new(limit: Option<f64>) -> Estimate {
        Estimate {
            limit,
            rate: limit.unwrap_or(DEFAULT_BYTES_PER_SECOND),
            peak_rate: 0.0,
            is_capped: false,
            evidence: None,
            overflowed_at: None,
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    /// Returns the highest delivered rate, and at least the lowest rate of a link.
    pub fn get_peak_rate(&self) -> f64 {
        self.peak_rate.clamp(MIN_BYTES_PER_SECOND.min(self.rate), self.rate)
    }

    pub fn has_overflowed(&self) -> bool {
        self.overflowed_at.is_some()
    }

    /// Records delivered bytes, and the sample of the delivered rate that they have ended.
    pub fn record_delivery(&mut self, byte_count: usize, sample: Option<f64>, now: Instant) {
        self.evidence.iter_mut().for_each(|evidence| evidence.delivered_bytes += byte_count);
        let rate = sample.unwrap_or(0.0);
        self.peak_rate = self.peak_rate.max(rate);
        self.rate = self.rate.max(GAIN * rate);
        if self.overflowed_at.take_if(|time| now - *time > MEMORY).is_some() {
            self.rate = self.limit.unwrap_or(self.rate.max(DEFAULT_BYTES_PER_SECOND));
        }
        self.rate = self.rate.min(self.limit.unwrap_or(f64::INFINITY));
    }

    fn get_evidence(&mut self, now: Instant) -> &mut Evidence {
        self.evidence.take_if(|evidence| now - evidence.started_at > OVERFLOW_PERIOD);
        self.evidence.get_or_insert(Evidence {
            started_at: now,
            lost_bytes: 0,
            delivered_bytes: 0,
            reporters: Vec::new(),
        })
    }

    pub fn record_loss(&mut self, byte_count: usize, now: Instant) {
        let evidence = self.get_evidence(now);
        evidence.lost_bytes += byte_count;
        if evidence.lost_bytes >= MIN_LOST_BYTES.max(evidence.delivered_bytes / LOSS_DIVISOR) {
            self.handle_overflow(MAX_LOSS_DIVISOR, now);
        }
    }

    pub fn record_overflow_report(&mut self, reporter: u64, now: Instant) {
        let reporters = &mut self.get_evidence(now).reporters;
        if reporters.len() < MIN_REPORT_COUNT && !reporters.contains(&reporter) {
            reporters.push(reporter);
        }
        if reporters.len() == MIN_REPORT_COUNT {
            self.handle_overflow(MAX_REPORT_DIVISOR, now);
        }
    }

    fn handle_overflow(&mut self, max_divisor: f64, now: Instant) {
        if self.overflowed_at.is_some_and(|time| now - time < OVERFLOW_PERIOD) {
            return;
        }
        let lowest_rate = (self.rate / max_divisor).max(MIN_BYTES_PER_SECOND);
        self.rate = self.rate.min((GAIN * self.peak_rate).max(lowest_rate));
        tracing::debug!(limit = self.limit, "overflow: the link's rate is {:.0} B/s", self.rate);
        if !self.is_capped {
            self.peak_rate *= PEAK_DECAY;
        }
        self.overflowed_at = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: f64 = 2_500_000.0;

    /// Delivers 200 KB at `rate` after a pause, and returns the time at the end.
    fn deliver_burst(estimate: &mut Estimate, rate: f64, mut now: Instant) -> Instant {
        now += 2 * OVERFLOW_PERIOD;
        for _ in 0..200 {
            now += Duration::from_secs_f64(1000.0 / rate);
            estimate.record_delivery(1000, Some(rate), now);
        }
        now
    }

    #[test]
    fn overflows_lower_the_rate_to_that_of_a_slow_link_and_a_faster_link_restores_it() {
        let mut now = Instant::now();
        let estimate = &mut Estimate::new(Some(LIMIT));
        let rates = [0; 3].map(|_| {
            now = deliver_burst(estimate, 500_000.0, now);
            estimate.record_loss(100_000, now);
            estimate.record_loss(100_000, now);
            estimate.rate.round()
        });
        assert_eq!(rates, [1_250_000.0, 625_000.0, 575_000.0]);
        for _ in 0..11 {
            now = deliver_burst(estimate, estimate.rate, now);
        }
        assert_eq!(estimate.rate, LIMIT);
    }

    #[test]
    fn random_loss_and_one_slow_receiver_leave_the_rate() {
        let estimate = &mut Estimate::new(Some(LIMIT));
        let mut now = deliver_burst(estimate, 500_000.0, Instant::now());
        (0..5).for_each(|_| estimate.record_loss(1200, now));
        assert_eq!(estimate.rate, LIMIT);
        now = deliver_burst(estimate, LIMIT, now);
        now = deliver_burst(estimate, 250_000.0, now);
        estimate.record_loss(100_000, now);
        assert_eq!(estimate.rate, LIMIT);
    }

    #[test]
    fn only_reports_of_several_senders_lower_the_rate_until_it_is_forgotten() {
        let estimate = &mut Estimate::new(Some(LIMIT));
        let now = deliver_burst(estimate, 1_000_000.0, Instant::now());
        [1, 2, 1, 2].into_iter().for_each(|sender| estimate.record_overflow_report(sender, now));
        assert_eq!(estimate.rate, LIMIT);
        estimate.record_overflow_report(3, now);
        assert_eq!(estimate.rate.round(), 1_150_000.0);
        deliver_burst(estimate, 1_000_000.0, now + MEMORY);
        assert_eq!(estimate.rate, LIMIT);
    }
}
