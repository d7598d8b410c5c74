//! The stations, their readings, and the schedule of the requests.
//!
//! A reading is named by its station and its index. Its key and its value are functions of that
//! name, so a check regenerates them. A value is zeros with a tag in each data fragment. Nothing in a
//! peer or on a link compresses values, so only the simulated disk notices that.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use dorado_core::{Direction, Key, KeyInterval, quorum::DATA_FRAGMENT_COUNT};
use dorado_node::{ScanRequest, Write};

use super::{Profile, ScaleOptions};
use crate::Random;

/// The default timeout of the HTTP API.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

const DESIGN_WRITES_PER_SECOND: f64 = 0.75;
const DESIGN_SCANS_PER_SECOND: f64 = 0.125;
const WRITE_ZIPF_EXPONENT: f64 = 0.8;
const SCAN_ZIPF_EXPONENT: f64 = 0.99;
/// A station with this many scans keeps its single readings, because the referrals of its holders
/// depend on the number of entries. Referrals start at several times this rate.
const POPULAR_SCANS_PER_SECOND: f64 = 1.0;
/// Readings that precede the scanned ones, so that a scan that ignores its bound or limit fails.
const OLD_READING_COUNT: u32 = 2;
/// The age from which an appended reading moves the start of a small scan forward.
const SCAN_START_LAG: Duration = Duration::from_secs(5);
/// The interval that puts 5,000 readings in 30 days, and the random part of a timestamp.
const READING_INTERVAL_MS: u64 = 518_400;
const TIMESTAMP_JITTER_MS: u64 = 10_000;
/// Timestamps are as long as those of RFC 3339 with milliseconds.
const TIMESTAMP_DIGITS: usize = 24;

/// One scheduled request.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arrival {
    /// The time from the start of the load.
    pub time: Duration,
    pub station: usize,
    /// The reading of a write, or `None` for a scan.
    pub reading_index: Option<u32>,
}

pub(super) struct Workload {
    pub station_count: usize,
    /// The station with the most scans.
    pub top_station: usize,
    /// In time order.
    pub arrivals: Vec<Arrival>,
    profile: Profile,
    reading_bytes: usize,
    /// The readings that a scan returns before any is appended.
    scanned_reading_count: u32,
    /// For each station, the readings in one preloaded value.
    readings_per_value: Vec<u32>,
    seed: u64,
    /// For each station, the scheduled time of each appended reading.
    append_times: Vec<Vec<Duration>>,
    /// For each of those readings, the virtual time of its acknowledgement, or `u64::MAX`.
    acknowledgements_ns: Vec<Vec<AtomicU64>>,
}

/// Returns the times of a Poisson process with `rate` events per second, up to `duration`.
pub(super) fn generate_poisson_times(
    rate: f64,
    duration: Duration,
    mut random: Random,
) -> impl Iterator<Item = Duration> {
    let mut time_s = 0.0;
    std::iter::from_fn(move || {
        time_s -= (1.0 - random.generate_fraction()).ln() / rate;
        (time_s < duration.as_secs_f64()).then(|| Duration::from_secs_f64(time_s))
    })
}

/// A Zipf distribution over the stations, in a random ranking.
struct Ranking {
    stations: Vec<usize>,
    cumulative_weights: Vec<f64>,
}

impl Ranking {
    fn new(station_count: usize, exponent: f64, random: &mut Random) -> Ranking {
        let add_weight = |total: &mut f64, rank: usize| {
            *total += (rank as f64).powf(-exponent);
            Some(*total)
        };
        Ranking {
            stations: random.sample_items((0..station_count).collect(), station_count),
            cumulative_weights: (1..=station_count).scan(0.0, add_weight).collect(),
        }
    }

    /// Returns the stations that have at least `share` of the weight.
    fn list_stations_above(&self, share: f64) -> impl Iterator<Item = usize> {
        let weights = &self.cumulative_weights;
        let previous_weights = [&0.0].into_iter().chain(weights);
        let is_above = move |(total, previous): &(&f64, &f64)| {
            *total - *previous >= share * weights[weights.len() - 1]
        };
        let count = weights.iter().zip(previous_weights).take_while(is_above).count();
        self.stations[..count].iter().copied()
    }

