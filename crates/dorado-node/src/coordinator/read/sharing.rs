//! Serves this peer's cache to the readers that busy holders refer to it.
//!
//! A [forwarder](dorado_core::forwarders) fetches a fragment that it lacks once from its upstream.
//! Readers that ask while it is in flight wait for the same call.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use dorado_core::{
    Contact, Descriptor, Entry, Key, Rectangle, SlotSet, WriteId, block_schedule::BLOCK_BYTES,
    erasure::encode_value, forwarders::MAX_UPSTREAM_COUNT, overload::Priority, packing::Rows,
    referral::MIN_FORWARDED_ROW_BYTES,
};
use dorado_net::{MAX_MESSAGE_BYTES, TrafficClass};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};

use crate::{
    coordinator::Coordinator,
    rpc::{
        Encoded,
        messages::{
            CachedSegment, ConfirmCaching, FetchCachedFragments, FetchFragments, FetchSegments,
            FetchedFragment,
        },
    },
};

/// The bytes in flight from upstreams from which no further call starts.
const MAX_FORWARDED_BYTES: usize = 4 << 20;
/// The bytes of one call to an upstream, unless a fragment is longer. The transport sends the shortest
/// response first, so a busy upstream serves its forwarders before the blocks of its readers.
const UPSTREAM_CALL_BYTES: usize = BLOCK_BYTES / 2;
/// What the key and the map's entry of a fragment in flight count as.
const FORWARDED_ROW_BYTES: usize = 256;

type PendingFragments = Shared<BoxFuture<'static, Arc<BTreeMap<WriteId, Bytes>>>>;

/// The calls for fragments that this peer is about to forward.
#[derive(Default)]
pub struct ForwardingCalls {
    /// By write, fragment index and number of upstreams. A call thus waits only for one with fewer
    /// upstreams, and never for itself, even while the holder changes its tree.
    calls: BTreeMap<(WriteId, u8, usize), PendingFragments>,
    byte_count: usize,
}

impl Coordinator {
    /// Tells the `asked` holders of `descriptor` that this peer has cached the page with `keys`.
    pub(super) fn confirm_caching(
        self: &Arc<Self>,
        descriptor: &Descriptor,
        asked: SlotSet,
        keys: Rectangle,
    ) {
        for index in asked - self.ring.get_suspected_slots(descriptor) {
            let request = ConfirmCaching { reader: self.ring.get_id(), keys: keys.clone() };
            drop(self.ring.send_control(descriptor.slots[index].contact, request));
        }
    }

    /// Returns the requested segments that this peer has cached, as far as they fit in one message.
    pub fn handle_fetch_segments(&self, request: FetchSegments) -> Vec<CachedSegment> {
        let cache = self.cache.lock();
        let mut byte_count = 0;
        let has_space = |Rows(rows): &CachedSegment| {
            let measure_row = |(key, (_, value)): &(Key, (Entry, Bytes))| {
                size_of::<Entry>() + key.len() + value.len()
            };
            byte_count += rows.iter().map(measure_row).sum::<usize>();
            byte_count < MAX_MESSAGE_BYTES / 2
        };
        request
            .0
            .into_iter()
            .filter_map(|digest| cache.find_segment(digest))
            .take_while(has_space)
            .collect()
    }

    /// Returns the requested fragments that this peer has cached, can encode from a cached value, or
    /// gets from the upstreams in `request`, as far as they fit in one message.
    pub async fn handle_fetch_cached(
        self: &Arc<Self>,
        request: &FetchCachedFragments,
    ) -> Vec<FetchedFragment> {
        let fragment_index = request.fragment_index;
        let mut fragments = Vec::new();
        let mut byte_count = 0;
        let mut push_fragment = |row_index, data: Option<Bytes>| {
            if let Some(data) = data.filter(|_| byte_count < MAX_MESSAGE_BYTES / 2) {
                byte_count += data.len();
                fragments.push(FetchedFragment { row_index, fragment_index, data });
            }
            byte_count < MAX_MESSAGE_BYTES / 2
        };
        let mut lacking_rows = Vec::new();
        for (row_index, (key, write_id)) in request.writes.0.iter().enumerate() {
            let data = self.find_cached_fragment(key, *write_id, fragment_index);
            if data.is_none() {
                lacking_rows.push(row_index);
            } else if !push_fragment(row_index as u32, data) {
                return fragments;
            }
        }
        for (row_index, call) in self.start_forwarding(request, lacking_rows) {
            push_fragment(
                row_index as u32,
                call.await.get(&request.writes.0[row_index].1).cloned(),
            );
        }
        fragments
    }

    fn find_cached_fragment(&self, key: &Key, write_id: WriteId, index: u8) -> Option<Bytes> {
        let forwarded = self.cache.lock().find_fragment(key, write_id, index);
        forwarded.or_else(|| {
            let value = self.cache.lock().find_value(key, write_id)?;
            // A copy does not keep the buffer of the other fragments alive.
            let data = Bytes::copy_from_slice(encode_value(&value).get(usize::from(index))?);
            if value.len() >= MIN_FORWARDED_ROW_BYTES {
                self.cache.lock().insert_fragment(key, write_id, index, data.clone());
            }
            Some(data)
        })
    }

