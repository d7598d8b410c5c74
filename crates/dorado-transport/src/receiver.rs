//! The receiving half of a driver, which applies each decoded frame.
//!
//! Nothing here waits, so a slow handler or a full outbox never stops the connection's input.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use dorado_core::PeerId;
use dorado_net::{ResponseEncoder, TrafficClass};
use rustc_hash::FxHashMap;

use crate::{
    compression::{decode_message, encode_message, read_message_length},
    connection::Connection,
    credit::CreditIssuer,
    delay::{DelayMeter, DelaySample},
    frame::{CHUNK_BYTES, Decoder, Frame, FrameKind, Header},
    nat,
    pacer::Pacers,
    request_memory::RequestCharge,
    tls::ConnectionError,
    transport::Shared,
};

pub(crate) struct Receiver {
    pub shared: Arc<Shared>,
    pub connection: Arc<Connection>,
    peer: PeerId,
    /// The address of the other end, unless the connection traverses NATs.
    pub source: Option<SocketAddr>,
    /// True while the connection passes through a relay.
    pub is_relayed: bool,
    pub decoder: Decoder,
    /// The charges of the incomplete requests by call id. `None` is a request that is being discarded.
    partial_requests: FxHashMap<u32, Option<RequestCharge>>,
    pub credit_issuer: CreditIssuer,
    /// The bytes of frames that used credit, since the driver last took the count.
    pub credited_bytes: usize,
    /// `None` on a connection within one machine, which has no link to protect.
    pub delay_meter: Option<DelayMeter>,
    pub is_pong_due: bool,
    pub has_received_close: bool,
    pub has_received_frame: bool,
}

impl Receiver {
    pub fn new(
        shared: Arc<Shared>,
        connection: Arc<Connection>,
        peer: PeerId,
        source: Option<SocketAddr>,
        is_paced: bool,
    ) -> Receiver {
        Receiver {
            credit_issuer: CreditIssuer::new(
                shared.options.download_bytes_per_second,
                shared.downlink.clone().filter(|_| is_paced),
            ),
            shared,
            connection,
            peer,
            source,
            is_relayed: false,
            decoder: Decoder::default(),
            partial_requests: FxHashMap::default(),
            credited_bytes: 0,
            delay_meter: is_paced.then(DelayMeter::new),
            is_pong_due: false,
            has_received_close: false,
            has_received_frame: false,
        }
    }

    pub fn consume_plaintext(&mut self, mut plaintext: &[u8]) -> Result<(), ConnectionError> {
        while let Some(frame) = self.decoder.decode_frame(&mut plaintext)? {
            if !std::mem::replace(&mut self.has_received_frame, true) {
                self.shared.pool.lock().record_confirmation(self.connection.id);
            }
            self.handle_frame(frame)?;
        }
        Ok(())
    }

    fn handle_frame(&mut self, mut frame: Frame) -> Result<(), ConnectionError> {
        let header = frame.header;
        if header.uses_credit() {
            self.credit_issuer.record_frame(header);
            self.credited_bytes += header.get_frame_bytes();
        }
        if header.kind.is_datagram() {
            return self.handle_datagram(frame);
        }
        self.shared.received_bytes[header.class.get_counter_index()]
            .fetch_add(header.get_frame_bytes() as u64, Ordering::Relaxed);
        if let Some(meter) = self.delay_meter.as_mut().filter(|_| header.is_paced()) {
            meter.record_delivery(header.get_frame_bytes());
        }
        if header.kind == FrameKind::Response {
            frame.message = frame.message.map(decode_message).transpose()?;
        }
        match header.kind {
            FrameKind::Request => self.handle_request_chunk(frame)?,
            FrameKind::Service => {
                self.shared.record_use(&self.connection);
                if let Some(request) = frame.message {
                    self.start_handler(header, request, None)?;
                }
            }
            FrameKind::Withdrawal => drop(self.partial_requests.remove(&header.call_id)),
            FrameKind::Response | FrameKind::Refusal | FrameKind::Abort => {
                self.connection.handle_answer(frame)?;
                // A buffer has the whole length of its response, and the `Abort` may come much later.
                self.decoder.discard_responses(|call_id| self.connection.is_abandoned(call_id));
            }
            FrameKind::Credit => self.connection.add_credit(header.class, header.call_id),
            FrameKind::Backlog => self.credit_issuer.record_backlog(header.call_id),
            FrameKind::Cancel => self.connection.cancel_response(header.call_id),
            FrameKind::Timestamp => {
                if let Some(meter) = &mut self.delay_meter {
                    let sample = meter.record_timestamp(header.call_id);
                    self.record_sample(
                        &self.shared.download_pacers,
                        &self.shared.received_bytes,
                        sample,
                    );
                }
            }
            FrameKind::DelayReport => {
                let sample = DelaySample::decode(header.call_id);
                if self.is_relayed {
                    self.shared.nat.relay_share.record_delay(self.connection.id, sample.delay_ms);
                }
                self.record_sample(&self.shared.upload_pacers, &self.shared.sent_bytes, sample);
            }
            FrameKind::Ping => self.is_pong_due = true,
            FrameKind::Pong | FrameKind::Forward | FrameKind::Delivery => {}
            FrameKind::Close => {
                self.has_received_close = true;
                self.shared.pool.lock().drain_connection(self.connection.id);
            }
        }
        Ok(())
    }

