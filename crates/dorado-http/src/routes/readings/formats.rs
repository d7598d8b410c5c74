//! Encodes the answer to a question, and compresses it on request.

use std::{convert::Infallible, io::Write};

use axum::{
    body::Body,
    http::{HeaderMap, HeaderName, HeaderValue, header},
    response::IntoResponse,
};
use bytes::Bytes;
use dorado_client::codec::StreamFormat;
use dorado_node::{Record, ScanEvent};
use dorado_tables::export::{ExportFormat, create_exporter, encode_json_lines};
use flate2::{Compression, write::GzEncoder};
use futures::{
    Stream, StreamExt,
    stream::{self, BoxStream},
};

use crate::{
    error::{ApiError, ErrorCode},
    request::{ApiRequest, ApiResult},
    routes::scan::{ColumnFormat, convert_summary, encode_events},
    uri::create_parameter_error,
};

/// The keys and values of a table in CSV, which stay in memory until its columns are known.
const MAX_CSV_BYTES: usize = 32 << 20;

#[derive(Clone, Copy)]
pub enum Format {
    Json,
    Csv,
    Frames,
    Columns(ColumnFormat),
}

pub fn select_format(request: &ApiRequest) -> Result<Format, ApiError> {
    let headers = &request.head.headers;
    Ok(match request.query.get_text("format") {
        Some("json") => Format::Json,
        Some("csv") => Format::Csv,
        Some(other) => {
            return Err(create_parameter_error(
                "format",
                format!("is {other:?}, expected json or csv"),
            ));
        }
        None if is_accepted(headers, header::ACCEPT, "text/csv") => Format::Csv,
        None if request.get_stream_format(header::ACCEPT) == StreamFormat::Frames => Format::Frames,
        None => ColumnFormat::from_headers(headers).map_or(Format::Json, Format::Columns),
    })
}

/// Returns true if the header `name` lists `value`, and not with the weight 0.
fn is_accepted(headers: &HeaderMap, name: HeaderName, value: &str) -> bool {
    let lists = headers.get_all(name).into_iter().filter_map(|list| list.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|item| {
        let mut parts = item.split(';').map(str::trim);
        parts.next().is_some_and(|first| first.eq_ignore_ascii_case(value))
            && !parts.any(|part| part.strip_prefix("q=").is_some_and(|q| q.parse() == Ok(0.0)))
    })
}

pub async fn create_response(
    headers: &HeaderMap,
    format: Format,
    keys_only: bool,
    events: impl Stream<Item = ScanEvent> + Send + 'static,
) -> ApiResult {
    let events = events.boxed();
    let (media_type, chunks) = match format {
        Format::Json => ("application/json", encode_json(events, keys_only)),
        Format::Csv => (
            "text/csv; charset=utf-8",
            stream::iter([encode_csv(events, keys_only).await?]).boxed(),
        ),
        Format::Frames => (
            StreamFormat::Frames.get_media_type(),
            encode_events(events, StreamFormat::Frames, keys_only).boxed(),
        ),
        Format::Columns(columns) => {
            (columns.get_media_type(), columns.encode_events(events, keys_only).boxed())
        }
    };
    let is_compressed = is_accepted(headers, header::ACCEPT_ENCODING, "gzip");
    let chunks = if is_compressed { compress_chunks(chunks) } else { chunks };
    let headers = [(header::CONTENT_TYPE, media_type), (header::VARY, "accept, accept-encoding")];
    let mut response =
        (headers, Body::from_stream(chunks.map(Ok::<_, Infallible>))).into_response();
    if is_compressed {
        response.headers_mut().insert(header::CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    }
    Ok(response)
}

/// Returns the key and the value of a row. Without values, each row is a reading without fields.
fn split_record(record: Record, keys_only: bool) -> (String, Bytes) {
    let value = if keys_only { Bytes::from_static(br#"{"$v":1}"#) } else { record.value };
    (record.key.to_string(), value)
}

/// The summary's members close the object, so a stream that was cut off is not valid JSON.
fn encode_json(
    events: BoxStream<'static, ScanEvent>,
    keys_only: bool,
) -> BoxStream<'static, Bytes> {
    let mut has_rows = false;
    let chunks = events.map(move |event| match event {
        ScanEvent::Records(records) => {
            let rows: Vec<_> =
                records.into_iter().map(|row| split_record(row, keys_only)).collect();
            let mut chunk = Vec::new();
            for line in encode_json_lines(&rows).split(|byte| *byte == b'\n').take(rows.len()) {
                let separator = if std::mem::replace(&mut has_rows, true) { ",\n" } else { "\n" };
                chunk.extend_from_slice(separator.as_bytes());
                chunk.extend_from_slice(line);
            }
            chunk.into()
        }
        ScanEvent::Summary(summary) => {
            let summary = convert_summary(summary);
            let object = serde_json::json!({
                "complete": summary.complete,
                "count": summary.count,
                "missing": summary.missing,
                "closed_losses": summary.closed_losses,
                "expired_before": summary.expired_before,
            });
            let object = object.to_string();
            format!("\n],{}\n", &object[1..]).into()
        }
    });
    stream::iter([Bytes::from_static(b"{\"readings\":[")]).chain(chunks).boxed()
}

/// CSV has no room for a summary, so an incomplete answer is an error.
async fn encode_csv(
    mut events: BoxStream<'static, ScanEvent>,
    keys_only: bool,
) -> Result<Bytes, ApiError> {
    let mut rows = Vec::new();
    let mut byte_count = 0;
    while let Some(event) = events.next().await {
        match event {
            ScanEvent::Records(records) => {
                byte_count +=
                    records.iter().map(|row| row.key.len() + row.value.len()).sum::<usize>();
                rows.extend(records.into_iter().map(|row| split_record(row, keys_only)));
            }
            ScanEvent::Summary(summary) => {
                if let Some(gap) = summary.missing.first() {
                    return Err(ErrorCode::Unavailable.with_message(format!(
                        "cannot read {:?}: {}; format=json returns the other rows",
                        gap.interval, gap.reason
                    )));
                }
            }
        }
        if byte_count > MAX_CSV_BYTES {
            return Err(ErrorCode::InvalidParameter.with_message(format!(
                "a table in CSV has at most {MAX_CSV_BYTES} bytes of readings: select fewer, or \
                 use format=json or `dorado readings --output FILE.csv`"
            )));
        }
    }
    let export_rows = move || {
        let mut text = Vec::new();
        let mut exporter = create_exporter(ExportFormat::Csv, &mut text);
        rows.into_iter().try_for_each(|(key, value)| exporter.add_record(key, value))?;
        exporter.finish().map(|_| text.into())
    };
    let result = tokio::task::spawn_blocking(export_rows).await.expect("an export does not panic");
    result.map_err(|error| ErrorCode::InvalidParameter.with_message(format!("{error:#}")))
}

fn compress_chunks(chunks: BoxStream<'static, Bytes>) -> BoxStream<'static, Bytes> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    let compress_chunk = move |chunk: Option<Bytes>| {
        let result = match chunk {
            Some(chunk) => encoder.write_all(&chunk),
            None => encoder.try_finish(),
        };
        result.expect("writing to a Vec succeeds");
        Bytes::from(std::mem::take(encoder.get_mut()))
    };
    let compressed = chunks.map(Some).chain(stream::iter([None])).map(compress_chunk);
    compressed.filter(|chunk| std::future::ready(!chunk.is_empty())).boxed()
}
