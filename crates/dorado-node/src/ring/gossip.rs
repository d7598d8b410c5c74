//! Joins the ring, and keeps the routing table and the estimate of the mean load current.
//!
//! [`dorado_core::gossip`] chooses the partners and the records. This module makes the calls, and
//! also pings peers that are no partners: suspects, and whoever may be beyond a healed partition.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
};

use dorado_core::{
    Key, KeyInterval, PeerId,
    gossip::{Link, Partner, Partners, RecordQuery, TICKS_PER_TIMEOUT},
    maintenance::{ARC_REFRESH_TICKS, HOUSEKEEPING_TICKS, get_distant_ping_interval},
    peer_health::PeerHealth,
    routing_table::PeerRecord,
};
use dorado_net::{CallError, Destination, Reachability, TrafficClass};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all},
    stream::FuturesUnordered,
};

use super::{Ring, arc::MAX_REPLY_COUNT};
use crate::rpc::{
    Encoded, RpcError,
    messages::{Gossip, GossipReply},
};

const FIRST_HOUSEKEEPING_TICK: u64 = 4;
/// Seed addresses or suspects that are contacted at a time.
const MAX_PROBE_COUNT: usize = 4;

/// What a partner is known to have, apart from records.
#[derive(Default)]
struct Delivery {
    knows_initialized: bool,
    requested_arc: Option<KeyInterval>,
    /// Where the comparison of an arc with many descriptors continues.
    next_arc_start: Option<Key>,
}

impl Delivery {
    fn get_uncompared_part(&self, arc: &KeyInterval) -> KeyInterval {
        let start = self.next_arc_start.as_ref().filter(|start| arc.contains_key(start));
        KeyInterval { start: start.unwrap_or(&arc.start).clone(), end: arc.end.clone() }
    }
}

/// A finished exchange.
struct Exchange {
    destination: Destination,
    /// For a partner, the table's change count and the arc when the request was created.
    sent: Option<(u64, Option<KeyInterval>)>,
    reply: Option<GossipReply>,
}

struct Gossiper {
    ring: Arc<Ring>,
    partners: Partners,
    deliveries: BTreeMap<PeerId, Delivery>,
    /// The peers and seeds with an exchange in flight. Peers with one relay share an address.
    busy_destinations: BTreeSet<(SocketAddr, Option<PeerId>)>,
    exchanges: FuturesUnordered<BoxFuture<'static, Exchange>>,
    tick_count: u64,
    zone_inputs: Option<super::address::ZoneInputs>,
}

pub(super) fn warn_if_incompatible<T>(destination: Destination, result: &Result<T, RpcError>) {
    if let Err(RpcError::Transport(error @ CallError::Incompatible(_))) = result {
        tracing::warn!(address = %destination.address, "cannot join through this peer: {error}");
    }
}

impl Gossiper {
    fn handle_tick(&mut self) {
        self.ring.refresh_own_address();
        self.ring.refresh_default_zone(&mut self.zone_inputs);
        let runtime = self.ring.runtime.clone();
        let is_load_growing = self.ring.get_mean_load().is_growing_fast();
        let mut membership = self.ring.membership.lock();
        let pinged = self
            .partners
            .handle_tick(&mut membership.table, is_load_growing, |n| runtime.generate_below(n));
        let has_joined = membership.has_joined;
        let is_hidden = membership.awaits_position;
        drop(membership);
        let partners = self.partners.partners.clone();
        if partners.is_empty() || !has_joined {
            // The first tick asks one seed, because each that answers sends its table.
            let count = if self.tick_count == 0 { 1 } else { MAX_PROBE_COUNT };
            self.contact_seeds(count, RecordQuery::Sample);
        }
        self.deliveries.retain(|id, _| partners.iter().any(|partner| partner.contact.id == *id));
        for (index, partner) in partners.iter().enumerate().filter(|_| !is_hidden) {
            self.exchange_changes(partner, pinged.contains(&Some(index)));
        }
        self.ping_suspects();
        self.ring.update_witnesses();
        self.ring.copy_former_holders();
        self.ring.save_former_holders();
        self.ping_due_seeds();
        self.search_missing_peers();
        if self.tick_count % HOUSEKEEPING_TICKS == FIRST_HOUSEKEEPING_TICK {
            self.ping_distant_peer();
            self.ring.save_membership();
            self.ring.update_weight();
            let arc = self.ring.membership.lock().get_arc();
            self.ring.directory.lock().evict_descriptors(&arc, self.ring.get_id(), &*runtime);
        }
        if self.tick_count.is_multiple_of(ARC_REFRESH_TICKS) {
            self.deliveries.values_mut().for_each(|delivery| delivery.requested_arc = None);
        }
        self.ring.rpc.update_health(PeerHealth::handle_tick);
        self.tick_count += 1;
    }

