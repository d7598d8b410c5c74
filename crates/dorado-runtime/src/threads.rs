//! Spreads a busy peer's connections over further threads, each with a single-threaded scheduler.
//!
//! The task of a connection is *movable*: before each poll it moves to the thread that the current
//! count assigns it. The tasks that it spawns run on its thread, so a request seldom wakes another.
//! A thread starts when it is first needed, and no timer runs, so an idle peer pays nothing.

use std::{
    cell::Cell,
    future::{pending, poll_fn},
    io,
    ops::Range,
    sync::{
        Arc, Mutex, OnceLock, PoisonError,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};

use futures::{
    FutureExt,
    future::BoxFuture,
    task::{ArcWake, AtomicWaker, waker_ref},
};
use rustix::thread::{CpuSet, sched_getaffinity};
use tokio::runtime::{Builder, Handle};

use crate::thread_policy::{SAMPLE_PERIOD, SATURATED_FRACTION, ThreadPolicy, ThreadUsage};

/// A thread reads the clock once in this many polls.
const POLLS_PER_CHECK: u32 = 16;

struct Threads {
    origin: Instant,
    /// One for each thread that may run. The first is that of the main thread.
    handles: Vec<OnceLock<Handle>>,
    /// The first this many handles are set.
    active_count: AtomicUsize,
    next_task_number: AtomicUsize,
    policy: Mutex<ThreadPolicy>,
}

/// The totals of one thread since its start.
#[derive(Clone, Copy)]
struct SchedulerTimes {
    time: Instant,
    running: Duration,
    waiting: Duration,
    /// The idle and the total ticks of the cores that it may use. Only a saturated thread reads them.
    core_ticks: Option<(u64, u64)>,
}

/// Wakes whichever Tokio task runs a movable one now. That one's waker therefore never changes, and
/// may be stored once.
#[derive(Default)]
struct ForwardingWaker(AtomicWaker);

impl ArcWake for ForwardingWaker {
    fn wake_by_ref(this: &Arc<Self>) {
        this.0.wake();
    }
}

struct MovableTask {
    /// Selects its thread.
    number: usize,
    future: BoxFuture<'static, ()>,
    waker: Arc<ForwardingWaker>,
}

static THREADS: OnceLock<Threads> = OnceLock::new();

thread_local! {
    /// Set on the threads in [`THREADS`].
    static THREAD_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
    static POLL_COUNT: Cell<u32> = const { Cell::new(0) };
    static LAST_TIMES: Cell<Option<SchedulerTimes>> = const { Cell::new(None) };
}

fn read_scheduler_times(time: Instant) -> Option<SchedulerTimes> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut fields = text.split(' ').map(|field| field.parse().ok().map(Duration::from_nanos));
    Some(SchedulerTimes {
        time,
        running: fields.next()??,
        waiting: fields.next()??,
        core_ticks: None,
    })
}

fn read_core_ticks() -> Option<(u64, u64)> {
    // The fields of proc_stat(5) up to `steal`, of which `idle` and `iowait` are these.
    const FIELD_COUNT: usize = 8;
    const IDLE_FIELDS: Range<usize> = 3..5;
    let allowed_cores = sched_getaffinity(None).ok()?;
    let text = std::fs::read_to_string("/proc/stat").ok()?;
    let parse_core = |line: &str| {
        let (core, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
        core.parse().ok().filter(|core| *core < CpuSet::MAX_CPU && allowed_cores.is_set(*core))?;
        let ticks: Vec<u64> = fields.split(' ').take(FIELD_COUNT).flat_map(str::parse).collect();
        Some((ticks.get(IDLE_FIELDS)?.iter().sum::<u64>(), ticks.iter().sum::<u64>()))
    };
    text.lines().filter_map(parse_core).reduce(|sum, core| (sum.0 + core.0, sum.1 + core.1))
}

/// Returns the usage of the calling thread, once in each period.
fn measure_usage() -> Option<ThreadUsage> {
    POLL_COUNT.set((POLL_COUNT.get() + 1) % POLLS_PER_CHECK);
    let now = (POLL_COUNT.get() == 0).then(Instant::now)?;
    if LAST_TIMES.get().is_some_and(|last| now < last.time + SAMPLE_PERIOD) {
        return None;
    }
    // A kernel without these statistics shows an idle thread.
    let zero = SchedulerTimes {
        time: now,
        running: Duration::ZERO,
        waiting: Duration::ZERO,
        core_ticks: None,
    };
    let mut times = read_scheduler_times(now).unwrap_or(zero);
    let last = LAST_TIMES.replace(Some(times))?;
    let period = now - last.time;
    let running = times.running.saturating_sub(last.running).div_duration_f64(period);
    let waiting = times.waiting.saturating_sub(last.waiting).div_duration_f64(period);
    times.core_ticks = (running >= SATURATED_FRACTION).then(read_core_ticks).flatten();
    LAST_TIMES.set(Some(times));
    let idle_cores = times.core_ticks.zip(last.core_ticks).map_or(0.0, |(ticks, last_ticks)| {
        let total_ticks = ticks.1.saturating_sub(last_ticks.1).max(1);
        ticks.0.saturating_sub(last_ticks.0) as f64 / total_ticks as f64
    });
    Some(ThreadUsage { running, waiting, idle_cores })
}

fn start_thread(index: usize) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name(format!("dorado-{index}")).spawn(move || {
        THREAD_INDEX.set(Some(index));
        runtime.block_on(pending::<()>());
    })?;
    Ok(handle)
}

