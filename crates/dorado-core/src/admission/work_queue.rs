//! The requests of one class: a window of running ones, and a queue in the order of arrival.
//!
//! Running requests share a link, so beyond the window each would only slow all the others. The
//! rate at which they end predicts the wait of a queued one, which is refused if that is too long.
//!
//! A request to an unavailable range uses no link, and must not close the window. It does not count
//! while it is *overtaken*: a request that started well after its last progress has already ended.
//! If nothing moves at all, further requests are started as probes, to provide that evidence.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::{
    MemoryBudget, Overload, SHEDDING_DURATION, TICK_INTERVAL, WorkClass, WorkId, WorkRequest,
};

/// This many requests are never refused, however slow the link is. An import has as many in progress.
const MIN_ADMITTED_COUNT: usize = 8;
/// The window holds the requests that end in this time.
const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// The shortest period over which a rate is measured.
const MIN_RATE_PERIOD: Duration = Duration::from_millis(250);
/// A gap in the progress of a request that a busy link does not explain.
const SILENCE_DURATION: Duration = Duration::from_millis(300);
/// A longer queue is an overload, and not a client with many threads.
const MAX_BURST_COUNT: usize = 128;
/// During an overload, a request may wait for one in this many parts of its timeout.
const SHEDDING_TIMEOUT_DIVISOR: u32 = 8;

type Decisions = VecDeque<(WorkId, Result<(), Overload>)>;

/// The cost of the requests that may run at a time.
pub struct WindowPolicy {
    /// The requests that may run whatever their cost.
    pub min_count: usize,
    /// The window before a rate has been measured, and on a slow link.
    pub min_bytes: usize,
    pub max_bytes: usize,
}

struct RunningRequest {
    cost_bytes: usize,
    start_time: Duration,
    progress_time: Duration,
    is_overtaken: bool,
}

struct WaitingRequest {
    request: WorkRequest,
    arrival_time: Duration,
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
    /// The number and the cost of the running requests that are not overtaken.
    counted_count: usize,
    counted_bytes: usize,
    waiting: BTreeMap<WorkId, WaitingRequest>,
    waiting_bytes: usize,
    meter: Option<RateMeter>,
    /// The latest start of a request that has ended.
    overtaking_start_time: Duration,
    /// When a request last started, ended or made progress.
    activity_time: Duration,
    /// The requests that may start beyond the window now.
    probe_count: usize,
    shedding_end: Duration,
    next_review_time: Duration,
}

impl WorkQueue {
    pub fn new(policy: WindowPolicy) -> WorkQueue {
        WorkQueue {
            window_bytes: policy.min_bytes,
            policy,
            running: BTreeMap::new(),
            counted_count: 0,
            counted_bytes: 0,
            waiting: BTreeMap::new(),
            waiting_bytes: 0,
            meter: None,
            overtaking_start_time: Duration::ZERO,
            activity_time: Duration::ZERO,
            probe_count: 0,
            shedding_end: Duration::ZERO,
            next_review_time: Duration::ZERO,
        }
    }

    pub fn count_waiting_requests(&self) -> usize {
        self.waiting.len()
    }

    fn has_room(&self) -> bool {
        self.counted_count < self.policy.min_count || self.counted_bytes < self.window_bytes
    }

    pub fn push_request(&mut self, id: WorkId, request: WorkRequest, now: Duration) {
        self.waiting_bytes += request.cost_bytes;
        self.waiting.insert(id, WaitingRequest { request, arrival_time: now });
    }

    fn remove_waiting(&mut self, id: WorkId) {
        if let Some(waiting) = self.waiting.remove(&id) {
            self.waiting_bytes -= waiting.request.cost_bytes;
        }
    }

    fn insert_running(&mut self, id: WorkId, cost_bytes: usize, now: Duration) {
        let request =
            RunningRequest { cost_bytes, start_time: now, progress_time: now, is_overtaken: false };
        self.running.insert(id, request);
        self.counted_count += 1;
        self.counted_bytes += cost_bytes;
        self.activity_time = now;
    }

