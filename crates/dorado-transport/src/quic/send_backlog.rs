//! Bounds the unsent bytes of a QUIC stream, as `TCP_NOTSENT_LOWAT` does for a socket.
//!
//! The send window is fixed and must cover a fast path. On a congested one it holds seconds of data,
//! which control messages cannot overtake and whose progress callers cannot see. QUIC reports no
//! unsent bytes, so they are estimated from its counters. The estimate is never too high, and so it
//! never blocks a stream that has nothing left to send.
//!
//! The bound follows the rate at which the stream drains. The 14 connections of a put may share one slow
//! relay, and a fixed bound would then delay every other message on each of them by seconds.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::time::{Instant, Sleep, sleep};

use super::stream::QuicConnection;

/// The bound is what the stream sends in this time, within these bytes.
const MAX_UNSENT_TIME: Duration = Duration::from_millis(60);
const MIN_UNSENT_BYTES: u64 = 2 << 10;
const MAX_UNSENT_BYTES: u64 = 48 << 10;
/// The rate is measured over this time with a backlog. A window may leave in one burst in each round trip.
const RATE_INTERVAL: Duration = Duration::from_millis(250);
/// The shortest header of a packet, and its authentication tag.
const MIN_PACKET_OVERHEAD_BYTES: u64 = 18;
/// What a stream frame carries in the largest packet that QUIC's path MTU discovery tries.
const MAX_FRAME_BYTES: u64 = 1452 - MIN_PACKET_OVERHEAD_BYTES;
/// Nothing signals that packets have left, so a blocked stream polls, with delays that double.
const MIN_POLL_DELAY: Duration = Duration::from_millis(1);
const MAX_POLL_DELAY: Duration = Duration::from_millis(16);

/// Derives the bound from the rate of the stream, with no clock.
struct BacklogBound {
    byte_count: u64,
    /// Since when the stream has had a backlog at every update, and the bytes that it has sent since.
    interval: Option<(Instant, u64)>,
}

impl Default for BacklogBound {
    fn default() -> BacklogBound {
        BacklogBound { byte_count: MAX_UNSENT_BYTES, interval: None }
    }
}

impl BacklogBound {
    /// Applies the `sent_bytes` since the last update. `is_empty` means that the bound has left the path idle.
    fn record_update(&mut self, sent_bytes: u64, is_empty: bool, now: Instant) {
        if is_empty {
            (self.byte_count, self.interval) = (MAX_UNSENT_BYTES.min(2 * self.byte_count), None);
            return;
        }
        let (started_at, total_bytes) = self
            .interval
            .map_or((now, 0), |(started_at, total_bytes)| (started_at, total_bytes + sent_bytes));
        self.interval = Some((started_at, total_bytes));
        if now - started_at >= RATE_INTERVAL {
            let byte_count =
                total_bytes as f64 * MAX_UNSENT_TIME.div_duration_f64(now - started_at);
            self.byte_count = (byte_count as u64).clamp(MIN_UNSENT_BYTES, MAX_UNSENT_BYTES);
            self.interval = Some((now, 0));
        }
    }
}

#[derive(Default)]
pub(super) struct SendBacklog {
    unsent_bytes: u64,
    bound: BacklogBound,
    /// Two upper bounds on the stream bytes that had been sent at the last update.
    sent_byte_bounds: [u64; 2],
    /// The timer of a blocked stream, and its delay.
    timer: Option<(Pin<Box<Sleep>>, Duration)>,
}

impl SendBacklog {
    pub fn record_write(&mut self, byte_count: usize) {
        self.unsent_bytes += byte_count as u64;
    }

    /// Returns the bound on a batch of frames, which is written whole once the stream has room.
    pub fn get_max_batch_bytes(&self) -> Option<usize> {
        (self.bound.byte_count < MAX_UNSENT_BYTES).then_some(self.bound.byte_count as usize)
    }

    /// Is ready when the stream may be written, or its connection has closed.
    pub fn poll_room(&mut self, context: &mut Context, connection: &QuicConnection) -> Poll<()> {
        while self.unsent_bytes >= self.bound.byte_count {
            let mut delay = MIN_POLL_DELAY;
            if let Some((timer, last_delay)) = &mut self.timer {
                ready!(timer.as_mut().poll(context));
                delay = MAX_POLL_DELAY.min(2 * *last_delay);
            }
            self.update_estimate(connection);
            let is_blocked = self.unsent_bytes >= self.bound.byte_count;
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
        self.bound.record_update(sent_bytes, self.unsent_bytes == 0, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_falls_to_the_rate_of_a_slow_stream_and_doubles_while_it_leaves_the_path_idle() {
        let (mut bound, start) = (BacklogBound::default(), Instant::now());
        (0..=25).for_each(|index| {
            bound.record_update(1000, false, start + index * Duration::from_millis(10))
        });
        assert!(bound.byte_count.abs_diff(6000) <= 1, "{}", bound.byte_count);
        (0..4).for_each(|_| bound.record_update(1000, true, start + RATE_INTERVAL));
        assert_eq!(bound.byte_count, MAX_UNSENT_BYTES);
    }
}
