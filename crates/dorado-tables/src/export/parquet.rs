//! Parquet. Each block is a row group, whose column chunks are copied into the file at the end.

use std::{
    collections::{BTreeMap, HashMap},
    io::{Read, Seek, Write},
    sync::{Arc, LazyLock},
};

use anyhow::Context;
use bytes::Bytes;
use dorado_readings::{Label, Value};
use parquet::{
    basic::{Compression, LogicalType, Repetition, TimeUnit, Type as PhysicalType},
    column::{
        reader::{get_column_reader, get_typed_column_reader},
        writer::{ColumnCloseResult, get_column_writer, get_typed_column_writer},
    },
    data_type::{BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int64Type},
    file::{
        metadata::{ColumnChunkMetaData, KeyValue},
        properties::{EnabledStatistics, WriterProperties, WriterPropertiesPtr},
        serialized_reader::SerializedPageReader,
        writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite},
    },
    schema::types::{ColumnDescPtr, ColumnDescriptor, Type},
};
use tempfile::SpooledTempFile;

use super::{BlockWriter, MAX_MEMORY_SPOOL_BYTES, Row, columns::Columns};
use crate::ATTRIBUTES_KEY;

static PROPERTIES: LazyLock<WriterPropertiesPtr> = LazyLock::new(|| {
    let builder = (WriterProperties::builder().set_compression(Compression::SNAPPY))
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_column_dictionary_enabled("time".into(), false);
    Arc::new(builder.build())
});

#[derive(Clone, Copy, PartialEq, Eq)]
enum ColumnType {
    Number,
    Boolean,
    Text,
    Time,
}

impl ColumnType {
    fn from_value(value: &Value) -> ColumnType {
        match value {
            Value::Number(_) => ColumnType::Number,
            Value::Boolean(_) => ColumnType::Boolean,
            Value::Text(_) => ColumnType::Text,
        }
    }

    fn create_descriptor(self, name: &str) -> anyhow::Result<ColumnDescPtr> {
        let (physical_type, logical_type) = match self {
            ColumnType::Number => (PhysicalType::DOUBLE, None),
            ColumnType::Boolean => (PhysicalType::BOOLEAN, None),
            ColumnType::Text => (PhysicalType::BYTE_ARRAY, Some(LogicalType::String)),
            ColumnType::Time => {
                (PhysicalType::INT64, Some(LogicalType::timestamp(true, TimeUnit::MILLIS)))
            }
        };
        let builder =
            Type::primitive_type_builder(name, physical_type).with_logical_type(logical_type);
        let field = builder.with_repetition(Repetition::OPTIONAL).build()?;
        Ok(Arc::new(ColumnDescriptor::new(field.into(), 1, 0, name.into())))
    }
}

/// The values of one column of a block. Only the vector of its type has any.
struct ColumnBuilder {
    column_type: ColumnType,
    /// For each row so far, 1 if it has a value, and 0 if it is null.
    levels: Vec<i16>,
    numbers: Vec<f64>,
    flags: Vec<bool>,
    texts: Vec<ByteArray>,
    times: Vec<i64>,
}

impl ColumnBuilder {
    fn new(column_type: ColumnType) -> ColumnBuilder {
        let (levels, numbers, flags, texts, times) = Default::default();
        ColumnBuilder { column_type, levels, numbers, flags, texts, times }
    }

    fn mark_present(&mut self, row_index: usize) {
        self.levels.resize(row_index, 0);
        self.levels.push(1);
    }

    fn add_value(&mut self, row_index: usize, value: &Value) {
        self.mark_present(row_index);
        match (self.column_type, value) {
            (ColumnType::Number, Value::Number(number)) => self.numbers.push(number.to_f64()),
            (ColumnType::Boolean, Value::Boolean(flag)) => self.flags.push(*flag),
            _ => {
                self.convert_to_text();
                let text = value.as_str();
                let repeated = self.texts.last().filter(|last| last.data() == text.as_bytes());
                self.texts.push(repeated.cloned().unwrap_or_else(|| text.into()));
            }
        }
    }

    fn convert_to_text(&mut self) {
        if std::mem::replace(&mut self.column_type, ColumnType::Text) != ColumnType::Text {
            let numbers = self.numbers.drain(..).filter_map(Value::from_f64);
            let values = numbers.chain(self.flags.drain(..).map(Value::Boolean));
            self.texts = values.map(|value| value.as_str().into()).collect();
        }
    }

