//! The production runtime.

use std::{
    fs::File,
    io::{Read, Seek},
    time::{Duration, SystemTime},
};

use futures::future::BoxFuture;

use crate::{Instant, Runtime};

/// Tokio's scheduler and clock, and the operating system's randomness.
pub struct TokioRuntime {
    handle: tokio::runtime::Handle,
    origin: tokio::time::Instant,
    /// Linux's scheduler statistics of one thread.
    statistics_file: Option<File>,
}

impl TokioRuntime {
    /// Wraps the Tokio runtime of the calling task.
    pub fn from_current() -> TokioRuntime {
        let handle = tokio::runtime::Handle::current();
        TokioRuntime { handle, origin: tokio::time::Instant::now(), statistics_file: None }
    }

    /// Makes [`Runtime::read_cpu_times`] return those of the calling thread, which runs the tasks of a
    /// single-threaded runtime.
    pub fn with_cpu_times(self) -> TokioRuntime {
        TokioRuntime { statistics_file: File::open("/proc/thread-self/schedstat").ok(), ..self }
    }
}

impl Runtime for TokioRuntime {
    fn now(&self) -> Instant {
        self.origin.elapsed()
    }

    fn get_unix_time(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn read_cpu_times(&self) -> Option<(Duration, Duration)> {
        let (mut file, mut buffer) = (self.statistics_file.as_ref()?, [0; 64]);
        // Only files on disks are read with `pread`, so a fault test of that call reaches nothing else.
        let length = file.rewind().and_then(|()| file.read(&mut buffer)).ok()?;
        let fields = str::from_utf8(&buffer[..length]).ok()?.split_whitespace();
        let mut times = fields.map_while(|field| field.parse().ok()).map(Duration::from_nanos);
        times.next().zip(times.next())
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn run_time_of_a_busy_thread_grows() {
        let executor = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let _context = executor.enter();
        let runtime = TokioRuntime::from_current().with_cpu_times();
        // A kernel without `CONFIG_SCHED_INFO` has no such file.
        if runtime.statistics_file.is_some() {
            let (first_run_time, _) = runtime.read_cpu_times().unwrap();
            while runtime.read_cpu_times().unwrap().0 == first_run_time {
                assert!(runtime.now() < Duration::from_secs(60), "the run time is constant");
            }
        }
    }
}