    fn draw_station(&self, random: &mut Random) -> usize {
        let weights = &self.cumulative_weights;
        let target = random.generate_fraction() * weights[weights.len() - 1];
        self.stations[weights.partition_point(|weight| *weight < target)]
    }
}

impl Workload {
    pub fn new(options: &ScaleOptions, random: &mut Random) -> Workload {
        let station_count = options.stations.unwrap_or(options.peers);
        let (reading_bytes, scanned_reading_count, max_readings_per_value) = match options.profile {
            Profile::Small => (250, 5000_u32, options.readings_per_value),
            Profile::Large => (100_000, 20, 1),
        };
        let write_ranking = Ranking::new(station_count, WRITE_ZIPF_EXPONENT, random);
        let scan_ranking = Ranking::new(station_count, SCAN_ZIPF_EXPONENT, random);
        let scan_rate = DESIGN_SCANS_PER_SECOND * options.load * options.peers as f64;
        let mut readings_per_value = vec![max_readings_per_value; station_count];
        for station in scan_ranking.list_stations_above(POPULAR_SCANS_PER_SECOND / scan_rate) {
            readings_per_value[station] = 1;
        }
        let top_station = scan_ranking.stations[0];
        if options.crowd_scan_rate >= POPULAR_SCANS_PER_SECOND {
            readings_per_value[top_station] = 1;
        }
        let [write_times, scan_times] =
            [DESIGN_WRITES_PER_SECOND, DESIGN_SCANS_PER_SECOND].map(|design_rate| {
                let rate = design_rate * options.load * options.peers as f64;
                generate_poisson_times(rate, options.get_load_duration(), random.fork_stream())
            });
        let mut arrivals = Vec::new();
        let mut append_times = vec![Vec::new(); station_count];
        let generate_crowd_times = |rate: f64, stream: u64| {
            let random = Random::from_seed(options.seed ^ stream << 32);
            generate_poisson_times(rate, options.get_load_duration(), random)
        };
        let mut writes: Vec<_> =
            write_times.map(|time| (time, write_ranking.draw_station(random))).collect();
        writes.extend(generate_crowd_times(options.crowd_write_rate, 1).map(|x| (x, top_station)));
        writes.sort();
        for (time, station) in writes {
            let scanned_value_count = scanned_reading_count.div_ceil(readings_per_value[station]);
            let index =
                OLD_READING_COUNT + scanned_value_count + append_times[station].len() as u32;
            append_times[station].push(time);
            arrivals.push(Arrival { time, station, reading_index: Some(index) });
        }
        for time in scan_times {
            if time < options.warmup && !random.generate_bool(time.div_duration_f64(options.warmup))
            {
                continue;
            }
            let station = scan_ranking.draw_station(random);
            arrivals.push(Arrival { time, station, reading_index: None });
        }
        for time in generate_crowd_times(options.crowd_scan_rate, 2) {
            if time >= options.warmup {
                arrivals.push(Arrival { time, station: top_station, reading_index: None });
            }
        }
        arrivals.sort_by_key(|arrival| arrival.time);
        let create_slots =
            |times: &Vec<_>| times.iter().map(|_| AtomicU64::new(u64::MAX)).collect();
        Workload {
            station_count,
            top_station,
            arrivals,
            profile: options.profile,
            reading_bytes,
            readings_per_value,
            scanned_reading_count,
            seed: random.generate_u64(),
            acknowledgements_ns: append_times.iter().map(create_slots).collect(),
            append_times,
        }
    }

    /// Returns the number of values that are preloaded for `station`.
    pub fn get_preload_count(&self, station: usize) -> u32 {
        OLD_READING_COUNT + self.scanned_reading_count.div_ceil(self.readings_per_value[station])
    }

    /// Returns the bytes of the preloaded readings of one station.
    pub fn get_preload_bytes(&self) -> u64 {
        u64::from(OLD_READING_COUNT + self.scanned_reading_count) * self.reading_bytes as u64
    }

    /// Returns the number of preloaded and scheduled readings of `station`.
    pub fn count_readings(&self, station: usize) -> u32 {
        self.get_preload_count(station) + self.append_times[station].len() as u32
    }

    /// Returns the bytes of the values that `station` appends during the load.
    pub fn get_appended_bytes(&self, station: usize) -> u64 {
        (self.append_times[station].len() * self.reading_bytes) as u64
    }

