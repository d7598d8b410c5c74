//! The routing links: the few peers of the table to which connections stay open, so that a forwarded
//! read needs no handshake on its way.
//!
//! Each side of the ring is divided into buckets by rank distance, and each bucket has one link. The
//! buckets have three widths, each of which the next narrower ones span. A read therefore reaches any
//! position in two hops among 1,000 peers, and mostly in three among 40,000.

use crate::{
    Contact, PeerId,
    ring::{RingEntry, RingPoint},
    routing_table::RoutingTable,
};

/// The nearest neighbours on each side, which are all links.
const NEAR_LINK_COUNT: usize = 20;
/// The width of the next buckets. Any peer in one is a near link of that bucket's link, or of the next.
const MIDDLE_BUCKET_WIDTH: f64 = 36.0;
/// The widest buckets around the whole ring.
const FAR_BUCKET_COUNT: f64 = 28.0;

/// A peer to which a read may be passed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    /// The peer.
    pub contact: Contact,
    /// The peers of the table that are nearer to the target.
    pub distance: usize,
}

impl Hop {
    /// Returns the hops that the read probably has left after this one.
    pub fn count_further_hops(&self, table: &RoutingTable) -> u32 {
        match self.distance {
            0 => 0,
            _ if table.is_full() => 2,
            _ => 1,
        }
    }
}

impl RoutingTable {
    /// Returns one peer of each bucket, ordered by id. It is one that `is_link` already, if the bucket has any.
    pub fn choose_links(&self, is_link: impl Fn(PeerId) -> bool) -> Vec<Contact> {
        let own_id = self.get_own_record().contact.id;
        let walk = || {
            let entries = self.get_ring().walk_from(&self.get_own_point());
            entries.filter(move |(_, contact)| contact.id != own_id)
        };
        let mut links = self.choose_side_links(walk(), &is_link);
        links.extend(self.choose_side_links(walk().rev(), &is_link));
        links.sort_by_key(|link| link.id);
        links.dedup();
        links
    }

    fn choose_side_links<'a>(
        &self,
        entries: impl Iterator<Item = RingEntry<'a>>,
        is_link: &impl Fn(PeerId) -> bool,
    ) -> Vec<Contact> {
        let peer_count = self.estimate_peer_count() as f64;
        let far_width = peer_count / FAR_BUCKET_COUNT;
        let mut buckets: Vec<Vec<Contact>> = Vec::new();
        let mut rank = 0.0;
        let mut bucket_end = 0.0;
        for (position, contact) in entries {
            if rank >= peer_count / 2.0 {
                break;
            }
            if rank >= bucket_end {
                let width = if buckets.len() < NEAR_LINK_COUNT {
                    1.0
                } else if rank < far_width / 2.0 {
                    MIDDLE_BUCKET_WIDTH
                } else {
                    far_width.max(MIDDLE_BUCKET_WIDTH)
                };
                bucket_end = rank + width;
                buckets.push(Vec::new());
            }
            buckets.last_mut().into_iter().for_each(|bucket| bucket.push(contact));
            let horizon = self.get_horizon().filter(|h| !h.is_near(position, contact.id));
            rank += horizon.map_or(1.0, |horizon| horizon.get_sample_weight());
        }
        let choose_link = |bucket: Vec<Contact>| {
            let kept = bucket.iter().find(|contact| is_link(contact.id));
            kept.copied().unwrap_or(bucket[bucket.len() / 2])
        };
        buckets.into_iter().map(choose_link).collect()
    }

    /// Iterates over the peers that are nearer to `target` than this one, nearest first.
    pub fn list_nearer_peers(&self, target: &RingPoint) -> impl Iterator<Item = Hop> + use<'_> {
        let own_id = self.get_own_record().contact.id;
        let contacts = self.get_ring().walk_outward(target).map(|(_, contact)| contact);
        let nearer = contacts.take_while(move |contact| contact.id != own_id);
        nearer.enumerate().map(|(distance, contact)| Hop { contact, distance })
    }
}
