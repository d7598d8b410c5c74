//! The order of peers by position.

use std::collections::BTreeMap;

use crate::{Contact, Key, KeyInterval, PeerId};

/// Peers in ring order: by position, then by id. The last peer is followed by the first.
#[derive(Clone, Debug, Default)]
pub struct Ring {
    contacts: BTreeMap<(Key, PeerId), Contact>,
}

/// A point on the ring, just after the peers that sort at or below it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct RingPoint(Key, PeerId);

impl RingPoint {
    /// Returns the point of a peer.
    pub fn from_peer(position: &Key, peer: PeerId) -> RingPoint {
        RingPoint(position.clone(), peer)
    }

    /// Returns the point of a key, which follows every peer with that position.
    pub fn from_key(key: &Key) -> RingPoint {
        RingPoint(key.clone(), PeerId([u8::MAX; 16]))
    }

    /// Returns the point that precedes every peer with the position `key`.
    pub fn before_key(key: &Key) -> RingPoint {
        RingPoint(key.clone(), PeerId::default())
    }

    /// Returns the position and the id.
    pub fn get_parts(&self) -> (&Key, PeerId) {
        (&self.0, self.1)
    }

    /// Returns the point of an upper bound. No UTF-8 key starts with the byte 0xff.
    pub fn from_end(end: Option<&Key>) -> RingPoint {
        RingPoint::from_key(end.unwrap_or(&Key::from(&[u8::MAX][..])))
    }
}

/// A peer and its position.
pub type RingEntry<'a> = (&'a Key, Contact);

/// Takes items from the back and from the front in turn.
fn alternate_ends<I: DoubleEndedIterator>(mut items: I) -> impl Iterator<Item = I::Item> {
    (0..).map_while(move |step| if step % 2 == 0 { items.next_back() } else { items.next() })
}

impl Ring {
    /// Returns the number of peers.
    pub fn len(&self) -> usize {
        self.contacts.len()
    }

    /// Returns true if there is no peer.
    pub fn is_empty(&self) -> bool {
        self.contacts.is_empty()
    }

    /// Adds a peer.
    pub fn insert(&mut self, position: Key, contact: Contact) {
        self.contacts.insert((position, contact.id), contact);
    }

    /// Removes a peer.
    pub fn remove(&mut self, position: &Key, peer: PeerId) {
        self.contacts.remove(&(position.clone(), peer));
    }

    /// Iterates once around the ring from the first peer after `point`. In reverse, it starts
    /// with the last peer at or before `point`.
    pub fn walk_from(
        &self,
        point: &RingPoint,
    ) -> impl DoubleEndedIterator<Item = RingEntry<'_>> + use<'_> {
        use std::ops::Bound::{Excluded, Unbounded};
        let bound = (point.0.clone(), point.1);
        let after = self.contacts.range((Excluded(&bound), Unbounded));
        let entries = after.chain(self.contacts.range(..=&bound));
        entries.map(|((position, _), contact)| (position, *contact))
    }

    /// Iterates over every peer by rank distance from `point`, starting with its predecessor.
    pub fn walk_outward(&self, point: &RingPoint) -> impl Iterator<Item = RingEntry<'_>> + use<'_> {
        alternate_ends(self.walk_from(point))
    }

    /// Iterates over the peers positioned in `interval`, and then over the others by rank distance.
    pub fn walk_around(
        &self,
        interval: &KeyInterval,
    ) -> impl Iterator<Item = RingEntry<'_>> + use<'_> {
        let inside = self.contacts.range((interval.start.clone(), PeerId::default())..);
        let inside = inside.take_while(|((position, _), _)| interval.ends_after(position));
        let mut walk = self.walk_from(&RingPoint::before_key(&interval.start));
        let inside: Vec<_> = walk.by_ref().take(inside.count()).collect();
        inside.into_iter().chain(alternate_ends(walk))
    }
}
