//! What one peer knows about the others. It affects speed, never safety.
//!
//! The table is bounded. It has every peer of a small network, and those within its [`Horizon`] of
//! a large one.

use std::{
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
};

use serde::{Deserialize, Serialize};

use crate::{
    Contact, Incarnation, Key, PeerId,
    horizon::{Horizon, MAX_ID_DISTANCE, compute_id_distance},
    quorum::SLOT_COUNT,
    ring::{Ring, RingEntry, RingPoint},
    wire::Added,
    zone::choose_default_zone,
};

/// The bits of a version that can identify the process that has issued it.
const VERSION_TAG_MASK: u64 = (1 << 20) - 1;

/// What a peer announces about itself, or others about its death.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerRecord {
    /// The peer.
    pub contact: Contact,
    /// Its position.
    pub position: Key,
    /// Its failure domain, or empty for one of its own.
    pub zone: String,
    /// The public address of a peer without a configured zone, if that of `contact` is another: its relay's.
    pub source_ip: Added<7402, IpAddr>,
    /// Its storage limit.
    pub capacity_bytes: Option<u64>,
    /// The rate at which it can send, if it knows one: its measured uplink, or else its upload limit.
    pub uplink_bytes_per_second: Option<u64>,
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
    /// Peers that have died or moved beyond the horizon, oldest first. Their records are kept to be
    /// forwarded, and to outrank stale gossip.
    retired_peers: VecDeque<PeerId>,
    /// `None` while the table has every peer that it has heard of.
    horizon: Option<Horizon>,
    /// The live peers in the horizon's sample.
    sampled_count: usize,
    conflict_count: u32,
    /// The low bits of every version that this process issues.
    version_tag: Option<u64>,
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
            retired_peers: VecDeque::new(),
            horizon: None,
            sampled_count: 0,
            conflict_count: 0,
            version_tag: None,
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

    /// Iterates over the live peers in the order of their ids, from the one after this peer.
    pub fn walk_ids(&self) -> impl DoubleEndedIterator<Item = Contact> {
        let records = self.records.range(self.own_id..).chain(self.records.range(..self.own_id));
        let records = records.map(|(_, (record, _))| record);
        let others = records.filter(|record| record.contact.id != self.own_id);
        others.filter(|record| self.is_on_ring(record)).map(|record| record.contact)
    }

    /// Returns the contact of `peer`, if it is live and within the horizon.
    pub fn find_live(&self, peer: PeerId) -> Option<Contact> {
        self.get_record(peer).filter(|record| self.is_on_ring(record)).map(|record| record.contact)
    }

    /// Returns the bounds of the table, unless it has every peer.
    pub fn get_horizon(&self) -> Option<&Horizon> {
        self.horizon.as_ref()
    }

    /// Returns true if the table leaves out live peers.
    pub fn is_full(&self) -> bool {
        self.horizon.is_some()
    }

    /// Returns the number of live peers in the network.
    pub fn estimate_peer_count(&self) -> usize {
        let weight = self.horizon.as_ref().map_or(0.0, Horizon::get_sample_weight);
        self.ring.len().max((self.sampled_count as f64 * weight) as usize)
    }

    /// Returns the neighbours that the table keeps on each side.
    pub fn get_side_count(&self) -> usize {
        (self.capacity * 15 / 64).max(2)
    }

    /// Returns a sum over the live records. Tables with the same records have the same digest.
    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    /// Returns how often a live record of another process with this peer's id has outranked its own.
    pub fn get_conflict_count(&self) -> u32 {
        self.conflict_count
    }

    /// Returns the number of the last change.
    pub fn get_change_count(&self) -> u64 {
        self.change_count
    }

    /// Iterates over the records that changed after change number `cursor`.
    pub fn list_changes(&self, cursor: u64) -> impl Iterator<Item = &PeerRecord> {
        self.changes.range(cursor.saturating_add(1)..).map(|(_, peer)| &self.records[peer].0)
    }

    /// Makes the low bits of this peer's versions those of `incarnation`. The records of two processes
    /// with copies of one directory then differ, even if their addresses are equal.
    pub fn set_version_tag(&mut self, incarnation: Incarnation) {
        let tag = incarnation.0 & VERSION_TAG_MASK;
        if self.version_tag.replace(tag) != Some(tag) {
            self.update_own_record(|_| {});
        }
    }

    /// Returns the version with which this peer's record succeeds one with `version`.
    fn compute_next_version(&self, version: u64) -> u64 {
        let min_version = version.saturating_add(1);
        let offset = self.version_tag.map_or(0, |tag| tag.wrapping_sub(min_version));
        min_version.saturating_add(offset & VERSION_TAG_MASK)
    }

    /// Changes this peer's record, and raises its version.
    pub fn update_own_record(&mut self, update: impl FnOnce(&mut PeerRecord)) {
        let mut record = self.get_own_record().clone();
        update(&mut record);
        record.version = self.compute_next_version(record.version);
        let has_moved = record.position != self.get_own_record().position;
        self.replace_record(record);
        if let Some(horizon) = self.horizon.as_ref().filter(|_| has_moved) {
            self.set_horizon(horizon.id_radius, true);
        }
    }

    /// Gives this peer, which others see connect from `own_ip`, its [default zone](crate::zone).
    pub fn update_default_zone(&mut self, own_ip: IpAddr) {
        let others = self.list_others().filter(|record| !record.is_dead);
        let get_ip =
            |record: &PeerRecord| record.source_ip.0.unwrap_or(record.contact.address.ip());
        let own = self.get_own_record();
        let zone = choose_default_zone(own_ip, &Vec::from_iter(others.map(get_ip)), &own.zone);
        let source_ip = Added(Some(own_ip).filter(|ip| *ip != own.contact.address.ip()));
        if (&own.zone, own.source_ip) != (&zone, source_ip) {
            self.update_own_record(|record| (record.zone, record.source_ip) = (zone, source_ip));
        }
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
                    // Another process has issued a live record, whatever its address: the clients
                    // of a relay share one.
                    let is_conflict = !record.is_dead;
                    self.conflict_count = self.conflict_count.saturating_add(is_conflict.into());
                    self.update_own_record(|own| own.version = record.version);
                    corrections.push(self.get_own_record().clone());
                }
                Some(known) if record.outranks(known) => self.replace_record(record.clone()),
                // Accepting the death of an unknown peer would circulate evicted records forever.
                None if self.is_on_ring(record) => self.replace_record(record.clone()),
                _ => {}
            }
        }
        while self.retired_peers.len() > self.capacity.div_ceil(2) {
            self.remove_record(self.retired_peers[0]);
        }
        if self.ring.len() > self.capacity {
            self.set_horizon(self.horizon.as_ref().map_or(MAX_ID_DISTANCE, |h| h.id_radius), false);
        }
        corrections
    }

    /// Moves the horizon if the peers within it have become too few or too lopsided. Returns true if
    /// it has widened, so that the partners' whole tables are needed.
    pub fn adjust_horizon(&mut self) -> bool {
        let Some(horizon) = &self.horizon else { return false };
        let side_count = self.get_side_count();
        let id_radius = horizon.id_radius;
        let count_near = |entries: &mut dyn Iterator<Item = RingEntry>| {
            let entries = entries.filter(|(_, contact)| contact.id != self.own_id);
            entries.take_while(|(position, contact)| horizon.is_near(position, contact.id)).count()
        };
        let walk = || self.ring.walk_from(&self.get_own_point());
        let near_counts = [count_near(&mut walk()), count_near(&mut walk().rev())];
        // Gossip and the census reach every peer only if each sample has the adjacent id on both sides.
        let adjacent_peers = [self.walk_ids().next(), self.walk_ids().next_back()];
        let is_one_sided = adjacent_peers.iter().flatten().any(|peer| !horizon.is_sampled(peer.id));
        // A leader finds no replacement in a table that has only the holders of its range.
        let lacks_sample = is_one_sided
            || self.sampled_count * 3 < side_count * 4
            || self.ring.len() <= SLOT_COUNT.max(2 * side_count);
        let is_widening =
            lacks_sample || near_counts.iter().any(|count| count * 4 < side_count * 3);
        if is_widening || near_counts.iter().any(|count| count * 3 > side_count * 4) {
            self.set_horizon(id_radius.saturating_mul(1 + u128::from(lacks_sample)), is_widening);
        }
        is_widening
    }

    fn is_on_ring(&self, record: &PeerRecord) -> bool {
        let is_within =
            |horizon: &Horizon| horizon.contains_peer(&record.position, record.contact.id);
        !record.is_dead && self.horizon.as_ref().is_none_or(is_within)
    }

    fn is_sampled(&self, record: &PeerRecord) -> bool {
        !record.is_dead && self.horizon.as_ref().is_some_and(|h| h.is_sampled(record.contact.id))
    }

    fn replace_record(&mut self, record: PeerRecord) {
        let peer = record.contact.id;
        self.remove_record(peer);
        self.sampled_count += usize::from(self.is_sampled(&record));
        if self.is_on_ring(&record) {
            self.ring.insert(record.position.clone(), record.contact);
        } else if peer != self.own_id {
            self.retired_peers.push_back(peer);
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
        self.sampled_count -= usize::from(self.is_sampled(&record));
        if !self.is_on_ring(&record) {
            self.retired_peers.retain(|other| *other != peer);
        }
    }

    /// Sets the horizon so that at most 15/16 of the table is used, and drops the peers beyond it.
    ///
    /// Beyond the old horizon the table has gaps, so neighbours there count only if `is_widening`.
    fn set_horizon(&mut self, max_id_radius: u128, is_widening: bool) {
        let own_id = self.own_id;
        let own_point = self.get_own_point();
        let limit = self.horizon.as_ref().filter(|_| !is_widening);
        let find_bound = |entries: &mut dyn Iterator<Item = RingEntry>| {
            let entries = entries.filter(|(_, contact)| contact.id != own_id);
            let entries =
                entries.take(self.get_side_count().min(self.ring.len().saturating_sub(1) / 2));
            let near =
                entries.take_while(|(key, peer)| limit.is_none_or(|h| h.is_near(key, peer.id)));
            near.last().map_or(own_point.clone(), |(key, peer)| RingPoint::from_peer(key, peer.id))
        };
        let walk = || self.ring.walk_from(&own_point);
        let first = find_bound(&mut walk().rev());
        let last = find_bound(&mut walk());
        let mut horizon = Horizon { first, last, own_id, id_radius: max_id_radius };
        let distant = walk().filter(|(position, contact)| !horizon.is_near(position, contact.id));
        let mut distances: Vec<_> =
            distant.map(|(_, contact)| compute_id_distance(own_id, contact.id)).collect();
        distances.sort_unstable();
        let near_count = self.ring.len() - distances.len();
        if let Some(distance) = distances.get((self.capacity * 15 / 16).saturating_sub(near_count))
        {
            horizon.id_radius = max_id_radius.min(distance - 1);
        }
        let horizon = (horizon.id_radius < MAX_ID_DISTANCE).then_some(horizon);
        let is_kept = |record: &&PeerRecord| {
            let is_within = |h: &Horizon| h.contains_peer(&record.position, record.contact.id);
            record.is_dead || self.is_on_ring(record) && horizon.as_ref().is_none_or(is_within)
        };
        let dropped = self.list_others().filter(|record| !is_kept(record));
        for peer in dropped.map(|record| record.contact.id).collect::<Vec<_>>() {
            self.remove_record(peer);
        }
        self.horizon = horizon;
        self.sampled_count = self.records.values().filter(|(r, _)| self.is_sampled(r)).count();
    }
}
