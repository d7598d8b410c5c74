//! Rebuilds one batch of values, for this slot and for the others that lack them too.

use std::sync::Arc;

use bytes::Bytes;
use dorado_core::{
    Entry, Key, SlotSet,
    erasure::{encode_value, is_clay_coded},
    quorum::SLOT_COUNT,
    repair_plan::{Deficit, is_decodable},
};
use dorado_net::TrafficClass;
use futures::future::{join, join_all};

use super::{RepairJob, collect_fragments, count_storable};
use crate::{
    RepairOrder,
    maintenance::{Maintenance, task::RangeTask},
    quorum::{FragmentSet, list_sources, rank_slots, recover_values},
    rpc::{
        Operation,
        messages::{OfferFragments, PutFragments, Refusal},
    },
};

/// A row, and the other slots that lack its fragment.
type JointRow = ((Key, Entry), SlotSet);

/// Replaces the fragments of `set` by those of `slots`, encoded from `value`. They are copied, so
/// that they do not keep the other fragments' buffer alive.
pub(super) fn encode_slots(set: &mut FragmentSet, value: &[u8], slots: SlotSet) {
    let fragments = encode_value(value);
    set.fragments = std::array::from_fn(|index| {
        slots.contains(index).then(|| Bytes::copy_from_slice(&fragments[index]))
    });
}

impl Maintenance {
    /// Rebuilds `rows` from shares, or else from one read of 10. With `is_joint`, rows that no
    /// other holder lacks are left for later.
    pub(super) async fn rebuild_rows(
        self: &Arc<Self>,
        job: &RepairJob<'_>,
        rows: Vec<(Key, Entry)>,
        deficit: Deficit,
        is_joint: bool,
    ) -> Result<(), Refusal> {
        let descriptor = &job.task.route.descriptor;
        let receivers = self.find_lacking_slots(job.task, &rows, deficit.lacking).await;
        let silent = deficit.silent | self.ring.get_suspected_slots(descriptor);
        let mut rows: Vec<JointRow> = rows.into_iter().zip(receivers).collect();
        rows.retain(|(_, receivers)| !(is_joint && receivers.is_empty()));
        let mut single_losses = Vec::new();
        let mut others = Vec::new();
        for ((key, entry), receivers) in self.select_decodable_rows(job, rows, silent).await {
            let has_shares = self.config.repair_order == RepairOrder::Risk
                && (silent | receivers).is_empty()
                && is_clay_coded(entry.get_fragment_length());
            match has_shares {
                true => single_losses.push((key, entry)),
                false => others.push(((key, entry), receivers)),
            }
        }
        let unrepaired = self.rebuild_from_shares(job, single_losses).await?;
        others.extend(unrepaired.into_iter().map(|row| (row, SlotSet::EMPTY)));
        others.sort_by(|(first, _), (second, _)| first.0.cmp(&second.0));
        self.rebuild_from_values(job, others, Deficit { silent, ..deficit }).await
    }

    /// Returns the `rows` of which the present and earlier holders have 10 fragments.
    async fn select_decodable_rows(
        self: &Arc<Self>,
        job: &RepairJob<'_>,
        rows: Vec<JointRow>,
        silent: SlotSet,
    ) -> Vec<JointRow> {
        let unavailable = silent | job.get_own_slot();
        let (mut decodable_rows, other_rows): (Vec<_>, Vec<_>) = rows
            .into_iter()
            .partition(|(_, receivers)| is_decodable(unavailable | *receivers, SlotSet::EMPTY));
        if other_rows.is_empty() {
            return decodable_rows;
        }
        let earlier_holders = job.task.route.descriptor.list_fragment_sources();
        let mut contacts: Vec<_> = earlier_holders.map(|holder| holder.contact).collect();
        contacts.retain(|contact| !self.ring.is_suspected(contact.id));
        let entries: Vec<_> = other_rows.iter().map(|(row, _)| row.clone()).collect();
        let class = self.classify_repair(SLOT_COUNT);
        let availability =
            self.query_availability(&job.task.route.descriptor, &entries, &contacts, class).await;
        for (row, earlier_indexes) in other_rows.into_iter().zip(availability.fragment_indexes) {
            if is_decodable(unavailable | row.1, earlier_indexes) {
                decodable_rows.push(row);
            }
        }
        decodable_rows
    }

