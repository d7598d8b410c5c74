//! What became of each row of an import.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::{Path, PathBuf},
};

use anyhow::Context;
use dorado_tables::import::Origin;
use indicatif::ProgressBar;
use serde::Serialize;
use serde_json::json;
use tempfile::TempPath;

use crate::client::output::open_descriptor;

/// Rows that are named on standard error.
const MAX_PRINTED_COUNT: u64 = 10;

/// The rows by outcome. Unless the import stops, each row is in one of the counts after `row_count`.
#[derive(Default, Serialize)]
pub struct Counts {
    pub row_count: u64,
    /// Acknowledged, or in a dry run, to be written.
    pub written_count: u64,
    /// Acknowledged, or to be written, in place of another value.
    pub overwritten_count: u64,
    /// Already stored with the same contents.
    pub unchanged_count: u64,
    /// Equal to an earlier row of the files.
    pub repeated_count: u64,
    pub rejected_count: u64,
}

/// Counts rows, and lists those that were not imported.
pub struct Report<'a> {
    pub counts: Counts,
    pub bar: ProgressBar,
    files: &'a [PathBuf],
    writer: BufWriter<File>,
    path: PathBuf,
    /// Set if `--report` is not, and removes the file unless it is kept.
    temporary_path: Option<TempPath>,
}

impl<'a> Report<'a> {
    pub fn create(files: &'a [PathBuf], path: Option<&Path>) -> anyhow::Result<Report<'a>> {
        let (file, path, temporary_path) = match path {
            Some(path) => {
                let target = path.canonicalize().ok();
                let is_input =
                    target.is_some() && files.iter().any(|file| file.canonicalize().ok() == target);
                anyhow::ensure!(!is_input, "--report {} is an input file", path.display());
                let file = (open_descriptor(path).transpose())
                    .unwrap_or_else(|| File::create(path))
                    .with_context(|| format!("cannot write --report {}", path.display()))?;
                (file, path.to_owned(), None)
            }
            None => {
                let file =
                    tempfile::Builder::new().prefix("dorado-import-").suffix(".jsonl").tempfile();
                let (file, path) = file.context("cannot create a file in TMPDIR")?.into_parts();
                (file, path.to_path_buf(), Some(path))
            }
        };
        let (counts, bar) = (Counts::default(), ProgressBar::hidden());
        Ok(Report { counts, bar, files, writer: BufWriter::new(file), path, temporary_path })
    }

    /// Returns `FILE:ROW`.
    pub fn format_origin(&self, origin: Origin) -> String {
        format!("{}:{}", self.files[origin.file_index as usize].display(), origin.number)
    }

    pub fn reject_row(&mut self, origin: Origin, reason: &str) -> anyhow::Result<()> {
        self.counts.rejected_count += 1;
        self.list_row(origin, "rejected", reason)
    }

    /// Records that the row at `origin` equals the one at `first`.
    pub fn skip_repeated_row(&mut self, origin: Origin, first: Origin) -> anyhow::Result<()> {
        self.counts.repeated_count += 1;
        self.list_row(origin, "repeated", &format!("row equals {}", self.format_origin(first)))
    }

    fn get_listed_count(&self) -> u64 {
        self.counts.rejected_count + self.counts.repeated_count
    }

    fn list_row(&mut self, origin: Origin, outcome: &str, reason: &str) -> anyhow::Result<()> {
        if self.get_listed_count() <= MAX_PRINTED_COUNT {
            self.bar.suspend(|| eprintln!("{}: {outcome}: {reason}", self.format_origin(origin)));
        }
        let file = self.files[origin.file_index as usize].to_string_lossy();
        let line =
            json!({"file": file, "row": origin.number, "outcome": outcome, "reason": reason});
        writeln!(self.writer, "{line}")
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Completes the list, and names its file if standard error did not show every row.
    pub fn finish(mut self) -> anyhow::Result<Counts> {
        self.bar.finish_and_clear();
        self.writer.flush().with_context(|| format!("cannot write {}", self.path.display()))?;
        if self.get_listed_count() > MAX_PRINTED_COUNT {
            eprintln!(
                "all {} such rows are listed in {}",
                self.get_listed_count(),
                self.path.display()
            );
            self.temporary_path.map(TempPath::keep).transpose()?;
        }
        Ok(self.counts)
    }
}
