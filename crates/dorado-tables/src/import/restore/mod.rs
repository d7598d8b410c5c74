//! Restores an export: its keys, labels and values are taken as they are, and nothing is inferred.
//!
//! A Parquet export is recognized by its metadata. Text has none, so it is an export if each of its
//! intact rows has the form in which an export writes it. That takes one more pass over the file.

mod csv;
mod json;
mod parquet;

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader, Read},
    path::Path,
    sync::{Arc, atomic::AtomicU64},
};

use dorado_readings::{Field, Label, Reading, Value, split_reading_key};

use super::{
    FileSummary, ImportOptions, ReadingSink,
    layout::FieldColumn,
    quote_text,
    sentinels::{SentinelStatistics, describe_outliers},
    source::{self, OpenFile},
    time_reader::is_time,
};

const MAX_KEY_BYTES: usize = 1024;
const MAX_VALUE_BYTES: usize = 16 << 20;
/// JSON writes a control character as 6 bytes.
const MAX_LINE_BYTES: usize = 7 * MAX_VALUE_BYTES;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Why a row is not a record.
enum Mismatch {
    /// It is a valid row that no export has written.
    Foreign,
    Damaged(String),
}

/// A key and its stored value.
type Record = (String, Vec<u8>);
/// Takes each row with its number, and returns true if it needs further rows.
type RowVisitor<'a> = dyn FnMut(u64, Result<Record, Mismatch>) -> anyhow::Result<bool> + 'a;

pub fn is_export(path: &Path, options: &ImportOptions) -> anyhow::Result<bool> {
    let (mut has_record, mut is_foreign) = (false, false);
    match source::open_file(path, Arc::default())? {
        OpenFile::Parquet(file) => return source::is_parquet_export(file),
        OpenFile::Text(_) if has_notation_flag(options) => return Ok(false),
        OpenFile::Text(bytes) => visit_text_rows(bytes, &mut |_, row| {
            has_record |= row.is_ok();
            is_foreign =
                matches!(row, Err(Mismatch::Foreign)) || row.is_err() && options.allows_short_rows;
            Ok(!is_foreign)
        })?,
    }
    Ok(has_record && !is_foreign)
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
            Ok((mut key, value)) => {
                if let Some((station, (old, _))) =
                    options.station.as_ref().zip(split_reading_key(&key))
                {
                    key = format!("{station}{}", &key[old.len()..]);
                }
                count_numbers(&mut sentinels, number, &value);
                sink.accept_reading(number, &key, &value)?
            }
            Err(Mismatch::Damaged(reason)) => sink.reject_row(number, reason)?,
            Err(Mismatch::Foreign) => sink.reject_row(number, "row is not of an export".into())?,
        }
        Ok(true)
    };
    match source::open_file(path, progress.clone())? {
        OpenFile::Parquet(_) => parquet::visit_rows(path, progress, &mut visit_row)?,
        OpenFile::Text(bytes) => visit_text_rows(bytes, &mut visit_row)?,
    }
    let columns: Vec<_> = sentinels
        .keys()
        .map(|label| FieldColumn::new(0, std::slice::from_ref(label), options, true))
        .collect();
    let outliers: Vec<_> = (sentinels.values().zip(&columns))
        .flat_map(|(statistics, column)| statistics.list_outliers(column))
        .collect();
    Ok(FileSummary {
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
            sentinels.entry(label.to_string()).or_default().add_number(row_number, number.to_f64());
        }
    }
}

fn visit_text_rows(mut bytes: impl Read, visit: &mut RowVisitor) -> anyhow::Result<()> {
    let mut start = Vec::new();
    (&mut bytes).take(32).read_to_end(&mut start)?;
    let start = start.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&start);
    let text = BufReader::new(start.chain(bytes));
    if start.starts_with(json::ROW_PREFIX.as_bytes()) {
        json::visit_rows(text, visit)?;
    } else if start.starts_with(b"station,time") {
        csv::visit_rows(text, visit)?;
    }
    Ok(())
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
    Ok((key, value))
}
