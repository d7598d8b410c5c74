//! `dorado import`.
//!
//! Every file is read and sorted by key before the first write. So an ambiguous file writes
//! nothing, and rows with one key meet. Each batch is then compared with the store, which makes the
//! store the checkpoint: running the command again writes exactly what is still missing.

mod arguments;
mod report;
mod store;

use std::{
    path::PathBuf,
    process::ExitCode,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, bail, ensure};
use dorado_tables::import::{
    ImportOptions, Origin, ReadingSink, SortedRow, SortedRows, Sorter, find_systematic_conflict,
    read_file,
};
use tokio::task::JoinSet;

pub use self::arguments::ImportArguments;
use self::{
    report::Report,
    store::{RowOutcome, Stored},
};
use super::retry::RetryingClient;
use crate::terminal::{create_progress_bar, print_json};

const BATCH_ROW_COUNT: usize = 2000;
const BATCH_BYTES: usize = 2 << 20;
const CONCURRENT_BATCH_COUNT: usize = 8;
/// Rows between two updates of the progress bar.
const PROGRESS_ROW_COUNT: u64 = 1024;
const TEMPORARY_FILE_ERROR: &str = "cannot sort the rows in a temporary file; set TMPDIR";

/// Imports the files, and prints the counts.
pub async fn run_import(arguments: ImportArguments) -> anyhow::Result<ExitCode> {
    let ImportArguments {
        files,
        overwrite,
        overwrite_unavailable,
        dry_run,
        report,
        mut target,
        file_flags,
    } = arguments;
    let options = ImportOptions::from(file_flags);
    if !dry_run {
        target.use_station_login(options.station.as_deref())?;
    }
    let client = RetryingClient::connect(&target).await?;
    let mut report = Report::create(&files, report.as_deref())?;
    let (rows, is_backup) =
        sort_files(&files, &options, &mut report).context("nothing was written")?;
    let client = client.with_backup_origin(is_backup && !overwrite);
    let result = Importer { client, overwrite, overwrite_unavailable, dry_run }
        .import_rows(rows, &mut report)
        .await;
    let counts = report.finish()?;
    print_json(&counts)?;
    result.context("import stopped; run the same command again to resume it")?;
    ensure!(
        counts.rejected_count == 0,
        "{} of {} rows were rejected",
        counts.rejected_count,
        counts.row_count
    );
    Ok(ExitCode::SUCCESS)
}

/// Returns the rows, and whether every file is a backup.
fn sort_files(
    files: &[PathBuf],
    options: &ImportOptions,
    report: &mut Report,
) -> anyhow::Result<(SortedRows, bool)> {
    let total_bytes = files.iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum();
    report.bar =
        create_progress_bar(total_bytes, "Reading [{wide_bar}] {bytes}/{total_bytes}, {eta} left");
    let sorter = Sorter::new().context(TEMPORARY_FILE_ERROR)?;
    let mut sink = SortingSink { sorter, report, file_index: 0, read_bytes: Arc::default() };
    let (mut last_layout, mut unknown_names) = (String::new(), None);
    let (mut previous_times, mut is_backup) = (Default::default(), true);
    for path in files {
        let row_count = sink.report.counts.row_count;
        let summary = report_panic_as_damage(path, || {
            read_file(path, options, sink.read_bytes.clone(), &mut previous_times, &mut sink)
        })?;
        is_backup &= summary.is_backup || sink.report.counts.row_count == row_count;
        sink.report.bar.suspend(|| {
            if !summary.layout.is_empty() && summary.layout != last_layout {
                eprintln!("{}: {}", path.display(), summary.layout);
            }
            for warning in &summary.warnings {
                eprintln!("{}: warning: {warning}", path.display());
            }
        });
        if !summary.layout.is_empty() {
            (unknown_names.get_or_insert_with(|| summary.unknown_names.clone()))
                .retain(|name| summary.unknown_names.contains(name));
            last_layout = summary.layout;
        }
        sink.file_index += 1;
    }
    if let Some([name, ..]) = unknown_names.as_deref() {
        bail!(
            "no file has the column {name:?} that --unit, --decimal-mark, --missing, --not-missing \
             or --ignore-column names"
        );
    }
    sink.report.bar.finish_and_clear();
    let may_repeat_keys = sink.sorter.may_repeat_keys();
    let rows = sink.sorter.finish().context(TEMPORARY_FILE_ERROR)?;
    if !may_repeat_keys {
        return Ok((rows, is_backup));
    }
    let conflict =
        rows.reopen().and_then(find_systematic_conflict).context(TEMPORARY_FILE_ERROR)?;
    if let Some(conflict) = conflict {
        bail!(
            "{} of {} rows have the station and the time of another row with other values, such as \
             {} and {} for {:?}. One row must have all fields of a reading: if each has one \
             variable, pivot the table to a column for each; otherwise check the station and the time",
            conflict.row_count,
            report.counts.row_count,
            report.format_origin(conflict.first.origin),
            report.format_origin(conflict.second.origin),
            conflict.first.key
        );
    }
    Ok((rows, is_backup))
}

