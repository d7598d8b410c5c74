//! Writes the records of a scan as a table of readings.
//!
//! A table's columns are known only after its last row. So while the scan runs, worker threads
//! encode blocks of rows, each with the columns that it has, into a temporary file. At the end a
//! block that has all the columns is copied as it is, and only the others are encoded again.
//!
//! A reading for whose fields the [`ColumnQuota`] has no room is written to `$text`.

mod arrow;
mod columns;
mod json;
mod parquet;
mod resources;
mod row;
mod text;
mod typed_columns;
mod workers;

use std::io::Write;

use anyhow::ensure;
use bytes::Bytes;
use dorado_readings::{
    Decoder, Field, Value, decode_reading_key,
    limits::{ColumnQuota, RowLimits, TooManyColumns},
};

use self::{
    arrow::ArrowWriter,
    columns::Columns,
    json::JsonLinesWriter,
    parquet::ParquetWriter,
    resources::LimitedWriter,
    row::Row,
    text::{Aligned, Csv, TextWriter},
    typed_columns::ColumnType,
    workers::Workers,
};
pub use self::{
    json::append_json_rows, resources::Resources, row::encode_other_value,
    text::escape_for_terminal,
};

/// A key and its value.
type Record = (String, Bytes);

/// The format of an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExportFormat {
    /// Aligned columns for a terminal.
    Table,
    /// One JSON object on each line.
    JsonLines,
    /// RFC 4180, in UTF-8.
    Csv,
    /// Parquet with Snappy compression.
    Parquet,
    /// The streaming format of Arrow IPC.
    Arrow,
}

/// The rows of a finished export that are not readings.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OtherValues {
    /// Their number.
    pub count: u64,
    /// The key of the first, and why it is not a reading.
    pub first: Option<(String, String)>,
}

impl OtherValues {
    fn add_values(&mut self, other: OtherValues) {
        self.count += other.count;
        self.first = self.first.take().or(other.first);
    }
}

/// An export in progress. Only JSON Lines reaches the output before [`Exporter::finish`].
pub trait Exporter {
    /// Adds the next record of the scan.
    fn add_record(&mut self, key: String, value: Bytes) -> anyhow::Result<()>;

    /// Writes the rest of the table.
    fn finish(self: Box<Self>) -> anyhow::Result<OtherValues>;
}

/// Starts an export to `output`.
pub fn create_exporter<'a>(
    format: ExportFormat,
    output: &'a mut (dyn Write + Send),
) -> Box<dyn Exporter + 'a> {
    create_limited_exporter(format, RowLimits::READINGS, Resources::Unlimited, output)
}

/// Starts an export of rows with `limits`, which uses only `resources`.
pub fn create_limited_exporter<'a>(
    format: ExportFormat,
    limits: RowLimits,
    resources: Resources,
    output: &'a mut (dyn Write + Send),
) -> Box<dyn Exporter + 'a> {
    match format {
        ExportFormat::Table => Pipeline::<TextWriter<Aligned>>::start(limits, resources, output),
        ExportFormat::JsonLines => Pipeline::<JsonLinesWriter>::start(limits, resources, output),
        ExportFormat::Csv => Pipeline::<TextWriter<Csv>>::start(limits, resources, output),
        ExportFormat::Arrow => Pipeline::<ArrowWriter>::start(limits, resources, output),
        ExportFormat::Parquet => Pipeline::<ParquetWriter>::start(limits, resources, output),
    }
}

/// Returns one line of JSON for each of `records`, which are keys and values.
pub fn encode_json_lines(records: &[(String, Bytes)]) -> Vec<u8> {
    encode_records::<JsonLinesWriter>(records, RowLimits::READINGS, &[])
        .expect("a row serializes into a Vec")
        .block
}

struct EncodedBlock<B> {
    block: B,
    other_values: OtherValues,
    samples: Samples,
}

/// The records whose indexes are in the sorted `refused_indexes` get no columns.
fn encode_records<W: BlockWriter>(
    records: &[Record],
    limits: RowLimits,
    refused_indexes: &[usize],
) -> anyhow::Result<EncodedBlock<W::Block>> {
    let (mut decoder, mut other_values) = (Decoder::new(limits), OtherValues::default());
    let (mut samples, mut error) = (Samples::default(), None);
    let rows = records.iter().enumerate().map_while(|(index, (key, value))| {
        let row = match refused_indexes.binary_search(&index) {
            Ok(_) => Row::from_stored(key, value, TooManyColumns, &mut other_values),
            Err(_) => Row::decode(key, value, &mut decoder, &mut other_values, W::KEEPS_DIGITS),
        };
        error = W::HAS_COLUMNS.then(|| samples.add_row(&row, limits).err()).flatten();
        error.is_none().then_some(row)
    });
    let block = W::encode_block(rows)?;
    error.map_or(Ok(EncodedBlock { block, other_values, samples }), Err)
}

