//! Parquet. Each block is a row group, whose column chunks are copied into the file at the end.

mod chunk;

use std::io::{Read, Seek, Write};

use anyhow::Context;
use parquet::{
    file::{metadata::KeyValue, writer::SerializedFileWriter},
    schema::types::Type,
};
use tempfile::SpooledTempFile;

use self::chunk::{Chunk, PROPERTIES};
use super::{
    BlockWriter, MAX_MEMORY_SPOOL_BYTES, Row,
    typed_columns::{BlockBuilder, ColumnBuilder, SchemaBuilder, TypedField},
};
use crate::{
    attributes::{ATTRIBUTES_KEY, SCHEMA_NAME},
    checksum::{CHECKSUM_KEY, ChecksumWriter, PLACEHOLDER},
    stored_forms::{STORED_FORMS_KEY, append_stored_form, compress_block},
};

pub struct RowGroup {
    row_count: usize,
    /// The station, the time, and then the columns of `fields`.
    chunks: Vec<Chunk>,
    fields: Vec<TypedField>,
    stored_forms: Vec<u8>,
    is_canonical: bool,
}

pub struct ParquetWriter<const DECODES_READINGS: bool> {
    spool: SpooledTempFile,
    schema: SchemaBuilder,
    groups: Vec<RowGroup>,
    stored_forms: SpooledTempFile,
}

impl<const DECODES_READINGS: bool> ParquetWriter<DECODES_READINGS> {
    pub fn new() -> Self {
        let spool = SpooledTempFile::new(MAX_MEMORY_SPOOL_BYTES);
        ParquetWriter {
            spool,
            schema: SchemaBuilder::default(),
            groups: Vec::new(),
            stored_forms: SpooledTempFile::new(MAX_MEMORY_SPOOL_BYTES),
        }
    }
}

impl<const DECODES_READINGS: bool> BlockWriter for ParquetWriter<DECODES_READINGS> {
    type Block = RowGroup;
    const BLOCK_ROW_COUNT: usize = 32_768;
    const DECODES_READINGS: bool = DECODES_READINGS;

    fn encode_block<'a>(rows: impl Iterator<Item = Row<'a>>) -> anyhow::Result<RowGroup> {
        let mut block = BlockBuilder::new();
        let (mut stored_forms, mut is_canonical) = (Vec::new(), true);
        for row in rows {
            let stored = row.stored.filter(|stored| row.fields.encode_canonically() != *stored);
            is_canonical &= stored.is_none();
            append_stored_form(&mut stored_forms, stored.unwrap_or_default());
            block.add_row(&row)?;
        }
        let row_count = block.row_count;
        let (fields, columns) = block.finish();
        let chunks = columns.into_iter().map(|column| column.encode_chunk(row_count));
        Ok(RowGroup {
            row_count,
            chunks: chunks.collect::<Result<_, _>>()?,
            fields,
            stored_forms: compress_block(&stored_forms)?,
            is_canonical,
        })
    }

    fn add_block(&mut self, mut group: RowGroup, _: &mut dyn Write) -> anyhow::Result<()> {
        self.schema.add_fields(&group.fields)?;
        for chunk in &mut group.chunks {
            let bytes = std::mem::take(&mut chunk.bytes);
            self.spool.write_all(&bytes).context("cannot write a temporary file in TMPDIR")?;
        }
        self.stored_forms
            .write_all(&std::mem::take(&mut group.stored_forms))
            .context("cannot write a temporary file in TMPDIR")?;
        self.groups.push(group);
        Ok(())
    }

    fn finish(mut self, output: &mut (dyn Write + Send)) -> anyhow::Result<()> {
        let table = self.schema.finish();
        let descriptors = table
            .names
            .iter()
            .zip(&table.types)
            .map(|(name, column_type)| column_type.create_descriptor(name));
        let descriptors = descriptors.collect::<Result<Vec<_>, _>>()?;
        let schema = Type::group_type_builder(SCHEMA_NAME)
            .with_fields(descriptors.iter().map(|descriptor| descriptor.self_type_ptr()).collect());
        let output = ChecksumWriter::new(output);
        let mut writer =
            SerializedFileWriter::new(output, schema.build()?.into(), PROPERTIES.clone())?;
        let attributes = serde_json::to_string(&table.attributes)?;
        writer.append_key_value_metadata(KeyValue::new(ATTRIBUTES_KEY.into(), attributes));
        self.spool.rewind()?;
        let is_canonical = self.groups.iter().all(|group| group.is_canonical);
        for RowGroup { row_count, chunks, fields, .. } in self.groups {
            let (mut group, mut chunks) = (writer.next_row_group()?, chunks.into_iter());
            for ((is_present, &column_type), descriptor) in
                table.list_presence(&fields).zip(&table.types).zip(&descriptors)
            {
                let chunk = match is_present.then(|| chunks.next()).flatten() {
                    None => ColumnBuilder::new(column_type).encode_chunk(row_count)?,
                    Some(chunk) => {
                        let mut bytes = vec![0; chunk.summary.metadata.compressed_size() as usize];
                        self.spool.read_exact(&mut bytes)?;
                        Chunk { bytes: bytes.into(), ..chunk }
                    }
                };
                group.append_column(
                    &chunk.bytes.clone(),
                    chunk.rename_column(descriptor.clone())?,
                )?;
            }
            group.close()?;
        }
        if !is_canonical {
            let location =
                format!("{},{}", writer.bytes_written(), self.stored_forms.stream_position()?);
            writer.append_key_value_metadata(KeyValue::new(STORED_FORMS_KEY.into(), location));
            self.stored_forms.rewind()?;
            let mut buffer = [0; 1 << 16];
            while let length @ 1.. = self.stored_forms.read(&mut buffer)? {
                writer.write_all(&buffer[..length])?;
            }
        }
        writer
            .append_key_value_metadata(KeyValue::new(CHECKSUM_KEY.into(), PLACEHOLDER.to_owned()));
        writer.inner_mut().start_footer();
        writer.into_inner()?.finish()
    }
}
