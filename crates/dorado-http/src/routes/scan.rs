//! Streaming scans.
//!
//! The connection polls for a chunk only when it has room to send one, and the peer's stream is
//! polled only when its last records are encoded. So a slow reader slows the scan down, and memory
//! is bounded by the peer's read-ahead and one chunk. A disconnect drops the stream and ends it.

mod columns;

use std::{convert::Infallible, vec};

use axum::{body::Body, http::header, response::IntoResponse};
use bytes::Bytes;
use dorado_client::{
    ClosedLoss, MissingCause, MissingInterval, ScanSummary, ScanTiming, Timestamp,
    codec::{RecordView, StreamFormat, append_frame_header},
};
use dorado_core::{Direction, Key, KeyInterval, Version};
use dorado_net::{CriticalPath, WaitPhase};
use dorado_node::{Node, Record, ScanEvent, ScanRequest, attach_guard};
use dorado_readings::limits::RowLimits;
use futures::{Stream, StreamExt, stream};
use hex_simd::{AsOut, AsciiCase};

pub use self::columns::ColumnFormat;
use crate::{
    openapi::ScanLine,
    request::{ApiRequest, ApiResult},
};

/// A chunk ends with the record that reaches this length. It amortizes the system call, and still
/// fits in the L2 cache when the kernel copies it.
const CHUNK_BYTES: usize = 256 << 10;
/// A longer value is passed to the socket where it is, if the format allows.
const MAX_COPIED_BYTES: usize = 16 << 10;
/// Upper bound on the bytes of a record other than its key and its value.
const RECORD_OVERHEAD_BYTES: usize = 96;

/// Stream an interval of keys in order
#[utoipa::path(
    get, path = "/v1/scan", operation_id = "scan_keys",
    params(
        ("start" = Option<String>, Query, description = "Inclusive lower bound"),
        ("end" = Option<String>, Query, description = "Exclusive upper bound"),
        ("prefix" = Option<String>, Query, description = "Only keys with this prefix"),
        ("limit" = Option<u64>, Query, minimum = 1, description = "Maximum number of records"),
        ("reverse" = Option<bool>, Query, description = "Descending key order"),
        ("keys_only" = Option<bool>, Query, description = "Read no values"),
        ("no_cache" = Option<bool>, Query, description = "Read values only from the holders' disks"),
    ),
    responses((
        status = 200,
        description = "The records, then a summary. A stream without a summary is incomplete. `text/plain` is the same lines.",
        content(
            (ScanLine = "application/x-ndjson"),
            (String = "text/plain"),
            ("application/x-dorado-frames"),
            ("application/x-dorado-record-columns-v1"),
            ("application/x-dorado-reading-columns-v1"),
        ),
    )),
)]
pub async fn handle_scan(node: Node, request: ApiRequest) -> ApiResult {
    let query = &request.query;
    let prefix_interval = KeyInterval::from_prefix(query.get_text("prefix").unwrap_or_default());
    let keys_only = query.parse_flag("keys_only")?;
    let start_scan =
        if query.parse_flag("no_cache")? { Node::scan_without_caches } else { Node::scan };
    let mut events = start_scan(
        &node,
        ScanRequest {
            interval: parse_bounds(&request).intersect(&prefix_interval),
            direction: if query.parse_flag("reverse")? {
                Direction::Reverse
            } else {
                Direction::Forward
            },
            limit: query.parse_integer("limit", 1..=u64::MAX)?,
            keys_only,
            timeout: request.timeout,
        },
    );
    let format = request.get_stream_format(header::ACCEPT);
    // The headers wait for the first event, so that a short scan is one socket write.
    let events = stream::iter(events.next().await).chain(events);
    let (media_type, chunks) = match ColumnFormat::from_headers(&request.head.headers) {
        Some(columns) => (
            columns.get_media_type(),
            columns.encode_events(events, keys_only, RowLimits::READINGS).left_stream(),
        ),
        None => {
            // Generated clients know no media type for JSON lines.
            let is_plain = request
                .head
                .headers
                .get(header::ACCEPT)
                .is_some_and(|accepted| accepted == "text/plain");
            let media_type =
                if is_plain { "text/plain; charset=utf-8" } else { format.get_media_type() };
            (media_type, encode_events(events, format, keys_only).right_stream())
        }
    };
    let body = Body::from_stream(chunks.map(Ok::<_, Infallible>));
    Ok(([(header::CONTENT_TYPE, media_type)], body).into_response())
}

