//! The state of a run, and its clock.
//!
//! Each step handles the events that are due and then serves the links. Delays are rounded to
//! steps at random, so their means are exact. All randomness comes from one seeded generator.

use std::collections::BTreeMap;

use dorado_core::quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use slotmap::SlotMap;

use crate::{
    Config, ConfigError, Report,
    batch::{Batch, BatchKey},
    churn::{GraceModel, Peer},
    job::{Job, JobKey},
    link::Links,
    range::{Disk, NO_QUORUM_LEVEL, Range, Slot, Stripes, UNREADABLE_LEVEL},
    report::Statistics,
};

/// The interval at which the return grace, the mean load and the foreground load of each link are updated.
const REFRESH_INTERVAL_S: f64 = 5.0;

pub enum Event {
    SessionEnd { peer: usize, session: u32 },
    StormDeparture,
    Return { peer: usize },
    Check { range: usize },
    Epoch { range: usize, replacements: Vec<(usize, usize)> },
    SyncEnd { range: usize },
    CheckSpares { range: usize },
    Restore { range: usize },
    ResumeJob(JobKey),
    ResumeBatch(BatchKey),
}

pub struct Simulation {
    pub config: Config,
    pub random: Xoshiro256PlusPlus,
    pub now_s: f64,
    step_index: u64,
    events: BTreeMap<u64, Vec<Event>>,
    /// In ring order. A fresh peer takes the position of one that has left permanently.
    pub peers: Vec<Peer>,
    pub online_count: usize,
    /// In key order, spread evenly over the ring.
    pub ranges: Vec<Range>,
    pub jobs: SlotMap<JobKey, Job>,
    pub batches: SlotMap<BatchKey, Batch>,
    pub uplinks: Links,
    pub downlinks: Links,
    pub grace: GraceModel,
    /// The mean size of the slots of an online peer.
    pub mean_load_bytes: u64,
    /// The mean number of online spares of a slot.
    pub spares_per_slot: f64,
    pub statistics: Statistics,
    /// The range with each station's newest readings, by descending scan rate.
    scanned_ranges: Vec<usize>,
}

/// Simulates a warm-up, a calm period and, unless `storm_share` is 0, a storm and the recovery.
pub fn run_simulation(config: &Config, seed: u64) -> Result<Report, ConfigError> {
    config.check_bounds()?;
    let mut simulation = Simulation::new(config.clone(), seed);
    simulation.run_for(config.warmup_s);
    let calm = simulation.measure_calm();
    let storm = (config.storm_share > 0.0).then(|| simulation.measure_storm(&calm));
    Ok(Report { calm, storm })
}

impl Simulation {
    fn new(config: Config, seed: u64) -> Simulation {
        let offline_ratio =
            config.return_share * config.mean_downtime_s / config.get_mean_session_s();
        let position_count = (config.peer_count as f64 * (1.0 + offline_ratio)) as usize;
        let create_links = |mbit_s: f64| Links::new(position_count, mbit_s, &config);
        let range_count = config.get_range_count();
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let scanned_ranges =
            (0..config.peer_count).map(|_| random.random_range(0..range_count)).collect();
        let mut simulation = Simulation {
            random,
            now_s: 0.0,
            step_index: 0,
            events: BTreeMap::new(),
            peers: (0..position_count).map(|_| Peer::default()).collect(),
            online_count: 0,
            ranges: Vec::with_capacity(range_count),
            jobs: SlotMap::default(),
            batches: SlotMap::default(),
            uplinks: create_links(config.upload_mbit_s),
            downlinks: create_links(config.download_mbit_s),
            grace: GraceModel::default(),
            mean_load_bytes: config.peer_bytes as u64,
            spares_per_slot: 0.0,
            statistics: Statistics::new(range_count),
            scanned_ranges,
            config,
        };
        simulation.start_churn();
        (0..range_count).for_each(|index| simulation.create_range(index));
        // Only now does each peer's budget for spares count all its slots.
        (0..range_count).for_each(|index| simulation.restore_spares(index));
        simulation
    }

