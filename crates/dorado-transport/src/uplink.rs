//! Measures an uplink that is slower than the upload limit, and lowers the limiter to it. The queue
//! then forms in the peer, where priorities apply, and not in the router.
//!
//! A probe sends padding for about 50 ms at twice the estimate, over many connections, so that none
//! needs more than a first congestion window. Empty calls on other connections mark its start and its
//! end. If the later ones take longer, a queue has grown, and the bytes between the two over the time
//! between their answers are the link's rate. Round trips cancel out. Padding that a socket holds back
//! can only raise the result. While the router's queue overflows, no probe works, and the estimate is
//! what the link carries. See `journal/uplink-measurement.md`.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use dorado_net::CallError;
use futures::future::try_join_all;
use rand::seq::SliceRandom;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    connection::Connection, limiter::RateLimiter, nat::send_padding, quic::LinkShare,
    transport::Shared,
};

const CHUNK_BYTES: usize = 4 << 10;
/// These fit in the first window of TCP and of QUIC.
const CHUNKS_PER_CONNECTION: usize = 3;
const PADDED_CONNECTION_COUNTS: std::ops::RangeInclusive<usize> = 5..=12;
const MARKER_COUNT: usize = 3;
/// Dropped padding counts as sent. If a train took as long as the router's buffer, a sample that is too
/// high would confirm itself.
const TRAIN_DURATION: Duration = Duration::from_millis(50);
/// The chunks before the first markers. At twice a shaper's rate, they use up a burst of 16 KB.
const LEADING_CHUNK_COUNT: usize = 8;
const MIN_CHUNK_COUNT: usize = 3;
/// A smaller growth of the delay may be jitter.
const MIN_QUEUE_SECONDS: f64 = 0.015;
/// A marker that is delayed by more has met a long queue, or was lost and sent again.
const MAX_MARKER_DELAY_SECONDS: f64 = 0.1;
/// A marker without an answer counts as answered after this.
const MARKER_TIMEOUT: Duration = Duration::from_secs(3);
/// No answers of other peers can throttle this one below 256 kbit/s.
const MIN_BYTES_PER_SECOND: f64 = 32_000.0;
/// The estimate is the median of the last samples.
const SAMPLE_COUNTS: std::ops::RangeInclusive<usize> = 3..=5;
/// A sample that differs from the estimate by this factor is soon followed by another.
const MAX_SAMPLE_RATIO: f64 = 1.3;
const SHORT_INTERVAL: Duration = Duration::from_secs(2);
/// The interval while the estimate rises. Each probe doubles the rate at most.
const RISING_INTERVAL: Duration = Duration::from_millis(200);
const LONG_INTERVAL: Duration = Duration::from_secs(300);
/// The long interval after the estimate has fallen. The cause may be brief, such as a busy CPU. It doubles with each use.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(8);
/// The fraction of the carried rate that the limiter takes after an overflow, so that the queue drains.
const DRAIN_FACTOR: f64 = 0.9;
/// Bounds the traffic of a peer whose samples never agree.
const MAX_SHORT_INTERVAL_COUNT: u32 = 8;

/// The last estimate, or 0.
#[derive(Default)]
pub(crate) struct Uplink(AtomicU64);

impl Uplink {
    /// Returns the lower of the link's rate and the upload limit, once it has been measured.
    pub fn get_bytes_per_second(&self) -> Option<u64> {
        Some(self.0.load(Ordering::Relaxed)).filter(|rate| *rate > 0)
    }

    pub fn set_bytes_per_second(&self, bytes_per_second: u64) {
        self.0.store(bytes_per_second, Ordering::Relaxed);
    }
}

/// What a probe has observed between two sets of markers.
#[derive(Clone, Copy, Debug)]
struct Train {
    /// All that the peer has sent, not only the padding.
    byte_count: u64,
    send_seconds: f64,
    answer_seconds: f64,
    /// True if the debt of the limiter has held the padding back. Handshakes are charged without waiting,
    /// so at a low estimate they alone can keep it in debt.
    is_held_by_debt: bool,
}

impl Train {
    fn get_queue_growth(self) -> f64 {
        self.answer_seconds - self.send_seconds
    }
}

