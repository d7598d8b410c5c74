//! The requests of one class: a window of running ones, and a queue in the order of arrival.
//!
//! Running requests share a link, so beyond the window each would only slow all the others. The
//! rate at which they end predicts the wait of a queued one, which is refused if that is too long.
//!
//! A request to an unavailable range uses no link, and must not close the window. It does not count
//! while it is *overtaken*: a request that started well after its last progress has already ended.
//! If nothing moves at all, further requests are started as probes, to provide that evidence. Probes
//! also start while the link is idle, because the running requests then wait for slow holders. Only
//! back-pressure or a refusal shows that those holders are saturated, and no faster with more requests.

use std::{collections::BTreeMap, time::Duration};

use super::{Decisions, Overload, SHEDDING_DURATION, WorkId, WorkRequest};

/// This many requests start no refusals, however slow the link is. An import has as many in progress.
const MIN_ADMITTED_COUNT: usize = 8;
/// The window holds the requests that end in this time.
const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// The shortest period over which a rate is measured.
const MIN_RATE_PERIOD: Duration = Duration::from_millis(250);
/// A request is silent after the mean duration of recent ones without progress, within these bounds.
const MIN_SILENCE_DURATION: Duration = Duration::from_millis(300);
const MAX_SILENCE_DURATION: Duration = Duration::from_millis(1500);
/// While the holders are saturated, an idle link starts no probe once the running requests take this long.
const MAX_SATURATED_DURATION: Duration = Duration::from_secs(1);
/// A longer queue is an overload, and not a client with many threads.
const MAX_BURST_COUNT: usize = 128;
/// During an overload, a request may wait for one in this many parts of its timeout.
const SHEDDING_TIMEOUT_DIVISOR: u32 = 10;

/// The cost of the requests that may run at a time.
pub struct WindowPolicy {
    /// The requests that may run whatever their cost.
    pub min_count: usize,
    /// The count up to which probes start while the link is idle.
    pub idle_link_count: usize,
    /// The window before a rate has been measured, and on a slow link.
    pub min_bytes: usize,
    pub max_bytes: usize,
}

struct RunningRequest {
    request: WorkRequest,
    start_time: Duration,
    progress_time: Duration,
    is_overtaken: bool,
}

struct WaitingRequest {
    request: WorkRequest,
    arrival_time: Duration,
    /// `None` if it is never refused.
    max_wait: Option<Duration>,
}

/// Sums over a set of requests.
#[derive(Clone, Copy, Default)]
struct Totals {
    count: usize,
    /// Those that do not continue an earlier request.
    refusable_count: usize,
    cost_bytes: usize,
}

impl Totals {
    fn add_request(&mut self, request: &WorkRequest) {
        self.count += 1;
        self.refusable_count += usize::from(request.timeout.is_some());
        self.cost_bytes += request.cost_bytes;
    }

    fn remove_request(&mut self, request: &WorkRequest) {
        self.count -= 1;
        self.refusable_count -= usize::from(request.timeout.is_some());
        self.cost_bytes -= request.cost_bytes;
    }
}

/// Measures the rate while requests wait. At other times it would only show the offered load.
struct RateMeter {
    period_start: Duration,
    ended_bytes: usize,
    /// The mean of the earlier periods.
    bytes_per_second: Option<f64>,
}

pub struct WorkQueue {
    policy: WindowPolicy,
    window_bytes: usize,
    running: BTreeMap<WorkId, RunningRequest>,
    /// The running requests that are not overtaken.
    counted: Totals,
    waiting: BTreeMap<WorkId, WaitingRequest>,
    queued: Totals,
    meter: Option<RateMeter>,
    /// The latest start of a request that has ended.
    overtaking_start_time: Duration,
    /// When a request last started, ended or made progress.
    activity_time: Duration,
    /// The moving mean of the time from the start to the end of the counted requests.
    mean_duration: Duration,
    /// True if the last tick found the link idle and no sign that the holders are saturated.
    awaits_slow_holders: bool,
    shedding_end: Duration,
}

impl WorkQueue {
    pub fn new(policy: WindowPolicy) -> WorkQueue {
        WorkQueue {
            window_bytes: policy.min_bytes,
            policy,
            running: BTreeMap::new(),
            counted: Totals::default(),
            waiting: BTreeMap::new(),
            queued: Totals::default(),
            meter: None,
            overtaking_start_time: Duration::ZERO,
            activity_time: Duration::ZERO,
            mean_duration: Duration::ZERO,
            awaits_slow_holders: false,
            shedding_end: Duration::ZERO,
        }
    }

