//! Parquet. Each block is a row group, whose column chunks are copied into the file at the end.

mod chunk;

use std::io::{Read, Seek, Write};

use anyhow::Context;
use dorado_readings::{Label, Value};
use parquet::{
    file::{metadata::KeyValue, writer::SerializedFileWriter},
    schema::types::Type,
};
use tempfile::SpooledTempFile;

use self::chunk::{Chunk, ColumnBuilder, ColumnType, PROPERTIES};
use super::{BlockWriter, MAX_MEMORY_SPOOL_BYTES, Row, columns::Columns};
use crate::{
    attributes::{ATTRIBUTES_KEY, BOOLEAN_PREFIX, SCHEMA_NAME, TEXT_PREFIX, name_columns},
    checksum::{CHECKSUM_KEY, ChecksumWriter, PLACEHOLDER},
    stored_forms::{STORED_FORMS_KEY, append_stored_form, compress_block},
};

/// The types of a field's values, and the prefix that the column of each has unless it is the first.
/// So one text among numbers does not turn them into strings.
const FIELD_TYPES: [(ColumnType, &str); 3] = [
    (ColumnType::Number, ""),
    (ColumnType::Boolean, BOOLEAN_PREFIX),
    (ColumnType::Text, TEXT_PREFIX),
];

pub struct RowGroup {
    row_count: usize,
    /// The station, the time, and then the columns of `fields`.
    chunks: Vec<Chunk>,
    /// Sorted. Each is a label and an index of [`FIELD_TYPES`].
    fields: Vec<(Label<'static>, usize)>,
    stored_forms: Vec<u8>,
    is_canonical: bool,
}

pub struct ParquetWriter {
    spool: SpooledTempFile,
    /// For each of [`FIELD_TYPES`], true if the field has such a value.
    types: Columns<[bool; 3]>,
    groups: Vec<RowGroup>,
    stored_forms: SpooledTempFile,
}

impl ParquetWriter {
    pub fn new() -> ParquetWriter {
        let spool = SpooledTempFile::new(MAX_MEMORY_SPOOL_BYTES);
        ParquetWriter {
            spool,
            types: Columns::default(),
            groups: Vec::new(),
            stored_forms: SpooledTempFile::new(MAX_MEMORY_SPOOL_BYTES),
        }
    }
}

impl BlockWriter for ParquetWriter {
    type Block = RowGroup;
    const BLOCK_ROW_COUNT: usize = 32_768;

    fn encode_block<'a>(rows: impl Iterator<Item = Row<'a>>) -> anyhow::Result<RowGroup> {
        let [mut stations, mut times] =
            [ColumnType::Text, ColumnType::Time].map(ColumnBuilder::new);
        let (mut columns, mut row_count) = (Columns::default(), 0);
        let (mut stored_forms, mut is_canonical) = (Vec::new(), true);
        for Row { key, fields, stored, .. } in rows {
            let stored = stored.filter(|stored| fields.encode_canonically() != *stored);
            is_canonical &= stored.is_none();
            append_stored_form(&mut stored_forms, stored.unwrap_or_default());
            if let Some(key) = key {
                stations.add_value(row_count, &Value::Text(key.station.into()));
                times.add_time(row_count, key.time);
            }
            let mut cursor = 0;
            for field in fields.get_fields() {
                let column_type = ColumnType::from_value(&field.value);
                let builders: &mut [Option<ColumnBuilder>; 3] =
                    columns.get_or_insert(&field.label, &mut cursor, Default::default)?;
                builders[column_type as usize]
                    .get_or_insert_with(|| ColumnBuilder::new(column_type))
                    .add_value(row_count, &field.value);
            }
            row_count += 1;
        }
        let mut chunks = vec![stations.encode_chunk(row_count)?, times.encode_chunk(row_count)?];
        let mut fields = Vec::new();
        for (label, builders) in columns.entries {
            for (type_index, builder) in builders.into_iter().enumerate() {
                if let Some(builder) = builder {
                    chunks.push(builder.encode_chunk(row_count)?);
                    fields.push((label.clone(), type_index));
                }
            }
        }
        Ok(RowGroup {
            row_count,
            chunks,
            fields,
            stored_forms: compress_block(&stored_forms)?,
            is_canonical,
        })
    }

    fn add_block(&mut self, mut group: RowGroup, _: &mut dyn Write) -> anyhow::Result<()> {
        let mut cursor = 0;
        for (label, type_index) in &group.fields {
            self.types.get_or_insert(label, &mut cursor, Default::default)?[*type_index] = true;
        }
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
        let labels: Vec<_> = self.types.entries.iter().map(|(label, _)| label).collect();
        let (field_names, attributes) = name_columns(&labels);
        let mut names = vec!["station".to_owned(), "time".to_owned()];
        let mut types = vec![ColumnType::Text, ColumnType::Time];
        let mut all_fields = Vec::new();
        for ((label, has_type), name) in self.types.entries.iter().zip(field_names) {
            for (rank, type_index) in (0..has_type.len()).filter(|at| has_type[*at]).enumerate() {
                let (column_type, prefix) = FIELD_TYPES[type_index];
                names.push(if rank == 0 { name.clone() } else { format!("{prefix}{name}") });
                types.push(column_type);
                all_fields.push((label.clone(), type_index));
            }
        }
        let descriptors =
            names.iter().zip(&types).map(|(name, column_type)| column_type.create_descriptor(name));
        let descriptors = descriptors.collect::<Result<Vec<_>, _>>()?;
        let schema = Type::group_type_builder(SCHEMA_NAME)
            .with_fields(descriptors.iter().map(|descriptor| descriptor.self_type_ptr()).collect());
        let output = ChecksumWriter::new(output);
        let mut writer =
            SerializedFileWriter::new(output, schema.build()?.into(), PROPERTIES.clone())?;
        let attributes = serde_json::to_string(&attributes)?;
        writer.append_key_value_metadata(KeyValue::new(ATTRIBUTES_KEY.into(), attributes));
        self.spool.rewind()?;
        let is_canonical = self.groups.iter().all(|group| group.is_canonical);
        for RowGroup { row_count, chunks, fields, .. } in self.groups {
            let has_field = all_fields.iter().map(|field| fields.binary_search(field).is_ok());
            let is_present = [true; 2].into_iter().chain(has_field);
            let (mut group, mut chunks) = (writer.next_row_group()?, chunks.into_iter());
            for ((is_present, &column_type), descriptor) in is_present.zip(&types).zip(&descriptors)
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
