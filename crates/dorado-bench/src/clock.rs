//! Time, retries and duration flags. Every recorded time is an offset from one monotonic origin.

use std::time::Duration;

use anyhow::Result;
pub use dorado_core::duration::parse_duration;
use tokio::time::Instant;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// A monotonic clock that starts at 0.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    /// Returns a clock whose origin is now.
    pub fn start() -> Clock {
        Clock { origin: Instant::now() }
    }

    /// Returns the time since the origin.
    pub fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    /// Sleeps until the clock reads `time`.
    pub async fn sleep_until(&self, time: Duration) {
        tokio::time::sleep_until(self.origin + time).await;
    }
}

/// Repeats `attempt` until it succeeds, or returns its last error once `timeout` has passed.
pub async fn retry_until_timeout<T, E, Attempt: Future<Output = Result<T, E>>>(
    timeout: Duration,
    mut attempt: impl FnMut() -> Attempt,
) -> Result<T, E> {
    let clock = Clock::start();
    loop {
        match attempt().await {
            Err(_) if clock.now() < timeout => tokio::time::sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

/// Parses a duration flag that must be greater than 0.
pub fn parse_positive_duration(text: &str) -> Result<Duration> {
    let duration = parse_duration(text)?;
    anyhow::ensure!(!duration.is_zero(), "duration must be greater than 0");
    Ok(duration)
}