    /// Starts an exchange with a partner, if there is anything to send or a ping is due.
    fn exchange_changes(&mut self, partner: &Partner, is_ping_due: bool) {
        let is_initialized = self.ring.is_initialized();
        let membership = self.ring.membership.lock();
        let delivery = self.deliveries.entry(partner.contact.id).or_default();
        let is_neighbour = matches!(partner.link, Link::Successor | Link::Predecessor);
        let arc = (is_neighbour && is_initialized).then(|| membership.get_arc());
        let new_arc = arc.clone().filter(|arc| delivery.requested_arc.as_ref() != Some(arc));
        let new_arc = new_arc.map(|arc| delivery.get_uncompared_part(&arc));
        let has_news = partner.has_news(&membership.table)
            || new_arc.is_some()
            || is_initialized && !delivery.knows_initialized;
        if !(has_news || is_ping_due)
            || self.busy_destinations.contains(&(partner.contact.address, Some(partner.contact.id)))
        {
            return;
        }
        let table = partner.create_request(&membership.table);
        let sent = (membership.table.get_change_count(), arc);
        drop(membership);
        let arc = new_arc.map(|arc| self.ring.create_arc_query(arc));
        self.start_exchange(
            partner.contact.into(),
            Gossip {
                table,
                arc,
                is_initialized,
                log_position: self.ring.local_store.get_shown_position(),
            },
            Some(sent),
        );
    }

    /// Confirms or clears failures that other calls have seen.
    fn ping_suspects(&mut self) {
        let suspects = self.ring.rpc.get_health().list_suspects();
        let membership = self.ring.membership.lock();
        let records = suspects.into_iter().filter_map(|id| membership.table.get_record(id));
        let records = records.filter(|record| !record.is_dead).cloned().collect();
        drop(membership);
        for record in self.ring.runtime.sample_items(records, MAX_PROBE_COUNT) {
            self.ping_record(record, RecordQuery::Own);
        }
    }

    /// Finds records that have gone stale, and the other side of a healed partition.
    fn ping_distant_peer(&mut self) {
        let runtime = self.ring.runtime.clone();
        let membership = self.ring.membership.lock();
        let table = &membership.table;
        let peer_count = membership.table.estimate_peer_count();
        if runtime.generate_below(get_distant_ping_interval(peer_count)) > 0 {
            return;
        }
        let query = table.create_merge_query();
        let (records, query): (Vec<_>, _) = match runtime.generate_below(4) {
            0 => (table.list_others().filter(|record| !record.is_dead).collect(), RecordQuery::Own),
            1 => (table.list_others().filter(|record| record.is_dead).collect(), query),
            2 => (membership.lost_peers.iter().collect(), query),
            // All peers may have the same seeds, whose load must not grow with the network.
            _ if runtime.generate_below(peer_count / table.get_ring().len().max(1)) > 0 => return,
            _ => {
                drop(membership);
                return self.contact_seeds(1, query);
            }
        };
        let record = runtime.sample_items(records, 1).pop().cloned();
        drop(membership);
        record.into_iter().for_each(|record| self.ping_record(record, query.clone()));
    }

    /// Shows a peer its own record, so that it can refute a death.
    fn ping_record(&mut self, record: PeerRecord, query: RecordQuery) {
        let destination = record.contact.into();
        let mut request = self.ring.create_ping(query);
        request.table.records.push(record);
        self.start_exchange(destination, request, None);
    }

