//! This peer's load and free space, and the positions that it offers to other peers.

use std::{
    ops::ControlFlow,
    sync::atomic::{AtomicU64, Ordering},
};

use dorado_core::{
    Direction, Key, KeyInterval, Rectangle,
    admission::compute_slot_limit,
    placement::{PeerLoad, compute_min_free_bytes, estimate_slot_bytes},
    quorum::DATA_FRAGMENT_COUNT,
    relocation::{Forecast, WINDOW_SAMPLE_SIZE},
    row::RegionSummary,
    spares::{SpareBudget, SpareLoad},
};
use dorado_runtime::Instant;
use dorado_storage::StoreUsage;

use super::{Holder, regions::StoreTotals};
use crate::rpc::messages::Site;

/// Spares leave one part in this many of the capacity free for a merge that lacks space.
const MERGE_SPACE_DIVISOR: u64 = 8;

/// The bytes that this peer had to hand off or to remove at its last measurement, and since when.
#[derive(Default)]
pub struct HandoffProgress {
    fragment_bytes: u64,
    change_time: Instant,
}

/// The last write of a client for which this peer had no space. Its free space alone does not show
/// that it is full, because that depends on the size of the values.
#[derive(Clone, Copy, Default)]
pub struct SpaceRefusal {
    required_bytes: u64,
    expiry_time: Instant,
    /// Until then spares yield space to the merge of an archive, which this peer has refused.
    merge_expiry_time: Instant,
}

/// Counts a range in `rebuild_count` until it is dropped, also when its task is cancelled.
pub struct RebuildGuard<'a>(&'a AtomicU64);

impl Drop for RebuildGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Holder {
    pub fn get_load(&self) -> PeerLoad {
        self.measure_load(0)
    }

    /// Returns the load that this peer has once slots of `departing_bytes` have left it.
    pub(super) fn measure_load(&self, departing_bytes: u64) -> PeerLoad {
        let totals = self.regions.get_totals();
        let weight = self.ring.get_weight();
        let usage = self.get_usable_space();
        let spare_budget = self.build_spare_budget(&totals, usage);
        let load_bytes = totals.load_bytes.saturating_sub(departing_bytes);
        let releasing_bytes = match self.can_take_slots() {
            true => {
                self.estimate_releasing_bytes(&totals, usage)
                    + spare_budget.get_excess_bytes()
                    + departing_bytes
            }
            false => 0,
        };
        let writable_bytes = usage.writable_bytes.saturating_add(releasing_bytes);
        let eventual_bytes =
            self.compute_client_space(load_bytes, StoreUsage { writable_bytes, ..usage });
        let SpaceRefusal { required_bytes, expiry_time, .. } = *self.space_refusal.lock();
        let required_bytes = if self.runtime.now() < expiry_time { required_bytes } else { 0 };
        let is_refusing = eventual_bytes < required_bytes;
        let (free_bytes, eventual_bytes) = match is_refusing {
            true => (0, 0),
            false => (self.compute_client_space(totals.load_bytes, usage), eventual_bytes),
        };
        let evictable_bytes = if self.can_take_slots() { totals.spare_fragment_bytes } else { 0 };
        let zone = self.ring.get_table().get_own_record().zone.clone();
        PeerLoad {
            incarnation: self.ring.incarnation,
            zone,
            load_bytes,
            written_bytes_per_second: self.regions.compute_write_rate(&KeyInterval::default()),
            weight,
            is_misplaced: false,
            slot_count: totals.slot_count,
            spares: SpareLoad {
                spare_count: totals.spare_count,
                room_bytes: spare_budget.get_room_bytes(),
            },
            rebuild_count: self.rebuild_count.load(Ordering::Relaxed),
            queued_bytes: self.ring.rpc.get_traffic_counters().queued_bytes,
            is_leaving: self.is_leaving(),
            has_slow_disk: self.is_disk_slow() && !is_refusing,
            free_bytes: Some(free_bytes),
            upcoming_free_bytes: eventual_bytes - free_bytes,
            min_free_bytes: compute_min_free_bytes(totals.largest_slot_bytes).max(required_bytes),
            releasing_bytes,
            repair_reserve_bytes: (usage.repairable_bytes - free_bytes)
                .saturating_add(evictable_bytes),
            backlog_bytes: spare_budget.missing_bytes,
        }
    }

    /// Returns the disk bytes that collections and handoffs will free. Neither counts once it is stuck.
    fn estimate_releasing_bytes(&self, totals: &StoreTotals, usage: StoreUsage) -> u64 {
        let (now, fragment_bytes) = (self.runtime.now(), totals.surplus_fragment_bytes);
        let mut progress = self.handoff_progress.lock();
        if progress.fragment_bytes != fragment_bytes {
            *progress = HandoffProgress { fragment_bytes, change_time: now };
        }
        let is_handing_off = now < progress.change_time + self.timing.space_refusal_lifetime;
        let garbage_bytes = if usage.is_reclaiming { usage.garbage_bytes } else { 0 };
        garbage_bytes + if is_handing_off { fragment_bytes } else { 0 }
    }

