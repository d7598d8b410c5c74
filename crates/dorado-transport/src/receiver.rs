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

use crate::{
    compression::{decode_message, encode_message},
    connection::Connection,
    credit::CreditIssuer,
    delay::{DelayMeter, DelaySample},
    frame::{Decoder, Frame, FrameKind, Header},
    nat,
    pacer::Pacers,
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
        if matches!(header.kind, FrameKind::Request | FrameKind::Response) {
            frame.message = frame.message.map(decode_message).transpose()?;
        }
        match header.kind {
            FrameKind::Request | FrameKind::Service => {
                self.shared.record_use(&self.connection);
                if let Some(request) = frame.message {
                    self.start_handler(header, request)?;
                }
            }
            FrameKind::Response | FrameKind::Refusal | FrameKind::Abort => {
                self.connection.handle_answer(frame)?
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
            FrameKind::Pong | FrameKind::Withdrawal | FrameKind::Forward | FrameKind::Delivery => {}
            FrameKind::Close => {
                self.has_received_close = true;
                self.shared.pool.lock().drain_connection(self.connection.id);
            }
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
    fn start_handler(&self, header: Header, request: Bytes) -> Result<(), ConnectionError> {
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
            call.send_answer(Ok(handler.create_payload(sender, request, encode).await));
        });
        Ok(())
    }
}
