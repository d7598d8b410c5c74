//! What one peer knows about the others. It affects speed, never safety.
//!
//! The table is bounded. A quarter of it is the peer's nearest ring neighbours, and the rest is a
//! uniform sample of all peers. Positions follow the key distribution, so the sample is also a
//! model of it: the sampled peer nearest to a key is near it in rank, and has it among its own
//! neighbours.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{
    Contact, Key, PeerId,
    ring::{Ring, RingPoint},
};

/// What a peer announces about itself, or others about its death.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerRecord {
    /// The peer.
    pub contact: Contact,
    /// Its position.
    pub position: Key,
    /// Its failure domain, or empty for one of its own.
    pub zone: String,
    /// Raised only by the peer itself, to change its record or to refute its death.
    pub version: u64,
    /// True once the peer has left or another peer has failed to reach it.
    pub is_dead: bool,
}

impl PeerRecord {
    fn compute_digest(&self) -> u64 {
        if self.is_dead {
            0
        } else {
            xxhash_rust::xxh3::xxh3_64_with_seed(&self.contact.id.0, self.version)
        }
    }

    fn outranks(&self, other: &PeerRecord) -> bool {
        (self.version, self.is_dead) > (other.version, other.is_dead)
    }
}

/// A bounded set of peer records, with a log of changes for gossip.
#[derive(Debug)]
pub struct RoutingTable {
    own_id: PeerId,
    capacity: usize,
    /// Each record, and the number of its last change.
    records: BTreeMap<PeerId, (PeerRecord, u64)>,
    changes: BTreeMap<u64, PeerId>,
    change_count: u64,
    digest: u64,
    /// The live peers, this one included.
    ring: Ring,
    /// Dead records, oldest first. They are kept to outrank stale gossip.
    dead_peers: VecDeque<PeerId>,
}

impl RoutingTable {
    /// Returns a table that has only `own_record` and keeps at most `capacity` live peers.
    pub fn new(own_record: PeerRecord, capacity: usize) -> RoutingTable {
        let mut table = RoutingTable {
            own_id: own_record.contact.id,
            capacity,
            records: BTreeMap::new(),
            changes: BTreeMap::new(),
            change_count: 0,
            digest: 0,
            ring: Ring::default(),
            dead_peers: VecDeque::new(),
        };
        table.replace_record(own_record);
        table
    }

    /// Returns the live peers.
    pub fn get_ring(&self) -> &Ring {
        &self.ring
    }

    /// Returns the record of `peer`.
    pub fn get_record(&self, peer: PeerId) -> Option<&PeerRecord> {
        self.records.get(&peer).map(|(record, _)| record)
    }

    /// Returns this peer's record.
    pub fn get_own_record(&self) -> &PeerRecord {
        &self.records[&self.own_id].0
    }

    /// Returns this peer's point on the ring.
    pub fn get_own_point(&self) -> RingPoint {
        RingPoint::from_peer(&self.get_own_record().position, self.own_id)
    }

    /// Iterates over the records of other peers, dead ones included.
    pub fn list_others(&self) -> impl Iterator<Item = &PeerRecord> {
        let records = self.records.values().map(|(record, _)| record);
        records.filter(|record| record.contact.id != self.own_id)
    }

    /// Returns the number of peers from which a range's holders are drawn.
    pub fn get_window_size(&self) -> usize {
        (self.ring.len() / 4).clamp(28, 256)
    }

    /// Returns true if the table may have had to leave out live peers.
    pub fn is_full(&self) -> bool {
        self.ring.len() >= self.capacity * 7 / 8
    }

    /// Returns the live peers in ring order, each with the estimated number of the network's peers
    /// that it represents. The weights add up to an estimate of the network's size.
    pub fn list_weighted_peers(&self) -> Vec<(Key, Contact, f64)> {
        let own_point = self.get_own_point();
        let mut peers: Vec<_> = (self.ring.walk_outward(&own_point))
            .map(|(position, contact)| (position.clone(), contact, 1.0))
            .collect();
        let mut sampled: Vec<_> = (peers.iter_mut().skip(self.get_neighbour_count()))
            .filter(|(_, contact, _)| self.is_full() && contact.id != self.own_id)
            .collect();
        sampled.sort_by_cached_key(|(_, contact, _)| self.compute_sample_rank(contact.id));
        // The sample is the peers of lowest rank, so its median rank is half the sampled fraction.
        if let Some((_, median, _)) = sampled.get(sampled.len() / 2) {
            let median_rank = self.compute_sample_rank(median.id).max(1);
            let weight = (u64::MAX as f64 / 2.0 / median_rank as f64).max(1.0);
            sampled.into_iter().for_each(|peer| peer.2 = weight);
        }
        peers.sort_by(|first, second| (&first.0, first.1).cmp(&(&second.0, second.1)));
        peers
    }

