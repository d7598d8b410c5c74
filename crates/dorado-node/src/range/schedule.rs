//! Decides when a holder surveys its range.
//!
//! Gossip reports failures, so surveys only need to be frequent while something is changing. Their
//! interval grows while they find the same state, which keeps an idle or stuck range cheap.

use std::{sync::Arc, time::Duration};

use dorado_core::quorum::SLOT_COUNT;
use dorado_runtime::Instant;

use super::{
    survey::{Reports, get_leader_rank},
    task::RangeTask,
};
use crate::peer::Peer;

/// The longest interval between surveys, in failure timeouts. It grows with the slots per holder, so
/// that an idle peer's traffic does not.
pub const MAX_IDLE_TIMEOUTS: u32 = 40;
const MIN_IDLE_TIMEOUTS: u64 = 10;
const SLOTS_PER_IDLE_TIMEOUT: u64 = 3;

/// The interval of a leader's surveys.
#[derive(Default)]
pub struct SurveySchedule {
    /// Consecutive surveys that found nothing new.
    quiet_count: u32,
    was_healthy: bool,
    entry_digest: u64,
    /// The mean over the holders.
    slot_count: u64,
}

impl SurveySchedule {
    /// Returns the interval after a survey that led to no proposal.
    pub fn record_survey(
        &mut self,
        reports: &Reports,
        is_waiting: bool,
        failure_timeout: Duration,
    ) -> Duration {
        let entry_digests = reports.0.iter().flatten().map(|report| report.summary.entry_digest);
        let (is_healthy, entry_digest) = (reports.is_healthy(), entry_digests.max().unwrap_or(0));
        let is_active =
            is_waiting || entry_digest != self.entry_digest || reports.has_divergent_entries();
        let is_quiet = is_healthy == self.was_healthy && !(is_healthy && is_active);
        let slot_counts = reports.0.iter().flatten().map(|report| report.load.slot_count);
        *self = SurveySchedule {
            slot_count: slot_counts.fold(0, u64::saturating_add) / SLOT_COUNT as u64,
            quiet_count: if is_quiet { self.quiet_count + 1 } else { 0 },
            was_healthy: is_healthy,
            entry_digest,
        };
        if is_healthy {
            self.get_healthy_interval(0, failure_timeout)
        } else {
            failure_timeout * (self.quiet_count + 1).min(6) / 3
        }
    }

    /// Returns the longest interval that can follow the next survey.
    pub fn get_next_limit(&self, failure_timeout: Duration) -> Duration {
        self.get_healthy_interval(1, failure_timeout)
    }

    fn get_healthy_interval(&self, further_count: u32, failure_timeout: Duration) -> Duration {
        let quiet_count = if self.was_healthy { self.quiet_count + further_count } else { 0 };
        let idle_timeouts = (self.slot_count / SLOTS_PER_IDLE_TIMEOUT)
            .clamp(MIN_IDLE_TIMEOUTS, MAX_IDLE_TIMEOUTS.into()) as u32;
        // The step is 1 for the shortest idle interval, and takes 3 surveys to the longest.
        let step = idle_timeouts / 2 - 4;
        failure_timeout * quiet_count.saturating_mul(step).saturating_add(2).min(idle_timeouts)
    }
}

impl Peer {
    /// Waits for `interval`, or without one until the leader's surveys stop. A request ends the
    /// wait early, and so does a change if this holder seems to be the leader.
    pub(super) async fn wait_for_turn(
        self: &Arc<Self>,
        task: &RangeTask,
        slot_index: usize,
        interval: Option<Duration>,
    ) {
        let rank = get_leader_rank(&task.route.descriptor, slot_index);
        let takeover_delay = self.config.failure_timeout * (9 + rank as u32) / 6;
        let start = self.runtime.now();
        // When to tell the leader of a failure, unless a survey has changed `next_survey_time` by then.
        let mut reminder: Option<(Instant, Instant)> = None;
        loop {
            let (now, next_survey_time) = (self.runtime.now(), task.state.lock().next_survey_time);
            let due_time = match interval {
                Some(interval) => start + interval,
                None => next_survey_time.max(start + self.config.failure_timeout) + takeover_delay,
            };
            if due_time <= now {
                return;
            }
            if reminder.take_if(|(time, _)| *time <= now).is_some_and(|r| r.1 == next_survey_time) {
                self.request_leader_check(task, None);
            }
            let wake_time = reminder.map_or(due_time, |(time, _)| time.min(due_time));
            if self
                .runtime
                .run_with_timeout(wake_time - now, task.wakeup.notified())
                .await
                .is_some()
            {
                let is_requested = std::mem::take(&mut task.state.lock().is_check_requested);
                if is_requested || interval.is_some() || self.is_first_live(task, slot_index) {
                    return;
                }
                // The leader may not hear the gossip that this holder did, or may itself be dead.
                if !self.get_suspected_slots(&task.route.descriptor).is_empty() {
                    let time = self.runtime.now() + self.config.failure_timeout / 6;
                    reminder.get_or_insert((time, task.state.lock().next_survey_time));
                }
            }
        }
    }
}
