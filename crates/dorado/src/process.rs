//! Signals and resource limits of this process.

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Receives SIGINT and SIGTERM. From its creation on, they no longer end the process.
pub struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
}

impl StopSignals {
    /// Installs the signal handlers.
    pub fn register() -> anyhow::Result<StopSignals> {
        Ok(StopSignals {
            interrupt: signal(SignalKind::interrupt()).context("cannot handle SIGINT")?,
            terminate: signal(SignalKind::terminate()).context("cannot handle SIGTERM")?,
        })
    }

    /// Completes at the next signal.
    pub async fn wait_for_signal(&mut self) {
        tokio::select! {
            _ = self.interrupt.recv() => {}
            _ = self.terminate.recv() => {}
        }
    }

    /// Returns the result of `operation`, or drops it and fails if a signal arrives first.
    pub async fn run_until_signal<T>(
        &mut self,
        operation: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            biased;
            () = self.wait_for_signal() => anyhow::bail!("interrupted by a signal"),
            result = operation => result,
        }
    }
}

/// Raises the soft limit on open files to the hard limit: the usual 1,024 is below the number of
/// connections of a busy peer.
pub fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        eprintln!("warning: cannot raise the open file limit ({limit:?}): {error}");
    }
}

/// Limits glibc to `arena_count` heaps. By default each blocking thread gets its own, and each heap
/// keeps the memory of its largest flush or compaction. See `journal/footprint.md`.
///
/// Also lets a heap keep the buffers of a scan for the next one, which would otherwise fault their
/// pages in again. See `journal/scan-speed.md`.
#[cfg(target_env = "gnu")]
pub fn configure_allocator(arena_count: usize) {
    // SAFETY: `mallopt` takes no pointer, and no other thread is running yet.
    #[allow(unsafe_code)]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, arena_count.try_into().unwrap_or(libc::c_int::MAX));
        libc::mallopt(libc::M_MMAP_THRESHOLD, 2 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 << 20);
    }
}

/// Returns the free pages of glibc's heaps to the system at an interval. glibc does that by itself only
/// for the top of a heap, and only beyond the threshold of [`configure_allocator`], so an idle peer
/// would keep the memory of its start or of its last burst. See `journal/footprint.md`.
#[cfg(target_env = "gnu")]
pub async fn trim_heaps_periodically() {
    const TRIM_INTERVAL: std::time::Duration = std::time::Duration::from_secs(10);
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        // SAFETY: `malloc_trim` takes no pointer, and locks each heap that it trims.
        #[allow(unsafe_code)]
        unsafe {
            libc::malloc_trim(0);
        }
    }
}
