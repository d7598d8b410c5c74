//! One peer's routing table and gossip, and the bytes that it sends.

use std::net::SocketAddr;

use dorado_core::{
    Contact, Incarnation, Key, PeerId,
    gossip::{Partners, TableReply, TableRequest},
    packing,
    routing_table::{PeerRecord, RoutingTable},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::Serialize;

/// The fields around a table message, its frame, TLS record and TCP/IP headers, and half an
/// acknowledgement.
pub const MESSAGE_OVERHEAD_BYTES: u64 = 16 + 12 + 22 + 52 + 26;
/// What each end sends to open a connection.
pub const HANDSHAKE_BYTES: u64 = 1500;

/// An exchange in flight.
pub struct Exchange {
    pub target: Contact,
    pub request: TableRequest,
    sent_count: u64,
}

pub struct Peer {
    pub table: RoutingTable,
    partners: Partners,
    random: Xoshiro256PlusPlus,
    /// The tick of its death.
    pub death_tick: Option<u64>,
    pub sent_bytes: u64,
    pub exchanges: Vec<Exchange>,
}

/// Returns the index of a peer, which its address encodes.
pub fn get_peer_index(contact: Contact) -> usize {
    match contact.address {
        SocketAddr::V4(address) => address.ip().to_bits() as usize,
        SocketAddr::V6(_) => unreachable!("every simulated address is IPv4"),
    }
}

/// Returns a position with the length of a reading's key. Only the order of positions matters.
pub fn encode_position(quantile: u64) -> Key {
    format!("{quantile:030}").into()
}

pub fn create_record(index: usize, id: u128, position: Key) -> PeerRecord {
    let address = SocketAddr::from(((index as u32).to_be_bytes(), 7400));
    PeerRecord {
        contact: Contact { id: PeerId(id.to_be_bytes()), address },
        position,
        zone: String::new(),
        capacity_bytes: Some(10_000_000_000),
        version: 1,
        is_dead: false,
    }
}

fn count_message_bytes(message: &impl Serialize) -> u64 {
    MESSAGE_OVERHEAD_BYTES + packing::encode(message).len() as u64
}

impl Peer {
    pub fn new(record: PeerRecord, table_size: usize) -> Peer {
        Peer {
            random: Xoshiro256PlusPlus::seed_from_u64(
                u128::from_be_bytes(record.contact.id.0) as u64
            ),
            table: RoutingTable::new(record, table_size),
            partners: Partners::default(),
            death_tick: None,
            sent_bytes: 0,
            exchanges: Vec::new(),
        }
    }

    /// Frees the table, and answers nothing from now on.
    pub fn fail(&mut self, tick: u64) {
        let record = self.table.get_own_record().clone();
        *self =
            Peer { death_tick: Some(tick), sent_bytes: self.sent_bytes, ..Peer::new(record, 0) };
    }

    pub fn start_exchanges(&mut self) {
        let generate_below = |bound: usize| self.random.random_range(0..bound.max(1));
        let pinged = self.partners.handle_tick(&mut self.table, false, generate_below);
        for (index, partner) in self.partners.partners.iter().enumerate() {
            if partner.has_news(&self.table) || pinged.contains(&Some(index)) {
                let request = partner.create_request(&self.table);
                // The other end's half of a handshake is counted here too.
                self.sent_bytes += count_message_bytes(&request)
                    + if partner.has_replied() { 0 } else { 2 * HANDSHAKE_BYTES };
                let sent_count = self.table.get_change_count();
                self.exchanges.push(Exchange { target: partner.contact, request, sent_count });
            }
        }
    }

    pub fn answer_request(&mut self, request: &TableRequest) -> TableReply {
        let reply = self.table.answer_request(request, Incarnation(u64::MAX));
        self.sent_bytes += count_message_bytes(&reply);
        reply
    }

    pub fn handle_reply(&mut self, exchange: &Exchange, reply: &TableReply) {
        if let Some(partner) = self.partners.find_partner(exchange.target.id) {
            partner.handle_reply(&mut self.table, exchange.sent_count, reply);
        }
    }

    pub fn report_death(&mut self, peer: PeerId) {
        if let Some(record) = self.table.get_record(peer) {
            self.table.merge_records(&[PeerRecord { is_dead: true, ..record.clone() }]);
        }
    }
}
