//! Splits text into rows of cells, and recognizes the rows that have no data.

use std::io::{BufRead, BufReader, Read};

use anyhow::ensure;
use csv::{Reader, ReaderBuilder, StringRecord};
use dorado_readings::{is_same_unit, is_unit, time::HeaderZone};

use super::{
    aligned::{Alignment, get_cell, split_line},
    lines::{LineSource, RecordState, remove_byte_order_mark},
};
use crate::import::{
    cells::NumberMeanings,
    notation::Notation,
    source::{MAX_ROW_BYTES, create_encoding_error, is_comment},
    time_reader::is_time,
};

const BUFFER_BYTES: usize = 64 << 10;

/// How a line is split into cells.
pub enum Dialect {
    Delimited(u8),
    Aligned(Alignment),
}

fn create_reader<R: Read>(text: R, separator: u8) -> Reader<R> {
    (ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true))
        .buffer_capacity(BUFFER_BYTES)
        .from_reader(text)
}

enum Source<R> {
    Delimited(Box<Reader<LineSource<BufReader<R>>>>),
    Aligned { reader: BufReader<R>, alignment: Alignment, line: String, line_number: u64 },
}

pub struct Rows<R> {
    source: Source<R>,
    pub record: StringRecord,
}

impl<R: Read> Rows<R> {
    pub fn new(text: R, dialect: Dialect) -> Rows<R> {
        let source = match dialect {
            Dialect::Delimited(separator) => {
                let lines = LineSource::new(BufReader::with_capacity(BUFFER_BYTES, text));
                Source::Delimited(Box::new(create_reader(lines, separator)))
            }
            Dialect::Aligned(alignment) => {
                let reader = BufReader::with_capacity(BUFFER_BYTES, text);
                Source::Aligned { reader, alignment, line: String::new(), line_number: 0 }
            }
        };
        Rows { source, record: StringRecord::new() }
    }

    /// Reads the next row into `record`, and returns its line.
    pub fn read_row(&mut self) -> anyhow::Result<Option<u64>> {
        match &mut self.source {
            Source::Delimited(reader) => read_delimited_row(reader, &mut self.record),
            Source::Aligned { reader, alignment, line, line_number } => loop {
                *line_number += 1;
                let mut bytes = std::mem::take(line).into_bytes();
                bytes.clear();
                let length = reader.take(MAX_ROW_BYTES as u64 + 1).read_until(b'\n', &mut bytes)?;
                ensure!(
                    length <= MAX_ROW_BYTES,
                    "line {line_number} has more than {MAX_ROW_BYTES} bytes"
                );
                if bytes.pop().is_none() {
                    return Ok(None);
                }
                remove_byte_order_mark(&mut bytes);
                *line =
                    String::from_utf8(bytes).map_err(|_| create_encoding_error(*line_number))?;
                self.record.clear();
                let spans = split_line(line, alignment.spacing);
                self.record.extend(spans.iter().map(|span| get_cell(line, span)));
                if !self.record.is_empty() {
                    return Ok(Some(*line_number));
                }
            },
        }
    }

    /// Returns true if the file has ended inside a quoted cell of `record`.
    pub fn is_truncated(&self) -> bool {
        matches!(&self.source, Source::Delimited(reader) if reader.get_ref().record.is_truncated)
    }

    /// Returns true if `record` starts with a comment marker that is not in quotes.
    pub fn is_marked(&self) -> bool {
        match &self.source {
            Source::Delimited(reader) => reader.get_ref().record.is_comment,
            // Before the gap between two columns, `--` is a missing value.
            Source::Aligned { line, .. } => {
                is_comment(line) && !line.trim_start().starts_with("--  ")
            }
        }
    }

    /// Returns true if a cell of `record` is a word of a name, in place of a blank cell.
    pub fn has_split_name(&self) -> bool {
        matches!(&self.source, Source::Aligned { alignment, line, .. } if alignment.has_split_name(line))
    }

    /// Inserts the blank cells of a short row. Returns false if their columns are unknown.
    pub fn insert_blank_cells(&mut self) -> bool {
        let Source::Aligned { alignment, line, .. } = &self.source else { return true };
        alignment.arrange_cells(line).map(|cells| self.record = cells.into()).is_some()
    }
}

