//! Measures the downlink, which may be slower than the download limit, and divides it among senders.
//!
//! The holders of a read answer at once, and together exceed most downlinks. Their bytes then arrive
//! at the link's rate, so the estimate is the highest recent arrival rate. Their credit together
//! covers one round trip and a short queue at that rate. Credit is renewed as bytes arrive, so an
//! estimate that is wrong by a third neither idles the link nor overflows a buffer of 100 ms.
//! See `journal/transport-downlink.md`.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The first estimate: 25 Mbit/s. One that is too low costs the first read a round trip, and one
/// that is too high costs it most of its packets.
const INITIAL_BYTES_PER_SECOND: f64 = 3_125_000.0;
/// The queue that the credit of all senders allows in the router.
const QUEUE_DELAY: Duration = Duration::from_millis(45);
/// A sample covers at least these bytes and this time.
const SAMPLE_BYTES: usize = 48 << 10;
const SAMPLE_TIME: Duration = Duration::from_millis(4);
/// An arrival after a longer pause starts a new sample.
const MAX_PAUSE: Duration = Duration::from_millis(30);
/// A shorter pause of a busy link may be a stall of this process, after which its backlog is no sample.
const MAX_STALL: Duration = Duration::from_millis(300);
/// A rate counts if this many consecutive samples reach it. A retransmission, or a pause of the
/// process, releases a burst that inflates one or two.
const SAMPLE_COUNT: usize = 3;
/// What a sample leaves of the estimate, while at least `MIN_SENDER_COUNT` connections are sending.
/// Fewer may be limited by their own uplinks.
const DECAY: f64 = 0.97;
const MIN_SENDER_COUNT: usize = 5;
/// The estimate is at most this multiple of the median of so many samples. An overflow is followed by
/// the bursts of many retransmissions, which would raise the estimate and cause the next overflow.
const MAX_MEDIAN_FACTOR: f64 = 1.15;
const HISTORY_COUNT: usize = 64;
/// A low estimate doubles after so many bytes of long responses without a rate. They would keep a slow link busy, so the
/// pauses between them come from the pacing at that estimate.
const MAX_UNMEASURED_BYTES: usize = 8 * SAMPLE_BYTES;

/// The estimator, with no clock. Rates are in bytes per second.
struct ArrivalMeter {
    limit: f64,
    estimate: f64,
    samples: [f64; SAMPLE_COUNT],
    /// The latest samples with `MIN_SENDER_COUNT` senders, or above `max_estimate`.
    history: VecDeque<f64>,
    max_estimate: f64,
    sample_started_at: Instant,
    sample_bytes: usize,
    last_arrival_at: Instant,
    /// The next bytes that may have waited in the sockets.
    backlog_bytes: usize,
    /// The bytes of long responses since the last rate.
    unmeasured_bytes: usize,
    has_arrivals: bool,
}

impl ArrivalMeter {
    fn new(limit: f64, now: Instant) -> ArrivalMeter {
        ArrivalMeter {
            limit,
            estimate: limit.min(INITIAL_BYTES_PER_SECOND),
            samples: [0.0; SAMPLE_COUNT],
            history: VecDeque::new(),
            max_estimate: limit,
            sample_started_at: now,
            sample_bytes: 0,
            last_arrival_at: now,
            backlog_bytes: 0,
            unmeasured_bytes: 0,
            has_arrivals: false,
        }
    }