    /// Calls the seeds that were just added. A peer without a relay also calls others: its open
    /// connections keep its partners alive, but only a dial finds a relay.
    fn ping_due_seeds(&mut self) {
        let mut addresses = std::mem::take(&mut self.ring.membership.lock().due_seed_addresses);
        if self.tick_count.is_multiple_of(TICKS_PER_TIMEOUT.into())
            && self.ring.rpc.get_traffic_counters().reachability == Reachability::Unknown
        {
            addresses.extend(self.ring.sample_seed_addresses(MAX_PROBE_COUNT));
        }
        if !addresses.is_empty() {
            let query = self.ring.get_table().create_merge_query();
            // A peer that has not joined takes its table from the first answer.
            let query = if self.ring.has_joined() { query } else { RecordQuery::Sample };
            self.ping_addresses(addresses, query);
        }
    }

    /// If a search is due, asks some seeds, live peers and dead peers for their whole tables. A new peer
    /// may have the address of a dead one.
    fn search_missing_peers(&mut self) {
        let mut membership = self.ring.membership.lock();
        if !std::mem::take(&mut membership.is_peer_search_due) {
            return;
        }
        let query = membership.table.create_complete_query();
        let (dead, live): (Vec<_>, _) =
            membership.table.list_others().cloned().partition(|record| record.is_dead);
        drop(membership);
        let [dead, live] =
            [dead, live].map(|records| self.ring.runtime.sample_items(records, MAX_PROBE_COUNT));
        self.contact_seeds(MAX_PROBE_COUNT, query.clone());
        self.ping_addresses(dead.iter().map(|record| record.contact.address), query.clone());
        for record in dead.into_iter().chain(live) {
            self.ping_record(record, query.clone());
        }
    }

    fn contact_seeds(&mut self, count: usize, query: RecordQuery) {
        self.ping_addresses(self.ring.sample_seed_addresses(count), query);
    }

    fn ping_addresses(
        &mut self,
        addresses: impl IntoIterator<Item = SocketAddr>,
        query: RecordQuery,
    ) {
        for address in addresses {
            let request = self.ring.create_ping(query.clone());
            self.start_exchange(Destination { address, peer: None }, request, None);
        }
    }

    fn start_exchange(
        &mut self,
        destination: Destination,
        request: Gossip,
        sent: Option<(u64, Option<KeyInterval>)>,
    ) {
        if !self.busy_destinations.insert((destination.address, destination.peer)) {
            return;
        }
        let request = Encoded::for_peer(request);
        let call =
            self.ring.rpc.call_destination(destination, &request, TrafficClass::Control, None);
        let call = call.inspect(move |result| warn_if_incompatible(destination, result));
        self.exchanges
            .push(call.map(move |reply| Exchange { destination, sent, reply: reply.ok() }).boxed());
    }

    fn finish_exchange(&mut self, Exchange { destination, sent, reply }: Exchange) {
        self.busy_destinations.remove(&(destination.address, destination.peer));
        let Some(reply) = reply else {
            destination.peer.into_iter().for_each(|id| self.ring.report_if_dead(id));
            return;
        };
        self.ring.record_shown_position(reply.log_position);
        destination.peer.into_iter().for_each(|id| self.ring.record_gossip_answer(id));
        self.ring.compare_revocations(destination, reply.revocation_digest);
        self.ring.compare_policy(destination, reply.policy_rank);
        if reply.is_initialized {
            self.ring.mark_initialized();
        }
        let partner = destination.peer.and_then(|id| self.partners.find_partner(id));
        let link = partner.as_ref().map(|partner| partner.link);
        if let Some((partner, (sent_count, arc))) = partner.zip(sent) {
            self.ring.edit_table(|table| partner.handle_reply(table, sent_count, &reply.table));
            // A full reply means that there are more descriptors, unless it brought nothing new.
            let is_new = |known: &Arc<_>| self.ring.is_descriptor_new(known);
            let has_more =
                reply.descriptors.len() == MAX_REPLY_COUNT && reply.descriptors.iter().any(is_new);
            self.ring.learn_descriptors(&reply.descriptors);
            let delivery = self.deliveries.entry(partner.contact.id).or_default();
            delivery.knows_initialized = reply.is_initialized;
            if let Some(arc) =
                arc.as_ref().filter(|arc| delivery.requested_arc.as_ref() != Some(arc))
                && !has_more
            {
                let part = delivery.get_uncompared_part(arc);
                delivery.next_arc_start = self.ring.find_next_arc_start(&part);
            }
            delivery.requested_arc = arc.filter(|_| !has_more && delivery.next_arc_start.is_none());
        } else {
            self.ring.edit_table(|table| table.merge_records(&reply.table.records));
            self.ring.learn_descriptors(&reply.descriptors);
        }
        if link.is_none_or(|link| link == Link::Sampled)
            || self.partners.partners.iter().all(|p| p.link != Link::Sampled)
        {
            self.ring.merge_mean_load(reply.mean_load);
        }
        let mut membership = self.ring.membership.lock();
        if !membership.has_joined && reply.table.cursor.incarnation != self.ring.incarnation {
            let has_position = !membership.table.get_own_record().position.is_empty();
            membership.awaits_position =
                !has_position && reply.is_initialized && reply.table.digest.is_none();
            membership.has_joined = true;
            self.ring.join_signal.notify_one();
        }
    }
}

