//! A simulated process: the tasks, timers, clock and randomness of one incarnation.
//!
//! The process owns its tasks, so killing it drops them all and no code of that incarnation runs
//! again. Timers are ordered by the process's own clock, and only the earliest has an event in the
//! executor, so a clock jump or a cancelled timer costs nothing in the global queue.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use dorado_core::PeerId;
use dorado_runtime::{Instant, Runtime};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use slab::Slab;

use super::Executor;
use crate::{Random, trace};

/// Fractional bits of a clock rate.
const RATE_SHIFT: u32 = 20;

/// The identity, clock and disk speed of a process.
#[derive(Clone, Debug, Default)]
pub struct ProcessOptions {
    /// The index and id of the peer, for the trace.
    pub label: Option<(usize, PeerId)>,
    /// The reading of the process's clock at virtual time zero.
    pub clock_offset: Duration,
    /// How much faster its clock runs than virtual time: 0.01 is 1% faster. Above -1.
    pub clock_drift: f64,
    /// The seconds by which its wall clock is ahead of the true time.
    pub wall_clock_error_s: i64,
    /// The maximum delay before a blocking job runs.
    pub max_disk_delay: Duration,
}

/// The lasting slowness of a machine. The default has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Slowness {
    /// The mean time that each commit of the store takes. One takes 0.5 to 1.5 times as long.
    pub commit_latency: Duration,
    /// The CPU time of each poll of a task. The ready tasks wait in a queue meanwhile.
    pub poll_duration: Duration,
}

/// A handle to a simulated process.
#[derive(Clone)]
pub struct Process(Arc<Shared>);

struct Shared {
    executor: Arc<Executor>,
    options: ProcessOptions,
    clock_rate: u128,
    clock_offset_ns: AtomicU64,
    is_killed: AtomicBool,
    is_paused: AtomicBool,
    state: Mutex<State>,
}

/// The deadline on the process's clock, and the creation number.
type TimerKey = (u64, u64);

struct State {
    random: Random,
    tasks: Slab<Arc<Task>>,
    /// Tasks that became ready during a pause.
    suspended_tasks: Vec<Arc<Task>>,
    timers: BTreeMap<TimerKey, Waker>,
    created_timer_count: u64,
    /// The virtual time of the event that next fires timers, or `u64::MAX`.
    timer_event_ns: u64,
    /// How many more blocking jobs wait for `disk_stall_end`.
    stalled_job_count: u64,
    disk_stall_end: Instant,
    is_running_job: bool,
    /// The time before which the next blocking job that another one spawns does not run.
    nested_stall_end: Option<Instant>,
    slowness: Slowness,
    /// True during a deferred job. The store spawns its commits, and no other blocking job, from one.
    is_running_deferred_job: bool,
    /// The tasks that wait for a slow CPU. An event is scheduled for the first.
    run_queue: VecDeque<Arc<Task>>,
    /// The period of its own clock in which the process reports that it mostly waits for a CPU.
    contention_period: std::ops::Range<Instant>,
}

pub(super) struct Task {
    process: Process,
    key: usize,
    is_queued: AtomicBool,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.load(Relaxed) && !self.process.is_killed() {
            self.is_queued.store(true, Relaxed);
            self.process.0.executor.queues.lock().ready_tasks.push(self.clone());
        }
    }
}

impl Task {
    /// Polls the task, or queues it if the CPU of its process is slow.
    pub(super) fn run_when_due(self: Arc<Self>) {
        let mut state = self.process.0.state.lock();
        if state.slowness.poll_duration.is_zero() {
            drop(state);
            return self.poll_future();
        }
        state.run_queue.push_back(self.clone());
        if state.run_queue.len() == 1 {
            self.process.schedule_queued_task(&state);
        }
    }

    fn poll_future(self: Arc<Self>) {
        let process = &self.process;
        if process.is_paused() {
            return process.0.state.lock().suspended_tasks.push(self.clone());
        }
        let Some(mut future) = self.future.lock().take() else { return };
        self.is_queued.store(false, Relaxed);
        process.set_trace_context();
        let poll = future.as_mut().poll(&mut Context::from_waker(&self.clone().into()));
        if process.is_killed() {
            return;
        }
        match poll {
            Poll::Pending => *self.future.lock() = Some(future),
            Poll::Ready(()) => drop(process.0.state.lock().tasks.remove(self.key)),
        }
    }
}

