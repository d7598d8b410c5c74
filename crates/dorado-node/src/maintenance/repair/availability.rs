//! Asks which fragments exist, so that repair does not fetch a value that it cannot decode.

use std::sync::Arc;

use dorado_core::{
    Contact, Descriptor, Entry, Key, SlotSet, quorum::DATA_FRAGMENT_COUNT, repair_plan::ValuePart,
};
use dorado_net::TrafficClass;
use futures::future::join_all;

use super::RepairJob;
use crate::{
    maintenance::{Maintenance, task::RangeTask},
    rpc::{Encoded, Operation, messages::ListFragments},
};

/// The fragments that some peers have of a batch of rows.
pub(super) struct Availability {
    /// For each row, the indexes of the intact fragments.
    pub fragment_indexes: Vec<SlotSet>,
    /// True if every peer answered.
    is_complete: bool,
}

impl Maintenance {
    /// Counts a fragment only if `descriptor` names its peer for that slot, because repair fetches
    /// from no other peer.
    pub(super) async fn query_availability(
        self: &Arc<Self>,
        descriptor: &Descriptor,
        rows: &[(Key, Entry)],
        contacts: &[Contact],
        class: TrafficClass,
    ) -> Availability {
        let writes = rows.iter().map(|(key, entry)| (key.clone(), entry.version.write_id));
        let request = Encoded::for_peer(ListFragments(writes.collect(), Default::default()));
        let query_peer = async |contact: &Contact| {
            let operation = Operation::for_maintenance(&self.ring.rpc, class);
            let call =
                self.ring.call_peer(*contact, &request, class, Some(operation.progress.clone()));
            operation.run(call).await.ok()?.ok()
        };
        let answers = join_all(contacts.iter().map(query_peer)).await;
        let mut fragment_indexes = vec![SlotSet::EMPTY; rows.len()];
        for (contact, answer) in contacts.iter().zip(&answers) {
            let named_slots = SlotSet::from_predicate(|index| {
                let earlier = descriptor.list_fragment_sources();
                let mut earlier = earlier.filter(|holder| usize::from(holder.slot_index) == index);
                descriptor.slots[index].contact.id == contact.id
                    || earlier.any(|holder| holder.contact.id == contact.id)
            });
            for (all_indexes, indexes) in fragment_indexes.iter_mut().zip(answer.iter().flatten()) {
                *all_indexes = *all_indexes | (*indexes & named_slots);
            }
        }
        Availability { fragment_indexes, is_complete: answers.iter().all(Option::is_some) }
    }

    /// Returns true if this holder has space for a fragment that it lacks.
    pub(in crate::maintenance) fn can_store_lacking_fragment(
        &self,
        task: &RangeTask,
        slot_index: usize,
    ) -> bool {
        let job = RepairJob::for_all_rows(task, slot_index);
        self.select_storable_batches(&job, ValuePart::ALL).next().is_some()
    }

    /// Returns true if this holder cannot store, or cannot obtain from `sources`, any fragment that it
    /// lacks. A source that does not answer may have any fragment.
    pub(in crate::maintenance) async fn is_repair_blocked(
        self: &Arc<Self>,
        task: &RangeTask,
        slot_index: usize,
        sources: &[Contact],
    ) -> bool {
        let job = RepairJob::for_all_rows(task, slot_index);
        let is_obtainable = |indexes: &SlotSet| {
            indexes.contains(slot_index) || indexes.len() >= DATA_FRAGMENT_COUNT
        };
        let _permit = self.repair_queues.listing_permits.acquire().await;
        for rows in self.select_storable_batches(&job, ValuePart::ALL) {
            let Ok(rows) = rows else { return false };
            let availability = self
                .query_availability(&task.route.descriptor, &rows, sources, self.classify_repair(1))
                .await;
            if !availability.is_complete || availability.fragment_indexes.iter().any(is_obtainable)
            {
                return false;
            }
        }
        true
    }
}
