//! The times below which the readings of a range have expired.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::policy::MAX_STATION_PERIOD_COUNT;
use crate::{
    Key, KeyInterval,
    reading_key::{TIMESTAMP_BYTES, parse_timestamp, split_station},
};

/// Ranges do not merge if their cutoffs together have more steps.
pub const MAX_MERGED_STEP_COUNT: usize = 4 * MAX_STATION_PERIOD_COUNT + 32;

/// Returns the Unix time of `text` in whole seconds, and 0 for a time before 1970.
fn parse_time_s(text: &[u8]) -> Option<u64> {
    Some(parse_timestamp(text)?.as_second().try_into().unwrap_or(0))
}

/// Returns the first key after all of `station`.
fn get_station_end(station: &[u8]) -> Key {
    [station, b"0"].concat().as_slice().into()
}

/// For each key, the Unix time in seconds below which a reading has expired. It is a step function:
/// each step has its first key, and they ascend. Before the first step the cutoff is 0.
///
/// It is valid only within the interval for which it was computed, whose bounds it omits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cutoffs(Vec<(Key, u64)>);

impl Cutoffs {
    /// Returns the cutoffs of `interval`, where `get_cutoff` changes only at `bounds`.
    pub(super) fn from_function(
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

    /// Returns the cutoffs that have these first keys and cutoffs of their steps.
    pub fn from_steps(steps: BTreeMap<Key, u64>) -> Cutoffs {
        Cutoffs(steps.into_iter().collect())
    }

    /// Returns the first key and the cutoff of each step.
    pub fn get_steps(&self) -> &[(Key, u64)] {
        &self.0
    }

    /// Returns the first key of each step.
    fn list_bounds(&self) -> impl Iterator<Item = Key> {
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
        let cutoff_s = self.get_cutoff_s(key);
        let parse_key = || parse_time_s(split_station(key)?.1);
        cutoff_s > 0 && parse_key().is_some_and(|time_s| time_s < cutoff_s)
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
            let start_s = rest.get(..TIMESTAMP_BYTES).and_then(parse_time_s);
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
        let station_end = (parse_time_s(time)? >= cutoff_s).then(|| get_station_end(station))?;
        step_end.into_iter().chain([station_end]).min()
    }

    /// Returns the same cutoffs for `interval`, without the steps outside it.
    pub fn restrict(&self, interval: &KeyInterval) -> Cutoffs {
        self.raise(&Cutoffs::default(), interval)
    }

    /// Returns for each key of `interval` the higher of its two cutoffs. Both must be valid for all of
    /// `interval`. Those of different ranges need [`Cutoffs::combine`].
    pub fn raise(&self, other: &Cutoffs, interval: &KeyInterval) -> Cutoffs {
        Cutoffs::combine(&[(interval, self), (interval, other)], interval)
    }

    /// Returns for each key of `interval` its highest cutoff among the `parts` whose interval has it.
    pub fn combine(parts: &[(&KeyInterval, &Cutoffs)], interval: &KeyInterval) -> Cutoffs {
        Cutoffs::reduce_parts(parts, interval, u64::max)
    }

    /// Returns the lowest instead. Below it the key has expired in whichever partition has its hash.
    pub fn find_lowest(parts: &[(&KeyInterval, &Cutoffs)], interval: &KeyInterval) -> Cutoffs {
        Cutoffs::reduce_parts(parts, interval, u64::min)
    }

    /// Returns true if no key of `interval` has a higher cutoff than in `limit`.
    pub fn is_within(&self, limit: &Cutoffs, interval: &KeyInterval) -> bool {
        self.raise(limit, interval) == limit.restrict(interval)
    }

    fn reduce_parts(
        parts: &[(&KeyInterval, &Cutoffs)],
        interval: &KeyInterval,
        select_cutoff: fn(u64, u64) -> u64,
    ) -> Cutoffs {
        let bounds = parts.iter().flat_map(|(keys, cutoffs)| {
            cutoffs.list_bounds().chain([keys.start.clone()]).chain(keys.end.clone())
        });
        Cutoffs::from_function(interval, bounds, |key| {
            let owners = parts.iter().filter(|(keys, _)| keys.contains_key(key));
            owners.map(|(_, cutoffs)| cutoffs.get_cutoff_s(key)).reduce(select_cutoff).unwrap_or(0)
        })
    }
}
