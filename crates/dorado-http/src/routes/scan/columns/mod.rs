//! The columnar formats of a scan, for clients in which work per record is slow.
//!
//! Each frame is a block of rows, whose buffers a client wraps as Arrow arrays without parsing or
//! copying them. The summary is the last frame, as in the format of one frame per record.

mod block;
mod readings;

use axum::http::{HeaderMap, header};
use bytes::Bytes;
use dorado_client::codec::StreamFormat;
use dorado_node::{Record, ScanEvent, attach_guard};
use futures::{Stream, StreamExt, stream};

use self::block::{Block, Column, ColumnType};
use super::{encode_summary, format_version};

/// Bytes of a version as text.
const VERSION_BYTES: usize = 32;

/// What the columns of a block are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnFormat {
    /// The key, version, size and value.
    Records,
    /// The key, station and time, and each field of the readings.
    Readings,
}

impl ColumnFormat {
    /// Returns the format whose media type is the value of `Accept`.
    pub fn from_headers(headers: &HeaderMap) -> Option<ColumnFormat> {
        let accepted = headers.get(header::ACCEPT)?;
        let formats = [ColumnFormat::Records, ColumnFormat::Readings];
        formats.into_iter().find(|format| accepted == format.get_media_type())
    }

    /// Returns the name of the format in `Accept` and `Content-Type`, which includes its version.
    pub fn get_media_type(self) -> &'static str {
        match self {
            ColumnFormat::Records => "application/x-dorado-record-columns-v1",
            ColumnFormat::Readings => "application/x-dorado-reading-columns-v1",
        }
    }

    /// Returns the frames of a scan. Each is encoded only when it is polled.
    pub fn encode_events(
        self,
        events: impl Stream<Item = ScanEvent>,
        keys_only: bool,
    ) -> impl Stream<Item = Bytes> {
        events.flat_map(move |event| match event {
            ScanEvent::Records(records) => {
                let mut offset = 0;
                let frames = std::iter::from_fn(move || {
                    let remainder = Some(&records[offset..]).filter(|rest| !rest.is_empty())?;
                    let (frame, row_count) = self.encode_block(remainder, keys_only);
                    offset += row_count;
                    // The last value carries the page's memory charge.
                    Some(attach_guard(frame, records.last().map(|record| record.value.clone())))
                });
                stream::iter(frames).left_stream()
            }
            ScanEvent::Summary(summary) => {
                stream::iter([encode_summary(summary, StreamFormat::Frames)]).right_stream()
            }
        })
    }

    /// Returns the frame of a block of the first of `records`, at least one, and their number.
    fn encode_block(self, records: &[Record], keys_only: bool) -> (Bytes, usize) {
        // A client pays per block and column, and readings have more columns.
        let max_input_bytes = if self == ColumnFormat::Records { 256 << 10 } else { 512 << 10 };
        let mut input_bytes = 0;
        let last_index = records.iter().position(|record| {
            input_bytes += record.key.len() + VERSION_BYTES + record.value.len();
            input_bytes >= max_input_bytes
        });
        let records = last_index.map_or(records, |index| &records[..=index]);
        let (block, row_count) = match self {
            ColumnFormat::Records => (build_record_block(records, keys_only), records.len()),
            ColumnFormat::Readings => readings::build_block(records, keys_only),
        };
        (block.encode_frame(), row_count)
    }
}

fn build_column(
    column_type: ColumnType,
    records: &[Record],
    select_bytes: impl Fn(&Record) -> &[u8],
) -> Column {
    let data_bytes = records.iter().map(|record| select_bytes(record).len()).sum();
    let mut column = Column::new(column_type, records.len(), data_bytes);
    for (row_index, record) in records.iter().enumerate() {
        column.set_value(row_index, select_bytes(record));
    }
    column
}

fn build_record_block(records: &[Record], keys_only: bool) -> Block {
    let row_count = records.len();
    let mut versions = Column::new(ColumnType::String, row_count, row_count * VERSION_BYTES);
    let mut sizes = Column::new(ColumnType::Uint32, row_count, 0);
    for (row_index, record) in records.iter().enumerate() {
        let mut buffer = [0; VERSION_BYTES];
        versions.set_value(row_index, format_version(record.version, &mut buffer).as_bytes());
        sizes.set_value(row_index, &record.value_length.to_le_bytes());
    }
    let mut block = Block::new(row_count);
    block.add_column("key", "", build_column(ColumnType::String, records, |record| &record.key));
    block.add_column("version", "", versions);
    block.add_column("size", "", sizes);
    if !keys_only {
        let values = build_column(ColumnType::Binary, records, |record| &record.value);
        block.add_column("value", "", values);
    }
    block
}