fn read_delimited_row(
    reader: &mut Reader<LineSource<impl BufRead>>,
    record: &mut StringRecord,
) -> anyhow::Result<Option<u64>> {
    reader.get_mut().record = RecordState::default();
    let result = reader.read_record(record);
    let RecordState { first_line: line, byte_count, .. } = reader.get_ref().record;
    ensure!(
        byte_count <= MAX_ROW_BYTES,
        "row at line {line} has more than {MAX_ROW_BYTES} bytes: is a closing quote missing?"
    );
    if result.is_ok() && record.as_slice().contains(" \"") {
        *record = record.iter().map(remove_spaced_quotes).collect();
    }
    match result {
        Err(error) if !error.is_io_error() => Err(create_encoding_error(line)),
        result => Ok(result?.then_some(line)),
    }
}

/// Returns the contents of the second cell of `"a", "b"`, in which the parser has kept the quotes.
fn remove_spaced_quotes(cell: &str) -> &str {
    let quoted = cell.strip_prefix(' ').and_then(|rest| rest.trim().strip_prefix('"'));
    quoted.and_then(|rest| rest.strip_suffix('"')).unwrap_or(cell)
}

pub fn starts_with_digit(cell: &str) -> bool {
    cell.trim_start().starts_with(|c: char| c.is_ascii_digit())
}

pub fn is_number(cell: &str) -> bool {
    NumberMeanings::new(cell.trim()).is_number()
}

/// Returns true for a number in any notation, such as `11.5 °C`.
fn is_measurement(cell: &str) -> bool {
    is_number(cell) || Notation::parse(cell.trim()).is_some()
}

/// Returns true if `record` has a time in `time_indices`.
pub fn has_time(record: &StringRecord, time_indices: &[usize]) -> bool {
    let get_cell = |index: &usize| record.get(*index).map(str::trim);
    let parts: Vec<&str> = time_indices.iter().take(3).filter_map(get_cell).collect();
    parts.first().is_some_and(|first| is_time(first))
        || parts.len() == 3 && is_time(&parts.join("-"))
}

/// Returns true if `record` has a time in `time_indices`, and a number elsewhere.
pub fn is_data_row(record: &StringRecord, time_indices: &[usize]) -> bool {
    let mut others = (0..record.len()).filter(|index| !time_indices.contains(index));
    has_time(record, time_indices) && others.any(|index| is_measurement(&record[index]))
}

/// Returns true for an empty row, a rule such as `-----`, column formats and a comment. A row that
/// starts with the station `#4`, or with a spreadsheet's error in place of its time, is no comment.
pub fn is_decoration(record: &StringRecord, time_indices: &[usize]) -> bool {
    let is_rule = |cell: &str| cell.chars().all(|c| c.is_whitespace() || "-=_+*:|─".contains(c));
    let first_cell = record.get(0).unwrap_or_default().trim_start();
    let is_value = || {
        let is_error = first_cell.starts_with('#')
            && !first_cell.contains(|c: char| c.is_lowercase() || c == ' ')
            && !starts_with_digit(&first_cell[1..]);
        // `# 8812` is a row that was commented out, unless it has a time as an export writes it.
        let has_export_time = record.get(1).is_some_and(|time| time.ends_with('Z'));
        let is_station = has_time(record, time_indices)
            && (has_export_time
                || !first_cell.trim_start_matches(['#', '/', '%']).starts_with(' '));
        is_station || is_error && record.iter().any(is_measurement)
    };
    record.iter().all(is_rule) || is_format_row(record) || is_comment(first_cell) && !is_value()
}

/// Returns true for the row below the header of an RDB file, with widths and types such as `20d`.
fn is_format_row(record: &StringRecord) -> bool {
    let is_format = |cell: &str| {
        cell.strip_suffix(['s', 'd', 'n']).is_some_and(|width| width.parse::<u8>().is_ok())
    };
    record.len() > 1 && record.iter().all(is_format)
}

