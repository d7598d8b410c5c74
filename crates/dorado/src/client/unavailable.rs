//! `dorado unavailable`: lists and clears keys that have too few fragments.
//!
//! A missing interval does not say which keys it hides. Entries outlive fragments, so a scan of
//! keys only names the candidates, and a get decides each. What that scan cannot read either is
//! printed as an interval, so nothing is omitted.

use std::process::ExitCode;

use anyhow::ensure;
use dorado_client::{Client, ClientError, ScanParameters, ScanRecord, Timestamp, UNAVAILABLE_CODE};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};

use super::{Target, bounds::ScanBounds, explain_write_error, scan::INCOMPLETE_EXIT_CODE};
use crate::{create_usage_error, terminal::print_json_line};

/// Requests in flight. Each may transfer one value, and more would time out on a slow link.
const CONCURRENT_REQUEST_COUNT: usize = 16;
/// The empty string is a valid bound, but not a valid key.
const LOWEST_KEY: &str = "\0";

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
        #[command(flatten)]
        target: Target,
    },
}

/// Runs a subcommand of `dorado unavailable`.
pub async fn run_unavailable_command(command: UnavailableCommand) -> anyhow::Result<ExitCode> {
    match command {
        UnavailableCommand::List { bounds, target } => {
            if bounds.spans_stations() {
                return Err(create_usage_error("--last, --since or --until requires --station"));
            }
            let parameters = bounds.create_parameters(Timestamp::now())?;
            list_unavailable(&target.connect().await?, &parameters).await
        }
        UnavailableCommand::Clear { keys, target } => {
            clear_keys(&target.connect().await?, &keys).await.map(|()| ExitCode::SUCCESS)
        }
    }
}

async fn list_unavailable(client: &Client, bounds: &ScanParameters) -> anyhow::Result<ExitCode> {
    let mut exit_code = ExitCode::SUCCESS;
    let mut print_finding = |finding| {
        exit_code = ExitCode::from(INCOMPLETE_EXIT_CODE);
        print_json_line(&finding)
    };
    'intervals: for missing in client.scan(bounds).await?.finish().await?.missing {
        // A scan joins adjacent missing intervals under the first one's reason, so each range is
        // examined separately.
        let mut next_start = Some(missing.start);
        while let Some(start) = next_start {
            next_start = (find_range_end(client, &start).await)
                .filter(|range_end| missing.end.as_ref().is_none_or(|end| range_end < end));
            let end = next_start.clone().or_else(|| missing.end.clone());
            if !examine_interval(client, start, end, &mut print_finding).await? {
                break 'intervals;
            }
        }
    }
    Ok(exit_code)
}

/// Returns the end of the range that contains the bound `start`, unless it is unbounded or unknown.
async fn find_range_end(client: &Client, start: &str) -> Option<String> {
    client.locate(start.max(LOWEST_KEY)).await.ok()?.end
}

/// Reports the findings in one interval. Returns false as soon as `print_finding` does.
async fn examine_interval(
    client: &Client,
    start: String,
    end: Option<String>,
    mut print_finding: impl FnMut(Value) -> anyhow::Result<bool>,
) -> anyhow::Result<bool> {
    let parameters =
        ScanParameters { start: Some(start), end, keys_only: true, ..Default::default() };
    let mut scan = client.scan(&parameters).await?;
    let records = stream::try_unfold(&mut scan, async |scan| {
        Ok(scan.read_record().await?.map(|record| (record, scan)))
    });
    let checks = records.map_ok(|record| check_record(client, record));
    let mut findings = Box::pin(checks.try_buffered(CONCURRENT_REQUEST_COUNT));
    while let Some(finding) = findings.try_next().await? {
        if let Some(finding) = finding
            && !print_finding(finding)?
        {
            return Ok(false);
        }
    }
    drop(findings);
    for unreadable in scan.finish().await?.missing {
        if !print_finding(json!(unreadable))? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns the line to print for `record` if a get of its key is unavailable.
async fn check_record(client: &Client, record: ScanRecord) -> Result<Option<Value>, ClientError> {
    let ScanRecord { key, version, size, .. } = record;
    match client.get(&key).await {
        Err(ClientError::Api { code, message, .. }) if code == UNAVAILABLE_CODE => {
            Ok(Some(json!({"key": key, "version": version, "size": size, "reason": message})))
        }
        result => result.map(|_| None),
    }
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