    /// Gives each slot to the lighter of two window peers, which is about what rebalancing leaves.
    fn create_range(&mut self, range_index: usize) {
        let value_bytes = self.config.range_size_bytes * self.random.random_range(0.5..1.0);
        let stripe_count = (value_bytes / self.config.value_bytes).round().min(64.0);
        let all_stripes = Stripes::MAX >> (64 - stripe_count as u32);
        self.ranges.push(Range {
            slots: [Slot { disk: Disk::ABSENT, transition_s: 0.0, job: None }; SLOT_COUNT],
            earlier_disks: Vec::new(),
            all_stripes,
            stripe_bytes: (value_bytes / stripe_count / DATA_FRAGMENT_COUNT as f64) as f32,
            level: 0,
            quorum_level: 0,
            stuck_online_count: 0,
            was_unreadable: false,
            has_lost_quorum: false,
            is_proposing: false,
            next_check_s: 0.0,
            stall_end_s: 0.0,
        });
        self.restore_slots(range_index);
    }

    fn restore_range(&mut self, range_index: usize) {
        self.restore_slots(range_index);
        self.restore_spares(range_index);
    }

    /// Fills every slot at no cost, on a new peer where the holder is offline.
    fn restore_slots(&mut self, range_index: usize) {
        for slot_index in 0..SLOT_COUNT {
            self.cancel_job(range_index, slot_index);
            if !self.ranges[range_index].slots[slot_index].disk.is_online {
                let peers = self.draw_outsiders(range_index, 2, false);
                let lightest = peers.into_iter().min_by_key(|peer| self.peers[*peer].load_bytes);
                lightest
                    .into_iter()
                    .for_each(|peer| self.assign_slot(range_index, slot_index, peer));
            }
            let range = &mut self.ranges[range_index];
            range.slots[slot_index].disk.stripes = range.all_stripes;
            range.slots[slot_index].transition_s = self.now_s;
        }
    }

    /// Replaces the spares by full ones, as far as peers have room.
    fn restore_spares(&mut self, range_index: usize) {
        self.edit_copies(range_index, Vec::clear);
        self.appoint_spares(range_index, self.ranges[range_index].all_stripes);
        self.update_level(range_index);
    }

    pub fn schedule_event(&mut self, delay_s: f64, event: Event) {
        let step_count = (delay_s / self.config.step_s + self.random.random::<f64>()) as u64;
        self.events.entry(self.step_index + step_count).or_default().push(event);
    }

    /// Schedules `event` for the first step that is not before `time_s`.
    pub fn schedule_deadline(&mut self, time_s: f64, event: Event) {
        let step_index = (time_s / self.config.step_s) as u64 + 1;
        self.events.entry(step_index.max(self.step_index)).or_default().push(event);
    }

    pub fn draw_exponential(&mut self, mean: f64) -> f64 {
        -mean * (1.0 - self.random.random::<f64>()).ln()
    }

    pub fn run_for(&mut self, duration_s: f64) {
        let step_count = (duration_s / self.config.step_s).round() as u64;
        (0..step_count).for_each(|_| self.run_step());
    }

