//! Bounds the unsent bytes of a QUIC stream, as `TCP_NOTSENT_LOWAT` does for a socket.
//!
//! The send window is fixed and must cover a fast path. On a congested one it holds seconds of data,
//! which control messages cannot overtake and whose progress callers cannot see. QUIC reports no
//! unsent bytes, so they are estimated from its counters. The estimate is never too high, and so it
//! never blocks a stream that has nothing left to send.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::time::{Sleep, sleep};

use super::stream::QuicConnection;

const MAX_UNSENT_BYTES: u64 = 48 << 10;
/// The shortest header of a packet, and its authentication tag.
const MIN_PACKET_OVERHEAD_BYTES: u64 = 18;
/// What a stream frame carries in the largest packet that QUIC's path MTU discovery tries.
const MAX_FRAME_BYTES: u64 = 1452 - MIN_PACKET_OVERHEAD_BYTES;
/// Nothing signals that packets have left, so a blocked stream polls, with delays that double.
const MIN_POLL_DELAY: Duration = Duration::from_millis(1);
const MAX_POLL_DELAY: Duration = Duration::from_millis(16);

#[derive(Default)]
pub(super) struct SendBacklog {
    unsent_bytes: u64,
    /// Two upper bounds on the stream bytes that had been sent at the last update.
    sent_byte_bounds: [u64; 2],
    /// The timer of a blocked stream, and its delay.
    timer: Option<(Pin<Box<Sleep>>, Duration)>,
}

impl SendBacklog {
    pub fn record_write(&mut self, byte_count: usize) {
        self.unsent_bytes += byte_count as u64;
    }

    /// Is ready when the stream may be written, or its connection has closed.
    pub fn poll_room(&mut self, context: &mut Context, connection: &QuicConnection) -> Poll<()> {
        while self.unsent_bytes >= MAX_UNSENT_BYTES {
            let mut delay = MIN_POLL_DELAY;
            if let Some((timer, last_delay)) = &mut self.timer {
                ready!(timer.as_mut().poll(context));
                delay = MAX_POLL_DELAY.min(2 * *last_delay);
            }
            self.update_estimate(connection);
            let is_blocked = self.unsent_bytes >= MAX_UNSENT_BYTES;
            self.timer = is_blocked.then(|| (Box::pin(sleep(delay)), delay));
        }
        Poll::Ready(())
    }

    fn update_estimate(&mut self, connection: &QuicConnection) {
        let statistics = connection.get_statistics();
        let overhead_bytes = MIN_PACKET_OVERHEAD_BYTES * statistics.udp_tx.datagrams;
        let bounds = [
            statistics.udp_tx.bytes.saturating_sub(overhead_bytes),
            MAX_FRAME_BYTES * statistics.frame_tx.stream,
        ];
        let previous = std::mem::replace(&mut self.sent_byte_bounds, bounds);
        let sent_bytes =
            bounds[0].saturating_sub(previous[0]).min(bounds[1].saturating_sub(previous[1]));
        self.unsent_bytes = match connection.get_close_reason() {
            Some(_) => 0,
            None => self.unsent_bytes.saturating_sub(sent_bytes),
        };
    }
}
