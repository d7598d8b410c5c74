//! The upload tokens that relayed connections have paid for packets that have not left yet.
//!
//! A relayed connection waits for the upload limiter in the class of each message, as a direct one
//! does. Its packets then pass the limiter again, as foreground frames to the relay, and are
//! refunded. So a peer's backlog stays in its outboxes, where priorities apply.

use parking_lot::Mutex;

use crate::{
    frame::{CHUNK_BYTES, FrameKind},
    outbox::Chunk,
};

/// The limit on the balance, as time at the upload rate. It bounds the burst after a stalled path.
const MAX_BALANCE_SECONDS: f64 = 0.04;

#[derive(Default)]
pub(crate) struct Prepayment(Mutex<usize>);

impl Prepayment {
    /// Records that a relayed connection has paid `byte_count` to a limiter with `bytes_per_second`.
    pub fn add_bytes(&self, byte_count: usize, bytes_per_second: f64) {
        let max_bytes = CHUNK_BYTES.max((bytes_per_second * MAX_BALANCE_SECONDS) as usize);
        let mut balance_bytes = self.0.lock();
        *balance_bytes = max_bytes.min(*balance_bytes + byte_count);
    }

    /// Returns the bytes of `batch` that are paid for, and removes them from the balance.
    pub fn take_bytes(&self, batch: &[Chunk]) -> usize {
        let packets = batch.iter().filter(|chunk| chunk.header.kind == FrameKind::Forward);
        let byte_count: usize = packets.map(|chunk| chunk.payload.len()).sum();
        if byte_count == 0 {
            return 0;
        }
        let mut balance_bytes = self.0.lock();
        let paid_bytes = byte_count.min(*balance_bytes);
        *balance_bytes -= paid_bytes;
        paid_bytes
    }
}
