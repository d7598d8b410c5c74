//! Completes a page from caches, where busy holders have sent only the digests of its segments.
//!
//! The digest of each fetched segment is computed here from its entries, and each value is checked
//! against its entry. A cache that is stale or wrong therefore only fails to resolve a digest, and
//! the holders are then asked for that segment.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use dorado_core::{
    Contact, Descriptor, Entry, Key, Rectangle, SlotSet, ValueHash, WriteId, packing::Rows,
    quorum::DATA_FRAGMENT_COUNT, resolve::Answers,
};
use dorado_net::MAX_MESSAGE_BYTES;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use super::{FragmentSet, fetch::insert_fragments};
use crate::{
    peer::Peer,
    rpc::{
        Encoded, Operation,
        messages::{
            CachedSegment, ConfirmCaching, FetchFragments, FetchSegments, Referral, RelayFragments,
        },
    },
};

/// Values from caches, which have not been checked yet.
#[derive(Default)]
pub struct CachedValues(BTreeMap<WriteId, Bytes>);

impl CachedValues {
    fn insert_segment(&mut self, Rows(rows): CachedSegment, answers: &mut Answers) {
        let take_value = |(key, (entry, value)): (_, (Entry, _))| {
            self.0.insert(entry.version.write_id, value);
            (key, entry)
        };
        answers.insert_segment(rows.into_iter().map(take_value).collect());
    }

    /// Returns the verified value of `entry`.
    pub fn take_value(&mut self, entry: &Entry) -> Option<Bytes> {
        let value = self.0.remove(&entry.version.write_id)?;
        (ValueHash::from_value(&value) == entry.value_hash).then_some(value)
    }
}

impl Peer {
    /// Adds to `answers` the segments that holders left out, from this peer's cache or else from
    /// the readers in `referrals`, each of which sends an equal share. Returns their values.
    pub(super) async fn fetch_segments(
        self: &Arc<Self>,
        answers: &mut Answers,
        referrals: &[(usize, Referral)],
        operation: &Operation,
    ) -> CachedValues {
        let mut values = CachedValues::default();
        let mut digests = answers.list_cached_segments();
        digests.retain(|digest| {
            let segment = self.cache.lock().find_segment(*digest);
            segment.map(|segment| values.insert_segment(segment, answers)).is_none()
        });
        let mut readers: Vec<Contact> =
            referrals.iter().map(|(_, referral)| referral.cache).collect();
        readers.sort();
        readers.dedup();
        let share_length = digests.len().div_ceil(readers.len().max(1)).max(1);
        let fetch_share = |(reader, share): (Contact, &[_])| {
            let request = Encoded::for_peer(FetchSegments(share.to_vec()));
            self.call_peer(reader, &request, operation.class, Some(operation.progress.clone()))
        };
        let shares = readers.into_iter().zip(digests.chunks(share_length));
        let mut calls: FuturesUnordered<_> = shares.map(fetch_share).collect();
        while let Some(Some(reply)) =
            operation.run_until_idle(operation.timeout / 4, calls.next()).await
        {
            for segment in reply.unwrap_or_default() {
                values.insert_segment(segment, answers);
            }
        }
        values
    }

    /// Adds to `sets` the fragments that the holders of `descriptor` left to caches and relays. No
    /// holder is asked, not even as a spare: it would send a whole page for every scan.
    pub(super) async fn fetch_referred_fragments(
        self: &Arc<Self>,
        sets: &mut [FragmentSet],
        descriptor: &Descriptor,
        referrals: &[(usize, Referral)],
        operation: &Operation,
    ) {
        let is_lacking = |set: &FragmentSet| set.count_fragments() < DATA_FRAGMENT_COUNT;
        let (mut calls, class) = (FuturesUnordered::new(), operation.class);
        for (slot_index, Referral { cache, relay }) in referrals {
            let is_relayed = |index: &usize| {
                relay.as_ref().is_some_and(|(_, writes)| writes.contains(&sets[*index].write_id))
            };
            let (relayed, cached): (Vec<_>, Vec<_>) = (0..sets.len())
                .filter(|&index| is_lacking(&sets[index]))
                .filter(|&index| sets[index].fragments[*slot_index].is_none())
                .partition(is_relayed);
            let create_fetch = |indexes: &[usize]| FetchFragments {
                writes: indexes.iter().map(|&i| (sets[i].key.clone(), sets[i].write_id)).collect(),
                fragment_index: *slot_index as u8,
            };
            let progress = || Some(operation.progress.clone());
            if !cached.is_empty() {
                let request = Encoded::for_peer(create_fetch(&cached));
                let call = self.call_peer(*cache, &request, class, progress());
                calls.push(call.map(|fetched| (cached, fetched)).boxed());
            }
            if let Some((relay, _)) = relay.as_ref().filter(|_| !relayed.is_empty()) {
                let (holder, fetch) =
                    (descriptor.slots[*slot_index].contact, create_fetch(&relayed));
                let request = Encoded::for_peer(RelayFragments { holder, fetch });
                let call = self.call_peer(*relay, &request, class, progress());
                calls.push(call.map(|fetched| (relayed, fetched)).boxed());
            }
        }
        let idle_timeout = (self.config.failure_timeout / 3).min(operation.timeout / 4);
        while sets.iter().any(is_lacking)
            && let Some(Some((indexes, fetched))) =
                operation.run_until_idle(idle_timeout, calls.next()).await
        {
            insert_fragments(sets, &indexes, fetched.unwrap_or_default());
        }
    }

    /// Tells the `asked` holders of `descriptor` that this peer has cached the page with `keys`.
    pub(super) fn confirm_caching(
        self: &Arc<Self>,
        descriptor: &Descriptor,
        asked: SlotSet,
        keys: Rectangle,
    ) {
        for index in asked - self.get_suspected_slots(descriptor) {
            let request = ConfirmCaching { reader: self.get_id(), keys: keys.clone() };
            drop(self.send_control(descriptor.slots[index].contact, request));
        }
    }

    /// Returns the requested segments that this peer has cached, as far as they fit in one message.
    pub fn handle_fetch_segments(&self, request: FetchSegments) -> Vec<CachedSegment> {
        let (cache, mut byte_count) = (self.cache.lock(), 0);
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
}
