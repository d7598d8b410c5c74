//! Writes the records of a scan as a table of readings.
//!
//! A table's columns are known only after its last row. So while the scan runs, worker threads
//! encode blocks of rows, each with the columns that it has, into a temporary file. At the end a
//! block that has all the columns is copied as it is, and only the others are encoded again.

mod arrow;
mod columns;
mod json;
mod parquet;
mod row;
mod text;
mod typed_columns;
mod workers;

use std::io::Write;

use bytes::Bytes;
use dorado_readings::Decoder;

use self::{
    arrow::ArrowWriter,
    json::JsonLinesWriter,
    parquet::ParquetWriter,
    row::Row,
    text::{Aligned, Csv, TextWriter},
    workers::Workers,
};
pub use self::{columns::TooManyColumns, text::escape_for_terminal};

/// A block ends with the record that reaches this length, whatever its number of rows.
const MAX_BLOCK_BYTES: usize = 16 << 20;
/// A table of up to this length needs no temporary file.
const MAX_MEMORY_SPOOL_BYTES: usize = 4 << 20;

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
    /// The same with each value in one column, as it is stored. The readings may have any number of fields.
    UndecodedParquet,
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
    match format {
        ExportFormat::Table => Pipeline::start(TextWriter::<Aligned>::new(), output),
        ExportFormat::JsonLines => Pipeline::start(JsonLinesWriter, output),
        ExportFormat::Csv => Pipeline::start(TextWriter::<Csv>::new(), output),
        ExportFormat::Arrow => Pipeline::start(ArrowWriter::new(), output),
        ExportFormat::Parquet => Pipeline::start(ParquetWriter::<true>::new(), output),
        ExportFormat::UndecodedParquet => Pipeline::start(ParquetWriter::<false>::new(), output),
    }
}

/// Returns one line of JSON for each of `records`, which are keys and values.
pub fn encode_json_lines(records: &[(String, Bytes)]) -> Vec<u8> {
    let (text, _) =
        encode_records::<JsonLinesWriter>(records).expect("a row serializes into a Vec");
    text
}

fn encode_records<W: BlockWriter>(
    records: &[(String, Bytes)],
) -> anyhow::Result<(W::Block, OtherValues)> {
    let mut decoder = Decoder::default();
    let mut other_values = OtherValues::default();
    let rows = records.iter().map(|(key, value)| match W::DECODES_READINGS {
        true => Row::decode(key, value, &mut decoder, &mut other_values, W::KEEPS_DIGITS),
        false => Row::from_stored(key, value),
    });
    Ok((W::encode_block(rows)?, other_values))
}

/// The steps of one format.
trait BlockWriter {
    type Block: Send + 'static;
    /// By default few enough that a block stays in the cache, and a short scan uses several threads.
    const BLOCK_ROW_COUNT: usize = 1024;
    /// True if a number is written as it is stored, and cannot be taken for text.
    const KEEPS_DIGITS: bool = false;
    /// False if the fields of a reading get no columns.
    const DECODES_READINGS: bool = true;

    /// Runs on a worker thread.
    fn encode_block<'a>(rows: impl Iterator<Item = Row<'a>>) -> anyhow::Result<Self::Block>;

    /// Takes the blocks in order.
    fn add_block(&mut self, block: Self::Block, output: &mut dyn Write) -> anyhow::Result<()>;

    fn finish(self, output: &mut (dyn Write + Send)) -> anyhow::Result<()>;
}

struct Pipeline<'a, W: BlockWriter> {
    writer: W,
    output: &'a mut (dyn Write + Send),
    records: Vec<(String, Bytes)>,
    record_bytes: usize,
    workers: Workers<anyhow::Result<(W::Block, OtherValues)>>,
    other_values: OtherValues,
}

impl<'a, W: BlockWriter + 'a> Pipeline<'a, W> {
    fn start(writer: W, output: &'a mut (dyn Write + Send)) -> Box<dyn Exporter + 'a> {
        let (records, workers, other_values) = Default::default();
        Box::new(Pipeline { writer, output, records, record_bytes: 0, workers, other_values })
    }

    fn submit_block(&mut self) -> anyhow::Result<()> {
        let records = std::mem::take(&mut self.records);
        self.record_bytes = 0;
        let oldest = self.workers.submit_job(move || encode_records::<W>(&records));
        oldest.map_or(Ok(()), |result| self.add_block(result?))
    }

    fn add_block(&mut self, (block, other_values): (W::Block, OtherValues)) -> anyhow::Result<()> {
        self.other_values.add_values(other_values);
        self.writer.add_block(block, self.output)
    }
}

impl<'a, W: BlockWriter + 'a> Exporter for Pipeline<'a, W> {
    fn add_record(&mut self, key: String, value: Bytes) -> anyhow::Result<()> {
        self.record_bytes += key.len() + value.len();
        self.records.push((key, value));
        if self.records.len() >= W::BLOCK_ROW_COUNT || self.record_bytes >= MAX_BLOCK_BYTES {
            self.submit_block()?;
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> anyhow::Result<OtherValues> {
        if !self.records.is_empty() {
            self.submit_block()?;
        }
        while let Some(result) = self.workers.join_oldest() {
            self.add_block(result?)?;
        }
        self.writer.finish(self.output)?;
        self.output.flush()?;
        Ok(self.other_values)
    }
}
