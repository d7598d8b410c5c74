//! Copies or rebuilds one batch of fragments.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use dorado_core::{
    Entry, Key, SlotSet, WriteId,
    erasure::{Decoder, encode_value, is_clay_coded},
    packing::Rows,
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
    repair_policy::get_share_repair_risk,
    row::find_fragment,
};
use dorado_net::TrafficClass;
use futures::future::{join, join_all, try_join_all};

use super::{
    repair::{Deficit, RepairJob},
    task::RangeTask,
};
use crate::{
    RepairOrder,
    client::{FragmentSet, Source},
    peer::Peer,
    rpc::{
        Encoded, Operation,
        messages::{FetchShares, ListLooseFragments, OfferFragments, PutFragments, Refusal},
    },
};

/// Loose fragments that are fetched together.
const MAX_LOOSE_BATCH_COUNT: usize = 1024;

type FragmentRows = Vec<(Key, (WriteId, Bytes))>;

/// Returns the fragments of `slot_index` that `sets` have.
fn collect_fragments(sets: &[FragmentSet], slot_index: usize) -> FragmentRows {
    let take_fragment = |set: &FragmentSet| {
        Some((set.key.clone(), (set.write_id, set.fragments[slot_index].clone()?)))
    };
    sets.iter().filter_map(take_fragment).collect()
}

/// Replaces the fragments of `set` by those of `slots`, encoded from `value`. They are copied, so
/// that they do not keep the other fragments' buffer alive.
fn encode_slots(set: &mut FragmentSet, value: &[u8], slots: SlotSet) {
    let fragments = encode_value(value);
    set.fragments = std::array::from_fn(|index| {
        slots.contains(index).then(|| Bytes::copy_from_slice(&fragments[index]))
    });
}

impl Peer {
    /// Returns the earlier holders of the job's slot that seem alive.
    pub(super) fn list_copy_sources(&self, job: &RepairJob) -> Vec<Source> {
        let mut sources = self.list_sources(&job.task.route.descriptor, SlotSet::EMPTY);
        sources.retain(|(contact, index)| {
            *index == job.slot_index
                && contact.id != self.get_id()
                && !self.is_suspected(contact.id)
        });
        sources
    }

    pub(super) async fn copy_rows(
        self: &Arc<Self>,
        job: &RepairJob<'_>,
        rows: Vec<(Key, Entry)>,
        sources: &[Source],
        class: TrafficClass,
    ) -> Result<(), Refusal> {
        let mut sets: Vec<_> =
            rows.into_iter().map(|(key, entry)| FragmentSet::for_entry(key, &entry)).collect();
        let count_lacking =
            |set: &FragmentSet| usize::from(set.fragments[job.slot_index].is_none());
        self.fetch_fragments(
            &mut sets,
            sources,
            count_lacking,
            &Operation::for_maintenance(self, class),
        )
        .await;
        self.store_repaired(job.task, collect_fragments(&sets, job.slot_index)).await
    }

