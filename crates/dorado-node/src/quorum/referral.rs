//! Fetches from caches what busy holders have left out of their pages.
//!
//! The digest of each fetched segment is computed here from its entries, and each value is checked
//! against its entry. A cache that is stale or wrong therefore costs only time: the holders are then
//! asked for the same data.

use std::sync::Arc;

use dorado_core::{
    Contact, Key, WriteId, packing::Rows, page::Digest, read_quorum::ReadQuorum, referral::Referral,
};
use futures::{StreamExt, future::join, stream::FuturesUnordered};

use super::{fetch::IDLE_WAITS_PER_TIMEOUT, sources::Source};
use crate::{
    ring::Ring,
    rpc::{
        Encoded, Operation,
        messages::{FetchCachedFragments, FetchSegments, FetchedFragment},
    },
};

/// Passes to `read` the segments with `digests`. Each of `caches` sends an equal part of them.
pub(super) async fn fetch_segments(
    ring: &Arc<Ring>,
    read: &mut ReadQuorum,
    caches: Vec<Contact>,
    digests: &[Digest],
    operation: &Operation,
) {
    let part_length = digests.len().div_ceil(caches.len().max(1)).max(1);
    let fetch_part = |(cache, part): (Contact, &[_])| {
        let request = Encoded::for_peer(FetchSegments(part.to_vec(), operation.priority));
        ring.call_peer(cache, &request, operation.class, Some(operation.progress.clone()))
    };
    let mut calls: FuturesUnordered<_> =
        caches.into_iter().zip(digests.chunks(part_length)).map(fetch_part).collect();
    let idle_timeout = operation.timeout / IDLE_WAITS_PER_TIMEOUT;
    while let Some(Some(reply)) = operation.run_until_idle(idle_timeout, calls.next()).await {
        for Rows(rows) in reply.unwrap_or_default() {
            let values = rows.iter().map(|(_, (_, value))| &value[..]).collect::<Vec<_>>().concat();
            let entries = rows.into_iter().map(|(key, (entry, _))| (key, entry)).collect();
            read.handle_cached_segment(entries, values.into());
        }
    }
}

/// Returns the fragments of `writes` that the peers of `referral` send in place of `source`.
pub(super) async fn fetch_referred_fragments(
    ring: &Arc<Ring>,
    source: &Source,
    referral: &Referral,
    writes: Vec<(Key, WriteId)>,
    operation: &Operation,
) -> Vec<FetchedFragment> {
    let fetch_rows = async |peer: Contact, holder: Option<Contact>, row_indexes: Vec<usize>| {
        if row_indexes.is_empty() {
            return Vec::new();
        }
        let request = Encoded::for_peer(FetchCachedFragments {
            writes: row_indexes.iter().map(|&index| writes[index].clone()).collect(),
            fragment_index: source.fragment_index as u8,
            holder,
            priority: operation.priority,
        });
        let call =
            ring.call_peer(peer, &request, operation.class, Some(operation.progress.clone()));
        let restore_index = |fragment: FetchedFragment| {
            let row_index = *row_indexes.get(fragment.row_index as usize)? as u32;
            Some(FetchedFragment { row_index, ..fragment })
        };
        call.await.unwrap_or_default().into_iter().filter_map(restore_index).collect()
    };
    let (forwarder, forwarded_writes) =
        referral.forwarder.clone().unwrap_or((referral.cache, Vec::new()));
    let (forwarded_rows, cached_rows) =
        (0..writes.len()).partition(|&index| forwarded_writes.contains(&writes[index].1));
    let (mut fragments, forwarded) = join(
        fetch_rows(referral.cache, None, cached_rows),
        fetch_rows(forwarder, Some(source.holder), forwarded_rows),
    )
    .await;
    fragments.extend(forwarded);
    fragments
}
