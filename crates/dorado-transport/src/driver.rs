//! The task that moves one established connection's frames.
//!
//! Each poll makes at most one socket read and one batch of writes, so connections share a thread
//! fairly. Reading never waits for writing, so two ends cannot deadlock. An end sends `Close` only
//! when it has no outstanding call and can get no new one. So once `Close` has passed in both
//! directions, dropping the socket loses nothing.

use std::{
    future::poll_fn,
    mem,
    pin::Pin,
    sync::{Arc, atomic::Ordering},
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use dorado_net::TrafficClass;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::{
    connection::{Connection, Phase, Status},
    credit::PathState,
    frame::{FrameKind, Header},
    limiter::{RateLimiter, Ticket},
    liveness::{Liveness, TickAction, get_next_tick},
    outbox::Chunk,
    pacer::Pacers,
    priority::PerClass,
    receiver::Receiver,
    socket::{PacketOverhead, Socket},
    throttle::{Throttle, ThrottleTicket},
    tls::{ConnectionError, MAX_IO_BYTES, Session, TlsStream},
    transport::Shared,
};

/// The download reservation after a short read. It is small so that a connection with little
/// input does not delay the others by reserving bytes that it returns.
const MIN_READ_BYTES: usize = 2 << 10;
/// How often an idle QUIC connection counts its keep-alives.
const IDLE_COUNT_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct Driver {
    stream: TlsStream,
    receiver: Receiver,
    liveness: Liveness,
    /// The next tick while `is_ticking`. Otherwise `idle_deadline`, or an earlier count of packets.
    timer: Pin<Box<Sleep>>,
    idle_deadline: Instant,
    /// What this connection has added to [`Shared::link_bytes`].
    link_bytes: u64,
    is_ticking: bool,
    is_ping_due: bool,
    /// Bytes have arrived since the last tick.
    has_recent_input: bool,
    /// The other end cannot see how its socket buffer drains, so it is told that a message is arriving.
    is_delivery_report_due: bool,
    has_sent_close: bool,
    /// The last read completed no TLS record.
    has_partial_record: bool,
    read_reservation_bytes: usize,
    download_ticket: Ticket,
    upload_tickets: PerClass<ThrottleTicket>,
    limiters: Limiters,
    overhead: PacketOverhead,
}

/// The limiters that apply to one connection.
struct Limiters {
    upload: Throttle,
    download: Throttle,
}

impl Limiters {
    /// A relayed connection is charged to the download limit as datagrams on the connection to its
    /// relay. There its classes cannot be told apart, so it pays for its upload in advance.
    fn select(receiver: &Receiver) -> Limiters {
        let Receiver { shared, is_relayed, delay_meter, .. } = receiver;
        let create_throttle = |pacers: &Pacers, limit: Option<Arc<RateLimiter>>| Throttle {
            pacer: delay_meter.is_some().then(|| pacers.get_pacer(*is_relayed).limiter.clone()),
            relay: None,
            limit,
        };
        let download_limiter = shared.download_limiter.clone().filter(|_| !is_relayed);
        Limiters {
            upload: Throttle {
                relay: is_relayed.then(|| shared.nat.relay_share.limiter.clone()),
                ..create_throttle(&shared.upload_pacers, shared.upload_limiter.clone())
            },
            download: create_throttle(&shared.download_pacers, download_limiter),
        }
    }
}

impl Driver {
    /// Returns the driver of a connection whose handshake is complete.
    pub fn new(
        shared: &Arc<Shared>,
        connection: &Arc<Connection>,
        session: Session,
    ) -> Result<Box<Driver>, ConnectionError> {
        let socket = &session.stream.socket;
        let source = socket.get_direct_address()?;
        let overhead = socket.get_packet_overhead()?;
        let is_paced = !socket.is_local()?;
        #[cfg(test)]
        let is_paced = is_paced || shared.is_loopback_paced.load(Ordering::Relaxed);
        shared.pool.lock().record_handshake(connection.id, &session);
        let mut receiver =
            Receiver::new(shared.clone(), connection.clone(), session.peer, source, is_paced);
        receiver.is_relayed = socket.is_relayed();
        let handshake_bytes = session.handshake_bytes.sent + session.handshake_bytes.received;
        let link_bytes = overhead.get_link_bytes(handshake_bytes);
        shared.link_bytes.fetch_add(link_bytes, Ordering::Relaxed);
        let limiters = Limiters::select(&receiver);
        if let Some(limiter) = limiters.upload.limit.as_ref().filter(|_| !receiver.is_relayed) {
            limiter.settle_reservation(0, session.handshake_bytes.sent);
        }
        if let Some(limiter) = &limiters.download.limit {
            limiter.settle_reservation(0, session.handshake_bytes.received);
        }
        receiver.consume_plaintext(&session.early_plaintext)?;
        Ok(Box::new(Driver {
            stream: session.stream,
            receiver,
            liveness: Liveness::default(),
            timer: Box::pin(sleep_until(get_next_tick(
                shared.started_at,
                shared.get_silence_timeout(),
            ))),
            idle_deadline: Instant::now(),
            link_bytes,
            is_ticking: true,
            is_ping_due: false,
            has_recent_input: false,
            is_delivery_report_due: false,
            has_sent_close: false,
            has_partial_record: false,
            read_reservation_bytes: MIN_READ_BYTES,
            download_ticket: Ticket::default(),
            upload_tickets: Default::default(),
            limiters,
            overhead,
        }))
    }

    /// Runs the connection until both ends have closed it, or it fails.
    pub async fn run_until_closed(mut self: Box<Self>) -> Result<(), ConnectionError> {
        self.receiver.connection.record_establishment();
        poll_fn(|context| match self.run_step(context) {
            Ok(false) => Poll::Pending,
            Err(ConnectionError::Io(_) | ConnectionError::EndOfStream) if self.may_be_evicted() => {
                Poll::Ready(Err(ConnectionError::Evicted))
            }
            result => Poll::Ready(result.map(drop)),
        })
        .await
    }

    /// Returns true if the other end's connection limit can explain an abrupt close. That end does not
    /// wait for the answer to its `Close`, and evicts handshakes that this end has completed.
    fn may_be_evicted(&self) -> bool {
        self.receiver.has_received_close || !self.receiver.has_received_frame
    }

    /// Makes progress and registers for every event. Returns true when the connection is complete.
    fn run_step(&mut self, context: &mut Context) -> Result<bool, ConnectionError> {
        if self.stream.socket.is_relayed() != self.receiver.is_relayed {
            self.receiver.is_relayed ^= true;
            self.receiver.connection.is_relayed.store(self.receiver.is_relayed, Ordering::Relaxed);
            self.limiters = Limiters::select(&self.receiver);
            (self.download_ticket, self.upload_tickets) = Default::default();
        }
        let has_received = self.receive_frames(context)?;
        let status = self.receiver.connection.watch_status(context.waker());
        if status.phase == Phase::Closed {
            return Err(ConnectionError::Shutdown);
        }
        self.check_timer(context, &status, has_received)?;
        self.send_frames(context, &status)?;
        Ok(self.has_sent_close
            && self.receiver.has_received_close
            && !self.stream.has_unsent_records())
    }

    /// Reads from the socket once, within the download limit. Returns true if it had input.
    fn receive_frames(&mut self, context: &mut Context) -> Result<bool, ConnectionError> {
        if self.stream.socket.poll_readable(context)?.is_pending() {
            return Ok(false);
        }
        if let Socket::Quic(stream) = &self.stream.socket {
            // QUIC migrates a connection when its dialler changes address.
            self.receiver.source = stream.get_direct_address();
        }
        if self.receiver.source.is_some() {
            self.receiver.shared.nat.has_direct_input.store(true, Ordering::Relaxed);
        }
        let mut max_bytes = MAX_IO_BYTES;
        if let Some(limiter) = &self.limiters.download.limit {
            // Other classes are paid for with credit and refunded below, so the rest is control.
            // A connection with little input goes first.
            let (ticket, class) = (&mut self.download_ticket, TrafficClass::Control);
            let byte_count = self.read_reservation_bytes;
            match limiter.poll_reserve(context, ticket, class, byte_count, byte_count) {
                Poll::Ready(reserved_bytes) => max_bytes = reserved_bytes,
                Poll::Pending => return Ok(false),
            }
        }
        let mut has_plaintext = false;
        let result = self.stream.poll_receive(context, max_bytes, |plaintext| {
            has_plaintext = true;
            self.receiver.consume_plaintext(plaintext)
        })?;
        let read_bytes = if let Poll::Ready(read_bytes) = result { read_bytes } else { 0 };
        let credited_bytes = mem::take(&mut self.receiver.credited_bytes);
        if let Some(limiter) =
            self.limiters.upload.limit.as_ref().filter(|_| !self.receiver.is_relayed)
        {
            limiter.charge_acknowledgements(self.overhead.get_acknowledgement_bytes(read_bytes));
        }
        if let Some(limiter) = &self.limiters.download.limit {
            let used_bytes = read_bytes + self.overhead.get_header_bytes(read_bytes);
            limiter.settle_reservation(max_bytes + credited_bytes, used_bytes);
            self.read_reservation_bytes = if read_bytes == max_bytes || credited_bytes > 0 {
                MAX_IO_BYTES
            } else {
                MIN_READ_BYTES
            };
        }
        if read_bytes > 0 {
            // Relayed bytes are counted by the connection to the relay.
            if !self.receiver.is_relayed {
                self.receiver.credit_issuer.record_arrival(read_bytes);
            }
            self.add_link_bytes(self.overhead.get_link_bytes(read_bytes));
            self.liveness.record_receive();
            self.has_partial_record = !has_plaintext;
            self.has_recent_input = true;
            if self.stream.socket.poll_readable(context)?.is_ready() {
                context.waker().wake_by_ref();
            }
        }
        Ok(read_bytes > 0)
    }

    fn add_link_bytes(&mut self, byte_count: u64) {
        self.link_bytes += byte_count;
        self.receiver.shared.link_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    fn check_timer(
        &mut self,
        context: &mut Context,
        status: &Status,
        has_received: bool,
    ) -> Result<(), ConnectionError> {
        let Receiver { shared, connection, decoder, .. } = &mut self.receiver;
        let is_throttled = self.download_ticket.is_waiting();
        let is_busy = status.has_outgoing_calls
            || status.has_incoming_calls
            || status.phase == Phase::Draining
            || is_throttled
            || self.has_partial_record
            || decoder.has_partial_input()
            || self.stream.has_unsent_records();
        let get_tick_time = || get_next_tick(shared.started_at, shared.get_silence_timeout());
        if !self.is_ticking && (is_busy || has_received) {
            self.is_ticking = true;
            self.timer.set(sleep_until(get_tick_time()));
        }
        if self.timer.as_mut().poll(context).is_pending() {
            return Ok(());
        }
        if self.is_ticking {
            connection.discard_withdrawn_requests();
            if let Socket::Quic(stream) = &mut self.stream.socket
                && is_busy
                && stream.has_received_packets()
            {
                self.liveness.record_receive();
            }
            self.is_delivery_report_due = mem::take(&mut self.has_recent_input)
                && (self.has_partial_record || decoder.has_partial_input());
            match self.liveness.handle_tick(is_busy, is_throttled) {
                TickAction::Continue => {}
                TickAction::SendPing => self.is_ping_due = true,
                TickAction::Fail => {
                    return Err(ConnectionError::Silence(shared.get_silence_timeout()));
                }
                TickAction::StopTicking => {
                    self.is_ticking = false;
                    self.idle_deadline = Instant::now() + shared.options.idle_timeout;
                    self.stream.release_memory();
                    decoder.release_memory();
                    connection.release_memory();
                    shared.pool.lock().evict_excess_connections(None);
                }
            }
        } else if Instant::now() >= self.idle_deadline {
            shared.pool.lock().drain_connection(connection.id);
        }
        self.timer.set(sleep_until(match &self.stream.socket {
            _ if self.is_ticking => get_tick_time(),
            Socket::Quic(_) => self.idle_deadline.min(Instant::now() + IDLE_COUNT_INTERVAL),
            Socket::Tcp(_) => self.idle_deadline,
        }));
        // Keep-alives, hole punching and retransmissions belong to no frame.
        if let Socket::Quic(stream) = &self.stream.socket {
            self.add_link_bytes(stream.get_link_bytes().saturating_sub(self.link_bytes));
        }
        // The next poll registers the new timer.
        context.waker().wake_by_ref();
        Ok(())
    }

    /// Writes one batch, if the previous one has left and the upload limit allows.
    fn send_frames(
        &mut self,
        context: &mut Context,
        status: &Status,
    ) -> Result<(), ConnectionError> {
        if self.stream.poll_flush(context)?.is_pending() {
            return Ok(());
        }
        let allowances = self.reserve_upload(context, status);
        let (mut batch, has_backlog) = self
            .receiver
            .connection
            .pop_batch(allowances, self.limiters.upload.is_applied_to(TrafficClass::Foreground));
        let is_reservation_used = !batch.is_empty();
        self.append_signals(context, status, &mut batch);
        if batch.is_empty() && allowances == PerClass::default() {
            return Ok(());
        }
        let wire_bytes = if batch.is_empty() { 0 } else { self.stream.encrypt_batch(&batch)? };
        self.add_link_bytes(self.overhead.get_link_bytes(wire_bytes));
        let shared = &self.receiver.shared;
        if let Some(limiter) = &self.limiters.download.limit {
            limiter.charge_acknowledgements(self.overhead.get_acknowledgement_bytes(wire_bytes));
        }
        if let Some(limiter) = &self.limiters.upload.limit {
            let used_bytes = if self.receiver.is_relayed {
                shared.nat.prepayment.add_bytes(wire_bytes, limiter.get_bytes_per_second());
                wire_bytes
            } else {
                wire_bytes + self.overhead.get_header_bytes(wire_bytes)
                    - shared.nat.prepayment.take_bytes(&batch)
            };
            limiter.settle_reservation(allowances.iter().sum(), used_bytes);
        }
        if let Some(limiter) = &self.limiters.upload.relay {
            let control_bytes = allowances[TrafficClass::Control.get_priority_index()];
            let used_bytes = wire_bytes + self.overhead.get_header_bytes(wire_bytes);
            limiter
                .settle_reservation(allowances.iter().sum::<usize>() - control_bytes, used_bytes);
        }
        if let Some(limiter) = &self.limiters.upload.pacer {
            let reserved_bytes: usize = (TrafficClass::ALL.into_iter().zip(allowances))
                .filter_map(|(class, byte_count)| class.is_background().then_some(byte_count))
                .sum();
            if reserved_bytes > 0 {
                let headers = batch.iter().map(|chunk| chunk.header).filter(Header::is_paced);
                let used_bytes = headers.map(|header| header.get_frame_bytes()).sum();
                limiter.settle_reservation(reserved_bytes, used_bytes);
            }
        }
        for Chunk { header, .. } in batch.iter().filter(|chunk| !chunk.header.kind.is_datagram()) {
            shared.sent_bytes[header.class.get_counter_index()]
                .fetch_add(header.get_frame_bytes() as u64, Ordering::Relaxed);
        }
        self.liveness.record_send();
        if self.stream.poll_flush(context)?.is_ready() && has_backlog && is_reservation_used {
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    /// Returns the bytes that each class may send now.
    fn reserve_upload(&mut self, context: &mut Context, status: &Status) -> PerClass<usize> {
        let connection = &self.receiver.connection;
        let max_batch_bytes = self.stream.socket.get_max_batch_bytes().unwrap_or(usize::MAX);
        TrafficClass::ALL.map(|class| {
            let index = class.get_priority_index();
            let (throttle, max_bytes) =
                (&self.limiters.upload, status.sendable_bytes[index].min(max_batch_bytes));
            if max_bytes == 0 || !throttle.is_applied_to(class) {
                return max_bytes;
            }
            if class == TrafficClass::Control && status.is_control_expedited {
                throttle.limit.iter().for_each(|limiter| limiter.settle_reservation(0, max_bytes));
                return max_bytes;
            }
            let remaining_bytes = connection.get_shortest_remainder(class);
            let ticket = &mut self.upload_tickets[index];
            match throttle.poll_reserve(context, ticket, class, max_bytes, remaining_bytes) {
                Poll::Ready(reserved_bytes) => reserved_bytes,
                Poll::Pending => 0,
            }
        })
    }

    /// Appends the signals that are due. They do not wait for the upload limit, so that a throttled
    /// peer is never silent.
    fn append_signals(&mut self, context: &mut Context, status: &Status, batch: &mut Vec<Chunk>) {
        let path = PathState {
            round_trip: status.round_trip,
            is_relayed: self.receiver.is_relayed,
            is_response_expected: status.has_outgoing_foreground_calls,
            reserved_bytes: status.reserved_bytes,
        };
        let Receiver { credit_issuer, decoder, delay_meter, .. } = &mut self.receiver;
        let mut signals = Vec::new();
        credit_issuer.update_foreground_window(decoder, path);
        credit_issuer.poll_grants(context, &self.limiters.download, decoder, &mut signals);
        if let Some(meter) = delay_meter {
            let is_paced = |Chunk { header, .. }: &Chunk| {
                header.is_paced()
                    || path.is_relayed && header.uses_credit() && header.remaining_bytes > 0
            };
            meter.append_signals(batch.iter().any(is_paced), &mut signals);
        }
        if delay_meter.is_some() {
            signals.extend(self.receiver.connection.take_backlog_report());
        }
        if mem::take(&mut self.is_delivery_report_due) {
            signals.push(Header {
                class: TrafficClass::Foreground,
                ..Header::new_signal(FrameKind::Credit)
            });
        }
        let is_close_due =
            status.phase == Phase::Draining && !status.has_outgoing_calls && !self.has_sent_close;
        self.has_sent_close |= is_close_due;
        for (kind, is_due) in [
            (FrameKind::Pong, mem::take(&mut self.receiver.is_pong_due)),
            (FrameKind::Ping, mem::take(&mut self.is_ping_due)),
            (FrameKind::Close, is_close_due),
        ] {
            if is_due {
                signals.push(Header::new_signal(kind));
            }
        }
        batch.extend(signals.into_iter().map(|header| Chunk { header, payload: Bytes::new() }));
    }
}
