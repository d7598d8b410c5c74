//! Delimited or aligned text, with any lines above its header.

mod aligned;
mod header;
mod joined_names;
mod lines;
mod rows;
mod sample_row;
mod shape;

use std::io::Read;

use anyhow::ensure;
use csv::StringRecord;

use self::{
    header::{Header, decode_names, find_header},
    rows::{
        Dialect, Rows, changes_units, is_data_row, is_decoration, is_note, is_number, is_unit_row,
        starts_with_digit,
    },
    shape::is_spreadsheet_error,
};
use super::{Cell, MAX_PREAMBLE_ROW_COUNT, NUL_REASON, RowSink, is_comment};
use crate::import::{
    ImportOptions, MarkedRows,
    headers::{find_station_column, find_time_columns, normalize_name},
    marked_rows::MarkedRowCheck,
    quote_text,
    time_reader::is_time,
};

pub fn read_rows(
    sample: &[u8],
    text: impl Read,
    options: &ImportOptions,
    sink: &mut dyn RowSink,
) -> anyhow::Result<()> {
    let Header { dialect, row_indices, names, shape, .. } = find_header(sample, options)?;
    let separator = match dialect {
        Dialect::Delimited(separator) => separator,
        Dialect::Aligned(_) => b' ',
    };
    let mut rows = Rows::new(text, dialect);
    let time_indices = find_time_columns(&names, options).unwrap_or_default();
    let mut header_records = Vec::new();
    let mut unit_records = Vec::new();
    // An earlier table may have its time in another column.
    let mut earlier_time_indices = Vec::new();
    for index in 0..row_indices.end {
        let Some(line) = rows.read_row()? else { break };
        let record = &rows.record;
        if (row_indices.contains(&index) || record.len() == names.len())
            && (is_unit_row(record, &time_indices) || is_unit_row(record, &[]))
        {
            unit_records.push(record.clone());
        }
        if index < row_indices.start {
            sink.add_preamble_row(decode_names(record));
        } else if is_decoration(record, &time_indices) && !is_header(record, options) {
            sink.add_comment_row(decode_names(record));
        }
        if row_indices.contains(&index) {
            header_records.push(record.clone());
        } else if is_data_row(record, &time_indices) || is_data_row(record, &earlier_time_indices) {
            sink.reject_row(line, "row has a time and a number, but is above the header".into())?;
        } else if is_header(record, options) {
            earlier_time_indices =
                find_time_columns(&decode_names(record), options).unwrap_or_default();
        }
    }
    let station_index = find_station_column(&names, options).ok().flatten();
    let starts_with_station = station_index == Some(0);
    let key_indices = Vec::from_iter(time_indices.iter().copied().chain(station_index));
    let normalized_names = normalize_names(names.iter().map(String::as_str));
    let named_count = names.iter().rposition(|name| !name.is_empty()).map_or(0, |index| index + 1);
    // The blank cells of an aligned row may be anywhere, also before a column without a name.
    let complete_count = if separator == b' ' { names.len() } else { named_count };
    sink.set_separator(separator);
    sink.set_headers(&names)?;
    // The first cell of the last row that was accepted.
    let mut previous_cell = String::new();
    let mut has_rows = false;
    // Labelled lines that are a footer unless a row follows them.
    let mut footer_lines: Vec<(u64, String)> = Vec::new();
    let mut marked_row_check = MarkedRowCheck::default();
    while let Some(line) = rows.read_row()? {
        if rows.is_truncated() || contains_rows(&rows.record, separator) {
            let lines = (line..).zip(rows.record.as_slice().split('\n'));
            for (line, _) in lines.filter(|(number, text)| *number == line || !text.is_empty()) {
                let reason = "a quoted cell contains further rows, or the end of the file: is a \
                              closing quote missing?";
                sink.reject_row(line, reason.into())?;
            }
            continue;
        }
        let follows_nul = rows.record.as_slice().as_bytes().contains(&0);
        let is_rejected = follows_nul
            && (rows.record.as_slice().rfind('\0') != Some(0) || rows.record[0].is_empty());
        if follows_nul {
            rows.record = find_appended_row(&rows.record);
        }
        if is_rejected {
            sink.reject_row(line, NUL_REASON.into())?;
        }
        let record = &rows.record;
        let is_marked = rows.is_marked() && !follows_nul && !is_spreadsheet_error(&record[0]);
        let time_cell = time_indices.first().and_then(|index| record.get(*index));
        if !time_cell.is_some_and(starts_with_digit)
            || is_comment(&record[0])
            || has_only_names(record)
        {
            if header_records.contains(record) {
                continue;
            }
            let is_marked_value = match options.marked_rows {
                Some(meaning) => meaning == MarkedRows::Data,
                None => shape.is_marked_value(&record[0], starts_with_station),
            };
            let is_decoration =
                is_decoration(record, &time_indices) || is_marked && !is_marked_value;
            let is_note =
                is_note(record, &time_indices, named_count) && record[0].trim() != previous_cell;
            let has_other_units = has_only_names(record)
                && !unit_records.contains(record)
                && unit_records.iter().any(|units| changes_units(record, units));
            // A sentence of an aligned file may contain the word `time`.
            let is_other_header = is_header(record, options) && !(is_note && separator == b' ')
                || record.len() == names.len() && is_unit_row(record, &time_indices);
            ensure!(
                !(has_rows
                    && (is_other_header && !is_decoration
                        || has_other_units
                        || changes_names(record, &normalized_names)
                            && (!is_decoration || is_header(record, options)))),
                "line {line} is a header with other columns or units: split the file there"
            );
            if (is_decoration || is_note) && !is_data_row(record, &time_indices) {
                sink.add_comment_row(decode_names(record));
            }
            if is_decoration {
                let is_unclear = !rows::is_decoration(record, &time_indices)
                    && !starts_with_station
                    && options.marked_rows.is_none();
                if is_unclear {
                    let reason =
                        "row starts like a comment: remove the marker, or put a space after it";
                    sink.reject_row(line, reason.into())?;
                } else if starts_with_station
                    && is_data_row(record, &time_indices)
                    && !record[0].contains(' ')
                {
                    sink.skip_commented_row(line);
                }
                continue;
            } else if is_note {
                sink.skip_note(line, quote_text(&record[0]));
                continue;
            } else if has_rows
                && time_indices.first() == Some(&0)
                && is_labelled_value(record, named_count)
                && footer_lines.len() < MAX_PREAMBLE_ROW_COUNT
            {
                footer_lines.push((line, quote_text(&record[0])));
                continue;
            }
        }
        for (line, label) in footer_lines.drain(..) {
            sink.reject_row(line, format!("time {label} is not a valid date and time"))?;
        }
        has_rows = true;
        let cell_count = record.len();
        if cell_count > names.len() {
            let header = find_appended_header(record);
            ensure!(
                normalize_names(header.iter()) == normalized_names
                    || !is_header(&header, options) && !changes_names(&header, &normalized_names),
                "line {line} ends with a header with other columns or units: split the file there"
            );
        }
        let starts_with_time = time_indices.first() == Some(&0);
        if follows_nul
            && (cell_count < named_count
                || !is_whole_cell(&record[0], &previous_cell, starts_with_time))
        {
            if !is_rejected {
                sink.reject_row(line, NUL_REASON.into())?;
            }
            continue;
        }
        let describe_width =
            |expected: usize| format!("row has {cell_count} columns, expected {expected}");
        let counts = || describe_width(complete_count);
        let advice = "; if it only lacks its last columns, --allow-short-rows accepts it";
        let expected_width =
            (shape.find_expected_width(record, named_count, names.len())).filter(|width| {
                separator != b' '
                    && cell_count >= named_count
                    && !is_empty_reading(record, &key_indices)
                    && (cell_count > *width || !options.allows_short_rows)
            });
        if (names.len()..cell_count).any(|index| !record[index].trim().is_empty()) {
            sink.reject_row(line, describe_width(names.len()))?;
        } else if let Some(width) = expected_width {
            sink.reject_row(
                line,
                describe_width(width) + if cell_count < width { advice } else { "" },
            )?;
        } else if cell_count == complete_count && rows.has_split_name() {
            sink.reject_row(line, "row has a blank cell, and a name with a space".into())?;
        } else if cell_count < complete_count && !rows.insert_blank_cells() {
            sink.reject_row(line, counts() + ", and its alignment does not show which are blank")?;
        } else if rows.record.len() < named_count && !options.allows_short_rows {
            sink.reject_row(line, counts() + advice)?;
        } else {
            let mut cells: Vec<Cell> = rows.record.iter().map(Cell::Untyped).collect();
            cells.resize(names.len(), Cell::Missing);
            cells[0].get_text().clone_into(&mut previous_cell);
            marked_row_check.add_row(line, &previous_cell, is_marked);
            sink.accept_row(line, &cells)?;
        }
    }
    footer_lines.into_iter().for_each(|(line, label)| sink.skip_note(line, label));
    marked_row_check.check_file(options)
}

