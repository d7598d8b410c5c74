//! Compares a batch of rows with the store, and writes those that it lacks.

use std::pin::pin;

use anyhow::bail;
use dorado_client::{BatchWrite, ClientError, MissingCause, ScanParameters};
use dorado_core::ValueHash;
use dorado_readings::Reading;
use dorado_tables::import::SortedRow;
use futures::TryStreamExt;

use crate::client::{
    damage::{create_interval, list_unavailable_pages},
    format_interval,
    retry::{RetryingClient, is_transient},
};

/// The fewest records that one step of a comparison asks for.
const MIN_STEP_RECORD_COUNT: usize = 16;

/// How a row relates to what its key has in the store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stored {
    /// The key has no value, was declared lost, or has too few fragments of the same value.
    Absent,
    Equal,
    Different,
}

/// Returns the relation of each of `rows`, which are sorted and have distinct keys.
pub async fn compare_rows(
    client: &RetryingClient,
    rows: &[SortedRow],
) -> anyhow::Result<Vec<Stored>> {
    let mut relations = vec![None; rows.len()];
    let mut attempt_index = 0;
    loop {
        let cause = match compare_remaining_rows(client, rows, &mut relations).await? {
            Some(cause) => cause,
            None => return Ok(relations.into_iter().flatten().collect()),
        };
        if !client.prepare_retry(attempt_index).await {
            bail!("cannot compare the rows with the store: {cause}");
        }
        attempt_index += 1;
    }
}

/// Sets the `relations` that are `None`. Returns the cause if some of them remain so.
async fn compare_remaining_rows(
    client: &RetryingClient,
    rows: &[SortedRow],
    relations: &mut [Option<Stored>],
) -> anyhow::Result<Option<String>> {
    let list_remaining = |relations: &[Option<Stored>]| -> (Vec<usize>, Vec<&str>) {
        let indexes = (0..rows.len()).filter(|index| relations[*index].is_none());
        indexes.map(|index| (index, rows[index].key.as_str())).unzip()
    };
    // Keys first, so that the values of unrelated keys between the rows are rarely read.
    let (indexes, keys) = list_remaining(relations);
    indexes.iter().for_each(|index| relations[*index] = Some(Stored::Absent));
    visit_stored_keys(client, &keys, true, |index, _| relations[indexes[index]] = None).await?;

    let (indexes, keys) = list_remaining(relations);
    visit_stored_keys(client, &keys, false, |index, stored| {
        let value = &rows[indexes[index]].value;
        let is_equal = stored == value
            || Reading::decode(stored).is_ok_and(|reading| reading.encode() == *value);
        relations[indexes[index]] = Some(if is_equal { Stored::Equal } else { Stored::Different });
    })
    .await?;

    let (indexes, keys) = list_remaining(relations);
    let result = visit_unavailable_keys(client, &keys, |index, hash| {
        let is_equal = hash == ValueHash::from_value(&rows[indexes[index]].value).0;
        relations[indexes[index]] = Some(if is_equal { Stored::Absent } else { Stored::Different });
    });
    match result.await {
        Ok(()) => {
            let (_, keys) = list_remaining(relations);
            Ok(keys.first().map(|key| format!("{key:?} changed while it was read")))
        }
        Err(error) if is_transient(&error) => Ok(Some(error.to_string())),
        Err(error) => Err(error.into()),
    }
}

/// Calls `visit` with the index and the value's hash of each of `keys` that has too few fragments.
async fn visit_unavailable_keys(
    client: &RetryingClient,
    keys: &[&str],
    mut visit: impl FnMut(usize, &[u8]),
) -> Result<(), ClientError> {
    let Some((first_key, last_key)) = keys.first().zip(keys.last()) else { return Ok(()) };
    let client = client.get_client();
    let interval = create_interval(first_key, Some(&format!("{last_key}\0")));
    let mut pages = pin!(list_unavailable_pages(&client, interval));
    while let Some(page) = pages.try_next().await? {
        for unavailable in page.keys {
            if let Ok(index) = keys.binary_search(&unavailable.key.as_str()) {
                visit(index, &unavailable.hash);
            }
        }
    }
    Ok(())
}

/// Calls `visit`, at least once, with the index and the value of each of `keys` that has a value.
/// It passes over declared losses, and over values that have too few fragments.
///
/// Each step scans from the next key. It reads four times as many records as the last step passed
/// keys, so the cost depends on `keys`, and not on how many other keys lie between them.
async fn visit_stored_keys(
    client: &RetryingClient,
    keys: &[&str],
    keys_only: bool,
    mut visit: impl FnMut(usize, &[u8]),
) -> anyhow::Result<()> {
    let (mut offset, mut attempt_index) = (0, 0);
    let mut limit = if keys_only { keys.len() } else { MIN_STEP_RECORD_COUNT };
    while let Some(last_key) = keys[offset..].last() {
        let parameters = ScanParameters {
            start: Some(keys[offset].to_owned()),
            end: Some(format!("{last_key}\0")),
            limit: Some(limit as u64),
            keys_only,
            no_cache: true,
            ..ScanParameters::default()
        };
        let mut index = offset;
        let step = async {
            let mut scan = client.get_client().scan(&parameters).await?;
            while let Some(record) = scan.read_record().await? {
                index += keys[index..].iter().take_while(|key| **key < record.key.as_str()).count();
                if keys.get(index) == Some(&record.key.as_str()) {
                    visit(index, &record.value);
                    index += 1;
                }
            }
            scan.finish().await
        };
        let cause = match step.await {
            Ok(summary) => {
                match summary.missing.iter().find(|gap| gap.cause == MissingCause::Unreadable) {
                    Some(gap) => {
                        let interval = format_interval(&gap.start, gap.end.as_deref());
                        format!("cannot read {interval}: {}", gap.reason)
                    }
                    None if summary.next_key.is_none() => break,
                    None => {
                        limit = (4 * (index - offset)).max(MIN_STEP_RECORD_COUNT);
                        (offset, attempt_index) = (index, 0);
                        continue;
                    }
                }
            }
            Err(error) if is_transient(&error) => error.to_string(),
            Err(error) => return Err(error.into()),
        };
        if !client.prepare_retry(attempt_index).await {
            bail!("cannot compare the rows with the store: {cause}");
        }
        attempt_index += 1;
    }
    Ok(())
}

/// Sends `writes`, and fails unless every write is acknowledged.
pub async fn write_rows(client: &RetryingClient, writes: Vec<BatchWrite>) -> anyhow::Result<()> {
    match &client.write_batch(writes).await[..] {
        [] => Ok(()),
        failures @ [(key, error), ..] => {
            bail!("{} writes were not acknowledged; the first is {key:?}: {error}", failures.len())
        }
    }
}
