//! An append point that appears in one range, as after a jump, in time steps.
//!
//! The write rate is the lowest of three limits: the writers' cycle time, the busiest holder's
//! downlink, and the rate at which former holders can tell writers the partitions' descriptors.

use dorado_core::{
    HashInterval,
    hotspot::{
        ASKED_WRITER_COUNT, DESCRIPTOR_BYTES, HotspotPolicy, LOOKUP_DEPTH, NetworkLoad,
        PeerTraffic, choose_hot_move,
    },
    placement::PeerLoad,
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
    traffic::REQUEST_BYTES,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{HANDSHAKE_BYTES, HANDSHAKE_ROUND_TRIPS, Network};

const STEP_S: f64 = 0.05;
/// The time from a leader's first write until it sees a pattern: 4 periods, and half of the first.
const DETECTION_S: f64 = 4.5;
/// The round trips of one move: a survey, a probe with a handshake, a reservation, Paxos, and the
/// newcomer's handshakes with the other holders, as far as they do not overlap.
const MOVE_ROUND_TRIPS: f64 = 9.0;
/// The longest that a write waits for a spreading partition.
const WRITE_DELAY_S: f64 = 1.5;
/// Peers that a leader probes at a time, and the searches after which it gives up.
const CANDIDATE_COUNT: usize = 8;
const SEARCH_COUNT: usize = 3;
/// The time between two surveys of a range that is not spreading.
const SURVEY_INTERVAL_S: f64 = 6.0;
/// The share of a former holder's uplink that is left for lookups.
const LOOKUP_UPLOAD_SHARE: f64 = 0.6;

/// Ranges for each peer (20 TB on 40,000 peers), and the descriptors that a peer caches.
const RANGES_PER_PEER: f64 = 8.0;
const CACHED_DESCRIPTOR_COUNT: f64 = 1024.0;

/// The bytes that a partition takes between two splits by size.
const SPLIT_BYTES: f64 = 32e6;

/// The flags of `append`.
#[derive(clap::Args)]
pub struct AppendOptions {
    /// Length of each value
    #[arg(long, default_value_t = 100_000)]
    value_bytes: u32,
    /// Simulated seconds
    #[arg(long, default_value_t = 240)]
    duration_s: u32,
}

struct Partition {
    hashes: HashInterval,
    holders: Vec<usize>,
    is_spreading: bool,
    /// When its leader next acts, and since when the leader has seen its writes.
    next_step_s: f64,
    watched_since_s: f64,
}

/// The descriptors of one depth, which writers learn from the holders of the depth before.
struct Level {
    depth: u32,
    source_count: f64,
    /// The descriptors in one reply.
    reply_count: f64,
    /// The share of the pairs of a writer and a partition for which the writer has the descriptor.
    known_share: f64,
}

/// The state at the end of one second.
pub struct Sample {
    partition_count: usize,
    spreading_count: usize,
    /// The write rate as a share of that with uniformly random keys.
    throughput_share: f64,
    max_to_mean_load: f64,
}

impl Sample {
    fn meets_targets(&self) -> bool {
        self.throughput_share >= 0.7 && self.max_to_mean_load <= 3.0
    }
}

struct Simulation<'a> {
    network: &'a Network,
    policy: HotspotPolicy,
    random: StdRng,
    partitions: Vec<Partition>,
    levels: Vec<Level>,
    hot_counts: Vec<u32>,
    /// The share of all writes that each peer stores a fragment of.
    shares: Vec<f64>,
}

