//! Reads files into keys and stored readings, and sorts those by key.
//!
//! `profile` collects evidence in one pass, `schema` decides the conventions from it and the flags,
//! and `convert` applies them in a second pass. `known_sources` adds what a format defines.
//!
//! A fault of one row rejects that row. Anything that could change the meaning of many rows, such
//! as an unknown time zone, is an error that names the flag that resolves it.

mod absolute_times;
mod ambiguities;
mod cells;
mod conflicts;
mod convert;
mod day_columns;
mod decimal_counts;
mod edited_export;
mod file_order;
mod headers;
mod hours;
mod known_sources;
mod layout;
mod marked_rows;
mod months;
mod notation;
mod profile;
mod restore;
mod row_units;
mod schema;
mod sentinels;
mod sort;
mod source;
mod spikes;
mod station_override;
mod time_forms;
mod time_reader;
mod values;
mod zone_columns;
mod zone_places;
mod zone_prose;

use std::{
    path::Path,
    sync::{Arc, atomic::AtomicU64},
};

use anyhow::Context;
use dorado_readings::time::TimeOptions;
pub use encoding_rs::Encoding;

pub use self::{
    conflicts::{Conflict, find_systematic_conflict},
    sort::{Origin, SortedRow, SortedRows, Sorter},
};
pub(crate) use self::{
    notation::is_number_notation,
    sentinels::{SentinelStatistics, is_impossible_sentinel, may_be_outlier},
};
use self::{station_override::StationOverride, time_reader::PreviousTimes};

/// What a file does not say about itself. Each field is a flag of `dorado import`.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The station of every row.
    pub station: Option<String>,
    /// The column that has the station.
    pub station_column: Option<String>,
    /// The columns that together have the time.
    pub time_columns: Vec<String>,
    /// How to read the time.
    pub time: TimeOptions,
    /// Which instant a local time means when the clocks were set back.
    pub repeated_hour: Option<RepeatedHour>,
    /// What the fraction of an hour such as `15.25` means.
    pub hour_fraction: Option<HourFraction>,
    /// The names of the first columns of a CSV file without a header.
    pub column_names: Vec<String>,
    /// Columns that are not imported.
    pub ignored_columns: Vec<String>,
    /// Column names and their units.
    pub units: Vec<(String, String)>,
    /// Further spellings of a missing value, as `TEXT`, or `NAME=TEXT` for one column.
    pub missing_values: Vec<String>,
    /// Numbers that are measurements although they look like sentinels, in the same form.
    pub valid_numbers: Vec<String>,
    /// What a number in parentheses is.
    pub parentheses: Option<Parentheses>,
    /// The separator of a CSV file.
    pub separator: Option<u8>,
    /// The decimal mark of a CSV file.
    pub decimal_mark: Option<DecimalMark>,
    /// Column names and their decimal marks, which take precedence over `decimal_mark`.
    pub column_decimal_marks: Vec<(String, DecimalMark)>,
    /// The encoding of a text file that has no byte order mark and is not UTF-8.
    pub encoding: Option<&'static Encoding>,
    /// True if a CSV row may lack its last columns.
    pub allows_short_rows: bool,
    /// Whether a text file is an export.
    pub file_kind: Option<FileKind>,
    /// What a CSV row is that has a time, and starts like `#4`.
    pub marked_rows: Option<MarkedRows>,
}

/// The program that has written a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// `dorado scan`. The rows are restored as they were stored.
    Export,
    /// Any other. Units, numbers and missing values are converted.
    Other,
}

/// The meaning of a comment marker at the start of a row that has a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MarkedRows {
    /// The row is commented out.
    Comment,
    /// The marker is a part of the first cell.
    Data,
}

/// The character between the integer and the fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DecimalMark {
    /// As in `1,013.2`.
    Point,
    /// As in `1.013,2`.
    Comma,
}

/// What a cell such as `(1.5)` is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parentheses {
    /// -1.5, as in a spreadsheet's accounting format.
    Negative,
    /// Text, as for a value that is marked as uncertain.
    Text,
}

/// What the digits after the point or comma of an hour mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HourFraction {
    /// `15.25` is 15:15.
    Decimal,
    /// `15.25` is 15:25.
    Minutes,
}

