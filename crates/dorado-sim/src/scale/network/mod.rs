//! A network that charges for connections: handshakes, slow start, NAT traversal and their limits.
//!
//! Each host keeps its own end of every connection, and reaches another host only through a
//! [`Packet`] that takes at least [`Network::latency_ns`]. Hosts can therefore run in parallel for
//! that long. A host's [`Presence`] changes only while none runs.

mod connection_model;
mod endpoint;
mod pool;
#[cfg(test)]
mod tests;
mod uplink;

use std::time::Duration;

use bytes::Bytes;
pub use connection_model::ConnectionModel;
use dorado_core::PeerId;
use dorado_net::{TrafficClass, TransportOptions};
pub(super) use endpoint::Endpoint;
use parking_lot::{Mutex, RwLock};

use super::critical_path::SenderDelays;

/// What stands between a host and the internet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Router {
    Reachable,
    ConeNat,
    SymmetricNat,
}

/// The access link of one host.
#[derive(Clone, Copy, Debug)]
pub(super) struct AccessLink {
    pub uplink_bytes_per_second: u64,
    pub downlink_bytes_per_second: u64,
    pub router: Router,
}

impl AccessLink {
    pub const HOME: AccessLink = AccessLink {
        uplink_bytes_per_second: 2_500_000,
        downlink_bytes_per_second: 12_500_000,
        router: Router::Reachable,
    };
}

/// How a host answers a dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Presence {
    Running,
    /// Its kernel resets every connection.
    Refusing,
    Silent,
}

/// What every host may know about one host.
pub(super) struct Site {
    pub peer_id: PeerId,
    pub link: AccessLink,
    pub presence: RwLock<Presence>,
    inbox: Mutex<Vec<Packet>>,
}

/// One signal, or one segment of a message.
pub(super) struct Packet {
    pub arrival_ns: u64,
    source: usize,
    /// The final destination. A packet at any other host is at its relay.
    target: usize,
    content: Content,
}

enum Content {
    /// The source has dialled, and may send its first request at `ready_ns`.
    Open {
        ready_ns: u64,
    },
    /// The source is at its connection limit.
    Busy,
    Close,
    /// The source no longer needs the response to the call.
    Cancel {
        call_id: u64,
    },
    Segment(Segment),
}

struct Segment {
    call_id: u64,
    class: TrafficClass,
    is_response: bool,
    wire_bytes: usize,
    /// True if it ends a chunk, which the caller counts as progress.
    ends_chunk: bool,
    /// In the last segment, the whole message.
    message: Option<Box<(Bytes, SenderDelays)>>,
}

/// The hosts and the parameters that they share.
pub(super) struct Network {
    pub sites: Vec<Site>,
    /// The one-way latency between any two hosts.
    pub latency_ns: u64,
    /// The probability that a packet is lost.
    pub loss_rate: f64,
    pub model: ConnectionModel,
    pub transport_options: TransportOptions,
    reachable_indexes: Vec<usize>,
}

impl Network {
    /// Returns a network without loss in which no host runs yet.
    pub fn new(
        hosts: impl Iterator<Item = (PeerId, AccessLink)>,
        round_trip: Duration,
        model: ConnectionModel,
        transport_options: TransportOptions,
    ) -> Network {
        let create_site = |(peer_id, link)| Site {
            peer_id,
            link,
            presence: RwLock::new(Presence::Refusing),
            inbox: Mutex::default(),
        };
        let sites: Vec<_> = hosts.map(create_site).collect();
        let is_reachable = |index: &usize| sites[*index].link.router == Router::Reachable;
        Network {
            reachable_indexes: (0..sites.len()).filter(is_reachable).collect(),
            sites,
            latency_ns: round_trip.as_nanos() as u64 / 2,
            loss_rate: 0.0,
            model,
            transport_options,
        }
    }

    pub fn get_presence(&self, index: usize) -> Presence {
        *self.sites[index].presence.read()
    }

    /// Removes the packets that reach host `index` before `end_ns`. Their order does not depend on
    /// the order in which their senders ran.
    pub fn take_packets(&self, index: usize, end_ns: u64) -> Vec<Packet> {
        let is_due = |packet: &mut Packet| packet.arrival_ns < end_ns;
        let mut packets: Vec<_> = self.sites[index].inbox.lock().extract_if(.., is_due).collect();
        packets.sort_by_key(|packet| (packet.arrival_ns, packet.source, packet.target));
        packets
    }

    fn send_packet(&self, next_hop: usize, packet: Packet) {
        self.sites[next_hop].inbox.lock().push(packet);
    }

    /// Returns the running relay of the host `index`, which is behind a NAT.
    fn find_relay(&self, index: usize) -> Option<usize> {
        let candidates = &self.reachable_indexes;
        let (before, after) = candidates.split_at(index.checked_rem(candidates.len())?);
        after.iter().chain(before).copied().find(|&r| self.get_presence(r) == Presence::Running)
    }

    /// Returns true if no direct path can be punched between the two hosts.
    fn is_relayed(&self, first: usize, second: usize) -> bool {
        let routers = [first, second].map(|index| self.sites[index].link.router);
        routers.contains(&Router::SymmetricNat) && !routers.contains(&Router::Reachable)
    }

    fn get_round_trip_ns(&self, first: usize, second: usize) -> u64 {
        let hop_count = if self.is_relayed(first, second) { 2 } else { 1 };
        2 * hop_count * self.latency_ns
    }

    fn get_handshake_ns(&self) -> u64 {
        (self.model.handshake_round_trips * 2.0 * self.latency_ns as f64) as u64
    }

    fn get_silence_timeout_ns(&self) -> u64 {
        self.transport_options.silence_timeout.as_nanos() as u64
    }
}