impl Simulation<'_> {
    fn add_slots(&mut self, holders: &[usize], hashes: HashInterval, count: i32) {
        for &peer in holders {
            self.hot_counts[peer] = self.hot_counts[peer].strict_add_signed(count);
            self.shares[peer] += f64::from(count) * hashes.get_share();
        }
    }

    /// Moves one slot of a partition, and returns false if no candidate was better.
    fn move_slot(&mut self, index: usize) -> bool {
        let Partition { hashes, holders, .. } = &self.partitions[index];
        let get_traffic =
            |peer: usize| PeerTraffic { load: 0, hot_slot_count: self.hot_counts[peer] };
        let loads: Vec<_> =
            holders.iter().map(|peer| (PeerLoad::default(), get_traffic(*peer))).collect();
        let chosen = (0..SEARCH_COUNT).find_map(|_| {
            let candidates =
                (0..CANDIDATE_COUNT).map(|_| self.random.random_range(0..self.hot_counts.len()));
            let peer = candidates
                .filter(|peer| !holders.contains(peer))
                .min_by_key(|peer| self.hot_counts[*peer])?;
            Some((choose_hot_move(&loads, (&PeerLoad::default(), get_traffic(peer)), 0, 0)?, peer))
        });
        let (Some((slot_index, peer)), hashes) = (chosen, *hashes) else { return false };
        let outgoing = std::mem::replace(&mut self.partitions[index].holders[slot_index], peer);
        self.add_slots(&[outgoing], hashes, -1);
        self.add_slots(&[peer], hashes, 1);
        true
    }

    /// Returns the time that a leader takes to have `descriptor_count` descriptors decided.
    fn compute_epoch_s(&self, descriptor_count: usize) -> f64 {
        let byte_count = (2 * SLOT_COUNT * descriptor_count * DESCRIPTOR_BYTES) as f64;
        MOVE_ROUND_TRIPS * self.network.get_round_trip_s()
            + byte_count / self.network.get_upload_rate()
    }

    fn split_partition(&mut self, index: usize, added_depth: u32, now_s: f64) {
        let Partition { hashes, holders, .. } = self.partitions.swap_remove(index);
        self.add_slots(&holders, hashes, -1);
        let next_step_s = now_s + self.compute_epoch_s(1 << added_depth);
        for part in hashes.list_parts(added_depth) {
            self.add_slots(&holders, part, 1);
            let holders = holders.clone();
            self.partitions.push(Partition {
                hashes: part,
                holders,
                is_spreading: true,
                next_step_s,
                watched_since_s: next_step_s,
            });
        }
        let depth = hashes.get_depth() + added_depth;
        if self.levels.iter().all(|level| level.depth != depth) {
            let source_count = SLOT_COUNT as f64 / hashes.get_share();
            let reply_count = f64::from(1u32 << added_depth.saturating_sub(LOOKUP_DEPTH));
            self.levels.push(Level { depth, source_count, reply_count, known_share: 0.0 });
        }
    }

    /// Lets each leader whose turn it is act. `slot_load` is that of a range with all hashes.
    fn run_leaders(&mut self, now_s: f64, slot_load: f64) {
        let network = NetworkLoad { peer_count: self.network.peers.into(), sampled_load: 0.0 };
        for index in (0..self.partitions.len()).rev() {
            let Partition { hashes, next_step_s, watched_since_s, .. } = self.partitions[index];
            if now_s < next_step_s {
                continue;
            }
            let (has_moved, epoch_s) = (self.move_slot(index), self.compute_epoch_s(1));
            let added_depth =
                self.policy.choose_split_depth(slot_load * hashes.get_share(), hashes, &network);
            let partition = &mut self.partitions[index];
            if has_moved || partition.is_spreading {
                (partition.is_spreading, partition.next_step_s) = (has_moved, now_s + epoch_s);
                // The leader's slot moves first, so a new leader has seen only the writes since.
                partition.watched_since_s = watched_since_s.max(now_s - DETECTION_S / 2.0);
            } else if added_depth == 0 {
                partition.next_step_s = now_s + SURVEY_INTERVAL_S;
            } else if now_s >= watched_since_s + DETECTION_S {
                self.split_partition(index, added_depth, now_s);
            }
        }
    }
}

