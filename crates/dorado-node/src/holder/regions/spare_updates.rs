//! Reads the rows that a holder sends to its spares.

use std::ops::ControlFlow;

use bytes::Bytes;
use dorado_core::{
    Direction, Entry, Key, KeyInterval, RangeId, Rectangle,
    packing::Rows,
    region::Role,
    row::{RegionSummary, find_fragment},
    spares::SpareTotals,
};
use dorado_storage::RowView;

use super::{
    RegionStore,
    selection::{MAX_BATCH_BYTES, MAX_BATCH_ROW_COUNT, read_intact_fragment},
};
use crate::rpc::{
    Outcome, Reply,
    messages::{CompareSpare, Refusal, UpdateSpare},
};

/// A compared interval ends at either limit. One differing row makes the holder send all of it.
const MAX_COMPARED_ROW_COUNT: u64 = 128;
const MAX_COMPARED_BYTES: u64 = 32 << 10;
/// Intervals in one comparison, which bounds the time for which the store is locked.
pub(super) const MAX_COMPARED_INTERVAL_COUNT: usize = 64;

/// Returns the entry of `row` with its fragment of `slot_index`, and the bytes that they take to send.
fn read_spare_row(row: &RowView, slot_index: u8) -> Option<((Entry, Option<Bytes>), usize)> {
    let entry = row.entry?;
    let position = find_fragment(row.fragments, entry.version.write_id, slot_index);
    let fragment = position.and_then(|position| read_intact_fragment(row, position));
    // A fragment that is not in the page cache counts too, so that every attempt has the same batch.
    let byte_count = size_of::<Entry>() + position.map_or(0, |_| entry.get_fragment_length());
    Some(((entry, fragment.map(Bytes::from)), byte_count))
}

impl RegionStore {
    /// Returns true if rows of `range` have changed since they were read for its spares.
    pub fn has_changed_rows(&self, range: &RangeId) -> bool {
        let _state = self.state.read();
        self.changed_keys.lock().list_keys(&range.rectangle).next().is_some()
    }

    /// Returns the smallest interval with the keys in `rectangle` that the spares have not been sent.
    pub fn find_changed_interval(&self, rectangle: &Rectangle) -> Option<KeyInterval> {
        let changed_keys = self.changed_keys.lock();
        let mut keys = changed_keys.list_keys(rectangle);
        let first = keys.next()?;
        let last = keys.last().unwrap_or(first);
        Some(KeyInterval::from_key(first).extend(&KeyInterval::from_key(last)))
    }

    /// Returns a batch of the changed rows of `range`, and forgets that they have changed. The last
    /// batch has the totals that a spare reaches with it.
    pub fn take_changed_rows(&self, range: &RangeId) -> Outcome<UpdateSpare> {
        let state = self.state.read();
        let held = state.check_range(range, Role::Synced)?;
        let slot_index = held.slot_index.ok_or(Refusal::NotSynced)?;
        let mut changed_keys = self.changed_keys.lock();
        let keys = changed_keys.list_keys(&range.rectangle).take(MAX_BATCH_ROW_COUNT);
        let mut rows: Vec<_> = keys.map(|key| (key.clone(), None)).collect();
        let keys: Vec<Key> = rows.iter().map(|(key, _)| key.clone()).collect();
        let mut byte_count = 0;
        self.read_rows(keys.iter().map(|key| &**key), |index, row| {
            if byte_count >= MAX_BATCH_BYTES {
                rows.truncate(index);
            } else if let Some((spare_row, row_bytes)) = read_spare_row(row, slot_index) {
                byte_count += row.key.len() + row_bytes;
                rows[index].1 = Some(spare_row);
            }
        })?;
        rows.iter().for_each(|(key, _)| changed_keys.remove_key(key));
        let is_last = changed_keys.list_keys(&range.rectangle).next().is_none();
        let totals = is_last.then(|| held.summary.into());
        // The spare may take the totals as proof that this holder has the fragments on disk.
        let value = UpdateSpare { rows: Rows(rows), interval: None, totals };
        Ok(Reply { value, sequence: self.store.get_last_sequence() })
    }

    /// Returns a batch of the first rows of `interval`, and the part of it that is left.
    pub fn read_spare_rows(
        &self,
        range: &RangeId,
        interval: KeyInterval,
    ) -> Result<(UpdateSpare, Option<KeyInterval>), Refusal> {
        let state = self.state.read();
        let held = state.check_range(range, Role::Synced)?;
        let slot_index = held.slot_index.ok_or(Refusal::NotSynced)?;
        let mut rectangle = range.rectangle.with_interval(interval);
        let batch = self.select_rows(&rectangle, |row| read_spare_row(row, slot_index))?;
        let remainder = batch.remainder.map(|remainder| remainder.interval);
        if let Some(remainder) = &remainder {
            rectangle.interval.end = Some(remainder.start.clone());
        }
        self.changed_keys.lock().remove_rectangle(&rectangle);
        let rows = batch.rows.into_iter().map(|(key, row)| (key, Some(row))).collect();
        Ok((UpdateSpare { rows, interval: Some(rectangle.interval), totals: None }, remainder))
    }

    /// Returns the totals of the first parts of `interval`, and the part of it that is left. The
    /// limits of a part are divided by `divisor`.
    pub fn list_compared_totals(
        &self,
        range: &RangeId,
        interval: KeyInterval,
        divisor: u64,
    ) -> Result<(CompareSpare, Option<KeyInterval>), Refusal> {
        let state = self.state.read();
        let slot_index = state.check_range(range, Role::Synced)?.slot_index;
        let mut parts: Vec<(KeyInterval, SpareTotals)> = Vec::new();
        let mut summary = RegionSummary::default();
        let mut remainder = interval.clone();
        self.scan_rows(&range.rectangle.with_interval(interval), Direction::Forward, |row| {
            if summary.entry_count >= MAX_COMPARED_ROW_COUNT / divisor
                || summary.fragment_bytes >= MAX_COMPARED_BYTES / divisor
            {
                let start = std::mem::replace(&mut remainder.start, row.key.into());
                let part = KeyInterval { start, end: Some(remainder.start.clone()) };
                parts.push((part, std::mem::take(&mut summary).into()));
            }
            if parts.len() == MAX_COMPARED_INTERVAL_COUNT {
                return ControlFlow::Break(());
            }
            summary.add_totals(&RegionSummary::from_row(
                row.entry.as_ref(),
                row.fragments,
                slot_index,
            ));
            ControlFlow::Continue(())
        })?;
        if parts.len() == MAX_COMPARED_INTERVAL_COUNT {
            return Ok((CompareSpare(parts), Some(remainder)));
        }
        parts.push((remainder, summary.into()));
        Ok((CompareSpare(parts), None))
    }
}
