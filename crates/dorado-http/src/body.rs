//! Request bodies: bounded in length, timed by progress, and discarded so that errors arrive.
//!
//! Closing a socket that has unread data resets the connection, and the reset can destroy the
//! response before a client that is still sending reads it. So a body that is dropped unread is
//! read and discarded in the background, for a bounded time, while the response is sent.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    body::{Body, HttpBody},
    http::{HeaderMap, header},
};
use bytes::BytesMut;
use http_body_util::BodyExt;
use tokio::time::timeout;

use crate::error::{ApiError, ErrorCode};

/// Maximum duration of discarding one body.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);

/// The maximum length of one kind of body.
#[derive(Clone, Copy, Debug)]
pub struct BodyLimit {
    /// What the body is, in error messages.
    pub name: &'static str,
    pub max_bytes: usize,
    pub error_code: ErrorCode,
}

/// The memory that the bodies of all requests share.
pub struct BodyBudget {
    max_bytes: usize,
    free_bytes: AtomicUsize,
}

impl BodyBudget {
    pub fn new(max_bytes: usize) -> BodyBudget {
        BodyBudget { max_bytes, free_bytes: max_bytes.into() }
    }
}

/// The body of a request. The bytes that were read count toward the budget until it is dropped.
pub struct RequestBody {
    body: Body,
    /// False if the client has finished, has failed, or still waits for `100 Continue`.
    is_client_sending: bool,
    budget: Arc<BodyBudget>,
    reserved_bytes: usize,
}

impl RequestBody {
    pub fn new(body: Body, headers: &HeaderMap, budget: Arc<BodyBudget>) -> RequestBody {
        let is_client_sending = !body.is_end_stream() && !headers.contains_key(header::EXPECT);
        RequestBody { body, is_client_sending, budget, reserved_bytes: 0 }
    }

    /// Raises this body's share of the budget to `total_bytes`.
    fn reserve_bytes(&mut self, total_bytes: usize) -> Result<(), ApiError> {
        let added_bytes = total_bytes.saturating_sub(self.reserved_bytes);
        let BodyBudget { max_bytes, free_bytes } = &*self.budget;
        if free_bytes.try_update(Relaxed, Relaxed, |free| free.checked_sub(added_bytes)).is_err() {
            return Err(ErrorCode::Overloaded.with_message(format!(
                "a body of {total_bytes} bytes exceeds this peer's limit of {max_bytes} bytes for \
                 all request bodies; nothing was written, retry later"
            )));
        }
        self.reserved_bytes += added_bytes;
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
        self.reserve_bytes(declared_bytes as usize)?;
        self.is_client_sending = false;
        let mut buffer = BytesMut::with_capacity(declared_bytes as usize);
        loop {
            let chunk = match timeout(idle_timeout, self.body.frame()).await {
                Ok(None) => return Ok(buffer),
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
            (self.reserve_bytes(buffer.len() + chunk.len()))
                .inspect_err(|_| self.is_client_sending = true)?;
            buffer.extend_from_slice(&chunk);
        }
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        self.budget.free_bytes.fetch_add(self.reserved_bytes, Relaxed);
        if self.is_client_sending {
            let mut body = std::mem::take(&mut self.body);
            tokio::spawn(timeout(DISCARD_TIMEOUT, async move {
                while let Some(Ok(_)) = body.frame().await {}
            }));
        }
    }
}
