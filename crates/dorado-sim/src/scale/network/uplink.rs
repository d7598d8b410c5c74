//! Sends one host's messages a segment at a time, in the order of the production transport, as far
//! as each connection's handshake and congestion window allow.

use std::mem;

use bytes::Bytes;
use dorado_net::{
    CHUNK_BYTES, CallError, Progress, TrafficClass,
    priority::{ClassSelector, PerClass, ShortestFirstQueue},
};

use super::{Content, Packet, Segment, endpoint::Stack, pool::NEVER_NS};
use crate::scale::critical_path::SenderDelays;

/// The packets that one event carries. It is the resolution of the model, and no protocol constant.
const SEGMENT_PACKET_COUNT: usize = 4;
/// A lost packet with no successor is repeated by a tail loss probe, after this many round trips.
const TAIL_LOSS_ROUND_TRIPS: u64 = 2;

/// A request or a response, with its unsent bytes.
pub(super) struct Transfer {
    peer: usize,
    call_id: u64,
    class: TrafficClass,
    /// The progress of a request's call. A response has none.
    progress: Option<Progress>,
    is_response: bool,
    payload: Bytes,
    sent_bytes: usize,
    /// The payload with its framing.
    stream_bytes: usize,
    /// When the last of its lost packets is sent again.
    retransmission_ns: u64,
    /// When its present wait began.
    waiting_since_ns: u64,
    delays: SenderDelays,
}

enum Item {
    Message(Transfer),
    /// A packet of two other hosts, for which this one is the relay.
    Forward(Packet, usize),
}

impl Item {
    fn get_remaining_bytes(&self) -> usize {
        match self {
            Item::Message(transfer) => transfer.stream_bytes - transfer.sent_bytes,
            // The packets of relayed connections keep their order.
            Item::Forward(..) => 0,
        }
    }
}

#[derive(Default)]
pub(super) struct Uplink {
    queues: PerClass<ShortestFirstQueue<Item>>,
    selector: ClassSelector,
    idle_from_ns: u64,
    is_turn_scheduled: bool,
}

/// A message for [`Stack::queue_message`].
pub(super) struct Message {
    pub peer: usize,
    pub call_id: u64,
    pub class: TrafficClass,
    pub progress: Option<Progress>,
    pub is_response: bool,
    pub payload: Bytes,
    /// The time for which a response's handler ran.
    pub handler_ns: u64,
}

