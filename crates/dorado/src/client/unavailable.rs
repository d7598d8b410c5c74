//! `dorado unavailable`: lists and clears keys that have too few fragments.
//!
//! A survey of the ranges finds the unreadable ones without a timeout for each. The peer then reads
//! the values of the others, because a fragment can be corrupt without its holder knowing.

use std::{pin::pin, process::ExitCode};

use anyhow::ensure;
use dorado_client::{Client, ClientError, MissingCause, MissingInterval, RangePage};
use dorado_core::{Direction, Key, KeyInterval};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};

use super::{
    Target,
    bounds::ScanBounds,
    damage::{create_interval, find_range_gap, list_range_pages, list_unavailable_pages},
    explain_write_error,
    scan::INCOMPLETE_EXIT_CODE,
};
use crate::terminal::print_json_line;

/// Requests in flight. Each may transfer values, and more would time out on a slow link.
const CONCURRENT_REQUEST_COUNT: usize = 16;

/// The subcommands of `dorado unavailable`.
#[derive(Debug, clap::Subcommand)]
pub enum UnavailableCommand {
    /// Print unavailable keys and unreadable intervals as JSON lines, and exit with 4 if any exist
    List {
        #[command(flatten)]
        bounds: ScanBounds,
        #[command(flatten)]
        target: Target,
    },
    /// Delete keys that have too few fragments. A readable key is refused
    Clear {
        /// Keys that `dorado unavailable list` printed
        #[arg(value_name = "KEY", required = true)]
        keys: Vec<String>,
        /// Count silent peers as lost. If they are only partitioned or paused, this destroys intact data
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        target: Target,
    },
}

/// Runs a subcommand of `dorado unavailable`.
pub async fn run_unavailable_command(command: UnavailableCommand) -> anyhow::Result<ExitCode> {
    match command {
        UnavailableCommand::List { bounds, target } => {
            let interval = bounds.create_interval()?;
            list_unavailable(&target.connect().await?, interval).await
        }
        UnavailableCommand::Clear { keys, force, target } => {
            let client = target.connect().await?.with_force(force);
            clear_keys(&client, &keys).await.map(|()| ExitCode::SUCCESS)
        }
    }
}

async fn list_unavailable(client: &Client, interval: KeyInterval) -> anyhow::Result<ExitCode> {
    let mut exit_code = ExitCode::SUCCESS;
    let mut unread = Some(interval.clone());
    let mut pages = pin!(list_range_pages(client, interval));
    while let Some(page) = pages.try_next().await? {
        let parts = stream::iter(divide_interval(&mut unread, page));
        let findings = parts.map(|(part, gap)| examine_interval(client, part, gap));
        let mut findings = pin!(findings.buffered(CONCURRENT_REQUEST_COUNT));
        while let Some(findings) = findings.try_next().await? {
            for finding in findings {
                exit_code = ExitCode::from(INCOMPLETE_EXIT_CODE);
                if !print_json_line(&finding)? {
                    return Ok(exit_code);
                }
            }
        }
    }
    Ok(exit_code)
}

/// Removes the keys of `page` from `unread`, and returns them cut at every bound of a range. Each part
/// has the gap of one of its partitions, if there is any.
fn divide_interval(
    unread: &mut Option<KeyInterval>,
    page: RangePage,
) -> Vec<(KeyInterval, Option<MissingInterval>)> {
    let mut gaps: Vec<_> = page.ranges.iter().filter_map(find_range_gap).collect();
    gaps.extend(page.unknown);
    gaps.sort_by_key(|gap| gap.cause != MissingCause::Unreadable);
    let range_starts = page.ranges.iter().map(|range| &range.start);
    let gap_bounds = gaps.iter().flat_map(|gap| gap.end.iter().chain([&gap.start]));
    let mut bounds: Vec<_> =
        range_starts.chain(gap_bounds).map(|bound| Some(Key::from(&**bound))).collect();
    let page_end = page.next_key.map(Key::from);
    bounds.retain(|bound| page_end.is_none() || *bound < page_end);
    bounds.sort();
    bounds.push(page_end);
    let mut parts = Vec::new();
    for end in bounds {
        let Some(interval) = unread.clone() else { break };
        let part = interval.intersect(&KeyInterval { start: Key::default(), end });
        if !part.is_empty() {
            *unread = interval.get_remainder(&part, Direction::Forward);
            let gap = gaps
                .iter()
                .find(|gap| create_interval(&gap.start, gap.end.as_deref()).overlaps(&part));
            parts.push((part, gap.cloned()));
        }
    }
    parts
}

/// Returns the lines to print for `part`.
async fn examine_interval(
    client: &Client,
    part: KeyInterval,
    gap: Option<MissingInterval>,
) -> Result<Vec<Value>, ClientError> {
    let mut findings = Vec::new();
    if let Some(gap) = gap {
        let end = part.end.as_ref().map(Key::to_string);
        let gap = MissingInterval { start: part.start.to_string(), end, ..gap };
        findings.push(json!(gap));
        if gap.cause == MissingCause::Unreadable {
            return Ok(findings);
        }
    }
    let mut pages = pin!(list_unavailable_pages(client, part));
    while let Some(page) = pages.try_next().await? {
        findings.extend(page.keys.iter().map(|key| json!(key)));
        findings.extend(page.unreadable.map(|gap| json!(gap)));
    }
    Ok(findings)
}

/// Tries every key, and fails if any was not cleared.
async fn clear_keys(client: &Client, keys: &[String]) -> anyhow::Result<()> {
    let mut failure_count = 0;
    let clears = stream::iter(keys).map(async |key| (key, client.clear_unavailable_key(key).await));
    let mut clears = Box::pin(clears.buffered(CONCURRENT_REQUEST_COUNT));
    while let Some((key, result)) = clears.next().await {
        match result.map_err(explain_write_error) {
            Ok(receipt) => {
                print_json_line(&json!({"key": key, "version": receipt.version}))?;
            }
            Err(error) => {
                failure_count += 1;
                eprintln!("cannot clear {key:?}: {error:#}");
            }
        }
    }
    ensure!(failure_count == 0, "{failure_count} of {} keys were not cleared", keys.len());
    Ok(())
}
