//! Fetches the fragments of many writes by their key interval.
//!
//! For small values, the keys and write ids in a request would outweigh the fragments in the reply,
//! and a source that has none of them would cost as much as one that has all.

use std::{collections::BTreeMap, ops::ControlFlow, sync::Arc};

use dorado_core::{
    Contact, Direction, Key, KeyInterval, WriteId,
    packing::{MAX_ROW_COUNT, Rows},
};
use dorado_net::MAX_MESSAGE_BYTES;

use crate::{
    holder::read_intact_fragment,
    peer::Peer,
    rpc::{
        Encoded, Operation,
        messages::{FetchInterval, FetchedFragment, IntervalFragments, Refusal},
    },
};

/// Fewer writes are named in a few packets.
pub const MIN_INTERVAL_WRITES: usize = 256;
/// The most fragment bytes that a reply may have, as a multiple of the requested ones.
const MAX_OVERFETCH_FACTOR: usize = 4;
/// The most rows that a source visits for one request.
const MAX_VISITED_ROWS: usize = 4 * MAX_ROW_COUNT;

impl Peer {
    /// Returns the fragments of `writes` that `source` has stored, or `None` if it must be asked by
    /// name. `byte_count` is the length of one fragment of each write.
    pub(super) async fn fetch_interval(
        self: &Arc<Self>,
        source: Contact,
        writes: &[(Key, WriteId)],
        byte_count: usize,
        operation: &Operation,
    ) -> Option<Vec<FetchedFragment>> {
        let row_indexes: BTreeMap<_, _> =
            writes.iter().map(|(key, write_id)| (key, *write_id)).zip(0..).collect();
        let (first, last) = (row_indexes.keys().next()?.0, row_indexes.keys().next_back()?.0);
        let request = Encoded::for_peer(FetchInterval {
            interval: KeyInterval::from_key(first).extend(&KeyInterval::from_key(last)),
            byte_limit: byte_count * MAX_OVERFETCH_FACTOR,
        });
        let progress = Some(operation.progress.clone());
        let Ok(reply) = self.call_peer(source, &request, operation.class, progress).await else {
            return Some(Vec::new());
        };
        let fragments = reply?.0.into_iter().filter_map(|(key, (write_id, index, data))| {
            let row_index = *row_indexes.get(&(&key, write_id))?;
            Some(FetchedFragment { row_index, fragment_index: index, data })
        });
        Some(fragments.collect())
    }

    /// Returns every stored fragment in the interval. Returns `None` if they exceed a limit, or if
    /// further ones could be encoded from the cache.
    pub fn handle_fetch_interval(
        &self,
        FetchInterval { interval, byte_limit }: FetchInterval,
    ) -> Result<Option<IntervalFragments>, Refusal> {
        if interval.is_empty() {
            return Err(Refusal::Malformed(format!("the interval {interval:?} is empty")));
        }
        if self.cache.lock().has_value_in(&interval) {
            return Ok(None);
        }
        let (mut fragments, mut row_count, mut key_bytes, mut data_bytes) = (Vec::new(), 0, 0, 0);
        let mut is_complete = true;
        self.holder.scan_rows(&interval.into(), Direction::Forward, |row| {
            row_count += 1;
            is_complete = row_count <= MAX_VISITED_ROWS;
            for (position, info) in row.fragments.iter().enumerate() {
                key_bytes += row.key.len();
                data_bytes += info.length as usize;
                is_complete &= data_bytes <= byte_limit
                    && key_bytes + data_bytes < MAX_MESSAGE_BYTES / 2
                    && fragments.len() < MAX_ROW_COUNT;
                if is_complete && let Some(data) = read_intact_fragment(row, position) {
                    fragments.push((Key::from(row.key), (info.write_id, info.index, data.into())));
                }
            }
            if is_complete { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(is_complete.then_some(Rows(fragments)))
    }
}
