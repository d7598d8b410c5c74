//! The timeout of one client request or maintenance job, and the reason that it reports.

use std::{collections::BTreeSet, fmt, pin::pin, sync::Arc, time::Duration};

use dorado_core::{overload::Priority, quorum::SLOT_COUNT};
use dorado_net::{Progress, REVOKED_REASON, TrafficClass};
use dorado_runtime::{Instant, Runtime};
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
    Survey,
    CompetingWrite,
    Revocation,
    /// So many holders have refused a request as overloaded that it has ended.
    Overload {
        holder_count: usize,
    },
    Quorum {
        /// What the holders were asked to do, in the past tense.
        action: &'static str,
        required_count: usize,
        answer_count: usize,
        not_synced_count: usize,
        restored_count: usize,
        full_count: usize,
        overloaded_count: usize,
    },
}

impl fmt::Display for BlockingReason {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            BlockingReason::Lookup => {
                write!(formatter, "no peer returned the descriptor of the range")
            }
            BlockingReason::Fragments => write!(formatter, "too few holders returned a fragment"),
            BlockingReason::Survey => {
                write!(formatter, "the survey of the holders did not end within the timeout")
            }
            BlockingReason::Revocation => write!(formatter, "{REVOKED_REASON}"),
            BlockingReason::Overload { holder_count } => {
                write!(
                    formatter,
                    "{holder_count} of the range's {SLOT_COUNT} holders are overloaded"
                )
            }
            BlockingReason::CompetingWrite => {
                write!(formatter, "other writes of its key are in progress")
            }
            BlockingReason::Quorum {
                action,
                required_count,
                answer_count,
                not_synced_count,
                restored_count,
                full_count,
                overloaded_count,
            } => {
                let unreachable_count = SLOT_COUNT
                    - answer_count
                    - not_synced_count
                    - restored_count
                    - full_count
                    - overloaded_count;
                let causes = [
                    (unreachable_count, "unreachable"),
                    (not_synced_count, "not synced"),
                    (restored_count, "restored from a copy or without witnesses"),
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
                )?;
                if full_count > SLOT_COUNT - required_count {
                    write!(formatter, "; their storage is full, {FULL_STORAGE_ADVICE}")?;
                }
                if restored_count > 0 {
                    formatter.write_str(
                        "; run `dorado confirm-move` for each directory that was only moved or upgraded",
                    )?;
                }
                Ok(())
            }
        }
    }
}

/// Ends each error of a write that lacks space, whether its admission or its holders have refused it.
pub const FULL_STORAGE_ADVICE: &str = "apart from the space for spares and repair; add peers, raise \
                                       --storage-limit or delete values";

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
    /// The priority of its reads and of its first store round at overloaded holders.
    pub priority: Priority,
    /// True if the time by which this peer wakes up late counts toward the timeout.
    counts_lag: bool,
    blocking_reason: Mutex<BlockingReason>,
    /// True if another peer had refused this one as revoked before the operation began.
    is_revoked: bool,
    /// The last chunk count that was seen, and when it was first seen.
    last_progress: Mutex<(u64, Instant)>,
    /// Each action of a round, with each age to which such a round has let its answers count.
    answer_ages: Mutex<BTreeSet<(&'static str, Duration)>>,
}

impl Operation {
    pub fn new(rpc: &Rpc, class: TrafficClass, timeout: Duration) -> Operation {
        Operation {
            runtime: rpc.runtime.clone(),
            class,
            timeout,
            progress: Progress::default(),
            priority: Priority::HIGHEST,
            counts_lag: true,
            blocking_reason: Mutex::default(),
            is_revoked: rpc.get_revocation_refusal().is_some(),
            last_progress: Mutex::new((0, rpc.runtime.now())),
            answer_ages: Mutex::default(),
        }
    }

    /// Returns an operation for maintenance, which lasts the longer the more its peer lags.
    pub fn for_maintenance(rpc: &Rpc, class: TrafficClass) -> Operation {
        let timeout = rpc.extend_for_lag(rpc.timing.maintenance_timeout);
        Operation { counts_lag: false, ..Operation::new(rpc, class, timeout) }
    }

