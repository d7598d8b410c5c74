//! Atomic changes to one region and its rows.

use std::collections::BTreeMap;

use bytes::Bytes;
use dorado_core::{
    Entry, Epoch, Key, KeyInterval, RangeId, WriteId,
    placement::estimate_key_bytes,
    region::{Region, Role},
    row::{RegionSummary, RowState, find_fragment},
    spares::SpareTotals,
};
use dorado_storage::{Fragment, Row, Sequence, SpaceClass, Store, WriteBatch};

use super::{
    HeldRegion, RegionStore, changed_keys::ChangedKeys, metadata::save_region,
    selection::read_intact_fragment,
};
use crate::rpc::{Outcome, Reply, messages::Refusal};

struct RowEdit {
    original: RowState,
    edited: RowState,
    /// The data of added fragments, by write id and index.
    added_data: Vec<((WriteId, u8), Bytes)>,
}

/// Changes that reach the store in one batch, or not at all.
pub struct Transaction<'a> {
    store: &'a Store,
    pub region: Region,
    slot_index: Option<u8>,
    edits: BTreeMap<Key, RowEdit>,
    /// The last batch that wrote anything that was read.
    read_sequence: Sequence,
    space_class: SpaceClass,
    /// True if a fragment was added that no writer has sent.
    has_repaired_fragment: bool,
}