impl Threads {
    fn apply_usage(&self, usage: ThreadUsage) {
        let mut policy = self.policy.lock().unwrap_or_else(PoisonError::into_inner);
        let count = policy.handle_usage(usage, self.origin.elapsed());
        // If a thread cannot start, the peer goes on with those that it has.
        let is_running = |(index, handle): &(usize, &OnceLock<Handle>)| {
            handle.get().is_some() || start_thread(*index).is_ok_and(|new| handle.set(new).is_ok())
        };
        let running_count = self.handles[..count].iter().enumerate().take_while(is_running).count();
        self.active_count.store(running_count, Ordering::Release);
    }

    /// Polls `task` for as long as it belongs on the calling thread.
    fn run_task(&'static self, task: MovableTask) -> BoxFuture<'static, ()> {
        let number = task.number;
        let mut task = Some(task);
        let poll_task = poll_fn(move |context| {
            if let Some(usage) = measure_usage() {
                self.apply_usage(usage);
            }
            let index = number % self.active_count.load(Ordering::Acquire);
            if let Some(task) = task.take_if(|_| THREAD_INDEX.get() != Some(index)) {
                let handle = self.handles[index].get().expect("an active thread has a handle");
                handle.spawn(self.run_task(task));
            }
            let Some(MovableTask { future, waker, .. }) = &mut task else { return Poll::Ready(()) };
            waker.0.register(context.waker());
            future.poll_unpin(&mut Context::from_waker(&waker_ref(waker)))
        });
        poll_task.boxed()
    }
}

/// Lets movable tasks use up to `max_count` threads, of which the calling one is the first. It must
/// run the process's single-threaded Tokio runtime. Only the first call has an effect.
pub fn allow_threads(max_count: usize) {
    THREADS.get_or_init(|| {
        THREAD_INDEX.set(Some(0));
        let further_handles = (1..max_count).map(|_| OnceLock::new());
        Threads {
            origin: Instant::now(),
            handles: [Handle::current().into()].into_iter().chain(further_handles).collect(),
            active_count: AtomicUsize::new(1),
            next_task_number: AtomicUsize::new(0),
            policy: Mutex::new(ThreadPolicy::new(max_count)),
        }
    });
}

/// Returns a future to spawn, which runs `task` on one of the threads of [`allow_threads`]. It
/// completes when `task` does, or has moved.
pub fn make_movable(task: impl Future<Output = ()> + Send + 'static) -> BoxFuture<'static, ()> {
    match THREADS.get() {
        Some(threads) => {
            let number = threads.next_task_number.fetch_add(1, Ordering::Relaxed);
            threads.run_task(MovableTask { number, future: task.boxed(), waker: Arc::default() })
        }
        None => task.boxed(),
    }
}

/// Returns true on one of the threads of [`allow_threads`].
pub(crate) fn is_peer_thread() -> bool {
    THREAD_INDEX.get().is_some()
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;

    use super::*;

    #[test]
    fn task_moves_to_its_thread_and_its_first_waker_still_wakes_it() {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            allow_threads(2);
            let threads = THREADS.get().unwrap();
            threads.next_task_number.store(1, Ordering::Relaxed);
            let (sender, receiver) = oneshot::channel();
            let mut first_waker = None;
            let mut thread_indexes = Vec::new();
            let wake_twice = poll_fn(move |context| {
                thread_indexes.push(THREAD_INDEX.get());
                if thread_indexes.len() == 3 {
                    return Poll::Ready(thread_indexes.clone());
                }
                let usage = ThreadUsage { running: 1.0, waiting: 0.0, idle_cores: 1.0 };
                threads.apply_usage(usage);
                first_waker.get_or_insert_with(|| context.waker().clone()).wake_by_ref();
                Poll::Pending
            });
            tokio::spawn(make_movable(wake_twice.map(|indexes| drop(sender.send(indexes)))));
            let indexes = tokio::time::timeout(Duration::from_secs(60), receiver).await;
            assert_eq!(indexes.unwrap().unwrap(), [Some(0), Some(1), Some(1)]);
        });
    }
}
