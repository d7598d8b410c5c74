//! `dorado delete-range`: a scan of keys, and a tombstone for each. It is not atomic.
//!
//! A tombstone replaces only the version that the scan returned.

use std::{
    collections::HashSet,
    hash::{BuildHasher, RandomState},
    process::ExitCode,
};

use anyhow::ensure;
use dorado_client::{
    BatchCondition, BatchWrite, ConditionalWrite, MissingInterval, Precondition, ScanParameters,
    ScanRecord, Timestamp,
};
use dorado_readings::split_reading_key;
use serde::Serialize;
use tokio::task::JoinSet;

use super::{
    Target,
    bounds::ScanBounds,
    retry::{RetryingClient, WriteFailure, retry_while_overloaded},
    scan::{INCOMPLETE_EXIT_CODE, report_missing_intervals},
    selection::Selection,
};
use crate::{
    create_usage_error,
    terminal::{check_input_is_terminal, create_progress_bar, print_json, read_answer},
};

const BATCH_KEY_COUNT: usize = 2000;
const CONCURRENT_BATCH_COUNT: usize = 4;

/// The arguments of `delete-range`.
#[derive(Debug, clap::Args)]
pub struct DeleteRangeArguments {
    #[command(flatten)]
    bounds: ScanBounds,
    /// Count the keys, and delete nothing
    #[arg(long)]
    dry_run: bool,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Default, Serialize)]
struct Report {
    matched_count: u64,
    matched_bytes: u64,
    first_key: Option<String>,
    last_key: Option<String>,
    deleted_count: u64,
    /// Keys that were written after the scan had returned them, and keep that value.
    rewritten_count: u64,
    /// Tombstones that were not acknowledged, and may or may not take effect.
    failed_count: u64,
    /// False if the bounds may contain further keys.
    complete: bool,
    missing: Vec<MissingInterval>,
}

/// Deletes the keys, and prints the report.
pub async fn run_delete_range(arguments: DeleteRangeArguments) -> anyhow::Result<ExitCode> {
    let now = Timestamp::now();
    let parameters = ScanParameters { keys_only: true, ..arguments.bounds.create_parameters(now)? };
    let selection = Selection::new(&arguments.bounds, parameters.clone(), now)?;
    // An empty bound is no bound, and is what an unset shell variable gives.
    let bounds = [&parameters.start, &parameters.end, &parameters.prefix];
    let has_period = arguments.bounds.has_period();
    if !has_period && bounds.iter().all(|bound| bound.is_none())
        || bounds.contains(&&Some(String::new()))
    {
        return Err(create_usage_error(
            "set --station, --before, --prefix, --start or --end, and not to an empty value",
        ));
    }
    let client = RetryingClient::connect(&arguments.target).await?;
    let needs_confirmation = !arguments.dry_run && !arguments.yes;
    if needs_confirmation {
        check_input_is_terminal()?;
    }
    let is_preview = arguments.dry_run || needs_confirmation;
    // A key that is not a reading's is kept with a period: `8812/1799334000` sorts before
    // `8812/2020`, whatever time it stands for.
    let is_selected = |record: &ScanRecord| !has_period || split_reading_key(&record.key).is_some();
    let (hasher, mut shown_hashes) = (RandomState::new(), HashSet::new());
    let hash_record = |record: &ScanRecord| hasher.hash_one((&record.key, &record.version));
    let select_record = |record: &ScanRecord| {
        shown_hashes.extend(needs_confirmation.then(|| hash_record(record)));
        is_selected(record)
    };
    let mut report = process_keys(&client, &selection, select_record, is_preview).await?;
    if needs_confirmation && confirm_deletion(&report)? {
        let preview_gaps = report.missing;
        let was_shown = |record: &ScanRecord| {
            is_selected(record) && shown_hashes.contains(&hash_record(record))
        };
        report = process_keys(&client, &selection, was_shown, false).await?;
        // What the preview could not read is kept too.
        if !preview_gaps.is_empty() && report.complete {
            (report.complete, report.missing) = (false, preview_gaps);
        }
    }
    print_json(&report)?;
    report_missing_intervals("scan", &report.missing);
    ensure!(
        report.failed_count == 0,
        "{} keys may not be deleted; run the command again",
        report.failed_count
    );
    Ok(if report.complete { ExitCode::SUCCESS } else { ExitCode::from(INCOMPLETE_EXIT_CODE) })
}