/// Returns one sample for each simulated second.
pub fn simulate(network: &Network, options: &AppendOptions) -> Vec<Sample> {
    let (peer_count, upload_rate) = (f64::from(network.peers), network.get_upload_rate());
    let slot_bytes =
        f64::from(options.value_bytes) / DATA_FRAGMENT_COUNT as f64 + REQUEST_BYTES as f64;
    // Random keys and partitions alike need new connections for most writes.
    let sent_bytes = slot_bytes + network.get_cold_share() * HANDSHAKE_BYTES;
    let round_trips = 2.0 + network.get_cold_share() * HANDSHAKE_ROUND_TRIPS;
    let cycle_s =
        SLOT_COUNT as f64 * sent_bytes / upload_rate + round_trips * network.get_round_trip_s();
    let call_bytes = REQUEST_BYTES as f64 + network.get_cold_share() * HANDSHAKE_BYTES;
    // A lookup takes two calls, on the ring as well as from another writer and the newest holder.
    let lookup_s = 2.0 * (round_trips - 1.0) * network.get_round_trip_s();
    let uncached_share = (1.0 - CACHED_DESCRIPTOR_COUNT / (RANGES_PER_PEER * peer_count)).max(0.0);
    // A partition splits by size between two of its writes from most writers, which costs a redirect.
    let stale_share = 1.0 - (-peer_count * f64::from(options.value_bytes) / SPLIT_BYTES).exp();
    let redirect_s = stale_share * network.get_round_trip_s();
    let random_rate = peer_count / (cycle_s + uncached_share * lookup_s);
    let holders: Vec<_> = (0..SLOT_COUNT).collect();
    let mut simulation = Simulation {
        network,
        policy: HotspotPolicy::for_limits(Some(upload_rate as u64), None),
        random: StdRng::seed_from_u64(network.seed),
        partitions: Vec::new(),
        levels: Vec::new(),
        hot_counts: vec![0; network.peers as usize],
        shares: vec![0.0; network.peers as usize],
    };
    let hashes = HashInterval::ALL;
    simulation.add_slots(&holders, hashes, 1);
    simulation.partitions.push(Partition {
        hashes,
        holders,
        is_spreading: false,
        next_step_s: 0.0,
        watched_since_s: 0.0,
    });
    let (steps_per_second, mut samples) = ((1.0 / STEP_S) as u32, Vec::new());
    for step in 1..=options.duration_s * steps_per_second {
        let spreading = simulation.partitions.iter().filter(|partition| partition.is_spreading);
        let spreading_count = spreading.clone().count();
        let delay_s =
            WRITE_DELAY_S * spreading.map(|partition| partition.hashes.get_share()).sum::<f64>();
        let max_share = simulation.shares.iter().copied().fold(0.0, f64::max);
        let unknown_count: f64 =
            simulation.levels.iter().map(|level| 1.0 - level.known_share).sum();
        let lookup_limits = simulation.levels.iter().map(|level| {
            let reply_bytes = level.reply_count * DESCRIPTOR_BYTES as f64 + call_bytes;
            let miss_share = (1.0 - level.known_share).powi(1 + ASKED_WRITER_COUNT as i32);
            level.source_count * LOOKUP_UPLOAD_SHARE * upload_rate / reply_bytes / miss_share
        });
        let write_rate = lookup_limits
            .fold(
                peer_count / (cycle_s + redirect_s + delay_s + unknown_count * lookup_s),
                f64::min,
            )
            .min(network.get_download_rate() / sent_bytes / max_share);
        for level in &mut simulation.levels {
            let pair_count = peer_count * f64::from(1u32 << level.depth) / level.reply_count;
            level.known_share +=
                (1.0 - level.known_share) * (write_rate * STEP_S / pair_count).min(1.0);
        }
        simulation.run_leaders(f64::from(step) * STEP_S, write_rate * slot_bytes);
        if step % steps_per_second == 0 {
            samples.push(Sample {
                partition_count: simulation.partitions.len(),
                spreading_count,
                throughput_share: write_rate / random_rate,
                max_to_mean_load: max_share * peer_count / SLOT_COUNT as f64,
            });
        }
    }
    samples
}

/// Returns the second from which every sample satisfies `is_met`.
fn find_settling_second(samples: &[Sample], is_met: impl Fn(&Sample) -> bool) -> Option<usize> {
    let index = samples.iter().rposition(|sample| !is_met(sample)).map_or(0, |index| index + 1);
    (index < samples.len()).then_some(index + 1)
}

/// Prints every tenth second, and when the targets are met.
pub fn print_timeline(samples: &[Sample]) {
    for (second, sample) in (1..).zip(samples).filter(|(second, _)| second % 10 == 0) {
        println!(
            "{second:4} s: {:5} partitions, {:5} spreading, {:5.1}% of the rate of random keys, max/mean load {:.2}",
            sample.partition_count,
            sample.spreading_count,
            sample.throughput_share * 100.0,
            sample.max_to_mean_load
        );
    }
    let format_second = |second: Option<usize>| {
        second.map_or("never".into(), |second| format!("from {second} s on"))
    };
    let even_second = find_settling_second(samples, |sample| sample.max_to_mean_load <= 3.0);
    println!("max/mean load of at most 3: {}", format_second(even_second));
    println!(
        "that and 70% of the rate: {}",
        format_second(find_settling_second(samples, Sample::meets_targets))
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_end_with_one_slot_for_each_peer() {
        let options = AppendOptions { value_bytes: 100_000, duration_s: 60 };
        let samples = simulate(&crate::create_home_network(300), &options);
        assert!((samples[0].max_to_mean_load - 300.0 / 14.0).abs() < 1e-6);
        let last = &samples[samples.len() - 1];
        assert_eq!((last.partition_count, last.spreading_count), (16, 0));
        assert!((last.max_to_mean_load - 300.0 / 14.0 / 16.0).abs() < 1e-6);
    }
}
