//! An append point that appears in one range, as after a jump, with every writer and every lookup.
//!
//! Each peer has an uplink and a downlink, which are queues. Fragments wait for both, and the answers
//! to lookups for an uplink. A leader's messages wait for neither.

mod partitions;
mod writers;

use std::collections::BTreeMap;

use dorado_core::{
    HashInterval,
    hotspot::HotspotPolicy,
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
    traffic::REQUEST_BYTES,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use self::{
    partitions::{Partition, Version},
    writers::{DescriptorId, Step, Writer},
};
use crate::{LOOKUP_HOPS, Network};

const FAILURE_TIMEOUT_S: f64 = 3.0;
/// The seconds over which a sample is taken. A holder gets only some 20 writes in each.
const SAMPLE_SECONDS: u32 = 2;
/// Ranges for each peer (20 TB on 40,000 peers), and the descriptors that a peer caches.
const RANGES_PER_PEER: f64 = 8.0;
const CACHED_DESCRIPTOR_COUNT: f64 = 1024.0;

/// The flags of `append`.
#[derive(clap::Args)]
pub struct AppendOptions {
    /// Length of each value
    #[arg(long, default_value_t = 100_000)]
    value_bytes: u32,
    /// Simulated seconds
    #[arg(long, default_value_t = 60)]
    duration_s: u32,
}

/// The state at the end of one interval.
pub struct Sample {
    end_second: u32,
    partition_count: usize,
    spreading_count: usize,
    /// The write rate as a share of that with uniformly random keys.
    throughput_share: f64,
    /// Of the fragments of acknowledged writes.
    max_to_mean_load: f64,
}

enum Event {
    Lead(usize),
    /// A writer, its step count when the event was scheduled, and the step.
    Step(usize, u32, Step),
    Answer(usize, Vec<DescriptorId>),
}

struct Simulation<'a> {
    network: &'a Network,
    policy: HotspotPolicy,
    random: StdRng,
    value_bytes: f64,
    /// The load that one write adds to a slot.
    slot_bytes: f64,
    now_s: f64,
    /// By the bits of their time, which have its order, and by their number.
    events: BTreeMap<(u64, u64), Event>,
    event_count: u64,
    partitions: Vec<Partition>,
    writers: Vec<Writer>,
    hot_counts: Vec<u32>,
    uplink_idle_s: Vec<f64>,
    downlink_idle_s: Vec<f64>,
    /// The writes since the last sample, and each peer's fragments of them.
    acknowledged_count: u64,
    stored_counts: Vec<u32>,
}

impl Simulation<'_> {
    fn schedule_event(&mut self, time_s: f64, event: Event) {
        self.event_count += 1;
        self.events.insert((time_s.to_bits(), self.event_count), event);
    }

    fn run_until(&mut self, end_s: f64) {
        while let Some(entry) = self.events.first_entry().filter(|e| e.key().0 < end_s.to_bits()) {
            self.now_s = f64::from_bits(entry.key().0);
            match entry.remove() {
                Event::Lead(index) => self.lead_partition(index),
                Event::Step(peer, count, step) if count == self.writers[peer].step_count => {
                    self.take_step(peer, step);
                }
                Event::Step(..) => {}
                Event::Answer(peer, answer) => self.handle_answer(peer, answer),
            }
        }
    }

    /// Returns the writes per second with uniformly random keys, if no link has a queue.
    fn compute_random_rate(&self) -> f64 {
        let (network, peer_count) = (self.network, self.writers.len() as f64);
        let sent_bytes = SLOT_COUNT as f64 * (self.slot_bytes + network.get_handshake_bytes());
        let uncached_share = 1.0 - CACHED_DESCRIPTOR_COUNT / (RANGES_PER_PEER * peer_count);
        let call_count = 1.0 + LOOKUP_HOPS * uncached_share.max(0.0);
        let cycle_s = sent_bytes / network.get_upload_rate()
            + call_count * network.get_call_s()
            + network.get_round_trip_s();
        peer_count / cycle_s
    }

    fn take_sample(&mut self, end_second: u32) -> Sample {
        self.run_until(end_second.into());
        let partitions =
            || self.partitions.iter().filter(|partition| partition.children.is_empty());
        let write_count = std::mem::take(&mut self.acknowledged_count) as f64;
        let counts = std::mem::replace(&mut self.stored_counts, vec![0; self.writers.len()]);
        let mean_count = write_count * SLOT_COUNT as f64 / counts.len() as f64;
        Sample {
            end_second,
            partition_count: partitions().count(),
            spreading_count: partitions().filter(|p| p.get_version().is_spreading).count(),
            throughput_share: write_count / f64::from(SAMPLE_SECONDS) / self.compute_random_rate(),
            max_to_mean_load: f64::from(counts.into_iter().max().unwrap_or(0)) / mean_count,
        }
    }
}

