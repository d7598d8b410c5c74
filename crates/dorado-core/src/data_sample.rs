//! A uniform sample of the network's ranges with their sizes, which shows where the data is.
//!
//! It keeps the ranges with the lowest hashes. So the order of merges does not matter, and a range
//! that two holders report is listed once.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Key, KeyInterval, Rectangle};

const MAX_RANGE_COUNT: usize = 64;
/// Bounds the size of a sample of long keys.
const MAX_BOUND_CHAR_COUNT: usize = 48;

/// One range of a [`DataSample`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SampledRange {
    hash: u64,
    /// Its keys. Long bounds are truncated.
    pub interval: KeyInterval,
    /// The total length of its values.
    pub value_bytes: u64,
}

/// Up to 64 ranges, ordered by their hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataSample(Vec<SampledRange>);

impl DataSample {
    /// Offers the range of `rectangle` to the sample.
    pub fn add_range(&mut self, rectangle: &Rectangle, value_bytes: u64) {
        let truncate_bound = |key: &Key| -> Key {
            key.to_string().chars().take(MAX_BOUND_CHAR_COUNT).collect::<String>().into()
        };
        let KeyInterval { start, end } = &rectangle.interval;
        let interval =
            KeyInterval { start: truncate_bound(start), end: end.as_ref().map(truncate_bound) };
        let hash = xxh3_64(&postcard::to_vec(rectangle).expect("a rectangle is encodable"));
        self.insert_range(SampledRange { hash, interval, value_bytes });
    }

    /// Adds the sample of other peers.
    pub fn merge(&mut self, other: DataSample) {
        other.0.into_iter().for_each(|range| self.insert_range(range));
    }

    /// Returns the sampled ranges in key order.
    pub fn list_ranges(&self) -> Vec<&SampledRange> {
        let mut ranges: Vec<_> = self.0.iter().collect();
        ranges.sort_by_key(|range| &range.interval.start);
        ranges
    }

    fn insert_range(&mut self, range: SampledRange) {
        if let Err(index) = self.0.binary_search_by_key(&range.hash, |other| other.hash) {
            self.0.insert(index, range);
            self.0.truncate(MAX_RANGE_COUNT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sample(indexes: impl Iterator<Item = usize>) -> DataSample {
        let create_key = |index: usize| Key::from(format!("{index:04}/{}", "é".repeat(500)));
        let mut sample = DataSample::default();
        for index in indexes {
            let interval =
                KeyInterval { start: create_key(index), end: Some(create_key(index + 1)) };
            sample.add_range(&interval.into(), index as u64);
        }
        sample
    }

    #[test]
    fn overlapping_samples_merge_into_a_bounded_uniform_sample() {
        let mut merged = create_sample(400..1000);
        merged.merge(create_sample((0..600).rev()));
        assert_eq!(merged, create_sample(0..1000));
        let ranges = merged.list_ranges();
        assert_eq!(ranges.len(), MAX_RANGE_COUNT);
        assert!(ranges.is_sorted_by_key(|range| range.value_bytes));
        assert!((300..700).contains(&ranges[MAX_RANGE_COUNT / 2].value_bytes));
        assert!(ranges.iter().all(|range| range.interval.start.len() < 2 * MAX_BOUND_CHAR_COUNT));
    }
}
