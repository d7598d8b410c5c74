//! What this peer stores and what is being written to it.

use std::sync::{Arc, atomic::Ordering};

use dorado_core::{
    Activity, Entry, Key, KeyInterval, Rectangle,
    load::RecentWrite,
    placement::{estimate_entry_bytes, estimate_key_bytes, estimate_slot_bytes},
    quorum::DATA_FRAGMENT_COUNT,
    range_map::Piece,
    region::Role,
    row::RegionSummary,
};

use super::{HeldRegion, RegionState, RegionStore, state_lock::DerivedCache};

/// Sums over all regions.
#[derive(Clone, Default)]
pub struct StoreTotals {
    /// The rows of all but the spares.
    pub summary: RegionSummary,
    pub region_count: u64,
    pub slot_count: u64,
    pub load_bytes: u64,
    pub largest_slot_bytes: u64,
    /// The fragments that await their handoff or their removal, approximately.
    pub surplus_fragment_bytes: u64,
    pub spare_count: u64,
    /// The estimated size of the spares, and the bytes of their fragments.
    pub spare_load_bytes: u64,
    pub spare_fragment_bytes: u64,
}

/// Each survey of one range reports values of all regions. Without these caches, a round of surveys takes quadratic time.
#[derive(Default)]
pub(super) struct LoadCaches {
    totals: DerivedCache<StoreTotals>,
    hot_slots: DerivedCache<Arc<[Rectangle]>>,
}

impl RegionState {
    fn compute_totals(&self) -> StoreTotals {
        // Rows outside `regions` count as one region, so that a leave waits for them.
        let region_count = (self.has_orphaned_rows || self.is_load_incomplete).into();
        let mut totals = StoreTotals { region_count, ..StoreTotals::default() };
        for Piece { value: held, .. } in self.regions.iter() {
            if held.spare_index.is_some() {
                totals.spare_count += 1;
                totals.spare_load_bytes += estimate_slot_bytes(&held.summary);
                totals.spare_fragment_bytes += held.summary.fragment_bytes;
            } else {
                totals.summary.add_totals(&held.summary);
            }
            totals.region_count += 1;
            if held.slot_index.is_some() {
                totals.slot_count += 1;
                let slot_bytes = estimate_slot_bytes(&held.summary);
                totals.load_bytes += slot_bytes;
                totals.largest_slot_bytes = totals.largest_slot_bytes.max(slot_bytes);
            }
            let RegionSummary { fragment_bytes, value_bytes, unreferenced_count, .. } =
                held.summary;
            totals.surplus_fragment_bytes += match (held.get_fragment_index(), unreferenced_count) {
                (None, _) => fragment_bytes,
                (Some(_), 0) => 0,
                _ => fragment_bytes.saturating_sub(value_bytes / DATA_FRAGMENT_COUNT as u64),
            };
        }
        totals
    }

    fn find_hot_slots(&self) -> Arc<[Rectangle]> {
        let is_hot = |piece: &&Piece<HeldRegion>| {
            piece.value.slot_index.is_some()
                && piece.value.region.descriptor.activity != Activity::Cold
        };
        let (whole, partial): (Vec<_>, Vec<_>) =
            self.regions.iter().filter(is_hot).partition(|piece| piece.is_whole());
        let mut hot_slots: Vec<_> = whole.iter().map(|piece| piece.rectangle.clone()).collect();
        // The rest of a range that has split is not one more, if its hot child is known.
        for rectangle in partial.iter().map(|piece| piece.value.region.descriptor.get_rectangle()) {
            if !hot_slots.iter().any(|counted| counted.overlaps(&rectangle)) {
                hot_slots.push(rectangle);
            }
        }
        hot_slots.into()
    }
}

impl RegionStore {
    pub fn get_totals(&self) -> StoreTotals {
        self.state.derive_value(&self.caches.totals, RegionState::compute_totals)
    }

    /// Returns the rectangles of the slots whose ranges are not cold.
    pub fn list_hot_slots(&self) -> Arc<[Rectangle]> {
        self.state.derive_value(&self.caches.hot_slots, RegionState::find_hot_slots)
    }

    /// Records that the totals of `held` become `summary`. Sync, spares and handoffs do not count,
    /// because they only move data between peers.
    pub(super) fn record_growth(&self, held: &HeldRegion, summary: &RegionSummary) {
        if held.role == Role::Synced && held.slot_index.is_some() {
            let [old_bytes, new_bytes] = [&held.summary, summary].map(estimate_slot_bytes);
            self.growth_bytes.fetch_add(new_bytes as i64 - old_bytes as i64, Ordering::Relaxed);
        }
    }

    /// Returns the net bytes that writes, deletes and expiry have added to slots since the store opened.
    pub fn get_growth_bytes(&self) -> i64 {
        self.growth_bytes.load(Ordering::Relaxed)
    }

    /// Records a batch of entries that this holder is about to commit in the range of `interval`.
    pub fn record_commit(&self, interval: &KeyInterval, entries: &[(Key, Entry)]) {
        let Some((key, _)) = entries.last() else { return };
        let slot_bytes = entries
            .iter()
            .map(|(key, entry)| estimate_entry_bytes(entry) + estimate_key_bytes(key, interval))
            .sum();
        // A copy, because the key is a slice of the whole request.
        let write = RecentWrite { time: self.runtime.now(), key: Key::from(&key[..]), slot_bytes };
        self.spare_backlog.lock().record_write(&write);
        self.write_history.lock().record_write(write);
    }

    /// Returns the bytes per second that recent writes added to this peer's slots in `interval`.
    pub fn compute_write_rate(&self, interval: &KeyInterval) -> u64 {
        self.write_history.lock().compute_rate(interval, self.runtime.now())
    }

    /// Returns a key of each recent batch of writes in `interval`, newest first.
    pub fn list_recent_keys(&self, interval: &KeyInterval) -> Vec<Key> {
        let history = self.write_history.lock();
        history.list_writes(interval, self.runtime.now()).map(|write| write.key.clone()).collect()
    }
}
