//! `dorado network export-archive`, `restore-archive` and `discard-archive`, and the merge of `close-loss`.

use std::{fs::File, io::BufReader, path::Path};

use anyhow::Context;
use dorado_client::{
    ArchivedWrite, ArchivedWriteName, Client, ClientError, MergeClosure, Precondition,
};
use dorado_core::{Key, KeyInterval};
use futures::{StreamExt, TryStreamExt, stream};

use super::print_json_line;

/// The writes that are in flight together.
const CONCURRENT_WRITE_COUNT: usize = 16;
/// The names in one request. With the longest keys, fully escaped, they fit in a body of 64 KiB.
const MAX_NAME_COUNT: usize = 10;

fn read_lines(path: &Path) -> anyhow::Result<impl Iterator<Item = anyhow::Result<ArchivedWrite>>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let lines = serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter();
    let context = format!("{} is not an output of `dorado network export-archive`", path.display());
    Ok(lines.map(move |line| line.with_context(|| context.clone())))
}

/// Prints every archived write of `interval` as a JSON line.
pub async fn export_archive(client: &Client, interval: &KeyInterval) -> anyhow::Result<()> {
    let end = interval.end.as_ref().map(Key::to_string);
    let mut next_key = Some(interval.start.to_string());
    while let Some(start) = next_key {
        let page = client.list_archived_writes(&start, end.as_deref()).await?;
        for write in &page.writes {
            if !print_json_line(write)? {
                return Ok(());
            }
        }
        next_key = page.next_key;
    }
    Ok(())
}

#[derive(PartialEq)]
enum RestoreOutcome {
    Written,
    HasLaterWrite,
    Expired,
}

/// Applies `write`, unless its key has a later value.
async fn restore_write(client: &Client, write: ArchivedWrite) -> anyhow::Result<RestoreOutcome> {
    let ArchivedWrite { key, version, value, .. } = write;
    let value = (value.map(|value| base64_simd::STANDARD.decode_to_vec(value)).transpose())
        .with_context(|| format!("the value of key {key:?} is not base64"))?;
    let context = || format!("cannot write key {key:?}");
    let current = client.read_bases(vec![key.clone()]).await.with_context(context)?.remove(0);
    // Versions have a fixed length, so they compare as text.
    let precondition = match current.has_value {
        false => Precondition::IsAbsent,
        true if current.base < version => Precondition::HasVersion(current.base),
        true => return Ok(RestoreOutcome::HasLaterWrite),
    };
    let result = match value {
        Some(value) => client.put_if(&key, value, &precondition).await,
        None => client.delete_if(&key, &precondition).await,
    };
    match result {
        Ok(_) => Ok(RestoreOutcome::Written),
        Err(error) if error.is_precondition_failure() => Ok(RestoreOutcome::HasLaterWrite),
        Err(error) if error.get_status() == Some(409) => Ok(RestoreOutcome::Expired),
        Err(error) => Err(error).with_context(context),
    }
}

/// Applies each `late` write in `path` that is a delete or has its value.
pub async fn restore_archive(client: &Client, path: &Path) -> anyhow::Result<()> {
    let writes = read_lines(path)?.filter(|write| {
        let Ok(write) = write else { return true };
        write.status == "late" && (write.deleted || write.value.is_some())
    });
    let restores = stream::iter(writes).map(async |write| restore_write(client, write?).await);
    let outcomes: Vec<_> = restores.buffer_unordered(CONCURRENT_WRITE_COUNT).try_collect().await?;
    let count_outcomes = |expected| outcomes.iter().filter(|outcome| **outcome == expected).count();
    println!(
        "Restored {} writes. {} keys have a later one, and {} have expired.",
        count_outcomes(RestoreOutcome::Written),
        count_outcomes(RestoreOutcome::HasLaterWrite),
        count_outcomes(RestoreOutcome::Expired)
    );
    Ok(())
}

/// Returns true if the export lacks a value that neither the range has nor its own generation has replaced.
fn is_value_unsaved(write: &ArchivedWrite) -> bool {
    !write.deleted && write.value.is_none() && !["applied", "superseded"].contains(&&*write.status)
}

/// Deletes the archived writes that the JSON lines in `path` name. A malformed file deletes nothing. Unless
/// `is_forced`, it keeps the fragments of unsaved values, which the archives of absent peers may complete.
pub async fn discard_archive(client: &Client, path: &Path, is_forced: bool) -> anyhow::Result<()> {
    let (mut names, mut kept_count) = (Vec::new(), 0);
    for write in read_lines(path)? {
        let write = write?;
        if is_value_unsaved(&write) && !is_forced {
            kept_count += 1;
        } else {
            names.push(ArchivedWriteName { key: write.key, version: write.version });
        }
    }
    let mut discarded_count = 0;
    for batch in names.chunks(MAX_NAME_COUNT) {
        discarded_count += client.discard_archived_writes(batch).await?;
    }
    println!("Discarded {discarded_count} of the {} named writes.", names.len() + kept_count);
    if kept_count > 0 {
        println!(
            "Kept {kept_count} writes whose values the file lacks. Export them again when more peers \
             have returned, or pass --force to give them up."
        );
    }
    Ok(())
}

/// Merges the archives of `interval`. Returns the number of merged values, and the number of
/// archived writes that their ranges lack.
pub async fn merge_archives(
    client: &Client,
    interval: &KeyInterval,
    closure: Option<&MergeClosure>,
) -> Result<(usize, usize), ClientError> {
    let end = interval.end.as_ref().map(Key::to_string);
    let (mut next_key, mut merged_count, mut remaining_count) =
        (Some(interval.start.to_string()), 0, 0);
    while let Some(start) = next_key {
        let page = client.merge_archived_writes(&start, end.as_deref(), closure).await?;
        merged_count += page.merged_count;
        remaining_count += page.remaining_count;
        next_key = page.next_key;
    }
    Ok((merged_count, remaining_count))
}
