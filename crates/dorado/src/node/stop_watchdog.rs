//! Ends the process after a stop signal, even while the runtime's only thread is blocked.
//!
//! A start blocks on a prompt, on name resolution and on the disk. A peer tolerates an exit at any
//! moment, and one that has not started has no departure to announce.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::Context;
use tokio::runtime::Builder;

use crate::process::StopSignals;

/// Longer than the departure, and within the 10 s in which the process must exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(9);

/// A thread that waits for SIGINT and SIGTERM.
pub struct StopWatchdog {
    has_started: Arc<AtomicBool>,
}

impl StopWatchdog {
    /// From now on, a signal ends the process at once with exit code 0.
    pub fn spawn() -> anyhow::Result<StopWatchdog> {
        let runtime = Builder::new_current_thread().enable_io().build();
        // Leaked, because dropping a runtime inside another one panics.
        let runtime = &*Box::leak(Box::new(runtime.context("cannot start the signal runtime")?));
        let mut signals = {
            let _context = runtime.enter();
            StopSignals::register()?
        };
        let watchdog = StopWatchdog { has_started: Arc::default() };
        let has_started = watchdog.has_started.clone();
        let wait_and_exit = move || {
            runtime.block_on(signals.wait_for_signal());
            if has_started.load(Relaxed) {
                thread::sleep(EXIT_TIMEOUT);
            }
            std::process::exit(0)
        };
        thread::Builder::new().spawn(wait_and_exit).context("cannot start the signal thread")?;
        Ok(watchdog)
    }

    /// From now on, the peer has [`EXIT_TIMEOUT`] to stop by itself.
    pub fn allow_departure(self) {
        self.has_started.store(true, Relaxed);
    }
}