    pub fn start_if_idle(&mut self, id: WorkId, cost_bytes: usize, now: Duration) -> bool {
        let is_idle = self.waiting.is_empty() && self.has_room();
        if is_idle {
            self.insert_running(id, cost_bytes, now);
        }
        is_idle
    }

    fn check_memory(&self, request: &WorkRequest, memory: &MemoryBudget) -> Result<(), Overload> {
        // The body of a write is already in memory, and only the write's end can free it.
        if request.class == WorkClass::LargeWrite && self.running.is_empty() {
            return Ok(());
        }
        let (pool, byte_count) = request.memory;
        memory.check_growth(pool, 0, byte_count)
    }

    /// Starts the oldest requests for which the window and the memory have room.
    pub fn start_requests(
        &mut self,
        memory: &mut MemoryBudget,
        decisions: &mut Decisions,
        now: Duration,
    ) {
        while self.has_room() || self.probe_count > 0 {
            let mut requests = self.waiting.iter().map(|(id, waiting)| (*id, waiting.request));
            // A later request that needs no memory may be the one that frees it.
            let Some((id, request)) = (requests.next())
                .filter(|(_, request)| self.check_memory(request, memory).is_ok())
                .or_else(|| requests.find(|(_, request)| request.memory.1 == 0))
            else {
                break;
            };
            self.probe_count = self.probe_count.saturating_sub(1);
            self.remove_waiting(id);
            self.insert_running(id, request.cost_bytes, now);
            memory.add_bytes(request.memory.0, request.memory.1);
            decisions.push_back((id, Ok(())));
        }
        self.probe_count = 0;
        if !self.waiting.is_empty() {
            let meter = RateMeter { period_start: now, ended_bytes: 0, bytes_per_second: None };
            self.meter.get_or_insert(meter);
        } else if self.has_room() {
            self.meter = None;
        }
    }

    pub fn remove_request(&mut self, id: WorkId, now: Duration) {
        let Some(request) = self.running.remove(&id) else { return self.remove_waiting(id) };
        self.overtaking_start_time = self.overtaking_start_time.max(request.start_time);
        self.activity_time = now;
        if request.is_overtaken {
            return;
        }
        self.counted_count -= 1;
        self.counted_bytes -= request.cost_bytes;
        let Some(meter) = &mut self.meter else { return };
        meter.ended_bytes += request.cost_bytes;
        // The requests of one window may all end together, so a period has at least as many.
        let period = now.saturating_sub(meter.period_start);
        if period >= MIN_RATE_PERIOD && meter.ended_bytes > self.counted_bytes {
            let sample = meter.ended_bytes as f64 / period.as_secs_f64();
            let rate = sample.midpoint(meter.bytes_per_second.unwrap_or(sample));
            *meter = RateMeter { period_start: now, ended_bytes: 0, bytes_per_second: Some(rate) };
            self.window_bytes = ((rate * WINDOW_DURATION.as_secs_f64()) as usize)
                .clamp(self.policy.min_bytes, self.policy.max_bytes);
        }
    }

    /// Finds the overtaken requests, and allows probes. Returns false if no review is due.
    pub fn review_running_requests(
        &mut self,
        mut has_progress: impl FnMut(WorkId) -> bool,
        now: Duration,
    ) -> bool {
        if self.waiting.is_empty() || now < self.next_review_time {
            return false;
        }
        self.next_review_time = now + TICK_INTERVAL / 2;
        self.counted_count = 0;
        self.counted_bytes = 0;
        for (id, request) in &mut self.running {
            if has_progress(*id) {
                request.progress_time = now;
                self.activity_time = now;
            }
            request.is_overtaken =
                request.progress_time + SILENCE_DURATION < self.overtaking_start_time;
            if !request.is_overtaken {
                self.counted_count += 1;
                self.counted_bytes += request.cost_bytes;
            }
        }
        if now >= self.activity_time + SILENCE_DURATION {
            self.probe_count = self.counted_count.div_ceil(2);
        }
        true
    }

