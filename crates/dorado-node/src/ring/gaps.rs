//! Confirms that no peer knows a descriptor for some keys, or none above some epoch.
//!
//! A lookup asks only a few peers, and the directory is a cache, so neither shows how far such a gap
//! reaches. A live range is known to its holders and to the peers nearest to its start. A range that
//! lies in the gap is therefore found by asking every peer in the gap and in the window around it.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc, time::Duration};

use dorado_core::{
    Contact, Direction, Epoch, Key, PeerId, Rectangle,
    distribution::get_window_size,
    ring::{self, RingPoint},
};

use super::{Ring, SilentAddressCache};
use crate::rpc::messages::{ListAbsentWitnesses, Lookup, LookupReply};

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
    /// Returns the absent witnesses of this peer and of `peers`.
    async fn collect_absent_witnesses(
        self: &Arc<Self>,
        peers: BTreeSet<Contact>,
        timeout: Duration,
    ) -> Vec<Contact> {
        let calls =
            peers.into_iter().map(|peer| (peer, self.send_control(peer, ListAbsentWitnesses)));
        let outcomes = self.collect_outcomes(calls.collect(), timeout).await;
        let mut contacts = self.list_absent_witnesses();
        contacts.extend(outcomes.into_iter().flatten().flatten().flatten());
        contacts.sort_by_key(|contact| contact.id);
        contacts.dedup_by_key(|contact| contact.id);
        contacts
    }

    /// Removes the descriptors in `reply` from `gap`, and adds its records to `peers`. Returns `None` if
    /// a descriptor overlaps `anchor`.
    fn apply_lookup_reply(
        &self,
        reply: LookupReply,
        gap: &mut Rectangle,
        anchor: &Rectangle,
        peers: &mut ring::Ring,
    ) -> Option<()> {
        self.learn_descriptors(&reply.descriptors);
        for descriptor in &reply.descriptors {
            let parts = gap.subtract(&descriptor.get_rectangle());
            *gap = parts.into_iter().find(|part| part.contains_rectangle(anchor))?;
        }
        for record in reply.nearest_peers {
            peers.insert(record.position, record.contact);
        }
        Some(())
    }

    /// Returns the part of `gap` around `anchor` for which no peer has returned a descriptor above
    /// `known_epoch`, and the peers and further remembered addresses that have not answered. The result
    /// proves nothing unless those have stopped. Returns `None` if there is such a descriptor for some
    /// key of `anchor`.
    pub async fn confirm_gap(
        self: &Arc<Self>,
        mut gap: Rectangle,
        anchor: &Rectangle,
        known_epoch: Epoch,
        address_cache: &SilentAddressCache,
        timeout: Duration,
    ) -> Option<(Rectangle, Vec<Contact>, BTreeSet<SocketAddr>)> {
        let mut peers = self.get_table().get_ring().clone();
        // The other side of a partition is reported dead. These are asked after the live ones.
        let mut dead_records: Vec<_> =
            self.get_table().list_others().filter(|record| record.is_dead).cloned().collect();
        let mut finished = BTreeSet::new();
        let mut unanswered = Vec::new();
        let mut addresses = BTreeSet::new();
        // The peers that have answered, until they are asked for their absent witnesses.
        let mut answered = Some(BTreeSet::new());
        loop {
            let asked = select_peers(&peers, &gap, &anchor.interval.start, &finished);
            if asked.is_empty() {
                let Some(answered) = answered.take() else {
                    return Some((gap, unanswered, addresses));
                };
                addresses = self.collect_absent_addresses(&answered, timeout).await;
                // A restart removes the dead records. The position of such a peer is unknown, so it may be in the gap.
                for contact in self.collect_absent_witnesses(answered, timeout).await {
                    if self.get_table().get_record(contact.id).is_none() {
                        peers.insert(anchor.interval.start.clone(), contact);
                    }
                }
                for record in std::mem::take(&mut dead_records) {
                    peers.insert(record.position, record.contact);
                }
                let target = RingPoint::from_key(&anchor.interval.start);
                for (_, contact) in peers.walk_from(&target) {
                    addresses.remove(&contact.address);
                }
                let (rectangle, direction) = (gap.clone(), Direction::Forward);
                let lookup = Lookup { rectangle, direction, target, known_epoch };
                for reply in
                    self.query_addresses(&mut addresses, lookup, address_cache, timeout).await
                {
                    self.apply_lookup_reply(reply, &mut gap, anchor, &mut peers)?;
                }
                continue;
            }
            let asked_gap = gap.clone();
            let ask_peer = |(position, contact): &(Key, Contact)| {
                let lookup = Lookup {
                    rectangle: gap.clone(),
                    direction: Direction::Forward,
                    target: RingPoint::from_peer(position, contact.id),
                    known_epoch,
                };
                (*contact, self.send_control(*contact, lookup))
            };
            let replies =
                self.collect_outcomes(asked.iter().map(ask_peer).collect(), timeout).await;
            for ((_, contact), reply) in asked.iter().zip(replies) {
                let Some(Ok(reply)) = reply else {
                    finished.insert(contact.id);
                    unanswered.push(*contact);
                    continue;
                };
                answered.iter_mut().for_each(|answered| _ = answered.insert(*contact));
                // A reply has only the first descriptors, so its sender is asked about the smaller gap.
                if reply.descriptors.iter().all(|known| !known.get_rectangle().overlaps(&asked_gap))
                {
                    finished.insert(contact.id);
                }
                self.apply_lookup_reply(reply, &mut gap, anchor, &mut peers)?;
            }
        }
    }
}
