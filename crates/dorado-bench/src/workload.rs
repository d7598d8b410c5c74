//! The stations, their keys and their values.
//!
//! A reading is named by its station and its index. Its key and value are pure functions of that
//! name and the workload's parameters, so the checker regenerates them instead of storing them.
//! Within a station, keys sort in index order.

use bytes::Bytes;
use dorado_client::{Timestamp, format_reading_key};
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};

use crate::{driver::ScanRequest, weather};

/// Writes per second and peer at the design load.
pub const DESIGN_WRITE_RATE: f64 = 0.75;
/// Scans per second and peer at the design load.
pub const DESIGN_SCAN_RATE: f64 = 0.125;

const SCAN_WINDOW_MS: i64 = 30 * 24 * 60 * 60 * 1000;
/// Readings that precede the scanned ones, so that a scan that ignores its bound or limit fails.
pub const OLD_READING_COUNT: u32 = 2;
/// Timestamps are irregular, as real ones are, so that a store cannot encode them as a stride.
const TIMESTAMP_JITTER_MS: u64 = 10_000;

/// The size of a reading and the form of a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Profile {
    /// Readings of 250 B. A scan reads the last 30 days: 5,000 readings and those appended.
    Small,
    /// Readings of 100 KB. A scan reads the newest 20.
    Large,
    /// As `small`, with 14 fields that vary as weather does. `main-job` appends them by uploads.
    Weather,
}

impl Profile {
    /// Returns the length of each value, which is only approximate for `weather`.
    pub fn get_value_bytes(self) -> usize {
        match self {
            Profile::Small | Profile::Weather => 250,
            Profile::Large => 100_000,
        }
    }

    /// Returns the number of readings that a scan returns before any is appended.
    pub fn get_scan_count(self) -> u32 {
        match self {
            Profile::Small | Profile::Weather => 5000,
            Profile::Large => 20,
        }
    }

    /// Returns the number of readings that are preloaded for each station.
    pub fn get_preload_count(self) -> u32 {
        OLD_READING_COUNT + self.get_scan_count()
    }
}

/// The name of one reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Reading {
    /// The station, from 0.
    pub station: u32,
    /// The position in the station's sequence, from 0.
    pub index: u32,
}

/// The parameters that determine every key and value of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    /// The size of a reading and the form of a scan.
    pub profile: Profile,
    /// The number of stations.
    pub station_count: u32,
    /// Distinguishes the keys and values of this run from those of another with the same seed.
    pub run_id: u64,
    /// The Unix time at which the scanned 30 days begin.
    pub window_start_ms: i64,
}

impl Workload {
    /// Returns a workload whose preloaded readings end now, and whose keys no other run shares.
    pub fn new(profile: Profile, station_count: u32) -> Workload {
        let now_ms = Timestamp::now().as_millisecond();
        let run_id = rand::random();
        Workload { profile, station_count, run_id, window_start_ms: now_ms - SCAN_WINDOW_MS }
    }

    /// Returns the key of `reading`.
    pub fn generate_key(&self, reading: Reading) -> String {
        let jitter_ms = self.create_generator(reading).next_u64() % TIMESTAMP_JITTER_MS;
        let period_count = i64::from(reading.index) - i64::from(OLD_READING_COUNT);
        let offset_ms = period_count * self.get_period_ms() + jitter_ms.cast_signed();
        self.format_key(reading.station, self.window_start_ms + offset_ms)
    }

    /// Returns the value of `reading`, which is incompressible unless it is of `weather`.
    pub fn generate_value(&self, reading: Reading) -> Bytes {
        if self.profile == Profile::Weather {
            let seed = self.generate_station_seed(reading.station);
            return weather::generate_stored_form(seed, reading.index).into();
        }
        let mut value = vec![0; self.profile.get_value_bytes()];
        self.create_generator(reading).fill_bytes(&mut value);
        value.into()
    }

    /// Returns the fields of `reading` as the parameters of an upload.
    pub fn generate_upload_form(&self, reading: Reading) -> String {
        weather::generate_upload_form(self.generate_station_seed(reading.station), reading.index)
    }

