//! Collects the [`ReplicaInventory`] of a range that seems lost. A listing only suggests that, from one
//! peer's view.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
};

use dorado_core::{
    Contact, Descriptor, Direction, PeerId, Rectangle,
    page::{PAGE_BYTES, PageQuery},
    recovery::{AbsentPeers, Obstacle, ReplicaInventory, UnlistedReplicas},
    region::Role,
    search::PUBLICATION_COUNT,
    survey::Reports,
};
use dorado_net::TrafficClass;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Recovery, peer_checks::CallOutcomes};
use crate::{
    RangeState, RequestError,
    coordinator::{CONCURRENT_SURVEY_COUNT, survey_holders},
    quorum::encode_predecessor_read,
    ring::Route,
    rpc::{
        RpcError,
        messages::{FindUnlistedReplicas, Refusal},
    },
};

impl Recovery {
    /// Returns every known peer, live or dead, and the former holders and spares of `ranges`. A silent peer
    /// is reported dead within seconds, and a restart empties the routing table.
    async fn list_candidates(&self, ranges: &[&RangeState]) -> Vec<Contact> {
        let ring = &self.ring;
        let discovered = ring.discover_missing_peers(&self.address_cache, self.timeout).await;
        let mut contacts = ring.sample_peers(usize::MAX);
        contacts.push(ring.get_contact());
        let mut ids: BTreeSet<_> = contacts.iter().map(|contact| contact.id).collect();
        contacts.extend(discovered.into_iter().filter(|contact| ids.insert(contact.id)));
        let intervals = ranges.iter().map(|range| range.rectangle.interval.clone());
        let interval = intervals.reduce(|all, next| all.extend(&next)).unwrap_or_default();
        let former = self.collect_former_holders(&interval, &contacts).await;
        contacts.extend(ring.get_table().list_others().map(|record| record.contact));
        let earlier_holders =
            ranges.iter().flat_map(|range| range.descriptor.list_fragment_sources());
        contacts.extend(earlier_holders.map(|earlier| earlier.contact));
        contacts.extend(former.holders.into_iter().map(|(contact, _)| contact));
        contacts.sort_by_key(|contact| contact.id);
        contacts.dedup_by_key(|contact| contact.id);
        contacts
    }

    /// Searches for those of `ranges` that are lost, and have spares or too few surviving holders.
    pub(super) async fn find_unlisted_replicas(&self, ranges: &[RangeState]) -> UnlistedReplicas {
        let is_searched = |range: &&RangeState| {
            range.is_lost() && (!range.is_restorable() || !range.descriptor.spares.is_empty())
        };
        let ranges: Vec<_> = ranges.iter().filter(is_searched).collect();
        let rectangles: Vec<_> = ranges.iter().map(|range| range.rectangle.clone()).collect();
        let mut replicas = UnlistedReplicas::default();
        if rectangles.is_empty() {
            return replicas;
        }
        let contacts = self.list_candidates(&ranges).await;
        let call_peer = |&contact: &Contact| {
            (contact, self.ring.send_control(contact, FindUnlistedReplicas(rectangles.clone())))
        };
        let calls = contacts.iter().map(call_peer).collect();
        let outcomes = self.ring.collect_outcomes(calls, self.timeout).await;
        for (contact, outcome) in contacts.into_iter().zip(outcomes) {
            let answers = replicas.unanswered.take_response(contact, outcome).unwrap_or_default();
            let parts = answers.into_iter().flatten();
            replicas.found.extend(parts.map(|(part, replica)| (part, contact, replica)));
        }
        replicas
    }

