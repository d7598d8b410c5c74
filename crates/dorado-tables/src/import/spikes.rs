//! The distribution of a column's spikes: the distances of its numbers from their nearer neighbors.

/// Bucket `i` counts the spikes up to `2^i`. The last one also counts all larger spikes.
const BUCKET_COUNT: usize = 16;
/// One in this many spikes, and at least one, may be a fault of the sensor.
const SPIKES_PER_FAULT: u64 = 100;

#[derive(Default)]
pub struct SpikeHistogram {
    counts: [u64; BUCKET_COUNT],
    max_spike: f64,
}

impl SpikeHistogram {
    pub fn add_spike(&mut self, spike: f64) {
        let index = (0..BUCKET_COUNT).find(|&index| spike <= get_bucket_limit(index));
        self.counts[index.unwrap_or(BUCKET_COUNT - 1)] += 1;
        self.max_spike = self.max_spike.max(spike);
    }

    /// Returns an upper bound of the spikes without the largest, which may be faults.
    pub fn compute_ordinary_limit(&self) -> f64 {
        let fault_count = (self.counts.iter().sum::<u64>() / SPIKES_PER_FAULT).max(1);
        let index = (0..BUCKET_COUNT)
            .rfind(|&index| self.counts[index..].iter().sum::<u64>() > fault_count);
        index.map_or(self.max_spike, |index| get_bucket_limit(index).min(self.max_spike))
    }
}

fn get_bucket_limit(index: usize) -> f64 {
    f64::from(1 << index)
}
