//! Brings a network to a joined and preloaded state without simulating its growth.
//!
//! Three things are given that a grown network would have found by itself: each peer's position,
//! the records of its routing table, and the first ranges with their holders. They enter through the
//! peer's stored ring record, a gossip request, and the publication of each descriptor to its holders
//! and to the peers around its keys. The peers then take the
//! preload as ordinary writes, and split, move and relocate as they see fit.

use std::{net::SocketAddr, ops::Range, sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, Key, KeyInterval,
    distribution::get_window_size,
    gossip::{RecordQuery, TableRequest},
    packing,
    placement::REPLACEMENT_CANDIDATE_COUNT,
    quorum::SLOT_COUNT,
    routing_table::PeerRecord,
    search::PUBLICATION_COUNT,
    wire,
};
use dorado_node::RequestError;
use dorado_storage::{Store, StoreError, StoreOptions, WriteBatch};
use futures::channel::oneshot;
use rayon::prelude::*;

use super::{
    Run,
    simulation::{Host, get_contact},
};
use crate::{
    Random,
    messages::{Gossip, Message, PeerRequest, Probe, Publish, Refusal, Request, ShownPosition},
    network::get_host_address,
};

/// The mean fullness of ranges that split in half when they are full.
const MEAN_RANGE_FULLNESS: f64 = std::f64::consts::LN_2;
/// The chance that a range shares a slot's holder with the range before it, as after a split and
/// the moves that follow it. `docs/results.md` has the measured share.
const SHARED_HOLDER_PROBABILITY: f64 = 0.5;
/// Every station has one batch in flight, so this bounds the memory of the preload.
const PRELOAD_BATCH_BYTES: usize = 100_000;
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// Failure timeouts for the first gossip, and again for the moves that follow the preload.
const SETTLE_TIMEOUT_COUNT: u32 = 10;

/// Passes `request` to the peer on `host`, as if it had sent it to itself.
fn call_host<M: Message + Into<PeerRequest>>(
    host: &Host,
    request: M,
) -> oneshot::Receiver<M::Response> {
    let handler = host.endpoint.get_handler().expect("the peer has started");
    let sender = host.node.as_ref().expect("the peer has started").get_status().peer_id;
    let response = handler.handle_request(sender, wire::encode(&Request::Peer(request.into())));
    host.spawn_task(async move {
        let result: Result<M::Response, Refusal> =
            wire::decode(&response.await).expect("peers send valid responses");
        result.expect("a peer refuses no request without a range")
    })
}

/// Stores the ring record of a peer that had `position` before a restart.
fn store_position(host: &Host, position: &Key) -> oneshot::Receiver<Result<(), StoreError>> {
    let record_version = 0_u64;
    let is_initialized = true;
    let addresses: [SocketAddr; 0] = [];
    let record = packing::encode(&(position, record_version, is_initialized, &addresses[..]));
    let (disk, runtime) = (host.disk.clone(), Arc::new(host.process.clone()));
    host.spawn_task(async move {
        let store = Store::open(disk, runtime, StoreOptions::default())?;
        let mut batch = WriteBatch::default();
        batch.put_metadata(b"ring".to_vec(), Some(record));
        store.wait_until_durable(store.write_batch(batch)?).await?;
        store.close().await;
        Ok(())
    })
}

/// Returns the `2 * side_count + 1` ranks around `rank`, on a circle of `total_count`.
fn list_ranks_around(
    rank: usize,
    side_count: usize,
    total_count: usize,
) -> impl Iterator<Item = usize> {
    let side_count = side_count.min(total_count / 2);
    (0..=2 * side_count).map(move |offset| (rank + total_count + offset - side_count) % total_count)
}

