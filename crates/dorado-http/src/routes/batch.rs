//! Many writes in one request.
//!
//! The whole body is parsed and checked before the first write starts, so a 4xx response means that
//! nothing was written.

use std::{borrow::Cow, sync::Arc};

use axum::{Extension, Json, http::header, response::IntoResponse};
use bytes::{Bytes, BytesMut};
use dorado_client::{
    BaseRequest, BaseResponse, BatchResponse, BatchResult, KeyBase, MAX_BATCH_BYTES,
    MAX_BATCH_WRITE_COUNT,
    codec::{Frame, StreamFormat, split_frame},
};
use dorado_core::{Key, MAX_VALUE_BYTES};
use dorado_node::{Condition, MemoryCharge, Node, RequestError, Write, WriteBase, WriteRequest};
use serde::{
    Deserialize, Deserializer,
    de::{Error, IgnoredAny},
};
use serde_json::value::RawValue;

use crate::{
    body::BodyLimit,
    conversion::run_conversion,
    error::{ApiError, ErrorCode},
    openapi::{BatchLine, BinaryBody},
    preconditions::parse_condition_fields,
    request::{ApiRequest, ApiResult},
    request_memory::create_overload_error,
    routes::registry::write_indexed_batch,
};

pub(super) const BATCH_LIMIT: BodyLimit =
    BodyLimit { name: "batch", max_bytes: MAX_BATCH_BYTES, error_code: ErrorCode::BodyTooLarge };
/// What one write counts for besides its body: its state, its rows in messages, and its result.
const WRITE_OVERHEAD_BYTES: usize = 1536;
const KEY_COPY_COUNT: usize = 16;
/// The length of `u64::MAX` as text.
const MAX_SCALAR_BYTES: usize = 20;

/// A line, or the header of a frame. The records of a scan are valid writes.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `key`, and `value` or `delete`")]
struct WriteFields<'a> {
    key: String,
    #[serde(borrow)]
    value: Option<Base64Text<'a>>,
    #[serde(default, deserialize_with = "deserialize_scalar")]
    delete: bool,
    #[serde(default, deserialize_with = "deserialize_scalar")]
    size: Option<u64>,
    if_match: Option<String>,
    if_none_match: Option<String>,
    base: Option<String>,
    #[serde(rename = "version")]
    _version: Option<IgnoredAny>,
}

/// Serde borrows a `Cow` only if it is the direct type of a field, not inside an `Option`.
#[derive(Deserialize)]
struct Base64Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// Refuses a long value before serde does, whose error would quote it at up to 7 times its length.
fn deserialize_scalar<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let json = <&RawValue>::deserialize(deserializer)?.get();
    let value = (json.len() <= MAX_SCALAR_BYTES).then(|| serde_json::from_str(json).ok());
    let message = "expected a boolean for `delete`, and an unsigned integer for `size`";
    value.flatten().ok_or_else(|| D::Error::custom(message))
}

/// Charges the memory that the peer needs for each of `keys`. It does not wait for room, because
/// the parsed request may already take several times the length of its body.
fn charge_keys<'a>(
    request: &ApiRequest,
    keys: impl Iterator<Item = &'a Key>,
) -> Result<Extension<Arc<MemoryCharge>>, ApiError> {
    let account = request.body.get_account();
    let byte_count = keys.map(|key| WRITE_OVERHEAD_BYTES + KEY_COPY_COUNT * key.len()).sum();
    let charge = account.try_charge_bytes(byte_count);
    Ok(Extension(Arc::new(charge.ok_or_else(|| create_overload_error(account))?)))
}

/// Apply up to 10,000 writes, not atomically
#[utoipa::path(
    post, path = "/v1/batch", operation_id = "write_batch",
    params((
        "backup" = Option<bool>, Query,
        description = "True if the values are from a backup, so that newer archived writes replace them",
    )),
    request_body(
        description = "One write per line or frame, 32 MiB at most. `application/octet-stream` means lines.",
        content(
            (BatchLine = "application/x-ndjson"),
            (inline(BinaryBody) = "application/octet-stream"),
            ("application/x-dorado-frames"),
        ),
    ),
    responses((status = 200, description = "One result per write", body = BatchResponse)),
)]
pub async fn handle_batch(node: Node, mut request: ApiRequest) -> ApiResult {
    let format = request.get_stream_format(header::CONTENT_TYPE);
    let body = request.body.read_to_end(BATCH_LIMIT, request.timeout).await?;
    let writes = parse_batch(body, format)?;
    let node = if request.query.parse_flag("backup")? { node.with_backup_origin() } else { node };
    let scope = node.get_scope()?;
    writes.iter().try_for_each(|request| scope.check_write(&request.write.key))?;
    let charge = charge_keys(&request, writes.iter().map(|request| &request.write.key))?;
    let keys: Vec<_> =
        writes.iter().map(|request| (request.write.key.to_string(), request.condition)).collect();
    let timeout = request.timeout;
    let write_batch = |writes: Vec<WriteRequest>| node.write_batch(writes, timeout);
    let outcomes = write_indexed_batch(writes, write_batch).await?;
    let results = keys.into_iter().zip(outcomes).map(|((key, condition), outcome)| match outcome {
        Ok(receipt) => BatchResult::Acknowledged {
            key,
            version: receipt.version.to_string(),
            durable_fragments: receipt.durable_fragment_count,
        },
        Err(error) => {
            let mut error = ApiError::from(error);
            if let (ErrorCode::PreconditionFailed, Condition::HasBase(_)) = (error.code, condition)
            {
                error.code = ErrorCode::Conflict;
            }
            BatchResult::Failed { key, error: error.into() }
        }
    });
    Ok((charge, Json(BatchResponse { results: results.collect() })).into_response())
}

