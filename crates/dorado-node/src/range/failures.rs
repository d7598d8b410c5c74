//! Decides which holders are due for replacement.

use std::cell::LazyCell;

use dorado_core::{
    SlotSet,
    quorum::{SLOT_COUNT, SYNC_QUORUM},
    region::Role,
    repair_policy::get_replacement_delay,
};
use dorado_runtime::Instant;

use super::{survey::Reports, task::RangeTask};
use crate::peer::Peer;

/// Failure timeouts after which a holder is replaced that is connected but answers no survey, as
/// after a disk failure.
const UNRESPONSIVE_TIMEOUTS: u32 = 6;
/// Failure timeouts from the start of an epoch after which an unsynced holder is replaced.
const SYNC_TIMEOUTS: u32 = 20;

/// What a leader remembers about the holders that do not answer its surveys.
#[derive(Default)]
pub struct Silences {
    /// When each holder first failed to answer, if it has not answered since.
    starts: [Option<Instant>; SLOT_COUNT],
    /// When the next of them becomes due for replacement.
    pub next_due_time: Option<Instant>,
}

impl Peer {
    /// Returns the holders that are due for replacement, and notes when the next one is.
    pub(super) fn find_failed_slots(
        &self,
        task: &RangeTask,
        reports: &Reports,
        silences: &mut Silences,
    ) -> SlotSet {
        let (now, timeout) = (self.runtime.now(), self.config.failure_timeout);
        let unavailable_count = SLOT_COUNT - reports.get_complete_slots().len();
        let grace = LazyCell::new(|| self.liveness.lock().get_return_grace(now));
        let get_peer = |index: usize| task.route.descriptor.slots[index].contact.id;
        let get_due_time = |index: usize, silence_start: Instant| {
            let peer = get_peer(index);
            if self.is_failure_confirmed(peer) {
                let failure_start = self.liveness.lock().get_failure_start(peer);
                failure_start.map_or(silence_start, |start| start.min(silence_start))
                    + get_replacement_delay(unavailable_count, timeout, *grace)
            } else if self.is_suspected(peer) {
                // One broken connection does not show a departure, so even a grace of zero waits.
                let grace = grace.filter(|grace| !grace.is_zero());
                silence_start + get_replacement_delay(unavailable_count, timeout, grace)
            } else {
                silence_start + timeout * UNRESPONSIVE_TIMEOUTS
            }
        };
        for (start, report) in silences.starts.iter_mut().zip(&reports.0) {
            *start = report.is_none().then(|| start.unwrap_or(now));
        }
        let due_times: [_; SLOT_COUNT] =
            std::array::from_fn(|index| Some(get_due_time(index, silences.starts[index]?)));
        silences.next_due_time = due_times.into_iter().flatten().filter(|time| *time > now).min();
        let has_due_slot = due_times.into_iter().flatten().any(|time| time <= now);
        // Holders that failed together are replaced together, because each epoch restarts the repair.
        let is_failed = |index: usize| {
            due_times[index].is_some_and(|time| {
                time <= now || has_due_slot && self.is_failure_confirmed(get_peer(index))
            })
        };
        SlotSet::from_predicate(is_failed) | self.find_overdue_syncs(task, reports)
    }

    /// A holder may answer and still never finish Sync, as on a full disk.
    fn find_overdue_syncs(&self, task: &RangeTask, reports: &Reports) -> SlotSet {
        let deadline = task.start_time + self.config.failure_timeout * SYNC_TIMEOUTS;
        let is_overdue = self.runtime.now() >= deadline
            && reports.get_slots_with_role(Role::Synced).len() >= SYNC_QUORUM;
        reports.select_slots(|report| is_overdue && report.role != Role::Synced)
    }
}
