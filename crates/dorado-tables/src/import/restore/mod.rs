//! Restores an export: its keys, labels and values are taken as they are, and nothing is inferred.
//!
//! A Parquet export is recognized by its metadata. Text has none, so it is an export if each of its
//! intact rows has the form in which an export writes it. That takes one more pass over the file.
//! If a value such as -9999 lacks the mark that an export gives it, `edited_export` decides.

mod csv;
mod json;
mod marks;
mod parquet;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{BufRead, BufReader, Read},
    path::Path,
    sync::{Arc, atomic::AtomicU64},
};

use anyhow::{bail, ensure};
use dorado_readings::{Field, Label, Reading, Value, split_reading_key};

use self::marks::{AbsentMarks, has_unmarked_outlier};
use super::{
    FileKind, FileSummary, ImportOptions, ReadingSink,
    layout::FieldColumn,
    marked_rows::MarkedRowCheck,
    quote_text,
    sentinels::{SentinelStatistics, describe_outliers},
    source::{self, MAX_PREAMBLE_ROW_COUNT, MAX_ROW_BYTES, OpenFile, json::is_comment_line},
    time_reader::is_time,
};

const MAX_KEY_BYTES: usize = 1024;
const MAX_VALUE_BYTES: usize = 16 << 20;
/// JSON writes a control character as 6 bytes.
const MAX_LINE_BYTES: usize = 7 * MAX_VALUE_BYTES;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const FOREIGN_REASON: &str = "row does not have an export's form: a time such as \
    2027-01-07T15:00:00.000Z, fields sorted by label, and no spelling of a missing value";

/// Why a row is not a record.
#[derive(Clone)]
enum Mismatch {
    /// It is a valid row that no export has written.
    Foreign,
    /// It has no data, and no export has written it.
    Decoration,
    /// It may be a header with other columns.
    Header,
    Damaged(String),
}

#[derive(Clone)]
struct Record {
    key: String,
    value: Vec<u8>,
    absent_marks: AbsentMarks,
}

/// Takes each row with its number, and returns true if it needs further rows.
type RowVisitor<'a> = dyn FnMut(u64, Result<Record, Mismatch>) -> anyhow::Result<bool> + 'a;

/// Returns `None` for a text file of which only some rows have an export's form, with its marks.
pub fn detect_file_kind(path: &Path, options: &ImportOptions) -> anyhow::Result<Option<FileKind>> {
    let is_declared_export = options.file_kind == Some(FileKind::Export);
    let is_declared_other = options.file_kind.is_some() || has_notation_flag(options);
    let (mut has_record, mut is_foreign) = (false, false);
    match source::open_file(path, Arc::default())? {
        OpenFile::Parquet(file) => has_record = source::is_parquet_export(file)?,
        OpenFile::Sqlite => {}
        OpenFile::Text(_) if is_declared_other && !is_declared_export => {}
        OpenFile::Text(bytes) => {
            let mut unmarked_labels = BTreeSet::new();
            visit_text_rows(bytes, options, &mut |_, row| {
                match row {
                    Ok(record) => {
                        has_record = true;
                        is_foreign |= record.absent_marks.has_other_meaning;
                        unmarked_labels.extend(record.absent_marks.labels);
                    }
                    Err(Mismatch::Damaged(_)) => is_foreign |= options.allows_short_rows,
                    Err(_) => is_foreign = true,
                }
                Ok(!(has_record && (is_foreign || is_declared_export)))
            })?;
            is_foreign = is_foreign
                || !is_declared_export && has_unmarked_outlier(path, options, unmarked_labels)?;
        }
    }
    ensure!(
        has_record || !is_declared_export,
        "--file-kind is export, but no row has the form in which `dorado scan` writes it"
    );
    Ok(match has_record {
        true => (is_declared_export || !is_foreign).then_some(FileKind::Export),
        false => Some(FileKind::Other),
    })
}

/// Calls `visit` with the number, the key and the value of each row that has an export's form.
pub fn visit_text_records(
    path: &Path,
    options: &ImportOptions,
    mut visit: impl FnMut(u64, &str, &[u8]),
) -> anyhow::Result<()> {
    if let OpenFile::Text(bytes) = source::open_file(path, Arc::default())? {
        visit_text_rows(bytes, options, &mut |number, row| {
            if let Ok(Record { key, value, .. }) = row {
                visit(number, &replace_station(key, options), &value);
            }
            Ok(true)
        })?;
    }
    Ok(())
}

fn replace_station(key: String, options: &ImportOptions) -> String {
    match options.station.as_ref().zip(split_reading_key(&key)) {
        Some((station, (old, _))) => format!("{station}{}", &key[old.len()..]),
        None => key,
    }
}

/// Returns true if a flag describes how another program writes text, so that the file is no export.
fn has_notation_flag(options: &ImportOptions) -> bool {
    options.decimal_mark.is_some()
        || !options.column_decimal_marks.is_empty()
        || options.parentheses.is_some()
        || options.encoding.is_some()
}

/// Returns true if a flag asks for other columns or values than an export has.
pub fn has_conversion_flag(options: &ImportOptions) -> bool {
    options.station_column.as_ref().is_some_and(|name| name != "station")
        || options.time_columns.iter().any(|name| name != "time")
        || !options.column_names.is_empty()
        || !options.ignored_columns.is_empty()
        || !options.units.is_empty()
        || !options.missing_values.is_empty()
}