    fn encode_chunk(mut self, row_count: usize) -> anyhow::Result<Chunk> {
        self.levels.resize(row_count, 0);
        match self.column_type {
            ColumnType::Number => self.encode_values::<DoubleType>(&self.numbers),
            ColumnType::Boolean => self.encode_values::<BoolType>(&self.flags),
            ColumnType::Text => self.encode_values::<ByteArrayType>(&self.texts),
            ColumnType::Time => self.encode_values::<Int64Type>(&self.times),
        }
    }

    fn encode_values<T: DataType>(&self, values: &[T::T]) -> anyhow::Result<Chunk> {
        let name = if self.column_type == ColumnType::Time { "time" } else { "field" };
        let descriptor = self.column_type.create_descriptor(name)?;
        let mut output = TrackedWrite::new(Vec::new());
        let pages = Box::new(SerializedPageWriter::new(&mut output));
        let mut writer =
            get_typed_column_writer::<T>(get_column_writer(descriptor, PROPERTIES.clone(), pages));
        writer.write_batch(values, Some(&self.levels), None)?;
        let summary = writer.close()?;
        Ok(Chunk { column_type: self.column_type, summary, bytes: output.into_inner()?.into() })
    }
}

/// One encoded column of a block. Its bytes are empty while they are in the spool.
struct Chunk {
    column_type: ColumnType,
    summary: ColumnCloseResult,
    bytes: Bytes,
}

impl Chunk {
    /// Encodes the numbers or flags of this chunk again, as text.
    fn convert_to_text(self) -> anyhow::Result<Chunk> {
        let (metadata, row_count) = (&self.summary.metadata, self.summary.rows_written as usize);
        let pages = SerializedPageReader::new(Arc::new(self.bytes), metadata, row_count, None)?;
        let reader = get_column_reader(metadata.column_descr_ptr(), Box::new(pages));
        let mut builder = ColumnBuilder::new(self.column_type);
        let levels = Some(&mut builder.levels);
        match self.column_type {
            ColumnType::Boolean => get_typed_column_reader::<BoolType>(reader).read_records(
                row_count,
                levels,
                None,
                &mut builder.flags,
            )?,
            _ => get_typed_column_reader::<DoubleType>(reader).read_records(
                row_count,
                levels,
                None,
                &mut builder.numbers,
            )?,
        };
        builder.convert_to_text();
        builder.encode_chunk(row_count)
    }

    /// Returns the summary with the column's final name, which is not part of the bytes.
    fn rename_column(mut self, descriptor: ColumnDescPtr) -> anyhow::Result<ColumnCloseResult> {
        let old = &self.summary.metadata;
        let mut builder = ColumnChunkMetaData::builder(descriptor)
            .set_compression(old.compression())
            .set_encodings_mask(*old.encodings_mask())
            .set_total_compressed_size(old.compressed_size())
            .set_total_uncompressed_size(old.uncompressed_size())
            .set_num_values(old.num_values())
            .set_data_page_offset(old.data_page_offset())
            .set_dictionary_page_offset(old.dictionary_page_offset());
        if let Some(statistics) = old.statistics() {
            builder = builder.set_statistics(statistics.clone());
        }
        self.summary.metadata = builder.build()?;
        Ok(self.summary)
    }
}

pub struct RowGroup {
    row_count: usize,
    /// The station, the time, and then the fields of `labels`.
    chunks: Vec<Chunk>,
    labels: Vec<Label<'static>>,
}

pub struct ParquetWriter {
    spool: SpooledTempFile,
    types: Columns<ColumnType>,
    groups: Vec<RowGroup>,
}

impl ParquetWriter {
    pub fn new() -> ParquetWriter {
        let spool = SpooledTempFile::new(MAX_MEMORY_SPOOL_BYTES);
        ParquetWriter { spool, types: Columns::default(), groups: Vec::new() }
    }
}

impl BlockWriter for ParquetWriter {
    type Block = RowGroup;
    const BLOCK_ROW_COUNT: usize = 32_768;

