//! Decides which holders are due for replacement.

use std::time::Duration;

use crate::{
    SlotSet, peer_health::Suspicion, planner::SurveyResult, quorum::SLOT_COUNT,
    repair_policy::get_replacement_delay, timing::Timing,
};

/// What a leader's failure detector knows of one holder.
#[derive(Clone, Copy, Debug)]
pub struct HolderHealth {
    /// The evidence that it has failed.
    pub suspicion: Suspicion,
    /// Since when every call to it has failed.
    pub failure_start: Option<Duration>,
}

/// What a leader remembers about the holders that do not answer its surveys.
#[derive(Debug, Default)]
pub struct Silences {
    /// When each holder first failed to answer, if it has not answered since.
    starts: [Option<Duration>; SLOT_COUNT],
    /// When the next of them becomes due for replacement.
    pub next_due_time: Option<Duration>,
}

impl Silences {
    /// Returns the silent holders that are due for replacement, and notes when the next one is.
    pub fn find_failed_slots(&mut self, survey: &SurveyResult, timing: &Timing) -> SlotSet {
        let SurveyResult { reports, holder_health, return_grace, now, .. } = survey;
        let unavailable_count = SLOT_COUNT - reports.get_complete_slots().len();
        let get_delay =
            |grace| get_replacement_delay(unavailable_count, timing.failure_timeout, grace);
        let get_due_time = |health: HolderHealth, silence_start: Duration| match health.suspicion {
            Suspicion::Confirmed => {
                health.failure_start.map_or(silence_start, |start| start.min(silence_start))
                    + get_delay(*return_grace)
            }
            // One broken connection does not show a departure, so even a grace of zero waits.
            Suspicion::Suspected => {
                silence_start + get_delay(return_grace.filter(|grace| !grace.is_zero()))
            }
            Suspicion::None => silence_start + timing.unresponsive_holder_timeout,
        };
        for (start, report) in self.starts.iter_mut().zip(&reports.0) {
            *start = report.is_none().then(|| start.unwrap_or(*now));
        }
        let due_times: [_; SLOT_COUNT] = std::array::from_fn(|index| {
            Some(get_due_time(holder_health[index], self.starts[index]?))
        });
        self.next_due_time = due_times.into_iter().flatten().filter(|time| time > now).min();
        let has_due_slot = due_times.iter().flatten().any(|time| time <= now);
        // Holders that failed together are replaced together, because each epoch restarts the repair.
        SlotSet::from_predicate(|index| {
            let is_confirmed = holder_health[index].suspicion == Suspicion::Confirmed;
            due_times[index].is_some_and(|time| time <= *now || has_due_slot && is_confirmed)
        })
    }
}
