//! The receiver's control over what the other end of one connection sends.
//!
//! Every class but control sends only while it has credit. The receiver pays for credit from its
//! download limiter, which serves classes in priority across connections. So a backlog waits in the
//! sender's outbox, and never ahead of other classes in a socket.
//!
//! A blocked sender has no credit left, so its deficit is at least the window of its class, and is
//! always granted. Once the traffic ends, credit is back near that window, so the bytes paid for
//! are the bytes received.

use std::task::{Context, Poll};

use dorado_net::TrafficClass;

use crate::{
    frame::{Decoder, FrameKind, Header},
    priority::{CLASS_COUNT, PerClass},
    throttle::{Throttle, ThrottleTicket},
};

/// The credit of each class on a new connection, and its smallest window. The receiver restores a
/// window after use, so that messages within it need no extra round trip.
pub(crate) const INITIAL_CREDIT_BYTES: isize = 16 << 10;
/// The foreground window, as time at the download limit. The 10 holders of a read together get
/// 0.2 s ahead of the limit, and at 100 Mbit/s each can send its part of a full page at once.
const FOREGROUND_WINDOW_SECONDS: f64 = 0.02;
/// A background window grows by the bytes received, up to this much time at the allowed rate and up
/// to `MAX_BACKGROUND_WINDOW_BYTES`. It bounds what short messages carry in one round trip.
const BACKGROUND_WINDOW_SECONDS: f64 = 0.03;
const MAX_BACKGROUND_WINDOW_BYTES: isize = 64 << 10;
/// One class of one connection holds credit for at most this much time, which covers a round trip.
/// More would let a slow sender take tokens that faster ones could use.
const MAX_CREDIT_SECONDS: f64 = 0.125;
/// The credit that a receiver without a limit maintains.
const UNLIMITED_CREDIT_BYTES: isize = 32 << 20;

pub(crate) struct CreditIssuer {
    limit_bytes_per_second: Option<f64>,
    foreground_window_bytes: isize,
    /// What the foreground window adds to the initial credit, until that is sent.
    unannounced_bytes: isize,
    /// Credit that was granted, and whose frames have not arrived.
    outstanding_bytes: PerClass<isize>,
    /// What the bytes received so far allow for each background window.
    earned_window_bytes: PerClass<isize>,
    /// The classes that may have a deficit.
    is_active: PerClass<bool>,
    tickets: PerClass<ThrottleTicket>,
}

impl CreditIssuer {
    pub fn new(download_bytes_per_second: Option<u64>) -> CreditIssuer {
        let limit_bytes_per_second = download_bytes_per_second.map(|limit| limit as f64);
        let foreground_window_bytes = limit_bytes_per_second
            .map_or(UNLIMITED_CREDIT_BYTES, |limit| (limit * FOREGROUND_WINDOW_SECONDS) as isize)
            .clamp(INITIAL_CREDIT_BYTES, UNLIMITED_CREDIT_BYTES);
        let mut outstanding_bytes = [INITIAL_CREDIT_BYTES; CLASS_COUNT];
        outstanding_bytes[TrafficClass::Foreground.get_priority_index()] = foreground_window_bytes;
        CreditIssuer {
            limit_bytes_per_second,
            foreground_window_bytes,
            unannounced_bytes: foreground_window_bytes - INITIAL_CREDIT_BYTES,
            outstanding_bytes,
            earned_window_bytes: [INITIAL_CREDIT_BYTES; CLASS_COUNT],
            is_active: PerClass::default(),
            tickets: PerClass::default(),
        }
    }

    /// Records a received frame that used credit.
    pub fn record_frame(&mut self, header: Header) {
        let index = header.class.get_priority_index();
        let frame_bytes = header.get_frame_bytes() as isize;
        self.outstanding_bytes[index] -= frame_bytes;
        self.earned_window_bytes[index] =
            (self.earned_window_bytes[index] + frame_bytes).min(MAX_BACKGROUND_WINDOW_BYTES);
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
        let mut append_grant = |class, byte_count: isize| {
            if byte_count > 0 {
                let call_id = byte_count as u32;
                signals.push(Header { class, call_id, ..Header::new_signal(FrameKind::Credit) });
            }
        };
        append_grant(TrafficClass::Foreground, std::mem::take(&mut self.unannounced_bytes));
        for (index, class) in TrafficClass::ALL.into_iter().enumerate() {
            if !self.is_active[index] {
                continue;
            }
            let deficit_bytes = UNLIMITED_CREDIT_BYTES - self.outstanding_bytes[index];
            // A relayed connection has no limiter, but keeps its window as it may become direct.
            let rate = match class {
                TrafficClass::Foreground => self.limit_bytes_per_second,
                _ => throttle.get_bytes_per_second(),
            };
            let byte_count = match rate {
                Some(rate) => self.buy_credit(context, throttle, rate, class, decoder),
                None if deficit_bytes > UNLIMITED_CREDIT_BYTES / 2 => deficit_bytes,
                None => 0,
            };
            self.is_active[index] = self.tickets[index].is_waiting();
            self.outstanding_bytes[index] += byte_count;
            append_grant(class, byte_count);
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
    ) -> isize {
        let index = class.get_priority_index();
        let missing_bytes = decoder.get_missing_bytes(class);
        let max_bytes = (bytes_per_second * MAX_CREDIT_SECONDS) as usize;
        let window_bytes = match class {
            TrafficClass::Foreground => self.foreground_window_bytes,
            _ => ((bytes_per_second * BACKGROUND_WINDOW_SECONDS) as isize)
                .clamp(INITIAL_CREDIT_BYTES, self.earned_window_bytes[index]),
        };
        let target_bytes = window_bytes + missing_bytes.min(max_bytes) as isize;
        // Small grants would cost a packet for each chunk received.
        let min_grant_bytes = match missing_bytes > max_bytes {
            true => target_bytes / 8,
            false => (window_bytes / 8).max(INITIAL_CREDIT_BYTES / 2),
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
        granted_bytes
    }
}
