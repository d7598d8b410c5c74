//! `dorado network export-archive` and `discard-archive`, and the merge of `close-loss`.

use std::{fs::File, io::BufReader, path::Path};

use anyhow::Context;
use dorado_client::{ArchivedWriteName, Client, ClientError};

use super::print_json_line;

/// The names in one request. With the longest keys, fully escaped, they fit in a body of 64 KiB.
const MAX_NAME_COUNT: usize = 10;

/// Prints every archived write as a JSON line.
pub async fn export_archive(client: &Client) -> anyhow::Result<()> {
    let mut next_key = Some(String::new());
    while let Some(start) = next_key {
        let page = client.list_archived_writes(&start, None).await?;
        for write in &page.writes {
            if !print_json_line(write)? {
                return Ok(());
            }
        }
        next_key = page.next_key;
    }
    Ok(())
}

/// Deletes the archived writes that the JSON lines in `path` name. A malformed file deletes nothing.
pub async fn discard_archive(client: &Client, path: &Path) -> anyhow::Result<()> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let lines = serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter();
    let names: Vec<ArchivedWriteName> = lines.collect::<Result<_, _>>().with_context(|| {
        format!("{} is not an output of `dorado network export-archive`", path.display())
    })?;
    let mut discarded_count = 0;
    for batch in names.chunks(MAX_NAME_COUNT) {
        discarded_count += client.discard_archived_writes(batch).await?;
    }
    println!("Discarded {discarded_count} of the {} named writes.", names.len());
    Ok(())
}

/// Merges the archives from `start` to `end`. Returns the number of merged values, and the number of
/// archived writes that their ranges lack.
pub async fn merge_archives(
    client: &Client,
    (start, end): &(String, Option<String>),
) -> Result<(usize, usize), ClientError> {
    let (mut next_key, mut merged_count, mut remaining_count) = (Some(start.clone()), 0, 0);
    while let Some(start) = next_key {
        let page = client.merge_archived_writes(&start, end.as_deref()).await?;
        merged_count += page.merged_count;
        remaining_count += page.remaining_count;
        next_key = page.next_key;
    }
    Ok((merged_count, remaining_count))
}
