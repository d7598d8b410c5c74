//! Decides which holders are due for replacement.

use std::time::Duration;

use crate::{
    Descriptor, SlotSet,
    peer_health::Suspicion,
    planner::SurveyResult,
    quorum::{SLOT_COUNT, SYNC_QUORUM},
    region::Role,
    repair_policy::get_replacement_delay,
    timing::Timing,
};

/// What a leader's failure detector knows of one holder.
#[derive(Clone, Copy, Debug)]
pub struct HolderHealth {
    /// The evidence that it has failed.
    pub suspicion: Suspicion,
    /// Since when every call to it has failed.
    pub failure_start: Option<Duration>,
    /// True if its host says that its process is not running.
    pub is_absent: bool,
    /// When it last answered a survey late.
    pub late_answer_time: Option<Duration>,
}

/// What a leader remembers about the holders that do not answer its surveys, or do not finish Sync.
/// It outlasts an epoch, because a range may have a new one more often than any deadline.
#[derive(Clone, Debug, Default)]
pub struct Silences {
    /// When each holder first failed to answer, if it has not answered since.
    starts: [Option<Duration>; SLOT_COUNT],
    /// Since when each holder has answered as not synced, while enough others were synced to copy from.
    unsynced_starts: [Option<Duration>; SLOT_COUNT],
    last_survey_time: Duration,
    /// When the next silent holder becomes due for replacement.
    pub next_due_time: Option<Duration>,
}

impl Silences {
    /// Forgets the slots that have another holder in `next` than in `previous`.
    pub fn handle_new_epoch(&mut self, previous: &Descriptor, next: &Descriptor) {
        for (index, (old, new)) in previous.slots.iter().zip(&next.slots).enumerate() {
            // A peer that restarts before every Sync ends keeps its deadline for that.
            if (old.contact.id, old.synced_epoch) != (new.contact.id, new.synced_epoch) {
                self.unsynced_starts[index] = None;
            }
            if old.entry_epoch != new.entry_epoch {
                self.starts[index] = None;
            }
        }
    }

    /// Returns true if the holder of `slot_index` did not answer the last survey, and that is recent.
    pub fn is_silent(&self, slot_index: usize, now: Duration, timing: &Timing) -> bool {
        self.starts[slot_index].is_some() && now < self.last_survey_time + timing.max_survey_gap
    }

    /// Returns the holders that answer and still do not finish Sync, as on a full disk.
    fn find_overdue_syncs(&mut self, survey: &SurveyResult, timing: &Timing) -> SlotSet {
        let synced = survey.reports.get_slots_with_role(Role::Synced);
        let unsynced = survey.reports.get_slots_with_role(Role::Unsynced) - synced;
        for (index, start) in self.unsynced_starts.iter_mut().enumerate() {
            let can_sync = unsynced.contains(index) && synced.len() >= SYNC_QUORUM;
            *start = can_sync.then(|| start.unwrap_or(survey.now));
        }
        let timeout = extend_timeout(timing.unsynced_holder_timeout, survey, timing);
        SlotSet::from_predicate(|index| {
            self.unsynced_starts[index].is_some_and(|start| survey.now >= start + timeout)
        })
    }

    /// Returns the holders that are due for replacement, and notes when the next silent one is.
    pub fn find_failed_slots(&mut self, survey: &SurveyResult, timing: &Timing) -> SlotSet {
        let SurveyResult { reports, holder_health, return_grace, now, .. } = survey;
        // A holder that did not lead meanwhile has not seen whether the others recovered.
        if *now >= self.last_survey_time + survey.duration + timing.max_survey_gap {
            *self = Silences::default();
        }
        self.last_survey_time = *now;
        let overdue_syncs = self.find_overdue_syncs(survey, timing);
        let unavailable_count = SLOT_COUNT - reports.get_complete_slots().len();
        let get_delay =
            |grace| get_replacement_delay(unavailable_count, timing.failure_timeout, grace);
        // To a leader that lags, the transport's timeouts show only that the holder lags too.
        let get_earliest_time = |health: HolderHealth, silence_start: Duration| {
            let lag_delay = timing.failure_timeout.mul_f64(survey.slowdown - 1.0);
            silence_start + if health.is_absent { Duration::ZERO } else { lag_delay }
        };
        let get_due_time = |health: HolderHealth, silence_start: Duration| match health.suspicion {
            Suspicion::Confirmed => {
                health.failure_start.map_or(silence_start, |start| start.min(silence_start))
                    + get_delay(*return_grace)
            }
            // One broken connection does not show a departure, so even a grace of zero waits.
            Suspicion::Suspected => {
                silence_start + get_delay(return_grace.filter(|grace| !grace.is_zero()))
            }
            Suspicion::None => {
                silence_start + extend_timeout(timing.unresponsive_holder_timeout, survey, timing)
            }
        };
        // The time that a survey waits for slow holders counts as the silence of those that fail.
        let overdue_time = *now - survey.duration.saturating_sub(timing.failure_timeout);
        for (index, start) in self.starts.iter_mut().enumerate() {
            let late_answer_time = holder_health[index].late_answer_time.unwrap_or_default();
            *start = (reports.0[index].is_none())
                .then(|| start.unwrap_or(overdue_time).max(late_answer_time));
        }
        let times: [_; SLOT_COUNT] = std::array::from_fn(|index| {
            let (health, start) = (holder_health[index], self.starts[index]?);
            let earliest_time = get_earliest_time(health, start);
            Some((earliest_time, get_due_time(health, start).max(earliest_time)))
        });
        let due_times = times.iter().flatten().map(|(_, due_time)| due_time);
        self.next_due_time = due_times.clone().filter(|time| *time > now).min().copied();
        let has_due_slot = due_times.min().is_some_and(|time| time <= now);
        // Holders that failed together are replaced together, because each epoch restarts the repair.
        SlotSet::from_predicate(|index| {
            let joins = has_due_slot && holder_health[index].suspicion == Suspicion::Confirmed;
            times[index].is_some_and(|(earliest_time, due_time)| {
                *now >= if joins { earliest_time } else { due_time }
            })
        }) | overdue_syncs
    }
}

/// Returns the `timeout` of a connected holder, which grows with the leader's lag or the survey's duration.
fn extend_timeout(timeout: Duration, survey: &SurveyResult, timing: &Timing) -> Duration {
    let timeout_count = survey.duration.div_duration_f64(timing.failure_timeout).floor();
    timeout.mul_f64(survey.slowdown.max(timeout_count))
}
