//! The writes to this peer's slots that have yet to reach a spare.

use dorado_core::{Rectangle, load::RecentWrite, timing::Timing};
use dorado_runtime::Instant;

use super::{HeldRegion, RegionStore};

impl RegionStore {
    /// Returns the backlog for which a writer to `rectangle` waits, and its limit.
    ///
    /// Writes to a slot without a spare count only if the network `expects_spares` for all slots. They
    /// do not use the uplink yet, so they delay no other range.
    pub fn measure_spare_backlog(
        &self,
        rectangle: &Rectangle,
        expects_spares: bool,
        timing: &Timing,
    ) -> (u64, u64) {
        let (state, now) = (self.state.read(), self.runtime.now());
        let find_slot = |write: &RecentWrite| {
            let keys = Rectangle::from_key(&write.key);
            let mut regions = state.regions.find_overlapping(&keys).map(|piece| &piece.value);
            regions.find(|held| held.slot_index.is_some()).map(HeldRegion::has_spare)
        };
        let awaits_spare = |write: &RecentWrite| {
            find_slot(write).is_some_and(|has_spare| has_spare || expects_spares)
        };
        let mut backlog = self.spare_backlog.lock();
        let backlog_bytes = (backlog.list_writes(awaits_spare, now, timing))
            .filter(|write| rectangle.contains_key(&write.key) || find_slot(write) == Some(true))
            .map(|write| write.slot_bytes)
            .sum();
        (backlog_bytes, backlog.get_limit_bytes(now, timing))
    }

    /// Records that a spare has all that was written to `rectangle` up to `snapshot_time`.
    pub fn confirm_spare(&self, rectangle: &Rectangle, snapshot_time: Instant, timing: &Timing) {
        let now = self.runtime.now();
        self.spare_backlog.lock().confirm_writes(rectangle, snapshot_time, now, timing);
    }
}
