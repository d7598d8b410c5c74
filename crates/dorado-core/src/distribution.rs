//! The key half of the distribution model: the ring rank of any key.
//!
//! Positions follow the quantiles of the stored keys, so a routing table is a learned CDF. It is
//! exact among the neighbours. Elsewhere each sampled peer stands for the peers that it represents.

use crate::{
    Contact, Key, KeyInterval,
    load::Weight,
    ring::{RingEntry, RingPoint},
    routing_table::{PeerRecord, RoutingTable},
};

/// The fewest peers in a window: twice the slots of a range.
const MIN_WINDOW_SIZE: usize = 28;
/// An uplink is slow below this fraction of the median. Smaller differences are not worth moves.
const MAX_SLOW_FRACTION: f64 = 0.7;
/// A relayed byte takes two uplinks and twice the time, and the relay shares its own among its clients.
const RELAYED_UPLINK_DIVISOR: u64 = 4;
/// Until this fraction of the peers have a position, a peer takes its first one only with a slot. The
/// positions then follow a bulk load, instead of all lying in its first keys.
const MIN_POSITIONED_FRACTION: f64 = 0.75;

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

    /// Iterates over the live peers that have yet to take a position.
    pub fn list_unpositioned_peers(&self) -> impl Iterator<Item = Contact> {
        let entries = self.get_ring().walk_from(&RingPoint::from_end(None));
        entries.take_while(|(position, _)| position.is_empty()).map(|(_, contact)| contact)
    }

    /// Returns true if so few peers have a position that the data has yet to spread over the network.
    pub fn is_data_unspread(&self) -> bool {
        let entries = self.get_ring().walk_from(&RingPoint::from_end(None));
        let positioned = entries.skip_while(|(position, _)| position.is_empty());
        let positioned_count: f64 = positioned.map(|entry| self.get_rank_weight(entry)).sum();
        positioned_count < MIN_POSITIONED_FRACTION * self.estimate_peer_count() as f64
    }

    /// Returns true if this peer is too far from `interval` to keep a slot in it. Only this peer
    /// knows all the peers in between, so the others ask it. A peer without a position is near every range.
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
        !own.position.is_empty()
            && !interval.contains_key(&own.position)
            && !is_reached(&mut ring.walk_from(&RingPoint::before_key(&interval.start)).rev())
            && !is_reached(&mut ring.walk_from(&end))
    }

    /// Returns this peer's weight by its storage limit. A peer without one counts as the median one.
    pub fn compute_own_weight(&self) -> Weight {
        self.compare_with_median(|record| record.capacity_bytes)
            .map_or_else(Weight::default, |(own, median)| Weight::from_capacity(own, median))
    }

    /// Returns the weight by which this peer takes slots. A slot costs its holder uploads, so a slow
    /// uplink lowers it. `is_relayed` means that a relay carries most of those uploads.
    pub fn compute_slot_weight(&self, is_relayed: bool) -> Weight {
        let rates = self.compare_with_median(|record| record.uplink_bytes_per_second);
        let (own, median) = rates.unwrap_or((RELAYED_UPLINK_DIVISOR, RELAYED_UPLINK_DIVISOR));
        let usable = if is_relayed { own / RELAYED_UPLINK_DIVISOR } else { own };
        match (usable as f64) < MAX_SLOW_FRACTION * median as f64 {
            true => self.compute_own_weight().min(Weight::from_capacity(usable, median)),
            false => self.compute_own_weight(),
        }
    }

    /// Returns this peer's figure if it has one, and the median of the live peers that have one.
    fn compare_with_median(
        &self,
        get_figure: impl Fn(&PeerRecord) -> Option<u64>,
    ) -> Option<(u64, u64)> {
        let own = get_figure(self.get_own_record())?;
        let others = self.list_others().filter(|record| !record.is_dead);
        let mut figures: Vec<_> = others.filter_map(get_figure).chain([own]).collect();
        let median_index = figures.len() / 2;
        Some((own, *figures.select_nth_unstable(median_index).1))
    }
}