    pub fn run_step(&mut self) {
        if self.step_index.is_multiple_of((REFRESH_INTERVAL_S / self.config.step_s).ceil() as u64) {
            self.grace.refresh_grace(self.now_s, &self.config);
            self.spares_per_slot = self.count_spares_per_slot();
            let total_bytes = self.config.peer_bytes * self.config.peer_count as f64;
            self.mean_load_bytes = (total_bytes / self.online_count.max(1) as f64) as u64;
            self.refresh_foreground_load();
        }
        self.search_moves();
        while let Some(events) = self.events.remove(&self.step_index) {
            events.into_iter().for_each(|event| self.handle_event(event));
        }
        let mut finished = Vec::new();
        self.uplinks.serve_step(&mut self.batches, &mut finished);
        self.downlinks.serve_step(&mut self.batches, &mut finished);
        self.statistics.record_step(self.config.step_s, self.online_count, self.spares_per_slot);
        self.step_index += 1;
        self.now_s = self.step_index as f64 * self.config.step_s;
        finished.into_iter().for_each(|batch| self.advance_batch(batch));
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::SessionEnd { peer, session } => self.end_session(peer, session),
            Event::StormDeparture => self.remove_random_peer(),
            Event::Return { peer } => self.return_peer(peer),
            Event::Check { range } => self.check_range(range),
            Event::Epoch { range, replacements } => self.start_epoch(range, &replacements),
            Event::SyncEnd { range } => {
                self.update_level(range);
                self.schedule_spare_check(range, self.now_s);
            }
            Event::CheckSpares { range } => self.check_spares(range),
            Event::Restore { range } => self.restore_range(range),
            Event::ResumeJob(job) => self.advance_job(job),
            Event::ResumeBatch(batch) => self.advance_batch(batch),
        }
    }

    /// Spreads the foreground load, which does not fall in a storm, over the online peers.
    fn refresh_foreground_load(&mut self) {
        let config = &self.config;
        let scale = config.peer_count as f64 * config.step_s;
        let write_bytes = 1.4 * config.get_write_bytes_s() * (1.0 + self.spares_per_slot) * scale;
        let scan_bytes = config.get_scan_bytes_s() * scale;
        let get_fraction = |bytes: f64| (bytes / self.online_count as f64) as f32;
        self.downlinks.foreground_step_bytes.fill(get_fraction(write_bytes + scan_bytes));
        if config.scan_skew == 0.0 {
            return self.uplinks.foreground_step_bytes.fill(get_fraction(write_bytes + scan_bytes));
        }
        self.uplinks.foreground_step_bytes.fill(get_fraction(write_bytes));
        let weights = (1..=config.peer_count).map(|rank| (rank as f64).powf(-config.scan_skew));
        let holder_bytes = scan_bytes / weights.clone().sum::<f64>() / SLOT_COUNT as f64;
        for (weight, range_index) in weights.zip(&self.scanned_ranges) {
            let slots = self.ranges[*range_index].slots.iter();
            for peer in slots.filter_map(|slot| slot.disk.get_online_peer()) {
                self.uplinks.foreground_step_bytes[peer] += (weight * holder_bytes) as f32;
            }
        }
    }

    /// Must follow every change of a range's disks.
    pub fn update_level(&mut self, range_index: usize) {
        let range = &mut self.ranges[range_index];
        let level = range.group_by_level().iter().rposition(|stripes| *stripes != 0).unwrap_or(0);
        let voters =
            range.select_slots(|slot| slot.disk.is_online && slot.transition_s <= self.now_s);
        // Without 9 sources no Sync ends, so only a return restores the quorum.
        let online = range.select_slots(|slot| slot.disk.is_online);
        let is_stuck =
            range.quorum_level == NO_QUORUM_LEVEL && online.len() <= range.stuck_online_count;
        let quorum_level = if is_stuck {
            NO_QUORUM_LEVEL
        } else {
            (SLOT_COUNT - voters.len()).min(NO_QUORUM_LEVEL)
        };
        if !is_stuck {
            range.stuck_online_count = online.len();
        }
        let levels = [(&mut range.level, level), (&mut range.quorum_level, quorum_level)];
        self.statistics
            .record_transitions(levels.map(|(old, new)| (std::mem::replace(old, new), new)));
        range.was_unreadable |= level == UNREADABLE_LEVEL;
        range.has_lost_quorum |= quorum_level == NO_QUORUM_LEVEL;
        let is_lost = level == UNREADABLE_LEVEL || quorum_level == NO_QUORUM_LEVEL;
        if is_lost && self.config.restores_unreadable_ranges {
            self.schedule_event(0.0, Event::Restore { range: range_index });
        }
    }
}
