//! Moves slots from slow disks to fast ones.
//!
//! Only clients' writes wait for such a disk, so the range must be written. And the new holder's disk
//! must be much faster at the same time: an idle peer does not know that its own is slow, and disks that
//! share a cause become slow and fast together, but their peers notice that at different times.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dorado_core::{
    Contact, Descriptor, RangeId, SlotSet,
    placement::{
        Candidate, MAX_ZONE_SLOTS, REPLACEMENT_CANDIDATE_COUNT, count_zone_members,
        estimate_slot_bytes, take_best_candidate,
    },
    rebalancing::{MAX_SYNC_LATENCY, SYNC_SAMPLE_COUNT, is_disk_faster},
    reconfiguration::Successor,
    spares::SpareChange,
    survey::Reports,
};
use futures::future::join_all;

use super::{Maintenance, task::RangeTask};
use crate::rpc::{RpcError, messages::MeasureSync};

impl Maintenance {
    /// Records that a client's fragments have arrived for `range`.
    pub fn record_store(self: &Arc<Self>, range: &RangeId) {
        let Ok(task) = self.get_task(range) else { return };
        if self.holder.is_disk_slow() && !self.is_range_written(&task) {
            // The leader surveys a range without writes rarely.
            self.request_leader_check(&task, None);
        }
        task.state.lock().last_store_time = Some(self.runtime.now());
    }

    pub(super) fn is_range_written(&self, task: &RangeTask) -> bool {
        let last_store_time = task.state.lock().last_store_time;
        last_store_time
            .is_some_and(|time| self.runtime.now() < time + self.timing.recent_write_period)
    }

    /// Gives up to `max_count` of `slots` to peers whose disks are much faster now. Returns true if it
    /// has found any.
    pub(super) async fn replace_slow_holders(
        self: &Arc<Self>,
        current: &Descriptor,
        slots: SlotSet,
        max_count: usize,
        reports: &Reports,
        successor: &mut Successor,
    ) -> bool {
        let slot_bytes = estimate_slot_bytes(&reports.find_largest_summary().unwrap_or_default());
        let slot_indexes = self.runtime.sample_items(slots.into_iter().collect(), max_count);
        let slots = SlotSet::from_predicate(|index| slot_indexes.contains(&index));
        let mut candidates = self.find_fast_candidates(current, slots, reports, slot_bytes).await;
        if candidates.is_empty() {
            return false;
        }
        let holders = slot_indexes.iter().map(|index| current.slots[*index].contact);
        let contacts = holders.chain(candidates.iter().map(|(contact, _)| *contact));
        let sample_disk = async |contact| (contact, self.sample_sync_latency(contact).await);
        let latencies = BTreeMap::from_iter(join_all(contacts.map(sample_disk)).await);
        let (mut loads, mut has_replaced) = (reports.list_loads(), false);
        for index in slot_indexes {
            let (outgoing, mut staying_loads) = (current.slots[index].contact, loads.clone());
            let outgoing_count =
                count_zone_members(&staying_loads.remove(index).zone, &staying_loads);
            let mut eligible = candidates.clone();
            // A slow holder still stores its fragments, so it does not justify exceeding the zone limit.
            eligible.retain(|(contact, load)| {
                is_disk_faster(&latencies[contact], &latencies[&outgoing])
                    && count_zone_members(&load.zone, &staying_loads)
                        <= outgoing_count.max(MAX_ZONE_SLOTS - 1)
            });
            // The slot's spare has its fragments, and the spare of another slot would lose its copy.
            let rank_peer = |(contact, _): &Candidate| {
                current.find_spare(contact.id).map_or(1, |other| if other == index { 0 } else { 2 })
            };
            let best_rank = eligible.iter().map(rank_peer).min();
            eligible.retain(|candidate| Some(rank_peer(candidate)) == best_rank);
            if let Some((contact, load)) =
                take_best_candidate(&mut eligible, &staying_loads, slot_bytes)
                && successor.can_replace(index)
            {
                successor.replace_holder(index, contact, load.incarnation);
                // Bulk writes wait for the spares.
                successor.change_spares(SpareChange::Remove(outgoing.id));
                candidates.retain(|(other, _)| other.id != contact.id);
                (loads[index], has_replaced) = (load, true);
            }
        }
        has_replaced
    }

    /// Returns peers with space for one of `slots` that report no slow disk. They come from the range's
    /// spares and window, or else from the whole routing table.
    async fn find_fast_candidates(
        self: &Arc<Self>,
        current: &Descriptor,
        slots: SlotSet,
        reports: &Reports,
        slot_bytes: u64,
    ) -> Vec<Candidate> {
        let loads = self.list_staying_loads(current, reports, slots);
        let mut near =
            self.choose_contacts(current, &loads, slots.len(), REPLACEMENT_CANDIDATE_COUNT);
        near.extend(
            slots
                .into_iter()
                .flat_map(|index| current.list_spares(index))
                .map(|spare| spare.contact),
        );
        for mut contacts in [near, self.ring.sample_peers(2 * REPLACEMENT_CANDIDATE_COUNT)] {
            contacts.retain(|contact| self.is_outsider(current, contact));
            contacts.sort_unstable();
            contacts.dedup_by_key(|contact| contact.id);
            let mut candidates = self.ring.probe_for_range(contacts, Some(current)).await;
            candidates.retain(|(_, load)| !load.has_slow_disk && load.has_capacity(slot_bytes));
            if !candidates.is_empty() {
                return candidates;
            }
        }
        Vec::new()
    }

    /// Returns true if the syncs of `contact` are slow now, which it does not know while it is idle.
    pub(super) async fn has_slow_disk(self: &Arc<Self>, contact: Contact) -> bool {
        self.measure_sync_latency(contact).await.is_ok_and(|latency| latency > MAX_SYNC_LATENCY)
    }

    /// Returns the latencies of overlapping measurements, or none if a call fails.
    async fn sample_sync_latency(self: &Arc<Self>, contact: Contact) -> Vec<Duration> {
        let take_sample = async |index: u32| {
            self.runtime.sleep(MAX_SYNC_LATENCY / 2 * index).await;
            self.measure_sync_latency(contact).await
        };
        let samples = join_all((0..SYNC_SAMPLE_COUNT).map(take_sample)).await;
        samples.into_iter().collect::<Result<_, _>>().unwrap_or_default()
    }

    /// A measurement that takes longer than the failure timeout counts as that.
    async fn measure_sync_latency(
        self: &Arc<Self>,
        contact: Contact,
    ) -> Result<Duration, RpcError> {
        let timeout = self.timing.failure_timeout.max(2 * MAX_SYNC_LATENCY);
        let call = self.ring.send_control(contact, MeasureSync);
        let call = self.runtime.run_with_timeout(self.ring.rpc.extend_for_lag(timeout), call);
        call.await.unwrap_or(Ok(timeout))
    }
}
