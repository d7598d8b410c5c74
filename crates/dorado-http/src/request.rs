//! What every route receives: an authorized request whose query has been checked.

use std::time::Duration;

use axum::{
    http::{HeaderName, request::Parts},
    response::Response,
};
use dorado_client::codec::StreamFormat;
use dorado_core::Key;
use serde::de::DeserializeOwned;

use crate::{
    body::{BodyLimit, RequestBody},
    error::{ApiError, ErrorCode},
    uri::{Query, parse_path_key},
};

const JSON_LIMIT: BodyLimit =
    BodyLimit { name: "body", max_bytes: 64 << 10, error_code: ErrorCode::BodyTooLarge };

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

pub fn parse_json<T: DeserializeOwned>(body: &[u8], name: &str) -> Result<T, ApiError> {
    serde_json::from_slice(body).map_err(|error| {
        ErrorCode::InvalidBody.with_message(format!("body is not {name}: {error}"))
    })
}

impl ApiRequest {
    /// Returns the key in the path.
    pub fn parse_key(&self) -> Result<Key, ApiError> {
        parse_path_key(self.head.uri.path())
    }

    /// Reads a JSON body. `name` is what it should be, for the error message.
    pub async fn read_json<T: DeserializeOwned>(&mut self, name: &str) -> Result<T, ApiError> {
        parse_json(&self.body.read_to_end(JSON_LIMIT, self.timeout).await?, name)
    }

    /// Does the same, and returns `None` for an empty body.
    pub async fn read_optional_json<T: DeserializeOwned>(
        &mut self,
        name: &str,
    ) -> Result<Option<T>, ApiError> {
        let body = self.body.read_to_end(JSON_LIMIT, self.timeout).await?;
        if body.is_empty() { Ok(None) } else { parse_json(&body, name) }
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
