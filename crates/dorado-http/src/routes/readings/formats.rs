//! Encodes the answer to a question, and compresses it on request.

use std::{convert::Infallible, io::Write, sync::Arc};

use axum::{
    body::Body,
    http::{HeaderMap, HeaderName, HeaderValue, header},
    response::IntoResponse,
};
use bytes::Bytes;
use dorado_client::codec::StreamFormat;
use dorado_node::{MemoryAccount, MemoryCharge, Record, ScanEvent, attach_guard};
use dorado_readings::limits::RowLimits;
use dorado_tables::export::{ExportFormat, append_json_rows};
use flate2::{Compression, write::GzEncoder};
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};

use super::table::{collect_rows, encode_table};
use crate::{
    conversion::{JOB_BYTES, RecordSlice, SlicedEvent, convert_stream, slice_events},
    error::ApiError,
    request::{ApiRequest, ApiResult},
    routes::scan::{ColumnFormat, convert_summary, encode_events},
    uri::create_parameter_error,
};

/// The state of gzip, and one compressed chunk.
const COMPRESSOR_BYTES: usize = (512 << 10) + JOB_BYTES;

/// A format that has no room for a summary.
#[derive(Clone, Copy)]
pub struct TableFormat {
    /// The value of the parameter `format`.
    name: &'static str,
    media_type: &'static str,
    export_format: ExportFormat,
}

const TABLE_FORMATS: [TableFormat; 3] = [
    TableFormat { name: "csv", media_type: "text/csv", export_format: ExportFormat::Csv },
    TableFormat {
        name: "arrow",
        media_type: "application/vnd.apache.arrow.stream",
        export_format: ExportFormat::Arrow,
    },
    TableFormat {
        name: "parquet",
        media_type: "application/vnd.apache.parquet",
        export_format: ExportFormat::Parquet,
    },
];

#[derive(Clone, Copy)]
pub enum Format {
    Json,
    Table { table: TableFormat, allows_losses: bool },
    Frames,
    Columns(ColumnFormat),
}

impl Format {
    fn get_media_type(self) -> &'static str {
        match self {
            Format::Json => "application/json",
            Format::Table { table, .. } if table.export_format == ExportFormat::Csv => {
                "text/csv; charset=utf-8"
            }
            Format::Table { table, .. } => table.media_type,
            Format::Frames => StreamFormat::Frames.get_media_type(),
            Format::Columns(columns) => columns.get_media_type(),
        }
    }
}

pub fn select_format(request: &ApiRequest) -> Result<Format, ApiError> {
    let headers = &request.head.headers;
    let name = request.query.get_text("format");
    let allows_losses = request.query.parse_flag("allow_losses")?;
    let is_selected = |table: &TableFormat| match name {
        Some(name) => name == table.name,
        None => is_accepted(headers, header::ACCEPT, table.media_type),
    };
    if let Some(table) = TABLE_FORMATS.into_iter().find(is_selected) {
        return Ok(Format::Table { table, allows_losses });
    }
    Ok(match name {
        Some("json") => Format::Json,
        Some(other) => {
            let cause = format!("is {other:?}, expected json, csv, arrow or parquet");
            return Err(create_parameter_error("format", cause));
        }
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
    account: &Arc<MemoryAccount>,
    format: Format,
    keys_only: bool,
    limits: RowLimits,
    events: BoxStream<'static, ScanEvent>,
) -> ApiResult {
    let is_compressed = is_accepted(headers, header::ACCEPT_ENCODING, "gzip");
    let is_streamed = !matches!(format, Format::Table { .. });
    let compressor_charge = match is_compressed && is_streamed {
        true => Some(account.charge_bytes(COMPRESSOR_BYTES).await),
        false => None,
    };
    let stream_chunks = |chunks| {
        let chunks = match compressor_charge {
            Some(charge) => compress_chunks(chunks, charge),
            None => chunks,
        };
        Body::from_stream(chunks.map(Ok::<_, Infallible>))
    };
    let body = match format {
        Format::Json => stream_chunks(encode_json(events, keys_only, limits)),
        Format::Table { table, allows_losses } => {
            let rows = collect_rows(events, account, keys_only, allows_losses).await?;
            encode_table(rows, account, table.export_format, limits, is_compressed).await?.into()
        }
        Format::Frames => {
            stream_chunks(encode_events(events, StreamFormat::Frames, keys_only).boxed())
        }
        Format::Columns(columns) => {
            stream_chunks(columns.encode_events(events, keys_only, limits).boxed())
        }
    };
    let headers = [
        (header::CONTENT_TYPE, format.get_media_type()),
        (header::VARY, "accept, accept-encoding"),
    ];
    let mut response = (headers, body).into_response();
    if is_compressed {
        response.headers_mut().insert(header::CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    }
    Ok(response)
}

/// Returns the key and the value of a row. Without values, each row is a reading without fields.
pub fn split_record(record: Record, keys_only: bool) -> (String, Bytes) {
    let value = if keys_only { Bytes::from_static(br#"{"$v":1}"#) } else { record.value };
    (record.key.to_string(), value)
}

/// The summary's members close the object, so a stream that was cut off is not valid JSON.
fn encode_json(
    events: BoxStream<'static, ScanEvent>,
    keys_only: bool,
    limits: RowLimits,
) -> BoxStream<'static, Bytes> {
    let chunks = convert_stream(
        slice_events(events, JOB_BYTES),
        (keys_only, limits, false),
        SlicedEvent::get_byte_count,
        |(keys_only, limits, has_rows), event| match event {
            SlicedEvent::Records(RecordSlice { records, byte_count, guard }) => {
                let rows: Vec<_> =
                    records.into_iter().map(|row| split_record(row, *keys_only)).collect();
                let mut chunk = Vec::with_capacity(byte_count);
                append_json_rows(&mut chunk, b",\n", &rows, *limits);
                let comma_bytes = usize::from(!std::mem::replace(has_rows, true));
                attach_guard(Bytes::from(chunk).slice(comma_bytes..), guard)
            }
            SlicedEvent::Summary(summary) => {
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
        },
    );
    stream::iter([Bytes::from_static(b"{\"readings\":[")]).chain(chunks).boxed()
}

/// Each compressed chunk holds its input, and so that one's memory charge.
fn compress_chunks(
    chunks: BoxStream<'static, Bytes>,
    charge: MemoryCharge,
) -> BoxStream<'static, Bytes> {
    let pieces = chunks.flat_map(|chunk| {
        let offsets = (0..chunk.len()).step_by(JOB_BYTES);
        stream::iter(
            offsets
                .map(move |offset| Some(chunk.slice(offset..chunk.len().min(offset + JOB_BYTES)))),
        )
    });
    let state = (GzEncoder::new(Vec::new(), Compression::fast()), charge);
    let measure = |piece: &Option<Bytes>| piece.as_ref().map_or(0, Bytes::len);
    let compressed = convert_stream(
        pieces.chain(stream::iter([None])),
        state,
        measure,
        |(encoder, _), piece| {
            let result = match &piece {
                Some(piece) => encoder.write_all(piece),
                None => encoder.try_finish(),
            };
            result.expect("writing to a Vec succeeds");
            attach_guard(std::mem::take(encoder.get_mut()).into(), piece)
        },
    );
    compressed.filter(|chunk| std::future::ready(!chunk.is_empty())).boxed()
}
