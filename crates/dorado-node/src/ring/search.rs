//! Runs a [`Search`] over the network.

use std::sync::Arc;

use dorado_core::{
    Contact, Descriptor, Direction, Epoch,
    ring::RingPoint,
    search::{CONCURRENT_QUERY_COUNT, PUBLICATION_COUNT, SEARCH_WIDTH, Search},
};
use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};

use super::Ring;
use crate::rpc::messages::{Lookup, LookupReply, Publish};

/// Returns true if `sender` knows of no peers nearer to the target than itself and its neighbours.
fn is_from_nearest(sender: Contact, reply: &LookupReply) -> bool {
    reply.nearest_peers.iter().any(|record| record.contact.id == sender.id)
}

impl Ring {
    /// Asks the peers nearest to the target, and the nearer ones that they name, until `is_found`.
    /// Returns the hops: the longest chain of queries, each of which waited for the one before.
    ///
    /// A peer far from the target has at best a cached descriptor, which may be long stale. So a first
    /// lookup uses such a one only once the nearest peers have failed or are slow.
    pub(super) async fn search_ring(
        self: &Arc<Self>,
        lookup: &Lookup,
        is_found: &impl Fn() -> bool,
    ) -> usize {
        let mut search = Search::new(&self.membership.lock().table, lookup.target.clone());
        let mut queries = FuturesUnordered::new();
        let mut cached = Vec::new();
        // A client waits for a first lookup. One of the peers that have the descriptor is probably
        // connected or without a NAT, and most of them are holders, which the client dials next.
        // Where handshakes cost more than round trips, one peer is asked at a time, a connected one first.
        let avoids_dials = self.avoids_dials();
        let (min_count, mut concurrent_count) = match (avoids_dials, lookup.known_epoch) {
            (true, _) => (0, 1),
            (false, 0) => (PUBLICATION_COUNT, CONCURRENT_QUERY_COUNT),
            (false, _) => (0, CONCURRENT_QUERY_COUNT),
        };
        // The dialled one is likely to become the proxy, so callers differ in which they choose.
        let seed = self.get_id().0[1].into();
        let get_cost =
            |peer| (avoids_dials && !self.is_suspected(peer)).then(|| !self.is_connected(peer));
        let mut hop_count = 0;
        while !is_found() {
            while queries.len() < concurrent_count.max(min_count)
                && let Some(contact) = search
                    .take_cheapest(seed, get_cost)
                    .or_else(|| search.take_next(|peer| self.is_suspected(peer)))
            {
                let query = self.send_control(contact, lookup.clone());
                queries.push(query.map(move |result| (contact, hop_count + 1, result.ok())));
            }
            let timeout = self.timing.lookup_hedge_delay;
            match self.runtime.run_with_timeout(timeout, queries.next()).await {
                Some(Some((sender, query_hop_count, reply))) => {
                    hop_count = query_hop_count;
                    let Some(reply) = reply else { continue };
                    if lookup.known_epoch > 0 || is_from_nearest(sender, &reply) {
                        self.learn_descriptors(&reply.descriptors);
                    } else {
                        cached.extend(reply.descriptors);
                    }
                    search.add_records(reply.nearest_peers);
                }
                None if concurrent_count < SEARCH_WIDTH && cached.is_empty() => {
                    (concurrent_count, hop_count) = (concurrent_count * 2, hop_count + 1);
                }
                None => {
                    hop_count += 1;
                    break;
                }
                Some(None) => break,
            }
        }
        if !is_found() {
            self.learn_descriptors(&cached);
        }
        hop_count
    }

    /// Finds the peers nearest to the start of `descriptor`, and publishes it to them.
    pub(super) async fn publish_beyond_horizon(self: Arc<Self>, descriptor: Arc<Descriptor>) {
        let target = RingPoint::from_key(&descriptor.interval.start);
        let mut search = Search::new(&self.membership.lock().table, target.clone());
        let rectangle = descriptor.get_rectangle();
        let lookup =
            Lookup { rectangle, direction: Direction::Forward, target, known_epoch: Epoch::MAX };
        while let Some(contact) = search.take_next(|peer| self.is_suspected(peer)) {
            let query = self.send_control(contact, lookup.clone());
            let Some(reply) = self.rpc.await_briefly(query).await else { continue };
            if is_from_nearest(contact, &reply) {
                let publish =
                    |contact| self.send_control(contact, Publish(vec![descriptor.clone()]));
                let calls =
                    reply.nearest_peers.iter().take(SEARCH_WIDTH).map(|r| publish(r.contact));
                for newer in join_all(calls).await.into_iter().flatten() {
                    self.learn_descriptors(&newer);
                }
                return;
            }
            search.add_records(reply.nearest_peers);
        }
    }
}
