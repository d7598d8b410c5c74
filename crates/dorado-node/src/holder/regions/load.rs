//! What this peer stores and what is being written to it.

use std::sync::atomic::Ordering;

use dorado_core::{
    Entry, Key, KeyInterval,
    load::RecentWrite,
    placement::{estimate_entry_bytes, estimate_key_bytes, estimate_slot_bytes},
    quorum::DATA_FRAGMENT_COUNT,
    range_map::Piece,
    region::Role,
    row::RegionSummary,
};

use super::{HeldRegion, RegionStore};

/// Sums over all regions.
#[derive(Default)]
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

impl RegionStore {
    pub fn get_totals(&self) -> StoreTotals {
        let state = self.state.read();
        // Rows outside `state.regions` count as one region, so that a leave waits for them.
        let region_count = (state.has_orphaned_rows || state.is_load_incomplete).into();
        let mut totals = StoreTotals { region_count, ..StoreTotals::default() };
        for Piece { value: held, .. } in state.regions.iter() {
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