/// Returns the part of a probe that shows the link's rate, if any does. `tail` omits the leading chunks
/// of `whole`. `last_delay_seconds` is what the last markers took longer than their shortest round trips.
///
/// A full buffer delays the markers of the tail equally, and a lost one is answered with its successor.
/// So a tail without growth shows a fast link only if its markers were not delayed.
fn select_train(whole: Train, tail: Train, last_delay_seconds: f64) -> Option<Train> {
    match tail.get_queue_growth() >= MIN_QUEUE_SECONDS
        || last_delay_seconds < MAX_MARKER_DELAY_SECONDS
    {
        true => Some(tail),
        false => (whole.get_queue_growth() >= MAX_MARKER_DELAY_SECONDS).then_some(whole),
    }
}

/// Derives the rate from the probes, with no clock and no I/O. Rates are in bytes per second.
struct Estimator {
    limit: f64,
    samples: VecDeque<f64>,
}

fn find_median(mut numbers: Vec<f64>) -> Option<f64> {
    numbers.sort_unstable_by(f64::total_cmp);
    numbers.get(numbers.len() / 2).copied()
}

impl Estimator {
    fn get_estimate(&self) -> Option<f64> {
        find_median(self.samples.clone().into())
            .filter(|_| SAMPLE_COUNTS.contains(&self.samples.len()))
    }

    /// Follows the last sample, so that a link which has become faster is found in few probes.
    fn get_probe_rate(&self) -> f64 {
        self.samples.back().map_or(self.limit, |sample| self.limit.min(2.0 * sample))
    }

    /// Returns true if the last sample is well above the estimate.
    fn is_rising(&self) -> bool {
        let pair = self.samples.back().zip(self.get_estimate());
        pair.is_some_and(|(sample, estimate)| *sample >= MAX_SAMPLE_RATIO * estimate)
    }

    /// Replaces the samples, because the router's queue has overflowed while the link carried `carried_rate`.
    fn record_overflow(&mut self, carried_rate: f64) {
        let rate = (DRAIN_FACTOR * carried_rate).min(self.get_estimate().unwrap_or(self.limit));
        self.samples =
            vec![rate.max(MIN_BYTES_PER_SECOND).min(self.limit); *SAMPLE_COUNTS.start()].into();
    }

    /// Adds the sample of `train`. Returns true if it confirms the estimate.
    fn record_train(&mut self, train: Train) -> bool {
        let probe_rate = self.get_probe_rate();
        let sample = if train.get_queue_growth() >= MIN_QUEUE_SECONDS {
            (train.byte_count as f64 / train.answer_seconds).max(MIN_BYTES_PER_SECOND)
        } else if train.is_held_by_debt
            || train.byte_count as f64 / train.send_seconds * MAX_SAMPLE_RATIO >= probe_rate
        {
            probe_rate
        } else {
            // A busy CPU has sent too slowly to test the link.
            return false;
        }
        .min(self.limit);
        if self.samples.len() == *SAMPLE_COUNTS.end() {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        self.get_estimate()
            .is_some_and(|estimate| estimate.max(sample) < MAX_SAMPLE_RATIO * estimate.min(sample))
    }
}

/// Chooses the time until each probe, with no clock.
struct ProbeSchedule {
    short_interval_count: u32,
    long_interval: Duration,
    is_rising: bool,
}

impl Default for ProbeSchedule {
    fn default() -> ProbeSchedule {
        ProbeSchedule { short_interval_count: 0, long_interval: LONG_INTERVAL, is_rising: false }
    }
}

impl ProbeSchedule {
    fn take_interval(&mut self) -> Duration {
        if std::mem::take(&mut self.is_rising) {
            RISING_INTERVAL
        } else if self.short_interval_count < MAX_SHORT_INTERVAL_COUNT {
            SHORT_INTERVAL
        } else {
            self.short_interval_count = 0;
            let next_interval = LONG_INTERVAL.min(2 * self.long_interval);
            std::mem::replace(&mut self.long_interval, next_interval)
        }
    }

