//! Decides when a holder surveys its range.
//!
//! Gossip reports failures, so surveys only need to be frequent while something is changing. Their
//! interval grows while they find the same state, which keeps an idle or stuck range cheap.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    maintenance::get_idle_survey_timeouts,
    quorum::SLOT_COUNT,
    survey::{Reports, get_leader_rank},
    timing::Timing,
};
use dorado_runtime::Instant;

use super::{Maintenance, task::RangeTask};

/// The longest survey interval of a degraded range, in steps.
const MAX_DEGRADED_STEPS: u32 = 6;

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
        timing: &Timing,
    ) -> Duration {
        let entry_digests = reports.0.iter().flatten().map(|report| report.summary.entry_digest);
        let is_healthy = reports.is_healthy();
        let entry_digest = entry_digests.max().unwrap_or(0);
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
            self.get_healthy_interval(0, timing)
        } else {
            timing.degraded_survey_step * (self.quiet_count + 1).min(MAX_DEGRADED_STEPS)
        }
    }

    /// Returns the longest interval that can follow the next survey.
    pub fn get_next_limit(&self, timing: &Timing) -> Duration {
        self.get_healthy_interval(1, timing)
    }

    fn get_healthy_interval(&self, further_count: u32, timing: &Timing) -> Duration {
        let quiet_count = if self.was_healthy { self.quiet_count + further_count } else { 0 };
        let idle_timeouts = get_idle_survey_timeouts(self.slot_count);
        // The step is 1 for the shortest idle interval, and takes 3 surveys to the longest.
        let step = idle_timeouts / 2 - 4;
        timing.failure_timeout
            * quiet_count.saturating_mul(step).saturating_add(2).min(idle_timeouts)
    }
}

/// A follower's plan to tell the leader of a failure. The leader may not hear the gossip that the
/// follower did, or may itself be dead.
struct Reminder {
    due_time: Instant,
    /// The wait after the next reminder, which may be lost. It doubles each time.
    retry_delay: Duration,
    /// The range's `next_survey_time` at the failure. A survey changes it, and so ends the reminders.
    next_survey_time: Instant,
}

impl Maintenance {
    /// Waits for `interval` or for a change, or without an `interval` until this holder should lead.
    pub(super) async fn wait_for_turn(
        self: &Arc<Self>,
        task: &RangeTask,
        slot_index: usize,
        interval: Option<Duration>,
    ) {
        match interval {
            Some(interval) => {
                _ = self.runtime.run_with_timeout(interval, task.wakeup.notified()).await
            }
            None => self.follow_leader(task, slot_index).await,
        }
        task.state.lock().is_check_requested = false;
    }

    /// Returns once the leader's surveys stop, another holder requests a survey, or every holder
    /// that precedes this one as leader is suspected.
    async fn follow_leader(self: &Arc<Self>, task: &RangeTask, slot_index: usize) {
        let start = self.runtime.now();
        let timeout = self.timing.failure_timeout;
        let rank = get_leader_rank(&task.route.descriptor, slot_index);
        let takeover_delay = self.timing.takeover_delay + self.timing.takeover_step * rank as u32;
        let mut reminder = None;
        loop {
            let now = self.runtime.now();
            let next_survey_time = task.state.lock().next_survey_time;
            let takeover_time = next_survey_time.max(start + timeout)
                + self.ring.rpc.extend_for_lag(takeover_delay);
            if takeover_time <= now {
                return;
            }
            reminder = reminder.and_then(|reminder| self.remind_leader(task, reminder));
            let wake_time =
                reminder.as_ref().map_or(takeover_time, |r| r.due_time.min(takeover_time));
            let wait = wake_time.saturating_sub(now);
            if self.runtime.run_with_timeout(wait, task.wakeup.notified()).await.is_none() {
                continue;
            }
            let is_check_requested = task.state.lock().is_check_requested;
            if is_check_requested || self.is_first_live(task, slot_index) {
                return;
            }
            // Further evidence must not postpone the reminders to a leader that has not surveyed.
            let next_survey_time = task.state.lock().next_survey_time;
            reminder.take_if(|reminder| reminder.next_survey_time != next_survey_time);
            reminder.get_or_insert(Reminder {
                due_time: self.runtime.now() + self.timing.reminder_delay,
                retry_delay: timeout,
                next_survey_time,
            });
        }
    }

    /// Sends `reminder` if it is due. Returns the next one, unless the failure has been dealt with.
    fn remind_leader(self: &Arc<Self>, task: &RangeTask, reminder: Reminder) -> Option<Reminder> {
        let has_surveyed = task.state.lock().next_survey_time != reminder.next_survey_time;
        if has_surveyed || self.ring.get_suspected_slots(&task.route.descriptor).is_empty() {
            return None;
        }
        let now = self.runtime.now();
        let retry_delay = reminder.retry_delay;
        if now < reminder.due_time {
            return Some(reminder);
        }
        self.request_leader_check(task, None);
        Some(Reminder { due_time: now + retry_delay, retry_delay: retry_delay * 2, ..reminder })
    }
}
