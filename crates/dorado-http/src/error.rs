//! Error responses. Every failure becomes a status and a JSON body through [`ApiError`].

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use dorado_client::{
    BACKLOGGED_CODE, CONFLICT_CODE, ErrorBody, ErrorDetail, KEY_NOT_FOUND_CODE,
    PRECONDITION_FAILED_CODE, UNAVAILABLE_CODE,
};
use dorado_core::{Version, key::KeyError};
use dorado_net::AccessError;
use dorado_node::RequestError;

use crate::preconditions::create_etag_header;

/// Enough for a key and a sentence.
const MAX_MESSAGE_BYTES: usize = 2048;

/// The kinds of failure that a program can tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCode {
    InvalidKey,
    InvalidParameter,
    InvalidHeader,
    InvalidBody,
    Unauthorized,
    Forbidden,
    ForbiddenOrigin,
    KeyNotFound,
    UnknownRoute,
    MethodNotAllowed,
    BodyTimeout,
    Rejected,
    Conflict,
    PreconditionFailed,
    ValueTooLarge,
    BodyTooLarge,
    NotInitialized,
    Unavailable,
    /// The server lacks a connection or memory, and may not have read the body.
    Overloaded,
    /// A work queue or the holders have refused the request.
    WorkRefused,
    Backlogged,
    RateLimited,
}

impl ErrorCode {
    /// Returns an error with this code. A long `message` quotes the request, and loses its middle.
    pub fn with_message(self, message: impl Into<String>) -> ApiError {
        let mut message: String = message.into();
        if message.len() > MAX_MESSAGE_BYTES {
            let head = &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES / 2)];
            let tail =
                &message[message.ceil_char_boundary(message.len() - MAX_MESSAGE_BYTES / 3)..];
            message = format!("{head}...{tail}");
        }
        ApiError { code: self, message, current_version: None, retry_after_s: None }
    }

    fn get_status_and_name(self) -> (StatusCode, &'static str) {
        match self {
            ErrorCode::InvalidKey => (StatusCode::BAD_REQUEST, "invalid_key"),
            ErrorCode::InvalidParameter => (StatusCode::BAD_REQUEST, "invalid_parameter"),
            ErrorCode::InvalidHeader => (StatusCode::BAD_REQUEST, "invalid_header"),
            ErrorCode::InvalidBody => (StatusCode::BAD_REQUEST, "invalid_body"),
            ErrorCode::Unauthorized => (StatusCode::UNAUTHORIZED, "unauthorized"),
            ErrorCode::Forbidden => (StatusCode::FORBIDDEN, "forbidden"),
            ErrorCode::ForbiddenOrigin => (StatusCode::FORBIDDEN, "forbidden_origin"),
            ErrorCode::KeyNotFound => (StatusCode::NOT_FOUND, KEY_NOT_FOUND_CODE),
            ErrorCode::UnknownRoute => (StatusCode::NOT_FOUND, "unknown_route"),
            ErrorCode::MethodNotAllowed => (StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed"),
            ErrorCode::BodyTimeout => (StatusCode::REQUEST_TIMEOUT, "body_timeout"),
            ErrorCode::Rejected => (StatusCode::CONFLICT, "rejected"),
            ErrorCode::Conflict => (StatusCode::CONFLICT, CONFLICT_CODE),
            ErrorCode::PreconditionFailed => {
                (StatusCode::PRECONDITION_FAILED, PRECONDITION_FAILED_CODE)
            }
            ErrorCode::ValueTooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "value_too_large"),
            ErrorCode::BodyTooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "body_too_large"),
            ErrorCode::RateLimited => (StatusCode::TOO_MANY_REQUESTS, "rate_limited"),
            ErrorCode::NotInitialized => (StatusCode::SERVICE_UNAVAILABLE, "not_initialized"),
            ErrorCode::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, UNAVAILABLE_CODE),
            ErrorCode::Overloaded | ErrorCode::WorkRefused => {
                (StatusCode::SERVICE_UNAVAILABLE, "overloaded")
            }
            ErrorCode::Backlogged => (StatusCode::SERVICE_UNAVAILABLE, BACKLOGGED_CODE),
        }
    }
}

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    /// The version of the value that has made the condition of a write false.
    pub current_version: Option<Version>,
    /// The value of the `Retry-After` header.
    pub retry_after_s: Option<u64>,
}

impl ApiError {
    /// Prefixes the message with the part of the request that it is about.
    pub fn with_context(self, context: impl std::fmt::Display) -> ApiError {
        self.code.with_message(format!("{context}: {}", self.message))
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> ApiError {
        let code = match error {
            RequestError::InvalidKey(_) => ErrorCode::InvalidKey,
            RequestError::ValueTooLarge(_) => ErrorCode::ValueTooLarge,
            RequestError::Forbidden(_) => ErrorCode::Forbidden,
            RequestError::Rejected(_) => ErrorCode::Rejected,
            RequestError::ConditionFailed { current } => {
                let error = ErrorCode::PreconditionFailed.with_message(error.to_string());
                return ApiError { current_version: current, ..error };
            }
            RequestError::RateLimited { retry_after_s, .. } => {
                let error = ErrorCode::RateLimited.with_message(error.to_string());
                return ApiError { retry_after_s: Some(retry_after_s), ..error };
            }
            RequestError::NotInitialized { .. } => ErrorCode::NotInitialized,
            RequestError::Backlogged => ErrorCode::Backlogged,
            RequestError::Overloaded(_) => ErrorCode::WorkRefused,
            RequestError::Unavailable(_) => ErrorCode::Unavailable,
        };
        code.with_message(error.to_string())
    }
}

impl From<AccessError> for ApiError {
    fn from(error: AccessError) -> ApiError {
        RequestError::from(error).into()
    }
}

impl From<KeyError> for ApiError {
    fn from(error: KeyError) -> ApiError {
        RequestError::from(error).into()
    }
}

impl From<ApiError> for ErrorDetail {
    fn from(error: ApiError) -> ErrorDetail {
        ErrorDetail {
            code: error.code.get_status_and_name().1.into(),
            message: error.message,
            current_version: error.current_version.as_ref().map(Version::to_string),
            retry_after_s: error.retry_after_s,
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let (code, status) = (self.code, self.code.get_status_and_name().0);
        let etag_header = self.current_version.map(create_etag_header);
        let retry_header = self.retry_after_s.map(|seconds| [(header::RETRY_AFTER, seconds)]);
        let mut response =
            (status, etag_header, retry_header, Json(ErrorBody { error: self.into() }))
                .into_response();
        let (name, value) = match code {
            ErrorCode::Unauthorized => (header::WWW_AUTHENTICATE, "Bearer"),
            // The rest of the body may never be read, so the connection cannot be reused.
            ErrorCode::BodyTimeout
            | ErrorCode::ValueTooLarge
            | ErrorCode::BodyTooLarge
            | ErrorCode::Overloaded => (header::CONNECTION, "close"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}
