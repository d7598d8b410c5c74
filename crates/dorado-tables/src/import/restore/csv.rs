//! The rows of an export in CSV. Quotes tell the text `"12.5"` from a number, and the `csv` crate
//! does not report them.

use std::{borrow::Cow, collections::HashSet, io::BufRead};

use dorado_readings::Value;

use super::{Mismatch, Record, RowVisitor, append_line, create_record};
use crate::{
    formula::{needs_apostrophe, remove_apostrophe},
    import::time_reader::is_time,
    spelling::{has_spaced_unit, is_foreign_spelling, parse_unquoted_cell},
};

/// Stations that are remembered, to recognize their rows in comments.
const MAX_STATION_COUNT: usize = 100_000;

pub fn visit_rows(mut text: impl BufRead, visit: &mut RowVisitor) -> anyhow::Result<()> {
    let mut row = Vec::new();
    let mut number = 1 + read_row(&mut text, &mut row, &HashSet::new())?;
    let Some(labels) = parse_header(&row) else { return Ok(()) };
    let (header, mut stations) = (row.clone(), HashSet::new());
    while let line_count @ 1.. = read_row(&mut text, &mut row, &stations)? {
        let is_skipped = row.trim_ascii().is_empty()
            || row == header
            || line_count == 1 && is_commented_out(&row, &stations);
        if !is_skipped && stations.len() < MAX_STATION_COUNT {
            stations.insert(get_first_cell(&row).to_vec());
        }
        if !is_skipped && !visit(number, parse_row(&row, &labels))? {
            break;
        }
        number += line_count;
    }
    Ok(())
}

fn get_first_cell(row: &[u8]) -> &[u8] {
    row.split(|byte| *byte == b',').next().unwrap_or_default()
}

/// Returns true for a comment, unless it may be a row of a station such as `#4`.
fn is_commented_out(row: &[u8], stations: &HashSet<Vec<u8>>) -> bool {
    row.strip_prefix(b"#").is_some_and(|rest| {
        let has_time =
            split_cells(row).is_some_and(|cells| cells.get(1).is_some_and(|time| is_time(time)));
        !has_time || stations.contains(get_first_cell(rest).trim_ascii_start())
    })
}

/// Reads up to the next line break outside quotes or in a comment, and returns the number of lines.
fn read_row(
    text: &mut impl BufRead,
    row: &mut Vec<u8>,
    stations: &HashSet<Vec<u8>>,
) -> anyhow::Result<u64> {
    row.clear();
    let (mut line_count, mut offset, mut is_quoted) = (0, 0, false);
    while (line_count == 0 || is_quoted) && append_line(text, row)? {
        if line_count == 0 && is_commented_out(row, stations) {
            return Ok(1);
        }
        is_quoted ^= row[offset..].iter().filter(|byte| **byte == b'"').count() % 2 == 1;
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

fn parse_row(row: &[u8], labels: &[String]) -> Result<Record, Mismatch> {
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
        return Err(Mismatch::Foreign);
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
        return Err(Mismatch::Foreign);
    }
    let unescape_text = |cell| unescape_text(cell).ok_or(Mismatch::Foreign);
    let mut values = Vec::with_capacity(labels.len());
    for (label, cell) in labels.iter().zip(cells) {
        let value = match parse_unquoted_cell(cell) {
            None => continue,
            Some(value @ (Value::Number(_) | Value::Boolean(_))) if !label.starts_with('$') => {
                value
            }
            Some(_) if is_foreign_spelling(cell) && !label.starts_with('$') => {
                return Err(Mismatch::Foreign);
            }
            Some(_) => Value::Text(unescape_text(cell)?),
        };
        values.push((label.as_str(), value));
    }
    create_record(&unescape_text(station)?, &unescape_text(time)?, values)
}