/// Returns false if there is nothing to ask about. Fails unless the user agrees.
fn confirm_deletion(report: &Report) -> anyhow::Result<bool> {
    let (Some(first), Some(last)) = (&report.first_key, &report.last_key) else {
        ensure!(report.complete, "scan is incomplete; nothing was deleted");
        return Ok(false);
    };
    let qualifier = if report.complete { "" } else { "at least " };
    let count = report.matched_count;
    let answer =
        read_answer(&format!("Delete {qualifier}{count} keys, from {first:?} to {last:?}? [y/N]"))?;
    ensure!(matches!(answer.to_lowercase().as_str(), "y" | "yes"), "nothing was deleted");
    Ok(true)
}

/// The keys of a batch that were not deleted.
#[derive(Default)]
struct BatchOutcome {
    rewritten_count: usize,
    /// Each key whose tombstone was not acknowledged, with the error.
    failures: Vec<(String, String)>,
}

fn create_delete(record: &ScanRecord) -> ConditionalWrite {
    ConditionalWrite {
        write: BatchWrite { key: record.key.clone(), value: None },
        condition: BatchCondition::Precondition(Precondition::HasVersion(record.version.clone())),
    }
}

async fn delete_keys(client: &RetryingClient, deletes: Vec<ConditionalWrite>) -> BatchOutcome {
    let mut outcome = BatchOutcome::default();
    for (index, failure) in client.write_batch(&deletes).await {
        match failure {
            // A peer reports a key without a value only once 12 holders agree, as for a delete.
            WriteFailure::Conflict { has_value, .. } => {
                outcome.rewritten_count += usize::from(has_value);
            }
            WriteFailure::Error(_, error) => {
                outcome.failures.push((deletes[index].write.key.clone(), error));
            }
        }
    }
    outcome
}

async fn process_keys(
    client: &RetryingClient,
    selection: &Selection,
    mut select_record: impl FnMut(&ScanRecord) -> bool,
    is_dry_run: bool,
) -> anyhow::Result<Report> {
    let bar = create_progress_bar(0, "[{elapsed_precise}] {human_pos} keys");
    let mut scan = retry_while_overloaded(|| selection.start_scan(client.get_client())).await?;
    let (mut report, mut writes, mut batches) = (Report::default(), Vec::new(), JoinSet::new());
    loop {
        let next = scan.read_record().await;
        if let Ok(Some(record)) = &next
            && select_record(record)
        {
            report.matched_count += 1;
            report.matched_bytes += u64::from(record.size);
            report.first_key.get_or_insert_with(|| record.key.clone());
            report.last_key.get_or_insert_default().clone_from(&record.key);
            writes.extend((!is_dry_run).then(|| create_delete(record)));
            bar.inc(1);
        }
        let has_ended = !matches!(next, Ok(Some(_)));
        if writes.len() == BATCH_KEY_COUNT || has_ended && !writes.is_empty() {
            let (client, writes) = (client.clone(), std::mem::take(&mut writes));
            batches.spawn(async move { (writes.len(), delete_keys(&client, writes).await) });
        }
        while (has_ended || batches.len() == CONCURRENT_BATCH_COUNT)
            && let Some(result) = batches.join_next().await
        {
            let (write_count, BatchOutcome { rewritten_count, failures }) = result?;
            report.deleted_count += (write_count - rewritten_count - failures.len()) as u64;
            report.rewritten_count += rewritten_count as u64;
            report.failed_count += failures.len() as u64;
            bar.suspend(|| {
                failures.iter().for_each(|(key, error)| eprintln!("cannot delete {key:?}: {error}"))
            });
        }
        match next {
            Ok(Some(_)) => {}
            Ok(None) => {
                let summary = scan.finish().await?;
                return Ok(Report {
                    complete: summary.complete,
                    missing: summary.missing,
                    ..report
                });
            }
            Err(error) => {
                let parameters = &selection.parameters;
                // Only the summary names the intervals that were skipped between the records.
                let start = parameters.start.as_ref().or(parameters.prefix.as_ref());
                let (start, end) = (start.cloned().unwrap_or_default(), parameters.end.clone());
                report.missing.push(MissingInterval {
                    start,
                    end,
                    reason: error.to_string(),
                    ..Default::default()
                });
                return Ok(report);
            }
        }
    }
}
