//! Hands fragments to the holders of their slots, and forgets ranges that this peer has left.
//!
//! A fragment is deleted only after its slot's holder has confirmed a durable copy, and only while
//! this peer is still at the epoch of that confirmation. The same path serves an outgoing holder
//! and a peer that returns, several epochs later, with fragments of a slot that it no longer has.
//!
//! A former spare whose fragments are all copies deletes them without an offer, if the holder is complete.
//!
//! A receiver that has changed its slot may have the only copy of another fragment of the same value.
//! The sender keeps its copy while that is possible, or the value would be on one disk fewer.
//!
//! A fragment with a read error cannot be sent, but may return. Its peer keeps the range until that is healthy.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

use bytes::Bytes;
use dorado_core::{
    Direction, Entry, FragmentInfo, Key, RangeId, SlotSet, WriteId,
    packing::{MAX_ROW_COUNT, Rows},
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    region::Role,
    row::is_referenced,
    survey::FillState,
    survey::Reports,
};
use dorado_net::{MAX_MESSAGE_BYTES, TrafficClass};
use dorado_storage::StoreError;

use super::{
    Maintenance,
    calls::split_into_batches,
    suspension::{PassResult, Suspension},
    task::RangeTask,
};
use crate::rpc::{
    Encoded, Operation, Outcome, RpcError,
    messages::{OfferFragments, PutFragments, Refusal},
};

/// Why fragments remain to be handed off.
enum HandoffError {
    ReceiverFull,
    /// A call or the store failed.
    Interrupted,
}

/// Returns true if the peer that runs `task` should not keep a fragment of a row with `entry`.
fn is_surplus(task: &RangeTask, entry: Option<Entry>, info: &FragmentInfo) -> bool {
    let index = Some(usize::from(info.index));
    index != task.slot_index && !(index == task.spare_index && is_referenced(entry.as_ref(), info))
}

/// Joins adjacent `fragments` of one key, so that its row is visited once.
fn group_by_key(fragments: &[(Key, WriteId)]) -> Vec<(Key, BTreeSet<WriteId>)> {
    let groups = fragments.chunk_by(|first, second| first.0 == second.0);
    groups.map(|group| (group[0].0.clone(), group.iter().map(|(_, id)| *id).collect())).collect()
}

impl Maintenance {
    /// Hands off everything in a range that no longer names this peer, and removes the region.
    pub(super) async fn leave_range(self: &Arc<Self>, task: &RangeTask) {
        let mut delay = self.timing.min_handoff_delay;
        let mut suspension = Suspension::for_fragments();
        loop {
            self.sleep_with_jitter(delay).await;
            delay = (delay * 3 / 2).min(self.timing.max_repair_delay);
            // This peer's votes and fence may be forgotten only once a quorum is past them.
            let reports = self.survey_holders(task).await;
            if reports.get_slots_with_role(Role::Unsynced).len() < PAXOS_QUORUM {
                self.ring.start_refresh(&task.route);
                continue;
            }
            if self.is_needed_as_predecessor(task, &reports)
                || self.is_needed_as_backup(task, &reports)
            {
                continue;
            }
            let result = self.hand_off_fragments(task, &reports).await;
            if result == PassResult::Complete
                && !self.may_have_required_fragments(&reports)
                && self.discard_entries(task).is_ok()
                && self.regions.remove_empty_region(&task.range).is_ok_and(|is_removed| is_removed)
            {
                tracing::debug!(range = ?task.range, "left a range");
                return self.restart_range_tasks(&task.range.rectangle);
            }
            if matches!(result, PassResult::Blocked | PassResult::StoreFull) {
                suspension.record_reports(task, &reports);
                suspension.wait_until_due(self, task, result).await;
            }
        }
    }

    /// Returns true if fragments that this peer cannot read now may be the last ones of their values.
    fn may_have_required_fragments(&self, reports: &Reports) -> bool {
        self.regions.may_have_unreadable_fragments() && !reports.is_healthy()
    }

    /// Returns true while this peer has the entries of a slot whose new holder is not synced.
    fn is_needed_as_predecessor(&self, task: &RangeTask, reports: &Reports) -> bool {
        let slots = self.regions.read_region(&task.range, Role::Unsynced, |held| {
            held.region.get_predecessor_slots(self.ring.get_id())
        });
        let synced = reports.get_slots_with_role(Role::Synced);
        slots.is_ok_and(|slots| !(slots.value - synced).is_empty())
    }