pub fn read_export(
    path: &Path,
    options: &ImportOptions,
    progress: Arc<AtomicU64>,
    sink: &mut dyn ReadingSink,
) -> anyhow::Result<FileSummary> {
    let mut sentinels = BTreeMap::new();
    let mut visit_row = |number, row: Result<Record, Mismatch>| {
        match row {
            Ok(Record { key, value, .. }) => {
                count_numbers(&mut sentinels, number, &value);
                sink.accept_reading(number, &key, &value)?
            }
            Err(Mismatch::Damaged(reason)) => sink.reject_row(number, reason)?,
            Err(Mismatch::Foreign) => sink.reject_row(number, FOREIGN_REASON.into())?,
            Err(Mismatch::Decoration) => {}
            Err(Mismatch::Header) => {
                bail!(
                    "line {number} has another header, or a name in place of its time: split the file there"
                )
            }
        }
        Ok(true)
    };
    match source::open_file(path, progress.clone())? {
        OpenFile::Sqlite => bail!("an SQLite database is not an export"),
        OpenFile::Parquet(_) => parquet::visit_rows(path, progress, &mut visit_row)?,
        OpenFile::Text(bytes) => {
            visit_text_rows(bytes, options, &mut visit_row)?.check_file(options)?
        }
    }
    let columns: Vec<_> = sentinels
        .keys()
        .map(|label| FieldColumn::new(0, std::slice::from_ref(label), options, true))
        .collect();
    let outliers: Vec<_> = (sentinels.values().zip(&columns))
        .flat_map(|(statistics, column)| statistics.list_outliers(column))
        .collect();
    Ok(FileSummary {
        is_backup: true,
        layout: "an export, which is restored as it was stored".into(),
        warnings: describe_outliers(&outliers).into_iter().collect(),
        unknown_names: Vec::new(),
    })
}

fn count_numbers(
    sentinels: &mut BTreeMap<String, SentinelStatistics>,
    row_number: u64,
    value: &[u8],
) {
    for Field { label, value } in Reading::decode(value).unwrap_or_default().get_fields() {
        if let Value::Number(number) = value {
            sentinels.entry(label.to_string()).or_default().add_number(
                row_number,
                number.to_f64(),
                None,
            );
        }
    }
}

fn visit_text_rows(
    bytes: impl Read,
    options: &ImportOptions,
    visit: &mut RowVisitor,
) -> anyhow::Result<MarkedRowCheck> {
    let mut text = BufReader::new(bytes);
    for number in 1..=MAX_PREAMBLE_ROW_COUNT as u64 {
        let mut line = Vec::new();
        (&mut text).take(MAX_ROW_BYTES as u64).read_until(b'\n', &mut line)?;
        let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&line);
        if line.starts_with(b"station,time") {
            return csv::visit_rows(line.chain(text), number, options, visit);
        } else if line.starts_with(b"{") {
            json::visit_rows(line.chain(text), number, visit)?;
            break;
        }
        let has_data =
            !line.trim_ascii().is_empty() && !is_comment_line(&String::from_utf8_lossy(line));
        let mismatch = if has_data { Mismatch::Foreign } else { Mismatch::Decoration };
        if !line.ends_with(b"\n") || !visit(number, Err(mismatch))? {
            break;
        }
    }
    Ok(MarkedRowCheck::default())
}

/// Appends the next line to `row`. Returns false at the end of `text`.
fn append_line(text: &mut impl BufRead, row: &mut Vec<u8>) -> anyhow::Result<bool> {
    Ok(text.take((MAX_LINE_BYTES - row.len()) as u64).read_until(b'\n', row)? > 0)
}

/// Returns the record of a row. `station` and `time` are empty if its key is not a reading's.
fn create_record(station: &str, time: &str, cells: Vec<(&str, Value)>) -> Result<Record, Mismatch> {
    let (mut key, mut value, mut fields) = (None, None, Vec::with_capacity(cells.len()));
    for (name, cell) in cells {
        match name {
            "$key" => key = Some(cell.as_str().to_owned()),
            "$text" => value = Some(cell.as_str().as_bytes().to_vec()),
            "$base64" => {
                let bytes = base64_simd::STANDARD.decode_to_vec(cell.as_str());
                value = Some(bytes.map_err(|_| Mismatch::Damaged("$base64 is invalid".into()))?);
            }
            _ => match Label::from_exported_header(name) {
                label if label.as_str() == name => fields.push(Field { label, value: cell }),
                _ => return Err(Mismatch::Foreign),
            },
        }
    }
    let (key, value) = match key {
        // Earlier releases wrote an empty value to CSV as an empty cell.
        Some(key) => (key, value.unwrap_or_default()),
        None => {
            let key = format!("{station}/{time}");
            if split_reading_key(&key).is_none() {
                return Err(match split_reading_key(&format!("station/{time}")) {
                    None if is_time(time) => Mismatch::Foreign,
                    _ => Mismatch::Damaged(format!(
                        "{} is not a station and a time",
                        quote_text(&key)
                    )),
                });
            }
            let reading =
                Reading::new(fields).map_err(|error| Mismatch::Damaged(error.to_string()))?;
            (key, value.unwrap_or_else(|| reading.encode()))
        }
    };
    if !(1..=MAX_KEY_BYTES).contains(&key.len()) || value.len() > MAX_VALUE_BYTES {
        let (key_bytes, value_bytes) = (key.len(), value.len());
        return Err(Mismatch::Damaged(format!(
            "key has {key_bytes} bytes and value {value_bytes}, the limits are {MAX_KEY_BYTES} and \
             {MAX_VALUE_BYTES}"
        )));
    }
    Ok(Record { key, value, absent_marks: AbsentMarks::default() })
}
