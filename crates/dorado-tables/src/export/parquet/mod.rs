//! Parquet. Each block is a row group, whose column chunks are copied into the file at the end.

mod chunk;

use std::io::{Read, Write};

use parquet::{
    file::{metadata::KeyValue, writer::SerializedFileWriter},
    schema::types::Type,
};

use self::chunk::{Chunk, PROPERTIES};
use super::{
    BlockWriter, Resources, Row,
    resources::Spool,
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

pub struct ParquetWriter {
    spool: Spool,
    schema: SchemaBuilder,
    groups: Vec<RowGroup>,
    stored_forms: Spool,
}

impl BlockWriter for ParquetWriter {
    type Block = RowGroup;
    const BLOCK_ROW_COUNT: usize = 32_768;
    const BLOCK_BYTES: usize = 8 << 20;

    fn new(resources: Resources) -> ParquetWriter {
        let [spool, stored_forms] = [(); 2].map(|()| resources.create_spool());
        ParquetWriter { spool, schema: SchemaBuilder::default(), groups: Vec::new(), stored_forms }
    }

    fn encode_block<'a>(rows: impl Iterator<Item = Row<'a>>) -> anyhow::Result<RowGroup> {
        let mut block = BlockBuilder::new();
        let (mut stored_forms, mut is_canonical) = (Vec::new(), true);
        for row in rows {
            let stored = row.stored.filter(|stored| row.fields.encode_canonically() != *stored);
            is_canonical &= stored.is_none();
            append_stored_form(&mut stored_forms, stored.unwrap_or_default());
            block.add_row(&row);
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
        self.schema.add_fields(&group.fields);
        for chunk in &mut group.chunks {
            let bytes = std::mem::take(&mut chunk.bytes);
            self.spool.append_bytes(&bytes)?;
        }
        self.stored_forms.append_bytes(&std::mem::take(&mut group.stored_forms))?;
        self.groups.push(group);
        Ok(())
    }

    fn finish(self, output: &mut (dyn Write + Send)) -> anyhow::Result<()> {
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
        let mut spool = self.spool.into_reader()?;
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
                        spool.read_exact(&mut bytes)?;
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
            let location = format!("{},{}", writer.bytes_written(), self.stored_forms.get_length());
            writer.append_key_value_metadata(KeyValue::new(STORED_FORMS_KEY.into(), location));
            let mut stored_forms = self.stored_forms.into_reader()?;
            let mut buffer = [0; 1 << 16];
            while let length @ 1.. = stored_forms.read(&mut buffer)? {
                writer.write_all(&buffer[..length])?;
            }
        }
        writer
            .append_key_value_metadata(KeyValue::new(CHECKSUM_KEY.into(), PLACEHOLDER.to_owned()));
        writer.inner_mut().start_footer();
        writer.into_inner()?.finish()
    }
}
