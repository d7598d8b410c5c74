//! When a range is hot, into how many partitions it splits, and where its slots go.
//!
//! A load is the bytes per second of one slot. A range splits only if its load is high both for a
//! link and in comparison with other peers, and cools far below that, so splits and merges do not
//! undo each other. Hot ranges have similar loads, so slots move by the number of hot ones that a
//! peer has. Unlike a measured rate, that number changes at once with a move.

use serde::{Deserialize, Serialize};

use crate::{
    HashInterval, Key,
    placement::{PeerLoad, count_zone_members},
    quorum::SLOT_COUNT,
};

/// The upload rate that is assumed for a peer without a limit: 20 Mbit/s.
pub const HOME_UPLOAD_BYTES_PER_SECOND: u64 = 2_500_000;
/// The download rate that is assumed for a peer without a limit: 1 Gbit/s.
const DEDICATED_BYTES_PER_SECOND: u64 = 125_000_000;
/// The fraction of the download rate from which the link limits a batched append point.
const BATCH_DOWNLOAD_FRACTION: f64 = 0.6;
/// The encoded length of a descriptor, approximately.
pub const DESCRIPTOR_BYTES: usize = 700;
/// The fraction of its upload limit up to which a holder answers every stale request with descriptors.
pub const REDIRECT_UPLOAD_FRACTION: f64 = 0.03;
/// Beyond that fraction, it answers one in this many. All 14 holders get the request.
pub const RATIONED_REDIRECT_PERIOD: usize = 5;
/// Hash bits of one split. All children start on the parent's holders, which bounds their number.
pub const MAX_SPLIT_DEPTH: u32 = 6;
/// Hash bits of the narrowest partition. 4,096 partitions have slots for 57,344 peers.
const MAX_PARTITION_DEPTH: u32 = 12;
/// The random peers whose traffic a leader samples before a split.
pub const NETWORK_SAMPLE_SIZE: usize = 12;
/// The peers that a leader probes at a time for a hot slot.
pub const HOT_CANDIDATE_COUNT: usize = 8;
/// Searches without a result after which a spreading range counts as even.
pub const SPREADING_SEARCH_COUNT: usize = 3;
/// The load at which a partition splits again, and the one at which its children are aimed, as shares
/// of the load at which a range first splits.
const PARTITION_SPLIT_FRACTION: f64 = 0.8;
const TARGET_FRACTION: f64 = 0.6;
/// The time of a write to new holders on home links.
const WRITE_SECONDS: f64 = 0.5;

/// The last writes of a partition that show whether it still has an append point.
const ORDER_SAMPLE_COUNT: usize = 32;

/// Returns true if a key divides a partition's last writes, which `recent_keys` has newest first. The
/// newer half then lies on both sides of the median, while at an append point it lies on one.
pub fn is_divided_by_key(recent_keys: &[Key]) -> bool {
    let Some(keys) = recent_keys.get(..ORDER_SAMPLE_COUNT) else { return false };
    let mut sorted = Vec::from_iter(keys);
    let median = *sorted.select_nth_unstable(ORDER_SAMPLE_COUNT / 2).1;
    let newer = &keys[..ORDER_SAMPLE_COUNT / 2];
    let lower_count = newer.iter().filter(|key| *key < median).count();
    3 * lower_count.min(newer.len() - lower_count) >= newer.len()
}

/// The thresholds of splits by load.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HotspotPolicy {
    /// The load below which a range never splits for it.
    pub min_load: f64,
    /// The load below which an append point of batches is not partitioned. A bulk load ends, and its
    /// partitions then take longer to merge than it took to write.
    pub min_batch_load: f64,
    /// The multiple of the mean load of a peer at which a range splits.
    pub max_load_ratio: f64,
}

/// What is known of the network's other peers.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkLoad {
    /// Their estimated number.
    pub peer_count: f64,
    /// The mean load of a sample of them.
    pub sampled_load: f64,
    /// The mean of their [`PeerTraffic::waiting_bytes`].
    pub waiting_bytes: f64,
}

impl NetworkLoad {
    /// Leaves out the two highest of each figure. One holder of another hot range would otherwise
    /// decide the mean.
    pub fn from_sample(peer_count: f64, sample: &[PeerTraffic]) -> NetworkLoad {
        let compute_mean = |get_figure: fn(&PeerTraffic) -> u64| {
            let mut figures: Vec<_> = sample.iter().map(get_figure).collect();
            figures.sort_unstable();
            figures.truncate(figures.len().saturating_sub(2));
            figures.iter().map(|figure| *figure as f64).sum::<f64>() / figures.len().max(1) as f64
        };
        NetworkLoad {
            peer_count,
            sampled_load: compute_mean(|traffic| traffic.load),
            waiting_bytes: compute_mean(|traffic| traffic.waiting_bytes),
        }
    }