impl Transaction<'_> {
    /// Returns the row of `key`, for changes other than adding a fragment.
    pub fn edit_row(&mut self, key: Key) -> Result<&mut RowState, Refusal> {
        Ok(&mut self.load_row(key)?.edited)
    }

    /// Returns the entry of `key`, unless it has expired or is a purged tombstone.
    pub fn read_entry(&mut self, key: &Key) -> Result<Option<Entry>, Refusal> {
        let entry = self.edit_row(key.clone())?.entry;
        Ok(entry.filter(|entry| !self.region.descriptor.hides_entry(key, entry)))
    }

    /// Adds the fragment of this holder's slot. `stored_epoch` is 0 unless a writer sent it.
    pub fn add_fragment(
        &mut self,
        key: Key,
        write_id: WriteId,
        data: Bytes,
        stored_epoch: Epoch,
    ) -> Result<&RowState, Refusal> {
        let index = self.slot_index.ok_or(Refusal::NotSynced)?;
        let space_class = if stored_epoch > 0 { SpaceClass::Client } else { SpaceClass::Repair };
        self.space_class = self.space_class.max(space_class);
        self.has_repaired_fragment |= stored_epoch == 0;
        let edit = self.load_row(key)?;
        edit.edited.add_fragment(write_id, index, data.len() as u32, stored_epoch);
        edit.added_data.push(((write_id, index), data));
        Ok(&edit.edited)
    }

    /// Lets the fragments that were added so far use the space for repair.
    pub fn allow_repair_space(&mut self) {
        self.space_class = self.space_class.min(SpaceClass::Repair);
    }

    /// Makes a spare's row equal to `row`, the entry and the fragment of the holder of `slot_index`.
    pub(super) fn mirror_row(
        &mut self,
        key: Key,
        slot_index: u8,
        row: Option<(Entry, Option<Bytes>)>,
    ) -> Result<(), Refusal> {
        self.region.convert_marks_to_copies();
        self.space_class = SpaceClass::Repair;
        let has_only_copies = self.region.has_only_copies;
        let edit = self.load_row(key)?;
        edit.edited.mirror_entry(
            row.as_ref().map(|(entry, _)| *entry),
            slot_index,
            has_only_copies,
        );
        if let Some((Entry { version, .. }, Some(data))) = row
            && edit.edited.find_fragment(version.write_id, slot_index).is_none()
        {
            edit.edited.add_fragment(version.write_id, slot_index, data.len() as u32, 0);
            edit.added_data.push(((version.write_id, slot_index), data));
        }
        Ok(())
    }

    /// Records that a writer has stored at `stored_epoch` a fragment that this holder already has.
    pub fn renew_fragment(
        &mut self,
        key: Key,
        write_id: WriteId,
        stored_epoch: Epoch,
    ) -> Result<&RowState, Refusal> {
        let index = self.slot_index.ok_or(Refusal::NotSynced)?;
        let row = self.edit_row(key)?;
        if let Some(position) = row.find_fragment(write_id, index) {
            row.add_fragment(write_id, index, row.fragments[position].length, stored_epoch);
        }
        Ok(row)
    }

    /// Returns the indexes of the writes for which this holder's slot has no readable fragment.
    pub fn find_lacking_fragments(
        &mut self,
        writes: &[(Key, WriteId)],
    ) -> Result<Vec<u32>, Refusal> {
        let slot_index = self.slot_index.ok_or(Refusal::NotSynced)?;
        let mut is_intact = vec![false; writes.len()];
        self.store.read_rows(writes.iter().map(|(key, _)| &**key), |index, row| {
            self.read_sequence = self.read_sequence.max(row.sequence);
            let position = find_fragment(row.fragments, writes[index].1, slot_index);
            is_intact[index] =
                position.and_then(|position| read_intact_fragment(row, position)).is_some();
        })?;
        Ok((0..)
            .zip(is_intact)
            .filter(|(_, is_intact)| !is_intact)
            .map(|(index, _)| index)
            .collect())
    }

    /// Removes a fragment that is stored but corrupt, and returns true if there was one.
    pub fn remove_if_corrupt(
        &mut self,
        key: &Key,
        write_id: WriteId,
        index: u8,
    ) -> Result<bool, Refusal> {
        let is_corrupt = self.store.read_row(key, |row| {
            find_fragment(row.fragments, write_id, index)
                .is_some_and(|position| matches!(row.verify_fragment(position), Ok(None)))
        })? == Some(true);
        if is_corrupt {
            self.edit_row(key.clone())?.remove_fragment(write_id, index);
        }
        Ok(is_corrupt)
    }

    /// Reads the rows of many keys at once, which is much faster than one by one if they are sorted.
    pub fn load_rows<T>(&mut self, rows: &[(Key, T)]) -> Result<(), Refusal> {
        let descriptor = &self.region.descriptor;
        if let Some((key, _)) =
            rows.iter().find(|(key, _)| key.is_empty() || !descriptor.contains_key(key))
        {
            return Err(Refusal::Malformed(format!("key {key:?} is outside the range")));
        }
        let mut keys: Vec<_> = rows.iter().map(|(key, _)| key).collect();
        keys.dedup();
        let mut states = vec![RowState::default(); keys.len()];
        self.store.read_rows(keys.iter().map(|key| &***key), |index, row| {
            self.read_sequence = self.read_sequence.max(row.sequence);
            states[index] = RowState { entry: row.entry, fragments: row.fragments.to_vec() };
        })?;
        for (key, original) in keys.into_iter().zip(states) {
            let create_edit =
                || RowEdit { edited: original.clone(), original, added_data: Vec::new() };
            self.edits.entry(key.clone()).or_insert_with(create_edit);
        }
        Ok(())
    }

    fn load_row(&mut self, key: Key) -> Result<&mut RowEdit, Refusal> {
        if !self.edits.contains_key(&key) {
            self.load_rows(&[(key.clone(), ())])?;
        }
        Ok(self.edits.get_mut(&key).expect("the row is loaded"))
    }

    /// Returns the keys that have no entry before this transaction, and one after it.
    fn list_inserted_keys(&self) -> Vec<Key> {
        let is_insertion =
            |edit: &RowEdit| edit.original.entry.is_none() && edit.edited.entry.is_some();
        self.edits
            .iter()
            .filter(|(_, edit)| is_insertion(edit))
            .map(|(key, _)| key.clone())
            .collect()
    }

    /// Adds the changed rows to `batch`, and applies their effect to `summary` and `changed_keys`.
    /// The row of an expired key is deleted, whatever its change was. Spares delete their own.
    fn write_rows(
        &mut self,
        held: &HeldRegion,
        interval: &KeyInterval,
        batch: &mut WriteBatch,
        summary: &mut RegionSummary,
        changed_keys: &mut ChangedKeys,
    ) {
        // The spare already has nearly all that a new holder copies. A comparison finds the rest.
        let is_filling_slot = (held.role == Role::Unsynced || self.has_repaired_fragment)
            && self
                .slot_index
                .is_some_and(|index| self.region.descriptor.is_slot_filling(index.into()));
        let updates_spare = held.has_spare() && !is_filling_slot;
        let summarize_row = |row: &RowState| {
            RegionSummary::from_row(row.entry.as_ref(), &row.fragments, held.get_fragment_index())
        };
        batch.set_space_class(self.space_class);
        for (key, RowEdit { original, mut edited, mut added_data }) in
            std::mem::take(&mut self.edits)
        {
            let is_expired = self.region.descriptor.cutoffs.is_expired(&key);
            if is_expired {
                (edited, added_data) = Default::default();
            }
            edited.revert_preempted_fragments(self.region.descriptor.epoch);
            if edited == original && added_data.is_empty() {
                continue;
            }
            let key_bytes = estimate_key_bytes(&key, interval);
            let [old_totals, new_totals] =
                [&original, &edited].map(|row| summarize_row(row).with_key_bytes(key_bytes));
            summary.subtract_totals(&old_totals);
            summary.add_totals(&new_totals);
            if updates_spare && !is_expired && SpareTotals::from(old_totals) != new_totals.into() {
                changed_keys.insert_key(&key);
            }
            let fragments = edited.fragments.into_iter().map(|info| {
                let added = added_data.iter().rfind(|(id, _)| *id == (info.write_id, info.index));
                Fragment { info, data: added.map(|(_, data)| data.clone()) }
            });
            batch.put_row(key, Row { entry: edited.entry, fragments: fragments.collect() });
        }
    }
}

