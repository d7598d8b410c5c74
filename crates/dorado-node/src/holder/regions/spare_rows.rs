//! A spare's side of the updates that its holder sends.
//!
//! A former holder may have the only copy of a fragment for which the present one has no entry yet. So
//! an update removes no fragment until the region has only copies, and the spare hands them off instead.

use std::collections::BTreeSet;

use dorado_core::{
    Entry, KeyInterval, PeerId, RangeId,
    region::{Role, SyncedMark},
    row::RegionSummary,
    spares::SpareTotals,
};
use dorado_storage::Sequence;

use super::{RegionStore, spare_updates::MAX_COMPARED_INTERVAL_COUNT};
use crate::rpc::{
    Outcome, Reply,
    messages::{CompareSpare, Refusal, UpdateSpare},
};

/// The epochs by which an update may be late. A peer needs more to change its slot and be merged.
const MAX_LATE_EPOCH_COUNT: u64 = 2;

fn check_interval(range: &RangeId, interval: &KeyInterval) -> Result<(), Refusal> {
    match !interval.is_empty() && range.rectangle.interval.contains_interval(interval) {
        true => Ok(()),
        false => Err(Refusal::Malformed(format!("{interval:?} is not in the range"))),
    }
}

impl RegionStore {
    /// Lets the store count the spares towards its repair reserve.
    pub fn publish_evictable_bytes(&self) {
        self.store.set_evictable_bytes(self.get_totals().spare_fragment_bytes);
    }

    /// Returns the slot of which this peer is a spare, and its totals.
    fn read_spare(&self, range: &RangeId) -> Result<(u8, RegionSummary), Refusal> {
        let state = self.state.read();
        let held = state.check_range(range, Role::Unsynced)?;
        let error = || Refusal::Malformed("the peer is no spare of the range".into());
        Ok((held.spare_index.ok_or_else(error)?, held.summary))
    }

    /// Prepares the region of a spare for new rows, and returns its slot.
    fn prepare_update(&self, range: &RangeId) -> Result<u8, Refusal> {
        let (slot_index, summary) = self.read_spare(range)?;
        if summary == RegionSummary::default() {
            self.record_only_copies(range)?;
            self.record_copy_mark(range, false)?;
        }
        // The handoffs of the last update may have ended since. This update's overwrites add new ones.
        self.update_only_copies(range)?;
        Ok(slot_index)
    }

    /// Keeps the new keys of a fenced update wherever this peer is still the spare of `sender`. The rows
    /// in flight would otherwise be sent again after each epoch.
    ///
    /// An entry above the floor cannot belong to a key whose tombstone has been purged since.
    pub fn keep_late_rows(&self, sender: PeerId, range: &RangeId, request: &UpdateSpare) {
        for piece in self.list_regions(&range.rectangle) {
            let descriptor = &piece.value.region.descriptor;
            let current = descriptor.get_id();
            let has_same_holder = piece.value.spare_index.is_some_and(|index| {
                let slot = descriptor.slots[usize::from(index)];
                slot.contact.id == sender && slot.entry_epoch <= range.epoch
            });
            if !has_same_holder
                || current.epoch > range.epoch.saturating_add(MAX_LATE_EPOCH_COUNT)
                || !range.rectangle.contains_rectangle(&current.rectangle)
            {
                continue;
            }
            let rows = request.rows.0.iter().filter(|(key, row)| {
                let is_above_floor =
                    |entry: &Entry| entry.version.counter > descriptor.counters.floor;
                descriptor.contains_key(key)
                    && row.as_ref().is_some_and(|(entry, _)| is_above_floor(entry))
            });
            let rows: Vec<_> = rows.cloned().collect();
            // After a refusal the holder's next comparison finds the rows.
            let Ok(slot_index) = self.prepare_update(&current) else { continue };
            _ = self.edit_rows(&current, Role::Unsynced, &rows, &|transaction, key, row| {
                match transaction.edit_row(key.clone())?.entry {
                    Some(_) => Ok(()),
                    None => transaction.mirror_row(key, slot_index, row.clone()),
                }
            });
        }
    }

