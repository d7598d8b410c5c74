//! The rows of an export in CSV. Quotes tell the text `"12.5"` from a number, and the `csv` crate
//! does not report them.

use std::{borrow::Cow, collections::HashSet, io::BufRead};

use dorado_readings::Value;
use serde::de::IgnoredAny;

use super::{AbsentMarks, Mismatch, Record, RowVisitor, append_line, create_record};
use crate::{
    formula::{needs_apostrophe, remove_apostrophe},
    import::{
        ImportOptions, MarkedRows, marked_rows::MarkedRowCheck, source::NUL_REASON,
        time_reader::is_time,
    },
    spelling::{COMMENT_MARKERS, has_spaced_unit, is_foreign_spelling, parse_unquoted_cell},
};

/// Stations that are remembered, to recognize their rows in comments.
const MAX_STATION_COUNT: usize = 100_000;

/// `first_number` is the line number of the header, with which `text` starts.
pub fn visit_rows(
    mut text: impl BufRead,
    first_number: u64,
    options: &ImportOptions,
    visit: &mut RowVisitor,
) -> anyhow::Result<MarkedRowCheck> {
    let (mut header, mut check) = (Vec::new(), MarkedRowCheck::default());
    let mut next_number = first_number + read_row(&mut text, &mut header, |_| false)?;
    let Some(labels) = parse_header(&header) else { return Ok(check) };
    let mut is_literal = list_quoted_labels(&header);
    let (mut lines, mut stations, mut previous_station) = (Vec::new(), HashSet::new(), Vec::new());
    while let line_count @ 1.. =
        read_row(&mut text, &mut lines, |line| is_commented_out(line, &stations, options))?
    {
        let number = next_number;
        next_number += line_count;
        let (truncated_row, row) = split_appended_row(&lines, &previous_station);
        if truncated_row.iter().any(|byte| *byte != 0)
            && !visit(number, Err(Mismatch::Damaged(NUL_REASON.into())))?
        {
            break;
        }
        let is_comment =
            line_count == 1 && !row.contains(&0) && is_commented_out(row, &stations, options);
        let has_other_header = || find_header(row).is_some_and(|other| other != labels);
        let header = row.strip_prefix("\u{feff}".as_bytes()).unwrap_or(row);
        if header.starts_with(b"station,time") && parse_header(header).as_ref() == Some(&labels) {
            is_literal = list_quoted_labels(header);
            continue;
        } else if row.trim_ascii().is_empty() || is_comment && !has_other_header() {
            continue;
        }
        let station = get_first_cell(row);
        if stations.len() < MAX_STATION_COUNT {
            stations.insert(station.to_vec());
        }
        let result = match parse_row(row, &labels, &is_literal) {
            Err(_) if has_other_header() => Err(Mismatch::Header),
            result => result,
        };
        if result.is_ok() {
            station.clone_into(&mut previous_station);
            let station = String::from_utf8_lossy(station);
            check.add_row(number, &station, station.starts_with(COMMENT_MARKERS));
        }
        // An unmatched quote joins rows, so each line of an invalid row is counted.
        let count = if result.is_ok() { 1 } else { line_count as usize };
        for (number, result) in (number..).zip(std::iter::repeat_n(result, count)) {
            if !visit(number, result)? {
                return Ok(check);
            }
        }
    }
    Ok(check)
}

fn get_first_cell(row: &[u8]) -> &[u8] {
    row.split(|byte| *byte == b',').next().unwrap_or_default()
}

/// Splits `row` after its last NUL byte outside quotes, if a row of `previous_station` follows.
/// Any other station may have lost its start to those bytes.
fn split_appended_row<'a>(row: &'a [u8], previous_station: &[u8]) -> (&'a [u8], &'a [u8]) {
    let is_row_start = |offset: &usize| {
        !has_open_quote(&row[..*offset])
            && !previous_station.is_empty()
            && get_first_cell(&row[*offset..]) == previous_station
    };
    let offset = row.iter().rposition(|byte| *byte == 0).map(|index| index + 1);
    row.split_at(offset.filter(is_row_start).unwrap_or(0))
}

fn has_open_quote(text: &[u8]) -> bool {
    text.iter().filter(|byte| **byte == b'"').count() % 2 == 1
}

/// Returns true for a comment, unless it may be a row of a station such as `#4`.
fn is_commented_out(row: &[u8], stations: &HashSet<Vec<u8>>, options: &ImportOptions) -> bool {
    let first_cell = String::from_utf8_lossy(get_first_cell(row));
    let has_time =
        || split_cells(row).is_some_and(|cells| cells.get(1).is_some_and(|time| is_time(time)));
    let has_known_station = || {
        stations.contains(first_cell.trim_start_matches(COMMENT_MARKERS).trim_start().as_bytes())
    };
    first_cell.starts_with(COMMENT_MARKERS)
        && (!has_time()
            || options
                .marked_rows
                .map_or_else(has_known_station, |rows| rows == MarkedRows::Comment))
}

