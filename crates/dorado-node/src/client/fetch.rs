//! Fetches fragments from present and earlier holders, for reads and for repair.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use dorado_core::{
    Contact, Descriptor, Entry, Key, SlotSet, WriteId,
    erasure::{Decoder, FragmentSlices},
    packing::Rows,
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
    repair_policy::Risk,
};
use dorado_net::TrafficClass;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use super::interval_fetch::MIN_INTERVAL_WRITES;
use crate::{
    peer::Peer,
    rpc::{
        Encoded, Obstacle, Operation,
        messages::{FetchFragments, FetchedFragment},
    },
};

/// The fragments at hand for one write.
pub struct FragmentSet {
    pub key: Key,
    pub write_id: WriteId,
    /// The length of each fragment.
    pub length: usize,
    pub fragments: [Option<Bytes>; SLOT_COUNT],
}

impl FragmentSet {
    pub fn new(key: Key, write_id: WriteId, length: usize) -> FragmentSet {
        // The fragments of an empty value are known without asking.
        let fragments = std::array::from_fn(|_| (length == 0).then(Bytes::new));
        FragmentSet { key, write_id, length, fragments }
    }

    pub fn for_entry(key: Key, entry: &Entry) -> FragmentSet {
        FragmentSet::new(key, entry.version.write_id, entry.get_fragment_length())
    }

    /// Copies the `fragments` of `entry`.
    pub fn from_slices(key: &Key, entry: &Entry, fragments: &FragmentSlices) -> FragmentSet {
        let fragments = fragments.map(|fragment| fragment.map(Bytes::copy_from_slice));
        FragmentSet { fragments, ..FragmentSet::for_entry(key.clone(), entry) }
    }

    pub fn count_fragments(&self) -> usize {
        self.fragments.iter().flatten().count()
    }

    pub fn get_slices(&self) -> FragmentSlices<'_> {
        self.fragments.each_ref().map(Option::as_deref)
    }
}

/// A peer, and the index of the fragments that it probably has.
pub type Source = (Contact, usize);

impl Peer {
    /// Lists the present and earlier holders, most promising first. `tried_slots` have already
    /// sent what they have under their own index.
    pub fn list_sources(&self, descriptor: &Descriptor, tried_slots: SlotSet) -> Vec<Source> {
        let mut indexes = self.rank_sources(descriptor);
        indexes.sort_by_key(|&index| tried_slots.contains(index));
        let present = indexes.into_iter().map(|index| (descriptor.slots[index].contact, index));
        let earlier = descriptor.earlier_holders.iter().rev();
        present.chain(earlier.map(|holder| (holder.contact, holder.slot_index.into()))).collect()
    }

    /// Adds fragments to `sets` until `count_lacking` is 0 for each, or no source is left. It asks
    /// only as many sources at a time as fragments are lacking, and one more where it is urgent, so
    /// that the slowest source does not set the pace.
    pub async fn fetch_fragments(
        self: &Arc<Self>,
        sets: &mut [FragmentSet],
        sources: &[Source],
        count_lacking: impl Fn(&FragmentSet) -> usize,
        operation: &Operation,
    ) {
        operation.set_obstacle(Obstacle::Fragments);
        let mut waiting: VecDeque<_> = sources.iter().copied().collect();
        let mut calls = FuturesUnordered::new();
        let mut spare_count = usize::from(operation.class < TrafficClass::Repair(Risk::Low));
        while let Some(lacking_count @ 1..) = sets.iter().map(&count_lacking).max() {
            while calls.len() < lacking_count + spare_count
                && let Some((contact, index)) = waiting.pop_front()
            {
                let is_needed =
                    |set: &FragmentSet| count_lacking(set) > 0 && set.fragments[index].is_none();
                let set_indexes: Vec<_> =
                    (0..sets.len()).filter(|&i| is_needed(&sets[i])).collect();
                if !set_indexes.is_empty() {
                    let rows = set_indexes.iter().map(|&i| (sets[i].key.clone(), sets[i].write_id));
                    let byte_count = set_indexes.iter().map(|&i| sets[i].length).sum();
                    let call = self.fetch_from_source(
                        (contact, index),
                        rows.collect(),
                        byte_count,
                        operation,
                    );
                    calls.push(call.map(|fetched| (set_indexes, fetched)));
                }
            }
            // A request by interval is small, so a silent source is soon backed up by the others.
            let is_hedged = is_fetched_by_interval(sets.len(), operation) && !waiting.is_empty();
            let idle_timeout = operation.timeout / if is_hedged { 16 } else { 4 };
            match operation.run_until_idle(idle_timeout, calls.next()).await {
                Some(Some((set_indexes, fetched))) => insert_fragments(sets, &set_indexes, fetched),
                Some(None) => return,
                None if waiting.is_empty() => return,
                // A client's timeout leaves no time to meet silent sources a few at a time.
                None if !operation.class.is_background() => spare_count += waiting.len(),
                None => spare_count += calls.len(),
            }
        }
    }