/// Read the bases of up to 10,000 keys, for writes that may be sent again
#[utoipa::path(
    post, path = "/v1/bases", operation_id = "read_bases",
    request_body = BaseRequest,
    responses((status = 200, description = "One result per key", body = BaseResponse)),
)]
pub async fn handle_bases(node: Node, mut request: ApiRequest) -> ApiResult {
    let body = request.body.read_to_end(BATCH_LIMIT, request.timeout).await?;
    let body = request.body.attach_charge(body.freeze());
    let keys = run_conversion(body.len(), move || parse_keys(&body)).await?;
    let charge = charge_keys(&request, keys.iter())?;
    let bases = node.read_bases(&keys, request.timeout).await?;
    let results = bases.into_iter().map(|WriteBase { version, entry, .. }| KeyBase {
        base: version.to_string(),
        has_value: entry.is_some_and(|entry| !entry.is_tombstone),
        has_tombstone: entry.is_some_and(|entry| entry.is_tombstone),
    });
    Ok((charge, Json(BaseResponse { results: results.collect() })).into_response())
}

/// Counts the keys before it allocates them, and gives serde no string to quote in an error.
fn parse_keys(body: &[u8]) -> Result<Vec<Key>, ApiError> {
    #[derive(Deserialize)]
    struct RawRequest<'a> {
        #[serde(borrow)]
        keys: &'a RawValue,
    }

    const EXPECTATION: &str = "expected an object with `keys`, an array of strings";
    let convert_error = |error: serde_json::Error| {
        let position = format!("line {}, column {}", error.line(), error.column());
        ErrorCode::InvalidBody.with_message(format!("{position}: {EXPECTATION}"))
    };
    let require_prefix = |json: &[u8], prefix| match json.trim_ascii_start().starts_with(prefix) {
        true => Ok(()),
        false => Err(ErrorCode::InvalidBody.with_message(EXPECTATION)),
    };
    require_prefix(body, b"{")?;
    let RawRequest { keys } = serde_json::from_slice(body).map_err(convert_error)?;
    require_prefix(keys.get().as_bytes(), b"[")?;
    let items: Vec<IgnoredAny> = serde_json::from_str(keys.get()).map_err(convert_error)?;
    if items.len() > MAX_BATCH_WRITE_COUNT {
        let message = format!("`keys` has more than the limit of {MAX_BATCH_WRITE_COUNT} keys");
        return Err(ErrorCode::BodyTooLarge.with_message(message));
    }
    let BaseRequest { keys } = serde_json::from_slice(body).map_err(convert_error)?;
    let keys: Vec<Key> = keys.into_iter().map(Key::from).collect();
    keys.iter().try_for_each(Key::validate)?;
    Ok(keys)
}

fn parse_batch(mut body: BytesMut, format: StreamFormat) -> Result<Vec<WriteRequest>, ApiError> {
    match format {
        StreamFormat::JsonLines => {
            let lines = (1..).zip(body[..].split(|byte| *byte == b'\n'));
            let lines = lines.filter(|(_, line)| !line.trim_ascii().is_empty());
            collect_writes("line", lines.map(|(number, line)| (number, parse_line(line))))
        }
        StreamFormat::Frames => {
            let writes = std::iter::from_fn(|| (!body.is_empty()).then(|| parse_frame(&mut body)));
            collect_writes("frame", (1..).zip(writes))
        }
    }
}

/// Stops at the first invalid write, and names it by `item_name` and its number.
fn collect_writes(
    item_name: &str,
    numbered_writes: impl Iterator<Item = (usize, Result<WriteRequest, ApiError>)>,
) -> Result<Vec<WriteRequest>, ApiError> {
    let mut writes = Vec::new();
    for (number, write) in numbered_writes {
        if writes.len() == MAX_BATCH_WRITE_COUNT {
            let message =
                format!("batch has more than the limit of {MAX_BATCH_WRITE_COUNT} writes");
            return Err(ErrorCode::BodyTooLarge.with_message(message));
        }
        writes
            .push(write.map_err(|error| error.with_context(format_args!("{item_name} {number}")))?);
    }
    Ok(writes)
}

