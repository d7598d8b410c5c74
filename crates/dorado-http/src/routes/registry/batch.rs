//! Indexes the entries that a batch writes. An export is no snapshot, so it can have an entry without its index key.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use dorado_core::registry_key::split_registry_key;
use dorado_node::{Node, RequestError, Write, WriteReceipt, WriteRequest};

use super::{ENTRY_SECTION, decode_entry, find_position, format_index_key};

/// Returns the put of the index key, if `write` puts an entry with a position.
fn create_index_put(write: &Write) -> Option<WriteRequest> {
    let (_, station) =
        split_registry_key(&write.key).filter(|(section, _)| *section == ENTRY_SECTION)?;
    let position = find_position(&decode_entry(write.value.as_ref()?)?)?;
    Some(Write { key: format_index_key(position, station), value: Some(Bytes::new()) }.into())
}

/// Runs `writes`, after the index keys of the entries among them. An entry fails with its index key.
pub async fn write_indexed_batch(
    node: &Node,
    writes: Vec<WriteRequest>,
    timeout: Duration,
) -> Vec<Result<WriteReceipt, RequestError>> {
    let find_put =
        |(index, request): (usize, &WriteRequest)| Some((index, create_index_put(&request.write)?));
    let (indexes, index_puts): (Vec<_>, Vec<_>) =
        writes.iter().enumerate().filter_map(find_put).unzip();
    if index_puts.is_empty() {
        return node.write_batch(writes, timeout).await;
    }
    let index_results = node.write_batch(index_puts, timeout).await;
    let write_count = writes.len();
    if let Some(Err(error @ RequestError::Overloaded(_))) = index_results.first() {
        return vec![Err(error.clone()); write_count];
    }
    let failures = indexes.into_iter().zip(index_results).filter(|(_, result)| result.is_err());
    let mut failures = BTreeMap::from_iter(failures);
    let writes = writes.into_iter().enumerate().filter(|(index, _)| !failures.contains_key(index));
    let mut results =
        node.write_batch(writes.map(|(_, write)| write).collect(), timeout).await.into_iter();
    (0..write_count)
        .filter_map(|index| failures.remove(&index).or_else(|| results.next()))
        .collect()
}