    /// Rebuilds `rows` for this slot and for every other that lacks them, from shares or from one read
    /// of 10. A decoded value's hash is checked before it is encoded again. With `only_shared`, rows that no other
    /// holder lacks are left for later.
    pub(super) async fn rebuild_rows(
        self: &Arc<Self>,
        job: &RepairJob<'_>,
        rows: Vec<(Key, Entry)>,
        deficit: Deficit,
        only_shared: bool,
    ) -> Result<(), Refusal> {
        let own_slot = SlotSet::from_predicate(|index| index == job.slot_index);
        let receivers = self.find_lacking_slots(job.task, &rows, deficit.lacking).await;
        let rows =
            rows.into_iter().zip(receivers).filter(|(_, slots)| !(only_shared && slots.is_empty()));
        let silent = deficit.silent | self.get_suspected_slots(&job.task.route.descriptor);
        // Reading a value that has too few fragments would only take bandwidth from other repairs.
        let has_earlier_source = job
            .task
            .route
            .descriptor
            .earlier_holders
            .iter()
            .any(|holder| !self.is_suspected(holder.contact.id));
        let rows = rows.filter(|(_, receivers)| {
            has_earlier_source
                || SLOT_COUNT - (silent | *receivers | own_slot).len() >= DATA_FRAGMENT_COUNT
        });
        let has_all_helpers = |(_, entry): &(Key, Entry), receivers: &SlotSet| {
            self.config.repair_order == RepairOrder::Risk
                && (silent | *receivers).is_empty()
                && is_clay_coded(entry.get_fragment_length())
        };
        let (single_losses, others): (Vec<_>, Vec<_>) =
            rows.partition(|(row, receivers)| has_all_helpers(row, receivers));
        let unrepaired = self
            .rebuild_from_shares(job, single_losses.into_iter().map(|(row, _)| row).collect())
            .await?;
        let rows =
            others.into_iter().chain(unrepaired.into_iter().map(|row| (row, SlotSet::EMPTY)));
        let (rows, receivers): (Vec<_>, Vec<_>) = rows.unzip();
        let Some(other_count) = receivers.iter().map(|slots| slots.len()).max() else {
            return Ok(());
        };
        let operation =
            Operation::for_maintenance(self, self.classify_repair(silent.len() + other_count + 1));
        let (entries, mut sets): (Vec<_>, Vec<_>) = rows
            .into_iter()
            .map(|(key, entry)| (entry, FragmentSet::for_entry(key, &entry)))
            .unzip();
        let all_receivers = receivers.iter().fold(SlotSet::EMPTY, |all, slots| all | *slots);
        let unlikely = silent | all_receivers | own_slot;
        let sources = self.list_repair_sources(job.task, unlikely, deficit.queued_bytes);
        let values = self.recover_values(&entries, &mut sets, &sources, &operation).await;
        for ((set, value), receivers) in sets.iter_mut().zip(values).zip(receivers) {
            // Without the value, a source may still have had one of the lacking fragments itself.
            value.inspect(|value| encode_slots(set, value, receivers | own_slot));
        }
        let deliver_fragments = |index: usize| {
            let request = PutFragments(Rows(collect_fragments(&sets, index)));
            self.call_slot(job.task, index, request, operation.class)
        };
        let deliveries = join_all(all_receivers.into_iter().map(deliver_fragments));
        join(self.store_repaired(job.task, collect_fragments(&sets, job.slot_index)), deliveries)
            .await
            .0
    }

    /// Rebuilds large values' fragments from a quarter of each of the 13 others. Returns the rows
    /// for which a share was missing or wrong.
    async fn rebuild_from_shares(
        self: &Arc<Self>,
        job: &RepairJob<'_>,
        mut rows: Vec<(Key, Entry)>,
    ) -> Result<Vec<(Key, Entry)>, Refusal> {
        if rows.is_empty() {
            return Ok(rows);
        }
        let risk = get_share_repair_risk(self.liveness.lock().returns.is_storm(self.runtime.now()));
        let operation = Operation::for_maintenance(self, TrafficClass::Repair(risk));
        let writes: Rows<_> =
            rows.iter().map(|(key, entry)| (key.clone(), entry.version.write_id)).collect();
        let fetch_shares = async |index: usize| {
            if index == job.slot_index {
                return Ok(Vec::new());
            }
            let request = FetchShares {
                writes: writes.clone(),
                helper_index: index as u8,
                lost_index: job.slot_index as u8,
            };
            let contact = job.task.route.descriptor.slots[index].contact;
            self.call_peer(
                contact,
                &Encoded::for_peer(request),
                operation.class,
                Some(operation.progress.clone()),
            )
            .await
        };
        let Ok(Ok(shares)) = operation.run(try_join_all((0..SLOT_COUNT).map(fetch_shares))).await
        else {
            return Ok(rows);
        };
        let (mut decoder, mut repaired, mut row_index) = (Decoder::default(), Vec::new(), 0);
        rows.retain(|(key, entry)| {
            let shares = std::array::from_fn(|index| {
                shares[index].get(row_index).map_or(&[][..], |share| share)
            });
            row_index += 1;
            let fragment =
                decoder.rebuild_fragment(job.slot_index, &shares, entry.get_fragment_length());
            fragment
                .map(|data| repaired.push((key.clone(), (entry.version.write_id, data.into()))))
                .is_none()
        });
        self.store_repaired(job.task, repaired).await?;
        Ok(rows)
    }

