//! Gives a new holder its fragment of the unreferenced writes: those that other holders have without an entry.
//!
//! A holder that Sync did not hear may have the entry, and a reader may then choose that write. But
//! after an overload nearly all of them are refused writes, and rebuilding those would cost 10 times
//! their size. So the writes that meet the conditions of garbage collection are left out.

use std::{collections::BTreeMap, sync::Arc};

use dorado_core::{
    Key, KeyInterval, SlotSet, WriteId, erasure::Decoder, planner::MIN_BLOCKED_UNREFERENCED_COUNT,
    quorum::DATA_FRAGMENT_COUNT,
};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::{collect_fragments, count_storable, rebuild::encode_slots};
use crate::{
    maintenance::{Maintenance, calls::split_into_batches, task::RangeTask},
    quorum::{FragmentSet, Registers, fetch_fragments, list_sources},
    rpc::{
        Operation,
        messages::{ListUnreferencedFragments, Refusal},
    },
};

/// Limits of the fragments that are fetched together from each source.
const MAX_BATCH_COUNT: usize = 1024;
const MAX_BATCH_BYTES: usize = 64 << 10;

/// In key order, the fragment length of each unreferenced write.
type UnreferencedRows = Vec<(Key, BTreeMap<WriteId, u32>)>;

impl Maintenance {
    pub(in crate::maintenance) async fn repair_unreferenced_writes(
        self: &Arc<Self>,
        task: &RangeTask,
        slot_index: usize,
    ) -> Result<(), Refusal> {
        let mut remainder = Some(task.range.rectangle.interval.clone());
        let mut awaits_record = !task.route.descriptor.is_recorded_synced();
        while let Some(interval) = remainder {
            let permits = self.repair_queues.listing_permits.clone();
            let permit = Arc::new(permits.acquire_owned().await.expect("it is never closed"));
            let mut rows;
            (rows, remainder) =
                self.list_unreferenced_writes(task, interval, permit.clone()).await?;
            self.drop_stored_writes(&mut rows, slot_index)?;
            self.drop_abandoned_writes(task, &mut rows).await;
            drop(permit);
            let mut writes = Vec::new();
            for (key, lengths) in &rows {
                writes.extend(lengths.iter().map(|(id, length)| (key, *id, *length as usize)));
            }
            if writes.len() as u64 >= MIN_BLOCKED_UNREFERENCED_COUNT
                && std::mem::take(&mut awaits_record)
            {
                // The leader now records the synced holders. That epoch ends this task, and the next
                // can tell which writes are abandoned.
                self.request_leader_check(task, None);
                self.runtime.sleep(self.timing.failure_timeout).await;
            }
            for batch in
                split_into_batches(&writes, MAX_BATCH_COUNT, MAX_BATCH_BYTES, |write| write.2)
            {
                let sets = batch
                    .iter()
                    .map(|&(key, id, length)| FragmentSet::new(key.clone(), id, length));
                self.rebuild_unreferenced_writes(task, slot_index, sets.collect()).await?;
            }
        }
        Ok(())
    }

    /// Returns the holders' first unreferenced writes in `interval`, and the rest of `interval`.
    ///
    /// The calls keep `permit` until they end. A new epoch cancels the caller but not its requests, so
    /// a series of epochs would otherwise put any number of them in flight.
    async fn list_unreferenced_writes(
        self: &Arc<Self>,
        task: &RangeTask,
        interval: KeyInterval,
        permit: Arc<OwnedSemaphorePermit>,
    ) -> Result<(UnreferencedRows, Option<KeyInterval>), Refusal> {
        let maintenance = self.clone();
        let task = self.get_task(&task.range)?;
        let (sender, receiver) = oneshot::channel();
        self.runtime.spawn(async move {
            let class = maintenance.classify_repair(1);
            drop(
                sender.send(
                    maintenance
                        .call_live_slots(&task, ListUnreferencedFragments(interval), class)
                        .await,
                ),
            );
            drop(permit);
        });
        let lists = receiver.await.unwrap_or_default();
        let remainders = lists.iter().filter_map(|list| list.remainder.as_ref());
        let remainder = remainders.min_by_key(|remainder| &remainder.start).cloned();
        let mut rows = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (key, (write_id, length)) in lists.into_iter().flat_map(|list| list.fragments.0) {
            if remainder.as_ref().is_none_or(|remainder| key < remainder.start) {
                rows.entry(key).or_default().insert(write_id, length);
            }
        }
        Ok((rows.into_iter().collect(), remainder))
    }

