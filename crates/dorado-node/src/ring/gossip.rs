//! Joins the ring, and keeps the routing table current.
//!
//! A peer has a few partners: its two ring neighbours and some random peers. Partners send each
//! other the records that changed since their last exchange, so a change floods the ring in a few
//! hops while an idle ring exchanges only pings. The cost does not depend on the number of peers.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
};

use dorado_core::{Contact, Direction, KeyInterval, PeerId, routing_table::PeerRecord};
use dorado_net::{CallError, Destination, TrafficClass};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all},
    stream::FuturesUnordered,
};

use crate::{
    peer::Peer,
    rpc::{
        Encoded, RpcError,
        messages::{ChangeCursor, Gossip, GossipReply},
    },
};

/// Ticks per failure timeout. Changes are forwarded at every tick.
const TICKS_PER_TIMEOUT: u32 = 12;
/// Ticks between pings of the successor, and of one other partner.
const PING_TICKS: u64 = 4;
/// Ticks between saves of the membership, and between pings of a peer that is no partner.
const HOUSEKEEPING_TICKS: u64 = 24;
/// Ticks after which the descriptors of this peer's arc are requested again.
const ARC_REFRESH_TICKS: u64 = 240;
/// Random partners. Every other one is a near peer, because tables that are full share only those.
const RANDOM_PARTNER_COUNT: usize = 4;
const NEAR_PEER_COUNT: usize = 128;
/// Seed addresses or suspects that are contacted at a time.
const MAX_PROBE_COUNT: usize = 4;
const MAX_ARC_DESCRIPTORS: usize = 32;
/// The mismatch score at which partners exchange their whole tables. An exchange without records
/// adds a third of it. One with records adds 1, because changes in transit explain a difference.
const MAX_MISMATCH_SCORE: u32 = 48;

/// What has been exchanged with one partner.
#[derive(Default)]
struct Partner {
    sent_change_count: u64,
    /// `None` until the first reply, unless the partner's whole table is needed.
    received_cursor: Option<ChangeCursor>,
    /// Grows with each exchange after which the two tables differ.
    mismatch_score: u32,
    knows_initialized: bool,
    requested_arc: Option<KeyInterval>,
}

impl Partner {
    /// Returns the state in which the next exchange carries both tables whole.
    fn for_full_exchange() -> Partner {
        Partner { received_cursor: Some(ChangeCursor::default()), ..Partner::default() }
    }
}

/// A finished exchange, and what it had sent.
struct Exchange {
    destination: Destination,
    sent: Option<Partner>,
    reply: Option<GossipReply>,
}

struct Gossiper {
    peer: Arc<Peer>,
    partners: BTreeMap<PeerId, Partner>,
    random_partners: Vec<PeerId>,
    /// The peers and seed addresses with an exchange in flight.
    busy_addresses: BTreeSet<SocketAddr>,
    exchanges: FuturesUnordered<BoxFuture<'static, Exchange>>,
    tick_count: u64,
}

impl Gossiper {
    fn handle_tick(&mut self) {
        let is_ping_tick = self.tick_count.is_multiple_of(PING_TICKS);
        let partners = self.select_partners();
        if partners.is_empty() || !self.peer.membership.lock().has_joined {
            self.contact_seeds(MAX_PROBE_COUNT, Some(ChangeCursor::default()));
        }
        let pinged_index = 1 + self.peer.runtime.generate_below(partners.len().saturating_sub(1));
        for (index, contact) in partners.into_iter().enumerate() {
            let is_neighbour = index < 2;
            self.exchange_changes(
                contact,
                is_neighbour,
                is_ping_tick && [0, pinged_index].contains(&index),
            );
        }
        self.ping_suspects();
        if self.tick_count % HOUSEKEEPING_TICKS == PING_TICKS {
            self.ping_distant_peer();
            self.peer.save_membership();
            let arc = self.peer.membership.lock().get_arc();
            self.peer.directory.lock().evict_descriptors(&arc, &*self.peer.runtime);
        }
        if self.tick_count.is_multiple_of(ARC_REFRESH_TICKS) {
            self.partners.values_mut().for_each(|partner| partner.requested_arc = None);
        }
        self.peer.liveness.lock().expire_failures(self.peer.runtime.now());
        self.tick_count += 1;
    }