    fn get_usable_space(&self) -> StoreUsage {
        match self.can_take_slots() {
            true => self.regions.store.get_usage(),
            false => StoreUsage::default(),
        }
    }

    pub fn get_spare_budget(&self) -> SpareBudget {
        self.build_spare_budget(&self.regions.get_totals(), self.get_usable_space())
    }

    fn build_spare_budget(&self, totals: &StoreTotals, usage: StoreUsage) -> SpareBudget {
        let largest_range = RegionSummary {
            entry_count: self.config.range_entry_limit,
            value_bytes: self.config.range_size_bytes,
            ..RegionSummary::default()
        };
        let mean_bytes = self.ring.get_mean_load().bytes;
        let capacity_bytes = usage.get_capacity_bytes();
        let expected_fragment_bytes = totals.summary.value_bytes / DATA_FRAGMENT_COUNT as u64;
        let is_merging = self.runtime.now() < self.space_refusal.lock().merge_expiry_time;
        let merge_bytes = if is_merging { capacity_bytes / MERGE_SPACE_DIVISOR } else { 0 };
        SpareBudget {
            is_enabled: self.keeps_spares() && !self.is_leaving(),
            load_bytes: totals.load_bytes,
            spare_bytes: totals.spare_load_bytes,
            disk_bytes: usage.disk_bytes,
            garbage_bytes: usage.garbage_bytes,
            capacity_bytes,
            slot_limit_bytes: compute_slot_limit(capacity_bytes, self.get_spare_ratio()),
            missing_bytes: expected_fragment_bytes.saturating_sub(totals.summary.fragment_bytes)
                + merge_bytes,
            share_bytes: (mean_bytes / self.ring.get_storage_weight().normalize(1)) as u64,
            max_slot_bytes: estimate_slot_bytes(&largest_range),
        }
    }

    /// Makes this peer report itself as full for a while, until it has gained `refused_bytes` of space.
    pub(super) fn record_space_refusal(&self, refused_bytes: u64) {
        let required_bytes = self.measure_client_space().saturating_add(refused_bytes);
        let mut refusal = self.space_refusal.lock();
        refusal.required_bytes = required_bytes;
        refusal.expiry_time = self.runtime.now() + self.timing.space_refusal_lifetime;
    }

    /// Makes this peer evict spares at its next check of their budget.
    pub(super) fn record_merge_refusal(&self) {
        self.space_refusal.lock().merge_expiry_time =
            self.runtime.now() + 2 * self.timing.spare_update_interval;
    }

    /// Counts a range as queued or being rebuilt, until the guard is dropped.
    pub fn start_rebuild(&self) -> RebuildGuard<'_> {
        self.rebuild_count.fetch_add(1, Ordering::Relaxed);
        RebuildGuard(&self.rebuild_count)
    }

    /// Draws one of the keys that this peer holds or is forecast to hold.
    pub fn draw_site(&self) -> Option<Site> {
        let unwritten_fraction =
            Forecast::new(self.ring.get_mean_load()).compute_unwritten_fraction(&self.get_load());
        let position =
            match (self.runtime.generate_below(1000) as f32) < 1000.0 * unwritten_fraction {
                true => self
                    .runtime
                    .sample_items(self.regions.list_recent_keys(&KeyInterval::default()), 1)
                    .pop(),
                false => self.draw_stored_key(),
            }?;
        let window = self.ring.get_table().find_window(&KeyInterval::from_key(&position));
        Some(Site {
            position,
            window_sample: self.runtime.sample_items(window, WINDOW_SAMPLE_SIZE),
        })
    }

    /// Draws a held range by size, and then one of its keys.
    fn draw_stored_key(&self) -> Option<Key> {
        let mut regions = self.regions.list_regions(&Rectangle::default());
        regions.retain(|piece| {
            piece.value.spare_index.is_none() && piece.value.summary.entry_count > 0
        });
        let weights =
            regions.iter().map(|piece| estimate_slot_bytes(&piece.value.summary) as usize);
        let mut offset = self.runtime.generate_below(weights.clone().sum());
        let index = weights
            .take_while(|weight| {
                offset.checked_sub(*weight).inspect(|rest| offset = *rest).is_some()
            })
            .count();
        let piece = regions.get(index)?;
        let mut skip_count = self.runtime.generate_below(piece.value.summary.entry_count as usize);
        let mut key = None;
        let visited = self.regions.scan_rows(&piece.rectangle, Direction::Forward, |row| {
            if skip_count == 0 {
                key = Some(row.key.into());
                return ControlFlow::Break(());
            }
            skip_count -= 1;
            ControlFlow::Continue(())
        });
        visited.ok().and(key)
    }
}
