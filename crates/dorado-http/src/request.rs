//! What every route receives: an authorized request whose query has been checked.

use std::time::Duration;

use axum::{
    http::{HeaderName, request::Parts},
    response::Response,
};
use dorado_client::codec::StreamFormat;
use dorado_core::Key;

use crate::{
    body::RequestBody,
    error::ApiError,
    uri::{Query, parse_path_key},
};

/// The result of a route.
pub type ApiResult = Result<Response, ApiError>;

/// One request of a client.
pub struct ApiRequest {
    pub head: Parts,
    pub query: Query,
    /// How long the request may make no progress.
    pub timeout: Duration,
    pub body: RequestBody,
}

impl ApiRequest {
    /// Returns the key in the path.
    pub fn parse_key(&self) -> Result<Key, ApiError> {
        parse_path_key(self.head.uri.path())
    }

    /// Returns the format that an `Accept` or `Content-Type` header selects. Any other media type
    /// means JSON lines, because tools such as curl send one of their own by default.
    pub fn get_stream_format(&self, header_name: HeaderName) -> StreamFormat {
        let names_frames = (self.head.headers.get_all(header_name).iter())
            .filter_map(|value| value.to_str().ok())
            .flat_map(|value| value.split([',', ';']))
            .any(|item| item.trim().eq_ignore_ascii_case(StreamFormat::Frames.get_media_type()));
        if names_frames { StreamFormat::Frames } else { StreamFormat::JsonLines }
    }
}