/// Reads up to the next line break outside quotes or in a comment, and returns the number of lines.
fn read_row(
    text: &mut impl BufRead,
    row: &mut Vec<u8>,
    is_comment_line: impl Fn(&[u8]) -> bool,
) -> anyhow::Result<u64> {
    row.clear();
    let (mut line_count, mut offset, mut is_quoted) = (0, 0, false);
    while (line_count == 0 || is_quoted) && append_line(text, row)? {
        if line_count == 0 && is_comment_line(row) {
            return Ok(1);
        }
        is_quoted ^= has_open_quote(&row[offset..]);
        (line_count, offset) = (line_count + 1, row.len());
    }
    Ok(line_count)
}

fn split_cells(row: &[u8]) -> Option<Vec<&str>> {
    let mut is_quoted = false;
    let cells = str::from_utf8(row).ok()?.trim_end_matches(['\r', '\n']).split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    });
    Some(cells.collect())
}

/// Returns `None` if an export would have escaped `cell` otherwise.
fn unescape_text(cell: &str) -> Option<Cow<'_, str>> {
    let text: Cow<str> = match cell.strip_prefix('"') {
        Some(quoted) => {
            let escaped = quoted.strip_suffix('"')?;
            (!escaped.replace("\"\"", "").contains('"'))
                .then(|| escaped.replace("\"\"", "\""))?
                .into()
        }
        None => (!cell.contains(['"', ';', '\t', '\r', '\0'])).then_some(cell)?.into(),
    };
    match remove_apostrophe(&text) {
        Some(original) => Some(original.to_owned().into()),
        None => (!needs_apostrophe(&text)).then_some(text),
    }
}

fn parse_header(row: &[u8]) -> Option<Vec<String>> {
    let cells = split_cells(row)?;
    let parse_label = |cell: &&str| {
        let label = unescape_text(cell)?;
        (cell.starts_with('"') || !has_spaced_unit(&label)).then(|| label.into_owned())
    };
    let labels = cells.strip_prefix(&["station", "time"])?.iter().map(parse_label);
    labels.collect::<Option<Vec<_>>>().filter(|labels| labels.is_sorted_by(|a, b| a < b))
}

/// Returns, for each label of `header`, whether it is in quotes.
fn list_quoted_labels(header: &[u8]) -> Vec<bool> {
    split_cells(header).iter().flatten().skip(2).map(|cell| cell.starts_with('"')).collect()
}

/// Returns the labels of a header that follows a comment marker or a truncated row.
fn find_header(row: &[u8]) -> Option<Vec<String>> {
    const PREFIX: &[u8] = b"station,time,";
    parse_header(&row[row.windows(PREFIX.len()).position(|window| window == PREFIX)?..])
}

fn parse_row(row: &[u8], labels: &[String], is_literal: &[bool]) -> Result<Record, Mismatch> {
    if !row.ends_with(b"\n") {
        let reason =
            "row has no line break, so the export was cut off; add one if the row is whole";
        return Err(Mismatch::Damaged(reason.into()));
    }
    let cells = split_cells(row);
    // The rows below another header do not have `labels`.
    let is_name =
        |time: &&str| time.contains(char::is_alphabetic) && !time.contains(char::is_numeric);
    if cells.as_ref().and_then(|cells| cells.get(1)).is_some_and(is_name) {
        return Err(Mismatch::Header);
    }
    let cells = cells.filter(|cells| {
        cells.len() == labels.len() + 2
            && !cells.iter().any(|cell| !cell.starts_with('"') && cell.contains('\0'))
    });
    let Some([station, time, cells @ ..]) = cells.as_deref() else {
        return Err(Mismatch::Damaged(format!(
            "row does not have {} columns of UTF-8 text",
            labels.len() + 2
        )));
    };
    // A spreadsheet leaves empty rows.
    if time.is_empty() && cells.iter().all(|cell| cell.is_empty()) {
        return Err(if station.is_empty() { Mismatch::Decoration } else { Mismatch::Foreign });
    }
    let unescape_text = |cell| unescape_text(cell).ok_or(Mismatch::Foreign);
    let mut values = Vec::with_capacity(labels.len());
    let mut absent_marks = AbsentMarks::default();
    for ((label, is_literal), cell) in labels.iter().zip(is_literal).zip(cells) {
        let value = match parse_unquoted_cell(cell) {
            None => continue,
            Some(value @ (Value::Number(_) | Value::Boolean(_))) if !label.starts_with('$') => {
                value
            }
            // A number that no float has gets no apostrophe. Its row has the exact value in `$text`.
            Some(value)
                if cell.starts_with('-') && serde_json::from_str::<IgnoredAny>(cell).is_ok() =>
            {
                value
            }
            Some(_) if is_foreign_spelling(cell) && !label.starts_with('$') => {
                return Err(Mismatch::Foreign);
            }
            Some(_) => Value::Text(unescape_text(cell)?),
        };
        if !is_literal && !cell.starts_with(['"', '\'']) {
            absent_marks.add_unmarked_value(label, &value);
        }
        values.push((label.as_str(), value));
    }
    let record = create_record(&unescape_text(station)?, &unescape_text(time)?, values)?;
    Ok(Record { absent_marks, ..record })
}
