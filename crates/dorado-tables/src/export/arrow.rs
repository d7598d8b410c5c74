//! The streaming format of Arrow IPC, with the columns of a Parquet export. Each block is a record batch.

use std::io::{Read, Write};

use polars_arrow_format::ipc::{self, planus::Builder};

use super::{
    BlockWriter, Resources, Row,
    resources::Spool,
    typed_columns::{BlockBuilder, ColumnBuilder, ColumnType, Schema, SchemaBuilder, TypedField},
};
use crate::attributes::ATTRIBUTES_KEY;

/// Each message and each buffer starts at a multiple of this.
const ALIGNMENT: usize = 8;
/// Precedes the length of each message, and the length 0 that ends the stream.
const CONTINUATION_MARKER: [u8; 4] = [0xff; 4];

/// One column of a block. Its bytes are empty while they are in the spool.
struct Array {
    null_count: usize,
    buffer_lengths: Vec<usize>,
    /// The buffers, each with its padding.
    bytes: Vec<u8>,
}

pub struct Batch {
    row_count: usize,
    /// The station, the time, and then the columns of `fields`.
    arrays: Vec<Array>,
    fields: Vec<TypedField>,
}

pub struct ArrowWriter {
    spool: Spool,
    schema: SchemaBuilder,
    batches: Vec<Batch>,
}

impl BlockWriter for ArrowWriter {
    type Block = Batch;

    fn new(resources: Resources) -> ArrowWriter {
        let spool = resources.create_spool();
        ArrowWriter { spool, schema: SchemaBuilder::default(), batches: Vec::new() }
    }

    fn encode_block<'a>(rows: impl Iterator<Item = Row<'a>>) -> anyhow::Result<Batch> {
        let mut block = BlockBuilder::new();
        rows.for_each(|row| block.add_row(&row));
        let row_count = block.row_count;
        let (fields, columns) = block.finish();
        let arrays = columns.into_iter().map(|column| encode_array(column, row_count)).collect();
        Ok(Batch { row_count, arrays, fields })
    }

    fn add_block(&mut self, mut batch: Batch, _: &mut dyn Write) -> anyhow::Result<()> {
        self.schema.add_fields(&batch.fields);
        for array in &mut batch.arrays {
            let bytes = std::mem::take(&mut array.bytes);
            self.spool.append_bytes(&bytes)?;
        }
        self.batches.push(batch);
        Ok(())
    }

    fn finish(self, output: &mut (dyn Write + Send)) -> anyhow::Result<()> {
        let schema = self.schema.finish();
        write_message(output, describe_schema(&schema)?, &[])?;
        let mut spool = self.spool.into_reader()?;
        for Batch { row_count, arrays, fields } in self.batches {
            let mut arrays = arrays.into_iter();
            let (mut nodes, mut buffers, mut body) = (Vec::new(), Vec::new(), Vec::new());
            for (is_present, &column_type) in schema.list_presence(&fields).zip(&schema.types) {
                let array = (is_present.then(|| arrays.next()).flatten())
                    .unwrap_or_else(|| encode_array(ColumnBuilder::new(column_type), row_count));
                let (start, mut end) = (body.len(), body.len());
                for length in array.buffer_lengths {
                    buffers.push(ipc::Buffer { offset: end as i64, length: length as i64 });
                    end += length.next_multiple_of(ALIGNMENT);
                }
                if is_present {
                    body.resize(end, 0);
                    spool.read_exact(&mut body[start..])?;
                } else {
                    body.extend(array.bytes);
                }
                nodes.push(ipc::FieldNode {
                    length: row_count as i64,
                    null_count: array.null_count as i64,
                });
            }
            let batch = ipc::RecordBatch {
                length: row_count as i64,
                nodes: Some(nodes),
                buffers: Some(buffers),
                ..Default::default()
            };
            write_message(output, ipc::MessageHeader::RecordBatch(batch.into()), &body)?;
        }
        Ok(output.write_all(&[CONTINUATION_MARKER, [0; 4]].concat())?)
    }
}