impl Stack<'_> {
    pub(super) fn queue_message(&mut self, message: Message) {
        let Message { peer, call_id, class, progress, is_response, payload, handler_ns } = message;
        let chunk_count = payload.len().div_ceil(CHUNK_BYTES).max(1);
        let stream_bytes = payload.len() + chunk_count * self.network.model.chunk_overhead_bytes;
        self.state.counters.queued_bytes += stream_bytes as u64;
        self.queue_transfer(Transfer {
            peer,
            call_id,
            class,
            progress,
            is_response,
            payload,
            sent_bytes: 0,
            stream_bytes,
            retransmission_ns: 0,
            waiting_since_ns: self.now_ns,
            delays: SenderDelays { queue_ns: handler_ns, window_ns: 0 },
        });
        self.send_segments();
    }

    pub(super) fn forward_packet(&mut self, packet: Packet, wire_bytes: usize) {
        let queue = &mut self.state.uplink.queues[TrafficClass::Foreground.get_priority_index()];
        queue.push_item(Item::Forward(packet, wire_bytes));
        self.send_segments();
    }

    /// Discards the unsent rest of the response to the call `call_id` of `peer`.
    pub(super) fn cancel_response(&mut self, peer: usize, call_id: u64) {
        let is_match = |t: &Transfer| t.is_response && t.peer == peer && t.call_id == call_id;
        let queued = self.state.uplink.queues.iter_mut().find_map(|queue| {
            queue.remove_item(|item| matches!(item, Item::Message(t) if is_match(t)))
        });
        let transfer = match queued {
            Some(Item::Message(transfer)) => Some(transfer),
            _ => (self.state.pool.connections.get_mut(&peer))
                .and_then(|c| c.blocked_transfers.extract_if(.., |t| is_match(t)).next()),
        };
        if let Some(transfer) = transfer {
            self.discard_transfer(&transfer);
            self.end_call(peer);
        }
    }

    pub(super) fn discard_transfer(&mut self, transfer: &Transfer) {
        self.state.counters.queued_bytes -= (transfer.stream_bytes - transfer.sent_bytes) as u64;
    }

    /// Occupies the uplink with `wire_bytes`, and returns when the last of them has left.
    pub(super) fn charge_uplink(&mut self, wire_bytes: usize) -> u64 {
        let bytes_per_second = self.network.sites[self.index].link.uplink_bytes_per_second;
        let uplink = &mut self.state.uplink;
        uplink.idle_from_ns = uplink.idle_from_ns.max(self.now_ns)
            + wire_bytes as u64 * 1_000_000_000 / bytes_per_second;
        uplink.idle_from_ns
    }

    fn queue_transfer(&mut self, transfer: Transfer) {
        let queue = &mut self.state.uplink.queues[transfer.class.get_priority_index()];
        queue.push_item(Item::Message(transfer));
    }

    /// Sends until the uplink is busy or nothing waits for it.
    fn send_segments(&mut self) {
        while !self.state.uplink.is_turn_scheduled {
            let uplink = &mut self.state.uplink;
            let is_ready = uplink.queues.each_ref().map(|queue| !queue.is_empty());
            let Some(class_index) = uplink.selector.select_class(is_ready) else { return };
            if uplink.idle_from_ns > self.now_ns {
                uplink.is_turn_scheduled = true;
                return self.schedule_action(self.state.uplink.idle_from_ns, |stack| {
                    stack.state.uplink.is_turn_scheduled = false;
                    stack.send_segments();
                });
            }
            let wire_bytes = match uplink.queues[class_index].pop_item(Item::get_remaining_bytes) {
                Some(Item::Message(transfer)) => self.advance_transfer(transfer),
                Some(Item::Forward(mut packet, wire_bytes)) => {
                    self.state.counters.forwarded_bytes += wire_bytes as u64;
                    packet.arrival_ns = self.charge_uplink(wire_bytes) + self.network.latency_ns;
                    self.network.send_packet(packet.target, packet);
                    wire_bytes
                }
                None => unreachable!("the class is ready"),
            };
            self.state.uplink.selector.record_turn(is_ready, class_index, wire_bytes);
        }
    }

    /// Sends the next segment of `transfer` if its connection allows, and returns its wire bytes.
    fn advance_transfer(&mut self, mut transfer: Transfer) -> usize {
        let (network, now_ns, peer) = (self.network, self.now_ns, transfer.peer);
        if transfer.progress.as_ref().is_some_and(Progress::is_withdrawn) {
            self.discard_transfer(&transfer);
            self.finish_call(transfer.call_id, Err(CallError::Refused("withdrawn".into())));
            return 0;
        }
        let Some(connection) = self.state.pool.connections.get_mut(&peer) else {
            self.discard_transfer(&transfer);
            return 0;
        };
        transfer.delays.queue_ns += now_ns.saturating_sub(transfer.waiting_since_ns);
        transfer.waiting_since_ns = now_ns;
        let capacity = match connection.ready_ns > now_ns {
            true => Err(connection.ready_ns),
            false => connection.window.poll_capacity(&network.model, now_ns),
        };
        match capacity {
            Ok(free_bytes) => {
                let byte_count = (transfer.stream_bytes - transfer.sent_bytes)
                    .min(free_bytes)
                    .min(SEGMENT_PACKET_COUNT * network.model.packet_payload_bytes);
                let round_trip_ns = network.get_round_trip_ns(self.index, peer);
                connection.window.record_segment(&network.model, now_ns, round_trip_ns, byte_count);
                self.send_segment(transfer, byte_count)
            }
            Err(retry_ns) => {
                connection.blocked_transfers.push(transfer);
                if connection.blocked_transfers.len() == 1 && retry_ns != NEVER_NS {
                    self.schedule_action(retry_ns, move |stack| stack.unblock_transfers(peer));
                }
                0
            }
        }
    }

    fn unblock_transfers(&mut self, peer: usize) {
        let Some(connection) = self.state.pool.connections.get_mut(&peer) else { return };
        for mut transfer in mem::take(&mut connection.blocked_transfers) {
            transfer.delays.window_ns += self.now_ns - transfer.waiting_since_ns;
            transfer.waiting_since_ns = self.now_ns;
            self.queue_transfer(transfer);
        }
        self.send_segments();
    }

    fn send_segment(&mut self, mut transfer: Transfer, byte_count: usize) -> usize {
        let network = self.network;
        let Transfer { peer, call_id, class, is_response, .. } = transfer;
        let packet_count = network.model.count_packets(byte_count);
        let wire_bytes = byte_count + packet_count * network.model.packet_header_bytes;
        let mut departure_ns = self.charge_uplink(wire_bytes);
        self.state.counters.sent_bytes[class.get_counter_index()] += byte_count as u64;
        self.state.counters.queued_bytes -= byte_count as u64;
        let first_chunk_index = transfer.sent_bytes / CHUNK_BYTES;
        transfer.sent_bytes += byte_count;
        transfer.waiting_since_ns = departure_ns;
        let ends_chunk = transfer.sent_bytes / CHUNK_BYTES > first_chunk_index;
        let is_last = transfer.sent_bytes == transfer.stream_bytes;
        if self.state.random.generate_bool(packet_count as f64 * network.loss_rate) {
            let round_trips = if is_last { TAIL_LOSS_ROUND_TRIPS } else { 1 };
            transfer.retransmission_ns =
                departure_ns + round_trips * network.get_round_trip_ns(self.index, peer);
        }
        let mut message = None;
        if is_last {
            departure_ns = departure_ns.max(transfer.retransmission_ns);
            message = Some(Box::new((transfer.payload, transfer.delays)));
            if is_response {
                self.end_call(peer);
            }
        } else {
            transfer.progress.iter().filter(|_| ends_chunk).for_each(Progress::record_chunk);
            self.queue_transfer(transfer);
        }
        let segment = Segment { call_id, class, is_response, wire_bytes, ends_chunk, message };
        let packet = Packet {
            arrival_ns: departure_ns + network.latency_ns,
            source: self.index,
            target: peer,
            content: Content::Segment(segment),
        };
        let relay = network.is_relayed(self.index, peer).then(|| network.find_relay(self.index));
        network.send_packet(relay.flatten().unwrap_or(peer), packet);
        wire_bytes
    }
}
