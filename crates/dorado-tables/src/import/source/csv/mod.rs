//! Delimited or aligned text, with any lines above its header.

mod aligned;
mod header;
mod rows;

use std::io::Read;

use anyhow::ensure;
use csv::StringRecord;

use self::{
    header::{Header, decode_names, find_header},
    rows::{Dialect, Rows, is_data_row, is_decoration, is_note, is_unit_row, starts_with_digit},
};
use super::{Cell, NUL_REASON, RowSink, is_comment};
use crate::import::{ImportOptions, headers::find_time_columns, quote_text, time_reader::is_time};

pub fn read_rows(
    sample: &[u8],
    text: impl Read,
    options: &ImportOptions,
    sink: &mut dyn RowSink,
) -> anyhow::Result<()> {
    let Header { dialect, row_indices, names } = find_header(sample, options)?;
    let separator = match dialect {
        Dialect::Delimited(separator) => separator,
        Dialect::Aligned(_) => b' ',
    };
    let mut rows = Rows::new(text, dialect);
    let time_indices = find_time_columns(&names, options).unwrap_or_default();
    let mut header_records = Vec::new();
    for index in 0..row_indices.end {
        let Some(line) = rows.read_row()? else { break };
        if row_indices.contains(&index) {
            header_records.push(rows.record.clone());
        } else if is_data_row(&rows.record, &time_indices) {
            sink.reject_row(line, "row has a time and a number, but is above the header".into())?;
        }
    }
    let named_count = names.iter().rposition(|name| !name.is_empty()).map_or(0, |index| index + 1);
    // The blank cells of an aligned row may be anywhere, also before a column without a name.
    let complete_count = if separator == b' ' { names.len() } else { named_count };
    sink.set_separator(separator);
    sink.set_headers(&names)?;
    let mut has_rows = false;
    while !sink.is_finished()
        && let Some(line) = rows.read_row()?
    {
        let record = &rows.record;
        let time_cell = time_indices.first().and_then(|index| record.get(*index));
        if !time_cell.is_some_and(starts_with_digit) || is_comment(&record[0]) {
            if is_decoration(record, &time_indices) || header_records.contains(record) {
                continue;
            }
            let is_note = is_note(record, &time_indices, named_count);
            // A sentence of an aligned file may contain the word `time`.
            let is_other_header = is_header(record, options) && !(is_note && separator == b' ')
                || record.len() == names.len() && is_unit_row(record, &time_indices);
            ensure!(
                !(has_rows && is_other_header),
                "line {line} is a header with other columns or units: split the file there"
            );
            if is_note {
                sink.skip_note(line, quote_text(&record[0]));
                continue;
            }
        }
        has_rows = true;
        if record.as_slice().as_bytes().contains(&0) {
            sink.reject_row(line, NUL_REASON.into())?;
            match find_appended_row(record).filter(|row| row.len() == names.len()) {
                Some(row) => rows.record = row,
                None => continue,
            }
        }
        let record = &rows.record;
        let cell_count = record.len();
        let counts = || format!("row has {cell_count} columns, expected {complete_count}");
        if (names.len()..cell_count).any(|index| !record[index].trim().is_empty()) {
            sink.reject_row(line, counts())?;
        } else if cell_count < complete_count && !rows.insert_blank_cells() {
            sink.reject_row(line, counts() + ", and its alignment does not show which are blank")?;
        } else if rows.record.len() < named_count && !options.allows_short_rows {
            let advice = "; if it only lacks its last columns, --allow-short-rows accepts it";
            sink.reject_row(line, counts() + advice)?;
        } else if contains_rows(&rows.record, separator) {
            let reason = "a quoted cell contains further rows: is a closing quote missing?";
            sink.reject_row(line, reason.into())?;
        } else {
            let mut cells: Vec<Cell> = rows.record.iter().map(Cell::Untyped).collect();
            cells.resize(names.len(), Cell::Missing);
            sink.accept_row(line, &cells)?;
        }
    }
    Ok(())
}

/// Returns the cells after the last NUL byte, which a logger has appended after a power cut. A NUL
/// in the first cell may instead have replaced a part of that cell.
fn find_appended_row(record: &StringRecord) -> Option<StringRecord> {
    let index = (1..record.len()).rfind(|index| record[*index].contains('\0'))?;
    let (_, first_cell) = record[index].rsplit_once('\0')?;
    let cells = std::iter::once(first_cell.trim_matches('"')).chain(record.iter().skip(index + 1));
    Some(cells.collect())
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

/// Returns true if `record` has no number, and names the time.
fn is_header(record: &StringRecord, options: &ImportOptions) -> bool {
    record.len() > 1
        && !record.iter().any(starts_with_digit)
        && find_time_columns(&decode_names(record), options).is_some()
}
