//! Request bodies: bounded in length, timed by progress, and discarded so that errors arrive.
//!
//! Closing a socket that has unread data resets the connection, and the reset can destroy the
//! response before a client that is still sending reads it. So a body that is dropped unread is
//! read and discarded in the background, for a bounded time, while the response is sent.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    body::{Body, HttpBody},
    http::{HeaderMap, header},
};
use bytes::{Bytes, BytesMut};
use dorado_node::{MemoryAccount, MemoryCharge, attach_guard};
use http_body_util::BodyExt;
use tokio::time::timeout;

use crate::{
    body_shares::{BodyShares, ShareCharge},
    error::{ApiError, ErrorCode},
};

/// Maximum duration of discarding one body.
pub const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);

/// The maximum length of one kind of body.
#[derive(Clone, Copy, Debug)]
pub struct BodyLimit {
    /// What the body is, in error messages.
    pub name: &'static str,
    pub max_bytes: usize,
    pub error_code: ErrorCode,
}

/// The body of a request. The bytes that were read count toward the budget until it is dropped.
pub struct RequestBody {
    body: Body,
    /// False if the client has finished, has failed, or still waits for `100 Continue`.
    is_client_sending: bool,
    account: Arc<MemoryAccount>,
    charge: Option<MemoryCharge>,
    /// The body also counts here until it has arrived, and does not wait for room.
    pub share: Option<ShareCharge>,
    /// Their stalled bodies are evicted if this one lacks room.
    pub shares: Option<Arc<BodyShares>>,
    is_being_read: Arc<AtomicBool>,
}

impl RequestBody {
    pub fn new(body: Body, headers: &HeaderMap, account: Arc<MemoryAccount>) -> RequestBody {
        let is_client_sending = !body.is_end_stream() && !headers.contains_key(header::EXPECT);
        let is_being_read = Arc::default();
        RequestBody {
            body,
            is_client_sending,
            account,
            charge: None,
            share: None,
            shares: None,
            is_being_read,
        }
    }

    /// Returns the account of the request.
    pub fn get_account(&self) -> &Arc<MemoryAccount> {
        &self.account
    }

    /// Returns a flag that is set while the route waits for the body, and so has written nothing.
    pub fn get_reading_flag(&self) -> Arc<AtomicBool> {
        self.is_being_read.clone()
    }

    /// Returns `bytes`, which were read from this body, with their charge.
    pub fn attach_charge(&mut self, bytes: Bytes) -> Bytes {
        attach_guard(bytes, self.charge.take())
    }

    /// Reads the whole body. Fails if no byte arrives for `idle_timeout`, and as soon as the
    /// declared or the received length is over `limit`.
    pub async fn read_to_end(
        &mut self,
        limit: BodyLimit,
        idle_timeout: Duration,
    ) -> Result<BytesMut, ApiError> {
        let Some(share) = self.share.take() else {
            return self.read_frames(limit, idle_timeout, None).await;
        };
        tokio::select! {
            biased;
            error = share.wait_for_eviction() => Err(error),
            result = self.read_frames(limit, idle_timeout, Some(&share)) => result,
        }
    }

    async fn read_frames(
        &mut self,
        limit: BodyLimit,
        idle_timeout: Duration,
        share: Option<&ShareCharge>,
    ) -> Result<BytesMut, ApiError> {
        let BodyLimit { name, max_bytes, error_code } = limit;
        let declared_bytes = self.body.size_hint().lower();
        if declared_bytes > max_bytes as u64 {
            let message = format!("{name} has {declared_bytes} bytes, the limit is {max_bytes}");
            return Err(error_code.with_message(message));
        }
        let charge_share = |byte_count| share.map_or(Ok(()), |share| share.set_length(byte_count));
        charge_share(declared_bytes as usize)?;
        self.is_being_read.store(true, Relaxed);
        let charge = self.charge.insert(self.account.charge_bytes(0).await);
        let grow_charge = async |charge: &mut MemoryCharge, byte_count| {
            if !charge.try_grow_to(byte_count) {
                self.shares.as_deref().inspect(|shares| shares.evict_stalled_bodies());
                charge.grow_to(byte_count).await;
            }
        };
        grow_charge(charge, declared_bytes as usize).await;
        self.is_client_sending = false;
        let mut buffer = BytesMut::with_capacity(declared_bytes as usize);
        loop {
            let chunk = match timeout(idle_timeout, self.body.frame()).await {
                Ok(None) => {
                    self.is_being_read.store(false, Relaxed);
                    return Ok(buffer);
                }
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
            if buffer.len() + chunk.len() > declared_bytes as usize {
                charge_share(buffer.len() + chunk.len())
                    .inspect_err(|_| self.is_client_sending = true)?;
            }
            share.inspect(|share| share.record_progress());
            grow_charge(charge, buffer.len() + chunk.len()).await;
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
