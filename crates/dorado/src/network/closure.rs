//! `dorado network close-loss`.

use std::{collections::BTreeMap, pin::pin};

use anyhow::{Context, ensure};
use dorado_client::{Client, ClientError, LossClosure, MergeClosure, RangeState, Timestamp};
use dorado_core::{
    KeyInterval,
    quorum::{READ_QUORUM, SLOT_COUNT},
};
use futures::{StreamExt, TryStreamExt, stream};

use super::archive::merge_archives;
use crate::{
    client::{
        damage::{create_interval, list_range_pages, list_unavailable_pages},
        format_interval,
    },
    terminal::{check_input_is_terminal, read_answer},
};

/// Ranges that are examined or closed at a time.
const CONCURRENT_RANGE_COUNT: usize = 16;
/// The JSON bytes of the keys and versions in one request. A body may have 64 KiB with its bounds.
const MAX_LISTED_BYTES: usize = 48_000;

/// A loss that is not closed: a declared range, or the span of one range's unavailable keys.
struct OpenLoss {
    /// The keys of its range.
    range: KeyInterval,
    start: String,
    end: Option<String>,
    generation: u32,
    is_declared: bool,
    /// The version of each unavailable key.
    versions: BTreeMap<String, String>,
}

/// Closes the loss in the range of `key`, or else every loss in `interval`. Asks first, unless
/// `is_confirmed`. Only the search for the losses surveys the other ranges.
pub async fn close_loss(
    client: &Client,
    key: Option<&str>,
    interval: KeyInterval,
    merges_archives: bool,
    is_confirmed: bool,
) -> anyhow::Result<()> {
    let interval = key.map_or(interval, |key| KeyInterval::from_key(&key.into()));
    let (mut losses, mut unreadable_count) =
        list_losses(client, interval.clone(), key.is_some()).await?;
    if key.is_none() && losses.is_empty() && unreadable_count == 0 {
        eprintln!("No holder knows of a loss. Reading every value, to find corrupt ones.");
        (losses, unreadable_count) = list_losses(client, interval.clone(), true).await?;
    }
    if !losses.is_empty() {
        confirm_losses(&losses, is_confirmed)?;
        let ranges: Vec<_> = losses.iter().map(|loss| loss.range.intersect(&interval)).collect();
        close_losses(client, losses, &interval, merges_archives).await?;
        let listings = stream::iter(ranges).map(|range| list_losses(client, range, key.is_some()));
        let listings: Vec<_> = listings.buffered(CONCURRENT_RANGE_COUNT).try_collect().await?;
        ensure!(
            listings.iter().all(|(remaining, unreadable_count)| remaining.is_empty() && *unreadable_count == 0),
            "further keys have become unreadable since the listing, and were not deleted: start \
             their peers, or run this command again"
        );
    } else if unreadable_count == 0 {
        println!("No loss is open.");
        if merges_archives && key.is_none() {
            // Peers may have returned since the closure, or an earlier run may have stopped after it.
            let counts = merge_archives(client, &interval, None).await;
            let counts = counts.context("cannot merge the archives of earlier losses")?;
            if counts.0 > 0 {
                print_merge_counts(counts);
            }
        }
    }
    ensure!(
        unreadable_count == 0,
        "{unreadable_count} ranges have too few holders, and were not closed: start their peers, or \
         run `dorado network declare-lost`"
    );
    Ok(())
}

/// Returns the losses in the ranges of `interval`, and how many ranges cannot be examined.
///
/// A holder counts a corrupt fragment as stored until its scrub, so such a loss is certain to be found
/// only with `reads_complete_ranges`, which reads every value of `interval`.
async fn list_losses(
    client: &Client,
    interval: KeyInterval,
    reads_complete_ranges: bool,
) -> Result<(Vec<OpenLoss>, usize), ClientError> {
    let mut losses = Vec::new();
    let mut unreadable_count = 0;
    let mut pages = pin!(list_range_pages(client, interval));
    while let Some(page) = pages.try_next().await? {
        let (readable, unreadable): (Vec<_>, Vec<_>) =
            page.ranges.into_iter().partition(|range| range.synced_count >= READ_QUORUM);
        unreadable_count += unreadable.len() + page.unknown.len();
        let found = stream::iter(readable)
            .map(|range| find_loss(client, range, reads_complete_ranges))
            .buffered(CONCURRENT_RANGE_COUNT);
        losses.extend(found.try_collect::<Vec<_>>().await?.into_iter().flatten());
    }
    Ok((losses, unreadable_count))
}

async fn find_loss(
    client: &Client,
    range: RangeState,
    reads_complete_ranges: bool,
) -> Result<Option<OpenLoss>, ClientError> {
    let mut versions = BTreeMap::new();
    let interval = create_interval(&range.start, range.end.as_deref());
    if reads_complete_ranges || range.complete_count < SLOT_COUNT {
        let mut pages = pin!(list_unavailable_pages(client, interval.clone()));
        while let Some(page) = pages.try_next().await? {
            versions.extend(page.keys.into_iter().map(|found| (found.key, found.version)));
        }
    }
    let (start, end) = match versions.keys().next().zip(versions.keys().next_back()) {
        _ if range.open_loss => (range.start, range.end),
        Some((first_key, last_key)) => (first_key.clone(), Some(format!("{last_key}\0"))),
        None => return Ok(None),
    };
    Ok(Some(OpenLoss {
        range: interval,
        start,
        end,
        generation: range.generation,
        is_declared: range.open_loss,
        versions,
    }))
}

