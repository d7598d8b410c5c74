//! A single-threaded discrete-event executor on virtual time.
//!
//! A run is deterministic because every choice has one source: the next task is drawn from the
//! seed among those that are ready, and events run in the order of their time and then of their
//! creation. Time advances only when no task is ready. The locks are never contended; they exist
//! because the peer's interfaces are `Send + Sync`. No lock of the executor is held while a task
//! or an event runs or is dropped, so both may call back into it.

mod process;
#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    mem,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use process::Task;
pub use process::{Process, ProcessOptions, Slowness};
use slab::Slab;

use crate::{Random, Violation, ViolationKind, trace};

type Callback = Box<dyn FnOnce() + Send>;

/// Runs the tasks and events of one simulation.
pub struct Executor {
    now_ns: AtomicU64,
    /// The Unix time at virtual time zero. While it is 0, each wall clock is its process's own clock.
    unix_origin_ns: AtomicU64,
    step_count: AtomicU64,
    is_aborted: AtomicBool,
    queues: Mutex<Queues>,
}

struct Queues {
    random: Random,
    ready_tasks: Vec<Arc<Task>>,
    /// The time, the creation number and the key in `callbacks` of each event.
    events: BinaryHeap<Reverse<(u64, u64, usize)>>,
    callbacks: Slab<Callback>,
    created_event_count: u64,
    violation: Option<Violation>,
}

enum Step {
    Task(Arc<Task>),
    Event(u64, Callback),
}

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

impl Executor {
    /// Returns an executor at time zero that draws its scheduling order from `random`.
    pub fn new(random: Random) -> Arc<Executor> {
        Arc::new(Executor {
            now_ns: AtomicU64::new(0),
            unix_origin_ns: AtomicU64::new(0),
            step_count: AtomicU64::new(0),
            is_aborted: AtomicBool::new(false),
            queues: Mutex::new(Queues {
                random,
                ready_tasks: Vec::new(),
                events: BinaryHeap::new(),
                callbacks: Slab::new(),
                created_event_count: 0,
                violation: None,
            }),
        })
    }

    /// Returns the virtual time.
    pub fn get_time(&self) -> Duration {
        Duration::from_nanos(self.get_time_ns())
    }

    pub(crate) fn get_unix_time(&self) -> Duration {
        Duration::from_nanos(self.unix_origin_ns.load(Relaxed) + self.get_time_ns())
    }

    pub(crate) fn set_unix_time(&self, unix_time: Duration) {
        self.unix_origin_ns.store(unix_time.as_nanos() as u64 - self.get_time_ns(), Relaxed);
    }

    pub(crate) fn get_time_ns(&self) -> u64 {
        self.now_ns.load(Relaxed)
    }

    /// Returns the number of task polls and events so far.
    pub fn get_step_count(&self) -> u64 {
        self.step_count.load(Relaxed)
    }

    /// Runs `callback` at `time_ns`, or next if that time has passed.
    pub(crate) fn schedule_event(&self, time_ns: u64, callback: impl FnOnce() + Send + 'static) {
        let queues = &mut *self.queues.lock();
        let key = queues.callbacks.insert(Box::new(callback));
        queues.created_event_count += 1;
        let time_ns = time_ns.max(self.get_time_ns());
        queues.events.push(Reverse((time_ns, queues.created_event_count, key)));
    }

    /// Makes [`Executor::run_until_complete`] return `violation`, unless it has an earlier one.
    pub fn abort_run(&self, violation: Violation) {
        self.queues.lock().violation.get_or_insert(violation);
        self.is_aborted.store(true, Relaxed);
    }

    /// Runs tasks and events until `future` completes or the step count reaches `step_limit`.
    pub fn run_until_complete<F: Future>(
        &self,
        step_limit: u64,
        future: F,
    ) -> Result<F::Output, Violation> {
        let mut future = pin!(future);
        let is_woken = Arc::new(WakeFlag(AtomicBool::new(true)));
        let waker = Waker::from(is_woken.clone());
        for step_count in self.get_step_count()..step_limit {
            self.step_count.store(step_count + 1, Relaxed);
            let mut poll = Poll::Pending;
            if is_woken.0.load(Relaxed) {
                is_woken.0.store(false, Relaxed);
                trace::set_context(self.get_time_ns(), None);
                poll = future.as_mut().poll(&mut Context::from_waker(&waker));
            } else {
                self.run_step()?;
            }
            if self.is_aborted.load(Relaxed) {
                return Err(self.queues.lock().violation.clone().expect("set by abort_run"));
            }
            if let Poll::Ready(output) = poll {
                return Ok(output);
            }
        }
        let detail = format!("reached {step_limit} steps at {}", trace::format_context().trim());
        Err(ViolationKind::NoProgress.with_detail(detail))
    }

    /// Runs the ready tasks and the events before `end_ns`, and then sets the time to `end_ns`.
    pub(crate) fn run_until(&self, end_ns: u64) {
        while self.queues.lock().has_step_before(end_ns) {
            self.run_step().expect("a step is pending");
        }
        self.now_ns.store(end_ns, Relaxed);
    }

    fn run_step(&self) -> Result<(), Violation> {
        let step = self.queues.lock().pop_step();
        match step {
            Some(Step::Task(task)) => task.run_when_due(),
            Some(Step::Event(time_ns, callback)) => {
                self.now_ns.store(time_ns, Relaxed);
                trace::set_context(time_ns, None);
                callback();
            }
            None => {
                return Err(ViolationKind::NoProgress.with_detail("no task or event is pending"));
            }
        }
        Ok(())
    }

    /// Drops the queued tasks and events, which refer to this executor. Call it once every
    /// process has been killed.
    pub fn clear_queues(&self) {
        let mut queues = self.queues.lock();
        queues.events.clear();
        let _discarded = (mem::take(&mut queues.ready_tasks), mem::take(&mut queues.callbacks));
        drop(queues);
    }
}

impl Queues {
    fn has_step_before(&self, end_ns: u64) -> bool {
        !self.ready_tasks.is_empty()
            || self.events.peek().is_some_and(|Reverse((time_ns, ..))| *time_ns < end_ns)
    }

    fn pop_step(&mut self) -> Option<Step> {
        if self.ready_tasks.is_empty() {
            let Reverse((time_ns, _, key)) = self.events.pop()?;
            return Some(Step::Event(time_ns, self.callbacks.remove(key)));
        }
        let index = self.random.generate_below(self.ready_tasks.len());
        Some(Step::Task(self.ready_tasks.swap_remove(index)))
    }
}
