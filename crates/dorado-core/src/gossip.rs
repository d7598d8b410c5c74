//! Whom a peer gossips with, and what they send each other.
//!
//! A peer has at most 7 partners: its successor, its predecessor and a random neighbour on each
//! side, and the next peer by id and a random peer on each side of its sample. Partners send each
//! other the records that changed since their last exchange. A change thus floods the tables that
//! keep its peer in a few hops, and an idle ring exchanges only pings.

use serde::{Deserialize, Serialize};

use crate::{
    Contact, Incarnation, PeerId,
    horizon::Horizon,
    routing_table::{PeerRecord, RoutingTable},
};

/// Ticks per failure timeout. Changes are forwarded at every tick.
pub const TICKS_PER_TIMEOUT: u32 = 12;
/// Ticks between pings of the successor, and of one other partner while the load grows fast.
const PING_TICKS: u64 = 4;
/// Ticks between pings of one other partner otherwise.
const SLOW_PING_TICKS: u64 = 12;
/// Ticks between checks of the horizon.
const MAINTENANCE_TICKS: u64 = 24;
/// The mismatch score at which partners exchange their whole tables. An exchange without records
/// adds a third of it. One with records adds 1, because changes in transit explain a difference.
const MAX_MISMATCH_SCORE: u32 = 48;

/// A position in the change log of one process's routing table.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ChangeCursor {
    /// The process.
    pub incarnation: Incarnation,
    /// The number of the last change.
    pub change_count: u64,
}

/// The records that a request asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecordQuery {
    /// That of the receiver.
    Own,
    /// Those that changed after this cursor.
    Changes(ChangeCursor),
    /// Those of a uniform sample, for a peer that joins.
    Sample,
    /// All that the sender's table would keep.
    All(Option<Box<Horizon>>),
}

/// The first half of an exchange.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableRequest {
    /// Records for the receiver to merge.
    pub records: Vec<PeerRecord>,
    /// What it should answer with.
    pub query: RecordQuery,
}

/// The second half of an exchange.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableReply {
    /// The requested records, and those that outrank the received ones.
    pub records: Vec<PeerRecord>,
    /// The cursor for the next request.
    pub cursor: ChangeCursor,
    /// The digest of the table, if it has every peer.
    pub digest: Option<u64>,
}

impl RoutingTable {
    /// Returns the query for all the records that this table would keep.
    pub fn create_complete_query(&self) -> RecordQuery {
        RecordQuery::All(self.get_horizon().cloned().map(Box::new))
    }

    /// Returns the query for a peer that may be in another ring. One record from there is enough
    /// only for a table that has room for any peer.
    pub fn create_merge_query(&self) -> RecordQuery {
        if self.is_full() { self.create_complete_query() } else { RecordQuery::Own }
    }

    /// Returns a request that announces this peer.
    pub fn create_ping(&self, query: RecordQuery) -> TableRequest {
        TableRequest { records: vec![self.get_own_record().clone()], query }
    }

    /// Merges `request`, and answers it for the process `incarnation`.
    pub fn answer_request(
        &mut self,
        request: &TableRequest,
        incarnation: Incarnation,
    ) -> TableReply {
        let mut records: Vec<_> = match &request.query {
            RecordQuery::Own => vec![self.get_own_record().clone()],
            RecordQuery::Changes(known) if known.incarnation == incarnation => {
                self.list_changes(known.change_count).cloned().collect()
            }
            RecordQuery::Changes(_) | RecordQuery::All(None) => {
                self.list_changes(0).cloned().collect()
            }
            RecordQuery::Sample => (self.list_changes(0))
                .filter(|record| self.get_horizon().is_none_or(|h| h.is_sampled(record.contact.id)))
                .cloned()
                .collect(),
            RecordQuery::All(Some(horizon)) => (self.list_changes(0))
                .filter(|record| horizon.contains_peer(&record.position, record.contact.id))
                .cloned()
                .collect(),
        };
        let mut change_count = self.get_change_count();
        records.extend(self.merge_from_partner(&request.records, &mut change_count));
        let digest = (!self.is_full()).then(|| self.get_digest());
        TableReply { records, cursor: ChangeCursor { incarnation, change_count }, digest }
    }

