//! This peer's routing table, and the part of it that survives a restart.

use std::{collections::BTreeSet, net::SocketAddr};

use dorado_core::{
    Contact, Key, KeyInterval,
    load::{MeanLoad, Weight},
    packing,
    routing_table::{PeerRecord, RoutingTable},
};
use serde::{Deserialize, Serialize};

use super::Ring;
use crate::NodeConfig;

pub const RING_RECORD_NAME: &[u8] = b"ring";
/// Addresses of live peers that a restarted peer can join through.
pub const REMEMBERED_PEER_COUNT: usize = 48;
/// Further addresses, of peers that are no longer live. They may be beyond a partition.
const REMEMBERED_FORMER_PEER_COUNT: usize = 16;
const REMEMBERED_NEIGHBOUR_COUNT: usize = 4;
const LOST_PEER_COUNT: usize = 32;
/// Ring neighbours on each side whose keys a peer also answers lookups for.
const ARC_NEIGHBOUR_COUNT: usize = 2;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct SavedState {
    pub position: Key,
    pub record_version: u64,
    pub is_initialized: bool,
    /// Those of live peers come first.
    pub addresses: Vec<SocketAddr>,
}

impl SavedState {
    /// Returns `addresses` without those that are kept only to heal a partition.
    pub fn get_recent_addresses(&self) -> &[SocketAddr] {
        &self.addresses[..self.addresses.len().min(REMEMBERED_PEER_COUNT)]
    }
}

pub struct Membership {
    pub table: RoutingTable,
    /// True once another peer has answered, or if there is none to join.
    pub has_joined: bool,
    /// The configured and the remembered addresses.
    pub seed_addresses: Vec<SocketAddr>,
    /// Those of them that the next gossip tick calls.
    pub(super) due_seed_addresses: BTreeSet<SocketAddr>,
    /// True if the next gossip tick searches for running peers that the table lacks.
    pub(super) is_peer_search_due: bool,
    /// A sample of all the deaths that this process has heard of. After a long partition, the table
    /// has forgotten the other side, and these may be all that leads to it.
    pub(super) lost_peers: Vec<PeerRecord>,
    death_count: usize,
    /// True while a peer that has joined a large network chooses its first position. It stays unknown
    /// until then, or every join would burden the peers at the start of the ring.
    pub(super) awaits_position: bool,
    pub(super) mean_load: MeanLoad,
    pub(super) weight: Weight,
    /// The weight for spares, which cost space and hardly any upload.
    pub(super) storage_weight: Weight,
    /// True if its paths to peers behind NATs cannot be punched.
    pub(super) is_relayed: bool,
    /// Lookups without a cached descriptor, by their hops from 1. The last also counts failures.
    pub lookup_hop_counts: [u64; 8],
    saved: SavedState,
}

impl Membership {
    pub fn new(config: &NodeConfig, saved: SavedState) -> Membership {
        let own_record = PeerRecord {
            contact: config.contact,
            position: saved.position.clone(),
            zone: config.zone.clone(),
            source_ip: Default::default(),
            capacity_bytes: config.store.storage_limit_bytes,
            uplink_bytes_per_second: config.upload_bytes_per_second,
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
            due_seed_addresses: BTreeSet::new(),
            is_peer_search_due: false,
            lost_peers: Vec::new(),
            death_count: 0,
            awaits_position: false,
            mean_load: MeanLoad::default(),
            weight: Weight::default(),
            storage_weight: Weight::default(),
            is_relayed: false,
            lookup_hop_counts: Default::default(),
            saved,
        }
    }

    /// Returns the keys for which this peer answers lookups: from a few positions before its own
    /// to a few after.
    pub fn get_arc(&self) -> KeyInterval {
        let ring = self.table.get_ring();
        let point = self.table.get_own_point();
        let position = &self.table.get_own_record().position;
        let start = ring.walk_from(&point).rev().nth(ARC_NEIGHBOUR_COUNT).map(|(key, _)| key);
        let end = ring.walk_from(&point).nth(ARC_NEIGHBOUR_COUNT).map(|(key, _)| key);
        KeyInterval {
            start: start.filter(|start| *start <= position).cloned().unwrap_or_default(),
            end: end.filter(|end| *end >= position).map(Key::get_successor),
        }
    }
}