    /// Returns the call that brings each of the rows of `request` with `row_indexes`. It starts one for
    /// those that are not in flight, unless too many bytes are.
    fn start_forwarding(
        self: &Arc<Self>,
        request: &FetchCachedFragments,
        row_indexes: Vec<usize>,
    ) -> Vec<(usize, PendingFragments)> {
        let FetchCachedFragments { writes: Rows(rows), fragment_index, upstreams, .. } = request;
        let (index, upstream_count) = (*fragment_index, upstreams.len());
        if !(1..=MAX_UPSTREAM_COUNT + 1).contains(&upstream_count) {
            return Vec::new();
        }
        let get_id = move |write_id| (write_id, index, upstream_count);
        let state = &mut *self.forwarding_calls.lock();
        let lacking = row_indexes.iter().map(|&row_index| &rows[row_index]);
        let writes: Vec<_> =
            lacking.filter(|(_, id)| !state.calls.contains_key(&get_id(*id))).cloned().collect();
        let row_bytes = request.byte_count.min(MAX_MESSAGE_BYTES) / rows.len().max(1);
        for writes in writes.chunks((UPSTREAM_CALL_BYTES / row_bytes.max(1)).max(1)) {
            if state.byte_count >= MAX_FORWARDED_BYTES {
                break;
            }
            let (writes, byte_count) = (writes.to_vec(), writes.len() * row_bytes);
            let charged_bytes = byte_count + writes.len() * FORWARDED_ROW_BYTES;
            let ids: Vec<_> = writes.iter().map(|(_, write_id)| get_id(*write_id)).collect();
            let (coordinator, upstreams) = (self.clone(), upstreams.clone());
            let fetch_fragments = async move {
                let fetched =
                    coordinator.fetch_upstream(&writes, index, byte_count, &upstreams).await;
                let state = &mut *coordinator.forwarding_calls.lock();
                state.byte_count -= charged_bytes;
                for (_, write_id) in writes {
                    state.calls.remove(&get_id(write_id));
                }
                Arc::new(fetched)
            };
            let call = fetch_fragments.boxed().shared();
            // The call must end even if every reader gives up, or it would stay in the map.
            self.runtime.spawn(call.clone().map(drop));
            state.byte_count += charged_bytes;
            state.calls.extend(ids.into_iter().map(|id| (id, call.clone())));
        }
        let find_call = |row_index: usize| {
            Some((row_index, state.calls.get(&get_id(rows[row_index].1))?.clone()))
        };
        row_indexes.into_iter().filter_map(find_call).collect()
    }

    /// Fetches and caches the fragments with `index` of `writes`, from the first of `upstreams` that is not
    /// suspected. The holder, which is the last, sends what that one does not.
    async fn fetch_upstream(
        &self,
        writes: &[(Key, WriteId)],
        index: u8,
        byte_count: usize,
        upstreams: &[Contact],
    ) -> BTreeMap<WriteId, Bytes> {
        let (class, mut fetched) = (TrafficClass::Foreground, BTreeMap::new());
        let mut keep_fragments = |writes: &[(Key, WriteId)], fragments: Vec<FetchedFragment>| {
            for FetchedFragment { row_index, fragment_index, data } in fragments {
                if let Some((key, write_id)) = writes.get(row_index as usize)
                    && fragment_index == index
                {
                    // A slice would keep the whole response in memory.
                    let data = Bytes::copy_from_slice(&data);
                    self.cache.lock().insert_fragment(key, *write_id, index, data.clone());
                    fetched.insert(*write_id, data);
                }
            }
            Vec::from_iter(writes.iter().filter(|(_, id)| !fetched.contains_key(id)).cloned())
        };
        let (holder, forwarders) = upstreams.split_last().expect("the last upstream is the holder");
        let mut lacking = writes.to_vec();
        if let Some(position) = forwarders.iter().position(|x| !self.ring.is_suspected(x.id)) {
            let request = Encoded::for_peer(FetchCachedFragments {
                writes: Rows(lacking),
                fragment_index: index,
                byte_count,
                upstreams: upstreams[position + 1..].to_vec(),
                // A refusal would fail every reader of this peer, or send it to the holder.
                priority: Priority::HIGHEST,
            });
            let call = self.ring.call_peer(forwarders[position], &request, class, None);
            lacking = keep_fragments(writes, call.await.unwrap_or_default());
        }
        if !lacking.is_empty() {
            let request = Encoded::for_peer(FetchFragments(Rows(lacking.clone()), true));
            let call = self.ring.call_peer(*holder, &request, class, None);
            keep_fragments(&lacking, call.await.unwrap_or_default());
        }
        fetched
    }
}
