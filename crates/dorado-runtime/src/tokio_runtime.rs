//! The production runtime.

use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;

use crate::{Instant, Runtime};

/// Tokio's scheduler and clock, and the operating system's randomness.
pub struct TokioRuntime {
    handle: tokio::runtime::Handle,
    origin: tokio::time::Instant,
}

impl TokioRuntime {
    /// Wraps the Tokio runtime of the calling task.
    pub fn from_current() -> TokioRuntime {
        let handle = tokio::runtime::Handle::current();
        TokioRuntime { handle, origin: tokio::time::Instant::now() }
    }
}

impl Runtime for TokioRuntime {
    fn now(&self) -> Instant {
        self.origin.elapsed()
    }

    fn get_unix_time(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep_until(self.origin + deadline))
    }

    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        self.handle.spawn(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.handle.spawn_blocking(job);
    }

    fn defer_job(&self, job: Box<dyn FnOnce() + Send>) {
        self.handle.spawn(async move { job() });
    }

    fn generate_u64(&self) -> u64 {
        rand::random()
    }
}
