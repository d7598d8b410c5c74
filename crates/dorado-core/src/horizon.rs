//! The part of a large network that one routing table covers.
//!
//! A table keeps the peers nearest to its own in position, and those nearest in id. Ids are hashes,
//! so the second set is a uniform sample of the ring. Peers with adjacent ids have almost the same
//! sample, so gossip keeps it as current as the neighbours, at a cost that the network's size does
//! not change.

use serde::{Deserialize, Serialize};

use crate::{Key, PeerId, ring::RingPoint};

/// The id distance within which every id lies.
pub const MAX_ID_DISTANCE: u128 = 1 << 127;

/// Returns the distance between two ids, around the circle of ids.
pub fn compute_id_distance(first: PeerId, second: PeerId) -> u128 {
    let [first, second] = [first, second].map(|id| u128::from_be_bytes(id.0));
    first.wrapping_sub(second).min(second.wrapping_sub(first))
}

/// The bounds of a routing table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    /// The first neighbour.
    pub first: RingPoint,
    /// The last neighbour. It is below `first` if the neighbours wrap around.
    pub last: RingPoint,
    /// The id of the table's peer.
    pub own_id: PeerId,
    /// The greatest id distance in the sample.
    pub id_radius: u128,
}

impl Horizon {
    /// Returns true if a peer at `position` is a neighbour.
    pub fn is_near(&self, position: &Key, peer: PeerId) -> bool {
        let first = self.first.get_parts();
        let last = self.last.get_parts();
        let point = (position, peer);
        match first <= last {
            true => first <= point && point <= last,
            false => first <= point || point <= last,
        }
    }

    /// Returns true if `peer` is in the sample.
    pub fn is_sampled(&self, peer: PeerId) -> bool {
        compute_id_distance(self.own_id, peer) <= self.id_radius
    }

    /// Returns true if the table keeps a peer at `position`.
    pub fn contains_peer(&self, position: &Key, peer: PeerId) -> bool {
        self.is_sampled(peer) || self.is_near(position, peer)
    }

    /// Returns the number of peers that each one in the sample represents.
    pub fn get_sample_weight(&self) -> f64 {
        MAX_ID_DISTANCE as f64 / self.id_radius.max(1) as f64
    }
}