    fn record_arrival(&mut self, byte_count: usize, sender_count: usize, now: Instant) {
        self.has_arrivals = true;
        if sender_count > 0 {
            self.record_unmeasured_bytes(byte_count);
        }
        let pause = now - std::mem::replace(&mut self.last_arrival_at, now);
        if pause > MAX_PAUSE {
            let was_busy = pause < MAX_STALL && self.samples[0] > self.estimate / 2.0;
            let backlog_bytes = if was_busy { self.estimate * pause.as_secs_f64() } else { 0.0 };
            (self.samples, self.backlog_bytes) = ([0.0; SAMPLE_COUNT], backlog_bytes as usize);
        }
        if pause > MAX_PAUSE || self.backlog_bytes > 0 {
            self.backlog_bytes = self.backlog_bytes.saturating_sub(byte_count);
            (self.sample_started_at, self.sample_bytes) = (now, 0);
            return;
        }
        self.sample_bytes += byte_count;
        let elapsed = now - self.sample_started_at;
        if self.sample_bytes < SAMPLE_BYTES || elapsed < SAMPLE_TIME {
            return;
        }
        self.samples.rotate_right(1);
        self.samples[0] = self.sample_bytes as f64 / elapsed.as_secs_f64();
        (self.sample_started_at, self.sample_bytes) = (now, 0);
        let rate = self.samples.into_iter().fold(self.limit, f64::min);
        if rate > 0.0 {
            self.unmeasured_bytes = 0;
        }
        let decay = if sender_count >= MIN_SENDER_COUNT && rate > 0.0 { DECAY } else { 1.0 };
        if sender_count >= MIN_SENDER_COUNT || rate > self.max_estimate {
            self.record_history(self.samples[0]);
        }
        self.estimate = rate.max(decay * self.estimate).min(self.max_estimate);
        tracing::trace!(self.estimate, rate, sender_count, "sampled the downlink");
    }

    fn record_unmeasured_bytes(&mut self, byte_count: usize) {
        self.unmeasured_bytes = self.unmeasured_bytes.saturating_add(byte_count);
        let initial_estimate = self.limit.min(INITIAL_BYTES_PER_SECOND);
        if self.unmeasured_bytes >= MAX_UNMEASURED_BYTES && self.estimate < initial_estimate {
            self.estimate = initial_estimate.min(2.0 * self.estimate);
            (self.unmeasured_bytes, self.max_estimate) = (0, self.limit);
            self.history.clear();
        }
    }

    fn record_history(&mut self, rate: f64) {
        if self.history.len() == HISTORY_COUNT {
            self.history.pop_front();
        }
        self.history.push_back(rate);
        if self.history.len() >= HISTORY_COUNT / 2 {
            let mut rates = Vec::from(self.history.clone());
            let (_, median, _) =
                rates.select_nth_unstable_by(self.history.len() / 2, f64::total_cmp);
            self.max_estimate = *median * MAX_MEDIAN_FACTOR;
        }
    }
}

pub(crate) struct Downlink {
    meter: Mutex<ArrivalMeter>,
    sender_count: AtomicUsize,
}

/// Counts one connection among the senders of long foreground messages, until it is dropped.
pub(crate) struct SenderGuard(Arc<Downlink>);

