//! Parquet files with flat columns. Dates and times become text, and are parsed like any other.

use std::{
    collections::HashMap,
    fs::File,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, bail, ensure};
use dorado_readings::{Label, Value};
use jiff::{Timestamp, tz::Offset};
use parquet::{
    basic::{ConvertedType, LogicalType, TimeUnit},
    column::reader::{ColumnReader, ColumnReaderImpl},
    data_type::DataType,
    file::reader::{FileReader, SerializedFileReader},
    schema::types::ColumnDescriptor,
};
use serde::Deserialize;

use super::{Cell, RowSink};
use crate::{
    ATTRIBUTES_KEY,
    import::{ImportOptions, headers::is_ignored},
};

const BATCH_ROW_COUNT: usize = 1024;
/// The index of a data frame, which pandas saves as a column if it has no name.
const UNNAMED_INDEX: &str = "__index_level_0__";

#[derive(Default, Deserialize)]
struct Attributes {
    units: HashMap<String, String>,
}

pub fn read_rows(
    file: File,
    options: &ImportOptions,
    progress: &AtomicU64,
    sink: &mut dyn RowSink,
) -> anyhow::Result<()> {
    let reader = SerializedFileReader::new(file).context("Parquet file is truncated or damaged")?;
    let metadata = reader.metadata().file_metadata();
    let attributes: Attributes = (metadata.key_value_metadata().into_iter().flatten())
        .find(|pair| pair.key == ATTRIBUTES_KEY)
        .and_then(|pair| serde_json::from_str(pair.value.as_ref()?).ok())
        .unwrap_or_default();
    let (mut columns, mut headers, mut ignored_headers) = (Vec::new(), Vec::new(), Vec::new());
    for (index, column) in metadata.schema_descr().columns().iter().enumerate() {
        let (name, outer_name) = (column.path().string(), &column.path().parts()[0]);
        let is_row_number = name == UNNAMED_INDEX && get_time_type(column).is_none();
        if is_ignored(outer_name, options) {
            ignored_headers.push(outer_name.clone());
            continue;
        } else if is_row_number {
            continue;
        }
        ensure!(
            column.max_rep_level() == 0,
            "column {outer_name:?} is a list: set --ignore-column"
        );
        headers.push(match attributes.units.get(&name) {
            Some(unit) if Label::from_header(&name).get_unit().is_empty() => {
                format!("{name}[{unit}]")
            }
            _ => name,
        });
        columns.push((index, column));
    }
    headers.append(&mut ignored_headers);
    sink.set_headers(&headers)?;
    let mut number = 0;
    for group_index in 0..reader.num_row_groups() {
        let group = reader.get_row_group(group_index)?;
        let readers = columns.iter().map(|(index, _)| group.get_column_reader(*index));
        let mut readers = readers.collect::<Result<Vec<_>, _>>()?;
        let row_count = usize::try_from(group.metadata().num_rows())?;
        for offset in (0..row_count).step_by(BATCH_ROW_COUNT) {
            let batch_length = BATCH_ROW_COUNT.min(row_count - offset);
            let mut rows = vec![Vec::with_capacity(columns.len()); batch_length];
            for (reader, (_, column)) in readers.iter_mut().zip(&columns) {
                append_cells(reader, column, &mut rows)
                    .with_context(|| format!("cannot read column {:?}", column.name()))?;
            }
            for mut cells in rows {
                cells.resize(headers.len(), Cell::Missing);
                number += 1;
                sink.accept_row(number, &cells)?;
            }
            if sink.is_finished() {
                return Ok(());
            }
            let group_bytes = group.metadata().compressed_size() as u64;
            progress.fetch_add(group_bytes * batch_length as u64 / row_count as u64, Relaxed);
        }
    }
    Ok(())
}

/// Appends the next value of one column to each of `rows`.
fn append_cells(
    reader: &mut ColumnReader,
    column: &ColumnDescriptor,
    rows: &mut [Vec<Cell>],
) -> anyhow::Result<()> {
    use ConvertedType::{UINT_32, UINT_64};
    match reader {
        ColumnReader::BoolColumnReader(reader) => {
            read_values(reader, column, rows, |flag| Ok(Some(Value::Boolean(flag))))
        }
        ColumnReader::Int32ColumnReader(reader) => read_values(reader, column, rows, |integer| {
            let is_unsigned = column.converted_type() == UINT_32;
            convert_integer(
                if is_unsigned { (integer as u32).into() } else { integer.into() },
                column,
            )
        }),
        ColumnReader::Int64ColumnReader(reader) => read_values(reader, column, rows, |integer| {
            let is_unsigned = column.converted_type() == UINT_64;
            convert_integer(
                if is_unsigned { (integer as u64).into() } else { integer.into() },
                column,
            )
        }),
        ColumnReader::Int96ColumnReader(reader) => read_values(reader, column, rows, |time| {
            format_time(i128::from(time.to_micros()) * 1000, TimeType::Local)
        }),
        // Through its shortest text, so that 12.3 does not become 12.300000190734863.
        ColumnReader::FloatColumnReader(reader) => read_values(reader, column, rows, |float| {
            Ok(Value::from_f64(float.to_string().parse()?))
        }),
        ColumnReader::DoubleColumnReader(reader) => {
            read_values(reader, column, rows, |float| Ok(Value::from_f64(float)))
        }
        ColumnReader::ByteArrayColumnReader(reader) => {
            read_values(reader, column, rows, |bytes| convert_bytes(bytes.data(), column))
        }
        ColumnReader::FixedLenByteArrayColumnReader(reader) => {
            let is_decimal = column.converted_type() == ConvertedType::DECIMAL;
            ensure!(is_decimal, "its type is not supported: set --ignore-column");
            read_values(reader, column, rows, |bytes| convert_bytes(bytes.data(), column))
        }
    }
}

