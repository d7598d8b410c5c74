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

    /// Returns the next peer for which `is_preferred` holds, among those that should have the descriptor.
    pub fn take_preferred(&mut self, is_preferred: impl Fn(PeerId) -> bool) -> Option<Contact> {
        let contact = (self.list_nearest().take(PUBLICATION_COUNT))
            .find(|contact| !self.asked.contains(&contact.id) && is_preferred(contact.id))?;
        (self.asked.len() <= MAX_QUERY_COUNT && self.asked.insert(contact.id)).then_some(contact)
    }

    /// Adds the peers that an answer names.
    pub fn add_records(&mut self, records: Vec<PeerRecord>) {
        for record in records.into_iter().take(SEARCH_WIDTH) {
            self.candidates.insert(record.position, record.contact);
        }
    }
}
