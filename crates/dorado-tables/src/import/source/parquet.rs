//! Parquet files with flat columns. Dates and times become text, and are parsed like any other.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, bail, ensure};
use bytes::Buf;
use dorado_readings::{Label, Value};
use jiff::{Timestamp, tz::Offset};
use parquet::{
    basic::{ConvertedType, LogicalType, TimeUnit},
    column::reader::{ColumnReader, ColumnReaderImpl},
    data_type::DataType,
    file::{
        metadata::FileMetaData,
        reader::{FileReader, SerializedFileReader},
    },
    schema::types::ColumnDescriptor,
};
use polars_arrow_format::ipc::{self, planus::ReadAsRoot};

use super::{Cell, RowSink};
use crate::{
    attributes::{ATTRIBUTES_KEY, Attributes, SCHEMA_NAME, split_type_prefix},
    checksum::{CHECKSUM_KEY, verify_checksum},
    import::{ImportOptions, headers::is_ignored},
    stored_forms::{STORED_FORMS_KEY, StoredFormReader},
};

const BATCH_ROW_COUNT: usize = 1024;
/// The index of a data frame, which pandas saves as a column if it has no name.
const UNNAMED_INDEX: &str = "__index_level_0__";
/// The key of the metadata in which Arrow keeps the types that Parquet lacks.
const ARROW_SCHEMA_KEY: &str = "ARROW:schema";

/// What an Arrow schema says about the columns, by name.
#[derive(Default)]
struct ArrowTypes {
    /// Parquet stores a duration as a plain integer.
    duration_units: BTreeMap<String, &'static str>,
    /// Times without a zone, which some writers store in a Parquet type that means UTC.
    local_times: BTreeSet<String>,
}

fn open_reader(file: File) -> anyhow::Result<SerializedFileReader<File>> {
    let reader = SerializedFileReader::new(file).context("Parquet file is truncated or damaged")?;
    let groups = reader.metadata().row_groups().iter();
    let row_count: i128 = groups.map(|group| i128::from(group.num_rows())).sum();
    let expected = reader.metadata().file_metadata().num_rows();
    ensure!(
        row_count >= expected.into(),
        "Parquet file is damaged: it has {row_count} of {expected} rows"
    );
    Ok(reader)
}

fn find_metadata<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    metadata.key_value_metadata()?.iter().find(|pair| pair.key == key)?.value.as_deref()
}

/// Fails if `file` is an export whose checksum does not match. A program that rewrites an export may
/// keep the checksum, but renames the schema and adds one for Arrow.
pub fn is_parquet_export(file: File) -> anyhow::Result<bool> {
    let reader = open_reader(file.try_clone()?)?;
    let metadata = reader.metadata().file_metadata();
    let checksum = find_metadata(metadata, CHECKSUM_KEY);
    let is_export = metadata.schema().name() == SCHEMA_NAME
        || checksum.is_some() && find_metadata(metadata, ARROW_SCHEMA_KEY).is_none();
    if let Some(checksum) = checksum.filter(|_| is_export) {
        verify_checksum(&file, checksum).context("export is damaged")?;
    }
    // Damage to the footer can hide the checksum, but then hides what precedes it too.
    ensure!(
        !is_export || find_metadata(metadata, ATTRIBUTES_KEY).is_some(),
        "export is damaged: its footer has no units"
    );
    Ok(is_export)
}

/// Returns the stored forms of an export, if it has any.
pub fn open_stored_forms(file: File) -> anyhow::Result<Option<StoredFormReader>> {
    let reader = open_reader(file.try_clone()?)?;
    let location = find_metadata(reader.metadata().file_metadata(), STORED_FORMS_KEY);
    location.map(|location| StoredFormReader::new(file, location)).transpose()
}

