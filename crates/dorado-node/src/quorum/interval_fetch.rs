//! Fetches the fragments of many writes by their key interval.
//!
//! For small values, the keys and write ids in a request would outweigh the fragments in the reply,
//! and a source that has none of them would cost as much as one that has all.

use std::{collections::BTreeMap, sync::Arc};

use dorado_core::{
    Contact, HashInterval, Key, KeyInterval, Rectangle, WriteId, page::compute_write_checksum,
};

use super::Source;
use crate::{
    ring::Ring,
    rpc::{
        Encoded, Operation,
        messages::{BlockFragments, FetchBlock, FetchInterval, FetchedFragment, IntervalFragments},
    },
};

/// Fewer writes are named in a few packets.
pub const MIN_INTERVAL_WRITES: usize = 256;
/// The most fragment bytes that a reply may have, as a multiple of the requested ones.
const MAX_OVERFETCH_FACTOR: usize = 4;
/// The names of fewer writes are hardly longer than a request for their block.
pub const MIN_BLOCK_WRITES: usize = 8;

/// Returns the fragments of `writes` that `source` has stored, or `None` if it must be asked by
/// name. `byte_count` is the length of one fragment of each write.
pub(super) async fn fetch_interval(
    ring: &Arc<Ring>,
    source: Contact,
    writes: &[(Key, WriteId)],
    byte_count: usize,
    operation: &Operation,
) -> Option<Vec<FetchedFragment>> {
    let first = writes.iter().map(|(key, _)| key).min()?;
    let last = writes.iter().map(|(key, _)| key).max()?;
    let request = Encoded::for_peer(FetchInterval {
        interval: KeyInterval::from_key(first).extend(&KeyInterval::from_key(last)),
        byte_limit: byte_count * MAX_OVERFETCH_FACTOR,
    });
    let progress = Some(operation.progress.clone());
    let Ok(reply) = ring.call_peer(source, &request, operation.class, progress).await else {
        return Some(Vec::new());
    };
    Some(select_fragments(reply?, writes))
}

/// Does the same for `writes` that are in ascending or descending order, and probably consecutive
/// among the keys with `hashes`. `lengths` has the length of one fragment of each.
pub(super) async fn fetch_block(
    ring: &Arc<Ring>,
    source: &Source,
    hashes: HashInterval,
    writes: &[(Key, WriteId)],
    lengths: &[usize],
    reserved_bytes: usize,
    operation: &Operation,
) -> Option<Vec<FetchedFragment>> {
    let (first, last) = (&writes.first()?.0, &writes.last()?.0);
    let mut row_indexes: Vec<_> = (0..writes.len()).collect();
    if first > last {
        row_indexes.reverse();
    }
    let interval = KeyInterval::from_key(first).extend(&KeyInterval::from_key(last));
    let fragment_index = source.fragment_index as u8;
    let byte_count: usize = lengths.iter().sum();
    let request = Encoded::for_peer(FetchBlock {
        rectangle: Rectangle { interval, hashes },
        fragment_index,
        checksum: compute_write_checksum(row_indexes.iter().map(|&index| writes[index].1)),
        byte_limit: byte_count * MAX_OVERFETCH_FACTOR,
    });
    let progress = Some(operation.progress.with_reserved_bytes(reserved_bytes));
    match ring.call_peer(source.holder, &request, operation.class, progress).await {
        Ok(BlockFragments::Concatenated(mut data)) if data.len() == byte_count => {
            let split_fragment = |index: usize| FetchedFragment {
                row_index: index as u32,
                fragment_index,
                data: data.split_to(lengths[index]),
            };
            Some(row_indexes.into_iter().map(split_fragment).collect())
        }
        Ok(BlockFragments::Listed(fragments)) => Some(select_fragments(fragments?, writes)),
        _ => Some(Vec::new()),
    }
}

/// Returns those of `fragments` that belong to `writes`.
fn select_fragments(
    fragments: IntervalFragments,
    writes: &[(Key, WriteId)],
) -> Vec<FetchedFragment> {
    let row_indexes: BTreeMap<_, _> =
        writes.iter().map(|(key, write_id)| (key, *write_id)).zip(0..).collect();
    let fragments = fragments.0.into_iter().filter_map(|(key, (write_id, index, data))| {
        let row_index = *row_indexes.get(&(&key, write_id))?;
        Some(FetchedFragment { row_index, fragment_index: index, data })
    });
    fragments.collect()
}