impl Drop for SenderGuard {
    fn drop(&mut self) {
        self.0.sender_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Downlink {
    pub fn new(limit_bytes_per_second: u64) -> Arc<Downlink> {
        let meter = Mutex::new(ArrivalMeter::new(limit_bytes_per_second as f64, Instant::now()));
        Arc::new(Downlink { meter, sender_count: AtomicUsize::new(0) })
    }

    /// Returns the estimate, which is at most the limit.
    pub fn get_bytes_per_second(&self) -> f64 {
        self.meter.lock().estimate
    }

    /// Returns the estimate, unless all traffic has stayed within this machine.
    pub fn find_bytes_per_second(&self) -> Option<u64> {
        let meter = self.meter.lock();
        meter.has_arrivals.then_some(meter.estimate as u64)
    }

    /// Records bytes that have crossed the link. Only responses lower the estimate: the senders of long
    /// requests divide their uplinks among many peers.
    pub fn record_arrival(&self, byte_count: usize, is_response: bool) {
        let sender_count = if is_response { self.sender_count.load(Ordering::Relaxed) } else { 0 };
        self.meter.lock().record_arrival(byte_count, sender_count, Instant::now());
    }

    pub fn add_sender(self: &Arc<Self>) -> SenderGuard {
        self.sender_count.fetch_add(1, Ordering::Relaxed);
        SenderGuard(self.clone())
    }

    /// Returns the bytes that one sender at a distance of `round_trip` may have in flight.
    pub fn compute_share_bytes(&self, round_trip: Duration) -> usize {
        let total_bytes = self.get_bytes_per_second() * (round_trip + QUEUE_DELAY).as_secs_f64();
        total_bytes as usize / self.sender_count.load(Ordering::Relaxed).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: f64 = 12_500_000.0;

    /// Receives `byte_count` at `rate` after a pause. Returns the estimate in Mbit/s.
    fn receive_burst(
        meter: &mut ArrivalMeter,
        byte_count: usize,
        rate: f64,
        senders: usize,
    ) -> u64 {
        let mut now = meter.last_arrival_at + Duration::from_secs(1);
        for _ in 0..byte_count / 1250 {
            now += Duration::from_secs_f64(1250.0 / rate);
            meter.record_arrival(1250, senders, now);
        }
        (meter.estimate / 125_000.0).round() as u64
    }

    #[test]
    fn estimate_rises_within_a_first_flight_and_falls_only_with_many_senders() {
        let meter = &mut ArrivalMeter::new(LIMIT, Instant::now());
        assert_eq!(receive_burst(meter, 300_000, 3.0 * LIMIT, 11), 25, "too short to count");
        assert_eq!(receive_burst(meter, 300_000, LIMIT, 11), 100);
        assert_eq!(receive_burst(meter, 2_000_000, 3.0 * LIMIT, 11), 100);
        assert_eq!(receive_burst(meter, 4_000_000, LIMIT / 10.0, 2), 100);
        assert_eq!(receive_burst(meter, 4_000_000, LIMIT / 10.0, 11), 10);
    }

    #[test]
    fn burst_after_a_retransmission_does_not_raise_the_estimate() {
        let meter = &mut ArrivalMeter::new(LIMIT, Instant::now());
        let mut now = meter.last_arrival_at;
        for index in 0..2000 {
            now += Duration::from_micros(400);
            meter.record_arrival(if index % 500 == 250 { 400_000 } else { 1250 }, 11, now);
            assert!(meter.estimate < 1.01 * INITIAL_BYTES_PER_SECOND, "{}", meter.estimate);
        }
    }

    #[test]
    fn backlog_after_a_stall_of_the_process_does_not_raise_the_estimate() {
        let meter = &mut ArrivalMeter::new(LIMIT, Instant::now());
        receive_burst(meter, 500_000, INITIAL_BYTES_PER_SECOND, 11);
        let mut now = meter.last_arrival_at + Duration::from_millis(100);
        for _ in 0..250 {
            now += Duration::from_micros(100);
            meter.record_arrival(1250, 11, now);
        }
        assert!(meter.estimate < 1.01 * INITIAL_BYTES_PER_SECOND, "{}", meter.estimate);
    }

    #[test]
    fn bursts_raise_the_estimate_of_a_known_link_only_if_they_last() {
        let meter = &mut ArrivalMeter::new(LIMIT, Instant::now());
        receive_burst(meter, 2_000_000, INITIAL_BYTES_PER_SECOND, 11);
        assert_eq!(receive_burst(meter, 600_000, LIMIT, 11), 29);
        assert_eq!(receive_burst(meter, 2_000_000, LIMIT, 1), 100);
    }

    #[test]
    fn estimate_recovers_although_its_pacing_leaves_pauses_between_all_responses() {
        for slow_rate in [125_000.0, 250_000.0, 375_000.0] {
            let meter = &mut ArrivalMeter::new(LIMIT, Instant::now());
            receive_burst(meter, 20_000_000, slow_rate, 11);
            assert!(meter.estimate < 1.2 * slow_rate, "{}", meter.estimate);
            for _ in 0..120 {
                let mut now = meter.last_arrival_at;
                let transfer_time = Duration::from_secs_f64(25_000.0 / LIMIT);
                now += Duration::from_secs_f64(25_000.0 / (1.33 * meter.estimate))
                    .saturating_sub(transfer_time);
                for _ in 0..20 {
                    now += transfer_time / 20;
                    meter.record_arrival(1250, 1, now);
                }
            }
            assert!(meter.estimate >= INITIAL_BYTES_PER_SECOND, "{slow_rate}: {}", meter.estimate);
        }
    }

    #[tokio::test]
    async fn senders_share_one_round_trip_and_a_queue() {
        let downlink = Downlink::new(LIMIT as u64);
        let senders = [(); 5].map(|()| downlink.add_sender());
        assert_eq!(downlink.compute_share_bytes(Duration::from_millis(80)), 78_125);
        drop(senders);
        assert_eq!(downlink.compute_share_bytes(Duration::from_millis(80)), 390_625);
    }
}
