//! Finds and publishes descriptors.
//!
//! A range's leader publishes its descriptor to the peers nearest its start, and ring neighbours
//! copy from each other the descriptors around their positions. So the peer before any key knows
//! some descriptor for it. If that is stale its holders correct it, and if they are all gone, the
//! peers at its start know the successor. A failed lookup never means that a key is absent.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use dorado_core::{
    Contact, Descriptor, Direction, Epoch, HashInterval, KeyInterval, Rectangle,
    hot_lookup::{MAX_ANSWER_COUNT, list_answer_hashes},
    ring::RingPoint,
    search::PUBLICATION_COUNT,
};
use dorado_net::WaitPhase;
use futures::future::join;

use super::{Ring, directory::Route};
use crate::rpc::{
    BlockingReason, Operation,
    messages::{Lookup, LookupReply, MAX_REDIRECT_COUNT, Publish},
};

/// Descriptors in one reply, so that a scan knows its next ranges.
const MAX_REPLY_DESCRIPTORS: usize = 8;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);

impl Ring {
    /// Learns the descriptors of `request`, and returns any newer ones.
    pub fn handle_publish(&self, Publish(descriptors): Publish) -> Vec<Arc<Descriptor>> {
        self.learn_descriptors(&descriptors);
        let directory = self.directory.lock();
        let list_newer =
            |known: &Arc<Descriptor>| directory.list_newer(&known.get_rectangle(), known.epoch);
        descriptors.iter().flat_map(list_newer).take(MAX_REDIRECT_COUNT).collect()
    }

    pub fn handle_lookup(&self, request: Lookup) -> LookupReply {
        let Lookup { rectangle, direction, target, known_epoch } = request;
        let directory = self.directory.lock();
        let key = &rectangle.interval.start;
        let mut descriptors = if known_epoch > 0 && rectangle.interval == KeyInterval::from_key(key)
        {
            // A writer at an append point needs every partition in turn.
            let mut newer = Vec::new();
            for hashes in list_answer_hashes(rectangle.hashes, HashInterval::from_key(key)) {
                let part = rectangle.with_hashes(hashes);
                let free_count = MAX_ANSWER_COUNT - newer.len();
                let mut known = directory.list_descriptors(&part, direction, free_count);
                known.retain(|descriptor| {
                    descriptor.epoch > known_epoch && !newer.contains(descriptor)
                });
                newer.extend(known);
            }
            newer
        } else {
            directory.list_descriptors(&rectangle, direction, MAX_REPLY_DESCRIPTORS)
        };
        drop(directory);
        descriptors.retain(|descriptor| descriptor.epoch > known_epoch);
        LookupReply {
            descriptors,
            nearest_peers: self.membership.lock().table.list_nearest(&target),
        }
    }

    /// Returns the route for the first keys of `rectangle`, at its lowest hash. It retries until one
    /// is found. The route has fewer hashes than `rectangle` if those keys are partitioned.
    pub async fn find_route(
        self: &Arc<Self>,
        rectangle: &Rectangle,
        direction: Direction,
        operation: &Operation,
    ) -> Route {
        let find_cached = || self.directory.lock().find_route(rectangle, direction);
        let mut delay = FIRST_RETRY_DELAY;
        loop {
            if let Some(route) = find_cached() {
                return route;
            }
            operation.set_blocking_reason(BlockingReason::Lookup);
            let lookup =
                self.look_up_descriptor(rectangle, direction, 0, || find_cached().is_some());
            operation.progress.trace_wait(WaitPhase::Lookup, lookup).await;
            if find_cached().is_none() {
                operation.progress.trace_wait(WaitPhase::Lookup, self.runtime.sleep(delay)).await;
                delay = (delay * 2).min(self.timing.max_retry_delay);
            }
        }
    }