/// Returns the interval of the parameters `start` and `end`.
pub fn parse_bounds(request: &ApiRequest) -> KeyInterval {
    KeyInterval {
        start: request.query.get_text("start").unwrap_or_default().into(),
        end: request.query.get_text("end").map(Key::from),
    }
}

pub fn encode_events(
    events: impl Stream<Item = ScanEvent>,
    format: StreamFormat,
    keys_only: bool,
) -> impl Stream<Item = Bytes> {
    events.flat_map(move |event| {
        let (records, summary_chunk) = match event {
            ScanEvent::Records(records) => (records, None),
            ScanEvent::Summary(summary) => (Vec::new(), Some(encode_summary(summary, format))),
        };
        // The last value carries the page's memory charge, which must cover its chunks too.
        let last_value = records.last().map(|record| record.value.clone());
        let mut records = records.into_iter();
        let chunks = std::iter::from_fn(move || encode_chunk(&mut records, format, keys_only));
        let chunks = chunks.flatten().filter(|chunk| !chunk.is_empty());
        let chunks = chunks.map(move |chunk| attach_guard(chunk, last_value.clone()));
        stream::iter(chunks.chain(summary_chunk))
    })
}

/// Removes and encodes the records of the next chunk, with one allocation of the right length.
/// Also returns the value of its last frame if that is too long to copy, or else no bytes.
fn encode_chunk(
    records: &mut vec::IntoIter<Record>,
    format: StreamFormat,
    keys_only: bool,
) -> Option<[Bytes; 2]> {
    let is_copied = |record: &Record| {
        format == StreamFormat::JsonLines || record.value.len() <= MAX_COPIED_BYTES
    };
    let (mut record_count, mut capacity) = (0, 0);
    for record in records.as_slice() {
        let value_bytes = match format {
            StreamFormat::JsonLines => base64_simd::STANDARD.encoded_length(record.value.len()),
            StreamFormat::Frames if is_copied(record) => record.value.len(),
            StreamFormat::Frames => 0,
        };
        record_count += 1;
        capacity += RECORD_OVERHEAD_BYTES + record.key.len() + value_bytes;
        if capacity >= CHUNK_BYTES || !is_copied(record) {
            break;
        }
    }
    let (mut chunk, mut last_value) = (Vec::with_capacity(capacity), Bytes::new());
    let mut version_buffer = [0; 32];
    for record in records.take(record_count) {
        let view = RecordView {
            key: str::from_utf8(&record.key).expect("stored keys are validated as UTF-8"),
            version: format_version(record.version, &mut version_buffer),
            size: record.value_length,
            value: (!keys_only).then_some(&record.value),
        };
        if is_copied(&record) {
            format.append_record(&mut chunk, view);
        } else {
            append_frame_header(&mut chunk, view);
            last_value = record.value;
        }
    }
    (record_count > 0).then(|| [chunk.into(), last_value])
}

/// Returns the text of `version.to_string()` without the formatting machinery.
fn format_version(version: Version, buffer: &mut [u8; 32]) -> &str {
    let number = u128::from(version.counter) << 64 | u128::from(version.write_id.0);
    hex_simd::encode_as_str(&number.to_be_bytes(), buffer[..].as_out(), AsciiCase::Lower)
}

