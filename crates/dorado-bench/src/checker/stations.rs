//! The readings of a [`Workload`]. Their keys and values are regenerated, not stored.

use std::{ops::Range, time::Duration};

use parking_lot::Mutex;

use super::{Checker, KeySpace, KeyState, Violation};
use crate::{
    driver::{Acknowledgement, ScanReply, ScanRequest},
    workload::{Reading, Workload},
};

/// The state of every reading of a run.
pub struct Stations {
    workload: Workload,
    /// Indexed by station, then by the reading's index.
    states: Vec<Mutex<Vec<KeyState>>>,
}

/// The keys of one station. An id is the index of a reading.
struct Station<'a> {
    stations: &'a Stations,
    station: u32,
    /// The readings that other processes may have sent, or `None` if this one sends them all.
    foreign_count: Option<u32>,
}

impl Station<'_> {
    fn get_reading(&self, index: u32) -> Reading {
        Reading { station: self.station, index }
    }

    fn get_states(&self) -> &Mutex<Vec<KeyState>> {
        &self.stations.states[self.station as usize]
    }
}

impl KeySpace for Station<'_> {
    type Id = u32;

    fn parse_key(&self, key: &str) -> Option<u32> {
        Some(self.stations.workload.parse_key(self.station, key)?.index)
    }

    fn generate_key(&self, index: &u32) -> String {
        self.stations.workload.generate_key(self.get_reading(*index))
    }

    fn is_value_of(&self, index: &u32, value: &[u8]) -> bool {
        self.stations.workload.is_value_of(self.get_reading(*index), value)
    }

    fn list_ids(&self, interval: Range<&str>) -> Vec<u32> {
        let count = self.foreign_count.unwrap_or_else(|| self.get_states().lock().len() as u32);
        let count_below = |key| self.stations.workload.count_keys_below(self.station, count, key);
        (count_below(interval.start)..count_below(interval.end)).collect()
    }

    fn visit_states<T>(
        &self,
        items: impl IntoIterator<Item = (u32, T)>,
        mut visit: impl FnMut(&u32, T, Option<&mut KeyState>),
    ) {
        let mut states = self.get_states().lock();
        for (index, item) in items {
            visit(&index, item, states.get_mut(index as usize));
        }
    }
}

impl Checker<Stations> {
    /// Returns a checker for a store that has no reading of `workload`.
    pub fn new(workload: Workload) -> Checker {
        let states = (0..workload.station_count).map(|_| Mutex::default()).collect();
        Checker::with_keys(Stations { workload, states })
    }

    /// Returns the workload whose replies are checked.
    pub fn get_workload(&self) -> &Workload {
        &self.keys.workload
    }

    /// Returns the next reading of `station`.
    pub fn allocate_reading(&self, station: u32) -> Reading {
        let mut states = self.keys.states[station as usize].lock();
        states.push(KeyState::default());
        Reading { station, index: states.len() as u32 - 1 }
    }

    /// Records that a write of `reading` is about to be sent.
    pub fn record_attempt(&self, reading: Reading) {
        self.keys.states[reading.station as usize].lock()[reading.index as usize].attempt_count +=
            1;
    }

    /// Checks the acknowledgement of a write of `reading` that was received before `time`.
    pub fn check_acknowledgement(&self, reading: Reading, reply: &Acknowledgement, time: Duration) {
        self.check_put(&self.get_station(reading.station), reading.index, reply, time);
    }

    /// Checks the acknowledgement of a write of which other processes keep the state.
    pub fn check_foreign_acknowledgement(&self, reading: Reading, reply: &Acknowledgement) {
        self.check_durable_count(&self.get_station(reading.station), &reading.index, reply);
    }

    /// Returns the readings of `station` that were acknowledged or read.
    pub fn list_confirmed_readings(&self, station: u32) -> Vec<Reading> {
        let states = self.keys.states[station as usize].lock();
        let confirmed = (0..).zip(states.iter()).filter(|(_, s)| !s.confirmations.is_empty());
        confirmed.map(|(index, _)| Reading { station, index }).collect()
    }

    /// Checks `reply`, the answer to a scan within `station` that was in flight during `period`.
    pub fn check_scan(
        &self,
        station: u32,
        request: &ScanRequest,
        reply: &ScanReply,
        period: Range<Duration>,
    ) {
        self.check_scan_of_keys(&self.get_station(station), request, reply, &period);
    }

    /// Checks a scan within `station`, of which other processes have sent at most `reading_count`
    /// readings. Returns the indexes of those that the reply claims to be absent: whether that is
    /// a violation depends on their acknowledgements.
    pub fn check_scan_of_foreign_writes(
        &self,
        station: u32,
        request: &ScanRequest,
        reply: &ScanReply,
        reading_count: u32,
    ) -> Vec<u32> {
        let keys = Station { foreign_count: Some(reading_count), ..self.get_station(station) };
        let records = self.check_records(&keys, request, &reply.records);
        for (_, record) in records.iter().filter(|(index, _)| *index >= reading_count) {
            self.report(Violation::UnwrittenKey, record.key.clone());
        }
        self.find_absent_ids(&keys, request, reply, &records)
    }

    fn get_station(&self, station: u32) -> Station<'_> {
        Station { stations: &self.keys, station, foreign_count: None }
    }
}
