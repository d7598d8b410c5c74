//! Measures an uplink that is slower than the upload limit, and lowers the limiter to it. The queue
//! then forms in the peer, where priorities apply, and not in the router.
//!
//! A probe sends padding for about 50 ms at twice the estimate, over many connections, so that none
//! needs more than a first congestion window. Empty calls on other connections mark its start and its
//! end. If the later ones take longer, a queue has grown, and the bytes between the two over the time
//! between their answers are the link's rate. Round trips cancel out. Padding that a socket holds back
//! can only raise the result. See `journal/uplink-measurement.md`.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::future::join_all;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{connection::Connection, limiter::RateLimiter, nat::send_padding, transport::Shared};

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
const MARKER_TIMEOUT: Duration = Duration::from_secs(3);
/// No answers of other peers can throttle this one below 256 kbit/s.
const MIN_BYTES_PER_SECOND: f64 = 32_000.0;
/// The estimate is the median of the last samples.
const SAMPLE_COUNTS: std::ops::RangeInclusive<usize> = 3..=5;
/// A sample that differs from the estimate by this factor is soon followed by another.
const MAX_SAMPLE_RATIO: f64 = 1.3;
const SHORT_INTERVAL: Duration = Duration::from_secs(2);
const LONG_INTERVAL: Duration = Duration::from_secs(300);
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
}

/// What a probe has observed between its two sets of markers.
#[derive(Clone, Copy, Debug)]
struct Train {
    /// All that the peer has sent, not only the padding.
    byte_count: u64,
    send_seconds: f64,
    answer_seconds: f64,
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

    /// Adds the sample of `train`. Returns true if it confirms the estimate.
    fn record_train(&mut self, train: Train) -> bool {
        let probe_rate = self.get_probe_rate();
        let sample = if train.answer_seconds - train.send_seconds >= MIN_QUEUE_SECONDS {
            (train.byte_count as f64 / train.answer_seconds).max(MIN_BYTES_PER_SECOND)
        } else if train.byte_count as f64 / train.send_seconds * MAX_SAMPLE_RATIO >= probe_rate {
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

    /// Sends the markers at once. Returns the time, the bytes sent so far, and the times of the answers.
    fn send_markers(
        &self,
        shared: &Shared,
    ) -> (Instant, u64, tokio::task::JoinHandle<Vec<Option<Instant>>>) {
        let counters = shared.sent_bytes.iter().chain([&shared.nat.forwarded_bytes]);
        let sent_bytes = counters.map(|counter| counter.load(Ordering::Relaxed)).sum();
        let calls = self.marked.iter().map(|connection| send_padding(connection, 0));
        let answers = join_all(calls.map(|call| async {
            timeout(MARKER_TIMEOUT, call).await.ok()?.ok().map(|()| Instant::now())
        }));
        (Instant::now(), sent_bytes, tokio::spawn(answers))
    }

    /// Sends the train at `probe_rate`, which the limiter allows meanwhile.
    async fn run(&self, shared: &Shared, limiter: &RateLimiter, probe_rate: f64) -> Option<Train> {
        let chunk_count = (probe_rate * TRAIN_DURATION.as_secs_f64()) as usize / CHUNK_BYTES;
        let chunk_count = (LEADING_CHUNK_COUNT + chunk_count.max(MIN_CHUNK_COUNT))
            .min(CHUNKS_PER_CONNECTION * self.padded.len());
        let (usual_rate, start) = (limiter.get_bytes_per_second(), Instant::now());
        limiter.set_bytes_per_second(probe_rate.max(usual_rate));
        let mut first_markers = None;
        for (index, connection) in (1..=chunk_count).zip(self.padded.iter().cycle()) {
            drop(send_padding(connection, CHUNK_BYTES));
            let seconds = (index * CHUNK_BYTES) as f64 / probe_rate;
            sleep_until(start + Duration::from_secs_f64(seconds)).await;
            if index == LEADING_CHUNK_COUNT {
                first_markers = Some(self.send_markers(shared));
            }
        }
        let (last_time, last_bytes, last_answers) = self.send_markers(shared);
        limiter.set_bytes_per_second(usual_rate);
        let (first_time, first_bytes, first_answers) = first_markers?;
        let pairs = first_answers.await.ok()?.into_iter().zip(last_answers.await.ok()?);
        let intervals = pairs.map(|(first, last)| Some((last? - first?).as_secs_f64()));
        Some(Train {
            byte_count: last_bytes - first_bytes,
            send_seconds: (last_time - first_time).as_secs_f64(),
            answer_seconds: find_median(intervals.collect::<Option<_>>()?)?,
        })
    }
}

/// Keeps [`Shared::uplink`] and the rate of `limiter` current. It starts at the upload limit.
pub(crate) async fn run_uplink_probes(shared: Arc<Shared>, limiter: Arc<RateLimiter>) {
    let limit = limiter.get_bytes_per_second();
    let mut estimator = Estimator { limit, samples: VecDeque::new() };
    let mut short_interval_count = 0;
    loop {
        let interval = if short_interval_count < MAX_SHORT_INTERVAL_COUNT {
            SHORT_INTERVAL
        } else {
            short_interval_count = 0;
            LONG_INTERVAL
        };
        sleep(interval.mul_f64(rand::random_range(0.75..1.25))).await;
        let Some(probe) = Probe::select_connections(&shared) else { continue };
        let train = probe.run(&shared, &limiter, estimator.get_probe_rate()).await;
        let is_confirmed = train.is_some_and(|train| estimator.record_train(train));
        short_interval_count =
            if is_confirmed { MAX_SHORT_INTERVAL_COUNT } else { short_interval_count + 1 };
        tracing::debug!(?train, samples = ?estimator.samples, "probed the uplink");
        if let Some(estimate) = estimator.get_estimate() {
            shared.uplink.0.store(estimate as u64, Ordering::Relaxed);
            limiter.set_bytes_per_second(estimate);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: f64 = 2_500_000.0;

    /// Probes a link of `link_rate`, and returns true if that confirms the estimate.
    fn probe_link(estimator: &mut Estimator, link_rate: f64) -> bool {
        let send_seconds = 80_000.0 / estimator.get_probe_rate();
        let answer_seconds = send_seconds.max(80_000.0 / link_rate);
        estimator.record_train(Train { byte_count: 80_000, send_seconds, answer_seconds })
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
            estimator.record_train(Train { byte_count, send_seconds, answer_seconds });
        }
        assert_eq!(estimator.get_estimate().map(|rate| (rate / 1e3).round()), Some(625.0));
    }

    #[test]
    fn delayed_markers_and_slow_trains_do_not_lower_the_estimate() {
        let estimator = &mut Estimator { limit: LIMIT, samples: VecDeque::new() };
        settle_estimate(estimator, LIMIT);
        assert!(!probe_link(estimator, 100_000.0));
        for _ in 0..5 {
            let train = Train { byte_count: 80_000, send_seconds: 2.0, answer_seconds: 2.0 };
            assert!(!estimator.record_train(train));
        }
        assert_eq!(estimator.get_estimate(), Some(LIMIT));
    }
}
