//! Counts a restarted holder as restored while too many of its witnesses are missing.
//!
//! They could reveal its disk as old, or know of a later generation. Unlike the flag of a copy this is not
//! saved, so it ends as soon as they answer.

use std::sync::atomic::Ordering::Relaxed;

use dorado_core::region::{Region, Role};

use super::RegionStore;

impl RegionStore {
    pub(super) fn compute_role(&self, region: &Region) -> Role {
        if self.is_unconfirmed.load(Relaxed)
            && region.needs_witnesses(self.peer_id, self.incarnation)
        {
            return Role::Restored;
        }
        region.get_role(self.peer_id, self.incarnation)
    }

    pub(super) fn update_confirmation(&self, is_unconfirmed: bool) {
        if self.is_unconfirmed.load(Relaxed) == is_unconfirmed {
            return;
        }
        if is_unconfirmed {
            tracing::warn!(
                "too many of the peers that could confirm this data directory as current do not \
                 answer, so it counts as restored until they do"
            );
        }
        let state = &mut self.state.write();
        self.is_unconfirmed.store(is_unconfirmed, Relaxed);
        let rectangles: Vec<_> =
            state.regions.iter().map(|piece| piece.rectangle.clone()).collect();
        for rectangle in rectangles {
            let held = state.regions.get_mut(&rectangle).expect("the region was just listed");
            let role = self.compute_role(&held.region);
            // The witnesses that have returned may know a newer descriptor.
            held.is_caught_up &= role <= held.role;
            held.role = role;
        }
    }
}
