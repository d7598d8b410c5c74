//! When a range is hot, into how many partitions it splits, and where its slots go.
//!
//! A load is the bytes per second of one slot. A range splits only if its load is high both for a
//! link and in comparison with other peers, and cools far below that, so splits and merges do not
//! undo each other. Hot ranges have similar loads, so slots move by the number of hot ones that a
//! peer has. Unlike a measured rate, that number changes at once with a move.

use serde::{Deserialize, Serialize};

use crate::{
    HashInterval,
    placement::{PeerLoad, count_zone_members},
    quorum::SLOT_COUNT,
};

/// The upload rate that is assumed for a peer without a limit: 20 Mbit/s.
pub const HOME_UPLOAD_BYTES_PER_SECOND: u64 = 2_500_000;
/// The download rate that is assumed for a peer without a limit: 1 Gbit/s.
const DEDICATED_BYTES_PER_SECOND: u64 = 125_000_000;
/// The share of the download rate from which the link limits a batched append point.
const BATCH_DOWNLOAD_SHARE: f64 = 0.6;
/// The encoded length of a descriptor, approximately.
pub const DESCRIPTOR_BYTES: usize = 700;
/// The share of its upload limit up to which a holder answers every stale request with descriptors.
pub const REDIRECT_UPLOAD_SHARE: f64 = 0.03;
/// Beyond that share, it answers one in this many. All 14 holders get the request.
pub const RATIONED_REDIRECT_PERIOD: usize = 5;
/// A writer that lacks a partition's descriptor asks for those that share this many hash bits with
/// it beyond the parent's, which are up to 8.
pub const LOOKUP_DEPTH: u32 = 3;
/// The random peers that it asks before a holder of the parent, which every writer would ask.
pub const ASKED_WRITER_COUNT: usize = 2;
/// Hash bits of one split. All children start on the parent's holders, which bounds their number.
const MAX_SPLIT_DEPTH: u32 = 6;
/// Hash bits of the narrowest partition. 4,096 partitions have slots for 57,344 peers.
const MAX_PARTITION_DEPTH: u32 = 12;
/// The load at which a partition splits again, and the one at which its children are aimed, as shares
/// of the load at which a range first splits.
const PARTITION_SPLIT_SHARE: f64 = 0.8;
const TARGET_SHARE: f64 = 0.6;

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
}

impl NetworkLoad {
    /// Leaves out the two highest of `loads`. One holder of another hot range would otherwise decide the mean.
    pub fn from_sample(peer_count: f64, mut loads: Vec<f64>) -> NetworkLoad {
        loads.sort_by(f64::total_cmp);
        loads.truncate(loads.len().saturating_sub(2));
        NetworkLoad {
            peer_count,
            sampled_load: loads.iter().sum::<f64>() / loads.len().max(1) as f64,
        }
    }

    /// Returns the mean load of a peer. A sample usually misses the holders of a hot range, so the
    /// mean is at least what `load` in `hashes`, and the same in all other partitions, adds up to.
    fn estimate_mean(&self, load: f64, hashes: HashInterval) -> f64 {
        self.sampled_load.max(load / hashes.get_share() * SLOT_COUNT as f64 / self.peer_count)
    }
}

impl HotspotPolicy {
    /// Returns the policy of a peer with these limits, in bytes per second.
    pub fn for_limits(upload_limit: Option<u64>, download_limit: Option<u64>) -> HotspotPolicy {
        let upload_rate = upload_limit.unwrap_or(HOME_UPLOAD_BYTES_PER_SECOND) as f64;
        let download_rate = download_limit.unwrap_or(DEDICATED_BYTES_PER_SECOND) as f64;
        HotspotPolicy {
            min_load: upload_rate / 4.0,
            min_batch_load: BATCH_DOWNLOAD_SHARE * download_rate,
            max_load_ratio: 2.5,
        }
    }

    /// Returns true if `load` is high enough for a link that a range with `hashes` may split.
    pub fn is_significant(&self, load: f64, hashes: HashInterval) -> bool {
        load >= self.min_load / 4.0 && load / hashes.get_share() >= self.min_load
    }

    /// Returns true if a range with `load` and `hashes` should split.
    pub fn is_overloaded(&self, load: f64, hashes: HashInterval, network: &NetworkLoad) -> bool {
        // The scans of a partition's keys already pay for partitions.
        let share = if hashes == HashInterval::ALL { 1.0 } else { PARTITION_SPLIT_SHARE };
        self.is_significant(load, hashes)
            && load > share * self.max_load_ratio * network.estimate_mean(load, hashes)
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
        let target = TARGET_SHARE * self.max_load_ratio * network.estimate_mean(load, hashes);
        let even_depth = (load / target).log2().ceil() as u32;
        // Every partition costs each scan 10 requests, so none gets a negligible load.
        let useful_depth = (load / (self.min_load / 8.0)).log2() as u32;
        let free_depth = MAX_PARTITION_DEPTH.saturating_sub(hashes.get_depth());
        even_depth.min(useful_depth).min(MAX_SPLIT_DEPTH).min(free_depth)
    }

    /// Returns true if a cold partition with `load` becomes hot again, and so must not merge.
    pub fn is_warm(&self, load: f64, hashes: HashInterval) -> bool {
        load >= self.min_load / 16.0 && load / hashes.get_share() >= self.min_load
    }

    /// Returns true if a hot range with `load` becomes cold.
    pub fn has_cooled(&self, load: f64, hashes: HashInterval) -> bool {
        load < self.min_load / 32.0 || load / hashes.get_share() < self.min_load / 8.0
    }
}

/// What a peer reports of its client traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerTraffic {
    /// The load of all its slots in the last complete period.
    pub load: u64,
    /// Its slots in hot ranges, and those that are about to move to it.
    pub hot_slot_count: u32,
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
