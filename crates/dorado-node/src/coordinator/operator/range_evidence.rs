//! Confirms that a range is lost. A listing only suggests that, from one peer's view.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    iter::repeat_n,
    sync::Arc,
};

use dorado_core::{
    Contact, Descriptor, Direction, PeerId, Rectangle,
    page::{PAGE_BYTES, PageQuery},
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    region::Role,
    restore::QuorumRule,
    search::PUBLICATION_COUNT,
    survey::Reports,
};
use dorado_net::TrafficClass;
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    evidence::{Evidence, MissingPeers},
    range_listing::{CONCURRENT_SURVEY_COUNT, create_range_state, survey_holders},
    stranded_holders::StrandedHolders,
};
use crate::{
    RangeState, RequestError,
    quorum::encode_predecessor_read,
    ring::{MAX_MISSING_WITNESS_COUNT, Route},
    rpc::{
        RpcError,
        messages::{FindStrandedEntries, Refusal},
    },
};

/// Returns true if so many intact holders are at the surveyed epoch that no successor has a quorum.
pub(super) fn excludes_successor(reports: &Reports) -> bool {
    reports.get_slots_with_role(Role::StandIn).len() > SLOT_COUNT - PAXOS_QUORUM
}

impl Evidence {
    /// Returns the present state of the `listed` range, or `None` if it has a newer descriptor. Fails
    /// if the range seems lost, but peers that may be running could still recover it. Its surviving
    /// holders include the `stranded` ones.
    ///
    /// With `needs_every_holder`, one such holder is too many, because it may have the latest writes.
    pub(super) async fn confirm_range(
        &self,
        listed: &RangeState,
        stranded: &StrandedHolders,
        needs_every_holder: bool,
    ) -> Result<Option<RangeState>, RequestError> {
        let RangeState { rectangle, descriptor, .. } = listed;
        let route =
            Route { rectangle: rectangle.clone(), ..Route::for_whole_range(descriptor.clone()) };
        let mut missing = MissingPeers::default();
        let outcomes = survey_holders(&self.ring, descriptor, self.timeout).await;
        let outcomes = descriptor.slots.iter().zip(outcomes);
        let reports = Reports(
            outcomes.map(|(slot, outcome)| missing.take_response(slot.contact, outcome)).collect(),
        );
        self.find_postponing_holders(listed, &reports, &mut missing).await;
        let mut state = create_range_state(route.clone(), &reports);
        stranded.add_survivors(&mut state);
        if !state.is_restorable() {
            state.descriptor = descriptor.clone();
        }
        let may_be_stale = state.is_lost() && !excludes_successor(&reports);
        if may_be_stale && !self.ring.is_route_superseded(&route) {
            let search = self.ring.confirm_gap(
                rectangle.clone(),
                rectangle,
                descriptor.epoch,
                &self.address_cache,
                self.timeout,
            );
            let Some((_, unanswered, addresses)) = search.await else { return Ok(None) };
            missing.insert_silent_addresses(&addresses);
            unanswered.into_iter().for_each(|contact| missing.insert_unanswered(contact));
            // A spare may have the later writes without knowing a later descriptor.
            for spare in descriptor.spares.iter().filter(|_| needs_every_holder) {
                if stranded.unanswered.is_unanswered(spare.contact.id) {
                    missing.insert_unanswered(spare.contact);
                }
            }
        }
        if (state.is_lost() || state.is_restorable()) && !self.ring.is_route_superseded(&route) {
            let predecessors = self.find_predecessors(descriptor, &reports, &mut missing).await;
            missing.mark_relayed_holders(descriptor);
            self.remove_stopped_peers(&mut missing).await;
            let joining_count =
                predecessors.into_iter().filter(|id| missing.contains_peer(*id)).count();
            let holders = descriptor.slots.iter().zip(&reports.0);
            let holder_count = holders
                .filter(|(slot, report)| report.is_none() && missing.contains_peer(slot.contact.id))
                .count();
            // In Sync, a predecessor counts as a restored holder does.
            let possible_roles = (reports.0.iter().flatten().map(|report| report.role))
                .chain(repeat_n(Role::Synced, holder_count))
                .chain(repeat_n(Role::Restored, joining_count));
            let survivor_count = state.surviving_holders.len();
            let required_count = state.count_required_survivors();
            if state.is_lost() && QuorumRule::DEFAULT.is_met(possible_roles)
                || !state.is_restorable() && survivor_count + holder_count >= required_count
                || needs_every_holder && holder_count > 0
                || may_be_stale && missing.count_peers() >= PUBLICATION_COUNT
            {
                return Err(missing.create_error(format!("range {rectangle:?}")));
            }
            if needs_every_holder || !state.is_restorable() {
                self.exclude_missing_witnesses(&state, &reports, &missing).await?;
            }
            if !state.is_restorable() {
                let lacking_count = required_count - survivor_count - holder_count;
                self.exclude_stranded_holders(&state, stranded, &missing, lacking_count).await?;
            }
        }
        Ok((!self.ring.is_route_superseded(&route)).then_some(state))
    }

