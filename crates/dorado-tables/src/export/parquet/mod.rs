//! Parquet. Each block is a row group, whose column chunks are copied into the file at the end.

mod chunk;

use std::{
    collections::{BTreeMap, HashMap},
    io::{Read, Seek, Write},
};

use anyhow::Context;
use dorado_readings::{Label, Value};
use parquet::{
    file::{metadata::KeyValue, writer::SerializedFileWriter},
    schema::types::Type,
};
use tempfile::SpooledTempFile;

use self::chunk::{Chunk, ColumnBuilder, ColumnType, PROPERTIES};
use super::{BlockWriter, MAX_MEMORY_SPOOL_BYTES, Row, columns::Columns};
use crate::ATTRIBUTES_KEY;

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
                times.add_time(row_count, key.time);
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
