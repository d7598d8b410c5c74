//! Hands fragments to the holders of their slots, and forgets ranges that this peer has left.
//!
//! A fragment is deleted only after its slot's holder has confirmed a durable copy, and only while
//! this peer is still at the epoch of that confirmation. The same path serves an outgoing holder
//! and a peer that returns, several epochs later, with fragments of a slot that it no longer has.

use std::sync::Arc;

use bytes::Bytes;
use dorado_core::{
    Key, RangeId, SlotSet, WriteId,
    packing::{MAX_ROW_COUNT, Rows},
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    region::Role,
    row::find_fragment,
};
use dorado_net::{MAX_MESSAGE_BYTES, TrafficClass};

use super::task::RangeTask;
use crate::{
    holder::Outcome,
    peer::Peer,
    rpc::{
        Encoded, Operation,
        messages::{FillState, Message, OfferFragments, PutFragments, RangeRequest, Refusal},
    },
};

/// The longest wait between attempts to leave a range, in failure timeouts.
const MAX_RETRY_TIMEOUTS: u32 = 4;

impl Peer {
    /// Hands off everything in a range that no longer names this peer, and removes the region.
    pub(super) async fn leave_range(self: &Arc<Self>, task: &RangeTask) {
        let timeout = self.config.failure_timeout;
        let mut delay = timeout / 6;
        loop {
            self.sleep_with_jitter(delay).await;
            delay = (delay * 3 / 2).min(timeout * MAX_RETRY_TIMEOUTS);
            // This peer's votes and fence may be forgotten only once a quorum is past them.
            let reports = self.survey_holders(task, None).await;
            if reports.get_slots_with_role(Role::Unsynced).len() < PAXOS_QUORUM {
                self.start_refresh(&task.route);
            } else if self.hand_off_fragments(task).await.is_ok_and(|is_complete| is_complete)
                && self.discard_entries(task).is_ok()
                && self.holder.remove_empty_region(&task.range).is_ok_and(|is_removed| is_removed)
            {
                tracing::debug!(range = ?task.range, "left a range");
                return self.restart_range_tasks(&task.range.rectangle);
            }
        }
    }

    /// Hands off the fragments of other slots. Returns true if none is left.
    pub(super) async fn hand_off_fragments(
        self: &Arc<Self>,
        task: &RangeTask,
    ) -> Result<bool, Refusal> {
        let mut is_complete = true;
        let mut foreign_slots = SlotSet::EMPTY;
        self.holder.select_rows(&task.range.rectangle, |row| {
            row.fragments
                .iter()
                .for_each(|info| foreign_slots.insert(usize::from(info.index) % SLOT_COUNT));
            None::<((), _)>
        })?;
        for index in foreign_slots.into_iter().filter(|index| Some(*index) != task.slot_index) {
            is_complete &= self.hand_off_slot(task, index).await.is_some();
        }
        Ok(is_complete)
    }

    async fn hand_off_slot(self: &Arc<Self>, task: &RangeTask, index: usize) -> Option<()> {
        let batches = self.holder.select_batches(&task.range.rectangle, |row| {
            let infos = || row.fragments.iter().filter(|info| usize::from(info.index) == index);
            let write_ids: Vec<_> = infos().map(|info| info.write_id).collect();
            let byte_count = infos().map(|info| info.length as usize + 32).sum();
            (!write_ids.is_empty()).then_some((write_ids, byte_count))
        });
        for rows in batches {
            let rows = rows.ok()?;
            let offered = rows
                .iter()
                .flat_map(|(key, write_ids)| write_ids.iter().map(|id| (key.clone(), *id)));
            // One key may have more fragments than a message has rows.
            for offered in offered.collect::<Vec<_>>().chunks(MAX_ROW_COUNT / 2) {
                self.hand_off_batch(task, index, offered).await?;
            }
        }
        Some(())
    }

    /// Deletes the `offered` fragments once the holder of slot `index` has them.
    async fn hand_off_batch(
        self: &Arc<Self>,
        task: &RangeTask,
        index: usize,
        offered: &[(Key, WriteId)],
    ) -> Option<()> {
        let offer = OfferFragments { fragments: Rows(offered.to_vec()), is_handoff: true };
        let needed_indexes = self.call_slot(task, index, offer, TrafficClass::Foreground).await?;
        let needed = needed_indexes.iter().map(|&index| offered.get(index as usize).cloned());
        self.send_fragments(task, index, needed.collect::<Option<_>>()?).await?;
        let deletion = self.holder.edit_region(&task.range, Role::Unsynced, |transaction| {
            transaction.load_rows(offered)?;
            for (key, write_id) in offered {
                transaction.edit_row(key.clone())?.remove_fragment(*write_id, index as u8);
            }
            Ok(())
        });
        deletion.ok().map(drop)
    }

    /// Sends the intact ones of `fragments` to the holder of slot `index`.
    async fn send_fragments(
        self: &Arc<Self>,
        task: &RangeTask,
        index: usize,
        fragments: Vec<(Key, WriteId)>,
    ) -> Option<()> {
        let mut rows: Vec<(Key, (WriteId, Bytes))> = Vec::new();
        let mut byte_count = 0;
        // In a degraded range, a fragment that the slot's holder could not rebuild may be the tenth.
        let class = if task.is_degraded() {
            self.classify_repair(SLOT_COUNT)
        } else {
            TrafficClass::Rebalance
        };
        let mut fragments = fragments.into_iter().peekable();
        while let Some((key, write_id)) = fragments.next() {
            let data = self.holder.store.read_row(&key, |row| {
                find_fragment(row.fragments, write_id, index as u8)
                    .map_or(Ok(None), |position| row.verify_fragment(position))
            });
            if let Some(data) = data.ok()?.transpose().ok()?.flatten() {
                byte_count += data.len();
                rows.push((key, (write_id, data.into())));
            }
            // One key may have many versions, which together exceed a message.
            if byte_count >= MAX_MESSAGE_BYTES / 4 || fragments.peek().is_none() {
                let _permit = self.tasks.handoff_permits.acquire().await;
                self.call_slot(task, index, PutFragments(Rows(std::mem::take(&mut rows))), class)
                    .await?;
                byte_count = 0;
            }
        }
        Some(())
    }

    /// Calls one holder, and waits as long as the call makes progress.
    pub(super) async fn call_slot<M: Message + Into<RangeRequest> + 'static>(
        self: &Arc<Self>,
        task: &RangeTask,
        index: usize,
        request: M,
        class: TrafficClass,
    ) -> Option<M::Response> {
        let descriptor = &task.route.descriptor;
        let operation = Operation::for_maintenance(self, class);
        let request = Encoded::for_range(descriptor, request);
        let call = self.call_holder(
            descriptor,
            index,
            &request,
            operation.class,
            Some(operation.progress.clone()),
        );
        operation.run(call).await.ok()?.ok()
    }

    /// Returns the offered fragments that this holder lacks. It declines a handoff while it is
    /// filling its slot, because it is then copying the same fragments itself.
    pub fn handle_offer(&self, range: &RangeId, request: OfferFragments) -> Outcome<Vec<u32>> {
        let task = self.tasks.get_task(range);
        let is_filling = task.is_ok_and(|task| task.state.lock().fill_state == FillState::Filling);
        let minimum_role = if request.is_handoff { Role::Synced } else { Role::Unsynced };
        self.holder.edit_region(range, minimum_role, |transaction| {
            if is_filling && request.is_handoff {
                return Err(Refusal::Filling);
            }
            transaction.find_lacking_fragments(&request.fragments.0)
        })
    }
}