    /// Adds to `missing` the holders that have refused the survey of `range` as unknown, but cannot rule
    /// out that they have its entries. A full store or a slow disk postpones the adoption of a descriptor.
    async fn find_postponing_holders(
        &self,
        range: &RangeState,
        reports: &Reports,
        missing: &mut MissingPeers,
    ) {
        let holders = range.descriptor.slots.iter().zip(&reports.0);
        let contacts: Vec<_> = holders
            .filter(|(slot, report)| report.is_none() && !missing.contains_peer(slot.contact.id))
            .map(|(slot, _)| slot.contact)
            .collect();
        let call_holder = |&contact: &Contact| {
            let request = FindStrandedEntries(vec![range.rectangle.clone()]);
            (contact, self.ring.send_control(contact, request))
        };
        let calls = contacts.iter().map(call_holder).collect();
        let outcomes = self.ring.collect_outcomes(calls, self.timeout).await;
        for (contact, outcome) in contacts.into_iter().zip(outcomes) {
            missing.take_response(contact, outcome);
        }
    }

    /// Fails if `range` may be blocked only by witnesses that are still running. They may also know of
    /// later writes. Each silent address in `missing` may be a witness that a holder cannot name.
    async fn exclude_missing_witnesses(
        &self,
        range: &RangeState,
        reports: &Reports,
        missing: &MissingPeers,
    ) -> Result<(), RequestError> {
        let reports = || reports.0.iter().flatten();
        let confirmed_roles = reports().map(|report| match report.missing_witnesses {
            Some(_) => Role::StandIn,
            None => report.role,
        });
        if !QuorumRule::DEFAULT.is_met(confirmed_roles) {
            return Ok(());
        }
        let mut witnesses = MissingPeers::default();
        for contacts in reports().filter_map(|report| report.missing_witnesses.as_ref()) {
            contacts.iter().for_each(|contact| witnesses.insert_unanswered(*contact));
            // These alone would not block the holder, so it also awaits unnamed witnesses.
            if contacts.len() <= MAX_MISSING_WITNESS_COUNT {
                witnesses.insert_silent_addresses(missing.get_silent_addresses());
            }
        }
        self.remove_stopped_peers(&mut witnesses).await;
        match witnesses.count_peers() {
            0 => Ok(()),
            _ => Err(witnesses.create_error(format!("range {:?}", range.rectangle))),
        }
    }

    /// Fails if `lacking_count` further peers may have stranded entries of `range`. Its surviving holders
    /// and its `missing` ones are counted already.
    async fn exclude_stranded_holders(
        &self,
        range: &RangeState,
        stranded: &StrandedHolders,
        missing: &MissingPeers,
        lacking_count: usize,
    ) -> Result<(), RequestError> {
        let mut unanswered = stranded.unanswered.clone();
        for (index, slot) in range.descriptor.slots.iter().enumerate() {
            if missing.contains_peer(slot.contact.id)
                || range.surviving_holders.iter().any(|holder| holder.slot_index == index)
            {
                unanswered.remove_peer(slot.contact.id);
            }
        }
        if unanswered.count_peers() >= lacking_count {
            self.remove_stopped_peers(&mut unanswered).await;
        }
        match unanswered.count_peers() < lacking_count {
            true => Ok(()),
            false => Err(unanswered.create_error(format!("range {:?}", range.rectangle))),
        }
    }

    /// Calls [`Evidence::confirm_range`] for each of `listed`. Returns `None` if any has a newer descriptor.
    pub(super) async fn confirm_ranges(
        &self,
        listed: &[RangeState],
        stranded: &StrandedHolders,
        needs_every_holder: bool,
    ) -> Result<Option<Vec<RangeState>>, RequestError> {
        let confirm_range = |range| self.confirm_range(range, stranded, needs_every_holder);
        let checks: Vec<_> = listed.iter().map(confirm_range).collect();
        let states: Vec<_> =
            stream::iter(checks).buffered(CONCURRENT_SURVEY_COUNT).try_collect().await?;
        Ok(states.into_iter().collect())
    }

    /// Searches for the stranded holders of `listed` alone, and confirms each of its parts.
    pub(super) async fn confirm_single_range(
        &self,
        listed: &RangeState,
    ) -> Result<Option<Vec<RangeState>>, RequestError> {
        let ranges = std::slice::from_ref(listed);
        let stranded = StrandedHolders::find(self, ranges).await;
        self.confirm_ranges(&stranded.split_range(listed), &stranded, false).await
    }

    /// Returns, for each new holder that is not synced, the predecessor from which it may still obtain
    /// its entries and so its vote. Adds those peers to `missing`.
    async fn find_predecessors(
        &self,
        descriptor: &Arc<Descriptor>,
        reports: &Reports,
        missing: &mut MissingPeers,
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

    /// Returns the part of `gap` around `anchor` for which no running peer has a descriptor, or
    /// `None` if `anchor` has one. Fails if the peers that did not answer could hide one.
    pub(super) async fn confirm_gap(
        &self,
        gap: Rectangle,
        anchor: &Rectangle,
    ) -> Result<Option<Rectangle>, RequestError> {
        let search = self.ring.confirm_gap(gap, anchor, 0, &self.address_cache, self.timeout);
        let Some((gap, unanswered, addresses)) = search.await else { return Ok(None) };
        let mut missing = MissingPeers::default();
        missing.insert_silent_addresses(&addresses);
        unanswered.into_iter().for_each(|contact| missing.insert_unanswered(contact));
        self.remove_stopped_peers(&mut missing).await;
        match missing.count_peers() {
            ..PUBLICATION_COUNT => Ok(Some(gap)),
            _ => Err(missing.create_error(format!("interval {gap:?}"))),
        }
    }
}
