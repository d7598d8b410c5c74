//! Placement from an empty cluster: writes, splits, slot moves, relocations and churn.
//!
//! Every decision is made by the functions that a peer calls. The mechanisms are simplified: each
//! peer knows the ring of the previous step, a move takes a fixed time, and repair is immediate.

pub mod fixed_ids;
mod keys;
mod leader;
mod peers;

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    time::Duration,
};

use dorado_core::quorum::SLOT_COUNT;
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};

use self::{
    keys::{KeySpace, SimKey},
    peers::Peer,
};
use crate::{
    layout::{Layout, PlacedRange},
    traffic::{TrafficOptions, generate_stations, parse_positive},
};

const FAILURE_TIMEOUT: Duration = Duration::from_secs(3);
const STEP: Duration = Duration::from_millis(500);
/// The bytes that a reading of 10 KB adds to a slot.
const READING_SLOT_BYTES: u64 = 1045;
/// The peers that hold a slot take at most this multiple of the mean write rate, which slows the
/// writers of a new cluster.
const MAX_RATE_MULTIPLE: f64 = 20.0;
const SETTLING_TIME: Duration = Duration::from_secs(60);
const CHECKPOINT_COUNT: usize = 8;
/// The writes that a range remembers.
const RECENT_WRITE_COUNT: usize = 16;

/// The parameters of a placement run.
#[derive(Clone, Debug, clap::Args)]
pub struct PlacementOptions {
    /// Number of peers, and of stations
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(28..))]
    pub peers: u32,
    /// Replace peers so that sessions are exponential with this median, in seconds
    #[arg(long, value_parser = parse_positive)]
    pub median_session_s: Option<f64>,
    /// Capacity of every third peer, as a multiple of the others'. Loads are reported relative to it
    #[arg(long, default_value_t = 1.0, value_parser = parse_positive)]
    pub capacity_ratio: f64,
    /// Seed of the traffic and of every random choice
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The writes.
    #[command(flatten)]
    pub traffic: TrafficOptions,
}

/// The cluster at one time. Counts are totals since the start.
#[derive(Clone, Copy, Debug)]
pub struct Checkpoint {
    /// The simulated time.
    pub time: Duration,
    /// The placement.
    pub layout: Layout,
    /// Fragment bytes moved between live peers, over those written.
    pub moved_per_stored_byte: f64,
    /// Slots moved between live peers.
    pub move_count: u64,
    /// Changes of position, other than a peer's first.
    pub relocation_count: u64,
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "{:>5} s: {}, {:.2} moved per stored byte, {} moves, {} relocations",
            self.time.as_secs(),
            self.layout,
            self.moved_per_stored_byte,
            self.move_count,
            self.relocation_count
        )
    }
}

#[derive(Clone)]
struct Range {
    start: SimKey,
    end: SimKey,
    reading_count: u64,
    holders: [usize; SLOT_COUNT],
    /// The time and key of its last writes, oldest first.
    recent_writes: VecDeque<(Duration, SimKey)>,
    /// When its current epoch has settled, and when its leader next looks for a move.
    settled_time: Duration,
    search_time: Duration,
    fruitless_count: u32,
}

struct Simulation {
    options: PlacementOptions,
    random: Xoshiro256PlusPlus,
    now: Duration,
    keys: KeySpace,
    ranges: Vec<Range>,
    /// The index of each range, by its start.
    range_indexes: BTreeMap<SimKey, usize>,
    peers: Vec<Peer>,
    /// The position and index of each peer, in ring order.
    ring: Vec<(SimKey, usize)>,
    written_count: u64,
    /// Readings in the slots that have moved.
    moved_reading_count: u64,
    move_count: u64,
    relocation_count: u64,
}

