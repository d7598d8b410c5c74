//! Encodes one column of one row group, before the columns of the file are known.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parquet::{
    basic::{Compression, LogicalType, Repetition, TimeUnit, Type as PhysicalType},
    column::writer::{ColumnCloseResult, get_column_writer, get_typed_column_writer},
    data_type::{BoolType, ByteArrayType, DataType, DoubleType, Int64Type},
    file::{
        metadata::ColumnChunkMetaData,
        properties::{EnabledStatistics, WriterProperties, WriterPropertiesPtr},
        writer::{SerializedPageWriter, TrackedWrite},
    },
    schema::types::{ColumnDescPtr, ColumnDescriptor, Type},
};

use crate::export::typed_columns::{ColumnBuilder, ColumnType};

pub static PROPERTIES: LazyLock<WriterPropertiesPtr> = LazyLock::new(|| {
    let builder = (WriterProperties::builder().set_compression(Compression::SNAPPY))
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_column_dictionary_enabled("time".into(), false);
    Arc::new(builder.build())
});

impl ColumnType {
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

impl ColumnBuilder {
    pub fn encode_chunk(self, row_count: usize) -> anyhow::Result<Chunk> {
        let levels = &self.list_validity(row_count);
        match self.column_type {
            ColumnType::Number => self.encode_values::<DoubleType>(&self.numbers, levels),
            ColumnType::Boolean => self.encode_values::<BoolType>(&self.flags, levels),
            ColumnType::Text => self.encode_values::<ByteArrayType>(&self.texts, levels),
            ColumnType::Time => self.encode_values::<Int64Type>(&self.times, levels),
        }
    }

    fn encode_values<T: DataType>(&self, values: &[T::T], levels: &[i16]) -> anyhow::Result<Chunk> {
        let name = if self.column_type == ColumnType::Time { "time" } else { "field" };
        let descriptor = self.column_type.create_descriptor(name)?;
        let mut output = TrackedWrite::new(Vec::new());
        let pages = Box::new(SerializedPageWriter::new(&mut output));
        let mut writer =
            get_typed_column_writer::<T>(get_column_writer(descriptor, PROPERTIES.clone(), pages));
        writer.write_batch(values, Some(levels), None)?;
        let summary = writer.close()?;
        Ok(Chunk { summary, bytes: output.into_inner()?.into_boxed_slice().into() })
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
