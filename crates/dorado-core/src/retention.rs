//! When a reading expires.
//!
//! An operator's [`RetentionPolicy`] and the clocks only decide what a leader proposes. What has
//! expired follows from the [`Cutoffs`] of a range's descriptor alone, so all holders of an epoch agree
//! on it, whatever rows they still have. The cutoff of a key never falls, so an expired key needs
//! no tombstone.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{Descriptor, Key, KeyInterval};

/// The stations of a policy that may have a period of their own.
pub const MAX_STATION_PERIOD_COUNT: usize = 64;
/// The shortest period, in seconds.
pub const MIN_PERIOD_S: u64 = 60;
/// The holders of a range whose clocks must have passed a cutoff's period.
pub const CLOCK_QUORUM: usize = 9;
/// Ranges do not merge if their cutoffs together have more steps.
pub const MAX_MERGED_STEP_COUNT: usize = 4 * MAX_STATION_PERIOD_COUNT + 32;
/// Each rise of a cutoff takes an epoch, so it rises this often per period, and at least daily.
const RISES_PER_PERIOD: u64 = 16;
const DAY_S: u64 = 24 * 60 * 60;
/// The time in the key of a reading. A `0` stands for any digit.
const TIME_PATTERN: &[u8; 24] = b"0000-00-00T00:00:00.000Z";

/// How long readings are kept. A period is in seconds, and `None` is for ever.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionPolicy {
    /// The policy with the highest serial number applies.
    pub serial: u64,
    /// The period of every station that is not in `station_periods_s`.
    pub default_period_s: Option<u64>,
    /// The stations with a period of their own.
    pub station_periods_s: BTreeMap<String, Option<u64>>,
}

fn get_rise_s(period_s: u64) -> u64 {
    (period_s / RISES_PER_PERIOD).clamp(1, DAY_S)
}

impl RetentionPolicy {
    /// Fails if a period, a station's name or the number of stations is out of bounds.
    pub fn validate(&self) -> Result<(), String> {
        let mut stations = self.station_periods_s.keys();
        if stations.len() > MAX_STATION_PERIOD_COUNT {
            let count = stations.len();
            return Err(format!(
                "{count} stations have a period of their own, the limit is {MAX_STATION_PERIOD_COUNT}"
            ));
        }
        if let Some(station) = stations.find(|name| name.is_empty() || name.contains('/')) {
            return Err(format!("station {station:?} is empty or contains a slash"));
        }
        match self.list_periods().find(|period_s| *period_s < MIN_PERIOD_S) {
            Some(period_s) => Err(format!("a period of {period_s} s is below {MIN_PERIOD_S} s")),
            None => Ok(()),
        }
    }

    fn list_periods(&self) -> impl Iterator<Item = u64> {
        self.station_periods_s.values().chain([&self.default_period_s]).flatten().copied()
    }

    /// Returns the period of `station`.
    pub fn get_period_s(&self, station: &str) -> Option<u64> {
        *self.station_periods_s.get(station).unwrap_or(&self.default_period_s)
    }

    /// Returns the shortest time between two rises of a cutoff, or `None` if nothing expires.
    pub fn get_rise_interval(&self) -> Option<Duration> {
        self.list_periods().min().map(|period_s| Duration::from_secs(get_rise_s(period_s)))
    }

    /// Returns the cutoffs of all keys at `unix_time`.
    pub fn compute_cutoffs(&self, unix_time: Duration) -> Cutoffs {
        let intervals = (self.station_periods_s.keys())
            .map(|station| KeyInterval::from_prefix(&format!("{station}/")));
        let bounds = intervals.flat_map(|interval| [Some(interval.start), interval.end]).flatten();
        Cutoffs::from_function(&KeyInterval::default(), bounds, |key| {
            let station = split_station(key).and_then(|(name, _)| str::from_utf8(name).ok());
            let period_s = station.map_or(self.default_period_s, |name| self.get_period_s(name));
            period_s.map_or(0, |period_s| {
                let cutoff_s = unix_time.as_secs().saturating_sub(period_s);
                cutoff_s - cutoff_s % get_rise_s(period_s)
            })
        })
    }
}

