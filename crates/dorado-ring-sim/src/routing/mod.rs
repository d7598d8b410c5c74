//! Gossip and lookups under churn, with the routing table, gossip and search of a real peer.
//!
//! Tables start converged. An exchange takes one tick, and no message is lost. A peer dies without
//! notice, and its partners report it after the failure timeout. A key's descriptor is at the two
//! live peers on each side of the key.

mod idle;
mod peer;

use std::fmt;

use dorado_core::{
    Key,
    gossip::{RecordQuery, TICKS_PER_TIMEOUT, TableRequest},
    ring::{Ring, RingPoint},
    routing_table::PeerRecord,
    search::{CONCURRENT_QUERY_COUNT, PUBLICATION_COUNT, SEARCH_WIDTH, Search},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rayon::prelude::*;

pub use self::idle::IdleTraffic;
use self::peer::{Peer, create_record, encode_position, get_peer_index};
use crate::{layout::HopCounts, traffic::parse_positive};

const TICK_SECONDS: f64 = 3.0 / TICKS_PER_TIMEOUT as f64;
/// The ticks in which partners first meet. They are not measured.
const WARM_UP_TICKS: u64 = 40;
const LOOKUPS_PER_TICK: usize = 50;
/// The hops recorded for a lookup that fails.
const FAILED_HOP_COUNT: usize = 100;
/// Half of the new positions lie at one of this many points, as they do at busy stations.
const HOTSPOT_COUNT: u64 = 16;

/// The parameters of a routing run.
#[derive(Clone, Debug, clap::Args)]
pub struct RoutingOptions {
    /// Number of peers. 40,000 take about 36 GB of memory
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(28..))]
    pub peers: u32,
    /// Maximum number of peers in a routing table
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u32).range(28..))]
    pub routing_table_size: u32,
    /// Median session in seconds. Peers relocate as often as they are replaced
    #[arg(long, default_value_t = 10_800.0, value_parser = parse_positive)]
    pub median_session_s: f64,
    /// Slots per peer, for the idle traffic. 700 MB of fragments take about 150
    #[arg(long, default_value_t = 150)]
    pub slots: u64,
    /// Simulated seconds. The second half is measured
    #[arg(long, default_value_t = 600.0, value_parser = parse_positive)]
    pub duration_s: f64,
    /// Seed of every random choice
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// The figures of a routing run. Each is a mean over the live peers.
#[derive(Clone, Debug)]
pub struct RoutingReport {
    /// The hops of the lookups.
    pub hops: HopCounts,
    /// The live peers in a table.
    pub live_record_count: f64,
    /// The records in a table, retired ones included.
    pub record_count: f64,
    /// The share of the live records whose peer has died or moved.
    pub stale_share: f64,
    /// The relative error of the estimate of the network's size.
    pub size_error: f64,
    /// The simulated gossip, and the other periodic jobs.
    pub idle_traffic: IdleTraffic,
}

impl fmt::Display for RoutingReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "{}\nper peer: {:.0} records, {:.0} of them live, {:.2}% of those stale, \
             size estimate off by {:.1}%\n{}",
            self.hops,
            self.record_count,
            self.live_record_count,
            self.stale_share * 100.0,
            self.size_error * 100.0,
            self.idle_traffic
        )
    }
}

struct Simulation {
    table_size: usize,
    random: Xoshiro256PlusPlus,
    tick: u64,
    peers: Vec<Peer>,
    live_peers: Vec<usize>,
    /// The true ring.
    ring: Ring,
}

/// Runs the simulation on all cores. The result does not depend on their number.
pub fn simulate_routing(options: &RoutingOptions) -> RoutingReport {
    let mut simulation = Simulation::new(options);
    (0..WARM_UP_TICKS).for_each(|_| simulation.run_tick());
    let half_tick_count = (options.duration_s / TICK_SECONDS / 2.0).ceil() as u64;
    let events_per_tick =
        f64::from(options.peers) * std::f64::consts::LN_2 * TICK_SECONDS / options.median_session_s;
    let mut hops = HopCounts::default();
    for tick in 0..2 * half_tick_count {
        if tick == half_tick_count {
            simulation.peers.iter_mut().for_each(|peer| peer.sent_bytes = 0);
        }
        for _ in 0..(events_per_tick + simulation.random.random::<f64>()) as usize {
            simulation.replace_random_peer();
            simulation.relocate_random_peer();
        }
        simulation.run_tick();
        for _ in 0..if tick >= half_tick_count { LOOKUPS_PER_TICK } else { 0 } {
            hops.add_lookups(simulation.look_up_random_key().unwrap_or(FAILED_HOP_COUNT), 1);
        }
    }
    simulation.build_report(options, hops, half_tick_count as f64 * TICK_SECONDS)
}

