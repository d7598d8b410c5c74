//! The queueing delay of each direction of one connection.
//!
//! A sender puts timestamps among its paced frames. The receiver subtracts each from its own
//! clock, and the excess over the recent minimum is queueing delay, whatever the clocks' offset. It
//! reports that to the sender. The minimum expires, so clock drift and route changes do not add up.

use std::{mem, time::Duration};

use tokio::time::Instant;

use crate::frame::{FrameKind, Header};

const TIMESTAMP_INTERVAL: Duration = Duration::from_millis(10);
/// The minimum covers one to two of these. Clocks that drift by 100 ppm diverge by 3 ms in each.
const BASE_PERIOD: Duration = Duration::from_secs(30);
/// The unit of the byte count in a report.
const REPORT_UNIT_BYTES: usize = 1 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DelaySample {
    pub delay_ms: u16,
    /// The background bytes that arrived since the previous sample.
    pub delivered_bytes: usize,
}

impl DelaySample {
    /// Decodes the `call_id` field of a `DelayReport`.
    pub fn decode(field: u32) -> DelaySample {
        let delivered_bytes = (field >> 16) as usize * REPORT_UNIT_BYTES;
        DelaySample { delay_ms: field as u16, delivered_bytes }
    }
}

/// The minimum of the receiver's clock minus the timestamp, in wrapping microseconds.
#[derive(Clone, Copy)]
struct BaseOffset {
    period_started_at: Instant,
    current_us: u32,
    previous_us: u32,
}

pub(crate) struct DelayMeter {
    created_at: Instant,
    timestamp_sent_at: Option<Instant>,
    base: Option<BaseOffset>,
    unsampled_bytes: usize,
    unreported_bytes: usize,
    unreported_delay_ms: Option<u16>,
}

fn get_wrapping_minimum(left: u32, right: u32) -> u32 {
    if (left.wrapping_sub(right) as i32) < 0 { left } else { right }
}

impl DelayMeter {
    pub fn new() -> DelayMeter {
        DelayMeter {
            created_at: Instant::now(),
            timestamp_sent_at: None,
            base: None,
            unsampled_bytes: 0,
            unreported_bytes: 0,
            unreported_delay_ms: None,
        }
    }

    pub fn record_delivery(&mut self, byte_count: usize) {
        self.unsampled_bytes += byte_count;
    }

    /// Applies a received timestamp, and returns the sample of the incoming direction.
    pub fn record_timestamp(&mut self, timestamp_us: u32) -> DelaySample {
        let now = Instant::now();
        let offset_us = ((now - self.created_at).as_micros() as u32).wrapping_sub(timestamp_us);
        let fresh =
            BaseOffset { period_started_at: now, current_us: offset_us, previous_us: offset_us };
        let base = self.base.insert(match self.base {
            Some(base) if now - base.period_started_at < BASE_PERIOD => base,
            Some(base) if now - base.period_started_at < 2 * BASE_PERIOD => {
                BaseOffset { previous_us: base.current_us, ..fresh }
            }
            _ => fresh,
        });
        base.current_us = get_wrapping_minimum(base.current_us, offset_us);
        let base_us = get_wrapping_minimum(base.current_us, base.previous_us);
        let delay_ms = u16::try_from(offset_us.wrapping_sub(base_us) / 1000).unwrap_or(u16::MAX);
        let delivered_bytes = mem::take(&mut self.unsampled_bytes);
        self.unreported_bytes += delivered_bytes;
        self.unreported_delay_ms = Some(delay_ms.min(self.unreported_delay_ms.unwrap_or(u16::MAX)));
        DelaySample { delay_ms, delivered_bytes }
    }

    /// Appends the signals that are due with a batch. `has_paced_frames` describes that batch.
    pub fn append_signals(&mut self, has_paced_frames: bool, signals: &mut Vec<Header>) {
        if let Some(delay_ms) = self.unreported_delay_ms.take() {
            let unit_count = (self.unreported_bytes / REPORT_UNIT_BYTES).min(u16::MAX.into());
            self.unreported_bytes -= unit_count * REPORT_UNIT_BYTES;
            let call_id = (unit_count as u32) << 16 | u32::from(delay_ms);
            signals.push(Header { call_id, ..Header::new_signal(FrameKind::DelayReport) });
        }
        // The first timestamp leaves at once, so that the minimum predates this connection's queue.
        let is_due = |sent_at: Instant| has_paced_frames && sent_at.elapsed() >= TIMESTAMP_INTERVAL;
        if self.timestamp_sent_at.is_none_or(is_due) {
            let now = *self.timestamp_sent_at.insert(Instant::now());
            let call_id = (now - self.created_at).as_micros() as u32;
            signals.push(Header { call_id, ..Header::new_signal(FrameKind::Timestamp) });
        }
    }
}