impl RegionStore {
    /// Runs `edit` on the region of `range`, if this peer has at least `minimum_role` in it.
    pub fn edit_region<T>(
        &self,
        range: &RangeId,
        minimum_role: Role,
        edit: impl FnOnce(&mut Transaction) -> Result<T, Refusal>,
    ) -> Outcome<T> {
        let mut state = self.state.write();
        let held = state.check_range(range, minimum_role)?;
        let mut transaction = Transaction {
            store: &self.store,
            region: held.region.clone(),
            slot_index: held.slot_index,
            edits: BTreeMap::new(),
            read_sequence: held.sequence,
            // New holders must not use up the space that reads need to write entries back.
            space_class: match held.role {
                Role::Unsynced if held.region.synced_mark.is_none_or(|mark| mark.is_copy()) => {
                    SpaceClass::Sync
                }
                _ => SpaceClass::Commit,
            },
            has_repaired_fragment: false,
        };
        let value = edit(&mut transaction)?;
        let mut batch = WriteBatch::default();
        let mut summary = held.summary;
        let interval = &range.rectangle.interval;
        let inserted_keys = transaction.list_inserted_keys();
        transaction.write_rows(
            held,
            interval,
            &mut batch,
            &mut summary,
            &mut self.changed_keys.lock(),
        );
        let is_region_changed = transaction.region != held.region;
        if is_region_changed {
            save_region(&mut batch, &range.rectangle, Some(&transaction.region));
        }
        if batch.is_empty() {
            return Ok(Reply { value, sequence: transaction.read_sequence });
        }
        let sequence = self.store.write_batch(batch)?;
        let digest_change = summary.entry_digest.wrapping_sub(held.summary.entry_digest);
        state.digest_log.record_change(self.runtime.now(), &range.rectangle, digest_change);
        state.recent_writes.record_write(self.runtime.now(), sequence);
        state.recent_writes.record_insertions(sequence, &inserted_keys);
        let held = state.regions.get_mut(&range.rectangle).expect("the range was checked");
        self.record_growth(held, &summary);
        held.summary = summary;
        if is_region_changed {
            self.update_region(held, transaction.region, sequence);
        }
        Ok(Reply { value, sequence })
    }

    /// Runs `edit` for each of `rows`, whose changes are independent and may be repeated.
    ///
    /// If the store has no space for all of them, it takes as many as fit, and fails with
    /// [`Refusal::Full`]. A retry continues there, so no batch is too large for a nearly full store.
    pub fn edit_rows<T>(
        &self,
        range: &RangeId,
        minimum_role: Role,
        rows: &[(Key, T)],
        edit: &impl Fn(&mut Transaction, Key, &T) -> Result<(), Refusal>,
    ) -> Outcome<()> {
        let outcome = self.edit_region(range, minimum_role, |transaction| {
            transaction.load_rows(rows)?;
            rows.iter().try_for_each(|(key, value)| edit(transaction, key.clone(), value))
        });
        if rows.len() < 2 || !matches!(outcome, Err(Refusal::Full)) {
            return outcome;
        }
        let (first_rows, last_rows) = rows.split_at(rows.len() / 2);
        let first = self.edit_rows(range, minimum_role, first_rows, edit)?;
        let last = self.edit_rows(range, minimum_role, last_rows, edit)?;
        Ok(Reply { value: (), sequence: first.sequence.max(last.sequence) })
    }

    /// Applies `edit` to each row of `range` whose entry matches, a batch at a time.
    pub fn edit_matching_rows(
        &self,
        range: &RangeId,
        is_match: impl Fn(Entry) -> bool,
        edit: impl Fn(&mut RowState),
    ) -> Result<(), Refusal> {
        for rows in self.select_batches(&range.rectangle, |row| {
            row.entry.is_some_and(&is_match).then_some(((), 0))
        }) {
            self.edit_rows(range, Role::Unsynced, &rows?, &|transaction, key, ()| {
                transaction.edit_row(key).map(&edit)
            })?;
        }
        Ok(())
    }

    /// Forgets the region of `range`, if this peer has no slot, no spare and no row in it.
    pub fn remove_empty_region(&self, range: &RangeId) -> Result<bool, Refusal> {
        let mut state = self.state.write();
        let held = state.check_range(range, Role::Unsynced)?;
        let is_removable =
            held.get_fragment_index().is_none() && held.summary == RegionSummary::default();
        if is_removable {
            let mut batch = WriteBatch::default();
            save_region(&mut batch, &range.rectangle, None);
            self.store.write_batch(batch)?;
            state.regions.remove(&range.rectangle);
            state.highest_removed_epoch = state.highest_removed_epoch.max(range.epoch);
        }
        Ok(is_removable)
    }
}
