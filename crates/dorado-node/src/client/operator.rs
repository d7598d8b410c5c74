//! An operator's requests: to create the first range, to declare one lost, and to clear a key.
//!
//! A peer only proposes a descriptor that has no predecessor. The root key must sign it, so no peer
//! ever creates a range because it found none.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Contact, Descriptor, Direction, Incarnation, Key, KeyInterval, Rectangle, Version, WriteId,
    packing,
    placement::{Candidate, take_best_candidate},
    quorum::{PAXOS_QUORUM, SLOT_COUNT, STORE_QUORUM},
    region::Role,
};
use dorado_net::TrafficClass;
use futures::future::join_all;

use crate::{
    LossDeclaration, RequestError, WriteReceipt,
    access::Authority,
    peer::Peer,
    rpc::{
        Operation, Route,
        messages::{Probe, Publish, Survey},
    },
};

/// Peers that are probed for 14 slots, so that several zones are among them.
const MAX_CANDIDATE_COUNT: usize = 4 * SLOT_COUNT;

const INSTALLATION_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Returns 14 of `candidates`, or their number if there are too few.
fn choose_holders(
    mut candidates: Vec<Candidate>,
) -> Result<[(Contact, Incarnation); SLOT_COUNT], usize> {
    let candidate_count = candidates.len();
    let (mut holders, mut loads) = (Vec::new(), Vec::new());
    while holders.len() < SLOT_COUNT
        && let Some((contact, load)) = take_best_candidate(&mut candidates, &loads, 0)
    {
        holders.push((contact, load.incarnation));
        loads.push(load);
    }
    holders.try_into().map_err(|_| candidate_count)
}

impl Peer {
    /// Waits up to `timeout` for each peer, because the descriptor may need every one of them.
    async fn probe_random_peers(self: &Arc<Self>, timeout: Duration) -> Vec<Candidate> {
        let contacts =
            self.sample_peers(MAX_CANDIDATE_COUNT).into_iter().chain([self.get_contact()]);
        let probe_peer = async |contact: Contact| {
            let probe = self.send_control(contact, Probe::default());
            Some((contact, self.runtime.run_with_timeout(timeout, probe).await?.ok()?.load))
        };
        join_all(contacts.map(probe_peer).collect::<Vec<_>>()).await.into_iter().flatten().collect()
    }

    /// Returns the number of holders that answer with at least `minimum_role`.
    async fn count_holders(self: &Arc<Self>, route: &Route, minimum_role: Role) -> usize {
        let reports = self.poll_holders(&route.descriptor, Survey::default()).await;
        reports.iter().flatten().filter(|report| report.role >= minimum_role).count()
    }

    /// Returns the newest route that can be found for the first keys of `rectangle`, with all the
    /// keys that share its descriptor, and the number of its holders that can vote.
    async fn count_voters(
        self: &Arc<Self>,
        rectangle: &Rectangle,
        direction: Direction,
        operation: &Operation,
    ) -> Result<(Route, usize), RequestError> {
        loop {
            let lookup = operation.run(self.find_route(rectangle, direction, operation)).await;
            let mut route =
                lookup.map_err(|obstacle| RequestError::Unavailable(obstacle.to_string()))?;
            // Part of the descriptor may have split off and be healthy.
            route.rectangle = self
                .directory
                .lock()
                .find_known_keys(rectangle, direction)
                .unwrap_or(route.rectangle);
            self.refresh_route(&route).await;
            let voter_count = self.count_holders(&route, Role::StandIn).await;
            if !self.is_route_superseded(&route) {
                return Ok((route, voter_count));
            }
        }
    }

    /// Returns the keys of the lost `route` together with those of a neighbour with the same holders.
    ///
    /// That neighbour is lost too, and the two may have merged unseen. Declaring only a part of a range
    /// would leave the rest unable to serve.
    async fn join_lost_neighbour(
        self: &Arc<Self>,
        route: &Route,
        operation: &Operation,
    ) -> Option<Rectangle> {
        let own = &route.rectangle;
        let list_peers = |descriptor: &Descriptor| descriptor.slots.map(|slot| slot.contact.id);
        let sibling =
            own.hashes.get_sibling().map(|hashes| (own.with_hashes(hashes), Direction::Forward));
        let adjacent = [Direction::Forward, Direction::Reverse].map(|direction| {
            let beyond = KeyInterval::default().get_remainder(&own.interval, direction)?;
            Some((own.with_interval(beyond), direction))
        });
        for (beside, direction) in sibling.into_iter().chain(adjacent.into_iter().flatten()) {
            if let Ok((neighbour, ..PAXOS_QUORUM)) =
                self.count_voters(&beside, direction, operation).await
                && list_peers(&neighbour.descriptor) == list_peers(&route.descriptor)
                && neighbour.descriptor.get_generation() == route.descriptor.get_generation()
                && let Some(joined) =
                    own.join(&neighbour.rectangle).or(neighbour.rectangle.join(own))
            {
                return Some(joined);
            }
        }
        None
    }

