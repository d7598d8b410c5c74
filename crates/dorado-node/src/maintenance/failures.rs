//! Decides which holders are due for replacement.

use std::cell::LazyCell;

use dorado_core::{
    SlotSet,
    peer_health::Suspicion,
    quorum::{SLOT_COUNT, SYNC_QUORUM},
    region::Role,
    repair_policy::get_replacement_delay,
    survey::Reports,
};
use dorado_runtime::Instant;

use super::{Maintenance, task::RangeTask};

/// What a leader remembers about the holders that do not answer its surveys.
#[derive(Default)]
pub struct Silences {
    /// When each holder first failed to answer, if it has not answered since.
    starts: [Option<Instant>; SLOT_COUNT],
    /// When the next of them becomes due for replacement.
    pub next_due_time: Option<Instant>,
}

impl Maintenance {
    /// Returns the holders that are due for replacement, and notes when the next one is.
    pub(super) fn find_failed_slots(
        &self,
        task: &RangeTask,
        reports: &Reports,
        silences: &mut Silences,
    ) -> SlotSet {
        let (now, timeout) = (self.runtime.now(), self.timing.failure_timeout);
        let unavailable_count = SLOT_COUNT - reports.get_complete_slots().len();
        let grace = LazyCell::new(|| self.ring.rpc.get_health().get_return_grace(now));
        let get_peer = |index: usize| task.route.descriptor.slots[index].contact.id;
        let get_due_time = |index: usize, silence_start: Instant| {
            let peer = get_peer(index);
            if self.ring.get_suspicion(peer) == Suspicion::Confirmed {
                let failure_start = self.ring.rpc.get_health().get_failure_start(peer);
                failure_start.map_or(silence_start, |start| start.min(silence_start))
                    + get_replacement_delay(unavailable_count, timeout, *grace)
            } else if self.ring.is_suspected(peer) {
                // One broken connection does not show a departure, so even a grace of zero waits.
                let grace = grace.filter(|grace| !grace.is_zero());
                silence_start + get_replacement_delay(unavailable_count, timeout, grace)
            } else {
                silence_start + self.timing.unresponsive_holder_timeout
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
                time <= now
                    || has_due_slot
                        && self.ring.get_suspicion(get_peer(index)) == Suspicion::Confirmed
            })
        };
        SlotSet::from_predicate(is_failed) | self.find_overdue_syncs(task, reports)
    }

    /// A holder may answer and still never finish Sync, as on a full disk.
    fn find_overdue_syncs(&self, task: &RangeTask, reports: &Reports) -> SlotSet {
        let deadline = task.start_time + self.timing.unsynced_holder_timeout;
        let is_overdue = self.runtime.now() >= deadline
            && reports.get_slots_with_role(Role::Synced).len() >= SYNC_QUORUM;
        reports.select_slots(|report| is_overdue && report.role != Role::Synced)
    }
}
