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
        ImportOptions, cells::NumberMeanings, headers::find_time_columns, quote_text,
        time_reader::is_time,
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
    let time_indices = find_time_columns(&names, options).unwrap_or_default();
    for _ in 0..skipped_row_count {
        if let Some(line) = rows.read_row()?
            && is_data_row(&rows.record, &time_indices)
        {
            sink.reject_row(line, "row has a time and a number, but is above the header".into())?;
        }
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

/// Returns true if `record` has a time in the first of `time_indices`, and a number elsewhere.
fn is_data_row(record: &StringRecord, time_indices: &[usize]) -> bool {
    let get_cell = |index: &usize| record.get(*index).map(str::trim);
    let parts: Vec<&str> = time_indices.iter().take(3).filter_map(get_cell).collect();
    let has_time = parts.first().is_some_and(|first| is_time(first))
        || parts.len() == 3 && is_time(&parts.join("-"));
    let mut others = (0..record.len()).filter(|index| !time_indices.contains(index));
    has_time && others.any(|index| NumberMeanings::new(record[index].trim()).is_number())
}

/// Returns true if a line inside a cell has as many columns as `record`, or if a cell has the end
/// of one row and the start of the next, as when each of them has one unmatched quote.
fn contains_rows(record: &StringRecord, separator: u8) -> bool {
    let has_width =
        |text: &str| text.bytes().filter(|byte| *byte == separator).count() + 1 >= record.len();
    let has_time = |cell: &str| cell.split([char::from(separator), '\n']).any(is_time);
    let has_rows = |cell: &str| {
        cell.lines().skip(1).any(has_width)
            || cell.contains('\n') && has_width(cell) && has_time(cell)
    };
    record.as_slice().contains('\n') && record.iter().any(has_rows)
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
    // The first of several equal headers may be followed by an empty or a faulty row.
    let is_equal =
        |row: &Header| row.separator == rows[index].separator && row.names == rows[index].names;
    let first_index = rows.iter().position(is_equal).unwrap_or(index);
    Ok(rows.swap_remove(first_index))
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
