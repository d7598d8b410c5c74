//! `dorado network export-archive`, `restore-archive` and `discard-archive`, and the merges of `close-loss` and `accept-restore`.

use std::{fs::File, io::BufReader, path::Path};

use anyhow::{Context, ensure};
use dorado_client::{
    ArchiveMergeReport, ArchivedWrite, ArchivedWriteName, Client, ClientError, MergeClosure,
    RestoreReceipt,
};
use dorado_core::{Key, KeyInterval};

use super::print_json_line;
use crate::terminal::{check_input_is_terminal, read_answer};

/// The limits after which a request of a restore takes no further line.
const MAX_RESTORED_LINE_COUNT: usize = 1000;
const MAX_RESTORED_BYTES: usize = 1 << 20;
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

/// Applies each write in `path` that is the newest of its key. The peer decides that, because the status in
/// the file may be outdated.
pub async fn restore_archive(client: &Client, path: &Path) -> anyhow::Result<()> {
    let mut lines = read_lines(path)?.peekable();
    let (mut batch, mut batch_bytes, mut total) = (Vec::new(), 0, RestoreReceipt::default());
    while let Some(write) = lines.next().transpose()? {
        if write.deleted || write.value.is_some() {
            batch_bytes += write.key.len() + write.value.as_ref().map_or(0, String::len);
            batch.push(write);
        }
        if lines.peek().is_none()
            || batch.len() == MAX_RESTORED_LINE_COUNT
            || batch_bytes >= MAX_RESTORED_BYTES
        {
            let receipt = client.restore_archived_writes(&batch).await?;
            total.restored_count += receipt.restored_count;
            total.skipped_count += receipt.skipped_count;
            total.expired_count += receipt.expired_count;
            (batch, batch_bytes) = (Vec::new(), 0);
        }
    }
    println!(
        "Restored {} writes. {} keys have that write, a later one or an unconfirmed one, and {} have expired.",
        total.restored_count, total.skipped_count, total.expired_count
    );
    Ok(())
}

/// Returns true if the export lacks a value that neither the range has nor its own generation has replaced.
/// So it does for an unconfirmed write, which only the archives can show to be the last.
fn is_value_unsaved(write: &ArchivedWrite) -> bool {
    write.status == "unconfirmed"
        || !write.deleted
            && write.value.is_none()
            && !["applied", "superseded"].contains(&&*write.status)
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
            "Kept {kept_count} writes that are unconfirmed, or whose values the file lacks. Run \
             `dorado network close-loss` again when more peers have returned, or pass --force to give them up."
        );
    }
    Ok(())
}

fn print_retractions(report: &ArchiveMergeReport) {
    if report.retracted_count > 0 {
        println!(
            "Deleted {} outdated values as a closed loss, because too few peers have returned with \
             their newer writes. Import the backup again, or run `dorado network close-loss` when more return.",
            report.retracted_count
        );
    }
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
        print_retractions(&page);
        next_key = page.next_key;
    }
    Ok((merged_count, remaining_count))
}

/// Returns the first key of `interval` whose archived value is unconfirmed and decodable.
async fn find_unconfirmed_key(
    client: &Client,
    interval: &KeyInterval,
) -> Result<Option<String>, ClientError> {
    let end = interval.end.as_ref().map(Key::to_string);
    let mut next_key = Some(interval.start.to_string());
    while let Some(start) = next_key {
        let page = client.list_archived_writes(&start, end.as_deref()).await?;
        let mut writes = page.writes.into_iter();
        if let Some(write) =
            writes.find(|write| write.status == "unconfirmed" && write.value.is_some())
        {
            return Ok(Some(write.key));
        }
        next_key = page.next_key;
    }
    Ok(None)
}

/// Merges the unconfirmed writes of `interval` if `is_forced`, as those of spares and backups that returned after
/// a declaration. Asks first, unless `is_confirmed`.
pub async fn accept_archives(
    client: &Client,
    interval: &KeyInterval,
    is_forced: bool,
    is_confirmed: bool,
) -> anyhow::Result<()> {
    let mut next_key = find_unconfirmed_key(client, interval).await.unwrap_or_else(|error| {
        // A range that is still to be declared lost cannot be read.
        eprintln!("warning: the archives of earlier losses were not examined: {error}");
        None
    });
    let Some(key) = &next_key else { return Ok(()) };
    println!(
        "Archives have unconfirmed values, such as that of {key:?}: holders that have not returned may have \
         overwritten or deleted them."
    );
    if !is_forced {
        println!(
            "Start those holders and run `dorado network close-loss`, or pass --force to accept the values."
        );
        return Ok(());
    }
    if !is_confirmed {
        check_input_is_terminal()?;
        let answer = read_answer("Type \"yes\" to accept the archived values:")?;
        ensure!(answer == "yes", "not confirmed; no archived value was accepted");
    }
    let (end, mut merged_count) = (interval.end.as_ref().map(Key::to_string), 0);
    while let Some(start) = next_key {
        let page = client.accept_archived_writes(&start, end.as_deref()).await?;
        print_retractions(&page);
        (next_key, merged_count) = (page.next_key, merged_count + page.merged_count);
    }
    println!("Accepted {merged_count} archived values.");
    if let Some(key) = find_unconfirmed_key(client, interval).await? {
        eprintln!(
            "warning: some values are not accepted, such as that of {key:?}. An earlier merge may have \
             found a later delete, or the key has another value in an open loss. Run `dorado network \
             close-loss` when further holders return. `export-archive` prints the values."
        );
    }
    Ok(())
}