    /// Passes the result of a probe to `estimator`.
    fn record_probe(&mut self, estimator: &mut Estimator, train: Option<Train>) {
        let earlier_samples = estimator.samples.clone();
        let earlier_estimate = estimator.get_estimate().unwrap_or(estimator.limit);
        let is_confirmed = train.is_some_and(|train| estimator.record_train(train));
        // The median follows within 3 samples, and they cannot double beyond the limit.
        self.is_rising = estimator.samples != earlier_samples && estimator.is_rising();
        self.short_interval_count = match is_confirmed {
            true => MAX_SHORT_INTERVAL_COUNT,
            false => self.short_interval_count + u32::from(!self.is_rising),
        };
        if estimator.get_estimate().is_some_and(|rate| MAX_SAMPLE_RATIO * rate < earlier_estimate) {
            self.long_interval = RECOVERY_INTERVAL;
        }
    }
}

/// One empty call on each marked connection.
struct Markers {
    sent_at: Instant,
    /// All that the peer had sent by then.
    sent_bytes: u64,
    answered_at: Vec<Instant>,
}

impl Markers {
    fn measure_train(&self, last: &Markers) -> Option<Train> {
        let pairs = self.answered_at.iter().zip(&last.answered_at);
        let intervals = pairs.map(|(first, last)| (*last - *first).as_secs_f64());
        Some(Train {
            byte_count: last.sent_bytes - self.sent_bytes,
            send_seconds: (last.sent_at - self.sent_at).as_secs_f64(),
            answer_seconds: find_median(intervals.collect())?,
            is_held_by_debt: false,
        })
    }
}

/// Makes an empty call. At a low rate, its wait for this peer's own limiter would look like a queue at the link.
pub(crate) fn send_marker(
    connection: &Arc<Connection>,
) -> impl Future<Output = Result<(), CallError>> + use<> {
    let call = send_padding(connection, 0);
    connection.expedite_control_messages();
    call
}

/// The connections of one probe.
struct Probe {
    marked: Vec<Arc<Connection>>,
    padded: Vec<Arc<Connection>>,
}

impl Probe {
    /// Returns `None` if there are too few connections, or if the peer is on a loopback network.
    fn select_connections(shared: &Shared) -> Option<Probe> {
        shared.nat.get_own_address().address.filter(|address| !address.ip().is_loopback())?;
        let mut connections = shared.pool.lock().list_established_connections();
        connections.shuffle(&mut rand::rng());
        // A path through NATs may be relayed, and would show the relay's queue.
        connections.sort_by_key(|connection| connection.is_traversal());
        let mut padded = connections.split_off(MARKER_COUNT.min(connections.len()));
        padded.truncate(*PADDED_CONNECTION_COUNTS.end());
        let is_usable = PADDED_CONNECTION_COUNTS.contains(&padded.len())
            && connections.iter().all(|connection| !connection.is_traversal());
        is_usable.then_some(Probe { marked: connections, padded })
    }

    /// Sends the markers at once. The task returns `None` if a connection fails.
    fn send_markers(&self, shared: &Shared) -> JoinHandle<Option<Markers>> {
        let counters = shared.sent_bytes.iter().chain([&shared.nat.forwarded_bytes]);
        let sent_bytes = counters.map(|counter| counter.load(Ordering::Relaxed)).sum();
        let calls = self.marked.iter().map(send_marker);
        let answers = try_join_all(calls.map(|call| async {
            timeout(MARKER_TIMEOUT, call).await.unwrap_or(Ok(())).map(|()| Instant::now())
        }));
        let sent_at = Instant::now();
        tokio::spawn(async move {
            Some(Markers { sent_at, sent_bytes, answered_at: answers.await.ok()? })
        })
    }