    /// Returns the successor, the predecessor and the random partners.
    fn select_partners(&mut self) -> Vec<Contact> {
        let membership = self.peer.membership.lock();
        let table = &membership.table;
        let find_live =
            |id: &PeerId| Some(table.get_record(*id).filter(|record| !record.is_dead)?.contact);
        self.random_partners.retain(|id| find_live(id).is_some());
        let others = table.get_ring().walk_from(&table.get_own_point()).map(|(_, contact)| contact);
        let mut others = others.filter(|contact| contact.id != self.peer.get_id());
        let mut partners: Vec<_> = others.next().into_iter().chain(others.next_back()).collect();
        if self.random_partners.len() < RANDOM_PARTNER_COUNT {
            let count = if self.random_partners.len().is_multiple_of(2) {
                NEAR_PEER_COUNT
            } else {
                usize::MAX
            };
            let others = table
                .get_ring()
                .walk_outward(&table.get_own_point())
                .take(count)
                .map(|(_, contact)| contact);
            let is_new = |other: &Contact| {
                other.id != self.peer.get_id()
                    && !partners.contains(other)
                    && !self.random_partners.contains(&other.id)
            };
            let drawn = self.peer.runtime.sample_items(others.filter(is_new).collect(), 1);
            self.random_partners.extend(drawn.iter().map(|other| other.id));
        }
        for contact in self.random_partners.iter().filter_map(find_live) {
            if !partners.contains(&contact) {
                partners.push(contact);
            }
        }
        self.partners.retain(|id, _| partners.iter().any(|contact| contact.id == *id));
        partners
    }

    /// Starts an exchange with a partner, if there is anything to send or a ping is due.
    fn exchange_changes(&mut self, contact: Contact, is_neighbour: bool, is_ping_due: bool) {
        let is_initialized = self.peer.is_initialized();
        let membership = self.peer.membership.lock();
        // While every table has every peer, a new partner has little to tell, and digests find that.
        let partner =
            self.partners.entry(contact.id).or_insert_with(|| match membership.table.is_full() {
                true => Partner::for_full_exchange(),
                false => Partner {
                    sent_change_count: membership.table.get_change_count(),
                    ..Partner::default()
                },
            });
        let sent = Partner {
            sent_change_count: membership.table.get_change_count(),
            requested_arc: (is_neighbour && is_initialized).then(|| membership.get_arc()),
            ..Partner::default()
        };
        let arc =
            sent.requested_arc.clone().filter(|arc| partner.requested_arc.as_ref() != Some(arc));
        let has_news = sent.sent_change_count > partner.sent_change_count
            || partner.received_cursor.is_none()
            || arc.is_some()
            || is_initialized && !partner.knows_initialized;
        if !(has_news || is_ping_due) || self.busy_addresses.contains(&contact.address) {
            return;
        }
        let mut records: Vec<_> =
            membership.table.list_changes(partner.sent_change_count).cloned().collect();
        records.extend(
            partner.received_cursor.is_none().then(|| membership.table.get_own_record().clone()),
        );
        drop(membership);
        let request = Gossip { records, cursor: partner.received_cursor, arc, is_initialized };
        self.start_exchange(contact.into(), request, Some(sent));
    }

    /// Confirms or clears failures that other calls have seen.
    fn ping_suspects(&mut self) {
        let suspects = self.peer.liveness.lock().list_suspects();
        let membership = self.peer.membership.lock();
        let records = suspects.into_iter().filter_map(|id| membership.table.get_record(id));
        let records = records.filter(|record| !record.is_dead).cloned().collect();
        drop(membership);
        for record in self.peer.runtime.sample_items(records, MAX_PROBE_COUNT) {
            self.ping_record(record);
        }
    }

    /// Finds long links that have gone stale, and the other side of a healed partition.
    fn ping_distant_peer(&mut self) {
        let round = self.tick_count / HOUSEKEEPING_TICKS % 3;
        let membership = self.peer.membership.lock();
        let records =
            membership.table.list_others().filter(|record| record.is_dead == (round == 1));
        let record = self.peer.runtime.sample_items(records.collect(), 1).pop().cloned();
        drop(membership);
        match record {
            _ if round == 2 => self.contact_seeds(1, None),
            Some(record) => self.ping_record(record),
            None => {}
        }
    }

    /// Shows a peer its own record, so that it can refute a death.
    fn ping_record(&mut self, record: PeerRecord) {
        let destination = record.contact.into();
        let mut request = self.peer.create_ping(None);
        request.records.push(record);
        self.start_exchange(destination, request, None);
    }

    fn contact_seeds(&mut self, count: usize, cursor: Option<ChangeCursor>) {
        let addresses = self.peer.membership.lock().seed_addresses.clone();
        // The first tick asks one seed, because each that answers sends its whole table.
        let count = if self.tick_count == 0 { 1 } else { count };
        for address in self.peer.runtime.sample_items(addresses, count) {
            self.start_exchange(
                Destination { address, peer: None },
                self.peer.create_ping(cursor),
                None,
            );
        }
    }

    fn start_exchange(&mut self, destination: Destination, request: Gossip, sent: Option<Partner>) {
        if !self.busy_addresses.insert(destination.address) {
            return;
        }
        let call = self.peer.call_destination(
            destination,
            &Encoded::for_peer(request),
            TrafficClass::Control,
            None,
        );
        let call = call.inspect(move |result| {
            if let Err(RpcError::Transport(error @ CallError::Incompatible(_))) = result {
                tracing::warn!(address = %destination.address, "cannot join through this peer: {error}");
            }
        });
        self.exchanges
            .push(call.map(move |reply| Exchange { destination, sent, reply: reply.ok() }).boxed());
    }