    pub async fn propose_first_descriptor(
        self: &Arc<Self>,
        timeout: Duration,
    ) -> Result<Vec<u8>, RequestError> {
        let candidates = self.probe_random_peers(timeout).await;
        if self.is_initialized() || candidates.iter().any(|(_, load)| load.slot_count > 0) {
            return Err(RequestError::Rejected("network is already initialized".into()));
        }
        let holders = choose_holders(candidates)
            .map_err(|peer_count| RequestError::NotInitialized { peer_count })?;
        Ok(packing::encode(&Descriptor::new_first(holders)).into())
    }

    pub async fn propose_loss_declaration(
        self: &Arc<Self>,
        key: Key,
        minimum_generation: u16,
        timeout: Duration,
    ) -> Result<LossDeclaration, RequestError> {
        self.require_initialized()?;
        let operation = Operation::new(self, TrafficClass::Control, timeout);
        let (mut route, voter_count) =
            self.count_voters(&Rectangle::from_key(&key), Direction::Forward, &operation).await?;
        if voter_count >= PAXOS_QUORUM {
            return Err(RequestError::Rejected(format!(
                "range {:?} is not lost: {voter_count} of its holders can vote, and {PAXOS_QUORUM} recover it",
                route.rectangle
            )));
        }
        while let Some(joined) = self.join_lost_neighbour(&route, &operation).await {
            route.rectangle = joined;
        }
        let holders =
            choose_holders(self.probe_random_peers(timeout).await).map_err(|peer_count| {
                RequestError::Unavailable(format!(
                    "{peer_count} peers answered, a range requires {SLOT_COUNT}"
                ))
            })?;
        let generation = route.descriptor.get_generation().checked_add(1);
        let generation = generation
            .ok_or_else(|| RequestError::Rejected("no generation is left".into()))?
            .max(minimum_generation);
        let descriptor = Descriptor::start_generation(route.rectangle.clone(), generation, holders);
        let descriptor = packing::encode(&descriptor).into();
        Ok(LossDeclaration { rectangle: route.rectangle, generation, voter_count, descriptor })
    }

    pub async fn install_signed_descriptor(
        self: &Arc<Self>,
        encoded: &[u8],
        signature: &[u8],
        timeout: Duration,
    ) -> Result<(), RequestError> {
        if !self.config.root_public_key.verify_signature(encoded, signature) {
            let message = "descriptor is not signed by this network's root key";
            return Err(RequestError::Rejected(message.into()));
        }
        let descriptor: Arc<Descriptor> =
            packing::decode(encoded).map_err(|error| RequestError::Rejected(error.to_string()))?;
        let replaced = self.directory.lock().list_descriptors(
            &descriptor.get_rectangle(),
            Direction::Forward,
            1,
        );
        for slot in replaced.iter().flat_map(|replaced| &replaced.slots) {
            drop(self.send_control(slot.contact, Publish(vec![descriptor.clone()])));
        }
        self.learn_descriptors(std::slice::from_ref(&descriptor));
        let route = Route::for_whole_range(descriptor);
        let mut holder_count = 0;
        let wait_for_holders = async {
            // A descriptor that has a successor was installed before.
            while holder_count < STORE_QUORUM && !self.is_route_superseded(&route) {
                self.runtime.sleep(INSTALLATION_POLL_INTERVAL).await;
                holder_count = self.count_holders(&route, Role::StandIn).await;
            }
        };
        self.runtime.run_with_timeout(timeout, wait_for_holders).await.ok_or_else(|| {
            RequestError::Unavailable(format!(
                "installation failed: {holder_count} of {SLOT_COUNT} holders adopted the descriptor, {STORE_QUORUM} required"
            ))
        })
    }

    pub async fn clear_unavailable_key(
        self: &Arc<Self>,
        key: Key,
        authority: &Authority,
        timeout: Duration,
    ) -> Result<WriteReceipt, RequestError> {
        let mut listing = self.read_key(&key, true, timeout).await?;
        let record = match (listing.records.pop(), listing.missing.pop()) {
            (Some(record), _) => record,
            (None, Some(missing)) => return Err(RequestError::Unavailable(missing.reason)),
            (None, None) => return Err(RequestError::Rejected(format!("key {key:?} is absent"))),
        };
        // The tombstone gets the lowest version that replaces the record and may still be committed,
        // so it cannot replace a write that is acknowledged after the read below. That may be below
        // the floor, like the version of a write that began before the floor rose.
        let route =
            self.directory.lock().find_route(&Rectangle::from_key(&key), Direction::Forward);
        let sealed_counter = route.map_or(0, |route| route.descriptor.counters.sealed);
        let Version { counter, write_id } = record.version;
        let version = match write_id.0.checked_add(1).filter(|_| counter > sealed_counter) {
            Some(next_id) => Version { counter, write_id: WriteId(next_id) },
            None => Version {
                counter: counter.max(sealed_counter).saturating_add(1),
                write_id: WriteId(1),
            },
        };
        let mut page = self.read_key(&key, false, timeout).await?;
        match page.missing.pop() {
            _ if page.unavailable_versions.contains(&record.version) => {
                self.write_tombstone(key, version, authority, timeout).await
            }
            Some(missing) => Err(RequestError::Unavailable(missing.reason)),
            None => Err(RequestError::Rejected(format!("key {key:?} is readable"))),
        }
    }
}