/// Runs the simulation. The last checkpoint follows a minute without writes.
pub fn simulate_placement(options: &PlacementOptions) -> Vec<Checkpoint> {
    let stations = generate_stations(&options.traffic, options.peers, options.seed);
    let mut simulation = Simulation::new(options);
    let (mut checkpoints, mut due_count) = (Vec::new(), 0.0);
    for mut part in stations.chunks(stations.len().div_ceil(CHECKPOINT_COUNT)) {
        while !part.is_empty() {
            let holder_count = simulation.peers.iter().filter(|p| !p.ranges.is_empty()).count();
            let writer_count = (holder_count as f64 * MAX_RATE_MULTIPLE).min(options.peers.into());
            due_count += writer_count * options.traffic.write_rate * STEP.as_secs_f64();
            let (due, rest) = part.split_at((due_count as usize).min(part.len()));
            (due_count, part) = (due_count - due.len() as f64, rest);
            due.iter().for_each(|station| simulation.write_reading(*station));
            simulation.run_step();
        }
        checkpoints.push(simulation.take_checkpoint());
    }
    (0..SETTLING_TIME.div_duration_f64(STEP) as u32).for_each(|_| simulation.run_step());
    checkpoints.push(simulation.take_checkpoint());
    checkpoints
}

impl Simulation {
    fn new(options: &PlacementOptions) -> Simulation {
        let peer_count = options.peers as usize;
        let mut simulation = Simulation {
            options: options.clone(),
            random: Xoshiro256PlusPlus::seed_from_u64(!options.seed),
            now: Duration::ZERO,
            keys: KeySpace::new(peer_count),
            ranges: Vec::new(),
            range_indexes: BTreeMap::new(),
            peers: (0..peer_count).map(|index| Peer::new(options, index, Duration::ZERO)).collect(),
            ring: (0..peer_count).map(|index| (0, index)).collect(),
            written_count: 0,
            moved_reading_count: 0,
            move_count: 0,
            relocation_count: 0,
        };
        simulation.add_range(Range {
            start: 0,
            end: SimKey::MAX,
            reading_count: 0,
            holders: std::array::from_fn(|index| index * peer_count / SLOT_COUNT),
            recent_writes: VecDeque::new(),
            settled_time: Duration::ZERO,
            search_time: Duration::ZERO,
            fruitless_count: 0,
        });
        simulation
    }

    /// Adds a range whose readings its holders count already.
    fn add_range(&mut self, range: Range) {
        range.holders.iter().for_each(|peer| self.peers[*peer].ranges.push(self.ranges.len()));
        self.range_indexes.insert(range.start, self.ranges.len());
        self.ranges.push(range);
    }

    fn find_range(&self, key: SimKey) -> usize {
        *self.range_indexes.range(..=key).next_back().expect("the first range starts at 0").1
    }

    fn write_reading(&mut self, station: u32) {
        let key = self.keys.append_reading(station);
        let range_index = self.find_range(key);
        let range = &mut self.ranges[range_index];
        range.reading_count += 1;
        if range.recent_writes.len() == RECENT_WRITE_COUNT {
            range.recent_writes.pop_front();
        }
        range.recent_writes.push_back((self.now, key));
        range.holders.iter().for_each(|peer| self.peers[*peer].record_write());
        self.written_count += 1;
    }

    fn run_step(&mut self) {
        self.now += STEP;
        (0..self.ranges.len()).for_each(|range_index| self.lead_range(range_index));
        (0..self.peers.len()).for_each(|peer| self.run_peer(peer));
        self.ring.iter_mut().for_each(|(position, peer)| *position = self.peers[*peer].position);
        self.ring.sort();
        self.ring.iter().enumerate().for_each(|(rank, (_, peer))| self.peers[*peer].rank = rank);
    }

    fn take_checkpoint(&self) -> Checkpoint {
        let place_range = |index: &usize| PlacedRange {
            weight: self.ranges[*index].reading_count as f64,
            holder_ranks: self.ranges[*index].holders.map(|peer| self.peers[peer].rank).into(),
        };
        let ranges: Vec<_> = self.range_indexes.values().map(place_range).collect();
        let loads = self.peers.iter().map(|peer| peer.weight.normalize(peer.reading_count).into());
        Checkpoint {
            time: self.now,
            layout: Layout::measure(&ranges, &loads.collect::<Vec<_>>()),
            moved_per_stored_byte: self.moved_reading_count as f64
                / (self.written_count * SLOT_COUNT as u64) as f64,
            move_count: self.move_count,
            relocation_count: self.relocation_count,
        }
    }
}