    /// Returns true while the range is lost, and an operator could accept this peer's entries.
    fn is_needed_as_backup(&self, task: &RangeTask, reports: &Reports) -> bool {
        let has_marks =
            self.regions.read_region(&task.range, Role::Unsynced, |held| held.region.has_marks());
        has_marks.is_ok_and(|reply| reply.value) && reports.count_voters() < PAXOS_QUORUM
    }

    /// Hands off the fragments of other slots, and a spare's unreferenced ones. `reports` are from
    /// the epoch of `task`.
    pub(super) async fn hand_off_fragments(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
    ) -> PassResult {
        let mut foreign_slots = SlotSet::EMPTY;
        let scan = self.regions.scan_rows(&task.range.rectangle, Direction::Forward, |row| {
            for info in row.fragments.iter().filter(|info| is_surplus(task, row.entry, info)) {
                foreign_slots.insert(usize::from(info.index) % SLOT_COUNT);
            }
            ControlFlow::Continue(())
        });
        let mut result = scan.map_or(PassResult::Failed, |_| PassResult::Complete);
        let has_only_copies = self
            .regions
            .read_region(&task.range, Role::Unsynced, |held| held.region.has_only_copies);
        let has_only_copies = has_only_copies.is_ok_and(|reply| reply.value);
        for index in foreign_slots {
            let is_redundant = has_only_copies && reports.get_complete_slots().contains(index);
            let report = reports.0[index].as_ref();
            let may_delete = reports.is_healthy()
                || report.is_some_and(|report| report.summary.foreign_count == 0);
            // The pass itself may have the first read error.
            let may_delete = || may_delete && !self.may_have_required_fragments(reports);
            result = result.max(
                match self.hand_off_slot(task, index, is_redundant, &may_delete).await {
                    Ok(()) if may_delete() => PassResult::Complete,
                    // No survey shows when read errors end.
                    Ok(()) if self.may_have_required_fragments(reports) => PassResult::Failed,
                    Ok(()) => PassResult::Blocked,
                    Err(HandoffError::ReceiverFull) => PassResult::StoreFull,
                    Err(HandoffError::Interrupted) => PassResult::Failed,
                },
            );
        }
        result
    }

    async fn hand_off_slot(
        self: &Arc<Self>,
        task: &RangeTask,
        index: usize,
        is_redundant: bool,
        may_delete: &(dyn Fn() -> bool + Sync),
    ) -> Result<(), HandoffError> {
        let batches = self.regions.select_batches(&task.range.rectangle, |row| {
            let infos = row.fragments.iter().filter(|info| {
                usize::from(info.index) == index && is_surplus(task, row.entry, info)
            });
            let infos: Vec<_> = infos.copied().collect();
            let byte_count = infos.iter().map(|info| info.length as usize + 32).sum();
            (!infos.is_empty()).then_some((infos, byte_count))
        });
        for rows in batches {
            let mut fragments = Vec::new();
            for (key, infos) in rows.map_err(|_| HandoffError::Interrupted)? {
                fragments.extend(infos.into_iter().map(|info| (key.clone(), info)));
            }
            // One key may have more fragments, or more bytes in them, than a message holds.
            let max_count = MAX_ROW_COUNT / 2;
            let max_bytes = MAX_MESSAGE_BYTES / 4;
            for batch in split_into_batches(&fragments, max_count, max_bytes, |(_, info)| {
                info.length as usize
            }) {
                let offered: Vec<_> =
                    batch.iter().map(|(key, info)| (key.clone(), info.write_id)).collect();
                if !is_redundant {
                    self.offer_fragments(task, index, &offered).await?;
                }
                if may_delete() {
                    self.delete_fragments(task, index, &offered)?;
                }
            }
        }
        Ok(())
    }

