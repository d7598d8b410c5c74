//! The timeout of one client request or maintenance job, and the reason that it reports.

use std::{
    fmt,
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use dorado_core::{admission::Priority, quorum::SLOT_COUNT};
use dorado_net::{Progress, TrafficClass};
use dorado_runtime::Runtime;
use parking_lot::Mutex;

use super::Rpc;

/// How often per timeout an operation looks for progress.
const PROGRESS_CHECK_COUNT: u32 = 8;

/// What an operation is waiting for.
#[derive(Clone, Copy, Debug, Default)]
pub enum BlockingReason {
    #[default]
    Lookup,
    Fragments,
    Quorum {
        /// What the holders were asked to do, in the past tense.
        action: &'static str,
        required_count: usize,
        answer_count: usize,
        not_synced_count: usize,
        restored_count: usize,
        full_count: usize,
        overloaded_count: usize,
        /// The holders whose last call failed, including those that are not synced, restored or full.
        failed_count: usize,
    },
}

impl BlockingReason {
    /// Returns true if a quorum lacks only because of holders that refused as overloaded.
    pub fn is_overload(&self) -> bool {
        matches!(*self, BlockingReason::Quorum { required_count, overloaded_count, failed_count, .. }
            if (required_count..required_count + overloaded_count).contains(&(SLOT_COUNT - failed_count)))
    }
}

impl fmt::Display for BlockingReason {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            BlockingReason::Lookup => {
                write!(formatter, "no peer returned the descriptor of the range")
            }
            BlockingReason::Fragments => write!(formatter, "too few holders returned a fragment"),
            BlockingReason::Quorum {
                action,
                required_count,
                answer_count,
                not_synced_count,
                restored_count,
                full_count,
                overloaded_count,
                failed_count,
            } => {
                let unreachable_count =
                    failed_count - not_synced_count - restored_count - full_count;
                // An overload ends the round at once, so the other holders had no time to answer.
                let late_count = match self.is_overload() {
                    true => 0,
                    false => {
                        SLOT_COUNT.saturating_sub(answer_count + failed_count + overloaded_count)
                    }
                };
                let causes = [
                    (unreachable_count, "unreachable"),
                    (late_count, "did not answer in time"),
                    (not_synced_count, "not synced"),
                    (restored_count, "restored from a copy"),
                    (full_count, "full"),
                    (overloaded_count, "overloaded"),
                ];
                let causes = causes.iter().filter(|(count, _)| *count > 0);
                let causes: Vec<_> =
                    causes.map(|(count, cause)| format!("{count} {cause}")).collect();
                write!(
                    formatter,
                    "{answer_count} of {SLOT_COUNT} holders {action}, {required_count} required ({})",
                    causes.join(", ")
                )
            }
        }
    }
}

struct WithdrawalGuard<'a>(Option<&'a Progress>);

impl Drop for WithdrawalGuard<'_> {
    fn drop(&mut self) {
        self.0.into_iter().for_each(Progress::withdraw_requests);
    }
}

/// Bounds the time that retries may take without progress.
pub struct Operation {
    runtime: Arc<dyn Runtime>,
    pub class: TrafficClass,
    pub timeout: Duration,
    /// Advances with the chunks of large first attempts, and with finished parts of a batch.
    pub progress: Progress,
    blocking_reason: Mutex<BlockingReason>,
    priority: Mutex<Priority>,
    is_refused: AtomicBool,
}

impl Operation {
    pub fn new(rpc: &Rpc, class: TrafficClass, timeout: Duration) -> Operation {
        Operation {
            runtime: rpc.runtime.clone(),
            class,
            timeout,
            progress: Progress::default(),
            blocking_reason: Mutex::default(),
            priority: Mutex::new(Priority::HIGHEST),
            is_refused: AtomicBool::new(false),
        }
    }

    /// Returns an operation for maintenance.
    pub fn for_maintenance(rpc: &Rpc, class: TrafficClass) -> Operation {
        Operation::new(rpc, class, rpc.timing.maintenance_timeout)
    }

    pub fn set_blocking_reason(&self, blocking_reason: BlockingReason) {
        if !self.is_refused() {
            *self.blocking_reason.lock() = blocking_reason;
        }
    }

    pub fn get_priority(&self) -> Priority {
        *self.priority.lock()
    }

    /// Sets the priority of later requests. At the highest, which is the default, the operation waits
    /// for overloaded holders, and an earlier refusal that has not ended it yet is void.
    pub fn set_priority(&self, priority: Priority) {
        *self.priority.lock() = priority;
        self.is_refused.store(false, Relaxed);
    }

    /// Ends the operation when its future next waits, unless it has the highest priority.
    pub fn handle_overloaded_holders(&self) {
        self.is_refused.store(self.get_priority() < Priority::HIGHEST, Relaxed);
    }

    /// Returns true if overloaded holders have ended the operation.
    pub fn is_refused(&self) -> bool {
        self.is_refused.load(Relaxed)
    }

    /// Returns the answers of the last round, if it asked for `action` and had too few, or else 0.
    pub fn count_insufficient_answers(&self, action: &str) -> usize {
        match *self.blocking_reason.lock() {
            BlockingReason::Quorum {
                action: last_action, answer_count, required_count, ..
            } if last_action == action && answer_count < required_count => answer_count,
            _ => 0,
        }
    }

    /// Returns the output of `future`, or the last blocking reason after the timeout or a refusal.
    pub async fn run<F: Future>(&self, future: F) -> Result<F::Output, BlockingReason> {
        let mut future = pin!(future);
        let run_until_refused = poll_fn(|context| match future.as_mut().poll(context) {
            Poll::Pending if self.is_refused() => Poll::Ready(None),
            poll => poll.map(Some),
        });
        let output = self.run_until_idle(self.timeout, run_until_refused).await.flatten();
        output.ok_or_else(|| *self.blocking_reason.lock())
    }

    /// Does the same. After the timeout, or if it is dropped, its requests that still wait for the
    /// uplink are discarded. They would otherwise keep an overloaded link busy for many minutes.
    pub async fn run_or_withdraw<F: Future>(&self, future: F) -> Result<F::Output, BlockingReason> {
        let mut guard = WithdrawalGuard(Some(&self.progress));
        let output = self.run(future).await?;
        guard.0.take();
        Ok(output)
    }

    /// Returns the output of `future`, or `None` after `idle_timeout` without progress.
    pub async fn run_until_idle<F: Future>(
        &self,
        idle_timeout: Duration,
        future: F,
    ) -> Option<F::Output> {
        let mut future = pin!(future);
        let mut chunk_count = self.progress.get_chunk_count();
        let mut idle_count = 0;
        while idle_count < PROGRESS_CHECK_COUNT {
            let interval = idle_timeout / PROGRESS_CHECK_COUNT;
            if let Some(output) = self.runtime.run_with_timeout(interval, &mut future).await {
                return Some(output);
            }
            let previous_count =
                std::mem::replace(&mut chunk_count, self.progress.get_chunk_count());
            idle_count = if chunk_count == previous_count { idle_count + 1 } else { 0 };
        }
        None
    }
}