/// One field of each column of the readings of a block.
#[derive(Default)]
struct Samples {
    values: Columns<[Option<Value<'static>>; 3]>,
    column_count: usize,
}

impl Samples {
    /// Fails beyond the columns of a whole table, which bounds the memory of the block.
    fn add_row(&mut self, row: &Row, limits: RowLimits) -> anyhow::Result<()> {
        let mut cursor = 0;
        for Field { label, value } in row.fields.get_fields() {
            if !label.as_str().starts_with('$') {
                let values = self.values.get_or_insert(label, &mut cursor, Default::default);
                values[ColumnType::from_value(value) as usize].get_or_insert_with(|| {
                    self.column_count += 1;
                    value.clone().into_owned()
                });
            }
        }
        ensure!(self.column_count <= limits.column_count, TooManyColumns);
        Ok(())
    }
}

/// The steps of one format.
trait BlockWriter {
    type Block: Send + 'static;
    /// By default few enough that a block stays in the cache, and a short scan uses several threads.
    const BLOCK_ROW_COUNT: usize = 1024;
    /// A block also ends with the record that reaches this length.
    const BLOCK_BYTES: usize = 1 << 20;
    /// True if a number is written as it is stored, and cannot be taken for text.
    const KEEPS_DIGITS: bool = false;
    /// False if each row names its own fields.
    const HAS_COLUMNS: bool = true;

    fn new(resources: Resources) -> Self;

    /// Runs on a worker thread.
    fn encode_block<'a>(rows: impl Iterator<Item = Row<'a>>) -> anyhow::Result<Self::Block>;

    /// Takes the blocks in order.
    fn add_block(&mut self, block: Self::Block, output: &mut dyn Write) -> anyhow::Result<()>;

    fn finish(self, output: &mut (dyn Write + Send)) -> anyhow::Result<()>;
}

/// The records of a block, and their encoding with a column for every field.
type JobResult<B> = (Vec<Record>, anyhow::Result<EncodedBlock<B>>);

struct Pipeline<'a, W: BlockWriter> {
    writer: W,
    output: LimitedWriter<&'a mut (dyn Write + Send)>,
    records: Vec<Record>,
    record_bytes: usize,
    workers: Workers<JobResult<W::Block>>,
    limits: RowLimits,
    quota: ColumnQuota,
    other_values: OtherValues,
}

impl<'a, W: BlockWriter + 'a> Pipeline<'a, W> {
    fn start(
        limits: RowLimits,
        resources: Resources,
        output: &'a mut (dyn Write + Send),
    ) -> Box<dyn Exporter + 'a> {
        let (writer, output) = (W::new(resources), resources.limit_writer(output));
        let workers = Workers::new(resources.get_thread_count());
        let quota = ColumnQuota::new(limits);
        let (records, record_bytes, other_values) = Default::default();
        Box::new(Pipeline {
            writer,
            output,
            records,
            record_bytes,
            workers,
            limits,
            quota,
            other_values,
        })
    }

    fn submit_block(&mut self) -> anyhow::Result<()> {
        let (records, limits) = (std::mem::take(&mut self.records), self.limits);
        self.record_bytes = 0;
        let oldest = self.workers.submit_job(move || {
            let encoded = encode_records::<W>(&records, limits, &[]);
            (records, encoded)
        })?;
        oldest.map_or(Ok(()), |result| self.add_block(result))
    }

    fn add_block(&mut self, (records, mut encoded): JobResult<W::Block>) -> anyhow::Result<()> {
        if !encoded.as_ref().is_ok_and(|encoded| self.has_columns(encoded)) {
            let refused_indexes = self.add_columns(&records);
            if !refused_indexes.is_empty() {
                drop(encoded);
                encoded = encode_records::<W>(&records, self.limits, &refused_indexes);
            }
        }
        drop(records);
        let EncodedBlock { block, other_values, .. } = encoded?;
        self.other_values.add_values(other_values);
        self.writer.add_block(block, &mut self.output)
    }

    fn has_columns(&self, encoded: &EncodedBlock<W::Block>) -> bool {
        encoded.samples.values.entries.iter().all(|(label, values)| {
            values.iter().flatten().all(|value| {
                self.quota
                    .has_column(&Field { label: label.as_borrowed(), value: value.as_borrowed() })
            })
        })
    }

    /// Returns the indexes of the readings for which the table has no room.
    fn add_columns(&mut self, records: &[Record]) -> Vec<usize> {
        let mut decoder = Decoder::new(self.limits);
        let mut refused_indexes = Vec::new();
        for (index, (key, value)) in records.iter().enumerate() {
            if let Some((station, _)) = decode_reading_key(key)
                && let Ok((reading, _)) = decoder.decode_reading(value)
                && self.quota.add_columns(station, &reading).is_err()
            {
                refused_indexes.push(index);
            }
        }
        refused_indexes
    }
}

impl<'a, W: BlockWriter + 'a> Exporter for Pipeline<'a, W> {
    fn add_record(&mut self, key: String, value: Bytes) -> anyhow::Result<()> {
        self.record_bytes += key.len() + value.len();
        self.records.push((key, value));
        if self.records.len() >= W::BLOCK_ROW_COUNT || self.record_bytes >= W::BLOCK_BYTES {
            self.submit_block()?;
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> anyhow::Result<OtherValues> {
        if !self.records.is_empty() {
            self.submit_block()?;
        }
        while let Some(result) = self.workers.join_oldest() {
            self.add_block(result)?;
        }
        self.writer.finish(&mut self.output)?;
        self.output.flush()?;
        Ok(self.other_values)
    }
}