    /// Returns the present state of the `listed` range, or `None` if it has a newer descriptor. Fails if
    /// the range seems lost, but its inventory has an obstacle.
    pub(super) async fn confirm_range(
        &self,
        listed: &RangeState,
        unlisted: &UnlistedReplicas,
        needs_every_holder: bool,
    ) -> Result<Option<RangeState>, RequestError> {
        let RangeState { rectangle, descriptor, .. } = listed;
        let route =
            Route { rectangle: rectangle.clone(), ..Route::for_whole_range(descriptor.clone()) };
        let mut absent = AbsentPeers::default();
        let outcomes = survey_holders(&self.ring, descriptor, self.timeout).await;
        let outcomes = descriptor.slots.iter().zip(outcomes);
        let reports = Reports(
            outcomes.map(|(slot, outcome)| absent.take_response(slot.contact, outcome)).collect(),
        );
        self.find_postponing_holders(listed, &reports, &mut absent).await;
        let mut range = RangeState::new(rectangle.clone(), descriptor.clone(), &reports);
        let listed_survivors = range.surviving_holders.clone();
        unlisted.add_survivors(&mut range);
        let surviving_descriptor = std::mem::replace(&mut range.descriptor, descriptor.clone());
        if range.is_lost()
            && !reports.excludes_successor(descriptor)
            && !self.ring.is_route_superseded(&route)
        {
            let Some(_) =
                self.search_gap(rectangle.clone(), rectangle, descriptor.epoch, &mut absent).await
            else {
                return Ok(None);
            };
            // A spare may have the later writes without knowing a later descriptor.
            for spare in descriptor.spares.iter().filter(|_| needs_every_holder) {
                if unlisted.unanswered.is_unanswered(spare.contact.id) {
                    absent.insert_unanswered(spare.contact);
                }
            }
        }
        if (range.is_lost() || range.is_restorable()) && !self.ring.is_route_superseded(&route) {
            let predecessors = self.find_predecessors(descriptor, &reports, &mut absent).await;
            absent.mark_relayed_holders(descriptor);
            self.remove_stopped_peers(&mut absent).await;
            let inventory = ReplicaInventory {
                range: range.clone(),
                reports,
                predecessors,
                absent_members: absent,
                absent_unlisted: unlisted.unanswered.clone(),
            };
            for obstacle in inventory.list_obstacles(needs_every_holder) {
                self.check_obstacle(obstacle, format!("range {rectangle:?}")).await?;
            }
        }
        // `surviving_holders` must be holders of `descriptor`.
        if range.is_restorable() {
            range.descriptor = surviving_descriptor;
        } else {
            range.surviving_holders = listed_survivors;
        }
        Ok((!self.ring.is_route_superseded(&route)).then_some(range))
    }

    /// Fails unless enough peers of `obstacle` count as stopped. The error names `subject`.
    pub(super) async fn check_obstacle(
        &self,
        Obstacle { mut peers, minimum_count }: Obstacle,
        subject: String,
    ) -> Result<(), RequestError> {
        if minimum_count > 0 {
            self.remove_stopped_peers(&mut peers).await;
        }
        if peers.count_peers() < minimum_count { Ok(()) } else { Err(peers.create_error(subject)) }
    }

    /// Adds to `missing` the holders that have refused the survey of `range` as unknown, but cannot rule
    /// out that they have its entries. A full store or a slow disk postpones the adoption of a descriptor.
    async fn find_postponing_holders(
        &self,
        range: &RangeState,
        reports: &Reports,
        missing: &mut AbsentPeers,
    ) {
        let holders = range.descriptor.slots.iter().zip(&reports.0);
        let contacts: Vec<_> = holders
            .filter(|(slot, report)| report.is_none() && !missing.contains_peer(slot.contact.id))
            .map(|(slot, _)| slot.contact)
            .collect();
        let call_holder = |&contact: &Contact| {
            let request = FindUnlistedReplicas(vec![range.rectangle.clone()]);
            (contact, self.ring.send_control(contact, request))
        };
        let calls = contacts.iter().map(call_holder).collect();
        let outcomes = self.ring.collect_outcomes(calls, self.timeout).await;
        for (contact, outcome) in contacts.into_iter().zip(outcomes) {
            missing.take_response(contact, outcome);
        }
    }

    /// Calls [`Recovery::confirm_range`] for each of `listed`. Returns `None` if any has a newer descriptor.
    pub(super) async fn confirm_ranges(
        &self,
        listed: &[RangeState],
        unlisted: &UnlistedReplicas,
        needs_every_holder: bool,
    ) -> Result<Option<Vec<RangeState>>, RequestError> {
        let confirm_range = |range| self.confirm_range(range, unlisted, needs_every_holder);
        let checks: Vec<_> = listed.iter().map(confirm_range).collect();
        let states: Vec<_> =
            stream::iter(checks).buffered(CONCURRENT_SURVEY_COUNT).try_collect().await?;
        Ok(states.into_iter().collect())
    }