    pub fn count_waiting_requests(&self) -> usize {
        self.queued.count
    }

    pub fn find_oldest_start_time(&self) -> Option<Duration> {
        self.running.values().next().map(|running| running.start_time)
    }

    fn has_room(&self) -> bool {
        self.counted.count < self.policy.min_count || self.counted.cost_bytes < self.window_bytes
    }

    pub fn push_request(&mut self, id: WorkId, request: WorkRequest, now: Duration) {
        self.queued.add_request(&request);
        let divisor = if now < self.shedding_end { SHEDDING_TIMEOUT_DIVISOR } else { 1 };
        let max_wait = request.timeout.map(|timeout| timeout / divisor);
        self.waiting.insert(id, WaitingRequest { request, arrival_time: now, max_wait });
    }

    fn remove_waiting(&mut self, id: WorkId) {
        if let Some(waiting) = self.waiting.remove(&id) {
            self.queued.remove_request(&waiting.request);
        }
    }

    /// Starts the oldest requests for which the window has room, and at least `probe_count`.
    pub fn start_requests(
        &mut self,
        mut probe_count: usize,
        decisions: &mut Decisions,
        now: Duration,
    ) {
        while (self.has_room() || probe_count > 0)
            && let Some((id, WaitingRequest { request, .. })) = self.waiting.pop_first()
        {
            probe_count = probe_count.saturating_sub(1);
            self.queued.remove_request(&request);
            self.counted.add_request(&request);
            let running = RunningRequest {
                request,
                start_time: now,
                progress_time: now,
                is_overtaken: false,
            };
            self.running.insert(id, running);
            self.activity_time = now;
            decisions.push_back((id, Ok(())));
        }
        if !self.waiting.is_empty() {
            let meter = RateMeter { period_start: now, ended_bytes: 0, bytes_per_second: None };
            self.meter.get_or_insert(meter);
        } else if self.has_room() {
            self.meter = None;
        }
    }

    pub fn remove_request(&mut self, id: WorkId, now: Duration) {
        let Some(running) = self.running.remove(&id) else { return self.remove_waiting(id) };
        self.overtaking_start_time = self.overtaking_start_time.max(running.start_time);
        self.activity_time = now;
        if running.is_overtaken {
            return;
        }
        self.counted.remove_request(&running.request);
        self.mean_duration = (self.mean_duration * 7 + now.saturating_sub(running.start_time)) / 8;
        let Some(meter) = &mut self.meter else { return };
        meter.ended_bytes += running.request.cost_bytes;
        // The requests of one window may all end together, so a period has at least as many.
        let period = now.saturating_sub(meter.period_start);
        if period >= MIN_RATE_PERIOD && meter.ended_bytes > self.counted.cost_bytes {
            let sample = meter.ended_bytes as f64 / period.as_secs_f64();
            let rate = sample.midpoint(meter.bytes_per_second.unwrap_or(sample));
            *meter = RateMeter { period_start: now, ended_bytes: 0, bytes_per_second: Some(rate) };
            self.window_bytes = ((rate * WINDOW_DURATION.as_secs_f64()) as usize)
                .clamp(self.policy.min_bytes, self.policy.max_bytes);
        }
    }

    fn get_silence_duration(&self) -> Duration {
        self.mean_duration.clamp(MIN_SILENCE_DURATION, MAX_SILENCE_DURATION)
    }

    /// Finds the overtaken requests.
    pub fn review_running_requests(
        &mut self,
        mut has_progress: impl FnMut(WorkId) -> bool,
        now: Duration,
    ) {
        let silence_duration = self.get_silence_duration();
        self.counted = Totals::default();
        for (id, running) in &mut self.running {
            if has_progress(*id) {
                running.progress_time = now;
                self.activity_time = now;
            }
            running.is_overtaken =
                running.progress_time + silence_duration < self.overtaking_start_time;
            if !running.is_overtaken {
                self.counted.add_request(&running.request);
            }
        }
    }

