//! Tasks, time and randomness, behind an interface that the simulator replaces.
//!
//! Code that runs in the simulator must be deterministic given its [`Runtime`]. It uses no
//! `std::time::Instant`, thread, randomly seeded hash map, unbiased `select!` or
//! `tokio::sync::watch` (which wakes its waiters in a random order).

#[cfg(feature = "tokio")]
mod tokio_runtime;

use std::{pin::pin, time::Duration};

use futures::{
    channel::oneshot,
    future::{BoxFuture, Either, select},
};
#[cfg(feature = "tokio")]
pub use tokio_runtime::TokioRuntime;

/// A reading of the monotonic clock: the time since an arbitrary origin.
pub type Instant = Duration;

/// The scheduler, clock and random number generator of one peer.
pub trait Runtime: Send + Sync + 'static {
    /// Reads the monotonic clock.
    fn now(&self) -> Instant;

    /// Reads the wall clock, which may be wrong and may jump, so no answer depends on it. A runtime
    /// without one starts in 1970.
    fn get_unix_time(&self) -> Duration {
        self.now()
    }

    /// Returns for how long the scheduler's thread has run on a CPU, and for how long it has waited for
    /// one. It is `None` if the system does not tell.
    fn read_cpu_times(&self) -> Option<(Duration, Duration)> {
        None
    }

    /// Completes once [`Runtime::now`] has reached `deadline`.
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;

    /// Runs `task` until it completes or the peer stops.
    fn spawn_boxed(&self, task: BoxFuture<'static, ()>);

    /// Runs `job`, which may block on the disk, without delaying other tasks.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);

    /// Runs the short `job` on the scheduler, after the tasks that are ready. That order only lets
    /// work be batched, so a runtime without a run queue in order runs it at once.
    fn defer_job(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    /// Returns 64 uniformly random bits.
    fn generate_u64(&self) -> u64;
}

impl dyn Runtime {
    /// Runs `task` until it completes or the peer stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_boxed(Box::pin(task));
    }

    /// Runs `job` with [`Runtime::spawn_blocking`], and returns its result.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.spawn_blocking(Box::new(move || drop(sender.send(job()))));
        match receiver.await {
            Ok(result) => result,
            // The runtime discards jobs only while the peer stops, which also ends this task.
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }

    /// Completes after `duration`.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.now() + duration)
    }

    /// Returns the output of `future`, or `None` if `timeout` elapses first.
    pub async fn run_with_timeout<F: Future>(
        &self,
        timeout: Duration,
        future: F,
    ) -> Option<F::Output> {
        // Most futures are ready at once, and then need no timer.
        let timer = async { self.sleep(timeout).await };
        match select(pin!(future), pin!(timer)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    /// Returns a random integer below `bound`, or 0 if `bound` is 0.
    pub fn generate_below(&self, bound: usize) -> usize {
        ((u128::from(self.generate_u64()) * bound as u128) >> 64) as usize
    }

    /// Returns a random duration between 0.75 and 1.25 times `duration`.
    pub fn add_jitter(&self, duration: Duration) -> Duration {
        duration * (768 + self.generate_below(512) as u32) / 1024
    }

    /// Keeps `count` random elements of `items`, in random order.
    pub fn sample_items<T>(&self, mut items: Vec<T>, count: usize) -> Vec<T> {
        for index in 0..count.min(items.len()) {
            let other_index = index + self.generate_below(items.len() - index);
            items.swap(index, other_index);
        }
        items.truncate(count);
        items
    }
}