    /// Succeeds once the holder of slot `index` has the `offered` fragments on disk.
    async fn offer_fragments(
        self: &Arc<Self>,
        task: &RangeTask,
        index: usize,
        offered: &[(Key, WriteId)],
    ) -> Result<(), HandoffError> {
        let offer = OfferFragments { fragments: Rows(offered.to_vec()), is_handoff: true };
        let needed_indexes = self
            .call_slot(task, index, offer, TrafficClass::Foreground)
            .await
            .ok_or(HandoffError::Interrupted)?;
        let needed = needed_indexes.iter().map(|&index| offered.get(index as usize).cloned());
        let needed: Vec<_> = needed.collect::<Option<_>>().ok_or(HandoffError::Interrupted)?;
        if !needed.is_empty() {
            self.send_fragments(task, index, &needed).await?;
        }
        Ok(())
    }

    fn delete_fragments(
        &self,
        task: &RangeTask,
        index: usize,
        fragments: &[(Key, WriteId)],
    ) -> Result<(), HandoffError> {
        let rows = group_by_key(fragments);
        let deletion = self.regions.edit_rows(
            &task.range,
            Role::Unsynced,
            &rows,
            &|transaction, key, write_ids| {
                let row = transaction.edit_row(key)?;
                row.fragments.retain(|info| {
                    usize::from(info.index) != index
                        || !write_ids.contains(&info.write_id)
                        || !is_surplus(task, row.entry, info)
                });
                // A former holder discards its entries anyway. Rewriting the rows without their fragments
                // first would make a full store grow.
                if task.slot_index.or(task.spare_index).is_none() && row.fragments.is_empty() {
                    row.discard_entries();
                    transaction.region.discard_marks();
                }
                Ok(())
            },
        );
        deletion.map(drop).map_err(|_| HandoffError::Interrupted)
    }

    /// Sends the intact ones of `fragments` to the holder of slot `index`.
    async fn send_fragments(
        self: &Arc<Self>,
        task: &RangeTask,
        index: usize,
        fragments: &[(Key, WriteId)],
    ) -> Result<(), HandoffError> {
        // In a degraded range, a fragment that the slot's holder could not rebuild may be the tenth.
        let class = if task.is_degraded() {
            self.classify_repair(SLOT_COUNT)
        } else {
            TrafficClass::Rebalance
        };
        let _permit = self.handoff_permits.acquire().await;
        let rows =
            self.read_intact_fragments(index, fragments).map_err(|_| HandoffError::Interrupted)?;
        let descriptor = &task.route.descriptor;
        let request = Encoded::for_range(descriptor, PutFragments(rows));
        let operation = Operation::for_maintenance(&self.ring.rpc, class);
        let progress = Some(operation.progress.clone());
        match operation
            .run(self.ring.call_holder(descriptor, index, &request, class, progress))
            .await
        {
            Ok(Ok(())) => Ok(()),
            Ok(Err(RpcError::Refused(Refusal::Full))) => Err(HandoffError::ReceiverFull),
            _ => Err(HandoffError::Interrupted),
        }
    }

    /// Leaves out corrupt fragments. It also leaves out those with a read error of the device, and fails on any other error.
    fn read_intact_fragments(
        &self,
        index: usize,
        fragments: &[(Key, WriteId)],
    ) -> Result<Rows<(WriteId, Bytes)>, StoreError> {
        let groups = group_by_key(fragments);
        let mut results = Vec::new();
        self.regions.read_rows(groups.iter().map(|(key, _)| &**key), |group_index, row| {
            let (key, write_ids) = &groups[group_index];
            for (position, info) in row.fragments.iter().enumerate() {
                if usize::from(info.index) == index
                    && write_ids.contains(&info.write_id)
                    && let Some(result) = row.verify_fragment(position).transpose()
                {
                    results.push(result.map(|data| (key.clone(), (info.write_id, data.into()))));
                }
            }
        })?;
        results.into_iter().collect()
    }

    /// Returns the offered fragments that this holder lacks. It declines a handoff while it is
    /// filling its slot, because it is then copying the same fragments itself.
    pub fn handle_offer(&self, range: &RangeId, request: OfferFragments) -> Outcome<Vec<u32>> {
        let task = self.get_task(range);
        let is_filling = task.is_ok_and(|task| task.state.lock().fill_state == FillState::Filling);
        let minimum_role = if request.is_handoff { Role::Synced } else { Role::Unsynced };
        self.regions.edit_region(range, minimum_role, |transaction| {
            if is_filling && request.is_handoff {
                return Err(Refusal::Filling);
            }
            transaction.find_lacking_fragments(&request.fragments.0)
        })
    }
}
