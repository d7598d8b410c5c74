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
use dorado_readings::limits::{ColumnQuota, RowLimits};
use futures::{Stream, StreamExt, stream};

use self::block::{Block, Column, ColumnType};
use super::{encode_summary, format_version};
use crate::conversion::{JOB_BYTES, RecordSlice, SlicedEvent, run_conversion, slice_events};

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
        events: impl Stream<Item = ScanEvent> + Send + 'static,
        keys_only: bool,
        limits: RowLimits,
    ) -> impl Stream<Item = Bytes> + Send {
        // A client pays per block and column, and readings have more columns.
        let slice_bytes = if self == ColumnFormat::Records { JOB_BYTES } else { 2 * JOB_BYTES };
        let encoder = Encoder { format: self, keys_only, limits, quota: ColumnQuota::new(limits) };
        let events = slice_events(events, slice_bytes).boxed();
        stream::unfold((events, encoder, None), async |(mut events, mut encoder, remainder)| {
            let event = match remainder {
                Some(slice) => SlicedEvent::Records(slice),
                None => events.next().await?,
            };
            let input_bytes = event.get_byte_count();
            let encode_event = move || (encoder.encode_event(event), encoder);
            let ((frame, remainder), encoder) = run_conversion(input_bytes, encode_event).await;
            Some((frame, (events, encoder, remainder)))
        })
    }
}

struct Encoder {
    format: ColumnFormat,
    keys_only: bool,
    limits: RowLimits,
    /// A client joins the blocks of a stream into one table.
    quota: ColumnQuota,
}

impl Encoder {
    /// Returns one frame, and the records that are not in it. The blocks of sparse readings can be a
    /// hundred times as long as their records, so they are not encoded at once.
    fn encode_event(&mut self, event: SlicedEvent) -> (Bytes, Option<RecordSlice>) {
        let mut slice = match event {
            SlicedEvent::Records(slice) => slice,
            SlicedEvent::Summary(summary) => {
                return (encode_summary(summary, StreamFormat::Frames), None);
            }
        };
        let records = &slice.records;
        let (block, row_count) = match self.format {
            ColumnFormat::Records => (build_record_block(records, self.keys_only), records.len()),
            ColumnFormat::Readings => {
                readings::build_block(records, self.keys_only, self.limits, &mut self.quota)
            }
        };
        let frame = attach_guard(block.encode_frame(), slice.guard.clone());
        slice.records.drain(..row_count);
        (frame, Some(slice).filter(|slice| !slice.records.is_empty()))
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
