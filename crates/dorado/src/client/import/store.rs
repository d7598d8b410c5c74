//! Compares a batch of rows with the store, and writes those that it lacks.

use anyhow::{Context, bail};
use dorado_client::{BatchWrite, ScanParameters};
use dorado_readings::Reading;
use dorado_tables::import::SortedRow;

use crate::client::{
    format_interval,
    retry::{RetryingClient, is_transient},
};

/// The fewest records that one step of a comparison asks for.
const MIN_STEP_RECORD_COUNT: usize = 16;

/// How a row relates to what its key has in the store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stored {
    Absent,
    Equal,
    Different,
}

/// Returns the relation of each of `rows`, which are sorted and have distinct keys.
pub async fn compare_rows(
    client: &RetryingClient,
    rows: &[SortedRow],
) -> anyhow::Result<Vec<Stored>> {
    // Keys first, so that the values of unrelated keys between the rows are rarely read.
    let mut is_stored = vec![false; rows.len()];
    let keys: Vec<&str> = rows.iter().map(|row| row.key.as_str()).collect();
    visit_stored_keys(client, &keys, true, |index, _| is_stored[index] = true).await?;
    let indices: Vec<usize> = (0..rows.len()).filter(|index| is_stored[*index]).collect();
    let keys: Vec<&str> = indices.iter().map(|index| keys[*index]).collect();
    let mut relations = vec![Stored::Absent; rows.len()];
    visit_stored_keys(client, &keys, false, |index, stored| {
        let value = &rows[indices[index]].value;
        let is_equal = stored == value
            || Reading::decode(stored).is_ok_and(|reading| reading.encode() == *value);
        relations[indices[index]] = if is_equal { Stored::Equal } else { Stored::Different };
    })
    .await?;
    Ok(relations)
}

/// Calls `visit`, at least once, with the index and the value of each of `keys` that has a value.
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
            Ok(summary) if summary.complete && summary.next_key.is_none() => break,
            Ok(summary) if summary.complete => {
                limit = (4 * (index - offset)).max(MIN_STEP_RECORD_COUNT);
                (offset, attempt_index) = (index, 0);
                continue;
            }
            Ok(summary) => {
                let missing = summary.missing.first().context("scan is incomplete")?;
                let interval = format_interval(&missing.start, missing.end.as_deref());
                format!("cannot read {interval}: {}", missing.reason)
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