pub fn read_rows(
    file: File,
    options: &ImportOptions,
    progress: &AtomicU64,
    sink: &mut dyn RowSink,
) -> anyhow::Result<()> {
    let reader = open_reader(file)?;
    let metadata = reader.metadata().file_metadata();
    let attributes: Attributes = (find_metadata(metadata, ATTRIBUTES_KEY))
        .and_then(|json| serde_json::from_str(json).ok())
        .unwrap_or_default();
    let arrow_types = find_metadata(metadata, ARROW_SCHEMA_KEY).map(read_arrow_types);
    let arrow_types =
        arrow_types.transpose().context("Arrow schema is damaged")?.unwrap_or_default();
    let (mut columns, mut headers, mut ignored_headers) = (Vec::new(), Vec::new(), Vec::new());
    for (index, column) in metadata.schema_descr().columns().iter().enumerate() {
        let (name, outer_name) = (column.path().string(), &column.path().parts()[0]);
        let is_row_number = name == UNNAMED_INDEX
            && get_time_type(column).is_none()
            && metadata.schema().name() != SCHEMA_NAME;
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
        let is_local = arrow_types.local_times.contains(&name);
        let (prefix, name) = split_type_prefix(&name);
        let duration_unit = (arrow_types.duration_units.get(name).copied())
            .or((column.converted_type() == ConvertedType::INTERVAL).then_some("s"));
        headers.push(match (attributes.labels.get(name), attributes.units.get(name)) {
            _ if let Some(unit) = duration_unit => {
                Label::new(Label::from_header(name).get_name(), unit).to_string()
            }
            (Some(label), _) => format!("{prefix}{label}"),
            (None, Some(unit)) if Label::from_exported_header(name).get_unit().is_empty() => {
                format!("{prefix}{name}[{unit}]")
            }
            _ => format!("{prefix}{name}"),
        });
        columns.push((index, column, is_local));
    }
    headers.append(&mut ignored_headers);
    sink.set_headers(&headers)?;
    let mut number = 0;
    for group_index in 0..reader.num_row_groups() {
        let group = reader.get_row_group(group_index)?;
        let readers = columns.iter().map(|(index, ..)| group.get_column_reader(*index));
        let mut readers = readers.collect::<Result<Vec<_>, _>>()?;
        let row_count = usize::try_from(group.metadata().num_rows())?;
        for offset in (0..row_count).step_by(BATCH_ROW_COUNT) {
            let batch_length = BATCH_ROW_COUNT.min(row_count - offset);
            let mut rows = vec![Vec::with_capacity(columns.len()); batch_length];
            for (reader, (_, column, is_local)) in readers.iter_mut().zip(&columns) {
                append_cells(reader, column, &mut rows)
                    .with_context(|| format!("cannot read column {:?}", column.name()))?;
                if *is_local {
                    rows.iter_mut().filter_map(|cells| cells.last_mut()).for_each(remove_zone);
                }
            }
            for mut cells in rows {
                cells.resize(headers.len(), Cell::Missing);
                number += 1;
                sink.accept_row(number, &cells)?;
            }
            let group_bytes = group.metadata().compressed_size() as u64;
            progress.fetch_add(group_bytes * batch_length as u64 / row_count as u64, Relaxed);
        }
    }
    Ok(())
}

fn remove_zone(cell: &mut Cell) {
    if let Cell::Typed(Value::Text(time)) = cell
        && time.ends_with('Z')
    {
        time.to_mut().pop();
    }
}

