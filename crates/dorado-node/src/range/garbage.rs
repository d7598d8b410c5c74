//! Removes loose fragments: those of superseded versions, and those of writes that never committed.
//!
//! A superseded fragment goes once 9 holders have a later entry. A pending fragment goes only when
//! all 14 holders, all recorded as synced, answer with other entries, and the highest of those is on
//! 9 holders, so that no reader can still choose it; and only if no writer has stored it at this
//! epoch, so that no writer can still commit it without storing it again.

use std::{collections::BTreeMap, sync::Arc};

use dorado_core::{
    Entry, Epoch, FragmentInfo, Key, WriteId,
    quorum::{COMMIT_QUORUM, SLOT_COUNT},
    region::Role,
    row::{RowState, is_referenced},
};

use super::task::RangeTask;
use crate::{
    holder::HeldRegion,
    peer::Peer,
    rpc::messages::{InspectRows, Refusal},
};

/// Ticks with loose fragments before a pass. Writes in flight are loose for a moment too.
const TICKS_PER_PASS: u32 = 4;
/// Bounds the memory of `blocked_writes`. One blocked write is enough to ask for an epoch.
const MAX_TRACKED_WRITES: usize = 64;

/// Epochs after which a loose fragment is collected without waiting for a pass.
const MAX_LOOSE_EPOCHS: Epoch = 8;
/// Loose fragments from which a row is collected although it has just changed.
const MIN_BUSY_ROW_FRAGMENTS: usize = 8;

/// A new epoch delays a write that is still storing, so a large one is given more passes.
const FRAGMENT_BYTES_PER_PASS: u32 = 16 << 10;

#[derive(Default)]
pub struct GarbageCollector {
    tick_count: u32,
    /// Pending writes that the last pass would have removed, had they been from an earlier epoch,
    /// with the passes that are left until each counts as abandoned.
    blocked_writes: BTreeMap<WriteId, u32>,
}

impl GarbageCollector {
    pub async fn handle_tick(&mut self, peer: &Arc<Peer>, task: &RangeTask, loose_count: u64) {
        self.tick_count = if loose_count == 0 { 0 } else { self.tick_count + 1 };
        if self.tick_count == TICKS_PER_PASS {
            self.tick_count = 0;
            let blocked_writes = peer.collect_garbage(task, Epoch::MAX).await.unwrap_or_default();
            let count_down = |(write_id, required_count): (WriteId, u32)| {
                (
                    write_id,
                    self.blocked_writes
                        .get(&write_id)
                        .map_or(required_count, |count| count.saturating_sub(1)),
                )
            };
            self.blocked_writes = blocked_writes.into_iter().map(count_down).collect();
            task.state.lock().needs_new_epoch =
                self.blocked_writes.values().any(|count| *count == 0);
        }
    }
}

impl Peer {
    /// Collects the fragments that have been loose for many epochs. A range whose epochs are shorter
    /// than the time to a pass would otherwise never collect any.
    pub(super) async fn collect_old_garbage(self: &Arc<Self>, task: &RangeTask) {
        let get_loose_count = |held: &HeldRegion| held.summary.loose_count;
        let loose_count = self.holder.read_region(&task.range, Role::Synced, get_loose_count);
        if task.route.descriptor.is_recorded_synced()
            && loose_count.is_ok_and(|count| count.value > 0)
            && let Some(last_epoch) = task.range.epoch.checked_sub(MAX_LOOSE_EPOCHS)
        {
            let _ = self.collect_garbage(task, last_epoch).await;
        }
    }

