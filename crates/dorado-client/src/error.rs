//! The ways in which a request fails, told apart by what they imply for a write.

use std::{error::Error, iter, net::SocketAddr};

use crate::{
    BACKLOGGED_CODE, CONFLICT_CODE, ErrorClass, ErrorDetail, PRECONDITION_FAILED_CODE,
    UNAVAILABLE_CODE,
};

impl ErrorClass {
    /// Returns the class of a `code` of the HTTP API, or `None` if it is a proxy's or a later release's.
    pub fn from_code(code: &str) -> Option<ErrorClass> {
        Some(match code {
            "overloaded" => ErrorClass::RetrySamePeer,
            UNAVAILABLE_CODE | "not_initialized" | "body_timeout" => ErrorClass::RetryOtherPeer,
            CONFLICT_CODE
            | PRECONDITION_FAILED_CODE
            | "rejected"
            | "forbidden"
            | "invalid_key"
            | "key_not_found"
            | "value_too_large" => ErrorClass::SkipRow,
            // The client has already repeated a backlogged write.
            BACKLOGGED_CODE | "rate_limited" | "unauthorized" | "forbidden_origin"
            | "invalid_parameter" | "invalid_header" | "invalid_body" | "body_too_large"
            | "unknown_route" | "method_not_allowed" => ErrorClass::Stop,
            _ => return None,
        })
    }
}

impl ErrorDetail {
    /// Returns the class of this failure of one write of a batch.
    pub fn get_class(&self) -> ErrorClass {
        ErrorClass::from_code(&self.code).unwrap_or(ErrorClass::Stop)
    }
}

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The peer answered with an error. After a 5xx status, a write may or may not take effect.
    #[error("{message} (HTTP {status}, {code})")]
    Api {
        /// The HTTP status.
        status: u16,
        /// A stable name for the error, such as `unavailable`.
        code: String,
        /// The cause.
        message: String,
    },
    /// No connection was made, so the request had no effect.
    #[error("cannot connect to {address}: {cause}")]
    NotConnected {
        /// The API address.
        address: SocketAddr,
        /// The cause.
        cause: String,
    },
    /// The request may have arrived, but its response is absent, truncated or malformed.
    #[error("no complete response from {address}: {cause}")]
    UnknownOutcome {
        /// The API address.
        address: SocketAddr,
        /// The cause.
        cause: String,
    },
    /// The request cannot be expressed in HTTP, and was not sent.
    #[error("invalid request: {0}")]
    InvalidRequest(String),
}

impl ClientError {
    /// Returns true if a write that failed with this error may still take effect.
    pub fn may_take_effect(&self) -> bool {
        match self {
            ClientError::Api { status, code, .. } => *status >= 500 && code != BACKLOGGED_CODE,
            ClientError::UnknownOutcome { .. } => true,
            ClientError::NotConnected { .. } | ClientError::InvalidRequest(_) => false,
        }
    }

    /// Returns the class of this failure of a whole request, which no single row explains.
    pub fn get_class(&self) -> ErrorClass {
        match self {
            ClientError::Api { status, code, .. } => match ErrorClass::from_code(code) {
                None if *status >= 500 => ErrorClass::RetryOtherPeer,
                None | Some(ErrorClass::SkipRow) => ErrorClass::Stop,
                Some(class) => class,
            },
            ClientError::NotConnected { .. } | ClientError::UnknownOutcome { .. } => {
                ErrorClass::RetryOtherPeer
            }
            ClientError::InvalidRequest(_) => ErrorClass::Stop,
        }
    }

    /// Returns the HTTP status, if the peer answered with an error.
    pub fn get_status(&self) -> Option<u16> {
        match self {
            ClientError::Api { status, .. } => Some(*status),
            _ => None,
        }
    }
}

/// Returns the message of the innermost cause. The outer ones only name layers of the HTTP client.
pub(crate) fn format_root_cause(error: &(dyn Error + 'static)) -> String {
    iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error).to_string()
}
