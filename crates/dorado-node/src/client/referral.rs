//! Completes a page from caches, where busy holders have sent only the digests of its segments.
//!
//! The digest of each fetched segment is computed here from its entries, and each value is checked
//! against its entry. A cache that is stale or wrong therefore only fails to resolve a digest, and
//! the holders are then asked for that segment.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use dorado_core::{Contact, Entry, Key, ValueHash, WriteId, packing::Rows, resolve::Answers};
use dorado_net::MAX_MESSAGE_BYTES;
use futures::{StreamExt, stream::FuturesUnordered};

use super::Source;
use crate::{
    peer::Peer,
    rpc::{
        Encoded, Operation,
        messages::{CachedSegment, FetchSegments},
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
        referrals: &[Source],
        operation: &Operation,
    ) -> CachedValues {
        let mut values = CachedValues::default();
        let mut digests = answers.list_cached_segments();
        digests.retain(|digest| {
            let segment = self.cache.lock().find_segment(*digest);
            segment.map(|segment| values.insert_segment(segment, answers)).is_none()
        });
        let mut readers: Vec<Contact> = referrals.iter().map(|(contact, _)| *contact).collect();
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