impl Simulation {
    fn new(options: &RoutingOptions) -> Simulation {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(options.seed);
        let (peer_count, table_size) =
            (options.peers as usize, options.routing_table_size as usize);
        let step = u64::MAX / peer_count as u64;
        let create_peer =
            |index| create_record(index, random.random(), encode_position(index as u64 * step));
        let records: Vec<_> = (0..peer_count).map(create_peer).collect();
        let mut by_id: Vec<_> = records.iter().collect();
        by_id.sort_by_key(|record| record.contact.id);
        let fill_table = |(index, record): (usize, &PeerRecord)| {
            let id_rank = by_id.partition_point(|other| other.contact.id < record.contact.id);
            // These overflow the table, so that it sets its horizon.
            let offsets = (0..table_size.min(peer_count))
                .map(|offset| offset + peer_count - table_size.min(peer_count) / 2);
            let list_pair = |offset| {
                [&records[(index + offset) % peer_count], by_id[(id_rank + offset) % peer_count]]
            };
            let mut peer = Peer::new(record.clone(), table_size);
            peer.table.merge_records(&offsets.flat_map(list_pair).cloned().collect::<Vec<_>>());
            peer
        };
        let mut ring = Ring::default();
        records.iter().for_each(|record| ring.insert(record.position.clone(), record.contact));
        let peers = records.par_iter().enumerate().map(fill_table).collect();
        Simulation {
            table_size,
            random,
            tick: 0,
            peers,
            live_peers: (0..peer_count).collect(),
            ring,
        }
    }

    fn run_tick(&mut self) {
        self.tick += 1;
        let start_exchanges = |peer: &mut Peer| {
            if peer.death_tick.is_none() {
                peer.start_exchanges();
            }
            std::mem::take(&mut peer.exchanges)
        };
        let outboxes: Vec<_> = self.peers.par_iter_mut().map(start_exchanges).collect();
        let mut inboxes = vec![Vec::new(); self.peers.len()];
        let mut inbox_indexes = Vec::with_capacity(outboxes.len());
        for outbox in &outboxes {
            inbox_indexes.push(Vec::from_iter(outbox.iter().map(|exchange| {
                let inbox = &mut inboxes[get_peer_index(exchange.target)];
                inbox.push(&exchange.request);
                inbox.len() - 1
            })));
        }
        let answer_requests = |(peer, inbox): (&mut Peer, &Vec<&TableRequest>)| match peer
            .death_tick
        {
            Some(death_tick) => Err(death_tick),
            None => Ok(Vec::from_iter(inbox.iter().map(|request| peer.answer_request(request)))),
        };
        let replies: Vec<_> =
            self.peers.par_iter_mut().zip(&inboxes).map(answer_requests).collect();
        let tick = self.tick;
        (&mut self.peers, &outboxes, &inbox_indexes).into_par_iter().for_each(
            |(peer, outbox, indexes)| {
                for (exchange, index) in outbox.iter().zip(indexes) {
                    match &replies[get_peer_index(exchange.target)] {
                        Ok(replies) => peer.handle_reply(exchange, &replies[*index]),
                        Err(death_tick) if tick > death_tick + u64::from(TICKS_PER_TIMEOUT) => {
                            peer.report_death(exchange.target.id);
                        }
                        Err(_) => {}
                    }
                }
            },
        );
    }

    fn choose_live_peer(&mut self) -> usize {
        self.live_peers[self.random.random_range(0..self.live_peers.len())]
    }

    fn draw_position(&mut self) -> Key {
        let hotspot = u64::MAX / HOTSPOT_COUNT * self.random.random_range(0..HOTSPOT_COUNT);
        let is_at_hotspot = self.random.random_bool(0.5);
        encode_position(if is_at_hotspot { hotspot + self.tick } else { self.random.random() })
    }

