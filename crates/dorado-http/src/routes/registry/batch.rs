//! Indexes the entries that a batch writes. An export is no snapshot, so it can have an entry without its index key.

use std::collections::BTreeMap;

use bytes::Bytes;
use dorado_core::registry_key::split_registry_key;
use dorado_node::{RequestError, Write, WriteReceipt, WriteRequest};

use super::{ENTRY_SECTION, decode_entry, find_position, format_index_key};

type WriteResults = Vec<Result<WriteReceipt, RequestError>>;

/// Returns the put of the index key, if `write` puts an entry with a position.
fn create_index_put(write: &Write) -> Option<WriteRequest> {
    let (_, station) =
        split_registry_key(&write.key).filter(|(section, _)| *section == ENTRY_SECTION)?;
    let position = find_position(&decode_entry(write.value.as_ref()?)?)?;
    Some(Write { key: format_index_key(position, station), value: Some(Bytes::new()) }.into())
}

/// Fails if the peer's overload, or the suspension of the writer, has refused all of the writes.
fn check_refusal(results: WriteResults) -> Result<WriteResults, RequestError> {
    let is_refusal = |result: &Result<_, _>| {
        matches!(result, Err(RequestError::Overloaded(_) | RequestError::Forbidden(_)))
    };
    // Beside an overload, a 403 would say that no write can succeed.
    let mut errors = results.iter().filter_map(|result| result.as_ref().err());
    let overload = errors.clone().find(|error| matches!(error, RequestError::Overloaded(_)));
    match overload.or_else(|| errors.next()) {
        Some(error) if results.iter().all(is_refusal) => Err(error.clone()),
        _ => Ok(results),
    }
}

/// Runs `writes` with `write_batch`, after the index keys of the entries among them. An entry fails with
/// its index key. An error of the whole batch means that nothing was written.
pub async fn write_indexed_batch<F: Future<Output = WriteResults>>(
    writes: Vec<WriteRequest>,
    write_batch: impl Fn(Vec<WriteRequest>) -> F,
) -> Result<WriteResults, RequestError> {
    let find_put =
        |(index, request): (usize, &WriteRequest)| Some((index, create_index_put(&request.write)?));
    let (indexes, index_puts): (Vec<_>, Vec<_>) =
        writes.iter().enumerate().filter_map(find_put).unzip();
    if index_puts.is_empty() {
        return check_refusal(write_batch(writes).await);
    }
    let index_results = check_refusal(write_batch(index_puts).await)?;
    let failures = indexes.into_iter().zip(index_results).filter(|(_, result)| result.is_err());
    let (mut failures, write_count) = (BTreeMap::from_iter(failures), writes.len());
    let writes = writes.into_iter().enumerate().filter(|(index, _)| !failures.contains_key(index));
    let results = write_batch(writes.map(|(_, write)| write).collect()).await;
    // Clients send a write again after `unavailable`, and its outcome is unknown as that of any other.
    let mut results = results.into_iter().map(|result| match result {
        Err(RequestError::Overloaded(reason)) => Err(RequestError::Unavailable(format!(
            "the index keys of the batch's registry entries were written, and then {reason}"
        ))),
        result => result,
    });
    Ok((0..write_count)
        .filter_map(|index| failures.remove(&index).or_else(|| results.next()))
        .collect())
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::ready};

    use dorado_core::{Version, WriteId, registry_key::format_registry_key};

    use super::*;

    #[tokio::test]
    async fn batch_is_overloaded_only_before_its_index_keys_are_written() {
        let key = format_registry_key(ENTRY_SECTION, "a").into();
        let value = Some(r#"{"version":1,"latitude":52.5,"longitude":13.4}"#.into());
        let write = Write { key, value };
        for admitted_count in [0, 1] {
            let call_count = Cell::new(0);
            let write_batch = |writes: Vec<WriteRequest>| {
                let version = Version { counter: 1, write_id: WriteId(1) };
                let result = match call_count.replace(call_count.get() + 1) < admitted_count {
                    true => Ok(WriteReceipt { version, durable_fragment_count: 14 }),
                    false => Err(RequestError::Overloaded("the queue is full".into())),
                };
                ready(vec![result; writes.len()])
            };
            let result = write_indexed_batch(vec![write.clone().into()], write_batch).await;
            match (admitted_count, result.as_deref()) {
                (0, Err(RequestError::Overloaded(_)))
                | (1, Ok([Err(RequestError::Unavailable(_))])) => {}
                _ => panic!("{result:?} after {admitted_count} admitted batches"),
            }
        }
    }
}
