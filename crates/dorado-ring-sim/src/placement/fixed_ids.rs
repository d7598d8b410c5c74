//! The baseline that Dorado does not use: peers have fixed ids, and one global CDF maps keys to them.
//!
//! The model is exact when it is trained, and every peer switches to it at once and for free. A key's
//! fragments are hashed over the peers that follow its quantile, so a shift by a part of that window
//! moves only that part of them.

use std::fmt;

use super::keys::{KeySpace, SimKey};

/// The figures of the baseline.
pub struct FixedIdsReport {
    /// Fragment bytes moved per fragment byte written.
    pub moved_per_stored_byte: f64,
    /// The mean of max/mean stored bytes just before a retraining, in the second half of the run.
    pub max_to_mean: f64,
}

impl fmt::Display for FixedIdsReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FixedIdsReport { moved_per_stored_byte, max_to_mean } = self;
        write!(
            output,
            "max/mean {max_to_mean:.2}, {moved_per_stored_byte:.2} moved per stored byte"
        )
    }
}

/// Writes `stations`, and retrains the model whenever the data has grown by `growth_share`.
pub fn simulate_fixed_ids(
    stations: &[u32],
    peer_count: usize,
    window_size: usize,
    growth_share: f64,
) -> FixedIdsReport {
    let mut keys = KeySpace::new(peer_count);
    // The first key of each peer's quantile.
    let mut model: Vec<SimKey> = Vec::new();
    let (mut written_count, mut moved_count, mut ratios) = (0, 0.0, Vec::new());
    while written_count < stations.len() {
        let target_count = (written_count as f64 * (1.0 + growth_share)).ceil() as usize;
        let target_count = target_count.max(peer_count).min(stations.len());
        for station in &stations[written_count..target_count] {
            keys.append_reading(*station);
        }
        written_count = target_count;
        let (mut retrained, mut loads) = (Vec::new(), vec![0.0; peer_count]);
        let mut old_peer = 0;
        for (index, key) in keys.list_keys(0).enumerate() {
            let new_peer = index * peer_count / written_count;
            retrained.resize(new_peer + 1, key);
            old_peer += model.iter().skip(old_peer + 1).take_while(|start| **start <= key).count();
            loads[old_peer] += 1.0;
            if !model.is_empty() {
                moved_count += (old_peer.abs_diff(new_peer) as f64 / window_size as f64).min(1.0);
            }
        }
        if written_count * 2 > stations.len() {
            loads.extend_from_within(..window_size.min(peer_count));
            let window_loads = loads.windows(window_size).map(|window| window.iter().sum::<f64>());
            let max_load = window_loads.fold(0.0, f64::max) / window_size as f64;
            ratios.push(max_load * peer_count as f64 / written_count as f64);
        }
        model = retrained;
    }
    FixedIdsReport {
        moved_per_stored_byte: moved_count / stations.len() as f64,
        max_to_mean: ratios.iter().sum::<f64>() / ratios.len() as f64,
    }
}