    pub fn update_spare(&self, range: &RangeId, request: &UpdateSpare) -> Outcome<bool> {
        let (rows, totals) = (&request.rows, request.totals);
        let slot_index = self.prepare_update(range)?;
        let mut sequence = Sequence::default();
        let mut apply_rows = |rows: &[_]| {
            let reply = self.edit_rows(range, Role::Unsynced, rows, &|transaction, key, row| {
                transaction.mirror_row(key, slot_index, Option::clone(row))
            })?;
            sequence = sequence.max(reply.sequence);
            Ok::<_, Refusal>(())
        };
        if let Some(interval) = request.interval.clone() {
            check_interval(range, &interval)?;
            let listed_keys: BTreeSet<_> = rows.0.iter().map(|(key, _)| &**key).collect();
            let rectangle = range.rectangle.with_interval(interval);
            for unlisted_rows in self.select_batches(&rectangle, |row| {
                (!listed_keys.contains(row.key)).then_some((None, 0))
            }) {
                apply_rows(&unlisted_rows?)?;
            }
        }
        apply_rows(&rows.0)?;
        let (_, summary) = self.read_spare(range)?;
        let is_current = totals.is_some_and(|totals| SpareTotals::from(summary).includes(totals));
        if is_current {
            self.record_copy_mark(range, true)?;
        }
        let is_holder_complete = totals.is_some_and(|totals| totals.missing_count == 0);
        if let Some(held) = self.state.write().regions.get_mut(&range.rectangle)
            && held.region.descriptor.epoch == range.epoch
        {
            held.has_matched_holder = is_current && is_holder_complete;
        }
        self.update_only_copies(range)?;
        Ok(Reply { value: is_current, sequence })
    }

    /// Records that this spare has only copies, if it has matched its holder and has no other fragment.
    fn update_only_copies(&self, range: &RangeId) -> Result<(), Refusal> {
        let state = self.state.read();
        let held = state.check_range(range, Role::Unsynced)?;
        let surplus_count = held.summary.unreferenced_count + held.summary.foreign_count;
        let is_due = held.has_matched_holder && surplus_count == 0 && !held.region.has_only_copies;
        drop(state);
        if is_due { self.record_only_copies(range) } else { Ok(()) }
    }

    /// Records that no entry of this spare is from a backup or from an earlier generation. With
    /// `is_current` its entries equal those of its holder, so they are settled up to the last purge.
    fn record_copy_mark(&self, range: &RangeId, is_current: bool) -> Result<(), Refusal> {
        let outcome = self.edit_region(range, Role::Unsynced, |transaction| {
            // A former holder whose entries have not changed may still answer as a predecessor.
            let region = &mut transaction.region;
            if region.get_predecessor_slots(self.peer_id).is_empty() {
                let previous = region.synced_mark.filter(|mark| mark.is_copy_for(range.epoch));
                let settled_counter = match is_current {
                    true => region.descriptor.counters.purged,
                    false => previous.map_or(0, |mark| mark.settled_counter),
                };
                let mark = SyncedMark { settled_counter, ..SyncedMark::for_copy(range.epoch) };
                region.finish_sync(mark);
            }
            Ok(())
        });
        outcome.map(drop)
    }

    fn record_only_copies(&self, range: &RangeId) -> Result<(), Refusal> {
        let outcome = self.edit_region(range, Role::Unsynced, |transaction| {
            transaction.region.has_only_copies = true;
            Ok(())
        });
        outcome.map(drop)
    }

    pub fn compare_spare(
        &self,
        range: &RangeId,
        CompareSpare(parts): &CompareSpare,
    ) -> Result<Vec<bool>, Refusal> {
        let (slot_index, _) = self.read_spare(range)?;
        let compare_part = |(interval, totals): &(KeyInterval, SpareTotals)| {
            check_interval(range, interval)?;
            let rectangle = range.rectangle.with_interval(interval.clone());
            Ok(SpareTotals::from(self.summarize_rows(&rectangle, Some(slot_index))?)
                .includes(*totals))
        };
        parts.iter().take(MAX_COMPARED_INTERVAL_COUNT).map(compare_part).collect()
    }
}
