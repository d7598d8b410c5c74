//! The network's mean load, which gossip estimates, and this peer's fraction of its capacity.

use dorado_core::load::{LoadLevel, Weight};

use super::Ring;

impl Ring {
    pub fn get_mean_load(&self) -> LoadLevel {
        self.membership.lock().mean_load.get_level(self.runtime.now())
    }

    pub fn get_weight(&self) -> Weight {
        self.membership.lock().weight
    }

    pub(super) fn merge_mean_load(&self, estimate: LoadLevel) {
        let own_level = self.local_store.get_load_level(self.get_weight());
        self.membership.lock().mean_load.merge_estimate(estimate, own_level, self.runtime.now());
    }

    pub(super) fn update_weight(&self) {
        let mut membership = self.membership.lock();
        membership.weight = membership.table.compute_own_weight();
    }
}
