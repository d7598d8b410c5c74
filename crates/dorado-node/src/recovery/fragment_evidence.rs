//! Confirms that a value has too few fragments. A read only shows that too few arrived in time.

use dorado_core::{
    Contact, Descriptor, Direction, Key, KeyInterval, Rectangle, SlotSet, WriteId,
    distribution::get_window_size,
    packing::Rows,
    peer_state::PeerState,
    quorum::{DATA_FRAGMENT_COUNT, MAX_EARLIER_HOLDERS},
    recovery::{AbsentPeers, Force},
    wire::Added,
};
use dorado_net::TrafficClass;

use super::{Recovery, peer_checks::CallOutcomes};
use crate::{
    RequestError, UnavailablePage,
    quorum::list_sources,
    ring::{FormerHolders, Route},
    rpc::{
        Encoded, Operation,
        messages::{FetchInterval, InspectRows, ListFormerHolders, ListFragments},
    },
};

/// The writes that one request names.
const MAX_WRITE_COUNT: usize = 256;
const CLASS: TrafficClass = TrafficClass::Foreground;

/// What the sources of a range have answered about some writes.
struct FragmentListing {
    /// The indexes of the intact fragments of each write.
    found: Vec<SlotSet>,
    missing: AbsentPeers,
    /// The sources that the descriptor does not name.
    unlisted: Vec<Contact>,
    has_evicted_holders: bool,
}

impl Recovery {
    /// Calls [`Recovery::confirm_lost_values`] for the entries of `page`.
    pub async fn confirm_lost_page(&self, page: &UnavailablePage) -> Result<(), RequestError> {
        let writes = page.entries.iter().map(|(key, entry)| (key.clone(), entry.version.write_id));
        self.confirm_lost_values(writes.collect()).await
    }

    /// Fails unless each of `writes` lacks 10 fragments even if every source has its own that did not
    /// answer and may be running.
    pub(super) async fn confirm_lost_values(
        &self,
        mut writes: Vec<(Key, WriteId)>,
    ) -> Result<(), RequestError> {
        let operation = Operation::new(&self.ring.rpc, CLASS, self.timeout);
        let mut is_repeated = false;
        while let Some((first_key, _)) = writes.first() {
            let rectangle = Rectangle::from_key(first_key);
            let lookup = self.ring.find_route(&rectangle, Direction::Forward, &operation);
            let mut route = (operation.run(lookup).await)
                .map_err(|reason| RequestError::Unavailable(reason.to_string()))?;
            let known_keys = self.ring.get_directory().find_known_keys(&rectangle, route.direction);
            route.rectangle = known_keys.unwrap_or(rectangle);
            let batch = writes.extract_if(.., |(key, _)| route.rectangle.contains_key(key));
            let batch: Vec<_> = batch.take(MAX_WRITE_COUNT).collect();
            let listing = self.list_fragments(&route, &batch).await;
            let is_listing_current = !self.ring.is_route_superseded(&route);
            let result = self.count_fragments(&route, &batch, listing).await;
            // Only the listing must be from one epoch. The checks of silent peers can outlast every
            // epoch, so a change during them causes one repetition.
            is_repeated =
                self.ring.is_route_superseded(&route) && !(is_repeated && is_listing_current);
            if is_repeated {
                writes.extend(batch);
            } else {
                result?;
            }
        }
        Ok(())
    }

    /// Returns the peers around the range, apart from the `listed` ones.
    fn list_nearby_peers(&self, descriptor: &Descriptor, listed: &[Contact]) -> Vec<Contact> {
        let (ring, interval) = (&self.ring, descriptor.interval.clone());
        let list_nearby = |peers: &dorado_core::ring::Ring| -> Vec<Contact> {
            (peers.walk_around(&interval).map(|(_, contact)| contact))
                .filter(|contact| listed.iter().all(|other| other.id != contact.id))
                .take(get_window_size(usize::MAX))
                .collect()
        };
        let mut peers = ring.get_table().get_ring().clone();
        let mut nearby = list_nearby(&peers);
        // A silent peer is reported dead.
        for record in ring.get_table().list_others().filter(|record| record.is_dead) {
            peers.insert(record.position.clone(), record.contact);
        }
        nearby.extend(list_nearby(&peers));
        nearby.sort_by_key(|contact| contact.id);
        nearby.dedup_by_key(|contact| contact.id);
        nearby
    }

    /// Returns the former holders of `interval` that any of `peers` remembers.
    pub(super) async fn collect_former_holders(
        &self,
        interval: &KeyInterval,
        peers: &[Contact],
    ) -> FormerHolders {
        let request = Encoded::for_peer(ListFormerHolders(interval.clone()));
        let calls =
            peers.iter().map(|&peer| (peer, self.ring.call_peer(peer, &request, CLASS, None)));
        let outcomes = self.ring.collect_outcomes(calls.collect(), self.timeout).await;
        let mut former = FormerHolders::default();
        outcomes.into_iter().flatten().flatten().for_each(|record| former.merge_record(record));
        former
    }