/// Returns a sample for every 2 simulated seconds.
pub fn simulate(network: &Network, options: &AppendOptions) -> Vec<Sample> {
    let (peer_count, value_bytes) = (network.peers as usize, f64::from(options.value_bytes));
    let holders = std::array::from_fn(|index| index);
    let version = Version { start_s: 0.0, holders, newest_slot: 0, is_spreading: false };
    let [upload_limit, download_limit] =
        [network.get_upload_rate(), network.get_download_rate()].map(|rate| Some(rate as u64));
    let mut simulation = Simulation {
        network,
        policy: HotspotPolicy::for_limits(upload_limit, download_limit),
        random: StdRng::seed_from_u64(network.seed),
        value_bytes,
        slot_bytes: value_bytes / DATA_FRAGMENT_COUNT as f64 + REQUEST_BYTES as f64,
        now_s: 0.0,
        events: BTreeMap::new(),
        event_count: 0,
        partitions: vec![Partition::new(HashInterval::ALL, 1, version)],
        writers: (0..peer_count).map(|_| Writer::default()).collect(),
        hot_counts: (0..peer_count).map(|peer| u32::from(peer < SLOT_COUNT)).collect(),
        uplink_idle_s: vec![0.0; peer_count],
        downlink_idle_s: vec![0.0; peer_count],
        acknowledged_count: 0,
        stored_counts: vec![0; peer_count],
    };
    simulation.schedule_event(0.0, Event::Lead(0));
    for peer in 0..peer_count {
        let start_s = simulation.random.random();
        simulation.schedule_event(start_s, Event::Step(peer, 0, Step::Start));
    }
    let end_seconds = (1..=options.duration_s / SAMPLE_SECONDS).map(|index| index * SAMPLE_SECONDS);
    end_seconds.map(|end_second| simulation.take_sample(end_second)).collect()
}

/// Returns the second from which every sample satisfies `is_met`.
fn find_settling_second(samples: &[Sample], is_met: impl Fn(&Sample) -> bool) -> Option<u32> {
    let first = samples.iter().rev().take_while(|sample| is_met(sample)).last()?;
    Some(first.end_second - SAMPLE_SECONDS)
}

/// Prints the samples, and when the targets are met.
pub fn print_timeline(samples: &[Sample]) {
    for sample in samples {
        println!(
            "{:4} s: {:5} partitions, {:5} spreading, {:5.1}% of the rate of random keys, max/mean load {:.2}",
            sample.end_second,
            sample.partition_count,
            sample.spreading_count,
            sample.throughput_share * 100.0,
            sample.max_to_mean_load
        );
    }
    let print_second = |target: &str, is_met: fn(&Sample) -> bool| {
        let second = find_settling_second(samples, is_met);
        println!(
            "{target}: {}",
            second.map_or("never".into(), |second| format!("from {second} s on"))
        );
    };
    print_second("max/mean load of at most 3", |sample| sample.max_to_mean_load <= 3.0);
    print_second("70% of the rate", |sample| sample.throughput_share >= 0.7);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_is_that_of_one_downlink_until_the_partitions_have_spread() {
        let (network, value_bytes) = (crate::create_home_network(1000), 100_000);
        let samples = simulate(&network, &AppendOptions { value_bytes, duration_s: 30 });
        let (first, last) = (&samples[1], &samples[samples.len() - 1]);
        assert!((first.max_to_mean_load - 1000.0 / 14.0).abs() < 1e-6);
        assert!(first.throughput_share < 0.7, "{}", first.throughput_share);
        assert_eq!((last.partition_count, last.spreading_count), (64, 0));
        assert!(last.max_to_mean_load < 2.0 && last.throughput_share > 0.7);
    }
}