struct SortingSink<'a, 'b> {
    sorter: Sorter,
    report: &'a mut Report<'b>,
    file_index: u32,
    read_bytes: Arc<AtomicU64>,
}

impl SortingSink<'_, '_> {
    fn count_row(&mut self, number: u64) -> Origin {
        self.report.counts.row_count += 1;
        if self.report.counts.row_count.is_multiple_of(PROGRESS_ROW_COUNT) {
            self.report.bar.set_position(self.read_bytes.load(Relaxed));
        }
        Origin { file_index: self.file_index, number }
    }
}

impl ReadingSink for SortingSink<'_, '_> {
    fn accept_reading(&mut self, number: u64, key: &str, value: &[u8]) -> anyhow::Result<()> {
        let origin = self.count_row(number);
        self.sorter.add_row(key, origin, value).context(TEMPORARY_FILE_ERROR)
    }

    fn reject_row(&mut self, number: u64, reason: String) -> anyhow::Result<()> {
        let origin = self.count_row(number);
        self.report.reject_row(origin, &reason)
    }
}

#[derive(Clone)]
struct Importer {
    client: RetryingClient,
    overwrite: bool,
    overwrite_unavailable: bool,
    dry_run: bool,
}

impl Importer {
    async fn import_rows(
        &self,
        mut rows: SortedRows,
        report: &mut Report<'_>,
    ) -> anyhow::Result<()> {
        let template = "Writing [{wide_bar}] {human_pos}/{human_len} rows, {eta} left";
        report.bar =
            create_progress_bar(report.counts.row_count - report.counts.rejected_count, template);
        let (mut next_row, mut batches) = (rows.read_row()?, JoinSet::new());
        // After an error the batches that have started finish, so that the counts have their writes.
        let mut result = Ok(());
        loop {
            while result.is_ok() && next_row.is_some() && batches.len() < CONCURRENT_BATCH_COUNT {
                let batch = collect_batch(&mut rows, &mut next_row, report)?;
                batches.spawn(self.clone().import_batch(batch));
            }
            let Some(joined) = batches.join_next().await else { return result };
            let (batch, outcomes, batch_result) = joined?;
            result = result.and(batch_result);
            report.bar.inc(batch.len() as u64);
            for (row, outcome) in batch.iter().zip(outcomes) {
                let relation = match outcome {
                    RowOutcome::Compared(relation) => relation,
                    RowOutcome::Refused(reason) => {
                        report.reject_row(row.origin, &reason)?;
                        continue;
                    }
                    RowOutcome::Unacknowledged => continue,
                };
                match relation {
                    Stored::Absent => report.counts.written_count += 1,
                    Stored::Equal => report.counts.unchanged_count += 1,
                    Stored::Different | Stored::Unavailable if self.is_written(relation) => {
                        report.counts.overwritten_count += 1
                    }
                    Stored::Unavailable => {
                        let reason = format!(
                            "{:?} is unavailable, and may have other values; --overwrite-unavailable replaces them",
                            row.key
                        );
                        report.reject_row(row.origin, &reason)?;
                    }
                    Stored::Changed => {
                        let reason =
                            format!("{:?} was changed by another write during the import", row.key);
                        report.reject_row(row.origin, &reason)?;
                    }
                    Stored::PossiblyDeleted => {
                        let reason = format!(
                            "{:?} may have been stored and then deleted during the import; another run writes it",
                            row.key
                        );
                        report.reject_row(row.origin, &reason)?;
                    }
                    Stored::Different => {
                        let reason = format!(
                            "{:?} is stored with other values; --overwrite replaces them",
                            row.key
                        );
                        report.reject_row(row.origin, &reason)?;
                    }
                }
            }
        }
    }

