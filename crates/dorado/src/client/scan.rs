//! The `scan` command. It exits with 0 only after a summary that says the scan is complete, or when
//! the reader of its output has asked for no more.

use std::{
    io::{IsTerminal, Write},
    path::PathBuf,
    process::ExitCode,
};

use clap::ValueEnum;
use dorado_client::{
    Client, ClientError, ClosedLoss, MissingInterval, ScanParameters, ScanRecord, ScanSummary,
    Timestamp,
    codec::{RecordView, StreamFormat},
};
use dorado_readings::limits::RowLimits;
use dorado_tables::export::{ExportFormat, OtherValues, Resources, create_limited_exporter};

use super::{
    Target,
    bounds::ScanBounds,
    format_interval,
    output::{Output, is_broken_pipe},
    selection::{SelectedScan, Selection},
};
use crate::{create_usage_error, process::StopSignals};

/// The exit code of a scan that may have omitted keys.
pub const INCOMPLETE_EXIT_CODE: u8 = 4;

/// The arguments of `scan`.
#[derive(Debug, clap::Args)]
pub struct ScanArguments {
    #[command(flatten)]
    bounds: ScanBounds,
    /// Maximum number of records
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// Descending key order
    #[arg(long)]
    reverse: bool,
    /// Read no values
    #[arg(long, alias = "keys_only")]
    keys_only: bool,
    #[command(flatten)]
    output: OutputFlags,
}

