//! Chooses the keys at which a range splits.

use std::{collections::BTreeMap, ops::RangeInclusive};

use crate::Key;

const MAX_PART_COUNT: usize = 16;

/// Returns the number of parts for a range whose `fullness` is at least 1.
pub fn count_split_parts(fullness: f64) -> usize {
    ((fullness * 1.5) as usize).clamp(2, MAX_PART_COUNT)
}

/// The search for a split that leaves the coming writes in a nearly empty range, whose slots can then
/// move almost for free. The newest rows stay in that range, so that their scans need no other.
struct AppendPoint {
    /// Three quarters of the recent writes were at or after this key.
    key: Key,
    step_weight: f64,
    /// The step of `key`, once it has been visited.
    step: Option<usize>,
    /// The shortest separator in each step.
    separators: BTreeMap<usize, Key>,
}

impl AppendPoint {
    const RECENT_KEY_COUNT: usize = 8;
    /// The steps into which a range of the maximum size is divided, and those in which it may split.
    const STEP_COUNT: f64 = 20.0;
    const SPLIT_STEPS: RangeInclusive<usize> = 12..=17;

    fn push_row(&mut self, key: &[u8], separator: &Key, visited_weight: f64) {
        let step = (visited_weight / self.step_weight) as usize;
        if key >= &self.key[..] {
            self.step.get_or_insert(step);
        } else if Self::SPLIT_STEPS.contains(&step)
            && self.separators.get(&step).is_none_or(|best| separator.len() <= best.len())
        {
            self.separators.insert(step, separator.clone());
        }
    }

    fn finish(self) -> Option<Key> {
        self.separators.range(..self.step?).next_back().map(|(_, key)| key.clone())
    }
}

/// Finds split keys in one pass over a range's rows.
///
/// Each split key is the shortest separator near an equal fraction of the weight. A short separator
/// lies between two stations, so a station's scan tends to stay within one range.
pub struct SplitFinder {
    part_weight: f64,
    part_count: usize,
    visited_weight: f64,
    previous_key: Vec<u8>,
    /// The part that the best separator so far starts, the separator, and its offset from an equal
    /// share.
    candidate: Option<(usize, Key, f64)>,
    split_keys: Vec<Key>,
    append_point: Option<AppendPoint>,
}

impl SplitFinder {
    /// How far a split may be from an equal division, as a fraction of one part.
    const TOLERANCE: f64 = 0.3;

    /// Prepares to cut rows that weigh `total_weight` into at most `part_count` parts.
    pub fn new(total_weight: f64, part_count: usize) -> SplitFinder {
        SplitFinder {
            part_weight: total_weight / part_count as f64,
            part_count,
            visited_weight: 0.0,
            previous_key: Vec::new(),
            candidate: None,
            split_keys: Vec::new(),
            append_point: None,
        }
    }

    /// Makes a range of `fullness` split shortly before its append point, if it has one near its end.
    /// `recent_keys` are the last written ones, newest first.
    pub fn set_recent_keys(&mut self, recent_keys: impl Iterator<Item = Key>, fullness: f64) {
        let mut keys: Vec<_> = recent_keys.take(AppendPoint::RECENT_KEY_COUNT).collect();
        keys.sort();
        let is_possible = self.part_count == 2 && keys.len() >= 2;
        self.append_point = is_possible.then(|| AppendPoint {
            key: keys.swap_remove(keys.len() / 4),
            step_weight: 2.0 * self.part_weight / fullness / AppendPoint::STEP_COUNT,
            step: None,
            separators: BTreeMap::new(),
        });
    }

    /// Visits the next row in ascending key order.
    pub fn push_row(&mut self, key: &[u8], weight: f64) {
        if !self.previous_key.is_empty() {
            let position = self.visited_weight / self.part_weight;
            let part = (position.round() as usize).clamp(1, self.part_count - 1);
            let offset = (position - part as f64).abs();
            let finished = self.candidate.take_if(|(other_part, ..)| *other_part != part);
            self.split_keys.extend(finished.map(|(_, key, _)| key));
            let separator = Key::find_separator(&self.previous_key, key);
            if let Some(point) = &mut self.append_point {
                point.push_row(key, &separator, self.visited_weight);
            }
            let rank = |key: &Key, offset: f64| {
                (if offset <= Self::TOLERANCE { key.len() } else { usize::MAX }, offset)
            };
            let is_better = |(_, best, best_offset): &(usize, Key, f64)| {
                rank(&separator, offset) < rank(best, *best_offset)
            };
            if self.candidate.as_ref().is_none_or(is_better) {
                self.candidate = Some((part, separator, offset));
            }
        }
        self.visited_weight += weight;
        key.clone_into(&mut self.previous_key);
    }

    /// Returns the split keys in ascending order. A range with one row has none.
    pub fn finish(mut self) -> Vec<Key> {
        if let Some(key) = self.append_point.and_then(AppendPoint::finish) {
            return vec![key];
        }
        self.split_keys.extend(self.candidate.map(|(_, key, _)| key));
        self.split_keys
    }
}
