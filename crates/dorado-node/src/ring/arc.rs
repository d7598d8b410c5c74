//! Neighbours copy from each other the descriptors of the keys for which they answer lookups.

use std::sync::Arc;

use dorado_core::{Descriptor, Direction, Key, KeyInterval, packing};

use super::Ring;
use crate::rpc::messages::ArcQuery;

/// The descriptors of an arc that one exchange compares.
const MAX_COMPARED_COUNT: usize = 256;
/// Descriptors in one reply.
pub const MAX_REPLY_COUNT: usize = 32;

fn compute_fingerprint(descriptor: &Descriptor) -> [u8; 4] {
    let hash = dorado_core::ValueHash::from_value(&packing::encode(&descriptor.get_id()));
    std::array::from_fn(|index| hash.0[index])
}

impl Ring {
    fn list_arc_descriptors(&self, arc: &KeyInterval) -> Vec<Arc<Descriptor>> {
        let directory = self.directory.lock();
        directory.list_descriptors(&arc.clone().into(), Direction::Forward, MAX_COMPARED_COUNT)
    }

    pub(super) fn create_arc_query(&self, arc: KeyInterval) -> ArcQuery {
        let descriptors = self.list_arc_descriptors(&arc);
        ArcQuery { arc, fingerprints: descriptors.iter().map(|d| compute_fingerprint(d)).collect() }
    }

    /// Returns the key at which the comparison of `arc` continues, unless one exchange has covered it.
    pub(super) fn find_next_arc_start(&self, arc: &KeyInterval) -> Option<Key> {
        self.directory.lock().find_page_end(arc, MAX_COMPARED_COUNT)
    }

    /// Returns true if no descriptor of the same or a later epoch is known for the keys of `descriptor`.
    pub(super) fn is_descriptor_new(&self, descriptor: &Arc<Descriptor>) -> bool {
        let previous_epoch = descriptor.epoch.saturating_sub(1);
        self.directory.lock().list_newer(&descriptor.get_rectangle(), previous_epoch).is_empty()
    }

    /// Answers only from this peer's own arc. Its other descriptors may be stale for good, and would
    /// then be sent at every query.
    pub(super) fn answer_arc_query(&self, query: &ArcQuery) -> Vec<Arc<Descriptor>> {
        let own_arc = self.membership.lock().get_arc();
        let known = &query.fingerprints[..query.fingerprints.len().min(MAX_COMPARED_COUNT)];
        let is_lacking = |descriptor: &Arc<Descriptor>| {
            descriptor.interval.overlaps(&own_arc)
                && !known.contains(&compute_fingerprint(descriptor))
        };
        self.list_arc_descriptors(&query.arc)
            .into_iter()
            .filter(is_lacking)
            .take(MAX_REPLY_COUNT)
            .collect()
    }
}
