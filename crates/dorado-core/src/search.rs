//! An iterative search for the peers nearest to a point of the ring.
//!
//! Any entry may be stale. A dead peer costs one query, and a peer that has moved still names the
//! nearest that it knows. The search ends once the nearest known peers have all been asked.

use std::collections::BTreeSet;

use crate::{
    Contact, PeerId,
    ring::{Ring, RingPoint},
    routing_table::{PeerRecord, RoutingTable},
};

/// The peers nearest to a range's start, to which its descriptor is published.
pub const PUBLICATION_COUNT: usize = 4;
/// The nearest known peers, which must all have been asked before a search ends.
pub const SEARCH_WIDTH: usize = 6;
/// The queries that a search starts with.
pub const CONCURRENT_QUERY_COUNT: usize = 2;
const MAX_QUERY_COUNT: usize = 48;

impl RoutingTable {
    /// Returns the records with which a peer answers a query for `target`.
    pub fn list_nearest(&self, target: &RingPoint) -> Vec<PeerRecord> {
        let nearest = self.get_ring().walk_outward(target).take(PUBLICATION_COUNT);
        nearest.filter_map(|(_, contact)| self.get_record(contact.id)).cloned().collect()
    }
}

/// The state of one search.
pub struct Search {
    target: RingPoint,
    candidates: Ring,
    asked: BTreeSet<PeerId>,
}

impl Search {
    /// Starts with the peers of `table` that are nearest to `target`.
    pub fn new(table: &RoutingTable, target: RingPoint) -> Search {
        let mut candidates = Ring::default();
        for (position, contact) in table.get_ring().walk_outward(&target).take(2 * SEARCH_WIDTH) {
            candidates.insert(position.clone(), contact);
        }
        Search { target, candidates, asked: BTreeSet::from([table.get_own_record().contact.id]) }
    }

    /// Iterates over the known peers, nearest first.
    pub fn list_nearest(&self) -> impl Iterator<Item = Contact> {
        self.candidates.walk_outward(&self.target).map(|(_, contact)| contact)
    }

    /// Returns the next peer to ask. Suspected peers come last, and do not count towards the width.
    pub fn take_next(&mut self, is_suspected: impl Fn(PeerId) -> bool) -> Option<Contact> {
        let trusted = self.list_nearest().filter(|contact| !is_suspected(contact.id));
        let mut nearest = trusted.take(SEARCH_WIDTH).chain(self.list_nearest().take(SEARCH_WIDTH));
        let contact = nearest.find(|contact| !self.asked.contains(&contact.id))?;
        drop(nearest);
        (self.asked.len() <= MAX_QUERY_COUNT && self.asked.insert(contact.id)).then_some(contact)
    }

    /// Returns the next of the peers that should have the descriptor: the one with the lowest cost, unless
    /// that is `None`. Among equal ones `seed` decides, so that searches with other seeds ask other peers.
    pub fn take_cheapest<C: Ord>(
        &mut self,
        seed: usize,
        get_cost: impl Fn(PeerId) -> Option<C>,
    ) -> Option<Contact> {
        let nearest = self.list_nearest().take(PUBLICATION_COUNT).enumerate();
        let unasked = nearest.filter(|(_, contact)| !self.asked.contains(&contact.id));
        let rank_peer = |(index, contact): (usize, Contact)| {
            Some(((get_cost(contact.id)?, (index + seed) % PUBLICATION_COUNT), contact))
        };
        let (_, contact) = unasked.filter_map(rank_peer).min_by(|a, b| a.0.cmp(&b.0))?;
        (self.asked.len() <= MAX_QUERY_COUNT && self.asked.insert(contact.id)).then_some(contact)
    }

    /// Adds the peers that an answer names.
    pub fn add_records(&mut self, records: Vec<PeerRecord>) {
        for record in records.into_iter().take(SEARCH_WIDTH) {
            self.candidates.insert(record.position, record.contact);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    #[test]
    fn seeds_spread_over_the_nearest_peers_unless_one_is_cheaper() {
        let take_first = |seed, cheap_id: Option<PeerId>| {
            let mut candidates = Ring::default();
            for index in 0..20 {
                let contact =
                    Contact { id: PeerId([index; 16]), address: ([127, 0, 0, 1], 1).into() };
                candidates.insert(Key::from(&[2 * index][..]), contact);
            }
            let target = RingPoint::from_key(&Key::from(&[21][..]));
            let mut search = Search { target, candidates, asked: BTreeSet::new() };
            search.take_cheapest(seed, |id| Some(Some(id) != cheap_id)).unwrap().id.0[0]
        };
        let list_choices =
            |cheap_id| BTreeSet::from_iter((0..8).map(|seed| take_first(seed, cheap_id)));
        assert_eq!(list_choices(None), [9, 10, 11, 12].into());
        assert_eq!(list_choices(Some(PeerId([12; 16]))), [12].into());
        assert_eq!(list_choices(Some(PeerId([0; 16]))), list_choices(None));
    }
}