    /// Merges `records`, and returns those that their sender has outdated copies of.
    ///
    /// `sent_count` is the last change that the sender has been sent. It advances past the merged
    /// records if they directly follow it, so that they are not echoed.
    fn merge_from_partner(
        &mut self,
        records: &[PeerRecord],
        sent_count: &mut u64,
    ) -> Vec<PeerRecord> {
        let change_count = self.get_change_count();
        let own_version = self.get_own_record().version;
        let corrections = self.merge_records(records);
        if *sent_count == change_count && self.get_own_record().version == own_version {
            *sent_count = self.get_change_count();
        }
        corrections
    }
}

/// Why a peer is a partner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    /// The next peer on the ring. Its predecessor detects its failure.
    Successor,
    /// The previous peer on the ring.
    Predecessor,
    /// A random neighbour.
    Near,
    /// A peer of the uniform sample.
    Sampled,
}

/// One partner, and what has been exchanged with it.
#[derive(Clone, Debug)]
pub struct Partner {
    /// The peer.
    pub contact: Contact,
    /// Its role.
    pub link: Link,
    sent_change_count: u64,
    /// `None` until the first reply.
    received_cursor: Option<ChangeCursor>,
    needs_all_records: bool,
    has_exchanged_all: bool,
    /// Grows with each exchange after which the two tables differ.
    mismatch_score: u32,
}

impl Partner {
    /// Returns true once an exchange has succeeded.
    fn has_replied(&self) -> bool {
        self.received_cursor.is_some()
    }

    /// Returns true if there is something to send or to ask for.
    pub fn has_news(&self, table: &RoutingTable) -> bool {
        table.get_change_count() > self.sent_change_count
            || !self.has_replied()
            || self.needs_all_records
    }

    /// Returns the next request. It covers the table's changes up to its present change count.
    pub fn create_request(&self, table: &RoutingTable) -> TableRequest {
        let mut request = match self.received_cursor {
            _ if self.needs_all_records => table.create_ping(table.create_complete_query()),
            Some(cursor) => TableRequest { records: vec![], query: RecordQuery::Changes(cursor) },
            None => table.create_ping(RecordQuery::Own),
        };
        // A table that leaves out peers sends only its changes: the partner asks for what it lacks.
        let is_complete = self.needs_all_records && !table.is_full();
        let first_change = if is_complete { 0 } else { self.sent_change_count };
        request.records.extend(table.list_changes(first_change).cloned());
        request
    }

    /// Merges the reply to a request that was created at the change count `sent_count`.
    pub fn handle_reply(
        &mut self,
        table: &mut RoutingTable,
        mut sent_count: u64,
        reply: &TableReply,
    ) {
        table.merge_from_partner(&reply.records, &mut sent_count);
        let is_idle = reply.records.is_empty() && self.sent_change_count == sent_count;
        self.has_exchanged_all |= self.needs_all_records && self.has_replied();
        self.mismatch_score = match reply.digest {
            _ if table.is_full() || self.needs_all_records => 0,
            Some(digest) if digest == table.get_digest() => 0,
            Some(_) => self.mismatch_score + if is_idle { MAX_MISMATCH_SCORE / 3 } else { 1 },
            None if self.has_exchanged_all => 0,
            None => MAX_MISMATCH_SCORE,
        };
        self.needs_all_records = self.mismatch_score >= MAX_MISMATCH_SCORE;
        (self.sent_change_count, self.received_cursor) = (sent_count, Some(reply.cursor));
    }
}