    /// Searches for the unlisted replicas of `listed` alone, and confirms each of its parts.
    pub(super) async fn confirm_single_range(
        &self,
        listed: &RangeState,
    ) -> Result<Option<Vec<RangeState>>, RequestError> {
        let ranges = std::slice::from_ref(listed);
        let unlisted = self.find_unlisted_replicas(ranges).await;
        self.confirm_ranges(&unlisted.split_range(listed), &unlisted, false).await
    }

    /// Returns, for each new holder that is not synced, the predecessor from which it may still obtain
    /// its entries and so its vote. Adds those peers to `missing`.
    async fn find_predecessors(
        &self,
        descriptor: &Arc<Descriptor>,
        reports: &Reports,
        missing: &mut AbsentPeers,
    ) -> Vec<PeerId> {
        let query = PageQuery {
            interval: descriptor.interval.clone(),
            hashes: descriptor.hashes,
            direction: Direction::Forward,
            entry_limit: 1,
            value_limit: 1,
            byte_limit: PAGE_BYTES,
            reads_values: false,
        };
        let request = encode_predecessor_read(descriptor, &query);
        let mut slot_indexes = Vec::new();
        let mut calls = Vec::new();
        for index in reports.select_slots(|report| report.role == Role::Unsynced) {
            for contact in descriptor.list_predecessors(index) {
                let class = TrafficClass::Control;
                calls.push((
                    contact,
                    self.ring.call_with_descriptor(contact, descriptor, &request, class, None),
                ));
                slot_indexes.push((index, contact));
            }
        }
        let outcomes = self.ring.collect_outcomes(calls, self.timeout).await;
        let mut predecessors = BTreeMap::new();
        for ((index, contact), outcome) in slot_indexes.into_iter().zip(outcomes) {
            let has_no_entries = matches!(
                outcome,
                Some(Err(RpcError::Refused(Refusal::NotSynced | Refusal::UnknownRange)))
            );
            if !has_no_entries && let Entry::Vacant(entry) = predecessors.entry(index) {
                // Sync reads neither a restored predecessor, nor an earlier one in its place.
                if matches!(outcome, Some(Err(RpcError::Refused(Refusal::Restored)))) {
                    entry.insert(None);
                    continue;
                }
                entry.insert(Some(contact.id));
                if missing.take_response(contact, outcome).is_some() {
                    missing.insert_unanswered(contact);
                }
            }
        }
        predecessors.into_values().flatten().collect()
    }

    /// Returns the part of `gap` around `anchor` for which no running peer has a descriptor above
    /// `known_epoch`, or `None` if `anchor` has one. Adds the peers that did not answer to `absent`.
    async fn search_gap(
        &self,
        gap: Rectangle,
        anchor: &Rectangle,
        known_epoch: dorado_core::Epoch,
        absent: &mut AbsentPeers,
    ) -> Option<Rectangle> {
        let search =
            self.ring.confirm_gap(gap, anchor, known_epoch, &self.address_cache, self.timeout);
        let (gap, unanswered, addresses) = search.await?;
        absent.addresses.extend(addresses.iter());
        unanswered.into_iter().for_each(|contact| absent.insert_unanswered(contact));
        Some(gap)
    }

    /// Returns the part of `gap` around `anchor` for which no running peer has a descriptor, or
    /// `None` if `anchor` has one. Fails if the peers that did not answer could hide one.
    pub(super) async fn confirm_gap(
        &self,
        gap: Rectangle,
        anchor: &Rectangle,
    ) -> Result<Option<Rectangle>, RequestError> {
        let mut peers = AbsentPeers::default();
        let Some(gap) = self.search_gap(gap, anchor, 0, &mut peers).await else { return Ok(None) };
        let obstacle = Obstacle { peers, minimum_count: PUBLICATION_COUNT };
        self.check_obstacle(obstacle, format!("interval {gap:?}")).await.map(|()| Some(gap))
    }
}
