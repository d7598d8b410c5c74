//! What each peer does: it estimates the mean load, relocates, and fails.

use std::time::Duration;

use dorado_core::{
    load::{HISTORY_LENGTH, MeanLoad, Weight},
    placement::PeerLoad,
    relocation::{Forecast, RelocationSchedule, SAMPLE_SIZE, WINDOW_SAMPLE_SIZE},
};
use rand::{RngExt, seq::IndexedRandom};

use super::{
    FAILURE_TIMEOUT, PlacementOptions, READING_SLOT_BYTES, STEP, Simulation, keys::SimKey,
};

/// The rate of a peer's pings of partners from its uniform sample, while the load grows fast.
const EXCHANGES_PER_SECOND: f64 = 0.5;

pub struct Peer {
    /// 0 until it has taken one.
    pub position: SimKey,
    pub rank: usize,
    pub weight: Weight,
    pub ranges: Vec<usize>,
    pub reading_count: u64,
    pub mean: MeanLoad,
    /// The writes in its history, and the seconds that they span.
    recent_write_count: f64,
    history_seconds: f64,
    schedule: RelocationSchedule,
    attempt_time: Duration,
}

impl Peer {
    pub fn new(options: &PlacementOptions, index: usize, now: Duration) -> Peer {
        let capacity_ratio = if index.is_multiple_of(3) { options.capacity_ratio } else { 1.0 };
        Peer {
            position: 0,
            rank: index,
            weight: Weight::from_capacity((capacity_ratio * 1e9) as u64, 1_000_000_000),
            ranges: Vec::new(),
            reading_count: 0,
            mean: MeanLoad::default(),
            recent_write_count: 0.0,
            history_seconds: 0.0,
            schedule: RelocationSchedule::new(FAILURE_TIMEOUT),
            attempt_time: now,
        }
    }

    pub fn record_write(&mut self) {
        self.reading_count += 1;
        self.recent_write_count += 1.0;
    }

    pub fn get_load(&self) -> PeerLoad {
        let write_rate = self.recent_write_count / self.history_seconds.max(1.0);
        PeerLoad {
            load_bytes: self.reading_count * READING_SLOT_BYTES,
            written_bytes_per_second: (write_rate * READING_SLOT_BYTES as f64) as u64,
            weight: self.weight,
            slot_count: self.ranges.len() as u64,
            ..PeerLoad::default()
        }
    }

    /// Forgets old writes in proportion, which approximates a history of fixed length.
    fn advance_history(&mut self) {
        if self.recent_write_count > 0.0 {
            let kept_share = (HISTORY_LENGTH as f64 / 2.0 / self.recent_write_count).min(1.0);
            self.history_seconds = (self.history_seconds + STEP.as_secs_f64()) * kept_share;
            self.recent_write_count *= kept_share;
        }
    }
}

impl Simulation {
    pub(super) fn run_peer(&mut self, peer: usize) {
        self.peers[peer].advance_history();
        let is_growing = self.peers[peer].mean.get_level(self.now).is_growing_fast();
        let exchange_rate = EXCHANGES_PER_SECOND / if is_growing { 1.0 } else { 3.0 };
        if self.random.random_bool(exchange_rate * STEP.as_secs_f64()) {
            let partner = self.random.random_range(0..self.peers.len());
            let (estimate, own) = (self.peers[partner].mean, &mut self.peers[peer]);
            let own_level = own.get_load().get_level();
            own.mean.merge_estimate(estimate.get_level(self.now), own_level, self.now);
        }
        if self.now >= self.peers[peer].attempt_time {
            let position = self.choose_position(peer);
            let own = &mut self.peers[peer];
            own.schedule.record_attempt(position.is_some());
            let jitter = self.random.random_range(0.75..1.25);
            own.attempt_time = self.now + own.schedule.interval.mul_f64(jitter);
            self.relocation_count += u64::from(position.is_some() && own.position > 0);
            own.position = position.unwrap_or(own.position);
        }
        let failure_probability = (self.options.median_session_s)
            .map_or(0.0, |median_s| 1.0 - 0.5f64.powf(STEP.as_secs_f64() / median_s));
        if self.random.random_bool(failure_probability) {
            for range_index in self.peers[peer].ranges.clone() {
                self.repair_range(range_index, peer);
            }
            self.peers[peer] = Peer::new(&self.options, peer, self.now);
        }
    }

    fn choose_position(&mut self, peer: usize) -> Option<SimKey> {
        let (own_load, has_position) = (self.peers[peer].get_load(), self.peers[peer].position > 0);
        let forecast = Forecast::new(self.peers[peer].mean.get_level(self.now));
        if has_position && !forecast.is_light(&own_load) {
            return None;
        }
        let sample = [(); SAMPLE_SIZE].map(|()| self.random.random_range(0..self.peers.len()));
        let loads = sample.map(|peer| self.peers[peer].get_load());
        let target = sample[forecast.choose_target(&own_load, has_position, &loads)?];
        if !has_position {
            return self.draw_key(if own_load.slot_count > 0 { peer } else { target }, forecast);
        }
        let position = self.draw_key(target, forecast)?;
        let ranks = self.find_ranks(position, position);
        let window = self.probe_window(&ranks, &[], WINDOW_SAMPLE_SIZE);
        let loads: Vec<_> = window.into_iter().map(|(_, load)| load).collect();
        forecast.should_relocate(&own_load, &loads).then_some(position)
    }

    /// Draws one of the keys that `peer` holds or is forecast to hold.
    fn draw_key(&mut self, peer: usize, forecast: Forecast) -> Option<SimKey> {
        let peer = &self.peers[peer];
        if self.random.random::<f32>() < forecast.compute_unwritten_fraction(&peer.get_load()) {
            let writes = peer.ranges.iter().flat_map(|range| &self.ranges[*range].recent_writes);
            let mut writes: Vec<_> = writes.collect();
            writes.sort_by_key(|(time, _)| std::cmp::Reverse(*time));
            writes.truncate(HISTORY_LENGTH / 4);
            return writes.choose(&mut self.random).map(|(_, key)| *key);
        }
        let get_size = |range: &usize| self.ranges[*range].reading_count;
        let range = &self.ranges[*peer.ranges.choose_weighted(&mut self.random, get_size).ok()?];
        let index = self.random.random_range(0..range.reading_count);
        self.keys.list_keys(range.start).nth(index as usize)
    }
}