    /// Collects the loose fragments that no writer has stored after `last_epoch`. Returns pending
    /// writes that only a later epoch can remove, and the passes to wait for each.
    async fn collect_garbage(
        self: &Arc<Self>,
        task: &RangeTask,
        last_epoch: Epoch,
    ) -> Result<BTreeMap<WriteId, u32>, Refusal> {
        let descriptor = &task.route.descriptor;
        let is_all_recorded = descriptor.is_recorded_synced();
        let first_recent_sequence = self.holder.get_first_recent_sequence();
        let mut blocked_writes = BTreeMap::new();
        let batches = self.holder.select_batches(&task.range.rectangle, |row| {
            let is_loose = |info: &&FragmentInfo| {
                !is_referenced(row.entry.as_ref(), info) && info.stored_epoch <= last_epoch
            };
            let loose = row.fragments.iter().filter(is_loose);
            let write_ids: Vec<_> = loose.map(|info| info.write_id).collect();
            // The other holders read their fragments of each inspected row.
            let byte_count = row.fragments.iter().map(|info| info.length as usize / 32).sum();
            let is_recent = row.sequence >= first_recent_sequence;
            (write_ids.len() >= if is_recent { MIN_BUSY_ROW_FRAGMENTS } else { 1 })
                .then_some((write_ids, byte_count))
        });
        for rows in batches {
            let rows = rows?;
            let first = self.inspect_entries(task, &rows).await;
            // The holders of a key that is written constantly never agree, but they soon catch up.
            let later = match first.iter().all(|entries| is_settled(entries, entries)) {
                true => first.clone(),
                false => self.inspect_entries(task, &rows).await,
            };
            self.holder.edit_region(&task.range, Role::Synced, |transaction| {
                for ((key, write_ids), (first, later)) in
                    rows.into_iter().zip(first.iter().zip(&later))
                {
                    let row = transaction.edit_row(key)?;
                    release_superseded(row, first);
                    release_superseded(row, later);
                    let is_removable = is_all_recorded && is_settled(first, later);
                    for write_id in write_ids.into_iter().filter(|_| is_removable) {
                        row.remove_pending_fragment(write_id, descriptor.epoch);
                        let blocked = row
                            .fragments
                            .iter()
                            .find(|info| info.write_id == write_id && info.counter == 0);
                        if let Some(info) =
                            blocked.filter(|_| blocked_writes.len() < MAX_TRACKED_WRITES)
                        {
                            blocked_writes
                                .insert(write_id, 1 + info.length / FRAGMENT_BYTES_PER_PASS);
                        }
                    }
                }
                Ok(())
            })?;
        }
        Ok(blocked_writes)
    }

    /// Returns, for each of `rows`, the entries of the synced holders that answer.
    async fn inspect_entries<T>(
        self: &Arc<Self>,
        task: &RangeTask,
        rows: &[(Key, T)],
    ) -> Vec<Vec<Option<Entry>>> {
        let request = InspectRows(rows.iter().map(|(key, _)| (key.clone(), ())).collect());
        let mut entries = vec![Vec::new(); rows.len()];
        for (role, inspected) in
            self.poll_holders(&task.route.descriptor, request).await.into_iter().flatten()
        {
            for (entries, row) in entries.iter_mut().zip(inspected).filter(|_| role == Role::Synced)
            {
                entries.push(row.entry);
            }
        }
        entries
    }
}

/// Returns true if `first` has the entries of all 14 holders, and by the time of `later` a commit
/// quorum has reached the highest of them.
fn is_settled(first: &[Option<Entry>], later: &[Option<Entry>]) -> bool {
    let get_version = |entry: &Option<Entry>| entry.map(|entry| entry.version);
    let highest = first.iter().map(get_version).max().flatten();
    first.len() == SLOT_COUNT
        && later.iter().filter(|entry| get_version(entry) >= highest).count() >= COMMIT_QUORUM
}

/// Commits every one of the holders' `entries`, and releases the versions below the highest that a
/// commit quorum has reached.
fn release_superseded(row: &mut RowState, entries: &[Option<Entry>]) {
    let mut entries: Vec<_> = entries.iter().flatten().copied().collect();
    entries.sort_by_key(|entry| std::cmp::Reverse(entry.version));
    entries.iter().for_each(|entry| row.commit_entry(*entry));
    if let Some(entry) = entries.get(COMMIT_QUORUM - 1) {
        row.release_older_versions(*entry);
    }
}