    /// Charges a chunk of a request, and starts its handler after the last. A short request needs no charge.
    fn handle_request_chunk(
        &mut self,
        Frame { header, message }: Frame,
    ) -> Result<(), ConnectionError> {
        self.shared.record_use(&self.connection);
        let memory = &self.shared.request_memory;
        let earlier_charge = self.partial_requests.remove(&header.call_id);
        let is_discarded = matches!(earlier_charge, Some(None));
        let take_charge =
            || earlier_charge.unwrap_or_else(|| Some(memory.create_charge(header.class)));
        let Some(payload) = message else {
            let charge =
                take_charge().and_then(|charge| charge.add_bytes(header.chunk_bytes.into()));
            if charge.is_none() {
                self.decoder.discard_request(header.call_id);
            }
            self.partial_requests.insert(header.call_id, charge);
            return Ok(());
        };
        let byte_count = read_message_length(&payload)?;
        if byte_count <= CHUNK_BYTES && !is_discarded {
            return self.start_handler(header, decode_message(payload)?, None);
        }
        if let Some(charge) = take_charge().and_then(|charge| charge.raise_to(byte_count)) {
            return self.start_handler(header, decode_message(payload)?, Some(charge));
        }
        if let Some(call) = self.connection.admit_request(header, 0)? {
            call.send_answer(Err(format!(
                "the requests of all connections exceed the peer's limit of {} bytes",
                memory.max_bytes
            )));
        }
        Ok(())
    }

    /// The bytes of a datagram are counted by the connection that it belongs to.
    fn handle_datagram(&self, Frame { header, message }: Frame) -> Result<(), ConnectionError> {
        if self.source.is_none() {
            return Err(ConnectionError::Protocol(
                "datagram on a connection through NATs".to_owned(),
            ));
        }
        let Some(payload) = message else { return Ok(()) };
        self.shared.record_use(&self.connection);
        match header.kind {
            FrameKind::Forward => {
                nat::forward_datagram(&self.shared, self.peer, header.call_id, payload)
            }
            _ => nat::receive_datagram(&self.shared, self.peer, header.call_id, payload),
        }
    }

    fn record_sample(&self, pacers: &Pacers, counters: &[AtomicU64; 4], sample: DelaySample) {
        // A relayed connection times its foreground frames too, which show no background rate.
        if self.is_relayed && sample.delivered_bytes == 0 {
            return;
        }
        let counter = &counters[TrafficClass::Foreground.get_counter_index()];
        let pacer = pacers.get_pacer(self.is_relayed);
        pacer.record_sample(self.connection.id, sample, counter.load(Ordering::Relaxed));
    }

    /// Runs the handler in its own task, so that a failure of the connection does not cancel it.
    fn start_handler(
        &self,
        header: Header,
        request: Bytes,
        charge: Option<RequestCharge>,
    ) -> Result<(), ConnectionError> {
        let Some(call) = self.connection.admit_request(header, request.len())? else {
            return Ok(());
        };
        if header.kind == FrameKind::Service {
            let answer = nat::answer_request(self.shared.clone(), self.peer, self.source, request);
            tokio::spawn(async move {
                call.send_answer(answer.await.map(|reply| encode_message(reply, false)))
            });
            return Ok(());
        }
        let Some(handler) = self.shared.handler.read().clone() else {
            call.send_answer(Err("the peer is not serving requests yet".to_owned()));
            return Ok(());
        };
        let (sender, is_link_slow) = (self.peer, self.shared.is_link_slow(self.source));
        let encode: ResponseEncoder = match is_link_slow {
            true => |response| encode_message(response, true),
            false => |response| encode_message(response, false),
        };
        tokio::spawn(async move {
            let payload = handler.create_payload(sender, request, encode).await;
            drop(charge);
            call.send_answer(Ok(payload));
        });
        Ok(())
    }
}
