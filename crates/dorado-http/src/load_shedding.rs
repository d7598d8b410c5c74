//! Refuses requests that an overloaded peer could only queue.
//!
//! By Little's law, requests take [`TARGET_PERIODS`] if as many are in progress as ended during that
//! time. So that count is the limit, whether the bottleneck is this peer's core, a holder or a disk.
//! It applies only once requests really take that long, so a burst on an idle peer passes. A request
//! stops counting after 2 s, so slow readers and unavailable ranges do not lock others out.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::error::{ApiError, ErrorCode};

const PERIOD: Duration = Duration::from_millis(100);
/// The latency at which requests are refused, in periods.
const TARGET_PERIODS: usize = 5;
/// The periods for which a request counts, and for which a refusal keeps the limit in force.
const TRACKED_PERIODS: usize = 20;
/// The limit is never lower, because long round trips are not overload.
const MIN_LIMIT: usize = 128;
/// The limit comes into force once one in this many requests in progress is over the target.
const OVERDUE_DIVISOR: usize = 8;

#[derive(Clone, Copy, Default)]
struct PeriodCounts {
    /// The requests that started in the period, and have not ended.
    in_progress_count: usize,
    ended_count: usize,
    has_refusal: bool,
}

#[derive(Default)]
struct Window {
    /// The number of the current period.
    period: usize,
    /// By age: the current period is first.
    counts: [PeriodCounts; TRACKED_PERIODS],
}

impl Window {
    fn advance_to(&mut self, period: usize) {
        let shift = period.saturating_sub(self.period).min(TRACKED_PERIODS);
        self.counts.rotate_right(shift);
        self.counts[..shift].fill(PeriodCounts::default());
        self.period = period.max(self.period);
    }

    /// Returns the period in which the request counts, or the limit that refuses it.
    fn start_request(&mut self) -> Result<usize, usize> {
        let count_from = |age: usize| -> usize {
            self.counts[age..].iter().map(|counts| counts.in_progress_count).sum()
        };
        let in_progress_count = count_from(0);
        let ended_count: usize =
            self.counts[1..=TARGET_PERIODS].iter().map(|counts| counts.ended_count).sum();
        let limit = ended_count.max(MIN_LIMIT);
        let is_overloaded = || {
            self.counts.iter().any(|counts| counts.has_refusal)
                || count_from(TARGET_PERIODS) * OVERDUE_DIVISOR >= in_progress_count
        };
        if in_progress_count >= limit && is_overloaded() {
            self.counts[0].has_refusal = true;
            return Err(limit);
        }
        self.counts[0].in_progress_count += 1;
        Ok(self.period)
    }

    fn end_request(&mut self, start_period: usize) {
        self.counts[0].ended_count += 1;
        if let Some(counts) = self.counts.get_mut(self.period - start_period) {
            counts.in_progress_count -= 1;
        }
    }
}

/// The reads and writes in progress.
pub struct LoadShedder {
    origin: Instant,
    window: Mutex<Window>,
}

/// An admitted request, which ends when this is dropped.
pub struct LoadPermit {
    shedder: Arc<LoadShedder>,
    start_period: usize,
}

impl LoadShedder {
    pub fn new() -> Arc<LoadShedder> {
        Arc::new(LoadShedder { origin: Instant::now(), window: Mutex::default() })
    }

    fn update_window<T>(&self, update: impl FnOnce(&mut Window) -> T) -> T {
        let mut window = self.window.lock();
        window.advance_to(self.origin.elapsed().div_duration_f64(PERIOD) as usize);
        update(&mut window)
    }

    /// Admits one request, unless the peer is overloaded.
    pub fn admit_request(self: &Arc<Self>) -> Result<LoadPermit, ApiError> {
        let start_period = self.update_window(Window::start_request).map_err(|limit| {
            ErrorCode::Overloaded.with_message(format!(
                "this peer is at its limit of {limit} requests in progress; nothing was written, \
                 retry later"
            ))
        })?;
        Ok(LoadPermit { shedder: self.clone(), start_period })
    }
}

impl Drop for LoadPermit {
    fn drop(&mut self) {
        self.shedder.update_window(|window| window.end_request(self.start_period));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Serves up to `capacity` requests in each period, oldest first, of `arrival_counts`. Returns
    /// for each period the requests served, the longest latency in periods, and the refusals.
    fn run_queue(capacity: usize, arrival_counts: impl Iterator<Item = usize>) -> Vec<[usize; 3]> {
        let (mut window, mut queue) = (Window::default(), VecDeque::new());
        let run_period = |(period, arrival_count)| {
            window.advance_to(period);
            let latency = queue.front().map_or(0, |start_period| period - start_period);
            let served_count = capacity.min(queue.len());
            queue.drain(..served_count).for_each(|start_period| window.end_request(start_period));
            let admitted: Vec<_> =
                (0..arrival_count).flat_map(|_| window.start_request()).collect();
            queue.extend(&admitted);
            [served_count, latency, arrival_count - admitted.len()]
        };
        arrival_counts.enumerate().map(run_period).collect()
    }

    #[test]
    fn overload_keeps_the_full_rate_at_the_target_latency() {
        for [served_count, latency, refusal_count] in
            run_queue(100, [200; 100].into_iter()).split_off(40)
        {
            assert_eq!([served_count, latency, refusal_count], [100, TARGET_PERIODS, 100]);
        }
    }

    #[test]
    fn burst_and_load_below_the_capacity_are_admitted() {
        let arrival_counts = [4000].into_iter().chain([500; 100]);
        assert!(
            run_queue(1000, arrival_counts).iter().all(|[.., refusal_count]| *refusal_count == 0)
        );
    }

    #[test]
    fn requests_that_never_end_stop_counting() {
        let arrival_counts = [1000].into_iter().chain([1; 2 * TRACKED_PERIODS]);
        let periods = run_queue(0, arrival_counts);
        assert_eq!(periods[TARGET_PERIODS][2], 1);
        assert!(periods[TRACKED_PERIODS..].iter().all(|[.., refusal_count]| *refusal_count == 0));
    }
}