impl Process {
    /// Starts a process with no tasks.
    pub fn new(executor: &Arc<Executor>, random: Random, options: ProcessOptions) -> Process {
        Process(Arc::new(Shared {
            executor: executor.clone(),
            clock_rate: ((1.0 + options.clock_drift) * f64::from(1 << RATE_SHIFT)) as u128,
            clock_offset_ns: AtomicU64::new(options.clock_offset.as_nanos() as u64),
            options,
            is_killed: AtomicBool::new(false),
            is_paused: AtomicBool::new(false),
            state: Mutex::new(State {
                random,
                tasks: Slab::new(),
                suspended_tasks: Vec::new(),
                timers: BTreeMap::new(),
                created_timer_count: 0,
                timer_event_ns: u64::MAX,
                stalled_job_count: 0,
                disk_stall_end: Instant::ZERO,
                is_running_job: false,
                nested_stall_end: None,
                slowness: Slowness::default(),
                is_running_deferred_job: false,
                run_queue: VecDeque::new(),
                contention_period: Default::default(),
            }),
        }))
    }

    /// Returns this process as the interface that a peer uses.
    pub fn as_runtime(&self) -> &dyn Runtime {
        self
    }

    /// Returns true once the process has been killed.
    pub fn is_killed(&self) -> bool {
        self.0.is_killed.load(Relaxed)
    }

    /// Returns true while the process is paused.
    pub fn is_paused(&self) -> bool {
        self.0.is_paused.load(Relaxed)
    }

    /// Drops every task, timer and pending blocking job.
    pub fn kill(&self) {
        self.0.is_killed.store(true, Relaxed);
        self.0.is_paused.store(false, Relaxed);
        let mut state = self.0.state.lock();
        let tasks = mem::take(&mut state.tasks);
        let _discarded = (mem::take(&mut state.suspended_tasks), mem::take(&mut state.timers));
        let _queued = mem::take(&mut state.run_queue);
        drop(state);
        for (_, task) in tasks {
            let _future = task.future.lock().take();
        }
    }

    /// Stops polling the tasks. The clock goes on, as it does under SIGSTOP.
    pub fn pause(&self) {
        self.0.is_paused.store(!self.is_killed(), Relaxed);
    }

    /// Ends a pause.
    pub fn resume(&self) {
        self.0.is_paused.store(false, Relaxed);
        let tasks = mem::take(&mut self.0.state.lock().suspended_tasks);
        self.0.executor.queues.lock().ready_tasks.extend(tasks);
    }

    /// Simulates a hung disk: none of the next `job_count` blocking jobs runs within `duration`.
    pub fn stall_disk(&self, job_count: u64, duration: Duration) {
        let mut state = self.0.state.lock();
        (state.stalled_job_count, state.disk_stall_end) = (job_count, self.now() + duration);
    }

    /// Like [`Process::stall_disk`], for the next blocking job that another one spawns.
    pub fn stall_nested_job(&self, duration: Duration) {
        self.0.state.lock().nested_stall_end = Some(self.now() + duration);
    }

    /// Sets the speed of the disk and of the CPU from now on.
    pub fn set_slowness(&self, slowness: Slowness) {
        self.0.state.lock().slowness = slowness;
    }

    /// Makes [`Runtime::read_cpu_times`] show a saturated machine for `duration`. No task is delayed.
    pub fn report_cpu_contention(&self, duration: Duration) {
        let now = self.now();
        self.0.state.lock().contention_period = now..now + duration;
    }

    /// Returns how long a task that becomes ready now waits for the CPU.
    pub(crate) fn get_queue_delay(&self) -> Duration {
        let state = self.0.state.lock();
        state.slowness.poll_duration * state.run_queue.len() as u32
    }

    fn schedule_queued_task(&self, state: &State) {
        let executor = &self.0.executor;
        let time_ns = executor.get_time_ns() + state.slowness.poll_duration.as_nanos() as u64;
        let process = self.clone();
        executor.schedule_event(time_ns, move || {
            let mut state = process.0.state.lock();
            let Some(task) = state.run_queue.pop_front() else { return };
            if !state.run_queue.is_empty() {
                process.schedule_queued_task(&state);
            }
            drop(state);
            task.poll_future();
        });
    }

    /// Moves the process's clock forward by `duration`.
    pub fn advance_clock(&self, duration: Duration) {
        self.0.clock_offset_ns.fetch_add(duration.as_nanos() as u64, Relaxed);
        self.schedule_timer_event(&mut self.0.state.lock());
    }

    pub(crate) fn set_trace_context(&self) {
        trace::set_context(self.0.executor.get_time_ns(), self.0.options.label);
    }

    fn read_clock_ns(&self) -> u64 {
        let elapsed = u128::from(self.0.executor.get_time_ns()) * self.0.clock_rate;
        self.0.clock_offset_ns.load(Relaxed) + (elapsed >> RATE_SHIFT) as u64
    }