    /// Returns, for each of `rows`, those of `slots` whose holders lack its fragment.
    async fn find_lacking_slots(
        self: &Arc<Self>,
        task: &RangeTask,
        rows: &[(Key, Entry)],
        slots: SlotSet,
    ) -> Vec<SlotSet> {
        let offer_rows = async |index: usize| {
            let fragments =
                rows.iter().map(|(key, entry)| (key.clone(), entry.version.write_id)).collect();
            let offer = self.call_slot(
                task,
                index,
                OfferFragments { fragments, is_handoff: false },
                TrafficClass::Foreground,
            );
            (
                index,
                self.runtime.run_with_timeout(self.config.failure_timeout, offer).await.flatten(),
            )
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

    /// Lists the sources with the fewest `queued_bytes` first, and `unlikely` last. Ties are in random
    /// order, so that repair uses every uplink.
    fn list_repair_sources(
        &self,
        task: &RangeTask,
        unlikely: SlotSet,
        queued_bytes: [u64; SLOT_COUNT],
    ) -> Vec<Source> {
        let descriptor = &task.route.descriptor;
        let mut sources = self.list_sources(descriptor, SlotSet::EMPTY);
        let earlier = sources.split_off(SLOT_COUNT);
        let mut sources = self.runtime.sample_items(sources, SLOT_COUNT);
        let unlikely = unlikely | self.get_suspected_slots(descriptor);
        sources.sort_by_key(|&(_, index)| (unlikely.contains(index), queued_bytes[index]));
        sources.extend(earlier);
        sources
    }

    /// Obtains this slot's fragment of the writes that other holders have without an entry.
    pub(super) async fn repair_loose(
        self: &Arc<Self>,
        task: &RangeTask,
        slot_index: usize,
    ) -> Result<(), Refusal> {
        let mut remainder = Some(task.range.rectangle.interval.clone());
        while let Some(interval) = remainder {
            let lists =
                self.poll_holders(&task.route.descriptor, ListLooseFragments(interval)).await;
            let remainders = lists.iter().flatten().filter_map(|list| list.remainder.as_ref());
            remainder = remainders.min_by_key(|remainder| &remainder.start).cloned();
            let mut lengths = BTreeMap::new();
            for (key, (write_id, length)) in
                lists.into_iter().flatten().flat_map(|list| list.fragments.0)
            {
                if remainder.as_ref().is_none_or(|remainder| key < remainder.start) {
                    lengths.insert((key, write_id), length as usize);
                }
            }
            let mut sets = Vec::new();
            for ((key, write_id), length) in lengths {
                let position = self.holder.store.read_row(&key, |row| {
                    find_fragment(row.fragments, write_id, slot_index as u8)
                })?;
                sets.extend(
                    position.flatten().is_none().then(|| FragmentSet::new(key, write_id, length)),
                );
            }
            for sets in sets.chunks_mut(MAX_LOOSE_BATCH_COUNT) {
                self.rebuild_loose(task, slot_index, sets).await?;
            }
        }
        Ok(())
    }

    /// Without an entry there is no value hash, so only the sources' checksums protect these.
    async fn rebuild_loose(
        self: &Arc<Self>,
        task: &RangeTask,
        slot_index: usize,
        sets: &mut [FragmentSet],
    ) -> Result<(), Refusal> {
        let operation = Operation::for_maintenance(self, self.classify_repair(1));
        let _permit = self.tasks.repair_queues.get_queue(operation.class).acquire().await;
        let own_slot = SlotSet::from_predicate(|index| index == slot_index);
        let count_lacking =
            |set: &FragmentSet| DATA_FRAGMENT_COUNT.saturating_sub(set.count_fragments());
        self.fetch_fragments(
            sets,
            &self.list_repair_sources(task, own_slot, Default::default()),
            count_lacking,
            &operation,
        )
        .await;
        let mut decoder = Decoder::default();
        for set in sets.iter_mut() {
            let mut padded_value = Vec::new();
            if decoder.decode_padded(set.length, &set.get_slices(), &mut padded_value) {
                encode_slots(set, &padded_value, own_slot);
            }
        }
        self.store_repaired(task, collect_fragments(sets, slot_index)).await
    }

    async fn store_repaired(
        &self,
        task: &RangeTask,
        repaired: FragmentRows,
    ) -> Result<(), Refusal> {
        self.holder
            .wait_until_durable(self.handle_put(&task.range, PutFragments(Rows(repaired))))
            .await
    }
}
