//! `dorado network export-archive`, `restore-archive` and `discard-archive`, and the merge of `close-loss`.

use std::{fs::File, io::BufReader, path::Path};

use anyhow::Context;
use dorado_client::{
    ArchivedWrite, ArchivedWriteName, Client, ClientError, MergeClosure, Precondition,
};
use dorado_core::{Key, KeyInterval};
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;

use super::print_json_line;

/// The puts that are in flight together.
const CONCURRENT_PUT_COUNT: usize = 16;
/// The names in one request. With the longest keys, fully escaped, they fit in a body of 64 KiB.
const MAX_NAME_COUNT: usize = 10;

fn read_lines<T: DeserializeOwned>(
    path: &Path,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<T>>> {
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

/// Puts each `late` value in `path` whose key has no value. Only the first line of a key counts, which is
/// its newest write.
pub async fn restore_archive(client: &Client, path: &Path) -> anyhow::Result<()> {
    let mut last_key = None;
    let writes = read_lines(path)?.filter(|write: &anyhow::Result<ArchivedWrite>| {
        let Ok(write) = write else { return true };
        let is_newest = last_key.replace(write.key.clone()).is_none_or(|last| last != write.key);
        is_newest && write.status == "late" && write.value.is_some()
    });
    let puts = stream::iter(writes).map(async |write| {
        let ArchivedWrite { key, value, .. } = write?;
        let value = (base64_simd::STANDARD.decode_to_vec(value.unwrap_or_default()))
            .with_context(|| format!("the value of key {key:?} is not base64"))?;
        match client.put_if(&key, value, &Precondition::IsAbsent).await {
            Err(error) if error.get_status() == Some(412) => Ok(false),
            result => result.map(|_| true).with_context(|| format!("cannot write key {key:?}")),
        }
    });
    let results: Vec<bool> = puts.buffer_unordered(CONCURRENT_PUT_COUNT).try_collect().await?;
    let written_count = results.iter().filter(|is_written| **is_written).count();
    println!(
        "Restored {written_count} values. {} keys already had one.",
        results.len() - written_count
    );
    Ok(())
}

/// Deletes the archived writes that the JSON lines in `path` name. A malformed file deletes nothing.
pub async fn discard_archive(client: &Client, path: &Path) -> anyhow::Result<()> {
    let names: Vec<ArchivedWriteName> = read_lines(path)?.collect::<Result<_, _>>()?;
    let mut discarded_count = 0;
    for batch in names.chunks(MAX_NAME_COUNT) {
        discarded_count += client.discard_archived_writes(batch).await?;
    }
    println!("Discarded {discarded_count} of the {} named writes.", names.len());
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