/// Which instant a local time means if it occurs twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepeatedHour {
    /// The one before the clocks were set back.
    Earlier,
    /// The one after.
    Later,
    /// The earlier one, until the times of the row's station step back.
    FileOrder,
}

/// Receives the rows of a file. A row's number is its line, or its position in a Parquet file.
pub trait ReadingSink {
    /// Takes the key and the stored form of one row.
    fn accept_reading(&mut self, number: u64, key: &str, value: &[u8]) -> anyhow::Result<()>;

    /// Takes a row that is not a reading.
    fn reject_row(&mut self, number: u64, reason: String) -> anyhow::Result<()>;
}

/// How a file was understood.
#[derive(Default)]
pub struct FileSummary {
    /// The columns that gave the station and the time. Empty for an empty file.
    pub layout: String,
    /// What was imported or skipped in a way that the user may not expect.
    pub warnings: Vec<String>,
    /// The names in `units`, `column_decimal_marks` and `ignored_columns` that match no column.
    pub unknown_names: Vec<String>,
    /// True for an export that is restored as it was stored.
    pub is_backup: bool,
}

/// What the earlier files of one import have shown.
#[derive(Default)]
pub struct ImportState {
    previous_times: PreviousTimes,
    /// The station of the exports that `ImportOptions::station` renames.
    original_station: Option<String>,
}

/// Sends every row of the file at `path` to `sink`, and adds the bytes read to `progress`.
pub fn read_file(
    path: &Path,
    options: &ImportOptions,
    progress: Arc<AtomicU64>,
    state: &mut ImportState,
    sink: &mut dyn ReadingSink,
) -> anyhow::Result<FileSummary> {
    let describe_failure = || format!("cannot import {}", path.display());
    if source::is_empty_file(path).with_context(describe_failure)? {
        return Ok(FileSummary { warnings: vec!["file has no rows".into()], ..Default::default() });
    }
    let ImportState { previous_times, original_station } = state;
    let read_rows = |kind| match kind {
        Some(kind @ FileKind::Export)
            if let Some(station) = &options.station
                && !headers::is_ignored("station", options) =>
        {
            let station_column = Some("station".into());
            let options = ImportOptions { station: None, station_column, ..options.clone() };
            let sink = &mut StationOverride { station, original_station, sink };
            read_file_of_kind(path, kind, &options, progress, previous_times, sink)
        }
        Some(kind) => read_file_of_kind(path, kind, options, progress, previous_times, sink),
        None => edited_export::read_file(path, options, progress, previous_times, sink),
    };
    restore::detect_file_kind(path, options).and_then(read_rows).with_context(describe_failure)
}

fn read_file_of_kind(
    path: &Path,
    kind: FileKind,
    options: &ImportOptions,
    progress: Arc<AtomicU64>,
    previous_times: &mut PreviousTimes,
    sink: &mut dyn ReadingSink,
) -> anyhow::Result<FileSummary> {
    let is_export = kind == FileKind::Export;
    if is_export && !restore::has_conversion_flag(options) {
        return restore::read_export(path, options, progress, sink);
    }
    let (known_source, mut options) = known_sources::apply_known_source(path, options)?;
    if is_export && options.time_columns.is_empty() {
        options.time_columns.push("time".into());
    }
    let schema = schema::infer_schema(&profile::profile_file(path, &options, is_export)?, &options);
    let mut converter = convert::Converter::new(&schema, &options, is_export, previous_times, sink);
    source::read_rows(path, &options, progress, &mut converter)?;
    let mut summary = converter.summarize_file()?;
    summary.layout += &schema.describe_inferences(&options);
    if let Some(source) = known_source {
        summary.layout = format!("{} file, {}", source.name, summary.layout);
        summary.unknown_names.retain(|name| !source.defines_column(name));
    }
    Ok(summary)
}

/// Returns the start of `text` in quotes, with control characters escaped, for a message.
fn quote_text(text: &str) -> String {
    const MAX_QUOTED_BYTES: usize = 60;
    let start = &text[..text.floor_char_boundary(MAX_QUOTED_BYTES)];
    format!("{start:?}{}", if start.len() < text.len() { "..." } else { "" })
}
