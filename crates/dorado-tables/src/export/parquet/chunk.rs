//! Encodes one column of one row group, before the columns of the file are known.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use dorado_readings::Value;
use jiff::Timestamp;
use parquet::{
    basic::{Compression, LogicalType, Repetition, TimeUnit, Type as PhysicalType},
    column::writer::{ColumnCloseResult, get_column_writer, get_typed_column_writer},
    data_type::{BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int64Type},
    file::{
        metadata::ColumnChunkMetaData,
        properties::{EnabledStatistics, WriterProperties, WriterPropertiesPtr},
        writer::{SerializedPageWriter, TrackedWrite},
    },
    schema::types::{ColumnDescPtr, ColumnDescriptor, Type},
};

pub static PROPERTIES: LazyLock<WriterPropertiesPtr> = LazyLock::new(|| {
    let builder = (WriterProperties::builder().set_compression(Compression::SNAPPY))
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_column_dictionary_enabled("time".into(), false);
    Arc::new(builder.build())
});

/// The types of fields are first, in the order in which they claim the name of their field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ColumnType {
    Number,
    Boolean,
    Text,
    Time,
}

impl ColumnType {
    pub fn from_value(value: &Value) -> ColumnType {
        match value {
            Value::Number(_) => ColumnType::Number,
            Value::Boolean(_) => ColumnType::Boolean,
            Value::Text(_) => ColumnType::Text,
        }
    }

    pub fn create_descriptor(self, name: &str) -> anyhow::Result<ColumnDescPtr> {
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
pub struct ColumnBuilder {
    column_type: ColumnType,
    /// For each row so far, 1 if it has a value, and 0 if it is null.
    levels: Vec<i16>,
    numbers: Vec<f64>,
    flags: Vec<bool>,
    texts: Vec<ByteArray>,
    times: Vec<i64>,
}

impl ColumnBuilder {
    pub fn new(column_type: ColumnType) -> ColumnBuilder {
        let (levels, numbers, flags, texts, times) = Default::default();
        ColumnBuilder { column_type, levels, numbers, flags, texts, times }
    }

    fn mark_present(&mut self, row_index: usize) {
        self.levels.resize(row_index, 0);
        self.levels.push(1);
    }

    pub fn add_time(&mut self, row_index: usize, time: Timestamp) {
        self.mark_present(row_index);
        self.times.push(time.as_millisecond());
    }

    /// Adds `value`, which has the type of the column.
    pub fn add_value(&mut self, row_index: usize, value: &Value) {
        self.mark_present(row_index);
        match value {
            Value::Number(number) => self.numbers.push(number.to_f64()),
            Value::Boolean(flag) => self.flags.push(*flag),
            Value::Text(text) => {
                let repeated = self.texts.last().filter(|last| last.data() == text.as_bytes());
                self.texts.push(repeated.cloned().unwrap_or_else(|| (&**text).into()));
            }
        }
    }

    pub fn encode_chunk(mut self, row_count: usize) -> anyhow::Result<Chunk> {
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
        Ok(Chunk { summary, bytes: output.into_inner()?.into() })
    }
}

/// One encoded column of a block. Its bytes are empty while they are in the spool.
pub struct Chunk {
    pub summary: ColumnCloseResult,
    pub bytes: Bytes,
}

impl Chunk {
    /// Returns the summary with the column's final name, which is not part of the bytes.
    pub fn rename_column(mut self, descriptor: ColumnDescPtr) -> anyhow::Result<ColumnCloseResult> {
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