    /// Returns the fragments of `writes` that a source has. `byte_count` is the length of one of each.
    async fn fetch_from_source(
        self: &Arc<Self>,
        (contact, index): Source,
        writes: Vec<(Key, WriteId)>,
        byte_count: usize,
        operation: &Operation,
    ) -> Vec<FetchedFragment> {
        if is_fetched_by_interval(writes.len(), operation)
            && let Some(fetched) =
                self.fetch_interval(contact, &writes, byte_count, operation).await
        {
            return fetched;
        }
        let request =
            Encoded::for_peer(FetchFragments { writes: Rows(writes), fragment_index: index as u8 });
        let progress = Some(operation.progress.clone());
        self.call_peer(contact, &request, operation.class, progress).await.unwrap_or_default()
    }

    /// Returns the verified value of each of `entries`, starting from the fragments in `sets`.
    pub async fn recover_values(
        self: &Arc<Self>,
        entries: &[Entry],
        sets: &mut [FragmentSet],
        sources: &[Source],
        operation: &Operation,
    ) -> Vec<Option<Vec<u8>>> {
        let mut decoder = Decoder::default();
        let count_lacking =
            |set: &FragmentSet| DATA_FRAGMENT_COUNT.saturating_sub(set.count_fragments());
        self.fetch_fragments(sets, sources, count_lacking, operation).await;
        let mut values = Vec::with_capacity(sets.len());
        for (entry, set) in entries.iter().zip(sets) {
            let mut value = Vec::new();
            let mut is_decoded = decoder.decode_value(entry, &set.get_slices(), &mut value);
            if !is_decoded && set.count_fragments() >= DATA_FRAGMENT_COUNT {
                tracing::warn!(key = %set.key, "fragments with valid checksums fail the value hash");
                let count_absent = |set: &FragmentSet| SLOT_COUNT - set.count_fragments();
                self.fetch_fragments(std::slice::from_mut(set), sources, count_absent, operation)
                    .await;
                is_decoded = decoder.decode_value(entry, &set.get_slices(), &mut value);
            }
            values.push(is_decoded.then_some(value));
        }
        values
    }
}

fn is_fetched_by_interval(write_count: usize, operation: &Operation) -> bool {
    write_count >= MIN_INTERVAL_WRITES && !operation.class.is_background()
}

/// Adds `fetched` to `sets`. Its rows are those with `set_indexes`.
pub(super) fn insert_fragments(
    sets: &mut [FragmentSet],
    set_indexes: &[usize],
    fetched: Vec<FetchedFragment>,
) {
    for FetchedFragment { row_index, fragment_index, data } in fetched {
        if let Some(set) = set_indexes.get(row_index as usize).map(|&index| &mut sets[index])
            && data.len() == set.length
            && let Some(fragment) = set.fragments.get_mut(usize::from(fragment_index))
        {
            *fragment = Some(data);
        }
    }
}
