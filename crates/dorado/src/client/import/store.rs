//! Compares a batch of rows with the store, and writes those that it lacks.

use std::pin::pin;

use anyhow::{Context, anyhow, bail};
use dorado_client::{
    BatchCondition, BatchWrite, ClientError, ConditionalWrite, ErrorClass, KeyBase, MissingCause,
    MissingInterval, ScanParameters,
};
use dorado_core::ValueHash;
use dorado_readings::Reading;
use dorado_tables::import::SortedRow;
use futures::{StreamExt, TryStreamExt};

use crate::client::{
    damage::{create_interval, list_lost_pages, list_unavailable_pages},
    format_interval,
    retry::{RetryingClient, WriteFailure, is_transient, retry_while_overloaded},
};

/// The fewest records that one step of a comparison asks for.
const MIN_STEP_RECORD_COUNT: usize = 16;
/// How often a row is compared again because a purge has changed its base.
const MAX_CONFLICT_COUNT: usize = 16;

/// How a row relates to what its key has in the store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stored {
    /// The key has no value, was declared lost, or has too few fragments of the same value.
    Absent,
    Equal,
    Different,
    /// The value has too few fragments, and other bytes. It may still have the same fields.
    Unavailable,
    /// Another write gave the key another value, or deleted it, after the comparison.
    Changed,
    /// The key has no value after a write that may have taken effect, and a purge has since ended.
    PossiblyDeleted,
}