fn parse_line(line: &[u8]) -> Result<WriteRequest, ApiError> {
    let fields = parse_fields(line)?;
    let value = (fields.value.as_ref())
        .map(|Base64Text(text)| base64_simd::STANDARD.decode_to_vec(text.as_bytes()))
        .transpose()
        .map_err(|_| {
            ErrorCode::InvalidBody.with_message("`value` is not padded standard base64")
        })?;
    create_write(fields, value.map(Bytes::from))
}

fn parse_frame(body: &mut BytesMut) -> Result<WriteRequest, ApiError> {
    let Some(Frame { header, value }) = split_frame(body) else {
        let message = format!("truncated, the body ends {} bytes into it", body.len());
        return Err(ErrorCode::InvalidBody.with_message(message));
    };
    let fields = parse_fields(&header)?;
    if fields.value.is_some() {
        let message = "header has a `value` field, expected the value after the header";
        return Err(ErrorCode::InvalidBody.with_message(message));
    }
    let has_value = !(fields.delete && value.is_empty());
    create_write(fields, has_value.then_some(value))
}

fn parse_fields(json: &[u8]) -> Result<WriteFields<'_>, ApiError> {
    // Serde's error would quote the whole string.
    if json.trim_ascii_start().starts_with(b"\"") {
        return Err(ErrorCode::InvalidBody.with_message("invalid type: string, expected an object"));
    }
    serde_json::from_slice(json).map_err(|error| {
        // The parser sees one line at a time, so its line number would contradict the caller's.
        ErrorCode::InvalidBody.with_message(error.to_string().replace(" at line 1 ", " at "))
    })
}

fn create_write(fields: WriteFields<'_>, value: Option<Bytes>) -> Result<WriteRequest, ApiError> {
    let key = Key::from(fields.key);
    key.validate()?;
    let condition = parse_condition_fields(
        fields.if_match.as_deref(),
        fields.if_none_match.as_deref(),
        fields.base.as_deref(),
    )?;
    let message = match (value.as_ref().map(Bytes::len), fields.delete, fields.size) {
        (None, false, _) => "expected `value` or `\"delete\": true`".to_owned(),
        (Some(_), true, _) => "a delete cannot have a value".to_owned(),
        (Some(length), ..) if length > MAX_VALUE_BYTES => {
            return Err(RequestError::ValueTooLarge(length).into());
        }
        // The frames of a scan of keys only would otherwise overwrite every value with nothing.
        (Some(length), _, Some(size)) if size != length as u64 => {
            format!("`size` is {size}, but the value has {length} bytes")
        }
        _ => return Ok(WriteRequest { write: Write { key, value }, condition }),
    };
    Err(ErrorCode::InvalidBody.with_message(message))
}

#[cfg(test)]
mod tests {
    use dorado_client::BatchWrite;
    use proptest::{collection::vec, option, prelude::*, test_runner::RngSeed};

    use super::*;

    fn generate_writes() -> impl Strategy<Value = Vec<BatchWrite>> {
        let write = ("(?s).{1,20}", option::of(vec(any::<u8>(), 0..100)))
            .prop_map(|(key, value)| BatchWrite { key, value: value.map(Bytes::from) });
        vec(write, 1..8)
    }

    fn encode_writes(writes: &[BatchWrite], format: StreamFormat) -> BytesMut {
        let mut body = Vec::new();
        writes.iter().for_each(|write| format.append_write(&mut body, write));
        body[..].into()
    }

    fn decode_writes(body: BytesMut, format: StreamFormat) -> Result<Vec<BatchWrite>, ApiError> {
        let writes = parse_batch(body, format)?.into_iter();
        Ok(writes
            .map(|WriteRequest { write, .. }| BatchWrite {
                key: write.key.to_string(),
                value: write.value,
            })
            .collect())
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn writes_round_trip_in_both_formats(writes in generate_writes()) {
            for format in [StreamFormat::JsonLines, StreamFormat::Frames] {
                prop_assert_eq!(decode_writes(encode_writes(&writes, format), format), Ok(writes.clone()));
            }
        }

        #[test]
        fn truncation_never_alters_a_write(writes in generate_writes(), cut in any::<prop::sample::Index>()) {
            for format in [StreamFormat::JsonLines, StreamFormat::Frames] {
                let mut body = encode_writes(&writes, format);
                body.truncate(cut.index(body.len()));
                match decode_writes(body, format) {
                    Ok(decoded) => prop_assert!(writes.starts_with(&decoded)),
                    Err(error) => prop_assert_eq!(error.code, ErrorCode::InvalidBody),
                }
            }
        }
    }
}
