//! The figures of a ring: balance, key order, mixing and the hops of lookups.

use std::fmt;

use serde::Serialize;

/// One range that is not hash-partitioned.
pub struct PlacedRange {
    /// Its share of the data, in any unit.
    pub weight: f64,
    /// The ring ranks of its live holders.
    pub holder_ranks: Vec<usize>,
}

/// The state of a placement.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Layout {
    /// The number of ranges.
    pub range_count: usize,
    /// The stored bytes of the fullest peer, over the mean.
    pub max_to_mean: f64,
    /// Those of the emptiest peer, over the mean.
    pub min_to_mean: f64,
    /// Spearman's correlation between a key's quantile and its holders' ring ranks.
    pub rank_correlation: f64,
    /// The holders that two adjacent ranges share, on average.
    pub shared_holder_count: f64,
}

impl Layout {
    /// Measures `ranges`, which are in key order, on peers with `stored_bytes`.
    pub fn measure(ranges: &[PlacedRange], stored_bytes: &[f64]) -> Layout {
        let mean_bytes = stored_bytes.iter().sum::<f64>() / stored_bytes.len() as f64;
        let count_shared = |[left, right]: &[PlacedRange; 2]| {
            left.holder_ranks.iter().filter(|rank| right.holder_ranks.contains(rank)).count()
        };
        let shared_count: usize = ranges.array_windows().map(count_shared).sum();
        Layout {
            range_count: ranges.len(),
            max_to_mean: stored_bytes.iter().copied().fold(0.0, f64::max) / mean_bytes,
            min_to_mean: stored_bytes.iter().copied().fold(f64::INFINITY, f64::min) / mean_bytes,
            rank_correlation: compute_rank_correlation(ranges, stored_bytes.len()),
            shared_holder_count: shared_count as f64 / (ranges.len() as f64 - 1.0),
        }
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "{} ranges, max/mean {:.2}, min/mean {:.2}, rank correlation {:.3}, \
             {:.1} holders shared by adjacent ranges",
            self.range_count,
            self.max_to_mean,
            self.min_to_mean,
            self.rank_correlation,
            self.shared_holder_count
        )
    }
}

/// Returns Spearman's correlation over all fragments, weighted by size.
///
/// A holder's rank is unwrapped to within half a ring of the key's quantile. That alone gives a
/// random placement a correlation of 0.70.
fn compute_rank_correlation(ranges: &[PlacedRange], peer_count: usize) -> f64 {
    let total_weight: f64 = ranges.iter().map(|range| range.weight).sum();
    let mut preceding_weight = 0.0;
    let mut fragments = Vec::new();
    for range in ranges {
        let quantile = (preceding_weight + range.weight / 2.0) / total_weight;
        preceding_weight += range.weight;
        for &rank in &range.holder_ranks {
            let share = (rank as f64 + 0.5) / peer_count as f64;
            fragments.push((share - (share - quantile).round(), quantile, range.weight));
        }
    }
    fragments.sort_by(|first, second| first.0.total_cmp(&second.0));
    let total_weight: f64 = fragments.iter().map(|(.., weight)| weight).sum();
    let (mut preceding_weight, mut sums) = (0.0, [0.0; 3]);
    for tied in fragments.chunk_by(|first, second| first.0 == second.0) {
        let tied_weight: f64 = tied.iter().map(|(.., weight)| weight).sum();
        let rank_offset = (preceding_weight + tied_weight / 2.0) / total_weight - 0.5;
        preceding_weight += tied_weight;
        for (_, quantile, weight) in tied {
            let key_offset = quantile - 0.5;
            sums[0] += weight * rank_offset * key_offset;
            sums[1] += weight * rank_offset * rank_offset;
            sums[2] += weight * key_offset * key_offset;
        }
    }
    sums[0] / (sums[1] * sums[2]).sqrt()
}

/// The number of lookups by their hops, from 1 hop.
#[derive(Clone, Debug, Default, Serialize)]
pub struct HopCounts(Vec<u64>);

impl HopCounts {
    /// Records `lookup_count` lookups of `hop_count` hops, which is at least 1.
    pub fn add_lookups(&mut self, hop_count: usize, lookup_count: u64) {
        self.0.resize(self.0.len().max(hop_count), 0);
        self.0[hop_count - 1] += lookup_count;
    }

    /// Returns the share of the lookups that took at most `hop_count` hops.
    pub fn compute_share(&self, hop_count: usize) -> f64 {
        self.0.iter().take(hop_count).sum::<u64>() as f64 / self.0.iter().sum::<u64>() as f64
    }
}

impl fmt::Display for HopCounts {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [one, two, three] = [1, 2, 3].map(|hop_count| 100.0 * self.compute_share(hop_count));
        write!(
            output,
            "{} lookups, {one:.2}% within 1 hop, {two:.2}% within 2, {three:.2}% within 3",
            self.0.iter().sum::<u64>()
        )
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Uniform noise over a share `w` of the ring gives about 1 / sqrt(1 + w²).
    #[test]
    fn rank_correlation_falls_with_the_width_of_the_window() {
        let mut random = StdRng::seed_from_u64(1);
        for (window_size, expected) in [(1, 1.0), (250, 0.97), (1000, 0.70)] {
            let place_range = |index: usize| {
                let draw_rank = |_| {
                    (index + 1000 - window_size / 2 + random.random_range(0..window_size)) % 1000
                };
                PlacedRange { weight: 1.0, holder_ranks: (0..14).map(draw_rank).collect() }
            };
            let ranges: Vec<_> = (0..1000).map(place_range).collect();
            let correlation = compute_rank_correlation(&ranges, 1000);
            assert!((correlation - expected).abs() < 0.015, "window {window_size}: {correlation}");
        }
    }
}