/// Returns true if only the first cells have text, and they are all at `key_indices`. Then no value can be in
/// another's column, whatever the number of separators.
fn is_empty_reading(record: &StringRecord, key_indices: &[usize]) -> bool {
    let is_key = |index: usize| index < key_indices.len() && key_indices.contains(&index);
    record.iter().enumerate().all(|(index, cell)| cell.trim().is_empty() != is_key(index))
}

/// Returns the cells after the last NUL byte, which a logger may have appended after a power cut.
fn find_appended_row(record: &StringRecord) -> StringRecord {
    let index = (0..record.len()).rfind(|index| record[*index].contains('\0')).unwrap_or_default();
    let first_cell = record[index].rsplit('\0').next().unwrap_or_default();
    std::iter::once(first_cell.trim_matches('"')).chain(record.iter().skip(index + 1)).collect()
}

/// Returns the text after the last number, which is a header if a row before it has no line break.
fn find_appended_header(record: &StringRecord) -> StringRecord {
    let is_name =
        |cell: &str| cell.trim_start().starts_with(|c: char| c.is_alphabetic() || c == '"');
    let index = (0..record.len())
        .rfind(|index| !record[*index].is_empty() && !is_name(&record[*index]))
        .unwrap_or_default();
    let first_cell = record[index].trim_start_matches(|c: char| !c.is_alphabetic());
    let cells = std::iter::once(first_cell).chain(record.iter().skip(index + 1));
    cells.filter(|cell| !cell.is_empty()).collect()
}

