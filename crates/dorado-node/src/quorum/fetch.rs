//! Fetches fragments from a list of sources, for reads and for repair.

use std::sync::Arc;

use bytes::Bytes;
use dorado_core::{
    Contact, Entry, Key, WriteId,
    erasure::{Decoder, FragmentSlices},
    hedge::{Hedge, HedgePolicy},
    packing::Rows,
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use super::{
    interval_fetch::{MIN_INTERVAL_WRITES, fetch_interval},
    referral::fetch_referred_fragments,
    sources::{Source, choose_hedge_policy, is_urgent},
};
use crate::{
    ring::Ring,
    rpc::{
        BlockingReason, Encoded, Operation,
        messages::{FetchFragments, FetchedFragment},
    },
};

/// A fetch gives up on its last sources, if they are suspected or it is for repair, once they have been
/// silent for this part of its timeout.
pub(super) const IDLE_WAITS_PER_TIMEOUT: u32 = 4;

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

    /// Returns how many more fragments the value needs.
    pub fn count_lacking(&self) -> usize {
        DATA_FRAGMENT_COUNT.saturating_sub(self.count_fragments())
    }

    pub fn get_slices(&self) -> FragmentSlices<'_> {
        self.fragments.each_ref().map(Option::as_deref)
    }
}

/// Adds fragments to `sets` until `count_lacking` is 0 for each, or no source is left. It asks only as
/// many sources at a time as fragments are lacking, and one more where it is urgent.
pub async fn fetch_fragments(
    ring: &Arc<Ring>,
    sets: &mut [FragmentSet],
    sources: &[Source],
    count_lacking: impl Fn(&FragmentSet) -> usize,
    operation: &Operation,
) {
    operation.set_blocking_reason(BlockingReason::Fragments);
    let count_required = |sets: &[FragmentSet]| sets.iter().map(&count_lacking).max().unwrap_or(0);
    let mut policy =
        choose_hedge_policy(&ring.timing, operation, usize::from(is_urgent(operation.class)));
    // A busy holder that served as a spare, or after a short delay, would send a page for most reads.
    if sources.iter().any(|source| source.referral.is_some()) {
        policy = HedgePolicy { spare_count: 0, min_delay: policy.max_delay, ..policy };
    }
    let mut hedge = Hedge::new(policy, count_required(sets), ring.runtime.now());
    let mut unasked_sources = sources.iter().peekable();
    let mut calls = FuturesUnordered::new();
    let mut awaited_peers = Vec::new();
    while let required_count @ 1.. = count_required(sets) {
        while hedge.is_request_due(required_count, calls.len())
            && let Some(source) = unasked_sources.next()
        {
            let is_needed = |set: &FragmentSet| {
                count_lacking(set) > 0 && set.fragments[source.fragment_index].is_none()
            };
            let set_indexes: Vec<_> =
                (0..sets.len()).filter(|&index| is_needed(&sets[index])).collect();
            if !set_indexes.is_empty() {
                let needed = set_indexes.iter().map(|&index| &sets[index]);
                let byte_count = needed.clone().map(|set| set.length).sum();
                let writes = needed.map(|set| (set.key.clone(), set.write_id)).collect();
                let call = fetch_from_source(ring, source, writes, byte_count, operation);
                calls.push(call.map(|fetched| (source.holder.id, set_indexes, fetched)));
                awaited_peers.push(source.holder.id);
            }
        }
        let has_unasked_source = unasked_sources.peek().is_some();
        // A slow source is not a lost one, so a client's read waits for it while it has time.
        let remaining_time = operation.get_remaining_time();
        let awaits_slow_source = !operation.class.is_background()
            && !remaining_time.is_zero()
            && awaited_peers.iter().any(|peer| !ring.is_suspected(*peer));
        let idle_timeout = match has_unasked_source {
            true => hedge.get_delay(),
            false if awaits_slow_source => remaining_time,
            false => operation.timeout / IDLE_WAITS_PER_TIMEOUT,
        };
        let chunk_count = operation.progress.get_chunk_count();
        match operation.run_until_idle(idle_timeout, calls.next()).await {
            Some(Some((peer, set_indexes, fetched))) => {
                awaited_peers.retain(|awaited| *awaited != peer);
                if !fetched.is_empty() {
                    hedge.handle_answer(ring.runtime.now());
                }
                insert_fragments(sets, &set_indexes, fetched);
            }
            None if has_unasked_source => hedge.handle_timeout(calls.len()),
            // The transfers in the meantime have restarted the timeout.
            None if awaits_slow_source && operation.progress.get_chunk_count() > chunk_count => {}
            Some(None) | None => return,
        }
    }
}