type Converted = anyhow::Result<Option<Value<'static>>>;

fn read_values<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    column: &ColumnDescriptor,
    rows: &mut [Vec<Cell>],
    convert: impl Fn(T::T) -> Converted,
) -> anyhow::Result<()> {
    let (mut levels, mut values) = (Vec::new(), Vec::new());
    let (row_count, ..) = reader.read_records(rows.len(), Some(&mut levels), None, &mut values)?;
    ensure!(row_count == rows.len(), "it has fewer values than its row group has rows");
    let mut values = values.into_iter();
    for (index, cells) in rows.iter_mut().enumerate() {
        let is_present = levels.get(index).is_none_or(|level| *level == column.max_def_level());
        let value = is_present.then(|| values.next()).flatten().map(&convert).transpose()?;
        cells.push(value.flatten().map_or(Cell::Missing, Cell::Typed));
    }
    Ok(())
}

#[derive(Clone, Copy)]
enum TimeType {
    Instant,
    Local,
    Date,
    TimeOfDay,
}

/// Returns the type of a column of times, and the nanoseconds of its unit.
fn get_time_type(column: &ColumnDescriptor) -> Option<(TimeType, i128)> {
    let (time_type, unit) = match (column.logical_type_ref(), column.converted_type()) {
        (Some(LogicalType::Timestamp(time)), _) if time.is_adjusted_to_u_t_c => {
            (TimeType::Instant, &time.unit)
        }
        (Some(LogicalType::Timestamp(time)), _) => (TimeType::Local, &time.unit),
        (Some(LogicalType::Time(time)), _) => (TimeType::TimeOfDay, &time.unit),
        (_, ConvertedType::TIMESTAMP_MILLIS) => (TimeType::Instant, &TimeUnit::MILLIS),
        (_, ConvertedType::TIMESTAMP_MICROS) => (TimeType::Instant, &TimeUnit::MICROS),
        (_, ConvertedType::DATE) => return Some((TimeType::Date, 86_400_000_000_000)),
        _ => return None,
    };
    Some(match unit {
        TimeUnit::MILLIS => (time_type, 1_000_000),
        TimeUnit::MICROS => (time_type, 1000),
        TimeUnit::NANOS => (time_type, 1),
    })
}

fn format_time(nanoseconds: i128, time_type: TimeType) -> Converted {
    let time = Timestamp::from_nanosecond(nanoseconds)?;
    let civil = Offset::UTC.to_datetime(time);
    Ok(Some(Value::Text(
        match time_type {
            TimeType::Instant => time.to_string(),
            TimeType::Local => civil.to_string(),
            TimeType::Date => civil.date().to_string(),
            TimeType::TimeOfDay => civil.time().to_string(),
        }
        .into(),
    )))
}

fn convert_integer(integer: i128, column: &ColumnDescriptor) -> Converted {
    match get_time_type(column) {
        Some((time_type, unit_nanoseconds)) => format_time(integer * unit_nanoseconds, time_type),
        None if column.converted_type() == ConvertedType::DECIMAL && column.type_scale() > 0 => {
            Ok(Value::from_f64(format!("{integer}e-{}", column.type_scale()).parse()?))
        }
        None => Ok(Some(Value::from_text(&integer.to_string(), true).into_owned())),
    }
}

fn convert_bytes(bytes: &[u8], column: &ColumnDescriptor) -> Converted {
    match (column.converted_type(), str::from_utf8(bytes)) {
        (ConvertedType::DECIMAL, _) if (1..=16).contains(&bytes.len()) => {
            let sign = i128::from(bytes[0] as i8 >> 7);
            convert_integer(
                bytes.iter().fold(sign, |sum, byte| sum << 8 | i128::from(*byte)),
                column,
            )
        }
        (ConvertedType::DECIMAL, _) | (_, Err(_)) => {
            bail!("it has binary data, or decimals of over 38 digits: set --ignore-column")
        }
        (_, Ok(text)) => Ok(Some(Value::Text(text.to_owned().into()))),
    }
}