impl Ring {
    /// Returns up to `count` other live peers, drawn uniformly from the routing table.
    pub fn sample_peers(&self, count: usize) -> Vec<Contact> {
        let contacts = self.membership.lock().table.walk_ids().collect();
        self.runtime.sample_items(contacts, count)
    }

    /// Returns up to `count` other live peers, nearest on the ring first.
    pub fn list_neighbours(&self, count: usize) -> Vec<Contact> {
        let table = self.get_table();
        let contacts =
            table.get_ring().walk_outward(&table.get_own_point()).map(|(_, contact)| contact);
        contacts.filter(|contact| contact.id != self.get_id()).take(count).collect()
    }

    /// Returns up to `count` of the configured and the remembered addresses.
    pub fn sample_seed_addresses(&self, count: usize) -> Vec<SocketAddr> {
        let addresses = self.membership.lock().seed_addresses.clone();
        self.runtime.sample_items(addresses, count)
    }

    /// Returns the remembered addresses at which the routing table has no live peer.
    pub fn list_absent_addresses(&self) -> Vec<SocketAddr> {
        let Membership { table, saved, .. } = &*self.membership.lock();
        let contacts = table.walk_ids().chain([table.get_own_record().contact]);
        let live_addresses: BTreeSet<_> = contacts.map(|contact| contact.address).collect();
        saved
            .addresses
            .iter()
            .copied()
            .filter(|address| !live_addresses.contains(address))
            .collect()
    }

    /// Adds `addresses` to the seeds, and has each called once. They may lead to another ring.
    pub fn add_seed_addresses(&self, addresses: impl Iterator<Item = SocketAddr>) {
        let mut membership = self.membership.lock();
        for address in addresses {
            membership.due_seed_addresses.insert(address);
            if !membership.seed_addresses.contains(&address) {
                membership.seed_addresses.push(address);
            }
        }
    }

    /// Has the next gossip tick search for running peers that the table lacks.
    pub fn request_peer_search(&self) {
        self.membership.lock().is_peer_search_due = true;
    }

    /// Ends a search for a position. This peer moves to `position`, if one was found, and becomes
    /// known to others in any case.
    pub fn finish_relocation(&self, position: Option<Key>) {
        if let Some(position) = position {
            tracing::debug!(%position, "moving on the ring");
            self.membership.lock().table.update_own_record(|record| record.position = position);
            self.save_membership();
        }
        self.membership.lock().awaits_position = false;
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
        self.rpc.update_health(|health, now| {
            for record in changes {
                health.handle_gossip(record.contact.id, record.is_dead, now);
            }
        });
        result
    }

    /// Saves the position and the addresses of live and former peers, if they have changed.
    pub(super) fn save_membership(&self) {
        let mut membership = self.membership.lock();
        let table = &membership.table;
        let neighbours = table.get_ring().walk_outward(&table.get_own_point());
        let neighbours = neighbours.take(REMEMBERED_NEIGHBOUR_COUNT).map(|(_, contact)| contact);
        let live = neighbours.chain(table.walk_ids().take(REMEMBERED_PEER_COUNT));
        let mut addresses = Vec::new();
        for address in live.map(|contact| contact.address) {
            if addresses.len() < REMEMBERED_PEER_COUNT && !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        let live_addresses: BTreeSet<_> = table.walk_ids().map(|contact| contact.address).collect();
        let mut former_addresses = membership.saved.addresses.clone();
        former_addresses
            .retain(|address| !addresses.contains(address) && !live_addresses.contains(address));
        // Evicting the oldest would lose the other side of a partition after a few later deaths.
        let max_count = REMEMBERED_PEER_COUNT + REMEMBERED_FORMER_PEER_COUNT - addresses.len();
        while former_addresses.len() > max_count {
            former_addresses.remove(self.runtime.generate_below(former_addresses.len()));
        }
        addresses.extend(former_addresses);
        let PeerRecord { position, version, .. } = membership.table.get_own_record().clone();
        let is_initialized = self.is_initialized();
        let state = SavedState { position, record_version: version, is_initialized, addresses };
        if state != membership.saved {
            let record = (RING_RECORD_NAME.to_vec(), packing::encode(&state));
            if self.local_store.write_records(vec![record]).is_ok() {
                membership.saved = state;
            }
        }
    }
}
