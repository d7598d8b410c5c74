//! Request bodies: bounded in length, timed by progress, and discarded so that errors arrive.
//!
//! Closing a socket that has unread data resets the connection, and the reset can destroy the
//! response before a client that is still sending reads it. So a body that is dropped unread is
//! read and discarded in the background, for a bounded time, while the response is sent.

use std::time::Duration;

use axum::{
    body::{Body, HttpBody},
    http::{HeaderMap, header},
};
use bytes::{Bytes, BytesMut};
use dorado_node::{MemoryPermit, RequestError};
use http_body_util::BodyExt;
use tokio::time::timeout;

use crate::error::{ApiError, ErrorCode};

/// Maximum duration of discarding one body.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);

/// The first allocation for a longer body.
const MIN_CAPACITY_BYTES: usize = 16 << 10;

/// The maximum length of one kind of body.
#[derive(Clone, Copy, Debug)]
pub struct BodyLimit {
    /// What the body is, in error messages.
    pub name: &'static str,
    pub max_bytes: usize,
    pub error_code: ErrorCode,
}

/// The body of a request. Its buffer counts in the peer's memory budget until this is dropped.
pub struct RequestBody {
    body: Body,
    /// False if the client has finished, has failed, or still waits for `100 Continue`.
    is_client_sending: bool,
    memory: MemoryPermit,
    reserved_bytes: usize,
}

impl RequestBody {
    pub fn new(body: Body, headers: &HeaderMap, memory: MemoryPermit) -> RequestBody {
        let is_client_sending = !body.is_end_stream() && !headers.contains_key(header::EXPECT);
        RequestBody { body, is_client_sending, memory, reserved_bytes: 0 }
    }

    /// Reserves `byte_count` more, for the buffer or for what is parsed from it.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), ApiError> {
        self.memory.reserve_bytes(self.reserved_bytes + byte_count).map_err(RequestError::from)?;
        self.reserved_bytes += byte_count;
        Ok(())
    }

    /// Reads the whole body. Fails if no byte arrives for `idle_timeout`, and as soon as the
    /// declared or the received length is over `limit`.
    pub async fn read_to_end(
        &mut self,
        limit: BodyLimit,
        idle_timeout: Duration,
    ) -> Result<BytesMut, ApiError> {
        let BodyLimit { name, max_bytes, error_code } = limit;
        let declared_bytes = self.body.size_hint().lower();
        if declared_bytes > max_bytes as u64 {
            let message = format!("{name} has {declared_bytes} bytes, the limit is {max_bytes}");
            return Err(error_code.with_message(message));
        }
        // Memory is reserved as the bytes arrive, so a client cannot hold it by declaring a length.
        self.memory.check_growth(declared_bytes as usize).map_err(RequestError::from)?;
        let max_capacity = self.body.size_hint().exact().map_or(max_bytes, |bytes| bytes as usize);
        self.is_client_sending = false;
        let mut buffer = Vec::new();
        loop {
            let chunk = match timeout(idle_timeout, self.body.frame()).await {
                Ok(None) => return Ok(Bytes::from(buffer).into()),
                // Trailers carry no data.
                Ok(Some(Ok(frame))) => frame.into_data().unwrap_or_default(),
                Ok(Some(Err(error))) => {
                    let message = format!("{name} is unreadable after {} bytes", buffer.len());
                    return Err(ErrorCode::InvalidBody.with_message(format!("{message}: {error}")));
                }
                Err(_) => {
                    return Err(ErrorCode::BodyTimeout.with_message(format!(
                        "{name} stalled after {} bytes for timeout_ms={}",
                        buffer.len(),
                        idle_timeout.as_millis(),
                    )));
                }
            };
            if buffer.len() + chunk.len() > max_bytes {
                self.is_client_sending = true;
                let message = format!("{name} has more than the limit of {max_bytes} bytes");
                return Err(error_code.with_message(message));
            }
            let length = buffer.len() + chunk.len();
            if length > buffer.capacity() {
                let capacity = (2 * length).max(MIN_CAPACITY_BYTES).min(max_capacity).max(length);
                (self.reserve_bytes(capacity - buffer.capacity()))
                    .inspect_err(|_| self.is_client_sending = true)?;
                buffer.reserve_exact(capacity - buffer.len());
            }
            buffer.extend_from_slice(&chunk);
        }
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        if self.is_client_sending {
            let mut body = std::mem::take(&mut self.body);
            tokio::spawn(timeout(DISCARD_TIMEOUT, async move {
                while let Some(Ok(_)) = body.frame().await {}
            }));
        }
    }
}