/// Returns the latest time that a [`CLOCK_QUORUM`] of `clocks` has reached.
pub fn select_agreed_time(mut clocks: Vec<Duration>) -> Option<Duration> {
    clocks.sort_by(|left, right| right.cmp(left));
    clocks.get(CLOCK_QUORUM - 1).copied()
}

fn split_station(key: &[u8]) -> Option<(&[u8], &[u8])> {
    let index = key.iter().position(|byte| *byte == b'/').filter(|index| *index > 0)?;
    Some((&key[..index], &key[index + 1..]))
}

/// Returns the Unix time of `text` in whole seconds, and 0 for a time before 1970.
fn parse_time(text: &[u8]) -> Option<u64> {
    let text: &[u8; 24] = text.try_into().ok()?;
    let matches_pattern = |(byte, expected): (&u8, &u8)| match expected {
        b'0' => byte.is_ascii_digit(),
        _ => byte == expected,
    };
    text.iter().zip(TIME_PATTERN).all(matches_pattern).then_some(())?;
    let read_pair = |at: usize| i64::from((text[at] - b'0') * 10 + text[at + 1] - b'0');
    let [century, year, month, day, hour, minute, second] = [0, 2, 5, 8, 11, 14, 17].map(read_pair);
    let year = century * 100 + year;
    let is_leap_year = year % 4 == 0 && (year % 100 != 0 || year % 400 == 0);
    let month_days = [31, 28 + i64::from(is_leap_year), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];
    let month_index = usize::try_from(month - 1).ok()?;
    let is_valid_day = (1..=*month_days.get(month_index)?).contains(&day);
    (is_valid_day && hour < 24 && minute < 60 && second < 60).then_some(())?;
    let count_days = |years: i64| years * 365 + years / 4 - years / 100 + years / 400;
    let day_of_year = month_days[..month_index].iter().sum::<i64>() + day - 1;
    let day_count = count_days(year - 1) - count_days(1969) + day_of_year;
    Some((((day_count * 24 + hour) * 60 + minute) * 60 + second).max(0) as u64)
}

/// Returns the Unix time in whole seconds, if `key` is that of a reading.
pub fn parse_reading_time(key: &[u8]) -> Option<u64> {
    parse_time(split_station(key)?.1)
}

/// Returns the first key after all of `station`.
fn get_station_end(station: &[u8]) -> Key {
    [station, b"0"].concat().as_slice().into()
}

/// For each key, the Unix time in seconds below which a reading has expired. It is a step function:
/// each step has its first key, and they ascend. Before the first step the cutoff is 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cutoffs(Vec<(Key, u64)>);

impl Cutoffs {
    /// Returns the cutoffs of `interval`, where `get_cutoff` changes only at `bounds`.
    fn from_function(
        interval: &KeyInterval,
        bounds: impl Iterator<Item = Key>,
        get_cutoff: impl Fn(&[u8]) -> u64,
    ) -> Cutoffs {
        let bounds = bounds.filter(|key| *key > interval.start && interval.ends_after(key));
        let mut steps = vec![(Key::default(), get_cutoff(&interval.start))];
        for key in bounds.collect::<BTreeSet<_>>() {
            let cutoff_s = get_cutoff(&key);
            steps.push((key, cutoff_s));
        }
        steps.dedup_by_key(|(_, cutoff_s)| *cutoff_s);
        steps.drain(..usize::from(steps[0].1 == 0));
        Cutoffs(steps)
    }

    /// Returns `cutoff_s` for the keys of `interval`, and 0 for all others.
    pub fn from_interval(interval: &KeyInterval, cutoff_s: u64) -> Cutoffs {
        let bounds = interval.end.iter().chain([&interval.start]).cloned();
        Cutoffs::from_function(&KeyInterval::default(), bounds, |key| {
            if interval.contains_key(key) { cutoff_s } else { 0 }
        })
    }