    pub fn record_acknowledgement(&self, station: usize, index: u32, time: Duration) {
        let offset = (index - self.get_preload_count(station)) as usize;
        self.acknowledgements_ns[station][offset].store(time.as_nanos() as u64, Relaxed);
    }

    /// Returns true if the reading was preloaded, or acknowledged before `time`.
    pub fn is_acknowledged(&self, station: usize, index: u32, time: Duration) -> bool {
        index.checked_sub(self.get_preload_count(station)).is_none_or(|offset| {
            self.acknowledgements_ns[station][offset as usize].load(Relaxed)
                < time.as_nanos() as u64
        })
    }

    /// Returns the keys of `station`. Stations sort by their number.
    pub fn get_interval(&self, station: usize) -> KeyInterval {
        KeyInterval::from_prefix(&format!("{station:010}/"))
    }

    /// Returns the key of a reading. A station's keys sort by their index.
    pub fn generate_key(&self, station: usize, index: u32) -> Key {
        let jitter_ms = self.create_generator(station, index).generate_u64() % TIMESTAMP_JITTER_MS;
        let timestamp = u64::from(index) * READING_INTERVAL_MS + jitter_ms;
        format!("{station:010}/{timestamp:0TIMESTAMP_DIGITS$}").as_str().into()
    }

    /// Returns the index of the reading of `station` that has `key`.
    pub fn parse_key(&self, station: usize, key: &Key) -> Option<u32> {
        let digits = key.get(key.len().checked_sub(TIMESTAMP_DIGITS)?..)?;
        let timestamp: u64 = str::from_utf8(digits).ok()?.parse().ok()?;
        let index = u32::try_from(timestamp / READING_INTERVAL_MS).ok()?;
        (index < self.count_readings(station) && self.generate_key(station, index) == *key)
            .then_some(index)
    }

    pub fn generate_value(&self, station: usize, index: u32) -> Vec<u8> {
        let mut value = vec![0; self.get_value_bytes(station, index)];
        let mut generator = self.create_generator(station, index);
        let fragment_bytes = value.len() / DATA_FRAGMENT_COUNT;
        for fragment in value.chunks_exact_mut(fragment_bytes) {
            let tag = generator.generate_u64().to_le_bytes();
            fragment[..tag.len()].copy_from_slice(&tag);
        }
        value
    }

    pub fn create_write(&self, station: usize, index: u32) -> Write {
        let value = Some(self.generate_value(station, index).into());
        Write { key: self.generate_key(station, index), value }
    }

    /// Returns the scan of `station` at `time` from the start of the load.
    ///
    /// The start of a small scan moves with the appended readings, so its bytes stay the same.
    pub fn create_scan(&self, station: usize, time: Duration) -> ScanRequest {
        let mut request = self.create_full_scan(station);
        match self.profile {
            Profile::Small => {
                let times = &self.append_times[station];
                let appended_count = times.partition_point(|t| *t + SCAN_START_LAG < time) as u32;
                let preloaded_count = appended_count.min(self.scanned_reading_count);
                let skipped_count = preloaded_count / self.readings_per_value[station]
                    + (appended_count - preloaded_count);
                request.interval.start =
                    self.generate_key(station, OLD_READING_COUNT + skipped_count);
            }
            Profile::Large => {
                request.direction = Direction::Reverse;
                request.limit = Some(self.scanned_reading_count.into());
            }
        }
        request
    }

    /// Returns the scan of every reading of `station`.
    pub fn create_full_scan(&self, station: usize) -> ScanRequest {
        ScanRequest {
            interval: self.get_interval(station),
            direction: Direction::Forward,
            limit: None,
            keys_only: false,
            timeout: REQUEST_TIMEOUT,
        }
    }

    fn get_value_bytes(&self, station: usize, index: u32) -> usize {
        let is_preloaded = index < self.get_preload_count(station);
        self.reading_bytes
            * if is_preloaded { self.readings_per_value[station] as usize } else { 1 }
    }

    fn create_generator(&self, station: usize, index: u32) -> Random {
        Random::from_seed(self.seed ^ ((station as u64) << 32 | u64::from(index)))
    }
}
