//! Samples the rate that a link has delivered. A sample must not be too high, because the estimate
//! keeps the highest. Packets and acknowledgements may arrive in a burst after any delay.

use std::time::Duration;

use tokio::time::Instant;

/// A sample of the downlink covers at least this time and these bytes, unless it includes a pause.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(25);
const MIN_SAMPLE_BYTES: usize = 24 << 10;
const MAX_SAMPLE_TIME: Duration = Duration::from_millis(250);
/// What a router's shaper may pass faster than its rate.
const SHAPER_BURST_BYTES: usize = 16 << 10;
/// A burst on the uplink ends once it has been sent at less than this part of the link's rate, or at
/// this age. Light traffic before a burst would lower its samples.
const MIN_BURST_LOAD: f64 = 0.5;
const MAX_BURST_TIME: Duration = Duration::from_secs(1);

/// Samples the downlink from the times at which packets arrive.
pub(super) struct ArrivalSampler {
    started_at: Instant,
    byte_count: usize,
    previous_rate: f64,
}

impl ArrivalSampler {
    pub fn new(now: Instant) -> ArrivalSampler {
        ArrivalSampler { started_at: now, byte_count: 0, previous_rate: 0.0 }
    }

    /// Returns the lower of the last two samples in bytes per second, if `byte_count` ends one.
    pub fn record_arrival(&mut self, byte_count: usize, now: Instant) -> Option<f64> {
        self.byte_count += byte_count;
        let elapsed = now - self.started_at;
        let is_full = elapsed >= MIN_SAMPLE_TIME && self.byte_count >= MIN_SAMPLE_BYTES;
        (is_full || elapsed >= MAX_SAMPLE_TIME).then(|| {
            let rate = std::mem::take(&mut self.byte_count) as f64 / elapsed.as_secs_f64();
            self.started_at = now;
            rate.min(std::mem::replace(&mut self.previous_rate, rate))
        })
    }
}

/// Acknowledged packets, and the period in which they must have crossed the uplink.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Delivery {
    pub byte_count: usize,
    pub first_sent_at: Instant,
    /// The time of the acknowledgement, less the shortest round trip.
    pub crossed_by: Instant,
}

impl Delivery {
    pub fn merge(self, other: Delivery) -> Delivery {
        Delivery {
            byte_count: self.byte_count + other.byte_count,
            first_sent_at: self.first_sent_at.min(other.first_sent_at),
            crossed_by: self.crossed_by.max(other.crossed_by),
        }
    }
}

/// Samples the uplink from the current burst of all connections. Any delay only lowers a sample.
#[derive(Default)]
pub(super) struct BurstSampler(Option<Delivery>);

impl BurstSampler {
    /// Returns the rate of the burst so far, if it is long enough. Rates are in bytes per second.
    pub fn record_delivery(&mut self, delivery: Delivery, link_rate: f64) -> Option<f64> {
        self.0.take_if(|burst| {
            let age = delivery.first_sent_at - burst.first_sent_at;
            age > MAX_BURST_TIME
                || (burst.byte_count as f64) < MIN_BURST_LOAD * link_rate * age.as_secs_f64()
        });
        let burst = match self.0 {
            Some(burst) if delivery.first_sent_at < burst.first_sent_at => return None,
            earlier => *self.0.insert(earlier.map_or(delivery, |burst| burst.merge(delivery))),
        };
        let elapsed = burst.crossed_by - burst.first_sent_at;
        let byte_count = burst.byte_count.checked_sub(SHAPER_BURST_BYTES)?;
        (elapsed >= MIN_SAMPLE_TIME).then(|| byte_count as f64 / elapsed.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES_PER_SECOND: f64 = 1_000_000.0;

    /// Returns the time at which packet `index` of 1,000 bytes is seen. A stall delays 100 to 200.
    fn get_seen_time(start: Instant, index: u64) -> Instant {
        start + Duration::from_millis(if (100..200).contains(&index) { 200 } else { index })
    }

    #[test]
    fn stall_of_the_arrivals_raises_no_sample() {
        let start = Instant::now();
        let mut sampler = ArrivalSampler::new(start);
        let samples =
            (1..=400).filter_map(|index| sampler.record_arrival(1000, get_seen_time(start, index)));
        assert_eq!(samples.fold(0.0, f64::max).round(), BYTES_PER_SECOND);
    }

    #[test]
    fn stall_of_the_acknowledgements_raises_no_sample() {
        let (start, mut sampler) = (Instant::now(), BurstSampler::default());
        let samples = (1..=400).filter_map(|index| {
            let (sent_at, crossed_by) =
                (start + Duration::from_micros(index), get_seen_time(start, index));
            sampler.record_delivery(
                Delivery { byte_count: 1000, first_sent_at: sent_at, crossed_by },
                BYTES_PER_SECOND,
            )
        });
        assert!((0.95..=1.0).contains(&(samples.fold(0.0, f64::max) / BYTES_PER_SECOND)));
    }
}
