//! Encodes one column of one row group, before the columns of the file are known.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use dorado_readings::Value;
use jiff::Timestamp;
use parquet::{
    basic::{Compression, LogicalType, Repetition, TimeUnit, Type as PhysicalType},
    column::{
        reader::{get_column_reader, get_typed_column_reader},
        writer::{ColumnCloseResult, get_column_writer, get_typed_column_writer},
    },
    data_type::{BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int64Type},
    file::{
        metadata::ColumnChunkMetaData,
        properties::{EnabledStatistics, WriterProperties, WriterPropertiesPtr},
        serialized_reader::SerializedPageReader,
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

    pub fn add_value(&mut self, row_index: usize, value: &Value) {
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
        Ok(Chunk { column_type: self.column_type, summary, bytes: output.into_inner()?.into() })
    }
}

/// One encoded column of a block. Its bytes are empty while they are in the spool.
pub struct Chunk {
    pub column_type: ColumnType,
    pub summary: ColumnCloseResult,
    pub bytes: Bytes,
}

impl Chunk {
    /// Encodes the numbers or flags of this chunk again, as text.
    pub fn convert_to_text(self) -> anyhow::Result<Chunk> {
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