    /// Returns the load that the waiting writers would put on `hashes` if nothing held them back.
    fn estimate_demand(&self, hashes: HashInterval) -> f64 {
        self.peer_count * self.waiting_bytes / WRITE_SECONDS * hashes.get_fraction()
    }

    /// Returns the mean load of a peer. A sample usually misses the holders of a hot range, so the
    /// mean is at least what `load` in `hashes`, and the same in all other partitions, adds up to.
    fn estimate_mean(&self, load: f64, hashes: HashInterval) -> f64 {
        self.sampled_load.max(load / hashes.get_fraction() * SLOT_COUNT as f64 / self.peer_count)
    }
}

impl HotspotPolicy {
    /// Returns the policy of a peer with these limits, in bytes per second.
    pub fn for_limits(upload_limit: Option<u64>, download_limit: Option<u64>) -> HotspotPolicy {
        let upload_rate = upload_limit.unwrap_or(HOME_UPLOAD_BYTES_PER_SECOND) as f64;
        let download_rate = download_limit.unwrap_or(DEDICATED_BYTES_PER_SECOND) as f64;
        HotspotPolicy {
            min_load: upload_rate / 4.0,
            min_batch_load: BATCH_DOWNLOAD_FRACTION * download_rate,
            max_load_ratio: 2.5,
        }
    }

    /// Returns true if `load` is high enough for a link that a range with `hashes` may split.
    pub fn is_significant(&self, load: f64, hashes: HashInterval) -> bool {
        load >= self.min_load / 4.0 && load / hashes.get_fraction() >= self.min_load
    }

    /// Returns true if a range with `load` and `hashes` should split.
    pub fn is_overloaded(&self, load: f64, hashes: HashInterval, network: &NetworkLoad) -> bool {
        // The scans of a partition's keys already pay for partitions.
        let fraction = if hashes == HashInterval::ALL { 1.0 } else { PARTITION_SPLIT_FRACTION };
        self.is_significant(load, hashes)
            && load > fraction * self.max_load_ratio * network.estimate_mean(load, hashes)
    }

    /// Returns the further hash bits by which an append point is partitioned, or 0.
    pub fn choose_split_depth(
        &self,
        load: f64,
        hashes: HashInterval,
        network: &NetworkLoad,
    ) -> u32 {
        if !self.is_overloaded(load, hashes, network) {
            return 0;
        }
        let target = TARGET_FRACTION * self.max_load_ratio * network.estimate_mean(load, hashes);
        let even_depth = (load / target).log2().ceil() as u32;
        // Every partition costs each scan 10 requests, so none gets a negligible load. One that has
        // just spread has seen only a part of its load, and would need several more splits.
        let demand = load.max(network.estimate_demand(hashes));
        let useful_depth = (demand / (self.min_load / 8.0)).log2() as u32;
        let free_depth = MAX_PARTITION_DEPTH.saturating_sub(hashes.get_depth());
        even_depth.min(useful_depth).min(MAX_SPLIT_DEPTH).min(free_depth)
    }

    /// Returns true if a cold partition with `load` becomes hot again, and so must not merge.
    pub fn is_warm(&self, load: f64, hashes: HashInterval) -> bool {
        load >= self.min_load / 16.0 && load / hashes.get_fraction() >= self.min_load
    }

    /// Returns true if a hot range with `load` becomes cold.
    pub fn has_cooled(&self, load: f64, hashes: HashInterval) -> bool {
        load < self.min_load / 32.0 || load / hashes.get_fraction() < self.min_load / 8.0
    }
}

/// What a peer reports of its client traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerTraffic {
    /// The load of all its slots in the last complete period.
    pub load: u64,
    /// Its slots in hot ranges, and those that are about to move to it.
    pub hot_slot_count: u32,
    /// The load, for one slot each, of its own writes that wait for a partition to spread.
    pub waiting_bytes: u64,
}

/// Returns the slot of a hot range that should move to `candidate`, if that evens out the hot slots
/// and crowds no zone. Among equal slots it is the first from `first_index` on.
pub fn choose_hot_move(
    holders: &[(PeerLoad, PeerTraffic)],
    (candidate, traffic): (&PeerLoad, PeerTraffic),
    slot_bytes: u64,
    first_index: usize,
) -> Option<usize> {
    let is_useful = |index: &usize| {
        let others = || holders.iter().enumerate().filter(|(other, _)| other != index);
        let count_members = |zone| count_zone_members(zone, others().map(|(_, (load, _))| load));
        let (holder, holder_traffic) = &holders[*index];
        holder_traffic.hot_slot_count >= traffic.hot_slot_count.saturating_add(2)
            && count_members(&candidate.zone) <= count_members(&holder.zone)
    };
    let indexes = (0..holders.len()).map(|offset| (first_index + offset) % holders.len());
    let useful = indexes.filter(is_useful).filter(|_| candidate.has_capacity(slot_bytes));
    useful.min_by_key(|index| std::cmp::Reverse(holders[*index].1.hot_slot_count))
}
