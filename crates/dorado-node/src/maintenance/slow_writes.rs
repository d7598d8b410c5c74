//! What a holder knows of writes that are still in flight, so that maintenance does not undo them.
//!
//! Only their success depends on it. A write that maintenance overtakes starts again or is refused.

use std::collections::BTreeMap;

use dorado_core::{Entry, Epoch, HashInterval, Key, RangeId};
use dorado_runtime::Instant;

use super::Maintenance;

const MIN_LARGE_GROUP_ROWS: usize = 32;

/// The signs of slow writes in one range.
#[derive(Default)]
pub struct SlowWrites {
    /// Until when the pending fragments that were stored at each epoch are kept.
    fragment_deadlines: BTreeMap<Epoch, Instant>,
    /// When the commits of versions up to the floor are expected to have ended.
    seal_time: Option<Instant>,
}

impl SlowWrites {
    /// Adds what is known of the same keys at the previous epoch, unless it has expired.
    pub fn add_predecessor(&mut self, other: &SlowWrites, now: Instant) {
        self.fragment_deadlines
            .extend(other.fragment_deadlines.iter().filter(|(_, deadline)| now < **deadline));
        self.seal_time = self.seal_time.max(other.seal_time);
    }

    /// Returns the epochs at which a writer may still be storing fragments.
    pub fn list_storing_epochs(&self, now: Instant) -> Vec<Epoch> {
        self.fragment_deadlines
            .iter()
            .filter_map(|(epoch, deadline)| (now < *deadline).then_some(*epoch))
            .collect()
    }

    /// Returns true if a writer may still be committing a version that a seal would refuse.
    pub fn is_committing(&self, now: Instant) -> bool {
        Some(now) < self.seal_time
    }
}

impl Maintenance {
    /// Keeps the pending fragments of `range` for a while after a store request with `row_count` rows.
    ///
    /// A request without rows says that its round is still waiting for other holders. On a slow
    /// uplink that may queue behind the rest of a large group, which therefore gets time in advance.
    pub fn postpone_garbage_collection(&self, range: &RangeId, row_count: usize) {
        let delay = match row_count {
            0 => self.timing.store_keepalive_timeout,
            1..MIN_LARGE_GROUP_ROWS => return,
            _ => self.timing.large_group_timeout,
        };
        let deadline = self.runtime.now() + delay;
        for task in self.list_overlapping_tasks(&range.rectangle) {
            let deadlines = &mut task.state.lock().slow_writes.fragment_deadlines;
            let known = deadlines.entry(range.epoch).or_insert(deadline);
            *known = deadline.max(*known);
        }
    }

    /// Ends the postponement, because a store round at `range` has given up.
    pub fn resume_garbage_collection(&self, range: &RangeId) {
        for task in self.list_overlapping_tasks(&range.rectangle) {
            task.state.lock().slow_writes.fragment_deadlines.remove(&range.epoch);
        }
    }

    /// Postpones the seal if it would refuse one of `entries`. The later they arrive in the epoch,
    /// the slower their writer is, and the longer it needs to repeat both rounds.
    pub fn postpone_seal(&self, entries: &[(Key, Entry)]) {
        let find_task = |(key, _): &(Key, Entry)| self.find_task(key, HashInterval::from_key(key));
        let Some(task) = entries.first().and_then(find_task) else { return };
        let counters = task.route.descriptor.counters;
        let is_endangered = |(_, entry): &(Key, Entry)| {
            (counters.sealed + 1..=counters.floor).contains(&entry.version.counter)
        };
        if entries.iter().any(is_endangered) {
            let now = self.runtime.now();
            let delay = (self.timing.mature_epoch_age + (now - task.start_time) * 2)
                .min(self.timing.max_seal_delay);
            let seal_time = &mut task.state.lock().slow_writes.seal_time;
            *seal_time = Some(now + delay).max(*seal_time);
        }
    }
}