/// Returns the fragments of `writes` that `source` has. `byte_count` is the length of one of each.
async fn fetch_from_source(
    ring: &Arc<Ring>,
    source: &Source,
    writes: Vec<(Key, WriteId)>,
    byte_count: usize,
    operation: &Operation,
) -> Vec<FetchedFragment> {
    if source.referral.is_some() {
        return fetch_referred_fragments(ring, source, writes, byte_count, 0, operation).await;
    }
    if writes.len() >= MIN_INTERVAL_WRITES
        && !operation.class.is_background()
        && let Some(fetched) =
            fetch_interval(ring, source.holder, &writes, byte_count, operation).await
    {
        return fetched;
    }
    fetch_by_name(ring, source.holder, writes, 0, operation).await
}

/// Returns the fragments of `writes` that `peer` has stored. The downlink has room for `reserved_bytes` of them.
pub(super) async fn fetch_by_name(
    ring: &Arc<Ring>,
    peer: Contact,
    writes: Vec<(Key, WriteId)>,
    reserved_bytes: usize,
    operation: &Operation,
) -> Vec<FetchedFragment> {
    let request = Encoded::for_peer(FetchFragments(Rows(writes), !operation.class.is_background()));
    let progress = Some(operation.progress.with_reserved_bytes(reserved_bytes));
    ring.call_peer(peer, &request, operation.class, progress).await.unwrap_or_default()
}

/// Returns the verified value of each of `entries`, starting from the fragments in `sets`.
pub async fn recover_values(
    ring: &Arc<Ring>,
    entries: &[Entry],
    sets: &mut [FragmentSet],
    sources: &[Source],
    operation: &Operation,
) -> Vec<Option<Vec<u8>>> {
    fetch_fragments(ring, sets, sources, FragmentSet::count_lacking, operation).await;
    decode_values(ring, entries, sets, sources, operation).await
}

/// Does the same, but asks `sources` only for a value whose 10 fragments fail its hash.
pub async fn decode_values(
    ring: &Arc<Ring>,
    entries: &[Entry],
    sets: &mut [FragmentSet],
    sources: &[Source],
    operation: &Operation,
) -> Vec<Option<Vec<u8>>> {
    let mut decoder = Decoder::default();
    let mut values = Vec::with_capacity(sets.len());
    for (entry, set) in entries.iter().zip(sets) {
        let mut value = Vec::new();
        let mut is_decoded = decoder.decode_value(entry, &set.get_slices(), &mut value);
        if !is_decoded && set.count_fragments() >= DATA_FRAGMENT_COUNT {
            tracing::warn!(key = %set.key, "fragments with valid checksums fail the value hash");
            let count_absent = |set: &FragmentSet| SLOT_COUNT - set.count_fragments();
            fetch_fragments(ring, std::slice::from_mut(set), sources, count_absent, operation)
                .await;
            is_decoded = decoder.decode_value(entry, &set.get_slices(), &mut value);
        }
        values.push(is_decoded.then_some(value));
    }
    values
}

/// Adds `fetched` to `sets`. Its rows are those with `set_indexes`.
pub(super) fn insert_fragments(
    sets: &mut [FragmentSet],
    set_indexes: &[usize],
    fetched: Vec<FetchedFragment>,
) {
    for FetchedFragment { row_index, fragment_index, data } in fetched {
        if let Some(set) =
            set_indexes.get(row_index as usize).and_then(|&index| sets.get_mut(index))
            && data.len() == set.length
            && let Some(fragment) = set.fragments.get_mut(usize::from(fragment_index))
        {
            *fragment = Some(data);
        }
    }
}