/// Where records come from, and where and how they are written.
#[derive(Debug, clap::Args)]
pub struct OutputFlags {
    /// [default: the extension of --output, or else raw for `scan` and table for `readings`]
    #[arg(long)]
    pub(super) format: Option<Format>,
    /// Write to FILE, which appears only if the scan is complete
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Write what is readable even if some intervals are not. The exit code is then still 4
    #[arg(long)]
    allow_incomplete: bool,
    #[command(flatten)]
    pub(super) target: Target,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Format {
    /// The JSON lines of the HTTP API, with values in base64 and a summary
    Raw,
    /// Readings in aligned columns
    Table,
    /// One JSON object for each reading
    #[value(alias = "ndjson")]
    Jsonl,
    /// Readings with a header
    Csv,
    /// Readings in typed columns
    Parquet,
}

impl OutputFlags {
    /// Returns the format of the table, or `None` for the lines of the API.
    fn select_format(
        &self,
        default_format: Format,
        keys_only: bool,
    ) -> anyhow::Result<Option<ExportFormat>> {
        let extension = self.output.as_ref().and_then(|path| path.extension()?.to_str());
        let format = match (self.format, extension) {
            (Some(format), _) => format,
            (None, None) => default_format,
            (None, Some(extension)) => Format::from_str(extension, true).map_err(|_| {
                create_usage_error(format!(
                    "no format has the extension {extension:?}: set --format"
                ))
            })?,
        };
        if keys_only && format != Format::Raw {
            return Err(create_usage_error("--keys-only requires --format raw"));
        }
        if format == Format::Parquet && self.output.is_none() && std::io::stdout().is_terminal() {
            return Err(create_usage_error("--format parquet is binary: set --output"));
        }
        Ok(match format {
            Format::Raw => None,
            Format::Table => Some(ExportFormat::Table),
            Format::Jsonl => Some(ExportFormat::JsonLines),
            Format::Csv => Some(ExportFormat::Csv),
            Format::Parquet => Some(ExportFormat::Parquet),
        })
    }
}

/// How a scan ended: with its summary, or with the error that cut its stream.
type Outcome = Result<ScanSummary, ClientError>;

/// Writes the scan to its output.
pub async fn run_scan(arguments: ScanArguments) -> anyhow::Result<ExitCode> {
    let ScanArguments { limit, reverse, keys_only, .. } = arguments;
    let now = Timestamp::now();
    let parameters =
        ScanParameters { limit, reverse, keys_only, ..arguments.bounds.create_parameters(now)? };
    let selection = Selection::new(&arguments.bounds, parameters, now)?;
    let start_scan = async |client| selection.start_scan(client).await;
    export_records(&arguments.output, Format::Raw, keys_only, RowLimits::READINGS, start_scan).await
}

/// Writes the records of `start_scan` to the output that `arguments` select.
pub async fn export_records(
    arguments: &OutputFlags,
    default_format: Format,
    keys_only: bool,
    limits: RowLimits,
    start_scan: impl AsyncFnOnce(Client) -> Result<SelectedScan, ClientError>,
) -> anyhow::Result<ExitCode> {
    let format = arguments.select_format(default_format, keys_only)?;
    let output = Output::open(arguments.output.as_deref())?;
    let is_stream = output.is_stream();
    let export = async {
        let scan = start_scan(arguments.target.connect().await?).await?;
        export_scan(scan, arguments, format, keys_only, limits, output).await
    };
    match is_stream {
        true => export.await,
        // A signal drops the export, which removes its temporary file.
        false => StopSignals::register()?.run_until_signal(export).await,
    }
}

/// A broken pipe is a success only here. On the connection to the peer it is an error.
fn handle_output_error(error: anyhow::Error) -> anyhow::Result<ExitCode> {
    match is_broken_pipe(&error) {
        true => Ok(ExitCode::SUCCESS),
        false => Err(error.context("cannot write the output")),
    }
}

async fn export_scan(
    scan: SelectedScan,
    arguments: &OutputFlags,
    format: Option<ExportFormat>,
    keys_only: bool,
    limits: RowLimits,
    mut output: Output,
) -> anyhow::Result<ExitCode> {
    let outcome = match format {
        None => write_raw_lines(scan, keys_only, &mut output).await,
        Some(format) => {
            write_table(scan, format, limits, arguments.allow_incomplete, &mut output).await
        }
    };
    let outcome = match outcome {
        Ok(outcome) => outcome,
        Err(error) => return handle_output_error(error),
    };
    let path = arguments.output.as_ref().filter(|_| !output.is_stream());
    let is_written = is_exported(&outcome, arguments.allow_incomplete);
    if is_written && let Err(error) = output.commit().await {
        return handle_output_error(error.into());
    }
    outcome.iter().for_each(|summary| report_closed_losses(&summary.closed_losses));
    if let Ok(ScanSummary { expired_before: Some(time), .. }) = &outcome {
        eprintln!(
            "note: readings before {time} may have expired; see `dorado network retention show`"
        );
    }
    match &outcome {
        Ok(summary) if summary.complete => return Ok(ExitCode::SUCCESS),
        Ok(summary) => report_missing_intervals("scan", &summary.missing),
        Err(error) => eprintln!("scan is incomplete: {error}"),
    }
    match path.map(|path| path.display()) {
        Some(path) if is_written => eprintln!("{path} lacks the keys that could not be read"),
        Some(path) if outcome.is_ok() => {
            eprintln!("{path} was not written; --allow-incomplete writes what is readable");
        }
        Some(path) => eprintln!("{path} was not written"),
        None => {}
    }
    Ok(ExitCode::from(INCOMPLETE_EXIT_CODE))
}

/// Names each loss on standard error.
pub fn report_closed_losses(losses: &[ClosedLoss]) {
    for ClosedLoss { closed_at, start, end } in losses {
        let interval = format_interval(start, end.as_deref());
        eprintln!(
            "note: keys in {interval} may have been lost; an operator closed the loss at {closed_at}"
        );
    }
}

/// Names each interval on standard error.
pub fn report_missing_intervals(operation: &str, missing: &[MissingInterval]) {
    for MissingInterval { start, end, reason, .. } in missing {
        let interval = format_interval(start, end.as_deref());
        eprintln!("{operation} is incomplete: cannot read {interval}: {reason}");
    }
}

/// Returns true if the output is finished as usual. Without a summary the gaps are unknown, so it never is.
fn is_exported(outcome: &Outcome, allows_incomplete: bool) -> bool {
    outcome.as_ref().is_ok_and(|summary| summary.complete || allows_incomplete)
}

async fn visit_records(
    mut scan: SelectedScan,
    mut visit: impl FnMut(ScanRecord) -> anyhow::Result<()>,
) -> anyhow::Result<Outcome> {
    loop {
        match scan.read_record().await {
            Ok(Some(record)) => visit(record)?,
            Ok(None) => return Ok(scan.finish().await),
            Err(error) => return Ok(Err(error)),
        }
    }
}

async fn write_raw_lines(
    scan: SelectedScan,
    keys_only: bool,
    output: &mut Output,
) -> anyhow::Result<Outcome> {
    let mut line = Vec::new();
    let write_record = |ScanRecord { key, version, size, value }| {
        let value = (!keys_only).then_some(&value[..]);
        line.clear();
        StreamFormat::JsonLines
            .append_record(&mut line, RecordView { key: &key, version: &version, size, value });
        Ok(output.writer.write_all(&line)?)
    };
    let outcome = visit_records(scan, write_record).await?;
    if let Ok(summary) = &outcome {
        line.clear();
        StreamFormat::JsonLines.append_summary(&mut line, summary);
        output.writer.write_all(&line)?;
    }
    Ok(outcome)
}

/// After an incomplete scan that is not allowed, a stream of text ends with a line that says so, and CSV and Parquet,
/// which have no room for one, are not written.
async fn write_table(
    scan: SelectedScan,
    format: ExportFormat,
    limits: RowLimits,
    allows_incomplete: bool,
    output: &mut Output,
) -> anyhow::Result<Outcome> {
    let is_stream = output.is_stream();
    let mut exporter =
        create_limited_exporter(format, limits, Resources::Unlimited, &mut output.writer);
    let outcome =
        visit_records(scan, |record| exporter.add_record(record.key, record.value)).await?;
    let last_line = match format {
        _ if is_exported(&outcome, allows_incomplete) => "",
        ExportFormat::Table | ExportFormat::JsonLines if is_stream => {
            "INCOMPLETE: rows may be missing\n"
        }
        _ => return Ok(outcome),
    };
    if let OtherValues { count, first: Some((key, cause)) } = exporter.finish()? {
        eprintln!(
            "warning: rows that are not readings are in the columns $key, $text and $base64 \
             ({count} in total); the first is {key:?}: {cause}"
        );
    }
    output.writer.write_all(last_line.as_bytes())?;
    Ok(outcome)
}