impl Run<'_> {
    /// Starts the first peers, and returns their positions. A peer's index is its rank on the ring.
    pub(super) fn start_network(&mut self) -> Result<Vec<Key>, String> {
        let mut draw_position = || {
            let station = self.random.generate_below(self.workload.station_count);
            let index =
                self.random.generate_below(self.workload.get_preload_count(station) as usize);
            self.workload.generate_key(station, index as u32)
        };
        let mut positions: Vec<_> = (0..self.options.peers).map(|_| draw_position()).collect();
        positions.sort();
        let hosts = self.simulation.hosts.iter().zip(&positions);
        let tasks = hosts.map(|(host, position)| store_position(host, position)).collect();
        for result in self.simulation.run_tasks(tasks).into_iter().flatten() {
            result.map_err(|error| format!("cannot store a position: {error}"))?;
        }
        let hosts = self.simulation.hosts[..positions.len()].par_iter_mut();
        hosts
            .try_for_each(|host| host.start_node(self.config.clone(), &self.token))
            .map_err(|error| format!("cannot start a peer: {error}"))?;
        self.fill_routing_tables(&positions);
        self.simulation.run_for(self.config.failure_timeout * SETTLE_TIMEOUT_COUNT);
        Ok(positions)
    }

    /// Offers each peer more neighbours by position and by id than its table keeps.
    fn fill_routing_tables(&mut self, positions: &[Key]) {
        let peer_count = positions.len();
        let network = self.simulation.network.clone();
        let mut indexes_by_id: Vec<_> = (0..peer_count).collect();
        indexes_by_id.sort_by_key(|&index| network.sites[index].peer_id);
        let create_record = |index: usize| PeerRecord {
            contact: get_contact(&network, index),
            position: positions[index].clone(),
            zone: self.config.zone.clone(),
            source_ip: Default::default(),
            uplink_bytes_per_second: self.config.upload_bytes_per_second,
            capacity_bytes: self.config.store.storage_limit_bytes,
            version: 1,
            is_dead: false,
        };
        let side_count = self.config.routing_table_size / 2;
        let send_records = |(id_rank, &index): (usize, &usize)| {
            let by_id =
                list_ranks_around(id_rank, side_count, peer_count).map(|r| indexes_by_id[r]);
            let indexes = list_ranks_around(index, side_count / 2, peer_count).chain(by_id);
            let records = indexes.filter(|other| *other != index).map(create_record).collect();
            let gossip = Gossip {
                table: TableRequest { records, query: RecordQuery::Own },
                arc: None,
                is_initialized: true,
                log_position: ShownPosition::default(),
            };
            call_host(&self.simulation.hosts[index], gossip)
        };
        let tasks = indexes_by_id.par_iter().enumerate().map(send_records).collect();
        self.simulation.run_tasks(tasks);
    }

    /// Creates the ranges, and writes every station's first readings through its own peer.
    ///
    /// All of that starts at once. A range that stayed empty would merge, and a peer that has left
    /// one range no longer starts another one empty.
    pub(super) fn preload_stations(&mut self, positions: &[Key]) -> Result<(), String> {
        let hosts = &self.simulation.hosts[..positions.len()];
        let probes = hosts.iter().map(|host| call_host(host, Probe::default())).collect();
        let replies = self.simulation.run_tasks(probes).into_iter().flatten();
        let incarnations: Vec<_> = replies.map(|reply| reply.load.incarnation).collect();
        let mut placement = Placement::new(positions.len(), self.random.fork_stream());
        let ranges = self.divide_key_space();
        let mean_slot_count = (ranges.len() * SLOT_COUNT).div_ceil(positions.len());
        let mut tasks = Vec::new();
        for (interval, stations) in ranges {
            let rank = positions.partition_point(|position| *position < interval.start);
            let indexes = placement.choose_holders(rank, mean_slot_count);
            let network = &self.simulation.network;
            let holders = indexes.map(|index| (get_contact(network, index), incarnations[index]));
            let descriptor = Arc::new(Descriptor::start_generation(interval.into(), 0, holders));
            let end_rank =
                positions.partition_point(|position| descriptor.interval.ends_after(position));
            let arc = rank.saturating_sub(PUBLICATION_COUNT / 2)
                ..positions.len().min(end_rank + PUBLICATION_COUNT / 2);
            for index in indexes.into_iter().chain(arc) {
                drop(call_host(&self.simulation.hosts[index], Publish(vec![descriptor.clone()])));
            }
            tasks.extend(stations.map(|station| self.preload_station(station)));
        }
        let mut results = self.simulation.run_tasks(tasks).into_iter().flatten();
        results.try_for_each(|result| {
            result.map_err(|error| format!("the preload failed: {error}"))
        })?;
        self.log_state("preloaded");
        self.simulation.run_for(self.config.failure_timeout * SETTLE_TIMEOUT_COUNT);
        Ok(())
    }

    /// Returns intervals of whole stations, which the preload fills to [`MEAN_RANGE_FULLNESS`].
    fn divide_key_space(&self) -> Vec<(KeyInterval, Range<usize>)> {
        let range_bytes = MEAN_RANGE_FULLNESS * self.config.range_size_bytes as f64;
        let group_size = ((range_bytes / self.workload.get_preload_bytes() as f64) as usize).max(1);
        let station_count = self.workload.station_count;
        let get_bound = |station| {
            (1..station_count).contains(&station).then(|| self.workload.get_interval(station).start)
        };
        let create_range = |first_station: usize| {
            let stations = first_station..station_count.min(first_station + group_size);
            let start = get_bound(stations.start).unwrap_or_default();
            (KeyInterval { start, end: get_bound(stations.end) }, stations)
        };
        (0..station_count).step_by(group_size).map(create_range).collect()
    }

    fn preload_station(&self, station: usize) -> oneshot::Receiver<Result<(), RequestError>> {
        let preload_count = self.workload.get_preload_count(station);
        let value_bytes = self.workload.get_preload_bytes() as usize / preload_count as usize;
        let batch_length = PRELOAD_BATCH_BYTES.div_ceil(value_bytes);
        let (host, node) = self.simulation.find_running_host(self.station_hosts[station]);
        let workload = self.workload.clone();
        host.spawn_task(async move {
            for first_index in (0..preload_count).step_by(batch_length) {
                let indexes = (first_index..preload_count).take(batch_length);
                let writes = indexes.map(|index| workload.create_write(station, index)).collect();
                let results = node.write_batch(writes, PRELOAD_TIMEOUT).await;
                results.into_iter().try_for_each(|result| result.map(drop))?;
            }
            Ok(())
        })
    }

    /// Starts the peer on the host `index`, which joins through random running peers.
    pub(super) fn join_peer(&mut self, index: usize) -> Result<(), String> {
        const JOIN_ADDRESS_COUNT: usize = 3;
        let mut config = self.config.clone();
        for _ in 0..JOIN_ADDRESS_COUNT {
            let (host, _) = self.simulation.choose_running_host(&mut self.random);
            config.join_addresses.push(get_host_address(host.index));
        }
        let result = self.simulation.hosts[index].start_node(config, &self.token);
        result.map_err(|error| format!("cannot start peer {index}: {error}"))
    }
}

