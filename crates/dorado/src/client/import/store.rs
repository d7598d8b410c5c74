//! Compares a batch of rows with the store, and writes those that it lacks.

use anyhow::{Context, bail};
use dorado_client::{BatchWrite, ScanParameters, ScanRecord};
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
    let mut relations = vec![Stored::Absent; rows.len()];
    // Keys first, so that the values of unrelated keys between the rows are rarely read.
    let mut stored_indices = Vec::new();
    let all_rows: Vec<_> = rows.iter().collect();
    visit_stored_rows(client, &all_rows, true, |index, _| stored_indices.push(index)).await?;
    let stored_rows: Vec<_> = stored_indices.iter().map(|index| &rows[*index]).collect();
    visit_stored_rows(client, &stored_rows, false, |index, record| {
        let value = &stored_rows[index].value;
        let is_equal = record.value == value
            || Reading::decode(&record.value).is_ok_and(|reading| reading.encode() == *value);
        relations[stored_indices[index]] = if is_equal { Stored::Equal } else { Stored::Different };
    })
    .await?;
    Ok(relations)
}

/// Calls `visit` with the index and the record of each row whose key has a value.
///
/// Each step scans from the next row. It reads four times as many records as the last step passed rows,
/// so the cost depends on the rows, and not on how many other keys lie between them.
async fn visit_stored_rows(
    client: &RetryingClient,
    rows: &[&SortedRow],
    keys_only: bool,
    mut visit: impl FnMut(usize, ScanRecord),
) -> anyhow::Result<()> {
    let (mut index, mut limit) = (0, if keys_only { rows.len() } else { MIN_STEP_RECORD_COUNT });
    while let Some(last) = rows[index..].last() {
        let parameters = ScanParameters {
            start: Some(rows[index].key.clone()),
            end: Some(format!("{}\0", last.key)),
            limit: Some(limit as u64),
            keys_only,
            ..ScanParameters::default()
        };
        let (records, first_index) = (scan_completely(client, &parameters).await?, index);
        let is_last_step = records.len() < limit;
        for record in records {
            index += rows[index..].iter().take_while(|row| row.key < record.key).count();
            if rows.get(index).is_some_and(|row| row.key == record.key) {
                visit(index, record);
                index += 1;
            }
        }
        if is_last_step {
            break;
        }
        limit = (4 * (index - first_index)).max(MIN_STEP_RECORD_COUNT);
    }
    Ok(())
}

async fn scan_completely(
    client: &RetryingClient,
    parameters: &ScanParameters,
) -> anyhow::Result<Vec<ScanRecord>> {
    let mut attempt_index = 0;
    loop {
        let scan = async { client.get_client().scan(parameters).await?.collect_records().await };
        let cause = match scan.await {
            Ok((records, summary)) if summary.complete => return Ok(records),
            Ok((_, summary)) => {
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
