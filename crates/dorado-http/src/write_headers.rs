//! The headers that change the meaning of a write. Each is obeyed or refused, and never ignored.

use axum::http::{HeaderMap, header};

use crate::error::{ApiError, ErrorCode};

/// Ignoring one of these would replace a value that the client has protected, or store a part of a
/// value or its compressed form.
const REFUSED_HEADER_NAMES: [&str; 7] = [
    "If",
    "If-Match",
    "If-None-Match",
    "If-Unmodified-Since",
    "Range",
    "Content-Range",
    "Content-Encoding",
];

/// Fails if `headers` has one that would change the meaning of a write.
pub fn check_write_headers(headers: &HeaderMap) -> Result<(), ApiError> {
    for name in REFUSED_HEADER_NAMES {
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
