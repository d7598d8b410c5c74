//! What one transport protocol charges for a connection: its setup, its headers and its slow start.
//!
//! Every parameter is a constant of the protocol or a count of its message flights. Another
//! transport is another [`ConnectionModel`].

use std::{collections::VecDeque, time::Duration};

use dorado_net::FRAME_HEADER_BYTES;

/// The header, the content type and the authentication tag of a record of TLS 1.3.
const TLS_RECORD_OVERHEAD_BYTES: usize = 5 + 1 + 16;

/// The parameters of a transport protocol.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionModel {
    /// Round trips from the start of a dial until its first request may leave.
    pub handshake_round_trips: f64,
    /// The same for a destination behind a NAT and a reachable dialler, once the dialler is
    /// connected to the destination's relay.
    pub dial_back_round_trips: f64,
    /// The same for two peers behind NATs, whose request then takes a punched or a relayed path.
    pub introduction_round_trips: f64,
    /// The bytes that each end sends in a handshake.
    pub handshake_bytes: usize,
    /// The delay after a lost packet of a handshake, for which no round trip is known yet.
    pub initial_retransmission_timeout: Duration,
    /// The bytes of the stream in one full packet.
    pub packet_payload_bytes: usize,
    /// The headers of one packet.
    pub packet_header_bytes: usize,
    /// The frame header and the encryption overhead of each chunk of a message.
    pub chunk_overhead_bytes: usize,
    /// The congestion window of a new connection.
    pub initial_window_packets: usize,
    /// The window and the pacing rate of slow start, over the highest delivery rate so far.
    pub startup_gain: f64,
}

impl ConnectionModel {
    /// TCP with BBR and TLS 1.3, over IPv4 with an MTU of 1,500 bytes.
    /// `docs/testing/scale-simulator.md` derives each value.
    pub const TCP: ConnectionModel = ConnectionModel {
        handshake_round_trips: 2.0,
        dial_back_round_trips: 3.5,
        introduction_round_trips: 2.0,
        handshake_bytes: 1500,
        initial_retransmission_timeout: Duration::from_secs(1),
        packet_payload_bytes: 1448,
        packet_header_bytes: 52,
        chunk_overhead_bytes: FRAME_HEADER_BYTES + TLS_RECORD_OVERHEAD_BYTES,
        initial_window_packets: 10,
        startup_gain: 2.0 / std::f64::consts::LN_2,
    };

    pub(super) fn count_packets(&self, stream_bytes: usize) -> usize {
        stream_bytes.div_ceil(self.packet_payload_bytes)
    }

    fn get_initial_window_bytes(&self) -> u32 {
        (self.initial_window_packets * self.packet_payload_bytes) as u32
    }
}

struct UnacknowledgedSegment {
    acknowledgement_ns: u64,
    byte_count: u32,
    /// The bytes in flight once it was sent, which are those delivered during its round trip.
    in_flight_bytes: u32,
}

/// The sender's state of one connection. As in BBR, neither loss nor idleness shrinks the window,
/// and a connection that has only carried short messages keeps its initial window.
pub(super) struct CongestionWindow {
    window_bytes: u32,
    in_flight_bytes: u32,
    /// The most bytes that were delivered in one round trip.
    max_delivered_bytes: u32,
    next_send_ns: u64,
    segments: VecDeque<UnacknowledgedSegment>,
}

impl CongestionWindow {
    pub fn new(model: &ConnectionModel) -> CongestionWindow {
        CongestionWindow {
            window_bytes: model.get_initial_window_bytes(),
            in_flight_bytes: 0,
            max_delivered_bytes: 0,
            next_send_ns: 0,
            segments: VecDeque::new(),
        }
    }

    /// Returns the bytes that may be sent at `now_ns`, or else the time at which to ask again.
    pub fn poll_capacity(&mut self, model: &ConnectionModel, now_ns: u64) -> Result<usize, u64> {
        while let Some(segment) = self.segments.pop_front_if(|s| s.acknowledgement_ns <= now_ns) {
            self.in_flight_bytes -= segment.byte_count;
            self.max_delivered_bytes = self.max_delivered_bytes.max(segment.in_flight_bytes);
            let target_bytes = (model.startup_gain * f64::from(self.max_delivered_bytes)) as u32;
            if self.window_bytes < target_bytes {
                self.window_bytes += segment.byte_count;
            }
        }
        let free_bytes = self.window_bytes.saturating_sub(self.in_flight_bytes) as usize;
        match self.segments.front() {
            Some(oldest) if free_bytes < model.packet_payload_bytes => {
                Err(oldest.acknowledgement_ns)
            }
            _ if self.next_send_ns > now_ns => Err(self.next_send_ns),
            _ => Ok(free_bytes),
        }
    }

    /// Records that `byte_count` bytes were sent at `now_ns`.
    pub fn record_segment(
        &mut self,
        model: &ConnectionModel,
        now_ns: u64,
        round_trip_ns: u64,
        byte_count: usize,
    ) {
        let byte_count = byte_count as u32;
        if self.segments.is_empty() {
            self.segments.shrink_to(1);
        }
        self.in_flight_bytes += byte_count;
        self.segments.push_back(UnacknowledgedSegment {
            acknowledgement_ns: now_ns + round_trip_ns,
            byte_count,
            in_flight_bytes: self.in_flight_bytes,
        });
        let delivered_bytes = self.max_delivered_bytes.max(model.get_initial_window_bytes());
        let bytes_per_round_trip = model.startup_gain * f64::from(delivered_bytes);
        let round_trips = f64::from(byte_count) / bytes_per_round_trip;
        self.next_send_ns = now_ns + (round_trips * round_trip_ns as f64) as u64;
    }
}