    /// Sends the train at `probe_rate`, which the limiter allows meanwhile.
    async fn run(&self, shared: &Shared, limiter: &RateLimiter, probe_rate: f64) -> Option<Train> {
        let chunk_count = (probe_rate * TRAIN_DURATION.as_secs_f64()) as usize / CHUNK_BYTES;
        let chunk_count = (LEADING_CHUNK_COUNT + chunk_count.max(MIN_CHUNK_COUNT))
            .min(CHUNKS_PER_CONNECTION * self.padded.len());
        let (usual_rate, start) = (limiter.get_bytes_per_second(), Instant::now());
        limiter.set_bytes_per_second(probe_rate.max(usual_rate));
        let is_held_by_debt =
            limiter.get_debt_bytes() > (CHUNKS_PER_CONNECTION * CHUNK_BYTES) as f64;
        let (initial_markers, mut first_markers) = (self.send_markers(shared), None);
        for (index, connection) in (1..=chunk_count).zip(self.padded.iter().cycle()) {
            drop(send_padding(connection, CHUNK_BYTES));
            let seconds = (index * CHUNK_BYTES) as f64 / probe_rate;
            sleep_until(start + Duration::from_secs_f64(seconds)).await;
            if index == LEADING_CHUNK_COUNT {
                first_markers = Some(self.send_markers(shared));
            }
        }
        let last_markers = self.send_markers(shared);
        limiter.set_bytes_per_second(usual_rate);
        let last = last_markers.await.ok()??;
        let delays = self.marked.iter().zip(&last.answered_at).map(|(connection, answered_at)| {
            let round_trip = connection.get_round_trip().unwrap_or_default();
            (*answered_at - last.sent_at).saturating_sub(round_trip).as_secs_f64()
        });
        let last_delay_seconds = find_median(delays.collect())?;
        let whole = initial_markers.await.ok()??.measure_train(&last)?;
        let tail = first_markers?.await.ok()??.measure_train(&last)?;
        select_train(whole, Train { is_held_by_debt, ..tail }, last_delay_seconds)
    }
}

/// Probes after `interval`, once there are enough connections.
async fn wait_and_probe(
    shared: &Shared,
    limiter: &RateLimiter,
    mut interval: Duration,
    probe_rate: f64,
) -> Option<Train> {
    loop {
        sleep(interval.mul_f64(rand::random_range(0.75..1.25))).await;
        match Probe::select_connections(shared) {
            Some(probe) => return probe.run(shared, limiter, probe_rate).await,
            None => interval = SHORT_INTERVAL,
        }
    }
}

/// Keeps [`Shared::uplink`] and the rate of the upload limiter current. It starts at the upload limit.
pub(crate) async fn run_uplink_probes(shared: Arc<Shared>, link_share: Arc<LinkShare>) {
    let (limiter, mut overflow_rate) = (&link_share.limiter, link_share.overflow_rate.subscribe());
    let limit = limiter.get_bytes_per_second();
    let mut estimator = Estimator { limit, samples: VecDeque::new() };
    let mut schedule = ProbeSchedule::default();
    loop {
        let interval = schedule.take_interval();
        tokio::select! {
            train = wait_and_probe(&shared, limiter, interval, estimator.get_probe_rate()) => {
                schedule.record_probe(&mut estimator, train);
                tracing::debug!(?train, samples = ?estimator.samples, "probed the uplink");
            }
            Ok(()) = overflow_rate.changed() => {
                let carried_rate = *overflow_rate.borrow_and_update();
                estimator.record_overflow(carried_rate);
                schedule = ProbeSchedule { long_interval: RECOVERY_INTERVAL, ..Default::default() };
                tracing::debug!(carried_rate, "the uplink's queue has overflowed");
            }
        }
        if let Some(estimate) = estimator.get_estimate() {
            shared.uplink.set_bytes_per_second(estimate as u64);
            limiter.set_bytes_per_second(estimate);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: f64 = 2_500_000.0;

    fn send_train(estimator: &Estimator, link_rate: f64) -> Train {
        let send_seconds = 80_000.0 / estimator.get_probe_rate();
        let answer_seconds = send_seconds.max(80_000.0 / link_rate);
        Train { byte_count: 80_000, send_seconds, answer_seconds, is_held_by_debt: false }
    }

    /// Probes a link of `link_rate`, and returns true if that confirms the estimate.
    fn probe_link(estimator: &mut Estimator, link_rate: f64) -> bool {
        estimator.record_train(send_train(estimator, link_rate))
    }

    #[test]
    fn estimate_recovers_soon_from_a_slow_start_and_is_then_probed_rarely() {
        let estimator = &mut Estimator { limit: LIMIT, samples: VecDeque::new() };
        let (mut schedule, mut time) = (ProbeSchedule::default(), Duration::ZERO);
        let mut probes = Vec::new();
        while time.as_secs() < 1200 {
            time += schedule.take_interval();
            let train = send_train(estimator, if time.as_secs() < 10 { 40_000.0 } else { LIMIT });
            schedule.record_probe(estimator, Some(train));
            probes.push((time.as_secs(), estimator.get_estimate()));
        }
        let recovery = probes.iter().find(|(_, estimate)| *estimate == Some(LIMIT)).unwrap();
        assert!(recovery.0 < 20 && probes.len() < 25, "{probes:?}");
    }

    fn settle_estimate(estimator: &mut Estimator, link_rate: f64) -> Option<u64> {
        assert!((0..MAX_SHORT_INTERVAL_COUNT).any(|_| probe_link(estimator, link_rate)));
        estimator.get_estimate().map(|estimate| estimate.round() as u64)
    }

    #[test]
    fn estimate_follows_the_link_in_both_directions_up_to_the_limit() {
        let estimator = &mut Estimator { limit: LIMIT, samples: VecDeque::new() };
        for (link_rate, expected) in
            [(625_000.0, 625_000), (1e8, 2_500_000), (125_000.0, 125_000), (1.0, 32_000)]
        {
            assert_eq!(settle_estimate(estimator, link_rate), Some(expected));
        }
    }

    #[test]
    fn overflow_of_a_buffer_of_100_ms_does_not_confirm_a_high_estimate() {
        let estimator = &mut Estimator { limit: LIMIT, samples: [LIMIT].into() };
        for _ in 0..MAX_SHORT_INTERVAL_COUNT {
            let send_seconds = TRAIN_DURATION.as_secs_f64();
            let byte_count = estimator.get_probe_rate() * send_seconds;
            let answer_seconds = (byte_count / 625_000.0).min(send_seconds + 0.1);
            let byte_count = byte_count as u64;
            estimator.record_train(Train {
                byte_count,
                send_seconds,
                answer_seconds,
                is_held_by_debt: false,
            });
        }
        assert_eq!(estimator.get_estimate().map(|rate| (rate / 1e3).round()), Some(625.0));
    }

    #[test]
    fn delayed_markers_and_slow_trains_do_not_lower_the_estimate() {
        let estimator = &mut Estimator { limit: LIMIT, samples: VecDeque::new() };
        settle_estimate(estimator, LIMIT);
        assert!(!probe_link(estimator, 100_000.0));
        for _ in 0..5 {
            let train = Train {
                byte_count: 80_000,
                send_seconds: 2.0,
                answer_seconds: 2.0,
                is_held_by_debt: false,
            };
            assert!(!estimator.record_train(train));
        }
        assert_eq!(estimator.get_estimate(), Some(LIMIT));
    }

    #[test]
    fn debt_of_the_limiter_keeps_only_a_queued_link_at_the_lowest_estimate() {
        for (answer_seconds, expected) in [(0.19, 64_000.0), (0.5, MIN_BYTES_PER_SECOND)] {
            let estimator = &mut Estimator { limit: LIMIT, samples: VecDeque::new() };
            estimator.record_overflow(0.0);
            let train = Train {
                byte_count: 3000,
                send_seconds: 0.19,
                answer_seconds,
                is_held_by_debt: true,
            };
            (0..3).for_each(|_| _ = estimator.record_train(train));
            assert_eq!(estimator.get_estimate(), Some(expected));
        }
    }

    /// Returns a train of 20 Mbit/s.
    fn create_train(byte_count: u64, answer_seconds: f64) -> Train {
        Train {
            byte_count,
            send_seconds: byte_count as f64 / LIMIT,
            answer_seconds,
            is_held_by_debt: false,
        }
    }

    #[test]
    fn lost_marker_does_not_confirm_the_probe_rate() {
        let estimator = &mut Estimator { limit: LIMIT, samples: VecDeque::new() };
        let tail = create_train(112_000, 0.0);
        estimator.record_train(select_train(create_train(144_000, 2.0), tail, 2.0).unwrap());
        assert_eq!(estimator.samples, [72_000.0]);
        assert!(select_train(create_train(144_000, 0.06), tail, 2.0).is_none(), "a standing queue");
    }

    #[test]
    fn overflow_lowers_the_estimate_at_once_and_probes_restore_it() {
        let estimator = &mut Estimator { limit: LIMIT, samples: VecDeque::new() };
        settle_estimate(estimator, LIMIT);
        estimator.record_overflow(500_000.0);
        assert_eq!(estimator.get_estimate(), Some(450_000.0));
        assert_eq!(settle_estimate(estimator, LIMIT), Some(2_500_000));
    }
}