    /// Returns the requests that may start beyond the window.
    pub fn count_probes(
        &mut self,
        is_link_idle: bool,
        has_back_pressure: bool,
        now: Duration,
    ) -> usize {
        let is_saturated = (has_back_pressure || now < self.shedding_end)
            && self.predict_wait(self.counted.cost_bytes, now) >= MAX_SATURATED_DURATION;
        self.awaits_slow_holders = is_link_idle && !is_saturated;
        if now >= self.activity_time + self.get_silence_duration() {
            return self.counted.count.div_ceil(2);
        }
        usize::from(self.awaits_slow_holders && self.counted.count < self.policy.idle_link_count)
    }

    /// Returns the time in which requests of `cost_bytes` in all end. Until a rate has been measured,
    /// it assumes that every running request ends now, so a burst on an idle peer is queued.
    fn predict_wait(&self, cost_bytes: usize, now: Duration) -> Duration {
        let Some(meter) = &self.meter else { return Duration::ZERO };
        let most_bytes = meter.ended_bytes + self.counted.cost_bytes.max(self.window_bytes);
        let highest_rate = most_bytes as f64 / now.saturating_sub(meter.period_start).as_secs_f64();
        let rate = meter.bytes_per_second.map_or(highest_rate, |rate| rate.min(highest_rate));
        Duration::try_from_secs_f64(cost_bytes as f64 / rate).unwrap_or(Duration::MAX)
    }

    /// Returns true if a request that waits behind `earlier` ones is kept whatever its wait. The first
    /// of a queue is, so that the window never runs empty.
    fn is_protected(&self, earlier: Totals, now: Duration) -> bool {
        let admitted_count = match (now < self.shedding_end, self.awaits_slow_holders) {
            (true, _) => 0,
            (false, true) => self.policy.idle_link_count.max(MIN_ADMITTED_COUNT),
            (false, false) => MIN_ADMITTED_COUNT,
        };
        earlier.count == 0
            || self.counted.refusable_count + earlier.refusable_count < admitted_count
    }

    fn refuse_request(
        &mut self,
        id: WorkId,
        wait: Duration,
        decisions: &mut Decisions,
        now: Duration,
    ) {
        self.remove_waiting(id);
        let overload = Overload::Queue {
            running_count: self.running.len(),
            waiting_count: self.queued.count,
            wait,
        };
        decisions.push_back((id, Err(overload)));
        // Slow requests arrive rarely, also during an overload.
        self.shedding_end =
            now + self.mean_duration.clamp(SHEDDING_DURATION, 4 * SHEDDING_DURATION);
    }

    /// Refuses the new request `id` if it would wait too long. It may take its whole timeout to end, so that
    /// no request is refused that could be served. Once that has not sufficed, a long queue would add
    /// only latency, so it is kept short for as long as refusals recur.
    pub fn refuse_arrival_if_late(&mut self, id: WorkId, decisions: &mut Decisions, now: Duration) {
        let Some(WaitingRequest { request, .. }) = self.waiting.get(&id) else { return };
        let Some(timeout) = request.timeout else { return };
        let max_wait = match now < self.shedding_end || self.queued.count > MAX_BURST_COUNT {
            true => timeout / SHEDDING_TIMEOUT_DIVISOR,
            false => timeout.saturating_sub(self.predict_wait(self.counted.cost_bytes, now)),
        };
        // It starts once one running request and all earlier ones have ended.
        let wait = self.predict_wait(self.queued.cost_bytes, now);
        let mut earlier = self.queued;
        earlier.remove_request(request);
        if wait > max_wait && !self.is_protected(earlier, now) {
            self.refuse_request(id, wait, decisions, now);
        }
    }

    /// Refuses the requests that the rate since their arrival will not start within their `max_wait`.
    pub fn refuse_late_requests(&mut self, decisions: &mut Decisions, now: Duration) {
        let (mut earlier, mut late_requests) = (Totals::default(), Vec::new());
        for (id, WaitingRequest { request, arrival_time, max_wait }) in &self.waiting {
            let wait = now.saturating_sub(*arrival_time);
            let wait = wait.saturating_add(self.predict_wait(earlier.cost_bytes, now));
            if max_wait.is_some_and(|max_wait| wait > max_wait) && !self.is_protected(earlier, now)
            {
                late_requests.push((*id, wait));
            } else {
                earlier.add_request(request);
            }
        }
        for (id, wait) in late_requests {
            self.refuse_request(id, wait, decisions, now);
        }
    }
}
