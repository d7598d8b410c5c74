//! The receiver's control over what the other end of one connection sends.
//!
//! Every class but control sends only while it has credit. The receiver pays for credit from its
//! download limiter, which serves classes in priority across connections. So a backlog waits in the
//! sender's outbox, and never ahead of other classes in a socket.
//!
//! A blocked sender has no credit left, so its deficit is at least the window of its class, and is
//! always granted. Once the traffic ends, credit is back near that window, so the bytes paid for
//! are the bytes received.

use std::{
    sync::Arc,
    task::{Context, Poll},
};

use dorado_net::TrafficClass;

use crate::{
    frame::{Decoder, FrameKind, Header},
    link::Link,
    priority::{CLASS_COUNT, PerClass},
    throttle::{Throttle, ThrottleTicket},
};

/// The credit of each class on a new connection, and its smallest window. The receiver restores a
/// window after use, so that messages within it need no extra round trip.
pub(crate) const INITIAL_CREDIT_BYTES: isize = 16 << 10;
/// The foreground window, as time at the download limit. The 10 holders of a read together get
/// 0.2 s ahead of the limit, and at 100 Mbit/s each can send its part of a full page at once.
const FOREGROUND_WINDOW_SECONDS: f64 = 0.02;
/// The foreground window on a link that has overflowed. The holders of a read then send together
/// what the link carries in a usual round trip, and get the credit for the rest meanwhile.
const OVERFLOWED_WINDOW_SECONDS: f64 = 0.008;
/// A background window grows by the bytes received, up to this much time at the allowed rate and up
/// to `MAX_BACKGROUND_WINDOW_BYTES`. It bounds what short messages carry in one round trip.
const BACKGROUND_WINDOW_SECONDS: f64 = 0.03;
const MAX_BACKGROUND_WINDOW_BYTES: isize = 64 << 10;
/// One class of one connection holds credit for at most this much time, which covers a round trip.
/// More would let a slow sender take tokens that faster ones could use.
const MAX_CREDIT_SECONDS: f64 = 0.125;
/// A relay does not say how much it has left. After an envelope of at least this length, more is
/// likely to follow, and it gets this much time at the download limit beyond the window.
const BULK_ENVELOPE_BYTES: usize = 2 << 10;
const BULK_ENVELOPE_SECONDS: f64 = 0.02;
/// The credit that a receiver without a limit maintains.
const UNLIMITED_CREDIT_BYTES: isize = 32 << 20;

fn get_foreground_window_bytes(downlink: &Link) -> isize {
    let Some(limiter) = &downlink.limiter else { return UNLIMITED_CREDIT_BYTES };
    let seconds = if downlink.has_overflowed() {
        OVERFLOWED_WINDOW_SECONDS
    } else {
        FOREGROUND_WINDOW_SECONDS
    };
    ((limiter.get_bytes_per_second() * seconds) as isize)
        .clamp(INITIAL_CREDIT_BYTES, UNLIMITED_CREDIT_BYTES)
}

fn create_grant(class: TrafficClass, byte_count: isize) -> Header {
    Header { class, call_id: byte_count as u32, ..Header::new_signal(FrameKind::Credit) }
}

/// Returns the `Credit` that raises the initial foreground credit to the window.
pub(crate) fn create_first_grant(downlink: &Link) -> Header {
    let byte_count = get_foreground_window_bytes(downlink) - INITIAL_CREDIT_BYTES;
    create_grant(TrafficClass::Foreground, byte_count)
}

pub(crate) struct CreditIssuer {
    downlink: Arc<Link>,
    /// The first grant, until that is sent.
    unsent_grant: Option<Header>,
    /// Credit that was granted, and whose frames have not arrived.
    outstanding_bytes: PerClass<isize>,
    /// What the bytes received so far allow for each background window.
    earned_window_bytes: PerClass<isize>,
    /// The classes that may have a deficit.
    is_active: PerClass<bool>,
    tickets: PerClass<ThrottleTicket>,
    /// True if the last foreground frame was a long envelope from a relay.
    is_relaying_bulk: bool,
}

impl CreditIssuer {
    /// `sent_grant` is the first grant, if the handshake has carried it.
    pub fn new(downlink: Arc<Link>, sent_grant: Option<Header>) -> CreditIssuer {
        let grant = sent_grant.unwrap_or_else(|| create_first_grant(&downlink));
        let mut outstanding_bytes = [INITIAL_CREDIT_BYTES; CLASS_COUNT];
        outstanding_bytes[grant.class.get_priority_index()] += grant.call_id as isize;
        CreditIssuer {
            downlink,
            unsent_grant: sent_grant.is_none().then_some(grant),
            outstanding_bytes,
            earned_window_bytes: [INITIAL_CREDIT_BYTES; CLASS_COUNT],
            is_active: PerClass::default(),
            tickets: PerClass::default(),
            is_relaying_bulk: false,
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
        if header.class == TrafficClass::Foreground {
            self.is_relaying_bulk =
                header.kind.is_datagram() && header.get_frame_bytes() >= BULK_ENVELOPE_BYTES;
        }
    }

    /// Appends a `Credit` header to `signals` for each class that needs credit and can be paid for.
    pub fn poll_grants(
        &mut self,
        context: &mut Context,
        throttle: &Throttle,
        decoder: &Decoder,
        signals: &mut Vec<Header>,
    ) {
        signals.extend(self.unsent_grant.take());
        for (index, class) in TrafficClass::ALL.into_iter().enumerate() {
            if !self.is_active[index] {
                continue;
            }
            let deficit_bytes = UNLIMITED_CREDIT_BYTES - self.outstanding_bytes[index];
            // A relayed connection has no limiter, but keeps its window as it may become direct.
            let rate = match class {
                TrafficClass::Foreground => {
                    self.downlink.limiter.as_ref().map(|limiter| limiter.get_bytes_per_second())
                }
                _ => throttle.get_bytes_per_second(),
            };
            let byte_count = match rate {
                Some(rate) => self.buy_credit(context, throttle, rate, class, decoder),
                None if deficit_bytes > UNLIMITED_CREDIT_BYTES / 2 => deficit_bytes,
                None => 0,
            };
            self.is_active[index] = self.tickets[index].is_waiting();
            self.outstanding_bytes[index] += byte_count;
            signals.extend((byte_count > 0).then(|| create_grant(class, byte_count)));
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
            TrafficClass::Foreground => {
                let seconds = if self.is_relaying_bulk { BULK_ENVELOPE_SECONDS } else { 0.0 };
                get_foreground_window_bytes(&self.downlink) + (bytes_per_second * seconds) as isize
            }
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
