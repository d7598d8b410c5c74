//! The receiver's control over the background classes of one connection.
//!
//! A sender may send background frames only while it has credit for their class. The receiver pays
//! for credit from its download limiter, which serves classes in priority across connections. So a
//! background backlog waits in the sender's outbox, and never ahead of other classes in a socket.
//!
//! A blocked sender has no credit left, so its deficit is at least [`INITIAL_CREDIT_BYTES`] and is
//! always granted. Once the traffic ends, credit is back near its initial value, so the bytes paid
//! for are the bytes received.

use std::task::{Context, Poll};

use crate::{
    TrafficClass,
    frame::{Decoder, FrameKind, Header},
    priority::{CLASS_COUNT, PerClass},
    throttle::{Throttle, ThrottleTicket},
};

/// The credit of each background class on a new connection. The receiver restores it after use, so
/// that a short message needs no extra round trip.
pub(crate) const INITIAL_CREDIT_BYTES: isize = 16 << 10;
/// One class of one connection holds credit for at most this much time, which covers a round trip.
/// More would let a slow sender take tokens that faster ones could use.
const MAX_CREDIT_SECONDS: f64 = 0.125;
/// The credit that a receiver without a limit maintains.
const UNLIMITED_CREDIT_BYTES: isize = 32 << 20;

pub(crate) struct CreditIssuer {
    /// Credit that was granted, and whose frames have not arrived.
    outstanding_bytes: PerClass<isize>,
    /// The classes that may have a deficit.
    is_active: PerClass<bool>,
    tickets: PerClass<ThrottleTicket>,
}

impl CreditIssuer {
    pub fn new() -> CreditIssuer {
        CreditIssuer {
            outstanding_bytes: [INITIAL_CREDIT_BYTES; CLASS_COUNT],
            is_active: PerClass::default(),
            tickets: PerClass::default(),
        }
    }

    /// Records a received frame that used credit.
    pub fn record_frame(&mut self, header: Header) {
        let index = header.class.get_priority_index();
        self.outstanding_bytes[index] -= header.get_frame_bytes() as isize;
        self.is_active[index] = true;
    }

    /// Appends a `Credit` header to `signals` for each class that needs credit and can be paid for.
    pub fn poll_grants(
        &mut self,
        context: &mut Context,
        throttle: &Throttle,
        decoder: &Decoder,
        signals: &mut Vec<Header>,
    ) {
        for (index, class) in TrafficClass::ALL.into_iter().enumerate() {
            if !self.is_active[index] {
                continue;
            }
            let deficit_bytes = UNLIMITED_CREDIT_BYTES - self.outstanding_bytes[index];
            let byte_count = match throttle.get_bytes_per_second() {
                Some(rate) => self.buy_credit(context, throttle, rate, class, decoder),
                None if deficit_bytes > UNLIMITED_CREDIT_BYTES / 2 => deficit_bytes as usize,
                None => 0,
            };
            self.is_active[index] = self.tickets[index].is_waiting();
            if byte_count > 0 {
                self.outstanding_bytes[index] += byte_count as isize;
                let call_id = byte_count as u32;
                signals.push(Header { class, call_id, ..Header::new_signal(FrameKind::Credit) });
            }
        }
    }

    /// Returns the bytes that `throttle` grants now, towards the rest of the started messages.
    fn buy_credit(
        &mut self,
        context: &mut Context,
        throttle: &Throttle,
        bytes_per_second: f64,
        class: TrafficClass,
        decoder: &Decoder,
    ) -> usize {
        let index = class.get_priority_index();
        let missing_bytes = decoder.get_missing_bytes(class);
        let max_bytes = (bytes_per_second * MAX_CREDIT_SECONDS) as usize;
        let target_bytes = INITIAL_CREDIT_BYTES + missing_bytes.min(max_bytes) as isize;
        // Small grants would cost a packet for each chunk received.
        let min_grant_bytes = match missing_bytes > max_bytes {
            true => target_bytes / 8,
            false => INITIAL_CREDIT_BYTES / 2,
        };
        let (ticket, mut granted_bytes) = (&mut self.tickets[index], 0);
        loop {
            let deficit_bytes = target_bytes - self.outstanding_bytes[index] - granted_bytes;
            if deficit_bytes < min_grant_bytes && !ticket.is_waiting() {
                break;
            }
            let max_bytes = deficit_bytes.max(0) as usize;
            match throttle.poll_reserve(context, ticket, class, max_bytes, missing_bytes) {
                Poll::Ready(byte_count) => granted_bytes += byte_count as isize,
                Poll::Pending => break,
            }
        }
        granted_bytes as usize
    }
}
