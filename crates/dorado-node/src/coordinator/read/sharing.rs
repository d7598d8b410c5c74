//! Serves this peer's cache to the readers that busy holders refer to it.
//!
//! A value that no cache has yet comes through a forwarder: the holder sends its fragment once to
//! this peer, and not to every reader. Readers that ask while it is in flight wait for the same call.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use dorado_core::{
    Contact, Descriptor, Entry, Key, Rectangle, SlotSet, WriteId, erasure::encode_value,
    packing::Rows,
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

/// The fragments that are in flight from holders at a time.
const MAX_FORWARDED_COUNT: usize = 256;

type PendingFragment = Shared<BoxFuture<'static, Option<Bytes>>>;

/// The calls for fragments that this peer is about to forward, by write and index.
#[derive(Default)]
pub struct ForwardingCalls(BTreeMap<(WriteId, u8), PendingFragment>);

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
    /// gets from the holder that `request` names, as far as they fit in one message.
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
        let mut calls = Vec::new();
        for (row_index, (key, write_id)) in (0..).zip(&request.writes.0) {
            let data = self.find_cached_fragment(key, *write_id, fragment_index);
            if let Some(holder) = request.holder.filter(|_| data.is_none()) {
                let call = self.start_forwarding(holder, key, *write_id, fragment_index);
                calls.extend(call.map(|call| (row_index, call)));
            } else if !push_fragment(row_index, data) {
                break;
            }
        }
        for (row_index, call) in calls {
            push_fragment(row_index, call.await);
        }
        fragments
    }

    fn find_cached_fragment(&self, key: &Key, write_id: WriteId, index: u8) -> Option<Bytes> {
        let forwarded = self.cache.lock().find_fragment(key, write_id, index);
        forwarded.or_else(|| {
            let value = self.cache.lock().find_value(key, write_id)?;
            // A copy does not keep the buffer of the other fragments alive.
            encode_value(&value).get(usize::from(index)).map(|data| Bytes::copy_from_slice(data))
        })
    }

    /// Asks `holder` for a fragment, unless a call for it, or too many others, are in flight.
    fn start_forwarding(
        self: &Arc<Self>,
        holder: Contact,
        key: &Key,
        write_id: WriteId,
        index: u8,
    ) -> Option<PendingFragment> {
        let calls = &mut self.forwarding_calls.lock().0;
        if calls.contains_key(&(write_id, index)) || calls.len() == MAX_FORWARDED_COUNT {
            return calls.get(&(write_id, index)).cloned();
        }
        let request = Encoded::for_peer(FetchFragments(Rows(vec![(key.clone(), write_id)]), true));
        let call = self.ring.call_peer(holder, &request, TrafficClass::Foreground, None);
        let coordinator = self.clone();
        let key = key.clone();
        let fetch_fragment = async move {
            let mut fetched = call.await.unwrap_or_default().into_iter();
            let data = fetched
                .find(|fragment| fragment.fragment_index == index)
                .map(|fragment| fragment.data);
            if let Some(data) = &data {
                coordinator.cache.lock().insert_fragment(&key, write_id, index, data.clone());
            }
            coordinator.forwarding_calls.lock().0.remove(&(write_id, index));
            data
        };
        let fragment = fetch_fragment.boxed().shared();
        // The call must end even if every reader gives up, or it would stay in the map.
        self.runtime.spawn(fragment.clone().map(drop));
        calls.insert((write_id, index), fragment.clone());
        Some(fragment)
    }
}