/// Returns true if the NUL bytes before `cell` cannot have replaced its start.
fn is_whole_cell(cell: &str, previous_cell: &str, is_time_column: bool) -> bool {
    let cell = cell.trim();
    let starts_with_year = cell.bytes().take_while(u8::is_ascii_digit).count() == 4;
    !cell.is_empty() && cell == previous_cell
        || is_time_column && (starts_with_year || cell.len() == previous_cell.len())
}

fn normalize_names<'a>(names: impl Iterator<Item = &'a str>) -> Vec<String> {
    let normalize = |name: &str| name.trim_matches(['#', '%', '/', ' ', '"']).to_lowercase();
    names.map(normalize).filter(|name| !name.is_empty()).collect()
}

/// Returns true if `record` has at least two of `names` and half of its cells are such, but it
/// does not repeat them. That is a header, even in a comment or without a known name for the time.
fn changes_names(record: &StringRecord, names: &[String]) -> bool {
    let cells = normalize_names(record.iter());
    let is_name =
        |cell: &&String| names.iter().any(|name| normalize_name(name) == normalize_name(cell));
    has_only_names(record)
        && cells != names
        && cells.iter().filter(is_name).count() >= cells.len().div_ceil(2).max(2)
}

/// Returns true if no cell is a number or a time.
fn has_only_names(record: &StringRecord) -> bool {
    let is_value = |cell: &str| {
        cell.contains(|c: char| c.is_ascii_digit())
            && (!cell.contains(char::is_alphabetic) || is_number(cell) || is_time(cell))
    };
    !record.iter().rev().any(is_value)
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
        && has_only_names(record)
        && find_time_columns(&decode_names(record), options).is_some()
}

/// Returns true for a line such as `Elevation,120 m`, which has a word in place of the time, and
/// does not fill the table's `column_count` columns.
fn is_labelled_value(record: &StringRecord, column_count: usize) -> bool {
    let label = record[0].trim();
    label.starts_with(char::is_alphabetic)
        && !label.contains(char::is_numeric)
        && !dorado_readings::is_missing_spelling(label)
        && label != "NaT"
        && (2..column_count).contains(&record.iter().filter(|cell| !cell.trim().is_empty()).count())
}
