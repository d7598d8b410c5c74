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
    mem,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use dorado_net::TrafficClass;

use crate::{
    downlink::{Downlink, SenderGuard},
    frame::{CHUNK_BYTES, Decoder, FrameKind, Header},
    priority::{CLASS_COUNT, PerClass},
    throttle::{Throttle, ThrottleTicket},
};

/// The credit of each class on a new connection, and its smallest window. The receiver restores a
/// window after use, so that messages within it need no extra round trip.
pub(crate) const INITIAL_CREDIT_BYTES: isize = 16 << 10;
/// The foreground window, as time at the downlink's rate. The 10 to 28 sources of a read send theirs at once,
/// which together fill the link until the first grants take effect.
const FOREGROUND_WINDOW_SECONDS: f64 = 0.007;
/// The same on a relayed connection, whose round trip is twice as long. It is time at the limit within
/// one machine, and on a connection that carries relayed messages, whose lengths it cannot see.
const WIDE_WINDOW_SECONDS: f64 = 0.02;
/// The round trip of a connection before its first answer.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(80);
/// A datagram frame of this length is part of a relayed message, not of a handshake.
const MIN_BULK_DATAGRAM_BYTES: usize = 4 << 10;
/// A background window grows by the bytes received, up to this much time at the allowed rate and up
/// to `MAX_BACKGROUND_WINDOW_BYTES`. It bounds what short messages carry in one round trip.
const BACKGROUND_WINDOW_SECONDS: f64 = 0.03;
const MAX_BACKGROUND_WINDOW_BYTES: isize = 64 << 10;
/// One class of one connection holds credit for at most this much time, which covers a round trip.
/// More would let a slow sender take tokens that faster ones could use.
const MAX_CREDIT_SECONDS: f64 = 0.125;
/// The credit that a receiver without a limit maintains.
const UNLIMITED_CREDIT_BYTES: isize = 32 << 20;

/// What the foreground credit of a connection depends on, apart from its input.
#[derive(Clone, Copy, Default)]
pub(crate) struct PathState {
    /// `None` before the first answer.
    pub round_trip: Option<Duration>,
    pub is_relayed: bool,
    /// This end has an outstanding foreground call.
    pub is_response_expected: bool,
    /// The outstanding response bytes for which callers have reserved the downlink.
    pub reserved_bytes: usize,
}

pub(crate) struct CreditIssuer {
    limit_bytes_per_second: Option<f64>,
    /// `None` within one machine, and without a download limit.
    downlink: Option<Arc<Downlink>>,
    foreground_window_bytes: isize,
    /// The largest foreground window so far. Its growth is not paid for.
    peak_window_bytes: isize,
    /// That growth, until it is sent.
    unannounced_bytes: isize,
    has_bulk_datagrams: bool,
    /// The foreground bytes of the sender's last `Backlog` frame, less those received since.
    backlog_bytes: usize,
    /// The recent foreground frames belong to a long message: 2 before its end, and 1 right after.
    long_frame_count: u8,
    /// The last foreground frame belongs to a response.
    is_response: bool,
    /// While long foreground messages are arriving, the bytes since they started.
    transfer: Option<(SenderGuard, usize)>,
    /// The most credit for their rest, beyond the window.
    max_transfer_bytes: usize,
    /// That of the last [`PathState`].
    reserved_bytes: usize,
    /// Credit that was granted, and whose frames have not arrived.
    outstanding_bytes: PerClass<isize>,
    /// What the bytes received so far allow for each background window.
    earned_window_bytes: PerClass<isize>,
    /// The classes that may have a deficit.
    is_active: PerClass<bool>,
    tickets: PerClass<ThrottleTicket>,
}