    fn replace_random_peer(&mut self) {
        let victim =
            self.live_peers.swap_remove(self.random.random_range(0..self.live_peers.len()));
        let record = self.peers[victim].table.get_own_record();
        self.ring.remove(&record.position, record.contact.id);
        self.peers[victim].fail(self.tick);
        let record = create_record(self.peers.len(), self.random.random(), self.draw_position());
        self.ring.insert(record.position.clone(), record.contact);
        let (mut joiner, seed) = (Peer::new(record, self.table_size), self.choose_live_peer());
        let request = joiner.table.create_ping(RecordQuery::Sample);
        joiner.table.merge_records(&self.peers[seed].answer_request(&request).records);
        self.live_peers.push(self.peers.len());
        self.peers.push(joiner);
    }

    fn relocate_random_peer(&mut self) {
        let (peer, position) = (self.choose_live_peer(), self.draw_position());
        self.peers[peer].table.update_own_record(|record| {
            self.ring.remove(&record.position, record.contact.id);
            self.ring.insert(position.clone(), record.contact);
            record.position = position;
        });
    }

    /// Returns the hops of a lookup from a random peer, or `None` if it fails.
    fn look_up_random_key(&mut self) -> Option<usize> {
        // Keys are distributed like the positions.
        let [origin, owner] = [(); 2].map(|()| self.choose_live_peer());
        let target = RingPoint::from_key(&self.peers[owner].table.get_own_record().position);
        let informed: Vec<_> =
            self.ring.walk_outward(&target).take(PUBLICATION_COUNT).map(|(_, peer)| peer).collect();
        let mut search = Search::new(&self.peers[origin].table, target.clone());
        let mut queried =
            Vec::from_iter((0..CONCURRENT_QUERY_COUNT).map_while(|_| search.take_next(|_| false)));
        for hop_count in 1.. {
            if queried.is_empty() {
                break;
            } else if queried.iter().any(|contact| informed.contains(contact)) {
                return Some(hop_count);
            }
            // Each answer starts one more query. If there is none, a timeout starts several.
            let mut next_queried = Vec::new();
            let peers = queried.iter().map(|contact| &self.peers[get_peer_index(*contact)]);
            for peer in peers.filter(|peer| peer.death_tick.is_none()) {
                search.add_records(peer.table.list_nearest(&target));
                next_queried.extend(search.take_next(|_| false));
            }
            if next_queried.is_empty() {
                next_queried
                    .extend((0..SEARCH_WIDTH / 2).map_while(|_| search.take_next(|_| false)));
            }
            queried = next_queried;
        }
        None
    }

    fn build_report(
        &self,
        options: &RoutingOptions,
        hops: HopCounts,
        measured_seconds: f64,
    ) -> RoutingReport {
        let peer_count = self.live_peers.len() as f64;
        let compute_mean = |measure: &dyn Fn(&Peer) -> f64| {
            self.live_peers.iter().map(|peer| measure(&self.peers[*peer])).sum::<f64>() / peer_count
        };
        let is_stale = |(position, contact): &(&Key, _)| {
            let peer = &self.peers[get_peer_index(*contact)];
            peer.death_tick.is_some() || peer.table.get_own_record().position != **position
        };
        let count_stale = |peer: &Peer| {
            peer.table.get_ring().walk_from(&RingPoint::from_end(None)).filter(is_stale).count()
        };
        let live_record_count = compute_mean(&|peer| peer.table.get_ring().len() as f64);
        let sent_bytes: u64 = self.peers.iter().map(|peer| peer.sent_bytes).sum();
        RoutingReport {
            hops,
            live_record_count,
            record_count: compute_mean(&|peer| peer.table.list_changes(0).count() as f64),
            stale_share: compute_mean(&|peer| count_stale(peer) as f64) / live_record_count,
            size_error: compute_mean(&|peer| {
                (peer.table.estimate_peer_count() as f64 / peer_count - 1.0).abs()
            }),
            idle_traffic: IdleTraffic::estimate(
                options,
                sent_bytes as f64 / peer_count / measured_seconds,
            ),
        }
    }
}
