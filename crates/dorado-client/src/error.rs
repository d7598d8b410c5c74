//! The ways in which a request fails, told apart by what they imply for a write.

use std::{error::Error, iter, net::SocketAddr};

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
            ClientError::Api { status, code, .. } => {
                *status >= 500 && code != crate::BACKLOGGED_CODE
            }
            ClientError::UnknownOutcome { .. } => true,
            ClientError::NotConnected { .. } | ClientError::InvalidRequest(_) => false,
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