    /// Returns the first key of each step.
    pub fn list_bounds(&self) -> impl Iterator<Item = Key> {
        self.0.iter().map(|(start, _)| start.clone())
    }

    /// Returns the number of steps, which is 0 if nothing has expired.
    pub fn get_step_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the cutoff at `key`, and the steps after it.
    fn find_step(&self, key: &[u8]) -> (u64, &[(Key, u64)]) {
        let (earlier, later) =
            self.0.split_at(self.0.partition_point(|(start, _)| **start <= *key));
        (earlier.last().map_or(0, |(_, cutoff_s)| *cutoff_s), later)
    }

    /// Returns the cutoff at `key`.
    pub fn get_cutoff_s(&self, key: &[u8]) -> u64 {
        self.find_step(key).0
    }

    /// Returns true if `key` is that of a reading below its cutoff. No other key ever expires.
    #[inline]
    pub fn is_expired(&self, key: &[u8]) -> bool {
        !self.0.is_empty() && parse_reading_time(key).is_some_and(|s| s < self.get_cutoff_s(key))
    }

    /// Returns the highest cutoff of the keys from `start` while `includes_key` holds, or `None`
    /// if none of them can have expired.
    pub fn find_highest_cutoff_s(
        &self,
        start: &[u8],
        includes_key: impl Fn(&[u8]) -> bool,
    ) -> Option<u64> {
        let (first_cutoff_s, later) = self.find_step(start);
        let later = later.iter().take_while(|(key, _)| includes_key(key));
        let cutoff_s = later.map(|(_, cutoff_s)| *cutoff_s).fold(first_cutoff_s, u64::max);
        let is_later_period = |(station, rest): (&[u8], &[u8])| {
            let start_s = rest.get(..TIME_PATTERN.len()).and_then(parse_time);
            start_s >= Some(cutoff_s) && !includes_key(&get_station_end(station))
        };
        (cutoff_s > 0 && !split_station(start).is_some_and(is_later_period)).then_some(cutoff_s)
    }

    /// Returns a later key before which none from `key` on has expired, if one is known.
    pub fn find_next_candidate(&self, key: &[u8]) -> Option<Key> {
        let (cutoff_s, later) = self.find_step(key);
        let step_end = later.first().map(|(start, _)| start.clone());
        if cutoff_s == 0 {
            return step_end;
        }
        let (station, time) = split_station(key)?;
        let station_end = (parse_time(time)? >= cutoff_s).then(|| get_station_end(station));
        station_end.into_iter().map(|end| step_end.iter().cloned().fold(end, Key::min)).next()
    }

    /// Returns the same cutoffs for `interval`, without the steps outside it.
    pub fn restrict(&self, interval: &KeyInterval) -> Cutoffs {
        self.raise(&Cutoffs::default(), interval)
    }

    /// Returns for each key of `interval` the higher of its two cutoffs.
    pub fn raise(&self, other: &Cutoffs, interval: &KeyInterval) -> Cutoffs {
        let bounds = self.list_bounds().chain(other.list_bounds());
        Cutoffs::from_function(interval, bounds, |key| {
            self.get_cutoff_s(key).max(other.get_cutoff_s(key))
        })
    }

    /// Returns the cutoffs of the range with `interval` into which `parents` merge. No key's cutoff
    /// falls, and one rises only to that of the same key's sibling partition.
    pub fn merge(parents: [&Descriptor; 2], interval: &KeyInterval) -> Cutoffs {
        let bounds = parents.into_iter().flat_map(|parent| {
            parent.extensions.cutoffs.list_bounds().chain([parent.interval.start.clone()])
        });
        Cutoffs::from_function(interval, bounds, |key| {
            let owners = parents.into_iter().filter(|parent| parent.interval.contains_key(key));
            owners.map(|parent| parent.extensions.cutoffs.get_cutoff_s(key)).fold(0, u64::max)
        })
    }
}