fn read_arrow_types(encoded_schema: &str) -> anyhow::Result<ArrowTypes> {
    let bytes = base64_simd::STANDARD.decode_to_vec(encoded_schema)?;
    // The message follows its length, and since Arrow 0.15 a marker before that.
    let bytes = bytes.strip_prefix(&[0xff; 4]).unwrap_or(&bytes).get(4..).unwrap_or_default();
    let Some(ipc::MessageHeaderRef::Schema(schema)) =
        ipc::MessageRef::read_as_root(bytes)?.header()?
    else {
        bail!("message is not a schema");
    };
    let mut types = ArrowTypes::default();
    let mut visited_count = 0;
    let mut pending = vec![(String::new(), schema.fields()?)];
    while let Some((prefix, fields)) = pending.pop() {
        for field in fields.into_iter().flatten() {
            let field = field?;
            let name = format!("{prefix}{}", field.name()?.unwrap_or_default());
            visited_count += 1;
            ensure!(visited_count <= bytes.len(), "its fields refer to each other");
            pending.push((format!("{name}."), field.children()?));
            // A type that is newer than the library is an error here, and is no duration.
            if let Ok(Some(ipc::TypeRef::Duration(duration))) = field.type_() {
                let unit = match duration.unit()? {
                    ipc::TimeUnit::Second => "s",
                    ipc::TimeUnit::Millisecond => "ms",
                    ipc::TimeUnit::Microsecond => "us",
                    ipc::TimeUnit::Nanosecond => "ns",
                };
                types.duration_units.insert(name, unit);
            } else if match field.type_() {
                Ok(Some(ipc::TypeRef::Timestamp(time))) => {
                    time.timezone()?.is_none_or(str::is_empty)
                }
                other => matches!(other, Ok(Some(ipc::TypeRef::Time(_)))),
            } {
                types.local_times.insert(name);
            }
        }
    }
    Ok(types)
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
        // Impala, Hive and Spark write instants in this type.
        ColumnReader::Int96ColumnReader(reader) => read_values(reader, column, rows, |time| {
            format_time(i128::from(time.to_micros()) * 1000, TimeType::Instant)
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
        ColumnReader::FixedLenByteArrayColumnReader(reader)
            if column.converted_type() == ConvertedType::INTERVAL =>
        {
            read_values(reader, column, rows, |bytes| convert_interval(bytes.data()))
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
    UtcTimeOfDay,
}

/// Returns the type of a column of times, and the nanoseconds of its unit.
fn get_time_type(column: &ColumnDescriptor) -> Option<(TimeType, i128)> {
    let (time_type, unit) = match (column.logical_type_ref(), column.converted_type()) {
        (Some(LogicalType::Timestamp(time)), _) if time.is_adjusted_to_u_t_c => {
            (TimeType::Instant, &time.unit)
        }
        (Some(LogicalType::Timestamp(time)), _) => (TimeType::Local, &time.unit),
        (Some(LogicalType::Time(time)), _) if time.is_adjusted_to_u_t_c => {
            (TimeType::UtcTimeOfDay, &time.unit)
        }
        (Some(LogicalType::Time(time)), _) => (TimeType::TimeOfDay, &time.unit),
        (_, ConvertedType::TIMESTAMP_MILLIS) => (TimeType::Instant, &TimeUnit::MILLIS),
        (_, ConvertedType::TIMESTAMP_MICROS) => (TimeType::Instant, &TimeUnit::MICROS),
        (_, ConvertedType::TIME_MILLIS) => (TimeType::UtcTimeOfDay, &TimeUnit::MILLIS),
        (_, ConvertedType::TIME_MICROS) => (TimeType::UtcTimeOfDay, &TimeUnit::MICROS),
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
    ensure!(
        !matches!(time_type, TimeType::TimeOfDay | TimeType::UtcTimeOfDay)
            || (0..86_400).contains(&time.as_second()),
        "it has a time of day of {} s: set --ignore-column",
        time.as_second()
    );
    Ok(Some(Value::Text(
        match time_type {
            TimeType::Instant => time.to_string(),
            TimeType::Local => civil.to_string(),
            TimeType::Date => civil.date().to_string(),
            TimeType::TimeOfDay => civil.time().to_string(),
            TimeType::UtcTimeOfDay => format!("{}Z", civil.time()),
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

/// Returns the seconds of an interval, which is its months, days and milliseconds.
fn convert_interval(mut bytes: &[u8]) -> Converted {
    ensure!(
        bytes.try_get_u32_le()? == 0,
        "it has an interval in months, which have no fixed length: set --ignore-column"
    );
    let day_count = f64::from(bytes.try_get_u32_le()?);
    let millisecond_count = day_count * 86_400_000.0 + f64::from(bytes.try_get_u32_le()?);
    Ok(Value::from_f64(millisecond_count / 1000.0))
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
