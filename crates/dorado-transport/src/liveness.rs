//! Failure detection for one connection.
//!
//! Silence is counted in timer ticks, and each is scheduled at least half an interval after the
//! previous one. A pause of this process therefore counts as one tick, however long it lasts. A busy end pings
//! when it has not received anything, to get a pong, and also when it has not sent anything, so
//! that a sender whose own ping is behind a backlog still hears from the receiver.

use std::time::Duration;

use tokio::time::Instant;

use crate::tls::ConnectionError;

pub(crate) const TICKS_PER_TIMEOUT: u32 = 10;
const TICKS_PER_PING: u32 = 2;

fn get_tick_interval(silence_timeout: Duration) -> Duration {
    silence_timeout / TICKS_PER_TIMEOUT
}

/// Returns the time of the next tick. All connections tick together, at multiples of the interval
/// since `origin`, so that they wake the process once.
pub(crate) fn get_next_tick(origin: Instant, silence_timeout: Duration) -> Instant {
    let interval = get_tick_interval(silence_timeout);
    let tick_count = origin.elapsed().div_duration_f64(interval).round() + 1.0;
    origin + interval.mul_f64(tick_count)
}

/// Fails `future` if it is still pending after `silence_timeout`, not counting pauses.
pub(crate) async fn apply_timeout<T>(
    silence_timeout: Duration,
    future: impl Future<Output = Result<T, ConnectionError>>,
) -> Result<T, ConnectionError> {
    // The box keeps the handshake's state out of the task, which lives as long as the connection.
    let mut future = Box::pin(future);
    for _ in 0..TICKS_PER_TIMEOUT {
        let tick_interval = get_tick_interval(silence_timeout);
        if let Ok(result) = tokio::time::timeout(tick_interval, &mut future).await {
            return result;
        }
    }
    Err(ConnectionError::Silence(silence_timeout))
}

/// What a connection does after a tick.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum TickAction {
    Continue,
    SendPing,
    /// The connection was unused for a whole tick, and needs no more ticks until it is used.
    StopTicking,
    Fail,
}

#[derive(Debug, Default)]
pub(crate) struct Liveness {
    has_received: bool,
    has_sent: bool,
    was_busy: bool,
    receive_gap_ticks: u32,
    send_gap_ticks: u32,
}

impl Liveness {
    pub fn record_receive(&mut self) {
        self.has_received = true;
    }

    pub fn record_send(&mut self) {
        self.has_sent = true;
    }

    /// Advances by one tick. `is_busy` means that either end waits for the other. `is_throttled`
    /// means that input waits for this peer's download limit, which is not the other end's silence.
    pub fn handle_tick(&mut self, is_busy: bool, is_throttled: bool) -> TickAction {
        let Liveness { has_received, has_sent, was_busy, receive_gap_ticks, send_gap_ticks } =
            std::mem::take(self);
        if !is_busy {
            return if has_received || has_sent {
                TickAction::Continue
            } else {
                TickAction::StopTicking
            };
        }
        self.was_busy = true;
        // The tick in which the connection became busy is incomplete, and does not count.
        if was_busy && !has_received {
            self.receive_gap_ticks = receive_gap_ticks + u32::from(!is_throttled);
        }
        if !has_sent {
            self.send_gap_ticks = send_gap_ticks + 1;
        }
        let is_pong_needed =
            self.receive_gap_ticks > 0 && self.receive_gap_ticks.is_multiple_of(TICKS_PER_PING);
        if self.receive_gap_ticks >= TICKS_PER_TIMEOUT {
            TickAction::Fail
        } else if is_pong_needed || self.send_gap_ticks >= TICKS_PER_PING {
            TickAction::SendPing
        } else {
            TickAction::Continue
        }
    }
}