    /// Looks for a successor of the descriptor of `route` in the background.
    ///
    /// Requests stall when links are congested too, so searches are rationed: each range waits
    /// longer after each one, and only a few run at a time.
    pub fn start_refresh(self: &Arc<Self>, route: &Route) {
        if let Ok(permit) = self.refresh_permits.clone().try_acquire_owned()
            && self.directory.lock().claim_refresh(route, self.runtime.now(), &self.timing)
        {
            let ring = self.clone();
            let route = route.clone();
            self.runtime.spawn(async move {
                // A known successor ends the search, but a full store may have postponed its adoption.
                let successors =
                    ring.directory.lock().list_newer(&route.rectangle, route.descriptor.epoch);
                ring.learn_descriptors(&successors);
                join(ring.refresh_route(&route), ring.ask_writers_if_stalled(&route)).await;
                drop(permit);
            });
        }
    }

    /// Looks for a successor of the descriptor of `route`.
    pub async fn refresh_route(self: &Arc<Self>, route: &Route) {
        let is_found = || self.is_route_superseded(route);
        self.look_up_descriptor(
            &route.rectangle,
            route.direction,
            route.descriptor.epoch,
            is_found,
        )
        .await;
    }

    /// Returns true if a newer descriptor is known for some key of `route`.
    pub fn is_route_superseded(&self, route: &Route) -> bool {
        !self.directory.lock().list_newer(&route.rectangle, route.descriptor.epoch).is_empty()
    }

    /// Searches near the first key of `rectangle`, then near the start of its known range, then
    /// among random peers, until `is_found`.
    async fn look_up_descriptor(
        self: &Arc<Self>,
        rectangle: &Rectangle,
        direction: Direction,
        known_epoch: Epoch,
        is_found: impl Fn() -> bool,
    ) {
        self.lookup_count.fetch_add(1, Ordering::Relaxed);
        let interval = &rectangle.interval;
        let first_bound = interval.get_first_bound(direction);
        let target = RingPoint::from_end(first_bound);
        let lookup = Lookup { rectangle: rectangle.clone(), direction, target, known_epoch };
        let mut hop_count = self.search_ring(&lookup, &is_found).await;
        let publication_key = self
            .directory
            .lock()
            .find_known_keys(rectangle, direction)
            .map(|keys| keys.interval.start);
        if let Some(key) = publication_key.filter(|key| Some(key) != first_bound) {
            // The ranges between that key and `interval` are the steps of a successor walk.
            let target = RingPoint::from_key(&key);
            let rectangle =
                rectangle.with_interval(KeyInterval { start: key, end: interval.end.clone() });
            hop_count += self
                .search_ring(
                    &Lookup { rectangle, direction: Direction::Forward, target, known_epoch },
                    &is_found,
                )
                .await;
        }
        if !is_found()
            && let Some(contact) = self.sample_peers(1).pop()
        {
            let position = self
                .membership
                .lock()
                .table
                .get_record(contact.id)
                .map(|record| record.position.clone());
            let target = RingPoint::from_peer(&position.unwrap_or_default(), contact.id);
            hop_count += self.search_ring(&Lookup { target, ..lookup }, &is_found).await;
        }
        if known_epoch == 0 && hop_count > 0 {
            let hop_count = if is_found() { hop_count } else { usize::MAX };
            let counts = &mut self.membership.lock().lookup_hop_counts;
            counts[hop_count.min(counts.len()) - 1] += 1;
        }
    }

    /// Returns the peers that `descriptor` is published to. If they are beyond this peer's horizon, it
    /// returns none, and searches for them and publishes in the background.
    pub fn list_publication_targets(
        self: &Arc<Self>,
        descriptor: &Arc<Descriptor>,
    ) -> Vec<Contact> {
        let table = &self.membership.lock().table;
        let start = RingPoint::from_key(&descriptor.interval.start);
        let mut nearest = table.get_ring().walk_outward(&start).take(PUBLICATION_COUNT);
        if table.get_horizon().is_some_and(|h| !nearest.all(|(key, peer)| h.is_near(key, peer.id)))
        {
            self.runtime.spawn(self.clone().publish_beyond_horizon(descriptor.clone()));
            return Vec::new();
        }
        table.list_nearest(&start).into_iter().map(|record| record.contact).collect()
    }
}
