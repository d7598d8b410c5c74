//! Fetches the fragments of many writes by their key interval.
//!
//! For small values, the keys and write ids in a request would outweigh the fragments in the reply,
//! and a source that has none of them would cost as much as one that has all.

use std::{collections::BTreeMap, sync::Arc};

use dorado_core::{Contact, Key, KeyInterval, WriteId};

use crate::{
    ring::Ring,
    rpc::{
        Encoded, Operation,
        messages::{FetchInterval, FetchedFragment},
    },
};

/// Fewer writes are named in a few packets.
pub const MIN_INTERVAL_WRITES: usize = 256;
/// The most fragment bytes that a reply may have, as a multiple of the requested ones.
const MAX_OVERFETCH_FACTOR: usize = 4;
/// Returns the fragments of `writes` that `source` has stored, or `None` if it must be asked by
/// name. `byte_count` is the length of one fragment of each write.
pub(super) async fn fetch_interval(
    ring: &Arc<Ring>,
    source: Contact,
    writes: &[(Key, WriteId)],
    byte_count: usize,
    operation: &Operation,
) -> Option<Vec<FetchedFragment>> {
    let row_indexes: BTreeMap<_, _> =
        writes.iter().map(|(key, write_id)| (key, *write_id)).zip(0..).collect();
    let first = row_indexes.keys().next()?.0;
    let last = row_indexes.keys().next_back()?.0;
    let request = Encoded::for_peer(FetchInterval {
        interval: KeyInterval::from_key(first).extend(&KeyInterval::from_key(last)),
        byte_limit: byte_count * MAX_OVERFETCH_FACTOR,
    });
    let progress = Some(operation.progress.clone());
    let Ok(reply) = ring.call_peer(source, &request, operation.class, progress).await else {
        return Some(Vec::new());
    };
    let fragments = reply?.0.into_iter().filter_map(|(key, (write_id, index, data))| {
        let row_index = *row_indexes.get(&(&key, write_id))?;
        Some(FetchedFragment { row_index, fragment_index: index, data })
    });
    Some(fragments.collect())
}
