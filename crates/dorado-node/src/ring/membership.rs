//! This peer's routing table, and the part of it that survives a restart.

use std::net::SocketAddr;

use dorado_core::{
    Contact, Key, KeyInterval, packing,
    routing_table::{PeerRecord, RoutingTable},
};
use dorado_storage::{Store, StoreError, WriteBatch};
use serde::{Deserialize, Serialize};

use super::load::LoadState;
use crate::{
    NodeConfig,
    holder::metadata::{RING_RECORD_NAME, decode_record},
    peer::Peer,
};

/// Addresses that a restarted peer can join through.
pub const REMEMBERED_PEER_COUNT: usize = 48;
const REMEMBERED_NEIGHBOUR_COUNT: usize = 4;
const LOST_PEER_COUNT: usize = 32;
/// Ring neighbours on each side whose keys a peer also answers lookups for.
const ARC_NEIGHBOUR_COUNT: usize = 2;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct SavedState {
    pub position: Key,
    pub record_version: u64,
    pub is_initialized: bool,
    pub addresses: Vec<SocketAddr>,
}

pub struct Membership {
    pub table: RoutingTable,
    /// True once another peer has answered, or if there is none to join.
    pub has_joined: bool,
    /// The configured and the remembered addresses.
    pub seed_addresses: Vec<SocketAddr>,
    /// A sample of all the deaths that this process has heard of. After a long partition, the table
    /// has forgotten the other side, and these may be all that leads to it.
    pub(super) lost_peers: Vec<PeerRecord>,
    death_count: usize,
    /// True while a peer that has joined a large network chooses its first position. It stays unknown
    /// until then, or every join would burden the peers at the start of the ring.
    pub(super) awaits_position: bool,
    pub(super) load: LoadState,
    /// Lookups without a cached descriptor, by their hops from 1. The last also counts failures.
    pub lookup_hop_counts: [u64; 8],
    saved: SavedState,
}

impl Membership {
    pub fn load_saved_state(store: &Store) -> Result<SavedState, StoreError> {
        let record = store.list_metadata().into_iter().find(|(name, _)| name == RING_RECORD_NAME);
        record.map_or(Ok(SavedState::default()), |(name, record)| decode_record(&name, &record))
    }

    pub fn new(config: &NodeConfig, saved: SavedState) -> Membership {
        let own_record = PeerRecord {
            contact: config.contact,
            position: saved.position.clone(),
            zone: config.zone.clone(),
            capacity_bytes: config.store.storage_limit_bytes,
            version: saved.record_version + 1,
            is_dead: false,
        };
        let mut seed_addresses = [&config.join_addresses[..], &saved.addresses].concat();
        seed_addresses.retain(|address| *address != config.contact.address);
        seed_addresses.sort();
        seed_addresses.dedup();
        Membership {
            table: RoutingTable::new(own_record, config.routing_table_size),
            has_joined: seed_addresses.is_empty(),
            seed_addresses,
            lost_peers: Vec::new(),
            death_count: 0,
            awaits_position: false,
            load: LoadState::default(),
            lookup_hop_counts: Default::default(),
            saved,
        }
    }

    /// Returns the keys for which this peer answers lookups: from a few positions before its own
    /// to a few after.
    pub fn get_arc(&self) -> KeyInterval {
        let (ring, point) = (self.table.get_ring(), self.table.get_own_point());
        let position = &self.table.get_own_record().position;
        let start = ring.walk_from(&point).rev().nth(ARC_NEIGHBOUR_COUNT).map(|(key, _)| key);
        let end = ring.walk_from(&point).nth(ARC_NEIGHBOUR_COUNT).map(|(key, _)| key);
        KeyInterval {
            start: start.filter(|start| *start <= position).cloned().unwrap_or_default(),
            end: end.filter(|end| *end >= position).map(Key::get_successor),
        }
    }
}

impl Peer {
    /// Returns up to `count` other live peers, drawn uniformly from the routing table.
    pub fn sample_peers(&self, count: usize) -> Vec<Contact> {
        let contacts = self.membership.lock().table.walk_ids().collect();
        self.runtime.sample_items(contacts, count)
    }

    /// Calls `edit` on the routing table, and tells the failure detector what has changed.
    pub(super) fn edit_table<T>(&self, edit: impl FnOnce(&mut RoutingTable) -> T) -> T {
        let mut membership = self.membership.lock();
        let cursor = membership.table.get_change_count();
        let result = edit(&mut membership.table);
        let changes: Vec<_> = membership.table.list_changes(cursor).cloned().collect();
        for record in changes.iter().filter(|record| record.is_dead) {
            membership.death_count += 1;
            let index = self.runtime.generate_below(membership.death_count);
            if membership.lost_peers.len() < LOST_PEER_COUNT {
                membership.lost_peers.push(record.clone());
            } else if let Some(replaced) = membership.lost_peers.get_mut(index) {
                replaced.clone_from(record);
            }
        }
        drop(membership);
        let now = self.runtime.now();
        for PeerRecord { contact: Contact { id: peer, .. }, is_dead, .. } in changes {
            if is_dead {
                self.liveness.lock().returns.record_departure(peer, now);
                self.tasks.notify_suspicion(peer);
            } else {
                let mut liveness = self.liveness.lock();
                liveness.returns.record_return(peer, now);
                liveness.forget_peer(peer);
            }
        }
        result
    }

    /// Saves the position and the addresses of live peers, if they have changed.
    pub(super) fn save_membership(&self) {
        let mut membership = self.membership.lock();
        let table = &membership.table;
        let neighbours = table.get_ring().walk_outward(&table.get_own_point());
        let neighbours = neighbours.take(REMEMBERED_NEIGHBOUR_COUNT).map(|(_, contact)| contact);
        let live = neighbours.chain(table.walk_ids().take(REMEMBERED_PEER_COUNT));
        let mut addresses = Vec::new();
        // A peer that is cut off keeps the addresses that it had.
        for address in live.map(|contact| contact.address).chain(membership.saved.addresses.clone())
        {
            if addresses.len() < REMEMBERED_PEER_COUNT && !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        let PeerRecord { position, version, .. } = membership.table.get_own_record().clone();
        let is_initialized = self.is_initialized();
        let state = SavedState { position, record_version: version, is_initialized, addresses };
        if state != membership.saved {
            let mut batch = WriteBatch::default();
            batch.put_metadata(RING_RECORD_NAME.to_vec(), Some(packing::encode(&state)));
            if self.holder.store.write_batch(batch).is_ok() {
                membership.saved = state;
            }
        }
    }
}
