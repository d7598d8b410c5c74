//! Delimited text, with any separator and any lines above its header.

use std::{
    cmp::Reverse,
    io::{Read, Take},
};

use anyhow::{Context, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, StringRecord};
use dorado_readings::time::{TimeError, TimeOptions};

use super::{Cell, MAX_ROW_BYTES, RowSink, create_encoding_error};
use crate::{
    formula::remove_apostrophe,
    import::{
        ImportOptions,
        layout::{find_time_columns, quote_text},
    },
};

/// In order of preference. A comma is last, as it may also be a decimal mark.
const SEPARATORS: [u8; 4] = [b'\t', b';', b'|', b','];
/// The header is among this many rows.
const MAX_PREAMBLE_ROW_COUNT: usize = 200;
const BUFFER_BYTES: usize = 64 << 10;

struct Header {
    separator: u8,
    /// The rows up to and including the header.
    skipped_row_count: usize,
    names: Vec<String>,
}

pub fn read_rows(
    sample: &[u8],
    text: impl Read,
    options: &ImportOptions,
    sink: &mut dyn RowSink,
) -> anyhow::Result<()> {
    let Header { separator, skipped_row_count, names } = find_header(sample, options)?;
    let mut rows =
        Rows { reader: create_reader(text.take(0), separator), record: StringRecord::new() };
    for _ in 0..skipped_row_count {
        rows.read_row()?;
    }
    let header_record = rows.record.clone();
    let named_count = names.iter().rposition(|name| !name.is_empty()).map_or(0, |index| index + 1);
    sink.set_separator(separator);
    sink.set_headers(&names)?;
    let mut has_rows = false;
    while !sink.is_finished()
        && let Some(line) = rows.read_row()?
    {
        let record = &rows.record;
        let is_blank = |index: usize| record[index].trim().is_empty();
        if (0..record.len()).all(is_blank) || record.iter().eq(&header_record) {
            continue;
        }
        ensure!(
            !(has_rows && is_header(record, options)),
            "line {line} is a header with other columns: split the file there"
        );
        has_rows = true;
        let has_extra_cells = !(names.len()..record.len()).all(is_blank);
        let counts = || format!("row has {} columns, expected {named_count}", record.len());
        if has_extra_cells {
            sink.reject_row(line, counts())?;
        } else if record.len() < named_count && !options.allows_short_rows {
            sink.reject_row(line, counts() + "; --allow-short-rows accepts it")?;
        } else if contains_rows(record, separator) {
            let reason = "a quoted cell contains further rows: is a closing quote missing?";
            sink.reject_row(line, reason.into())?;
        } else {
            let mut cells: Vec<Cell> = record.iter().map(Cell::Untyped).collect();
            cells.resize(names.len(), Cell::Missing);
            sink.accept_row(line, &cells)?;
        }
    }
    Ok(())
}

fn create_reader<R: Read>(text: R, separator: u8) -> Reader<R> {
    (ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true))
        .buffer_capacity(BUFFER_BYTES)
        .from_reader(text)
}

struct Rows<R> {
    reader: Reader<Take<R>>,
    record: StringRecord,
}

impl<R: Read> Rows<R> {
    /// Reads the next row into `record`, and returns its line.
    fn read_row(&mut self) -> anyhow::Result<Option<u64>> {
        self.reader.get_mut().set_limit((MAX_ROW_BYTES + BUFFER_BYTES) as u64);
        let result = self.reader.read_record(&mut self.record);
        // The position of a record precedes any empty lines, so count back from its end.
        let inner_count = self.record.as_slice().matches('\n').count() as u64;
        let line = (self.reader.position().line() - inner_count - 1)
            .max(self.record.position().map_or(1, |position| position.line()));
        ensure!(
            self.reader.get_ref().limit() > 0,
            "row at line {line} has more than {MAX_ROW_BYTES} bytes: is a closing quote missing?"
        );
        match result {
            Err(error) if !error.is_io_error() => Err(create_encoding_error(line)),
            result => Ok(result?.then_some(line)),
        }
    }
}

/// Returns true if a line inside a cell has as many columns as `record`.
fn contains_rows(record: &StringRecord, separator: u8) -> bool {
    let is_row =
        |line: &str| line.bytes().filter(|byte| *byte == separator).count() + 1 >= record.len();
    record.as_slice().contains('\n') && record.iter().any(|cell| cell.lines().skip(1).any(is_row))
}

/// Returns the first row that names the time and is followed by one that has a time. Failing that,
/// as with a row of units in between, it returns the widest row that names the time.
fn find_header(sample: &[u8], options: &ImportOptions) -> anyhow::Result<Header> {
    let separators = options.separator.as_ref().map_or(&SEPARATORS[..], std::slice::from_ref);
    let rows = separators.iter().flat_map(|&separator| {
        let records = create_reader(sample, separator).into_byte_records().map_while(Result::ok);
        (1..).zip(records.take(MAX_PREAMBLE_ROW_COUNT)).map(move |(skipped_row_count, record)| {
            Header { separator, skipped_row_count, names: decode_names(&record) }
        })
    });
    let mut rows: Vec<Header> = rows.collect();
    if !options.column_names.is_empty() {
        return create_header(rows, &options.column_names);
    }
    let parser = TimeOptions::from_utc();
    let ranks = rows.iter().enumerate().filter_map(|(index, row)| {
        let name_count = row.names.iter().filter(|name| !name.is_empty()).count();
        let time_index = find_time_columns(&row.names, options).filter(|_| name_count > 1)?[0];
        let starts_table = rows.get(index + 1).is_some_and(|next| {
            next.names.len() == row.names.len()
                && parser.parse_time(&next.names[time_index]) != Err(TimeError::Invalid)
        });
        let position = if starts_table { row.skipped_row_count } else { usize::MAX };
        Some((position, Reverse(name_count), index))
    });
    let (.., index) = ranks.min().with_context(|| {
        let text = String::from_utf8_lossy(sample.trim_ascii_start());
        format!(
            "no header names the time; the file starts with {}: set --time-column, or \
             --separator, or --columns if there is no header",
            quote_text(text.lines().next().unwrap_or_default())
        )
    })?;
    Ok(rows.swap_remove(index))
}

/// Returns true if `record` has no number, and names the time.
fn is_header(record: &StringRecord, options: &ImportOptions) -> bool {
    record.len() > 1
        && !record.iter().any(|cell| cell.trim_start().starts_with(|c: char| c.is_ascii_digit()))
        && find_time_columns(&decode_names(record.as_byte_record()), options).is_some()
}

fn decode_names(record: &ByteRecord) -> Vec<String> {
    let names = record.iter().map(String::from_utf8_lossy);
    names.map(|name| remove_apostrophe(&name).unwrap_or(name.trim()).to_owned()).collect()
}

/// Returns `names` for a file without a header, with an empty name for each further column.
fn create_header(rows: Vec<Header>, names: &[String]) -> anyhow::Result<Header> {
    let separator = (rows.iter().find(|row| row.names.len() >= names.len().max(2)))
        .with_context(|| format!("no row has the {} --columns: set --separator", names.len()))?
        .separator;
    let widths = rows.iter().filter(|row| row.separator == separator).map(|row| row.names.len());
    let mut names = names.to_vec();
    names.resize(widths.max().unwrap_or_default(), String::new());
    Ok(Header { separator, skipped_row_count: 0, names })
}
