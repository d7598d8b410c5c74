//! The headers that change the meaning of a write. Each is obeyed or refused, and never ignored.

use axum::http::{HeaderMap, header, request::Parts};

use crate::{
    error::{ApiError, ErrorCode},
    route_class::Conditions,
};

/// Ignoring one of these would replace a value that the client has protected, or store a part of a
/// value or its compressed form.
const REFUSED_HEADER_NAMES: [&str; 5] =
    ["If", "If-Unmodified-Since", "Range", "Content-Range", "Content-Encoding"];

/// Fails if `head` is that of a write, and has a header that a route with `conditions` cannot obey.
pub fn check_write_headers(head: &Parts, conditions: Conditions) -> Result<(), ApiError> {
    match conditions {
        _ if head.method.is_safe() => return Ok(()),
        Conditions::Irrelevant => return Ok(()),
        Conditions::Refused => refuse_headers(&head.headers, &["If-Match", "If-None-Match"])?,
        Conditions::Obeyed => {}
    }
    refuse_headers(&head.headers, &REFUSED_HEADER_NAMES)?;
    // The server removes one `chunked`, and leaves any other coding in the body.
    match Vec::from_iter(head.headers.get_all(header::TRANSFER_ENCODING))[..] {
        [] => Ok(()),
        [coding] if coding.as_bytes().eq_ignore_ascii_case(b"chunked") => Ok(()),
        _ => Err(ErrorCode::InvalidHeader.with_message("Transfer-Encoding must be chunked")),
    }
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