fn confirm_losses(losses: &[OpenLoss], is_confirmed: bool) -> anyhow::Result<()> {
    for loss in losses {
        let contents = match (loss.is_declared, loss.versions.len()) {
            (true, 0) => "declared lost".into(),
            (true, count) => {
                format!("declared lost, and {count} later keys have too few fragments")
            }
            (false, count) => format!("{count} keys have too few fragments"),
        };
        println!("{}: {contents}.", format_interval(&loss.start, loss.end.as_deref()));
    }
    println!(
        "Closing a loss merges the archives of running peers, and deletes its other keys that were \
         not restored."
    );
    if !is_confirmed {
        check_input_is_terminal()?;
        let answer = read_answer("Type \"yes\" to close the loss:")?;
        ensure!(answer == "yes", "not confirmed; nothing was closed");
    }
    Ok(())
}

/// Divides `versions` into at least one batch, each of which fits in a request.
fn divide_versions(versions: BTreeMap<String, String>) -> Vec<BTreeMap<String, String>> {
    let mut batches = Vec::new();
    let mut batch = BTreeMap::new();
    let mut batch_bytes = 0;
    for (key, version) in versions {
        let byte_count = serde_json::json!([key, version]).to_string().len();
        if batch_bytes + byte_count > MAX_LISTED_BYTES {
            batches.push(std::mem::take(&mut batch));
            batch_bytes = 0;
        }
        batch_bytes += byte_count;
        batch.insert(key, version);
    }
    batches.push(batch);
    batches
}

/// Joins the `losses` that overlap, as those of hash partitions do. Returns them by their keys.
fn group_losses(mut losses: Vec<OpenLoss>) -> Vec<(KeyInterval, Vec<OpenLoss>)> {
    losses.sort_by(|first, second| first.start.cmp(&second.start));
    let mut groups: Vec<(KeyInterval, Vec<OpenLoss>)> = Vec::new();
    for loss in losses {
        match groups.last_mut().filter(|(span, _)| span.overlaps(&loss.range)) {
            Some((span, members)) => {
                *span = span.extend(&loss.range);
                members.push(loss);
            }
            None => groups.push((loss.range.clone(), vec![loss])),
        }
    }
    groups
}

/// Returns the number of deleted keys.
async fn record_closures(
    client: &Client,
    losses: Vec<OpenLoss>,
    unix_time_s: u32,
) -> anyhow::Result<u64> {
    let closures = stream::iter(losses).map(async |loss| {
        let OpenLoss { start, end, generation, versions, .. } = loss;
        let mut closure = LossClosure { start, end, generation, unix_time_s, versions: None };
        let mut cleared_count = 0;
        for batch in divide_versions(versions) {
            closure.versions = Some(batch);
            cleared_count += client.close_loss(&closure).await?;
        }
        Ok::<_, ClientError>(cleared_count)
    });
    let cleared_counts: Vec<u64> =
        (closures.buffer_unordered(CONCURRENT_RANGE_COUNT).try_collect().await)
            .context("some losses may not be closed; run this command again")?;
    Ok(cleared_counts.iter().sum())
}

/// Merges and closes the declared losses in key order, so that the archives of each make space for the
/// next. It then merges the rest of `interval`, in which `losses` were found.
async fn close_losses(
    client: &Client,
    losses: Vec<OpenLoss>,
    interval: &KeyInterval,
    merges_archives: bool,
) -> anyhow::Result<()> {
    let unix_time_s =
        Timestamp::now().as_second().try_into().context("this machine's clock is wrong")?;
    let loss_count = losses.len();
    let (declared, unmerged): (Vec<_>, Vec<_>) =
        losses.into_iter().partition(|loss| loss.is_declared && merges_archives);
    let groups = group_losses(declared);
    // An interrupted run may have closed the preceding keys without deleting their archived rows.
    if let Some((span, _)) = groups.first().filter(|(span, _)| interval.start < span.start) {
        let closed = KeyInterval { start: interval.start.clone(), end: Some(span.start.clone()) };
        if let Err(error) = merge_archives(client, &closed, None).await {
            eprintln!("warning: the archives of earlier losses were not examined: {error}");
        }
    }
    let (mut merged_count, mut cleared_count) = (0, 0);
    let spans = groups.iter().map(|(span, _)| span).chain(unmerged.iter().map(|loss| &loss.range));
    let merged_interval = spans.fold(interval.clone(), |merged, span| merged.extend(span));
    for (span, losses) in groups {
        let (start, generation) = (span.start.to_string(), losses[0].generation);
        let closure = MergeClosure { start, generation, unix_time_s };
        let counts = merge_archives(client, &span, Some(&closure)).await;
        merged_count += counts.context("the keys that are not merged keep their open loss; run this command again, or pass --skip-merge to leave the archives exportable")?.0;
        cleared_count += record_closures(client, losses, unix_time_s).await?;
        // Once the loss is closed, a merge deletes the archived rows that the ranges have.
        let counts = merge_archives(client, &span, None).await;
        merged_count +=
            counts.context("the merged writes are still archived too; run this command again")?.0;
    }
    cleared_count += record_closures(client, unmerged, unix_time_s).await?;
    println!(
        "Closed the loss in {loss_count} ranges, and deleted {cleared_count} keys that had too few \
         fragments."
    );
    if merges_archives {
        let counts = merge_archives(client, &merged_interval, None).await;
        let (late_count, remaining_count) =
            counts.context("cannot merge the other archives; run this command again")?;
        print_merge_counts((merged_count + late_count, remaining_count));
    }
    Ok(())
}

fn print_merge_counts((merged_count, remaining_count): (usize, usize)) {
    if merged_count + remaining_count > 0 {
        println!(
            "Merged {merged_count} archived values. {remaining_count} other writes stay archived: \
             see `dorado network export-archive`."
        );
    }
}