/// Returns true for a line of prose, such as a legend below the table.
pub fn is_note(record: &StringRecord, time_indices: &[usize], column_count: usize) -> bool {
    let cells: Vec<&str> = record.iter().map(str::trim).filter(|cell| !cell.is_empty()).collect();
    let has_words = cells.len() > 1 || cells.iter().any(|cell| cell.contains([' ', ':']));
    let has_values = cells.iter().any(|cell| is_measurement(cell) || is_time(cell));
    // The digits of an identifier such as `T2M` or `PM2.5` are not part of a time.
    let has_time_part = |index: &usize| {
        record.get(*index).is_some_and(|cell| {
            cell.split([' ', '-', '/', ':']).any(starts_with_digit)
                || cell.bytes().filter(u8::is_ascii_digit).count() >= 4
        })
    };
    let has_invalid_time =
        cells.len() > 1 && record.len() == column_count && time_indices.iter().any(has_time_part);
    let has_values = has_values || has_invalid_time;
    let starts_with_label = record[0].trim_end().ends_with(':');
    has_words
        && !starts_with_digit(&record[0])
        && !record[0].trim().is_empty()
        && !has_time(record, time_indices)
        && (starts_with_label || !has_values && (cells.len() == 1 || cells.len() != column_count))
}

/// Returns `cell` without the brackets or parentheses around a unit.
pub fn trim_unit(cell: &str) -> &str {
    let cell = cell.trim();
    let strip = |opening, closing| cell.strip_prefix(opening)?.strip_suffix(closing);
    strip('[', ']').or(strip('(', ')')).unwrap_or(cell).trim()
}

/// Returns true if `record` has no time, and at least a third of its other cells are units.
pub fn is_unit_row(record: &StringRecord, time_indices: &[usize]) -> bool {
    let has_time = time_indices.iter().filter_map(|at| record.get(*at)).any(starts_with_digit)
        || has_time(record, time_indices);
    let cells = record.iter().enumerate().filter(|(index, _)| !time_indices.contains(index));
    // Square brackets also mark a unit that is not known, such as `[W+1m-2]`.
    let is_marked_unit = |cell: &str| {
        cell.trim_start().starts_with('[') && trim_unit(cell).contains(char::is_alphabetic)
    };
    let unit_count =
        cells.clone().filter(|(_, cell)| is_marked_unit(cell) || is_unit(trim_unit(cell))).count();
    let cells: Vec<&str> = cells.map(|(_, cell)| trim_unit(cell)).collect();
    // `min` is also a name beside `max` or `avg`, and `in` beside `out`.
    let has_name = |name: &str| cells.iter().any(|cell| cell.eq_ignore_ascii_case(name));
    let text_count = cells.iter().filter(|cell| !["", "-"].contains(cell)).count();
    !has_time
        && unit_count > 0
        && 3 * unit_count >= text_count
        && !(has_name("max") || has_name("out"))
        && !(has_name("min") && (has_name("avg") || has_name("mean")))
        && !cells.iter().any(|cell| *cell != "1" && is_number(cell))
}

/// Returns true if `record` has the form of the header's `unit_record`, but another unit or zone.
/// Comment markers are ignored.
pub fn changes_units(record: &StringRecord, unit_record: &StringRecord) -> bool {
    fn list_cells(record: &StringRecord) -> Vec<&str> {
        let first_cell = Some(record[0].trim_start_matches(['#', '%', '/', ' ']));
        let cells = first_cell.filter(|cell| !cell.is_empty()).into_iter();
        cells.chain(record.iter().skip(1)).map(trim_unit).collect()
    }
    let (cells, units) = (list_cells(record), list_cells(unit_record));
    let mut pairs = cells.iter().zip(&units);
    let changes_zone = |cell: &str, unit: &str| {
        (HeaderZone::from_header(cell).zip(HeaderZone::from_header(unit)))
            .is_some_and(|(zone, expected)| zone != expected)
    };
    let matching_count = pairs
        .clone()
        .filter(|(cell, unit)| cell == unit || is_unit(cell) || changes_zone(cell, unit))
        .count();
    cells.len() == units.len()
        && 2 * matching_count > cells.len()
        && pairs.any(|(cell, unit)| {
            is_unit(cell) && !is_same_unit(cell, unit) || changes_zone(cell, unit)
        })
}
