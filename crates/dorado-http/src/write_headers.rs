//! The headers that change the meaning of a write. Each is obeyed or refused, and never ignored.

use axum::http::{HeaderMap, header};
use dorado_node::Condition;

use crate::{
    error::{ApiError, ErrorCode},
    preconditions::parse_condition_headers,
};

/// Ignoring one of these would replace a value that the client has protected, or store a part of a
/// value or its compressed form.
const REFUSED_HEADER_NAMES: [&str; 5] =
    ["If", "If-Unmodified-Since", "Range", "Content-Range", "Content-Encoding"];

/// Returns the condition of a put or a delete. Fails if it cannot obey one of `headers`.
pub fn parse_write_headers(headers: &HeaderMap) -> Result<Condition, ApiError> {
    refuse_headers(headers, &REFUSED_HEADER_NAMES)?;
    parse_condition_headers(headers)
}

/// Fails if `headers` has one that would change the meaning of a batch, whose conditions are in its body.
pub fn check_batch_headers(headers: &HeaderMap) -> Result<(), ApiError> {
    refuse_headers(headers, &REFUSED_HEADER_NAMES)?;
    refuse_headers(headers, &["If-Match", "If-None-Match"])
}

fn refuse_headers(headers: &HeaderMap, names: &[&str]) -> Result<(), ApiError> {
    for &name in names {
        for value in headers.get_all(name) {
            let is_identity = value.as_bytes().eq_ignore_ascii_case(b"identity");
            if !(header::CONTENT_ENCODING == name && is_identity) {
                let message = format!("this request does not support the header {name}");
                return Err(ErrorCode::InvalidHeader.with_message(message));
            }
        }
    }
    Ok(())
}