    /// Returns how long a step may still wait without progress, and return before the timeout.
    pub fn get_remaining_time(&self) -> Duration {
        let (_, progress_time) = self.observe_progress();
        let idle_time = self.runtime.now() - progress_time;
        (self.timeout - self.timeout / PROGRESS_CHECK_COUNT).saturating_sub(idle_time)
    }

    fn observe_progress(&self) -> (u64, Instant) {
        let chunk_count = self.progress.get_chunk_count();
        let mut last_progress = self.last_progress.lock();
        if chunk_count != last_progress.0 {
            *last_progress = (chunk_count, self.runtime.now());
        }
        *last_progress
    }

    /// Returns an operation that shares this one's progress, and has a blocking reason of its own.
    pub fn create_part(&self) -> Operation {
        Operation {
            runtime: self.runtime.clone(),
            progress: self.progress.clone(),
            blocking_reason: Mutex::default(),
            last_progress: Mutex::new(self.observe_progress()),
            answer_ages: Mutex::default(),
            ..*self
        }
    }

    /// Records that a round for `action` allows answers of `max_age`. Returns false if an earlier one did.
    pub fn record_answer_age(&self, action: &'static str, max_age: Duration) -> bool {
        self.answer_ages.lock().insert((action, max_age))
    }

    pub fn get_blocking_reason(&self) -> BlockingReason {
        if self.is_revoked { BlockingReason::Revocation } else { *self.blocking_reason.lock() }
    }

    pub fn set_blocking_reason(&self, blocking_reason: BlockingReason) {
        *self.blocking_reason.lock() = blocking_reason;
    }

    /// Returns true if other writes of its key are what the operation last waited for.
    pub fn has_competing_write(&self) -> bool {
        matches!(*self.blocking_reason.lock(), BlockingReason::CompetingWrite)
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

    /// Returns the output of `future`, or the last blocking reason once the timeout passes.
    pub async fn run<F: Future>(&self, future: F) -> Result<F::Output, BlockingReason> {
        let output = self.run_with_idle_timeout(self.timeout, self.counts_lag, future).await;
        output.ok_or_else(|| self.get_blocking_reason())
    }

    /// Does the same. After the timeout, or if it is dropped, its requests that still wait for the
    /// uplink are discarded. They would otherwise keep an overloaded link busy for many minutes.
    pub async fn run_or_withdraw<F: Future>(&self, future: F) -> Result<F::Output, BlockingReason> {
        let mut guard = WithdrawalGuard(Some(&self.progress));
        let output = self.run(future).await?;
        guard.0.take();
        Ok(output)
    }

    /// Returns the output of `future`, or `None` after `idle_timeout` without progress. This peer's lag does not
    /// count, because the caller's hedge would add load to a starved CPU.
    pub async fn run_until_idle<F: Future>(
        &self,
        idle_timeout: Duration,
        future: F,
    ) -> Option<F::Output> {
        self.run_with_idle_timeout(idle_timeout, false, future).await
    }

    /// The longest lag never counts, so that one pause of the process fails no request.
    async fn run_with_idle_timeout<F: Future>(
        &self,
        idle_timeout: Duration,
        counts_lag: bool,
        future: F,
    ) -> Option<F::Output> {
        let (mut future, interval) = (pin!(future), idle_timeout / PROGRESS_CHECK_COUNT);
        let mut chunk_count = self.observe_progress().0;
        let (mut idle_time, mut max_lag) = (Duration::ZERO, Duration::ZERO);
        loop {
            let check_time = self.runtime.now() + interval;
            if let Some(output) = self.runtime.run_with_timeout(interval, &mut future).await {
                return Some(output);
            }
            let previous_count = std::mem::replace(&mut chunk_count, self.observe_progress().0);
            if chunk_count != previous_count {
                (idle_time, max_lag) = (Duration::ZERO, Duration::ZERO);
                continue;
            }
            idle_time += interval;
            if counts_lag {
                let lag = self.runtime.now().saturating_sub(check_time);
                idle_time += lag.min(max_lag);
                max_lag = max_lag.max(lag);
            }
            if idle_time >= interval * PROGRESS_CHECK_COUNT {
                return None;
            }
        }
    }
}