    /// Returns true if `value` is the value of `reading`. It allocates nothing for random values.
    pub fn is_value_of(&self, reading: Reading, value: &[u8]) -> bool {
        if self.profile == Profile::Weather {
            return self.generate_value(reading) == value;
        }
        let (mut generator, mut buffer) = (self.create_generator(reading), [0; 512]);
        value.len() == self.profile.get_value_bytes()
            && value.chunks(buffer.len()).all(|chunk| {
                generator.fill_bytes(&mut buffer[..chunk.len()]);
                *chunk == buffer[..chunk.len()]
            })
    }

    /// Returns how many of the first `reading_count` readings of `station` have a key below `bound`.
    pub fn count_keys_below(&self, station: u32, reading_count: u32, bound: &str) -> u32 {
        let (mut low, mut high) = (0, reading_count);
        while low < high {
            let index = low.midpoint(high);
            let is_below = *self.generate_key(Reading { station, index }) < *bound;
            (low, high) = if is_below { (index + 1, high) } else { (low, index) };
        }
        low
    }

    /// Returns the reading of `station` that has `key`, if there is one.
    pub fn parse_key(&self, station: u32, key: &str) -> Option<Reading> {
        let timestamp: Timestamp = key.split_once('/')?.1.parse().ok()?;
        let offset_ms = timestamp.as_millisecond() - self.window_start_ms;
        let index = offset_ms.div_euclid(self.get_period_ms()) + i64::from(OLD_READING_COUNT);
        let reading = Reading { station, index: index.try_into().ok()? };
        (self.generate_key(reading) == key).then_some(reading)
    }

    /// Returns the scan of every reading of `station`.
    pub fn build_full_scan(&self, station: u32) -> ScanRequest {
        let name = self.format_station(station);
        // '0' is the byte after '/'.
        let (start, end) = (format!("{name}/"), format!("{name}0"));
        ScanRequest { start, end, limit: None, reverse: false }
    }

    /// Returns the profile's scan of `station`.
    pub fn build_profile_scan(&self, station: u32) -> ScanRequest {
        let full_scan = self.build_full_scan(station);
        match self.profile {
            Profile::Small | Profile::Weather => {
                ScanRequest { start: self.format_key(station, self.window_start_ms), ..full_scan }
            }
            Profile::Large => {
                let limit = Some(self.profile.get_scan_count().into());
                ScanRequest { limit, reverse: true, ..full_scan }
            }
        }
    }

    /// The period is the same in all profiles, and is the one that puts 5,000 readings in 30 days.
    fn get_period_ms(&self) -> i64 {
        SCAN_WINDOW_MS / i64::from(Profile::Small.get_scan_count())
    }

    /// Returns the name of `station`.
    pub fn format_station(&self, station: u32) -> String {
        format!("{:06x}-{station}", self.run_id >> 40)
    }

    fn format_key(&self, station: u32, time_ms: i64) -> String {
        let timestamp =
            Timestamp::from_millisecond(time_ms).expect("a run ends before the year 9999");
        format_reading_key(&self.format_station(station), timestamp)
    }

    fn generate_station_seed(&self, station: u32) -> u64 {
        self.create_generator(Reading { station, index: u32::MAX }).next_u64()
    }

    fn create_generator(&self, reading: Reading) -> Xoshiro256PlusPlus {
        let name = u64::from(reading.station) << 32 | u64::from(reading.index);
        Xoshiro256PlusPlus::seed_from_u64(self.run_id ^ name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_in_index_order_and_parse_back() {
        let workload = Workload::new(Profile::Small, 11);
        let mut previous_key = String::new();
        for index in 0..6000 {
            let reading = Reading { station: 1, index };
            let key = workload.generate_key(reading);
            assert!(key > previous_key, "{key} does not follow {previous_key}");
            assert_eq!(workload.parse_key(1, &key), Some(reading));
            assert_eq!(workload.parse_key(10, &key), None);
            previous_key = key;
        }
    }

    #[test]
    fn small_scan_bounds_contain_5000_preloaded_readings_of_one_station() {
        let workload = Workload::new(Profile::Small, 11);
        let request = workload.build_profile_scan(1);
        let count_keys_in_bounds = |station| {
            (0..Profile::Small.get_preload_count())
                .map(|index| workload.generate_key(Reading { station, index }))
                .filter(|key| (&request.start..&request.end).contains(&key))
                .count()
        };
        assert_eq!([0, 1, 10].map(count_keys_in_bounds), [0, 5000, 0]);
    }
}
