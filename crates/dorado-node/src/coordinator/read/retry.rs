//! Decides whether a page with unavailable keys is read again.

use std::time::Duration;

use dorado_runtime::Instant;

use super::page::RecordPage;

/// Further reads of a page in which one version stays undecodable, because a holder may have been
/// briefly unreachable. They also end once half of the timeout has passed.
const MAX_REPEATED_FAILURES: u32 = 5;
/// Reads of one page in all. Their transfers count as progress, so the timeout does not end them.
const MAX_READ_COUNT: u32 = 256;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(10);

/// How the next attempt is made.
pub enum Retry {
    /// At once, with the fragments that have arrived.
    Resume,
    /// At once and without them. A key that is overwritten often needs its entry and its fragments
    /// in one answer.
    Restart,
    /// After this delay, with the fragments that have arrived.
    ResumeAfter(Duration),
}

/// The attempts that are left for one page.
pub struct RetryBudget {
    read_count: u32,
    repeated_failure_count: u32,
    /// When repeated failures stop being retried.
    deadline: Instant,
}

impl RetryBudget {
    pub fn new(now: Instant, timeout: Duration) -> RetryBudget {
        RetryBudget { read_count: 0, repeated_failure_count: 0, deadline: now + timeout / 2 }
    }

    /// Counts an attempt that a newer descriptor has ended. Returns `None` if no attempt is left.
    pub fn handle_epoch_change(&mut self) -> Option<Retry> {
        self.charge_read(Retry::Resume)
    }

    /// Counts an attempt that returned `page`, after one that returned `previous`. Returns `None` if
    /// `page` is the result.
    pub fn handle_page(
        &mut self,
        page: &RecordPage,
        previous: Option<&RecordPage>,
        now: Instant,
    ) -> Option<Retry> {
        if page.unavailable.is_empty() {
            return None;
        }
        let Some(previous) = previous else { return self.charge_read(Retry::Resume) };
        // A version that failed only once has probably been overwritten since it was chosen.
        if !page.unavailable.iter().any(|(key, entry)| previous.unavailable.get(key) == Some(entry))
        {
            return self.charge_read(Retry::Restart);
        }
        self.repeated_failure_count += 1;
        if self.repeated_failure_count == MAX_REPEATED_FAILURES || now >= self.deadline {
            return None;
        }
        self.charge_read(Retry::ResumeAfter(FIRST_RETRY_DELAY * (1 << self.repeated_failure_count)))
    }

    fn charge_read(&mut self, retry: Retry) -> Option<Retry> {
        self.read_count += 1;
        (self.read_count < MAX_READ_COUNT).then_some(retry)
    }
}