    fn encode_block<'a>(rows: impl Iterator<Item = Row<'a>>) -> anyhow::Result<RowGroup> {
        let [mut stations, mut times] =
            [ColumnType::Text, ColumnType::Time].map(ColumnBuilder::new);
        let (mut columns, mut row_count) = (Columns::default(), 0);
        for Row { key, fields, .. } in rows {
            if let Some(key) = key {
                stations.add_value(row_count, &Value::Text(key.station.into()));
                times.mark_present(row_count);
                times.times.push(key.time.as_millisecond());
            }
            let mut cursor = 0;
            for field in fields.get_fields() {
                let create = || ColumnBuilder::new(ColumnType::from_value(&field.value));
                columns
                    .get_or_insert(&field.label, &mut cursor, create)?
                    .add_value(row_count, &field.value);
            }
            row_count += 1;
        }
        let (labels, builders): (_, Vec<_>) = columns.entries.into_iter().unzip();
        let chunks = [stations, times]
            .into_iter()
            .chain(builders)
            .map(|builder| builder.encode_chunk(row_count));
        Ok(RowGroup { row_count, chunks: chunks.collect::<Result<_, _>>()?, labels })
    }

    fn add_block(&mut self, mut group: RowGroup, _: &mut dyn Write) -> anyhow::Result<()> {
        let mut cursor = 0;
        for (label, chunk) in group.labels.iter().zip(&group.chunks[2..]) {
            let column_type = self.types.get_or_insert(label, &mut cursor, || chunk.column_type)?;
            if *column_type != chunk.column_type {
                *column_type = ColumnType::Text;
            }
        }
        for chunk in &mut group.chunks {
            let bytes = std::mem::take(&mut chunk.bytes);
            self.spool.write_all(&bytes).context("cannot write a temporary file in TMPDIR")?;
        }
        self.groups.push(group);
        Ok(())
    }

    fn finish(mut self, output: &mut (dyn Write + Send)) -> anyhow::Result<()> {
        let fields = &self.types.entries;
        let (names, units) = name_columns(fields.iter().map(|(label, _)| label));
        let key_types = [ColumnType::Text, ColumnType::Time].into_iter();
        let types: Vec<_> =
            key_types.chain(fields.iter().map(|(_, column_type)| *column_type)).collect();
        let descriptors =
            names.iter().zip(&types).map(|(name, column_type)| column_type.create_descriptor(name));
        let descriptors = descriptors.collect::<Result<Vec<_>, _>>()?;
        let schema = Type::group_type_builder("readings")
            .with_fields(descriptors.iter().map(|descriptor| descriptor.self_type_ptr()).collect());
        let mut writer =
            SerializedFileWriter::new(output, schema.build()?.into(), PROPERTIES.clone())?;
        let attributes = serde_json::json!({ "units": units }).to_string();
        writer.append_key_value_metadata(KeyValue::new(ATTRIBUTES_KEY.into(), attributes));
        self.spool.rewind()?;
        for RowGroup { row_count, chunks, labels } in self.groups {
            let has_label = fields.iter().map(|(label, _)| labels.binary_search(label).is_ok());
            let is_present = [true; 2].into_iter().chain(has_label);
            let (mut group, mut chunks) = (writer.next_row_group()?, chunks.into_iter());
            for ((is_present, &column_type), descriptor) in is_present.zip(&types).zip(&descriptors)
            {
                let chunk = match is_present.then(|| chunks.next()).flatten() {
                    None => ColumnBuilder::new(column_type).encode_chunk(row_count)?,
                    Some(chunk) => {
                        let mut bytes = vec![0; chunk.summary.metadata.compressed_size() as usize];
                        self.spool.read_exact(&mut bytes)?;
                        let chunk = Chunk { bytes: bytes.into(), ..chunk };
                        if chunk.column_type == column_type {
                            chunk
                        } else {
                            chunk.convert_to_text()?
                        }
                    }
                };
                group.append_column(
                    &chunk.bytes.clone(),
                    chunk.rename_column(descriptor.clone())?,
                )?;
            }
            group.close()?;
        }
        writer.close()?;
        Ok(())
    }
}

/// Returns the names of all columns, and the units by name. A name that several labels share is
/// replaced by those labels.
fn name_columns<'a>(
    labels: impl Iterator<Item = &'a Label<'static>> + Clone,
) -> (Vec<&'a str>, BTreeMap<&'a str, &'a str>) {
    let mut counts: HashMap<&str, usize> = HashMap::new();
    labels.clone().for_each(|label| *counts.entry(label.get_name()).or_default() += 1);
    let (mut names, mut units) = (vec!["station", "time"], BTreeMap::new());
    for label in labels {
        let is_unique = counts[label.get_name()] == 1 && !label.get_name().ends_with([']', ')']);
        let name = if is_unique { label.get_name() } else { label.as_str() };
        names.push(name);
        units.extend(Some((name, label.get_unit())).filter(|(_, unit)| !unit.is_empty()));
    }
    (names, units)
}