    fn drop_stored_writes(
        &self,
        rows: &mut UnreferencedRows,
        slot_index: usize,
    ) -> Result<(), Refusal> {
        let keys: Vec<_> = rows.iter().map(|(key, _)| key.clone()).collect();
        self.regions.read_rows(keys.iter().map(|key| &**key), |index, row| {
            for info in row.fragments.iter().filter(|info| usize::from(info.index) == slot_index) {
                rows[index].1.remove(&info.write_id);
            }
        })?;
        rows.retain(|(_, lengths)| !lengths.is_empty());
        Ok(())
    }

    /// Drops the writes that no reader can choose. A writer that still commits one stores it first.
    async fn drop_abandoned_writes(
        self: &Arc<Self>,
        task: &RangeTask,
        rows: &mut UnreferencedRows,
    ) {
        if !task.route.descriptor.is_recorded_synced() {
            return;
        }
        for rows in rows.chunks_mut(MAX_BATCH_COUNT) {
            let inspections = self.inspect_keys(task, rows, self.classify_repair(1)).await;
            for ((_, lengths), inspection) in rows.iter_mut().zip(inspections) {
                if inspection.is_settled_by(&inspection) {
                    lengths.retain(|write_id, _| inspection.has_write(*write_id));
                }
            }
        }
    }

    /// Without an entry there is no value hash, so only the sources' checksums protect these.
    async fn rebuild_unreferenced_writes(
        self: &Arc<Self>,
        task: &RangeTask,
        slot_index: usize,
        mut sets: Vec<FragmentSet>,
    ) -> Result<(), Refusal> {
        let fragments = sets.iter().map(|set| (&set.key, set.length));
        if count_storable(fragments, self.get_repairable_bytes()) < sets.len() {
            return Err(Refusal::Full);
        }
        let operation = Operation::for_maintenance(&self.ring.rpc, self.classify_repair(1));
        let permit = self.repair_queues.get_queue(operation.class).acquire().await;
        let own_slot = SlotSet::from_predicate(|index| index == slot_index);
        let ranked_slots = self.rank_repair_slots(task, own_slot, Default::default());
        let sources = list_sources(&task.route.descriptor, ranked_slots, Vec::new());
        let count_lacking =
            |set: &FragmentSet| DATA_FRAGMENT_COUNT.saturating_sub(set.count_fragments());
        fetch_fragments(&self.ring, &mut sets, &sources, count_lacking, &operation).await;
        let mut decoder = Decoder::default();
        let mut undecodable_keys = Vec::new();
        for set in &mut sets {
            let mut padded_value = Vec::new();
            if decoder.decode_padded(set.length, &set.get_slices(), &mut padded_value) {
                encode_slots(set, &padded_value, own_slot);
            } else {
                undecodable_keys.push(set.key.clone());
            }
        }
        drop(permit);
        self.store_repaired(task, collect_fragments(&sets, slot_index)).await?;
        // A silent holder may have the entry of such a write, which must never be chosen.
        undecodable_keys.dedup();
        let registers = Registers { ring: &self.ring, route: &task.route, operation: &operation };
        match operation.run(registers.preempt_proposals(undecodable_keys)).await {
            Ok(Ok(())) => Ok(()),
            _ => Err(Refusal::NotSynced),
        }
    }
}