/// The partners of one peer.
#[derive(Debug, Default)]
pub struct Partners {
    /// The successor comes first.
    pub partners: Vec<Partner>,
    /// The random neighbours after and before this peer, and the same in the order of ids.
    random_peers: [Option<PeerId>; 4],
    /// The table's change count at the last update.
    change_count: u64,
    tick_count: u64,
}

impl Partners {
    /// Updates the partners, and returns the indexes of those that are due for a ping.
    /// `generate_below` returns a random integer below its argument.
    pub fn handle_tick(
        &mut self,
        table: &mut RoutingTable,
        is_load_growing: bool,
        mut generate_below: impl FnMut(usize) -> usize,
    ) -> [Option<usize>; 2] {
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(MAINTENANCE_TICKS) && table.adjust_horizon() {
            self.partners.iter_mut().for_each(|partner| partner.needs_all_records = true);
        }
        if std::mem::replace(&mut self.change_count, table.get_change_count()) != self.change_count
        {
            self.update_partners(table, &mut generate_below);
        }
        let other_count = self.partners.len().saturating_sub(1).max(1);
        let other_ticks = if is_load_growing { PING_TICKS } else { SLOW_PING_TICKS };
        [
            self.tick_count.is_multiple_of(PING_TICKS).then_some(0),
            self.tick_count.is_multiple_of(other_ticks).then(|| 1 + generate_below(other_count)),
        ]
    }

    fn update_partners(
        &mut self,
        table: &RoutingTable,
        mut generate_below: impl FnMut(usize) -> usize,
    ) {
        let own_id = table.get_own_record().contact.id;
        let own_point = table.get_own_point();
        let walk_ring = || {
            let contacts = table.get_ring().walk_from(&own_point).map(|(_, contact)| contact);
            contacts.filter(|contact| contact.id != own_id)
        };
        let mut links = vec![
            (walk_ring().next(), Link::Successor),
            (walk_ring().next_back(), Link::Predecessor),
            (table.walk_ids().next(), Link::Sampled),
        ];
        // A partner's table must cover this one's edge on its side, and still most of this side.
        let reach = (table.get_side_count() / 2).min(table.get_ring().len() / 2);
        for (index, random_peer) in self.random_peers.iter_mut().enumerate() {
            let is_in_role = |peer: &PeerId| {
                let record = table.get_record(*peer).zip(table.get_horizon());
                record.is_none_or(|(record, horizon)| match index {
                    0 | 1 => horizon.is_near(&record.position, *peer),
                    _ => horizon.is_sampled(*peer),
                })
            };
            let kept = random_peer.filter(is_in_role).and_then(|peer| table.find_live(peer));
            let contact = kept.or_else(|| {
                let offset = reach / 4 + generate_below(reach - reach / 4);
                match index {
                    0 => walk_ring().nth(offset),
                    1 => walk_ring().nth_back(offset),
                    2 => table.walk_ids().nth(offset),
                    _ => table.walk_ids().nth_back(offset),
                }
            });
            *random_peer = contact.map(|contact| contact.id);
            links.push((contact, if index < 2 { Link::Near } else { Link::Sampled }));
        }
        let previous = std::mem::take(&mut self.partners);
        for (contact, link) in
            links.into_iter().filter_map(|(contact, link)| Some((contact?, link)))
        {
            if self.find_partner(contact.id).is_none() {
                let known = previous.iter().find(|partner| partner.contact.id == contact.id);
                // While every table has every peer, a new partner has little to tell, and digests find that.
                let partner = known.cloned().unwrap_or(Partner {
                    contact,
                    link,
                    sent_change_count: table.get_change_count(),
                    received_cursor: None,
                    needs_all_records: table.is_full(),
                    has_exchanged_all: false,
                    mismatch_score: 0,
                });
                self.partners.push(Partner { contact, link, ..partner });
            }
        }
    }

    /// Returns the partner `peer`.
    pub fn find_partner(&mut self, peer: PeerId) -> Option<&mut Partner> {
        self.partners.iter_mut().find(|partner| partner.contact.id == peer)
    }
}