pub fn convert_missing_interval(missing: dorado_node::MissingInterval) -> MissingInterval {
    MissingInterval {
        start: missing.interval.start.to_string(),
        end: missing.interval.end.as_ref().map(Key::to_string),
        cause: match missing.cause {
            dorado_node::MissingCause::UnavailableValues => MissingCause::UnavailableValues,
            dorado_node::MissingCause::DeclaredLoss => MissingCause::DeclaredLoss,
            dorado_node::MissingCause::Unreadable => MissingCause::Unreadable,
        },
        reason: missing.reason,
    }
}

pub fn convert_closed_loss(loss: dorado_core::loss::ClosedLoss) -> ClosedLoss {
    let time =
        Timestamp::from_second(loss.unix_time_s.into()).expect("32 bits are within its range");
    ClosedLoss {
        closed_at: time.to_string(),
        start: loss.interval.start.to_string(),
        end: loss.interval.end.as_ref().map(Key::to_string),
    }
}

fn convert_critical_path(path: CriticalPath) -> ScanTiming {
    let get_microseconds = |phase| path.get_duration(phase).as_micros() as u64;
    ScanTiming {
        lookup_us: get_microseconds(WaitPhase::Lookup),
        connection_us: get_microseconds(WaitPhase::Connection),
        queue_us: get_microseconds(WaitPhase::Queue),
        transfer_us: get_microseconds(WaitPhase::Transfer),
        new_connections: path.new_connection_count,
    }
}

pub fn convert_summary(summary: dorado_node::ScanSummary) -> ScanSummary {
    let complete = summary.missing.is_empty();
    let missing = summary.missing.into_iter().map(convert_missing_interval);
    ScanSummary {
        complete,
        count: summary.record_count,
        missing: missing.collect(),
        closed_losses: summary.closed_losses.into_iter().map(convert_closed_loss).collect(),
        expired_before: format_expiry_time(summary.expired_before_s),
        next_key: summary.next_key.as_ref().map(Key::to_string),
        cold_route: summary.had_cold_route,
        timing: Some(convert_critical_path(summary.critical_path)),
    }
}

pub fn format_expiry_time(unix_time_s: Option<u64>) -> Option<String> {
    Some(Timestamp::from_second(unix_time_s?.try_into().ok()?).ok()?.to_string())
}

fn encode_summary(summary: dorado_node::ScanSummary, format: StreamFormat) -> Bytes {
    let mut chunk = Vec::new();
    format.append_summary(&mut chunk, &convert_summary(summary));
    chunk.into()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use dorado_core::WriteId;
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    fn create_records(record_count: usize, value_length: usize) -> ScanEvent {
        let records = (0..record_count).map(|index| Record {
            key: format!("8812/{index:024}").into(),
            version: Version { counter: 1, write_id: WriteId(index as u64) },
            value_length: value_length as u32,
            value: vec![index as u8; value_length].into(),
        });
        ScanEvent::Records(records.collect())
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn version_text_equals_display(counter: u64, write_id: u64) {
            let version = Version { counter, write_id: WriteId(write_id) };
            prop_assert_eq!(format_version(version, &mut [0; 32]).to_owned(), version.to_string());
        }
    }

    #[tokio::test]
    async fn large_page_is_split_into_bounded_chunks() {
        let events = stream::iter([create_records(5000, 250)]);
        let chunks: Vec<_> = encode_events(events, StreamFormat::JsonLines, false).collect().await;
        assert!(chunks.iter().all(|chunk| chunk.len() < CHUNK_BYTES + 1024));
        assert_eq!(chunks.concat().iter().filter(|byte| **byte == b'\n').count(), 5000);
    }

    #[tokio::test]
    async fn events_are_polled_only_on_demand() {
        let event_count = Cell::new(0);
        let events = stream::repeat_with(|| {
            event_count.set(event_count.get() + 1);
            create_records(2, CHUNK_BYTES)
        });
        assert_eq!(encode_events(events, StreamFormat::Frames, false).take(6).count().await, 6);
        assert_eq!(event_count.get(), 2);
    }
}