fn encode_array(column: ColumnBuilder, row_count: usize) -> Array {
    let validity: Vec<bool> = column.list_validity(row_count);
    let mut buffers = vec![pack_bits(&validity)];
    match column.column_type {
        ColumnType::Number => buffers.push(
            insert_nulls(column.numbers.iter().map(|number| number.to_le_bytes()), &validity)
                .concat(),
        ),
        ColumnType::Time => buffers.push(
            insert_nulls(column.times.iter().map(|time| time.to_le_bytes()), &validity).concat(),
        ),
        ColumnType::Boolean => {
            buffers.push(pack_bits(&insert_nulls(column.flags.into_iter(), &validity)));
        }
        ColumnType::Text => {
            let (mut offsets, mut data) = (vec![0; size_of::<i32>()], Vec::new());
            for text in insert_nulls(column.texts.iter().map(|text| text.data()), &validity) {
                data.extend_from_slice(text);
                // The length of a block is limited to far less than 2 GiB.
                offsets.extend((data.len() as i32).to_le_bytes());
            }
            buffers.extend([offsets, data]);
        }
    }
    let mut bytes = Vec::new();
    for buffer in &buffers {
        bytes.extend_from_slice(buffer);
        bytes.resize(bytes.len().next_multiple_of(ALIGNMENT), 0);
    }
    Array {
        null_count: validity.iter().filter(|is_valid| !**is_valid).count(),
        buffer_lengths: buffers.iter().map(Vec::len).collect(),
        bytes,
    }
}

/// Returns a value for each row, which is the default where `validity` is false.
fn insert_nulls<T: Default>(mut values: impl Iterator<Item = T>, validity: &[bool]) -> Vec<T> {
    validity
        .iter()
        .map(|is_valid| is_valid.then(|| values.next()).flatten().unwrap_or_default())
        .collect()
}

/// The first flag is the least significant bit.
fn pack_bits(flags: &[bool]) -> Vec<u8> {
    let pack_byte =
        |flags: &[bool]| flags.iter().rfold(0, |byte, flag| byte << 1 | u8::from(*flag));
    flags.chunks(8).map(pack_byte).collect()
}

fn describe_schema(schema: &Schema) -> anyhow::Result<ipc::MessageHeader> {
    let describe_field = |(name, column_type): (&String, &ColumnType)| ipc::Field {
        name: Some(name.clone()),
        nullable: true,
        type_: Some(match column_type {
            ColumnType::Number => ipc::Type::FloatingPoint(
                ipc::FloatingPoint { precision: ipc::Precision::Double }.into(),
            ),
            ColumnType::Boolean => ipc::Type::Bool(Box::default()),
            ColumnType::Text => ipc::Type::Utf8(Box::default()),
            ColumnType::Time => ipc::Type::Timestamp(
                ipc::Timestamp { unit: ipc::TimeUnit::Millisecond, timezone: Some("UTC".into()) }
                    .into(),
            ),
        }),
        children: Some(Vec::new()),
        ..Default::default()
    };
    let attributes = ipc::KeyValue {
        key: Some(ATTRIBUTES_KEY.into()),
        value: Some(serde_json::to_string(&schema.attributes)?),
    };
    Ok(ipc::MessageHeader::Schema(Box::new(ipc::Schema {
        endianness: ipc::Endianness::Little,
        fields: Some(schema.names.iter().zip(&schema.types).map(describe_field).collect()),
        custom_metadata: Some(vec![attributes]),
        features: None,
    })))
}

fn write_message(
    output: &mut dyn Write,
    header: ipc::MessageHeader,
    body: &[u8],
) -> anyhow::Result<()> {
    let message = ipc::Message {
        version: ipc::MetadataVersion::V5,
        header: Some(header),
        body_length: body.len() as i64,
        custom_metadata: None,
    };
    let mut metadata = Builder::new().finish(&message, None).to_vec();
    metadata.resize(metadata.len().next_multiple_of(ALIGNMENT), 0);
    for part in [&CONTINUATION_MARKER, &(metadata.len() as i32).to_le_bytes(), &metadata[..], body]
    {
        output.write_all(part)?;
    }
    Ok(())
}
