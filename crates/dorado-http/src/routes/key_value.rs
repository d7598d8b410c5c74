//! The routes of a single key: put, get, delete and locate.

use axum::{
    Json,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use dorado_client::{ErrorBody, Holder, Location, VERSION_HEADER, WriteReceipt};
use dorado_core::{Key, MAX_VALUE_BYTES};
use dorado_node::{Node, Write, WriteRequest};
use utoipa::IntoParams;

use crate::{
    body::BodyLimit,
    error::ErrorCode,
    openapi::BinaryBody,
    preconditions::{check_read_conditions, create_etag_header, parse_condition_headers},
    request::{ApiRequest, ApiResult},
};

const VALUE_LIMIT: BodyLimit =
    BodyLimit { name: "value", max_bytes: MAX_VALUE_BYTES, error_code: ErrorCode::ValueTooLarge };

/// The conditions of a put or a delete.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "a description of headers that `parse_condition_headers` parses")]
struct ConditionHeaders {
    /// The `ETag` that the key's value must have, or `*` for any value
    #[param(rename = "If-Match", nullable = false)]
    if_match: Option<String>,
    /// `*` if the key must have no value
    #[param(rename = "If-None-Match", nullable = false)]
    if_none_match: Option<String>,
}

/// Write a value
#[utoipa::path(
    put, path = "/v1/kv/{key}", operation_id = "put_value",
    params(("key" = String, Path, description = "UTF-8 text of 1 to 1,024 bytes"), ConditionHeaders),
    request_body(description = "0 bytes to 16 MiB", content((inline(BinaryBody) = "application/octet-stream"))),
    responses(
        (status = 200, description = "The write is acknowledged", body = WriteReceipt,
            headers(("ETag" = String, description = "The version of the value, in quotes"))),
        (status = 412, description = "The condition is false, and nothing was written", body = ErrorBody),
    ),
)]
pub async fn handle_put(node: Node, mut request: ApiRequest) -> ApiResult {
    let condition = parse_condition_headers(&request.head.headers)?;
    let key = request.parse_key()?;
    let value = request.body.read_to_end(VALUE_LIMIT, request.timeout).await?;
    let write = Write { key, value: Some(value.freeze()) };
    let receipt = node.write(WriteRequest { write, condition }, request.timeout).await?;
    Ok((create_etag_header(receipt.version), encode_receipt(receipt)).into_response())
}

/// Delete a key, whether or not it has a value
#[utoipa::path(
    delete, path = "/v1/kv/{key}", operation_id = "delete_value",
    params(("key" = String, Path, description = "UTF-8 text of 1 to 1,024 bytes"), ConditionHeaders),
    responses(
        (status = 200, description = "The delete is acknowledged", body = WriteReceipt),
        (status = 412, description = "The condition is false, and nothing was written", body = ErrorBody),
    ),
)]
pub async fn handle_delete(node: Node, request: ApiRequest) -> ApiResult {
    let condition = parse_condition_headers(&request.head.headers)?;
    let write = Write { key: request.parse_key()?, value: None };
    Ok(encode_receipt(node.write(WriteRequest { write, condition }, request.timeout).await?))
}

pub fn encode_receipt(receipt: dorado_node::WriteReceipt) -> Response {
    let version = receipt.version.to_string();
    Json(WriteReceipt { version, durable_fragments: receipt.durable_fragment_count })
        .into_response()
}

/// Read a value
#[utoipa::path(
    get, path = "/v1/kv/{key}", operation_id = "get_value",
    params(
        ("key" = String, Path, description = "UTF-8 text of 1 to 1,024 bytes"),
        ("If-Match" = Option<String>, Header, nullable = false, description = "The `ETag`s of which the value must have one"),
        ("If-None-Match" = Option<String>, Header, nullable = false, description = "The `ETag`s of the values that the client has"),
    ),
    responses(
        (status = 200, description = "The value", content((inline(BinaryBody) = "application/octet-stream")),
            headers(
                ("Dorado-Version" = String, description = "The version of the value"),
                ("ETag" = String, description = "The version of the value, in quotes"),
            )),
        (status = 304, description = "The value has an `ETag` of `If-None-Match`"),
        (status = 404, description = "The key has no acknowledged value", body = ErrorBody),
        (status = 412, description = "The value has no `ETag` of `If-Match`", body = ErrorBody),
    ),
)]
pub async fn handle_get(node: Node, request: ApiRequest) -> ApiResult {
    let key = request.parse_key()?;
    let Some(record) = node.get(key.clone(), request.timeout).await? else {
        return Err(ErrorCode::KeyNotFound.with_message(format!("key {key:?} has no value")));
    };
    let version_header = [(VERSION_HEADER, record.version.to_string())];
    // Values are users' data, which a browser must not interpret as a page.
    let no_sniff_header = [(header::X_CONTENT_TYPE_OPTIONS, "nosniff")];
    let etag_header = create_etag_header(record.version);
    if !check_read_conditions(&request.head.headers, record.version)? {
        return Ok((StatusCode::NOT_MODIFIED, version_header, etag_header).into_response());
    }
    Ok((version_header, etag_header, no_sniff_header, record.value).into_response())
}

/// Find the range that owns a key, and its holders
#[utoipa::path(
    get, path = "/v1/locate/{key}", operation_id = "locate_key",
    params(("key" = String, Path, description = "UTF-8 text of 1 to 1,024 bytes")),
    responses((status = 200, description = "The current descriptor", body = Location)),
)]
pub async fn handle_locate(node: Node, request: ApiRequest) -> ApiResult {
    let dorado_node::Location { descriptor, has_fragment } =
        node.locate(request.parse_key()?, request.timeout).await?;
    let holders = descriptor.slots.iter().enumerate().map(|(fragment_index, slot)| Holder {
        peer_id: slot.contact.id.to_string(),
        address: slot.contact.address,
        fragment_index,
        has_fragment: has_fragment[fragment_index],
    });
    let location = Location {
        start: descriptor.interval.start.to_string(),
        end: descriptor.interval.end.as_ref().map(Key::to_string),
        hash_start: format!("{:016x}", descriptor.hashes.get_start()),
        hash_end: descriptor.hashes.get_end().map(|end| format!("{end:016x}")),
        epoch: descriptor.epoch,
        holders: holders.collect(),
    };
    Ok(Json(location).into_response())
}