    fn is_written(&self, relation: Stored) -> bool {
        match relation {
            Stored::Absent => true,
            Stored::Equal | Stored::Changed | Stored::PossiblyDeleted => false,
            Stored::Different => self.overwrite,
            Stored::Unavailable => self.overwrite || self.overwrite_unavailable,
        }
    }

    async fn import_batch(
        self,
        rows: Vec<SortedRow>,
    ) -> (Vec<SortedRow>, Vec<RowOutcome>, anyhow::Result<()>) {
        let confirms_loss = self.overwrite_unavailable && !self.overwrite;
        let comparisons =
            store::compare_rows(&self.client, &rows.iter().collect::<Vec<_>>(), confirms_loss)
                .await;
        let (outcomes, result) = match comparisons {
            Err(error) => (Vec::new(), Err(error)),
            Ok(comparisons) if self.dry_run => {
                let relations = comparisons.into_iter().map(|(relation, _)| relation);
                (relations.map(RowOutcome::Compared).collect(), Ok(()))
            }
            Ok(comparisons) => {
                let is_written = |relation| self.is_written(relation);
                store::write_rows(&self.client, &rows, comparisons, is_written).await
            }
        };
        (rows, outcomes, result)
    }
}

/// Returns the first row of each of the next keys, and reports the others.
fn collect_batch(
    rows: &mut SortedRows,
    next_row: &mut Option<SortedRow>,
    report: &mut Report,
) -> anyhow::Result<Vec<SortedRow>> {
    let (mut batch, mut batch_bytes) = (Vec::with_capacity(BATCH_ROW_COUNT), 0);
    while batch.len() < BATCH_ROW_COUNT
        && batch_bytes < BATCH_BYTES
        && let Some(first) = next_row.take()
    {
        *next_row = rows.read_row()?;
        while let Some(other) = next_row.take_if(|other| other.key == first.key) {
            if other.value == first.value {
                report.skip_repeated_row(other.origin, first.origin)?;
            } else {
                let origin = report.format_origin(first.origin);
                report.reject_row(
                    other.origin,
                    &format!("{:?} is also in {origin}, with other values", first.key),
                )?;
            }
            report.bar.inc(1);
            *next_row = rows.read_row()?;
        }
        batch_bytes += first.key.len() + first.value.len();
        batch.push(first);
    }
    Ok(batch)
}

/// Runs `read`. The Parquet decoder panics on some damaged pages, and a release build cannot unwind, so a
/// panic ends the process as an error of `path` does.
fn report_panic_as_damage<T>(path: &std::path::Path, read: impl FnOnce() -> T) -> T {
    let (default_hook, path) = (std::panic::take_hook(), path.to_owned());
    std::panic::set_hook(Box::new(move |panic| {
        let (path, panic) = (path.display(), panic.to_string().replace('\n', " "));
        eprintln!(
            "error: {path}: the file is probably damaged, and nothing was written: its decoder {panic}"
        );
        std::process::exit(1);
    }));
    let output = read();
    std::panic::set_hook(default_hook);
    output
}