    /// Returns the former holders and the peers around the range, apart from the `listed` ones, that have
    /// fragments in its interval or do not say so. Also returns true if further former holders may exist.
    async fn find_unlisted_sources(
        &self,
        descriptor: &Descriptor,
        listed: &[Contact],
    ) -> (Vec<Contact>, bool) {
        let (ring, interval) = (&self.ring, descriptor.interval.clone());
        let mut nearby = self.list_nearby_peers(descriptor, listed);
        let former = self.collect_former_holders(&interval, &[listed, &nearby].concat()).await;
        for (contact, _) in former.holders {
            if listed.iter().chain(&nearby).all(|other| other.id != contact.id) {
                nearby.push(contact);
            }
        }
        // Any fragment exceeds this limit, and the answer is then `None`.
        let request = Encoded::for_peer(FetchInterval { interval, byte_limit: 0 });
        let calls = nearby.iter().map(|&peer| (peer, ring.call_peer(peer, &request, CLASS, None)));
        let outcomes = ring.collect_outcomes(calls.collect(), self.timeout).await;
        let sources = (nearby.into_iter().zip(outcomes))
            .filter(|(_, outcome)| {
                !matches!(outcome, Some(Ok(Some(fragments))) if fragments.0.is_empty())
            })
            .map(|(contact, _)| contact);
        (sources.collect(), former.evicted_interval.is_some())
    }

    /// Fails if an observer reaches one of the `unanswered` peers, which may have any fragment.
    async fn require_none_running(&self, unanswered: &[Contact]) -> Result<(), RequestError> {
        let states = self.ring.check_peers(unanswered, self.timeout).await;
        match unanswered.iter().zip(states).find(|(_, state)| *state == PeerState::Running) {
            Some((Contact { id, address }, _)) => Err(RequestError::Unavailable(format!(
                "peer {id} at {address} is running, but did not say in time which fragments it has"
            ))),
            None => Ok(()),
        }
    }

    async fn list_fragments(
        &self,
        Route { descriptor, .. }: &Route,
        writes: &[(Key, WriteId)],
    ) -> FragmentListing {
        let ring = &self.ring;
        let mut missing = AbsentPeers::default();
        let mut found = vec![SlotSet::EMPTY; writes.len()];
        let sources = list_sources(descriptor, SlotSet::ALL.into_iter().collect(), Vec::new());
        let mut contacts: Vec<_> = sources.iter().map(|source| source.holder).collect();
        let (unlisted, has_evicted_holders) =
            self.find_unlisted_sources(descriptor, &contacts).await;
        contacts.extend(&unlisted);
        let request = Encoded::for_peer(ListFragments(Rows(writes.to_vec()), Added(Some(true))));
        let calls = contacts
            .iter()
            .map(|&contact| (contact, ring.call_peer(contact, &request, CLASS, None)));
        let outcomes = ring.collect_outcomes(calls.collect(), self.timeout).await;
        for (contact, outcome) in contacts.into_iter().zip(outcomes) {
            let listed = missing.take_response(contact, outcome).unwrap_or_default();
            found.iter_mut().zip(listed).for_each(|(found, listed)| *found = *found | listed);
        }

        // The holders are asked again, at this epoch. A fragment that an earlier holder has handed
        // off between two of the answers above is in neither.
        let keys = writes.iter().map(|(key, _)| (key.clone(), ())).collect();
        let request = Encoded::for_range(descriptor, InspectRows(Rows(keys)));
        let calls = descriptor.slots.iter().enumerate().map(|(index, slot)| {
            (slot.contact, ring.call_holder(descriptor, index, &request, CLASS, None))
        });
        let outcomes = ring.collect_outcomes(calls.collect(), self.timeout).await;
        for (index, outcome) in outcomes.into_iter().enumerate() {
            let response = missing.take_response(descriptor.slots[index].contact, outcome);
            let rows = response.map(|(_, rows)| rows).unwrap_or_default();
            for ((found, (_, write_id)), row) in found.iter_mut().zip(writes).zip(rows) {
                if row.intact_writes.contains(write_id) {
                    found.insert(index);
                }
            }
        }
        FragmentListing { found, missing, unlisted, has_evicted_holders }
    }

    /// Fails unless each of `writes` lacks 10 fragments, with those that running peers may have beyond `listing`.
    async fn count_fragments(
        &self,
        Route { descriptor, .. }: &Route,
        writes: &[(Key, WriteId)],
        listing: FragmentListing,
    ) -> Result<(), RequestError> {
        let FragmentListing { found, mut missing, mut unlisted, has_evicted_holders } = listing;
        let sources = list_sources(descriptor, SlotSet::ALL.into_iter().collect(), Vec::new());
        let unanswered = unlisted.iter().filter(|contact| missing.is_unanswered(contact.id));
        self.require_none_running(&Vec::from_iter(unanswered.copied())).await?;
        missing.mark_relayed_holders(descriptor);
        self.remove_stopped_peers(&mut missing).await;
        let possible = SlotSet::from_predicate(|index| {
            let mut sources = sources.iter().filter(|source| source.fragment_index == index);
            sources.any(|source| missing.contains_peer(source.holder.id))
        });
        unlisted.retain(|contact| missing.contains_peer(contact.id));
        for ((key, _), found) in writes.iter().zip(found) {
            if found.len() >= DATA_FRAGMENT_COUNT {
                return Err(RequestError::Unavailable(format!(
                    "key {key:?} is not lost: {} intact fragments exist, on peers that are slow \
                     or are handing them off",
                    found.len()
                )));
            }
            if (found | possible).len() + unlisted.len() >= DATA_FRAGMENT_COUNT {
                return Err(missing.create_error(format!("key {key:?}")));
            }
            let is_list_full = descriptor.earlier_holders.len() >= MAX_EARLIER_HOLDERS;
            if (is_list_full || has_evicted_holders) && self.force != Force::SilentPeers {
                return Err(RequestError::Unavailable(format!(
                    "key {key:?} is not known to be lost, because its range lists only the last \
                     of its former holders: pass --force (`force=true`) only if no other will return"
                )));
            }
        }
        Ok(())
    }
}