    fn finish_exchange(&mut self, Exchange { destination, sent, reply }: Exchange) {
        self.busy_addresses.remove(&destination.address);
        let Some(reply) = reply else {
            destination.peer.into_iter().for_each(|id| self.peer.report_if_dead(id));
            return;
        };
        self.peer.compare_revocations(destination, reply.revocation_digest);
        if reply.is_initialized {
            self.peer.mark_initialized();
        }
        let mut sent_change_count = sent.as_ref().map_or(0, |sent| sent.sent_change_count);
        self.peer.merge_records(&reply.records, &mut sent_change_count);
        if let Some((id, sent)) = destination.peer.zip(sent)
            && let Some(partner) = self.partners.get_mut(&id)
        {
            let table = &self.peer.membership.lock().table;
            let is_idle =
                reply.records.is_empty() && partner.sent_change_count == sent_change_count;
            let mismatch_score = match table.is_full() || table.get_digest() == reply.table_digest {
                true => 0,
                false => partner.mismatch_score + if is_idle { MAX_MISMATCH_SCORE / 3 } else { 1 },
            };
            *partner = Partner {
                sent_change_count,
                received_cursor: Some(reply.cursor),
                mismatch_score,
                knows_initialized: reply.is_initialized,
                ..sent
            };
            if mismatch_score >= MAX_MISMATCH_SCORE {
                *partner = Partner::for_full_exchange();
            }
        }
        self.peer.learn_descriptors(&reply.descriptors);
        self.peer.membership.lock().has_joined |= reply.cursor.incarnation != self.peer.incarnation;
    }
}

impl Peer {
    pub async fn run_gossip(self: Arc<Self>) {
        let tick_interval = self.config.failure_timeout / TICKS_PER_TIMEOUT;
        let runtime = self.runtime.clone();
        let mut gossiper = Gossiper {
            peer: self,
            partners: BTreeMap::new(),
            random_partners: Vec::new(),
            busy_addresses: BTreeSet::new(),
            exchanges: FuturesUnordered::new(),
            tick_count: 0,
        };
        loop {
            gossiper.handle_tick();
            let finish_exchanges = async {
                while let Some(exchange) = gossiper.exchanges.next().await {
                    gossiper.finish_exchange(exchange);
                }
                std::future::pending::<()>().await;
            };
            runtime.run_with_timeout(runtime.add_jitter(tick_interval), finish_exchanges).await;
        }
    }

    pub fn handle_gossip(&self, request: Gossip) -> GossipReply {
        if request.is_initialized {
            self.mark_initialized();
        }
        let membership = self.membership.lock();
        let table = &membership.table;
        let mut cursor =
            ChangeCursor { incarnation: self.incarnation, change_count: table.get_change_count() };
        let mut records: Vec<_> = match request.cursor {
            Some(known) if known.incarnation == self.incarnation => {
                table.list_changes(known.change_count).cloned().collect()
            }
            Some(_) => table.list_changes(0).cloned().collect(),
            None => vec![table.get_own_record().clone()],
        };
        drop(membership);
        records.extend(self.merge_records(&request.records, &mut cursor.change_count));
        let table_digest = self.membership.lock().table.get_digest();
        let descriptors = request.arc.map(|arc| {
            self.directory.lock().list_descriptors(
                &arc.into(),
                Direction::Forward,
                MAX_ARC_DESCRIPTORS,
            )
        });
        let is_initialized = self.is_initialized();
        GossipReply {
            records,
            cursor,
            table_digest,
            descriptors: descriptors.unwrap_or_default(),
            revocation_digest: self.config.revocations.get_digest(),
            is_initialized,
        }
    }

    /// Marks this peer dead, and tells its nearest neighbours.
    pub async fn announce_departure(self: &Arc<Self>) {
        self.membership.lock().table.update_own_record(|record| record.is_dead = true);
        self.save_membership();
        let neighbours = {
            let table = &self.membership.lock().table;
            let nearest =
                table.get_ring().walk_outward(&table.get_own_point()).take(MAX_PROBE_COUNT);
            nearest.map(|(_, contact)| contact).collect::<Vec<_>>()
        };
        let tell_neighbour =
            |contact| self.await_briefly(self.send_control(contact, self.create_ping(None)));
        join_all(neighbours.into_iter().map(tell_neighbour)).await;
    }

    fn create_ping(&self, cursor: Option<ChangeCursor>) -> Gossip {
        let records = vec![self.membership.lock().table.get_own_record().clone()];
        Gossip { records, cursor, arc: None, is_initialized: self.is_initialized() }
    }

    fn report_if_dead(&self, id: PeerId) {
        let is_dead = self.liveness.lock().should_report_death(id);
        let record = self.membership.lock().table.get_record(id).cloned();
        if let Some(record) = record.filter(|record| is_dead && !record.is_dead) {
            tracing::debug!(peer = ?id, "reporting a dead peer");
            self.merge_records(&[PeerRecord { is_dead, ..record }], &mut 0);
        }
    }
}
