//! Keeps connections open to the routing links, and to the holders of the ranges whose reads this peer
//! passes on. On a local network a handshake takes no time worth saving, so there it keeps none.

use std::{ops::Deref, sync::Arc};

use dorado_core::{
    Contact, Descriptor, Direction, Epoch, KeyInterval, PeerId, Rectangle, links::Hop,
    peer_health::Suspicion, ring::RingPoint, round_trips::RoundTrips, search::SEARCH_WIDTH,
};
use dorado_runtime::Instant;
use parking_lot::MutexGuard;

use super::Ring;

/// The ranges to whose holders a peer keeps connections. Use keeps those of other ranges open a while.
const LINKED_RANGE_COUNT: usize = 4;
/// The ranges whose reads are counted.
const COUNTED_RANGE_COUNT: usize = 32;
/// The recent reads from which a peer near a range links to its holders, and so saves the last hop.
const MIN_POPULAR_READ_COUNT: f64 = 2.5;
/// What one read counts for after a half-life.
const MIN_RECENT_READ_COUNT: f64 = 0.5;

struct ReadCount {
    /// The keys of the last read.
    keys: Rectangle,
    direction: Direction,
    /// The epoch of its descriptor.
    epoch: Epoch,
    /// It halves in each [`dorado_core::timing::Timing::read_count_half_life`].
    count: f64,
    time: Instant,
}

#[derive(Default)]
pub struct Links {
    routing_links: Vec<Contact>,
    read_counts: Vec<ReadCount>,
    round_trips: RoundTrips,
}

impl Ring {
    /// Returns a view of the recent round trips, which are locked until the view is dropped.
    pub fn get_round_trips(&self) -> impl Deref<Target = RoundTrips> {
        MutexGuard::map(self.links.lock(), |links| &mut links.round_trips)
    }

    pub fn is_wide_area(&self) -> bool {
        self.get_round_trips().is_wide_area()
    }

    pub(super) fn record_round_trip(&self, start: Instant) {
        self.links.lock().round_trips.record_sample(self.runtime.now() - start);
    }

    /// Returns the peer to which a read of `target` is passed on: the open link that is nearest to it, or
    /// else the nearest peer. It is nearer than this one, and is none of `avoided_peers`.
    pub fn find_next_hop(&self, target: &RingPoint, avoided_peers: &[PeerId]) -> Option<Hop> {
        let links = self.links.lock().routing_links.clone();
        let is_link =
            |hop: &Hop| links.binary_search_by_key(&hop.contact.id, |link| link.id).is_ok();
        let table = self.get_table();
        let is_candidate = |hop: &Hop| hop.distance < SEARCH_WIDTH || is_link(hop);
        let candidates = table.list_nearer_peers(target).filter(is_candidate);
        let mut hops: Vec<_> = candidates.take(2 * SEARCH_WIDTH).collect();
        drop(table);
        let now = self.runtime.now();
        hops.retain(|Hop { contact, .. }| {
            let is_overdue = self.rpc.get_health().is_avoided(contact.id, now);
            !(is_overdue || avoided_peers.contains(&contact.id) || self.is_suspected(contact.id))
        });
        let open = hops.iter().find(|hop| is_link(hop) && self.rpc.is_connected(hop.contact.id));
        open.or(hops.first()).copied()
    }

    /// Counts a read of `keys` in the range of `descriptor`, which this peer has made, or which it or
    /// its next hop has passed to the holders.
    pub fn record_read(&self, descriptor: &Descriptor, keys: Rectangle, direction: Direction) {
        let read_counts = &mut self.links.lock().read_counts;
        let now = self.decay_read_counts(read_counts);
        let range = descriptor.get_rectangle();
        let earlier = read_counts.extract_if(.., |read| read.keys.overlaps(&range));
        let count = 1.0 + earlier.map(|read| read.count).sum::<f64>();
        read_counts.truncate(COUNTED_RANGE_COUNT - 1);
        let index = read_counts.partition_point(|read| read.count > count);
        read_counts.insert(
            index,
            ReadCount { keys, direction, epoch: descriptor.epoch, count, time: now },
        );
    }

    /// Returns true if a read with `descriptor` was counted recently. It would have revealed
    /// a newer descriptor.
    pub fn has_recent_read(&self, descriptor: &Descriptor) -> bool {
        let read_counts = &mut self.links.lock().read_counts;
        self.decay_read_counts(read_counts);
        let range = descriptor.get_rectangle();
        read_counts.iter().any(|read| {
            read.count >= MIN_RECENT_READ_COUNT
                && read.epoch == descriptor.epoch
                && read.keys.overlaps(&range)
        })
    }

    /// Returns the current time. It is read under the lock of `read_counts`, so no other thread has stored
    /// a later one.
    fn decay_read_counts(&self, read_counts: &mut [ReadCount]) -> Instant {
        let now = self.runtime.now();
        for read in read_counts {
            let age = now - std::mem::replace(&mut read.time, now);
            read.count *= 0.5_f64.powf(age.div_duration_f64(self.timing.read_count_half_life));
        }
        now
    }

    pub(super) fn refresh_links(&self) {
        let mut contacts = Vec::new();
        if self.is_wide_area() {
            let earlier = self.links.lock().routing_links.clone();
            contacts = self.get_table().choose_links(|id| earlier.iter().any(|link| link.id == id));
        }
        self.links.lock().routing_links.clone_from(&contacts);
        if !contacts.is_empty() {
            let descriptors = self.list_linked_ranges();
            let holders =
                descriptors.iter().flat_map(|known| &known.slots).map(|slot| slot.contact);
            contacts.extend(holders.filter(|holder| holder.id != self.get_id()));
            contacts.retain(|contact| self.get_suspicion(contact.id) < Suspicion::Confirmed);
        }
        let mut contacts: Vec<_> = contacts.into_iter().map(|c| self.update_contact(c)).collect();
        contacts.sort();
        contacts.dedup();
        self.rpc.keep_connections(contacts.into_iter().map(Into::into).collect());
    }

    /// Returns the most read ranges nearby, and then those between this peer's position and the next.
    fn list_linked_ranges(&self) -> Vec<Arc<Descriptor>> {
        let table = self.get_table();
        let start = table.get_own_record().position.clone();
        let next = table.get_ring().walk_from(&table.get_own_point()).next();
        let end = next.map(|(key, _)| key.get_successor()).filter(|end| *end > start);
        drop(table);
        let mut links = self.links.lock();
        self.decay_read_counts(&mut links.read_counts);
        let popular = links.read_counts.iter().filter(|read| read.count >= MIN_POPULAR_READ_COUNT);
        let popular: Vec<_> = popular.map(|read| (read.keys.clone(), read.direction)).collect();
        drop(links);
        let directory = self.get_directory();
        let routes =
            popular.iter().filter_map(|(keys, direction)| directory.find_route(keys, *direction));
        let own = KeyInterval { start, end }.into();
        let own = directory.list_descriptors(&own, Direction::Forward, LINKED_RANGE_COUNT);
        let mut descriptors = Vec::new();
        for descriptor in routes.map(|route| route.descriptor).chain(own) {
            if descriptors.len() < LINKED_RANGE_COUNT && !descriptors.contains(&descriptor) {
                descriptors.push(descriptor);
            }
        }
        descriptors
    }
}