    /// Returns the time in which requests of `cost_bytes` in all end. Until a rate has been measured,
    /// it assumes that every running request ends now, so a burst on an idle peer is queued.
    fn predict_wait(&self, cost_bytes: usize, now: Duration) -> Duration {
        let Some(meter) = &self.meter else { return Duration::ZERO };
        let most_bytes = meter.ended_bytes + self.counted_bytes.max(self.window_bytes);
        let highest_rate = most_bytes as f64 / now.saturating_sub(meter.period_start).as_secs_f64();
        let rate = meter.bytes_per_second.map_or(highest_rate, |rate| rate.min(highest_rate));
        Duration::try_from_secs_f64(cost_bytes as f64 / rate).unwrap_or(Duration::MAX)
    }

    /// Returns true if a request behind `earlier_count` waiting ones is kept whatever its wait. Probes
    /// start it if the running ones stall, but nothing ends a wait for memory.
    fn is_protected(&self, earlier_count: usize) -> bool {
        !self.has_room() && self.counted_count + earlier_count < MIN_ADMITTED_COUNT
    }

    fn refuse_request(
        &mut self,
        id: WorkId,
        wait: Duration,
        memory: &MemoryBudget,
        decisions: &mut Decisions,
        now: Duration,
    ) {
        let memory_error = self.check_memory(&self.waiting[&id].request, memory).err();
        self.remove_waiting(id);
        let overload = memory_error.filter(|_| self.has_room()).unwrap_or(Overload::Queue {
            running_count: self.running.len(),
            waiting_count: self.waiting.len(),
            wait,
        });
        decisions.push_back((id, Err(overload)));
        self.shedding_end = now + SHEDDING_DURATION;
    }

    /// Refuses the new request `id` if it would wait too long. It may take its whole timeout to end, so that
    /// no request is refused that could be served. Once that has not sufficed, a long queue would add
    /// only latency, so it is kept short for as long as refusals recur.
    pub fn refuse_arrival_if_late(
        &mut self,
        id: WorkId,
        memory: &MemoryBudget,
        decisions: &mut Decisions,
        now: Duration,
    ) {
        let Some(timeout) = self.waiting.get(&id).and_then(|waiting| waiting.request.timeout)
        else {
            return;
        };
        let is_overloaded = now < self.shedding_end || self.waiting.len() > MAX_BURST_COUNT;
        let max_wait = match is_overloaded {
            true => timeout / SHEDDING_TIMEOUT_DIVISOR,
            false => timeout.saturating_sub(self.predict_wait(self.counted_bytes, now)),
        };
        // It starts once one running request and all earlier ones have ended. The first of a queue is
        // kept in any case, so that the window never runs empty.
        let wait = self.predict_wait(self.waiting_bytes, now);
        let earlier_count = self.waiting.len() - 1;
        if wait > max_wait && earlier_count > 0 && !self.is_protected(earlier_count) {
            self.refuse_request(id, wait, memory, decisions, now);
        }
    }

    /// Refuses the requests that the rate since their arrival will not start within their timeout.
    pub fn refuse_late_requests(
        &mut self,
        memory: &MemoryBudget,
        decisions: &mut Decisions,
        now: Duration,
    ) {
        let mut earlier_count = 0;
        let mut earlier_bytes = 0;
        let mut late_requests = Vec::new();
        for (id, WaitingRequest { request, arrival_time }) in &self.waiting {
            let wait = now.saturating_sub(*arrival_time);
            let wait = wait.saturating_add(self.predict_wait(earlier_bytes, now));
            let is_late = request.timeout.is_some_and(|timeout| wait > timeout);
            if is_late && !self.is_protected(earlier_count) {
                late_requests.push((*id, wait));
            } else {
                earlier_count += 1;
                earlier_bytes += request.cost_bytes;
            }
        }
        for (id, wait) in late_requests {
            self.refuse_request(id, wait, memory, decisions, now);
        }
    }
}
