//! The routine of a synced holder: fill the slot, and then keep it complete.

use std::{collections::BTreeSet, pin::pin, sync::Arc};

use dorado_core::{WriteId, region::Role, survey::FillState, timing::Timing};
use dorado_storage::Sequence;
use futures::future::{join3, select};

use super::{
    Maintenance,
    suspension::{PassResult, Suspension},
    task::RangeTask,
};

impl Maintenance {
    pub(super) async fn maintain_fragments(self: &Arc<Self>, task: &RangeTask, slot_index: usize) {
        if task.state.lock().fill_state == FillState::Filling {
            let is_complete = self.fill_slot(task, slot_index).await;
            self.set_fill_state(task, is_complete);
        }
        join3(
            self.keep_slot_complete(task, slot_index),
            self.release_space(task),
            self.update_spares(task, slot_index),
        )
        .await;
    }

    async fn keep_slot_complete(self: &Arc<Self>, task: &RangeTask, slot_index: usize) {
        let mut suspension = Suspension::for_fragments();
        let mut result = PassResult::Complete;
        let Timing { repair_interval, max_repair_delay, .. } = *self.timing;
        let mut delay = repair_interval;
        let mut skipped_writes = BTreeSet::new();
        loop {
            self.sleep_with_jitter(delay).await;
            suspension.wait_until_due(self, task, result).await;
            let is_complete =
                self.repair_missed_writes(task, slot_index, &mut skipped_writes).await;
            self.set_fill_state(task, is_complete);
            delay = if is_complete {
                repair_interval
            } else {
                (delay + repair_interval).min(max_repair_delay)
            };
            result = match suspension.list_answering_peers() {
                _ if is_complete => PassResult::Complete,
                Some(_) if !self.can_store_lacking_fragment(task, slot_index) => {
                    PassResult::StoreFull
                }
                Some(sources) if self.is_repair_blocked(task, slot_index, &sources).await => {
                    PassResult::Blocked
                }
                _ => PassResult::Failed,
            };
        }
    }

    /// Drops the purged tombstones, and hands off the fragments of other slots. Neither waits for
    /// repair, which may need their space.
    async fn release_space(self: &Arc<Self>, task: &RangeTask) {
        while self.drop_purged_tombstones(task).is_err() {
            self.sleep_with_jitter(self.timing.repair_interval).await;
        }
        // No request adds a fragment of another slot.
        let summary = self.regions.get_summary(&task.range, Role::Synced);
        if !summary.is_ok_and(|summary| summary.foreign_count == 0) {
            self.hand_off_surplus(task).await;
        }
    }

    /// Completes once the fragments that this holder or spare should not have are handed off.
    pub(super) async fn hand_off_surplus(self: &Arc<Self>, task: &RangeTask) {
        let mut suspension = Suspension::for_fragments();
        let mut result = PassResult::Failed;
        while result != PassResult::Complete {
            self.sleep_with_jitter(self.timing.repair_interval).await;
            suspension.wait_until_due(self, task, result).await;
            let reports = self.survey_holders(task).await;
            suspension.record_reports(task, &reports);
            result = self.hand_off_fragments(task, &reports).await;
        }
    }

    /// Obtains the fragment of every entry, and then of every unreferenced write that may yet get one.
    /// Returns true if no entry lacks its fragment.
    async fn fill_slot(self: &Arc<Self>, task: &RangeTask, slot_index: usize) -> bool {
        let mut is_complete = self
            .repair_slot(task, slot_index, Sequence::MAX, &BTreeSet::new())
            .await
            .unwrap_or(false);
        tracing::debug!(range = ?task.range, slot_index, is_complete, "ended the first repair");
        // After an overload the unreferenced writes are many, and committed ones must not wait for them.
        let repair_committed = async {
            let mut skipped_writes = BTreeSet::new();
            loop {
                self.sleep_with_jitter(self.timing.max_repair_delay).await;
                is_complete =
                    self.repair_missed_writes(task, slot_index, &mut skipped_writes).await;
            }
        };
        select(pin!(self.repair_unreferenced_writes(task, slot_index)), pin!(repair_committed))
            .await;
        is_complete
    }

    /// Returns true if only recent entries lack their fragment. Those are probably still in flight.
    /// A refused write also makes its row recent, so an entry is among `skipped_writes` only once.
    async fn repair_missed_writes(
        self: &Arc<Self>,
        task: &RangeTask,
        slot_index: usize,
        skipped_writes: &mut BTreeSet<WriteId>,
    ) -> bool {
        let first_recent_sequence = self.regions.get_first_recent_sequence();
        let recent_writes =
            self.list_recent_lacking_writes(task, slot_index, first_recent_sequence);
        let overdue_writes = std::mem::replace(skipped_writes, recent_writes.unwrap_or_default());
        self.repair_slot(task, slot_index, first_recent_sequence, &overdue_writes)
            .await
            .unwrap_or(false)
    }

    fn set_fill_state(self: &Arc<Self>, task: &RangeTask, is_complete: bool) {
        let fill_state = if is_complete { FillState::Complete } else { FillState::Incomplete };
        if std::mem::replace(&mut task.state.lock().fill_state, fill_state) != fill_state {
            self.request_leader_check(task, None);
        }
    }
}
