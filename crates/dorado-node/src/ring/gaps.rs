//! Confirms that no peer knows a descriptor for some keys.
//!
//! A lookup asks only a few peers, and the directory is a cache, so neither shows how far such a gap
//! reaches. A live range is known to its holders and to the peers nearest to its start. A range that
//! lies in the gap is therefore found by asking every peer in the gap and in the window around it.

use std::{collections::BTreeSet, sync::Arc};

use dorado_core::{
    Contact, Direction, Key, PeerId, Rectangle,
    distribution::get_window_size,
    ring::{self, RingPoint},
};
use futures::future::join_all;

use super::Ring;
use crate::rpc::messages::Lookup;

const CONCURRENT_QUERY_COUNT: usize = 64;

/// Returns the next peers to ask about `gap`, from `origin` outward.
fn select_peers(
    peers: &ring::Ring,
    gap: &Rectangle,
    origin: &Key,
    finished: &BTreeSet<PeerId>,
) -> Vec<(Key, Contact)> {
    let walk = || peers.walk_around(&gap.interval);
    let inside_count =
        walk().take_while(|(position, _)| gap.interval.contains_key(position)).count();
    let window: BTreeSet<_> = walk()
        .take(inside_count + get_window_size(usize::MAX))
        .map(|(_, contact)| contact.id)
        .collect();
    (peers.walk_outward(&RingPoint::from_key(origin)))
        .filter(|(_, contact)| window.contains(&contact.id) && !finished.contains(&contact.id))
        .take(CONCURRENT_QUERY_COUNT)
        .map(|(position, contact)| (position.clone(), contact))
        .collect()
}

impl Ring {
    /// Returns the part of `gap` around `anchor` for which no reachable peer has a descriptor, or
    /// `None` if one has a descriptor for `anchor`. That is a single key at a single hash.
    pub async fn confirm_gap(
        self: &Arc<Self>,
        mut gap: Rectangle,
        anchor: &Rectangle,
    ) -> Option<Rectangle> {
        let mut peers = self.membership.lock().table.get_ring().clone();
        let mut finished = BTreeSet::new();
        loop {
            let asked = select_peers(&peers, &gap, &anchor.interval.start, &finished);
            if asked.is_empty() {
                return Some(gap);
            }
            let ask_peer = |(position, contact): &(Key, Contact)| {
                let lookup = Lookup {
                    rectangle: gap.clone(),
                    direction: Direction::Forward,
                    target: RingPoint::from_peer(position, contact.id),
                    known_epoch: 0,
                };
                let call = self.send_control(*contact, lookup);
                self.runtime.run_with_timeout(self.timing.failure_timeout, call)
            };
            let replies = join_all(asked.iter().map(ask_peer)).await;
            for ((_, contact), reply) in asked.iter().zip(replies) {
                let Some(Ok(reply)) = reply else {
                    finished.insert(contact.id);
                    continue;
                };
                // A reply has only the first descriptors, so its sender is asked about the smaller gap.
                if reply.descriptors.is_empty() {
                    finished.insert(contact.id);
                }
                self.learn_descriptors(&reply.descriptors);
                for descriptor in &reply.descriptors {
                    let parts = gap.subtract(&descriptor.get_rectangle());
                    gap = parts.into_iter().find(|part| part.overlaps(anchor))?;
                }
                for record in reply.nearest_peers {
                    peers.insert(record.position, record.contact);
                }
            }
        }
    }
}