    /// Returns a sum over the live records. Tables with the same records have the same digest.
    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    /// Returns the number of the last change.
    pub fn get_change_count(&self) -> u64 {
        self.change_count
    }

    /// Iterates over the records that changed after change number `cursor`.
    pub fn list_changes(&self, cursor: u64) -> impl Iterator<Item = &PeerRecord> {
        self.changes.range(cursor.saturating_add(1)..).map(|(_, peer)| &self.records[peer].0)
    }

    /// Changes this peer's record, and raises its version.
    pub fn update_own_record(&mut self, update: impl FnOnce(&mut PeerRecord)) {
        let mut record = self.get_own_record().clone();
        update(&mut record);
        record.version = record.version.saturating_add(1);
        self.replace_record(record);
    }

    /// Merges gossip. Returns the records that outrank what was received, for its sender.
    pub fn merge_records(&mut self, received: &[PeerRecord]) -> Vec<PeerRecord> {
        let mut corrections = Vec::new();
        for record in received {
            match self.get_record(record.contact.id) {
                Some(known) if known == record => {}
                Some(known) if known.outranks(record) => corrections.push(known.clone()),
                // This covers a false death, and a record from before a disk was rolled back.
                Some(_) if record.contact.id == self.own_id => {
                    self.update_own_record(|own| own.version = record.version);
                    corrections.push(self.get_own_record().clone());
                }
                Some(known) if record.outranks(known) => self.replace_record(record.clone()),
                // Accepting the death of an unknown peer would circulate evicted records forever.
                None if !record.is_dead => self.replace_record(record.clone()),
                _ => {}
            }
        }
        self.evict_excess_records();
        corrections
    }

    fn replace_record(&mut self, record: PeerRecord) {
        let peer = record.contact.id;
        self.remove_record(peer);
        if !record.is_dead {
            self.ring.insert(record.position.clone(), record.contact);
        } else if peer != self.own_id {
            self.dead_peers.push_back(peer);
        }
        self.digest ^= record.compute_digest();
        self.change_count += 1;
        self.changes.insert(self.change_count, peer);
        self.records.insert(peer, (record, self.change_count));
    }

    fn remove_record(&mut self, peer: PeerId) {
        let Some((record, change_number)) = self.records.remove(&peer) else { return };
        self.changes.remove(&change_number);
        self.digest ^= record.compute_digest();
        self.ring.remove(&record.position, peer);
        if record.is_dead {
            self.dead_peers.retain(|other| *other != peer);
        }
    }

    fn get_neighbour_count(&self) -> usize {
        (self.capacity / 4).max(5)
    }

    fn compute_sample_rank(&self, peer: PeerId) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&[self.own_id.0, peer.0].concat())
    }

    fn evict_excess_records(&mut self) {
        while self.dead_peers.len() > self.capacity.div_ceil(2) {
            self.remove_record(self.dead_peers[0]);
        }
        let excess_count = self.ring.len().saturating_sub(self.capacity);
        if excess_count == 0 {
            return;
        }
        let mut walk = self.ring.walk_outward(&self.get_own_point()).map(|(_, contact)| contact.id);
        let mut kept: FxHashSet<_> = walk.by_ref().take(self.get_neighbour_count()).collect();
        kept.insert(self.own_id);
        // A fixed pseudorandom rank keeps the same sample however often a record is offered.
        let mut distant: Vec<_> = walk.filter(|peer| !kept.contains(peer)).collect();
        distant.sort_by_cached_key(|peer| self.compute_sample_rank(*peer));
        for peer in distant.into_iter().rev().take(excess_count) {
            self.remove_record(peer);
        }
    }
}