/// Returns the relation of each of `rows`, which are sorted and have distinct keys. The base that
/// comes with it was read first, so a write of that base replaces nothing newer than what was compared.
///
/// With `confirms_loss`, it fails unless each [`Stored::Unavailable`] value is known to be lost.
pub async fn compare_rows(
    client: &RetryingClient,
    rows: &[&SortedRow],
    confirms_loss: bool,
) -> anyhow::Result<Vec<(Stored, KeyBase)>> {
    let mut attempt_index = 0;
    loop {
        let keys = rows.iter().map(|row| row.key.clone()).collect();
        let bases =
            client.read_bases(keys).await.context("cannot compare the rows with the store")?;
        let mut relations: Vec<_> =
            bases.iter().map(|base| (!base.has_value).then_some(Stored::Absent)).collect();
        let cause =
            match compare_remaining_rows(client, rows, &mut relations, confirms_loss).await? {
                Some(cause) => cause,
                None => return Ok(relations.into_iter().flatten().zip(bases).collect()),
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
    rows: &[&SortedRow],
    relations: &mut [Option<Stored>],
    confirms_loss: bool,
) -> anyhow::Result<Option<String>> {
    let list_remaining = |relations: &[Option<Stored>]| -> (Vec<usize>, Vec<&str>) {
        let indexes = (0..rows.len()).filter(|index| relations[*index].is_none());
        indexes.map(|index| (index, rows[index].key.as_str())).unzip()
    };
    let (indexes, keys) = list_remaining(relations);
    visit_stored_keys(client, &keys, |index, stored| {
        let value = &rows[indexes[index]].value;
        let is_equal = has_equal_fields(stored, value);
        relations[indexes[index]] = Some(if is_equal { Stored::Equal } else { Stored::Different });
    })
    .await?;

    // An equal value needs no confirmation, so only a second listing of the other keys asks for one.
    for is_confirmed in [false, true] {
        let (indexes, keys) = list_remaining(relations);
        let result = visit_unavailable_keys(client, &keys, is_confirmed, |index, hash| {
            let is_equal = hash == ValueHash::from_value(&rows[indexes[index]].value).0;
            relations[indexes[index]] = match is_equal {
                true => Some(Stored::Absent),
                false => (is_confirmed || !confirms_loss).then_some(Stored::Unavailable),
            };
        });
        match result.await {
            Ok(()) if confirms_loss => {}
            Ok(()) => break,
            Err(error) if is_transient(&error) && is_confirmed => {
                return Ok(Some(format!(
                    "--overwrite-unavailable replaces only lost values, and --force is a flag of \
                     `dorado unavailable clear`: {error}"
                )));
            }
            Err(error) if is_transient(&error) => return Ok(Some(error.to_string())),
            Err(error) => return Err(error.into()),
        }
    }
    let (_, keys) = list_remaining(relations);
    Ok(keys.first().map(|key| format!("{key:?} changed while it was read")))
}

fn has_equal_fields(stored: &[u8], value: &[u8]) -> bool {
    let encode = |bytes| Some(Reading::decode(bytes).ok()?.encode_canonically());
    stored == value || encode(stored).is_some_and(|stored| Some(stored) == encode(value))
}

/// Calls `visit` with the index and the value's hash of each of `keys` that has too few fragments.
async fn visit_unavailable_keys(
    client: &RetryingClient,
    keys: &[&str],
    confirms_loss: bool,
    mut visit: impl FnMut(usize, &[u8]),
) -> Result<(), ClientError> {
    let Some((first_key, last_key)) = keys.first().zip(keys.last()) else { return Ok(()) };
    let client = client.get_client();
    let interval = create_interval(first_key, Some(&format!("{last_key}\0")));
    let mut pages = pin!(match confirms_loss {
        true => list_lost_pages(&client, interval).left_stream(),
        false => list_unavailable_pages(&client, interval).right_stream(),
    });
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
    mut visit: impl FnMut(usize, &[u8]),
) -> anyhow::Result<()> {
    let (mut offset, mut attempt_index) = (0, 0);
    let mut limit = MIN_STEP_RECORD_COUNT;
    while let Some(last_key) = keys[offset..].last() {
        let parameters = ScanParameters {
            start: Some(keys[offset].to_owned()),
            end: Some(format!("{last_key}\0")),
            limit: Some(limit as u64),
            no_cache: true,
            ..ScanParameters::default()
        };
        let mut index = offset;
        let step = async {
            let client = client.get_client();
            let mut scan = retry_while_overloaded(|| client.scan(&parameters)).await?;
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
                let has_key = |gap: &&MissingInterval| {
                    let key = keys.get(keys.partition_point(|key| *key < gap.start.as_str()));
                    key.is_some_and(|key| gap.end.as_deref().is_none_or(|end| *key < end))
                };
                match summary
                    .missing
                    .iter()
                    .filter(has_key)
                    .find(|gap| gap.cause == MissingCause::Unreadable)
                {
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

/// What an import has done with a row.
pub enum RowOutcome {
    /// It has this relation. If that is one that the import writes, the write is acknowledged.
    Compared(Stored),
    /// The network refuses this row, for this reason.
    Refused(String),
    /// The import stopped before a write of it was acknowledged.
    Unacknowledged,
}

/// Writes the rows whose relation `is_written` selects. Returns the outcome of every row, and an error if
/// one is [`RowOutcome::Unacknowledged`].
pub async fn write_rows(
    client: &RetryingClient,
    rows: &[SortedRow],
    comparisons: Vec<(Stored, KeyBase)>,
    is_written: impl Fn(Stored) -> bool,
) -> (Vec<RowOutcome>, anyhow::Result<()>) {
    let (relations, mut bases): (Vec<_>, Vec<_>) = comparisons.into_iter().unzip();
    let mut indexes: Vec<_> =
        (0..rows.len()).filter(|index| is_written(relations[*index])).collect();
    let mut outcomes = Vec::from_iter(relations.iter().copied().map(RowOutcome::Compared));
    for _ in 0..MAX_CONFLICT_COUNT {
        let create_write = |index: &usize| ConditionalWrite {
            write: BatchWrite {
                key: rows[*index].key.clone(),
                value: Some(rows[*index].value.clone()),
            },
            condition: BatchCondition::HasBase(bases[*index].base.clone()),
        };
        let failures = client.write_batch(&Vec::from_iter(indexes.iter().map(create_write))).await;
        let (mut conflicts, mut errors) = (Vec::new(), Vec::new());
        indexes.iter().for_each(|index| outcomes[*index] = RowOutcome::Compared(relations[*index]));
        for (position, failure) in failures {
            let index = indexes[position];
            outcomes[index] = RowOutcome::Unacknowledged;
            match failure {
                WriteFailure::Conflict { is_repeated, .. } => conflicts.push((index, is_repeated)),
                WriteFailure::Error(ErrorClass::SkipRow, reason) => {
                    outcomes[index] = RowOutcome::Refused(reason);
                }
                WriteFailure::Error(_, error) => errors.push((&rows[index].key, error)),
            }
        }
        if let Some((key, error)) = errors.first() {
            let count = errors.len();
            let error =
                anyhow!("{count} writes were not acknowledged; the first is {key:?}: {error}");
            return (outcomes, Err(error));
        }
        if conflicts.is_empty() {
            return (outcomes, Ok(()));
        }
        let conflicting_rows = Vec::from_iter(conflicts.iter().map(|(index, _)| &rows[*index]));
        let comparisons = match compare_rows(client, &conflicting_rows, false).await {
            Ok(comparisons) => comparisons,
            Err(error) => return (outcomes, Err(error)),
        };
        indexes.clear();
        for ((index, is_repeated), (relation, base)) in conflicts.into_iter().zip(comparisons) {
            if relation == Stored::Equal {
                outcomes[index] = RowOutcome::Compared(Stored::Equal);
            } else if base.has_value || base.has_tombstone || bases[index].has_value {
                outcomes[index] = RowOutcome::Compared(Stored::Changed);
            } else if is_repeated {
                outcomes[index] = RowOutcome::Compared(Stored::PossiblyDeleted);
            } else {
                bases[index] = base;
                indexes.push(index);
            }
        }
    }
    let count = indexes.len();
    (outcomes, Err(anyhow!("{count} writes had {MAX_CONFLICT_COUNT} conflicts with purges")))
}