/// Chooses the holders of the first ranges, in key order.
struct Placement {
    random: Random,
    slot_counts: Vec<usize>,
    previous_holders: Option<[usize; SLOT_COUNT]>,
}

impl Placement {
    fn new(peer_count: usize, random: Random) -> Placement {
        Placement { random, slot_counts: vec![0; peer_count], previous_holders: None }
    }

    /// Returns peers of the window around `rank`. As in a repair, each new one is the least loaded
    /// of a few random candidates.
    fn choose_holders(&mut self, rank: usize, mean_slot_count: usize) -> [usize; SLOT_COUNT] {
        let peer_count = self.slot_counts.len();
        let side_count = get_window_size(peer_count) / 2;
        let mut window: Vec<_> = list_ranks_around(rank, side_count, peer_count).collect();
        let shared_holders: [_; SLOT_COUNT] = std::array::from_fn(|slot_index| {
            let holder = self.previous_holders?[slot_index];
            let is_eligible =
                self.slot_counts[holder] < mean_slot_count && window.contains(&holder);
            (is_eligible && self.random.generate_bool(SHARED_HOLDER_PROBABILITY)).then_some(holder)
        });
        window.retain(|peer| !shared_holders.contains(&Some(*peer)));
        let holders = shared_holders.map(|shared_holder| {
            let holder = shared_holder.unwrap_or_else(|| {
                let candidates =
                    self.random.sample_items(window.clone(), REPLACEMENT_CANDIDATE_COUNT);
                let best = candidates.into_iter().min_by_key(|peer| self.slot_counts[*peer]);
                best.expect("a window has more peers than a range has slots")
            });
            window.retain(|peer| *peer != holder);
            self.slot_counts[holder] += 1;
            holder
        });
        *self.previous_holders.insert(holders)
    }
}
