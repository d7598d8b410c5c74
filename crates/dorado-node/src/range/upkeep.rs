//! The routine of a synced holder: fill the slot, then keep it complete and free of garbage.

use std::sync::Arc;

use dorado_core::region::Role;
use dorado_storage::Sequence;

use super::{garbage::GarbageCollector, task::RangeTask};
use crate::{peer::Peer, rpc::messages::FillState};

/// The longest wait after a pass that could not obtain every fragment, in failure timeouts.
const MAX_RETRY_TIMEOUTS: u32 = 4;

impl Peer {
    pub(super) async fn maintain_fragments(self: &Arc<Self>, task: &RangeTask, slot_index: usize) {
        if task.state.lock().fill_state == FillState::Filling {
            let is_complete = self.repair_slot(task, slot_index, Sequence::MAX).await;
            tracing::debug!(range = ?task.range, slot_index, ?is_complete, "ended the first repair");
            // A loose fragment may yet get an entry, and would then need its redundancy.
            let _ = self.repair_loose(task, slot_index).await;
            self.set_fill_state(task, is_complete.unwrap_or(false));
        }
        self.collect_old_garbage(task).await;
        let mut collector = GarbageCollector::default();
        let mut delay_timeouts = 1;
        let mut has_purged = false;
        loop {
            has_purged = has_purged || self.drop_purged_tombstones(task).is_ok();
            self.sleep_with_jitter(self.config.failure_timeout * delay_timeouts).await;
            let Ok(summary) =
                self.holder.read_region(&task.range, Role::Synced, |held| held.summary)
            else {
                continue;
            };
            // The fragment of a recent entry is probably still in flight from its writer.
            let first_recent_sequence = self.holder.get_first_recent_sequence();
            let is_complete =
                self.repair_slot(task, slot_index, first_recent_sequence).await.unwrap_or(false);
            self.set_fill_state(task, is_complete);
            delay_timeouts =
                if is_complete { 1 } else { (delay_timeouts + 1).min(MAX_RETRY_TIMEOUTS) };
            if summary.value.foreign_count > 0 {
                let _ = self.hand_off_fragments(task).await;
            }
            collector.handle_tick(self, task, summary.value.loose_count).await;
        }
    }

    fn set_fill_state(self: &Arc<Self>, task: &RangeTask, is_complete: bool) {
        let fill_state = if is_complete { FillState::Complete } else { FillState::Incomplete };
        if std::mem::replace(&mut task.state.lock().fill_state, fill_state) != fill_state {
            self.request_leader_check(task, None);
        }
    }
}
