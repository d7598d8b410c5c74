//! The peers that may have data of a range, and have not answered with it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use crate::{Contact, Descriptor, PeerId, peer_state::PeerState};

/// Peers that did not answer with their data.
#[derive(Clone, Debug, Default)]
pub struct AbsentPeers {
    /// What is known about each. One whose store has failed is silent from the start.
    pub peers: BTreeMap<PeerId, (Contact, PeerState)>,
    /// The silent addresses of peers with unknown ids.
    pub addresses: BTreeSet<SocketAddr>,
}

impl AbsentPeers {
    /// Adds `contact`, unless more is known about it.
    pub fn insert_unanswered(&mut self, contact: Contact) {
        self.peers.entry(contact.id).or_insert((contact, PeerState::Undetermined));
    }

    /// Marks the unanswered holders and spares of `descriptor` that share an address, as the clients of a
    /// relay do. A closed port there shows only that the relay has stopped.
    pub fn mark_relayed_holders(&mut self, descriptor: &Descriptor) {
        let contacts = descriptor.list_members();
        let contacts: Vec<_> = contacts.filter(|contact| self.contains_peer(contact.id)).collect();
        for contact in &contacts {
            if contacts.iter().any(|other| other.address == contact.address && other != contact)
                && let Some((_, state @ PeerState::Undetermined)) = self.peers.get_mut(&contact.id)
            {
                *state = PeerState::Detached;
            }
        }
    }

    /// Returns true if `peer` is among these.
    pub fn contains_peer(&self, peer: PeerId) -> bool {
        self.peers.contains_key(&peer)
    }

    /// Returns true if `peer` is among these, and has not answered that its store has failed.
    pub fn is_unanswered(&self, peer: PeerId) -> bool {
        self.peers.get(&peer).is_some_and(|(_, state)| *state != PeerState::Silent)
    }

    /// Counts each address as one peer.
    pub fn count_peers(&self) -> usize {
        self.peers.len() + self.addresses.len()
    }
}