impl CreditIssuer {
    pub fn new(limit_bytes_per_second: Option<u64>, downlink: Option<Arc<Downlink>>) -> Self {
        CreditIssuer {
            limit_bytes_per_second: limit_bytes_per_second.map(|limit| limit as f64),
            downlink,
            foreground_window_bytes: INITIAL_CREDIT_BYTES,
            peak_window_bytes: INITIAL_CREDIT_BYTES,
            unannounced_bytes: 0,
            has_bulk_datagrams: false,
            backlog_bytes: 0,
            long_frame_count: 0,
            is_response: false,
            transfer: None,
            max_transfer_bytes: 0,
            reserved_bytes: 0,
            outstanding_bytes: [INITIAL_CREDIT_BYTES; CLASS_COUNT],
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
        self.has_bulk_datagrams |=
            header.kind.is_datagram() && header.get_frame_bytes() >= MIN_BULK_DATAGRAM_BYTES;
        if header.class == TrafficClass::Foreground {
            self.is_response = header.kind == FrameKind::Response;
            self.backlog_bytes = self.backlog_bytes.saturating_sub(header.get_frame_bytes());
            self.long_frame_count = if header.remaining_bytes > 0 && !header.kind.is_datagram() {
                2
            } else {
                self.long_frame_count.saturating_sub(1)
            };
            if let Some((_, received_bytes)) = &mut self.transfer {
                *received_bytes += header.get_frame_bytes();
            }
        }
    }

    /// Applies the sender's `Backlog` frame.
    pub fn record_backlog(&mut self, byte_count: u32) {
        self.backlog_bytes = byte_count as usize;
        self.is_active[TrafficClass::Foreground.get_priority_index()] = true;
    }

    /// Returns the bytes of `class` that the sender is known to have queued.
    fn count_missing_bytes(&self, decoder: &Decoder, class: TrafficClass) -> usize {
        let backlog_bytes = if class == TrafficClass::Foreground { self.backlog_bytes } else { 0 };
        decoder.get_missing_bytes(class).max(backlog_bytes)
    }

    /// Records bytes that the connection has received from the link.
    pub fn record_arrival(&self, byte_count: usize) {
        self.downlink
            .iter()
            .for_each(|downlink| downlink.record_arrival(byte_count, self.is_response));
    }

    /// Adapts the foreground credit to the downlink's rate and to the number of its senders.
    pub fn update_foreground_window(&mut self, decoder: &Decoder, path: PathState) {
        let PathState { round_trip, is_relayed, is_response_expected, reserved_bytes } = path;
        let limit = self.limit_bytes_per_second.unwrap_or(f64::INFINITY);
        // Every connection through NATs starts relayed, and most are punched before their first answer.
        let is_relayed = is_relayed && round_trip.is_some();
        let window_bytes = match self.downlink.as_ref().filter(|_| !self.has_bulk_datagrams) {
            Some(downlink) if is_relayed => downlink.get_bytes_per_second() * WIDE_WINDOW_SECONDS,
            Some(downlink) => downlink.get_bytes_per_second() * FOREGROUND_WINDOW_SECONDS,
            None => limit * WIDE_WINDOW_SECONDS,
        };
        let window_bytes =
            (window_bytes as isize).clamp(INITIAL_CREDIT_BYTES, UNLIMITED_CREDIT_BYTES);
        let index = TrafficClass::Foreground.get_priority_index();
        self.is_active[index] |= window_bytes > self.foreground_window_bytes;
        self.foreground_window_bytes = window_bytes;
        self.is_active[index] |=
            reserved_bytes > mem::replace(&mut self.reserved_bytes, reserved_bytes);
        if window_bytes - self.peak_window_bytes >= INITIAL_CREDIT_BYTES / 2 {
            let growth_bytes =
                window_bytes - mem::replace(&mut self.peak_window_bytes, window_bytes);
            self.unannounced_bytes += growth_bytes;
            self.outstanding_bytes[index] += growth_bytes;
        }
        // The relays pace relayed senders, whose rate therefore says little about the downlink.
        let is_long = self.count_missing_bytes(decoder, TrafficClass::Foreground) > CHUNK_BYTES
            || is_response_expected && self.long_frame_count > 0;
        let Some(downlink) = self.downlink.as_ref().filter(|_| is_long && !is_relayed) else {
            self.transfer = None;
            return;
        };
        let round_trip = round_trip.unwrap_or(DEFAULT_ROUND_TRIP);
        let (_, received_bytes) = self.transfer.get_or_insert_with(|| (downlink.add_sender(), 0));
        // The first sender of a read would otherwise get the shares of those that are about to start.
        self.max_transfer_bytes = (downlink.compute_share_bytes(round_trip))
            .saturating_sub(window_bytes as usize)
            .min(*received_bytes);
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
        append_grant(TrafficClass::Foreground, mem::take(&mut self.unannounced_bytes));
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

    /// Returns the bytes that `throttle` grants now, towards the sender's queued messages.
    fn buy_credit(
        &mut self,
        context: &mut Context,
        throttle: &Throttle,
        bytes_per_second: f64,
        class: TrafficClass,
        decoder: &Decoder,
    ) -> isize {
        let index = class.get_priority_index();
        let missing_bytes = self.count_missing_bytes(decoder, class);
        let max_credit_bytes = (bytes_per_second * MAX_CREDIT_SECONDS) as usize;
        let max_bytes = match class {
            TrafficClass::Foreground if self.transfer.is_some() => self.max_transfer_bytes,
            _ => max_credit_bytes,
        };
        let reserved_bytes = match class {
            TrafficClass::Foreground => self.reserved_bytes.min(max_credit_bytes),
            _ => 0,
        };
        let window_bytes = match class {
            TrafficClass::Foreground => self.foreground_window_bytes,
            _ => ((bytes_per_second * BACKGROUND_WINDOW_SECONDS) as isize)
                .clamp(INITIAL_CREDIT_BYTES, self.earned_window_bytes[index]),
        };
        let target_bytes = window_bytes + missing_bytes.min(max_bytes).max(reserved_bytes) as isize;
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

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;
    use crate::outbox::{Message, Outbox, TotalLimits};

    const LIMIT: u64 = 12_500_000;
    const PAGE_BYTES: usize = 200_000;

    /// The receiving end of a connection, whose sender has a page to send.
    struct PageTransfer {
        issuer: CreditIssuer,
        decoder: Decoder,
        granted_bytes: usize,
        sent_bytes: usize,
    }

    impl PageTransfer {
        fn new(downlink: &Arc<Downlink>) -> PageTransfer {
            let mut transfer = PageTransfer {
                issuer: CreditIssuer::new(Some(LIMIT), Some(downlink.clone())),
                decoder: Decoder::default(),
                granted_bytes: INITIAL_CREDIT_BYTES as usize,
                sent_bytes: 0,
            };
            transfer.collect_grants();
            transfer
        }

        fn collect_grants(&mut self) {
            let (throttle, mut signals) = (Throttle::default(), Vec::new());
            let context = &mut Context::from_waker(Waker::noop());
            self.issuer.update_foreground_window(&self.decoder, PathState::default());
            self.issuer.poll_grants(context, &throttle, &self.decoder, &mut signals);
            self.granted_bytes += signals.iter().map(|grant| grant.call_id as usize).sum::<usize>();
        }

        fn receive_frame(&mut self, header: Header) {
            let frame = [&header.encode()[..], &vec![0; header.chunk_bytes.into()]].concat();
            self.decoder.decode_frame(&mut &frame[..]).unwrap();
            self.issuer.record_frame(header);
            self.collect_grants();
        }

        /// Receives one chunk, if the sender has credit. Returns the bytes that may be in flight.
        fn receive_chunk(&mut self) -> usize {
            let get_credit = |this: &Self| this.granted_bytes.min(PAGE_BYTES) - this.sent_bytes;
            let chunk_bytes = get_credit(self).min(8_000);
            if chunk_bytes > 0 {
                self.sent_bytes += chunk_bytes;
                let header = Header {
                    class: TrafficClass::Foreground,
                    chunk_bytes: chunk_bytes as u16,
                    remaining_bytes: (PAGE_BYTES - self.sent_bytes) as u32,
                    ..Header::new_signal(FrameKind::Response)
                };
                self.receive_frame(header);
            }
            get_credit(self)
        }
    }

    #[tokio::test]
    async fn holders_of_a_read_stay_within_the_buffer_of_a_slow_downlink() {
        let downlink = Downlink::new(LIMIT);
        let mut transfers = [(); 11].map(|()| PageTransfer::new(&downlink));
        for _ in 0..PAGE_BYTES / 4_000 {
            let flight_bytes: usize = transfers.iter_mut().map(PageTransfer::receive_chunk).sum();
            // A round trip of 80 ms and a queue of 60 ms, at 25 Mbit/s.
            assert!(flight_bytes < 437_500, "{flight_bytes}");
        }
        assert!(transfers.iter().all(|transfer| transfer.sent_bytes == PAGE_BYTES));
    }

    #[tokio::test]
    async fn messages_behind_the_first_get_credit_from_a_backlog_report() {
        let (kind, class) = (FrameKind::Response, TrafficClass::Foreground);
        let mut outbox = Outbox::new(Default::default(), TotalLimits::new(None));
        let mut transfer = PageTransfer::new(&Downlink::new(LIMIT));
        for call_id in 0..10 {
            let payload = vec![0; 10_000].into();
            outbox.push_message(Message { kind, class, call_id, payload, progress: None });
        }
        let (mut round_count, mut added_bytes) = (0, INITIAL_CREDIT_BYTES as usize);
        while !outbox.is_empty() {
            let mut batch = Vec::new();
            outbox.add_credit(class, (transfer.granted_bytes - added_bytes) as u32);
            (round_count, added_bytes) = (round_count + 1, transfer.granted_bytes);
            outbox.pop_batch([usize::MAX; CLASS_COUNT], usize::MAX, &mut batch);
            for chunk in batch {
                transfer.receive_frame(chunk.header);
            }
            if let Some(report) = outbox.take_backlog_report() {
                transfer.issuer.record_backlog(report.call_id);
                transfer.collect_grants();
            }
        }
        // The window alone takes 5 round trips.
        assert!(round_count <= 4, "{round_count}");
        assert_eq!((outbox.take_backlog_report(), transfer.issuer.backlog_bytes), (None, 0));
    }

    #[tokio::test]
    async fn reserved_response_gets_its_credit_before_its_first_byte() {
        let PageTransfer { mut issuer, decoder, .. } = PageTransfer::new(&Downlink::new(LIMIT));
        let path = PathState { reserved_bytes: 60_000, ..PathState::default() };
        let (context, mut signals) = (&mut Context::from_waker(Waker::noop()), Vec::new());
        for _ in 0..2 {
            issuer.update_foreground_window(&decoder, path);
            issuer.poll_grants(context, &Throttle::default(), &decoder, &mut signals);
        }
        let granted_bytes: u32 = signals.iter().map(|grant| grant.call_id).sum();
        assert!((60_000..70_000).contains(&granted_bytes), "{granted_bytes}");
    }

    #[tokio::test]
    async fn only_sender_gets_credit_for_its_whole_page_before_half_has_arrived() {
        let mut transfer = PageTransfer::new(&Downlink::new(LIMIT));
        while transfer.granted_bytes < PAGE_BYTES {
            assert!(transfer.receive_chunk() > 0);
        }
        assert!(transfer.sent_bytes < PAGE_BYTES / 2, "{}", transfer.sent_bytes);
    }
}