    /// Reads 10 fragments of each value, checks its hash, and encodes it for each slot that lacks it.
    async fn rebuild_from_values(
        self: &Arc<Self>,
        job: &RepairJob<'_>,
        rows: Vec<JointRow>,
        Deficit { silent, queued_bytes, repairable_bytes, .. }: Deficit,
    ) -> Result<(), Refusal> {
        let (rows, receivers): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        let Some(other_count) = receivers.iter().map(|slots| slots.len()).max() else {
            return Ok(());
        };
        let operation = Operation::for_maintenance(
            &self.ring.rpc,
            self.classify_repair(silent.len() + other_count + 1),
        );
        let (entries, mut sets): (Vec<_>, Vec<_>) = rows
            .into_iter()
            .map(|(key, entry)| (entry, FragmentSet::for_entry(key, &entry)))
            .unzip();
        let all_receivers = receivers.iter().fold(SlotSet::EMPTY, |all, slots| all | *slots);
        let unlikely = silent | all_receivers | job.get_own_slot();
        let ranked_slots = self.rank_repair_slots(job.task, unlikely, queued_bytes);
        let sources = list_sources(&job.task.route.descriptor, ranked_slots.clone(), Vec::new());
        self.fetch_block(
            job.task,
            &mut sets,
            ranked_slots,
            SLOT_COUNT - unlikely.len(),
            &operation,
        )
        .await;
        let values = recover_values(&self.ring, &entries, &mut sets, &sources, &operation).await;
        for ((set, value), receivers) in sets.iter_mut().zip(values).zip(receivers) {
            // Without the value, a source may still have had one of the lacking fragments itself.
            value.inspect(|value| encode_slots(set, value, receivers | job.get_own_slot()));
        }
        let deliver_fragments = |index: usize| {
            let mut rows = collect_fragments(&sets, index);
            let fragments = rows.0.iter().map(|(key, (_, data))| (key, data.len()));
            rows.0.truncate(count_storable(fragments, repairable_bytes[index]));
            self.call_slot(job.task, index, PutFragments(rows), operation.class)
        };
        let deliveries = join_all(all_receivers.into_iter().map(deliver_fragments));
        let storing = self.store_repaired(job.task, collect_fragments(&sets, job.slot_index));
        join(storing, deliveries).await.0
    }

    /// Returns, for each of `rows`, those of `slots` whose holders lack its fragment.
    async fn find_lacking_slots(
        self: &Arc<Self>,
        task: &RangeTask,
        rows: &[(Key, Entry)],
        slots: SlotSet,
    ) -> Vec<SlotSet> {
        let timeout =
            self.ring.extend_timeout(self.timing.failure_timeout, &task.route.descriptor, slots);
        let offer_rows = async |index: usize| {
            let fragments =
                rows.iter().map(|(key, entry)| (key.clone(), entry.version.write_id)).collect();
            let offer = self.call_slot(
                task,
                index,
                OfferFragments { fragments, is_handoff: false },
                TrafficClass::Foreground,
            );
            (index, self.runtime.run_with_timeout(timeout, offer).await.flatten())
        };
        let mut lacking_slots = vec![SlotSet::EMPTY; rows.len()];
        for (index, row_indexes) in join_all(slots.into_iter().map(offer_rows)).await {
            for row_index in row_indexes.into_iter().flatten() {
                lacking_slots
                    .get_mut(row_index as usize)
                    .into_iter()
                    .for_each(|slots| slots.insert(index));
            }
        }
        lacking_slots
    }

    /// Ranks the slots with the fewest `queued_bytes` first, and `unlikely` last. Ties are in random
    /// order, so that repair uses every uplink.
    pub(super) fn rank_repair_slots(
        &self,
        task: &RangeTask,
        unlikely: SlotSet,
        queued_bytes: [u64; SLOT_COUNT],
    ) -> Vec<usize> {
        let descriptor = &task.route.descriptor;
        let unlikely = unlikely | self.ring.get_suspected_slots(descriptor);
        let get_cost = |index: usize| (queued_bytes[index], self.runtime.generate_u64());
        rank_slots(&self.ring, descriptor, unlikely, get_cost)
    }
}
