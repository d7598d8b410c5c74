//! Notices that the responses to a group of calls are long, before they have arrived in full.

use std::{
    future::poll_fn,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    task::Poll,
};

use futures::task::AtomicWaker;

/// Counts the bytes of responses, for one task that waits until they exceed a limit.
#[derive(Debug, Default)]
pub struct ResponseMeter {
    max_bytes: usize,
    buffer_bytes: AtomicUsize,
    /// A compressed response is longer than its buffer.
    message_bytes: AtomicUsize,
    waker: AtomicWaker,
}

impl ResponseMeter {
    /// Returns a meter with the limit `max_bytes`.
    pub fn new(max_bytes: usize) -> ResponseMeter {
        ResponseMeter { max_bytes, ..ResponseMeter::default() }
    }

    /// Counts the whole buffer of a response whose first chunk has arrived.
    pub fn record_buffer(&self, byte_count: usize) {
        self.add_bytes(&self.buffer_bytes, byte_count);
    }

    /// Counts a whole response, whether or not its buffer was counted.
    pub fn record_message(&self, byte_count: usize) {
        self.add_bytes(&self.message_bytes, byte_count);
    }

    fn add_bytes(&self, counter: &AtomicUsize, byte_count: usize) {
        if counter.fetch_add(byte_count, Relaxed) + byte_count > self.max_bytes {
            self.waker.wake();
        }
    }

    /// Completes once the buffers or the whole responses exceed the limit.
    pub async fn wait_for_excess(&self) {
        poll_fn(|context| {
            self.waker.register(context.waker());
            match self.buffer_bytes.load(Relaxed).max(self.message_bytes.load(Relaxed)) {
                byte_count if byte_count > self.max_bytes => Poll::Ready(()),
                _ => Poll::Pending,
            }
        })
        .await;
    }
}
