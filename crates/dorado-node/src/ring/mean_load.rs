//! The network's mean load, which gossip estimates, and this peer's fraction of its capacity.

use dorado_core::load::{LoadLevel, Weight};

use super::Ring;

/// The connections through NATs from which a peer judges whether they can be punched.
const MIN_TRAVERSAL_COUNT: u64 = 4;

impl Ring {
    pub fn get_mean_load(&self) -> LoadLevel {
        let mean_load = self.membership.lock().mean_load;
        mean_load.get_level(self.local_store.get_growth_bytes())
    }

    pub fn get_weight(&self) -> Weight {
        self.membership.lock().weight
    }

    pub fn get_storage_weight(&self) -> Weight {
        self.membership.lock().storage_weight
    }

    /// Returns the rate at which this peer can send, as its record has it.
    pub fn get_uplink_rate(&self) -> Option<u64> {
        self.get_table().get_own_record().uplink_bytes_per_second
    }

    pub(super) fn merge_mean_load(&self, estimate: LoadLevel) {
        let weight = self.get_weight();
        let own_level = self.local_store.get_load_level(weight);
        let growth_bytes = self.local_store.get_growth_bytes();
        self.membership.lock().mean_load.merge_estimate(estimate, own_level, weight, growth_bytes);
    }

    pub(super) fn update_weight(&self) {
        let traffic = self.rpc.get_traffic_counters();
        let mut membership = self.membership.lock();
        let published = membership.table.get_own_record().uplink_bytes_per_second.unwrap_or(0);
        // Every change of a record is gossiped, so one under a quarter is left out.
        if let Some(rate) = traffic.uplink_bytes_per_second
            && rate.abs_diff(published) > published / 4
        {
            let table = &mut membership.table;
            table.update_own_record(|record| record.uplink_bytes_per_second = Some(rate));
        }
        let (punched, relayed) =
            (traffic.punched_connection_count, traffic.relayed_connection_count);
        // A new path is relayed until it is punched. The gap between the thresholds prevents flapping.
        if traffic.reachability.is_direct() || punched >= relayed.max(MIN_TRAVERSAL_COUNT / 2) {
            membership.is_relayed = false;
        } else if relayed >= MIN_TRAVERSAL_COUNT * punched.max(1) {
            membership.is_relayed = true;
        }
        membership.storage_weight = membership.table.compute_own_weight();
        membership.weight = membership.table.compute_slot_weight(membership.is_relayed);
    }
}
