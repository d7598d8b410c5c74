//! The key half of the distribution model: the ring rank of any key.
//!
//! Positions follow the quantiles of the stored keys, so a routing table is a learned CDF. It is
//! exact among the neighbours. Elsewhere each sampled peer stands for the peers that it represents.

use crate::{
    Contact, Key, KeyInterval,
    load::Weight,
    ring::{RingEntry, RingPoint},
    routing_table::RoutingTable,
};

/// The fewest peers in a window: twice the slots of a range.
const MIN_WINDOW_SIZE: usize = 28;

/// Returns the number of peers from which a range's holders are drawn.
pub fn get_window_size(peer_count: usize) -> usize {
    (peer_count / 4).clamp(MIN_WINDOW_SIZE, 256)
}

/// Returns the rank distance from a range up to which a holder keeps its slot.
///
/// It exceeds half a window, or each shift of the window would move data. The upper limit keeps a
/// holder among the neighbours of some other holder, so that gossip reports its failure.
pub fn get_max_rank_distance(peer_count: usize) -> usize {
    (peer_count / 7).clamp(MIN_WINDOW_SIZE * 5 / 8, 320)
}

impl RoutingTable {
    /// Returns the number of the network's peers that a peer of the table represents.
    fn get_rank_weight(&self, (position, contact): RingEntry) -> f64 {
        let horizon = self.get_horizon().filter(|horizon| !horizon.is_near(position, contact.id));
        horizon.map_or(1.0, |horizon| horizon.get_sample_weight())
    }

    /// Returns the live peers in ring order, each with the estimated number of the network's peers
    /// that it represents. The weights add up to an estimate of the network's size.
    pub fn list_weighted_peers(&self) -> Vec<(Key, Contact, f64)> {
        let entries = self.get_ring().walk_from(&RingPoint::from_end(None));
        entries.map(|entry| (entry.0.clone(), entry.1, self.get_rank_weight(entry))).collect()
    }

    /// Returns the peers positioned in `interval`, and the nearest others up to the window's size.
    pub fn find_window(&self, interval: &KeyInterval) -> Vec<Contact> {
        let mut free_count = get_window_size(self.estimate_peer_count()) as f64;
        let entries = self.get_ring().walk_around(interval).enumerate();
        let window = entries.take_while(|&(index, entry)| {
            free_count -= self.get_rank_weight(entry);
            free_count >= 0.0 || index < MIN_WINDOW_SIZE || interval.contains_key(entry.0)
        });
        window.map(|(_, (_, contact))| contact).collect()
    }

    /// Returns true if this peer is too far from `interval` to keep a slot in it. Only this peer
    /// knows all the peers in between, so the others ask it.
    pub fn is_misplaced(&self, interval: &KeyInterval) -> bool {
        let own = self.get_own_record();
        let is_reached = |entries: &mut dyn Iterator<Item = RingEntry>| {
            let mut free_count = get_max_rank_distance(self.estimate_peer_count()) as f64;
            let mut entries = entries.take_while(|entry| {
                free_count -= self.get_rank_weight(*entry);
                free_count >= 0.0
            });
            entries.any(|(_, contact)| contact.id == own.contact.id)
        };
        let ring = self.get_ring();
        let end = interval.end.as_ref().map_or(RingPoint::from_end(None), RingPoint::before_key);
        !interval.contains_key(&own.position)
            && !is_reached(&mut ring.walk_from(&RingPoint::before_key(&interval.start)).rev())
            && !is_reached(&mut ring.walk_from(&end))
    }

    /// Returns this peer's weight. A peer without a storage limit counts as the median one.
    pub fn compute_own_weight(&self) -> Weight {
        let Some(own_bytes) = self.get_own_record().capacity_bytes else {
            return Weight::default();
        };
        let others = self.list_others().filter(|record| !record.is_dead);
        let mut capacities: Vec<_> =
            others.filter_map(|record| record.capacity_bytes).chain([own_bytes]).collect();
        let median_index = capacities.len() / 2;
        Weight::from_capacity(own_bytes, *capacities.select_nth_unstable(median_index).1)
    }
}
