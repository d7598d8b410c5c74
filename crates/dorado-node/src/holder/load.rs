//! This peer's load, and its answers to the probes of peers that look for a holder or a position.

use std::{
    ops::ControlFlow,
    sync::atomic::{AtomicU64, Ordering},
};

use dorado_core::{
    Direction, Key, KeyInterval, Rectangle,
    admission::compute_slot_limit,
    placement::{PeerLoad, estimate_slot_bytes},
    quorum::DATA_FRAGMENT_COUNT,
    relocation::{Forecast, WINDOW_SAMPLE_SIZE},
    row::RegionSummary,
    spares::{SpareBudget, SpareLoad},
};
use dorado_runtime::Instant;
use dorado_storage::StoreUsage;

use super::{Holder, regions::StoreTotals};
use crate::rpc::messages::{Probe, ProbeReply, Site};

const MAX_RESERVED_BYTES: u64 = 1 << 48;
/// Spares leave one part in this many of the capacity free for a merge that lacks space.
const MERGE_SPACE_DIVISOR: u64 = 8;

/// The load that is about to move to this peer. Without it, every range would move a slot to the
/// same light peer at once, and then all would move away again.
#[derive(Default)]
pub struct Reservation {
    byte_count: u64,
    expiry_time: Instant,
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
    pub fn handle_probe(&self, request: Probe) -> ProbeReply {
        let site = request.includes_site.then(|| self.draw_site()).flatten();
        let now = self.runtime.now();
        let mut load =
            request.rectangle.map_or_else(|| self.get_load(), |keys| self.get_load_for(&keys));
        let mut reservation = self.reservation.lock();
        let Reservation { byte_count, expiry_time } = &mut *reservation;
        if now >= *expiry_time {
            *byte_count = 0;
            *expiry_time = now + self.timing.reservation_lifetime;
        }
        load.load_bytes = load.load_bytes.saturating_add(*byte_count);
        *byte_count = byte_count.saturating_add(request.reserved_bytes).min(MAX_RESERVED_BYTES);
        if self.is_conserving.load(Ordering::Relaxed) {
            // Only a repair without another candidate uses the reserve.
            load.repair_reserve_bytes = load.get_repairable_bytes();
            (load.free_bytes, load.spares.room_bytes) = (Some(0), 0);
        }
        ProbeReply { load, site }
    }

    /// Returns this peer's load as a holder of `rectangle`. A hash partition may be held anywhere.
    pub fn get_load_for(&self, rectangle: &Rectangle) -> PeerLoad {
        let is_misplaced = rectangle.hashes == Default::default()
            && self.ring.get_table().is_misplaced(&rectangle.interval);
        PeerLoad { is_misplaced, ..self.get_load() }
    }

    pub fn get_load(&self) -> PeerLoad {
        let totals = self.regions.get_totals();
        let weight = self.ring.get_weight();
        let usage = self.get_usable_space();
        let SpaceRefusal { required_bytes, expiry_time, .. } = *self.space_refusal.lock();
        let space_bytes = self.compute_client_space(totals.load_bytes, usage);
        let is_refusing = self.runtime.now() < expiry_time && space_bytes < required_bytes;
        let free_bytes = if is_refusing { 0 } else { space_bytes };
        let spare_budget = self.build_spare_budget(&totals, usage);
        let evictable_bytes = if self.can_take_slots() { totals.spare_fragment_bytes } else { 0 };
        let zone = self.ring.get_table().get_own_record().zone.clone();
        PeerLoad {
            incarnation: self.ring.incarnation,
            zone,
            load_bytes: totals.load_bytes,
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
            repair_reserve_bytes: (usage.repairable_bytes - free_bytes)
                .saturating_add(evictable_bytes),
            backlog_bytes: spare_budget.missing_bytes,
        }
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
