//! Finds and publishes descriptors.
//!
//! A range's leader publishes its descriptor to the peers nearest its start, and ring neighbours
//! copy from each other the descriptors around their positions. So the peer before any key knows
//! some descriptor for it. If that is stale its holders correct it, and if they are all gone, the
//! peers at its start know the successor. A failed lookup never means that a key is absent.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use dorado_core::{
    Activity, Contact, Descriptor, Direction, Epoch, KeyInterval, Rectangle,
    quorum::SLOT_COUNT,
    ring::{Ring, RingPoint},
};
use futures::{StreamExt, stream::FuturesUnordered};

use crate::{
    peer::Peer,
    rpc::{
        Obstacle, Operation, Route,
        messages::{Lookup, LookupReply},
    },
};

/// Peers near a range's start that its descriptor is published to.
const PUBLICATION_COUNT: usize = 4;
/// Descriptors in one reply, so that a scan knows its next ranges.
const MAX_REPLY_DESCRIPTORS: usize = 8;
/// Peers in one reply, and peers asked in one search.
const SEARCH_WIDTH: usize = 6;
const CONCURRENT_QUERY_COUNT: usize = 2;
/// Holders that a write asks in turn for the newest descriptor of a hot range.
const MAX_HOT_ROUTE_HOPS: usize = 3;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);

impl Peer {
    pub fn handle_lookup(&self, request: Lookup) -> LookupReply {
        let Lookup { rectangle, direction, target, known_epoch } = request;
        let mut descriptors =
            self.directory.lock().list_descriptors(&rectangle, direction, MAX_REPLY_DESCRIPTORS);
        let table = &self.membership.lock().table;
        let nearest = table.get_ring().walk_outward(&target).take(SEARCH_WIDTH / 2);
        descriptors.retain(|descriptor| descriptor.epoch > known_epoch);
        let nearest_peers =
            nearest.filter_map(|(_, contact)| table.get_record(contact.id)).cloned();
        LookupReply { descriptors, nearest_peers: nearest_peers.collect() }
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
            operation.set_obstacle(Obstacle::Lookup);
            self.look_up_descriptor(rectangle, direction, 0, || find_cached().is_some()).await;
            if find_cached().is_none() {
                self.runtime.sleep(delay).await;
                delay = (delay * 2).min(self.config.failure_timeout / 3);
            }
        }
    }

    /// Brings the route of the first key of `rectangle` up to date, if its range is known to have been
    /// partitioned or to be spreading. A write would otherwise send its fragments to congested peers
    /// that no longer take them.
    pub async fn update_hot_route(self: &Arc<Self>, rectangle: &Rectangle) {
        for _ in 0..MAX_HOT_ROUTE_HOPS {
            let Some(descriptor) = self.directory.lock().find_moving_descriptor(rectangle) else {
                return;
            };
            // The latest newcomer is the likeliest to stay. The first holders share the questions.
            let offset = self.runtime.generate_below(SLOT_COUNT);
            let indexes = (0..SLOT_COUNT).map(|index| (index + offset) % SLOT_COUNT);
            let is_spreading = descriptor.activity == Activity::Spreading;
            let Some(slot) = (indexes.map(|index| &descriptor.slots[index]))
                .filter(|slot| !self.is_suspected(slot.contact.id))
                .max_by_key(|slot| is_spreading && slot.synced_epoch.is_none())
            else {
                return;
            };
            let key = &rectangle.interval.start;
            let lookup = Lookup {
                rectangle: Rectangle::from_key(key),
                direction: Direction::Forward,
                target: RingPoint::from_key(key),
                known_epoch: descriptor.epoch,
            };
            match self.await_briefly(self.send_control(slot.contact, lookup)).await {
                Some(reply) if !reply.descriptors.is_empty() => {
                    self.learn_descriptors(&reply.descriptors)
                }
                _ => return,
            }
            if slot.synced_epoch.is_none() {
                return;
            }
        }
    }

    /// Looks for a successor of the descriptor of `route` in the background.
    ///
    /// Requests stall when links are congested too, so searches are rationed: each range waits
    /// longer after each one, and only a few run at a time.
    pub fn start_refresh(self: &Arc<Self>, route: &Route) {
        let (now, timeout) = (self.runtime.now(), self.config.failure_timeout);
        if let Ok(permit) = self.refresh_permits.clone().try_acquire_owned()
            && self.directory.lock().claim_refresh(route, now, timeout)
        {
            let (peer, route) = (self.clone(), route.clone());
            self.runtime.spawn(async move {
                peer.refresh_route(&route).await;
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
        self.counters.lookups.fetch_add(1, Ordering::Relaxed);
        let interval = &rectangle.interval;
        let first_bound = interval.get_first_bound(direction);
        let target = RingPoint::from_end(first_bound);
        let lookup = Lookup { rectangle: rectangle.clone(), direction, target, known_epoch };
        self.search_ring(&lookup, &is_found).await;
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
            self.search_ring(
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
            self.search_ring(&Lookup { target, ..lookup }, &is_found).await;
        }
    }

    /// Asks the peers nearest to the target, and the nearer ones that they name, until `is_found`.
    async fn search_ring(self: &Arc<Self>, lookup: &Lookup, is_found: &impl Fn() -> bool) {
        let target = &lookup.target;
        if is_found() {
            return;
        }
        let mut candidates = Ring::default();
        for (position, contact) in
            self.membership.lock().table.get_ring().walk_outward(target).take(2 * SEARCH_WIDTH)
        {
            candidates.insert(position.clone(), contact);
        }
        let mut asked = BTreeSet::from([self.get_id()]);
        let mut queries = FuturesUnordered::new();
        let mut concurrent_count = CONCURRENT_QUERY_COUNT;
        while !is_found() {
            while queries.len() < concurrent_count && asked.len() <= SEARCH_WIDTH {
                let unasked = candidates.walk_outward(target).map(|(_, contact)| contact);
                let unasked = unasked.filter(|contact| !asked.contains(&contact.id));
                let Some(contact) = unasked.min_by_key(|contact| self.is_suspected(contact.id))
                else {
                    break;
                };
                asked.insert(contact.id);
                queries.push(self.send_control(contact, lookup.clone()));
            }
            match self
                .runtime
                .run_with_timeout(self.config.failure_timeout / 8, queries.next())
                .await
            {
                Some(Some(Ok(reply))) => {
                    self.learn_descriptors(&reply.descriptors);
                    for record in reply.nearest_peers {
                        candidates.insert(record.position, record.contact);
                    }
                }
                Some(Some(Err(_))) => {}
                None if concurrent_count < SEARCH_WIDTH => concurrent_count *= 2,
                _ => return,
            }
        }
    }

    /// Returns the peers that `descriptor` is published to.
    pub fn list_publication_targets(&self, descriptor: &Descriptor) -> Vec<Contact> {
        let table = &self.membership.lock().table;
        let nearest =
            table.get_ring().walk_outward(&RingPoint::from_key(&descriptor.interval.start));
        nearest.take(PUBLICATION_COUNT).map(|(_, contact)| contact).collect()
    }
}