impl Ring {
    pub async fn run_gossip(self: Arc<Self>) {
        self.wait_for_address().await;
        let tick_interval = self.timing.gossip_interval;
        let runtime = self.runtime.clone();
        let mut gossiper = Gossiper {
            ring: self,
            partners: Partners::default(),
            deliveries: BTreeMap::new(),
            busy_destinations: BTreeSet::new(),
            exchanges: FuturesUnordered::new(),
            tick_count: 0,
            zone_inputs: None,
        };
        loop {
            gossiper.handle_tick();
            let finish_exchanges = async {
                while let Some(exchange) = gossiper.exchanges.next().await {
                    gossiper.finish_exchange(exchange);
                }
                std::future::pending::<()>().await;
            };
            let interval = runtime.add_jitter(tick_interval);
            let deadline = runtime.now() + interval;
            runtime.run_with_timeout(interval, finish_exchanges).await;
            gossiper.ring.rpc.record_timer_lag(deadline);
        }
    }

    pub fn handle_gossip(&self, request: Gossip) -> GossipReply {
        self.record_shown_position(request.log_position);
        if request.is_initialized {
            self.mark_initialized();
        }
        GossipReply {
            table: self.edit_table(|table| table.answer_request(&request.table, self.incarnation)),
            descriptors: request.arc.map(|arc| self.answer_arc_query(&arc)).unwrap_or_default(),
            mean_load: self.get_mean_load(),
            revocation_digest: self.config.revocations.get_digest(),
            policy_rank: self.get_policy_rank(),
            log_position: self.local_store.get_shown_position(),
            is_initialized: self.is_initialized(),
        }
    }

    /// Marks this peer dead, and tells its nearest neighbours.
    pub async fn announce_departure(self: &Arc<Self>) {
        self.membership.lock().table.update_own_record(|record| record.is_dead = true);
        self.save_membership();
        self.save_witnesses();
        let neighbours = self.list_neighbours(MAX_PROBE_COUNT);
        let tell_neighbour = |contact| {
            self.rpc.await_briefly(self.send_control(contact, self.create_ping(RecordQuery::Own)))
        };
        join_all(neighbours.into_iter().map(tell_neighbour)).await;
    }

    pub(super) fn create_ping(&self, query: RecordQuery) -> Gossip {
        let table = self.membership.lock().table.create_ping(query);
        Gossip {
            table,
            arc: None,
            is_initialized: self.is_initialized(),
            log_position: self.local_store.get_shown_position(),
        }
    }

    fn report_if_dead(&self, id: PeerId) {
        let is_dead = self.rpc.get_health().should_report_death(id);
        let record = self.membership.lock().table.get_record(id).cloned();
        if let Some(record) = record.filter(|record| is_dead && !record.is_dead) {
            tracing::debug!(peer = ?id, "reporting a dead peer");
            self.edit_table(|table| table.merge_records(&[PeerRecord { is_dead, ..record }]));
        }
    }
}