    /// Ensures that an event fires no later than the earliest timer is due.
    fn schedule_timer_event(&self, state: &mut State) {
        let Some(((deadline_ns, _), _)) = state.timers.first_key_value() else { return };
        let elapsed_ns = deadline_ns.saturating_sub(self.0.clock_offset_ns.load(Relaxed));
        let time_ns = (u128::from(elapsed_ns) << RATE_SHIFT).div_ceil(self.0.clock_rate);
        let time_ns = u64::try_from(time_ns).unwrap_or(u64::MAX);
        if time_ns < state.timer_event_ns {
            state.timer_event_ns = time_ns;
            let process = self.clone();
            self.0.executor.schedule_event(time_ns, move || process.fire_timers(time_ns));
        }
    }

    fn fire_timers(&self, event_ns: u64) {
        let mut state = self.0.state.lock();
        if state.timer_event_ns != event_ns {
            return;
        }
        state.timer_event_ns = u64::MAX;
        let due_keys = ..=(self.read_clock_ns(), u64::MAX);
        let due_timers: Vec<_> = state.timers.extract_if(due_keys, |_, _| true).collect();
        self.schedule_timer_event(&mut state);
        drop(state);
        due_timers.into_iter().for_each(|(_, waker)| waker.wake());
    }
}

impl Runtime for Process {
    fn now(&self) -> Instant {
        Duration::from_nanos(self.read_clock_ns())
    }

    fn get_unix_time(&self) -> Duration {
        match self.0.executor.unix_origin_ns.load(Relaxed) {
            0 => self.now(),
            origin_ns => {
                let error_ns = self.0.options.wall_clock_error_s * 1_000_000_000;
                Duration::from_nanos(
                    (origin_ns + self.0.executor.get_time_ns()).saturating_add_signed(error_ns),
                )
            }
        }
    }

    fn read_cpu_times(&self) -> Option<(Duration, Duration)> {
        let period = self.0.state.lock().contention_period.clone();
        let duration = self.now().min(period.end).saturating_sub(period.start);
        Some((duration / 32, duration - duration / 32))
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let deadline_ns = u64::try_from(deadline.as_nanos()).unwrap_or(u64::MAX);
        Box::pin(Sleep { process: self.clone(), deadline_ns, key: None })
    }

    fn spawn_boxed(&self, future: BoxFuture<'static, ()>) {
        if self.is_killed() {
            return;
        }
        let mut state = self.0.state.lock();
        let task = Arc::new(Task {
            process: self.clone(),
            key: state.tasks.vacant_key(),
            is_queued: AtomicBool::new(false),
            future: Mutex::new(Some(future)),
        });
        task.wake_by_ref();
        state.tasks.insert(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let max_delay = self.0.options.max_disk_delay;
        let mut state = self.0.state.lock();
        let mut delay = state.random.generate_skewed_duration(max_delay);
        let latency = state.slowness.commit_latency;
        if state.is_running_deferred_job && !latency.is_zero() {
            delay += latency / 2 + state.random.generate_duration(latency);
        }
        if state.stalled_job_count > 0 {
            state.stalled_job_count -= 1;
            delay += state.disk_stall_end.saturating_sub(self.now());
        }
        if state.is_running_job
            && let Some(end) = state.nested_stall_end.take()
        {
            delay += end.saturating_sub(self.now());
        }
        drop(state);
        let (sleep, process) = (self.as_runtime().sleep(delay), self.clone());
        self.as_runtime().spawn(async move {
            sleep.await;
            process.0.state.lock().is_running_job = true;
            job();
            process.0.state.lock().is_running_job = false;
        });
    }

    fn defer_job(&self, job: Box<dyn FnOnce() + Send>) {
        self.0.state.lock().is_running_deferred_job = true;
        job();
        self.0.state.lock().is_running_deferred_job = false;
    }

    fn generate_u64(&self) -> u64 {
        self.0.state.lock().random.generate_u64()
    }
}

/// Yields at least once, so that a loop of expired sleeps counts against the step limit.
struct Sleep {
    process: Process,
    deadline_ns: u64,
    key: Option<TimerKey>,
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Sleep { process, deadline_ns, key } = self.get_mut();
        if key.is_some() && process.read_clock_ns() >= *deadline_ns {
            return Poll::Ready(());
        }
        let mut state = process.0.state.lock();
        state.created_timer_count += 1;
        let key = *key.get_or_insert((*deadline_ns, state.created_timer_count));
        let replaced_waker = state.timers.insert(key, context.waker().clone());
        if replaced_waker.is_none() {
            process.schedule_timer_event(&mut state);
        }
        drop(state);
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let _waker = self.key.and_then(|key| self.process.0.state.lock().timers.remove(&key));
    }
}
