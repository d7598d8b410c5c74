//! The partitions of the append point, and their leaders.

use dorado_core::{
    HashInterval,
    hotspot::{
        DESCRIPTOR_BYTES, HOT_CANDIDATE_COUNT, NETWORK_SAMPLE_SIZE, NetworkLoad, PeerTraffic,
        SPREADING_SEARCH_COUNT, choose_hot_move,
    },
    placement::PeerLoad,
    quorum::SLOT_COUNT,
    traffic::PATTERN_PERIOD_COUNT,
};
use rand::RngExt;

use super::{Event, Simulation};

/// The round trips of one move: a survey, a probe with a handshake, a reservation, Paxos, and the
/// newcomer's handshakes with the other holders, as far as they do not overlap.
const MOVE_ROUND_TRIPS: f64 = 9.0;
/// Those of a split: a survey, a sample of the network's load with handshakes, and Paxos.
const SPLIT_ROUND_TRIPS: f64 = 6.0;

/// One descriptor.
#[derive(Clone, Copy)]
pub struct Version {
    pub start_s: f64,
    pub holders: [usize; SLOT_COUNT],
    /// The slot that has just moved.
    pub newest_slot: usize,
    pub is_spreading: bool,
}

pub struct Partition {
    pub hashes: HashInterval,
    pub parent: Option<usize>,
    /// The epoch of the first version.
    pub first_epoch: usize,
    pub versions: Vec<Version>,
    /// Their indexes, in the order of their hashes. There are none before it splits.
    pub children: std::ops::Range<usize>,
    /// The writes that reached its holders in each second.
    pub write_counts: Vec<u32>,
    /// What its leader is having decided.
    proposal: Option<Proposal>,
}

enum Proposal {
    Version(Version),
    Split(u32),
}

impl Partition {
    pub fn new(hashes: HashInterval, first_epoch: usize, version: Version) -> Partition {
        let (parent, children, write_counts, proposal) = Default::default();
        let versions = vec![version];
        Partition { hashes, parent, first_epoch, versions, children, write_counts, proposal }
    }

    pub fn get_version(&self) -> &Version {
        &self.versions[self.versions.len() - 1]
    }

    /// Returns the index of the child with `hashes`, if it has split.
    pub fn find_child(&self, hashes: HashInterval) -> Option<usize> {
        let added_depth = self.children.len().checked_ilog2()?;
        let index = hashes.with_depth(self.hashes.get_depth() + added_depth).get_index();
        Some(self.children.start + usize::from(index) % self.children.len())
    }
}

impl Simulation<'_> {
    /// Applies the decision of the leader of partition `index`, and lets it propose the next.
    pub(super) fn lead_partition(&mut self, index: usize) {
        match self.partitions[index].proposal.take() {
            Some(Proposal::Split(added_depth)) => return self.split_partition(index, added_depth),
            Some(Proposal::Version(version)) => {
                self.partitions[index].versions.push(Version { start_s: self.now_s, ..version });
            }
            None => {}
        }
        let current = *self.partitions[index].get_version();
        let proposal = match self.move_slot(&current) {
            Some(moved) => Some(Proposal::Version(moved)),
            None if current.is_spreading => {
                Some(Proposal::Version(Version { is_spreading: false, ..current }))
            }
            None => self.choose_split_depth(index).map(Proposal::Split),
        };
        let compute_epoch_s = |round_trips: f64, descriptor_count: usize| {
            let byte_count = (2 * SLOT_COUNT * descriptor_count * DESCRIPTOR_BYTES) as f64;
            round_trips * self.network.get_round_trip_s()
                + byte_count / self.network.get_upload_rate()
        };
        let delay_s = match proposal {
            Some(Proposal::Version(_)) => compute_epoch_s(MOVE_ROUND_TRIPS, 1),
            Some(Proposal::Split(depth)) => compute_epoch_s(SPLIT_ROUND_TRIPS, 1 << depth),
            // The end of a period wakes the leader.
            None => self.now_s.floor() + 1.0 - self.now_s,
        };
        self.partitions[index].proposal = proposal;
        self.schedule_event(self.now_s + delay_s, Event::Lead(index));
    }

    /// Returns `current` with one slot moved to a peer that has reserved it, if one is better.
    fn move_slot(&mut self, current: &Version) -> Option<Version> {
        let get_traffic = |peer: usize| PeerTraffic {
            hot_slot_count: self.hot_counts[peer],
            ..Default::default()
        };
        let loads = current.holders.map(|peer| (PeerLoad::default(), get_traffic(peer)));
        let search_count = if current.is_spreading { SPREADING_SEARCH_COUNT } else { 1 };
        let (slot_index, peer) = (0..search_count).find_map(|_| {
            let candidates = (0..HOT_CANDIDATE_COUNT)
                .map(|_| self.random.random_range(0..self.hot_counts.len()));
            let outsiders = candidates.filter(|peer| !current.holders.contains(peer));
            let peer = outsiders.min_by_key(|peer| self.hot_counts[*peer])?;
            Some((choose_hot_move(&loads, (&PeerLoad::default(), get_traffic(peer)), 0, 0)?, peer))
        })?;
        let mut moved = Version { newest_slot: slot_index, is_spreading: true, ..*current };
        self.hot_counts[std::mem::replace(&mut moved.holders[slot_index], peer)] -= 1;
        self.hot_counts[peer] += 1;
        Some(moved)
    }

    fn choose_split_depth(&mut self, index: usize) -> Option<u32> {
        let sample: [_; NETWORK_SAMPLE_SIZE] = std::array::from_fn(|_| {
            let writer = &self.writers[self.random.random_range(0..self.writers.len())];
            let waiting_bytes = if writer.awaited.is_some() { self.slot_bytes as u64 } else { 0 };
            PeerTraffic { waiting_bytes, ..Default::default() }
        });
        let Partition { hashes, write_counts, versions, .. } = &self.partitions[index];
        let end = self.now_s as usize;
        let start = end.checked_sub(PATTERN_PERIOD_COUNT)?;
        // The leader's slot moves first, so it has seen only the writes since.
        let is_watched = versions[1.min(versions.len() - 1)].start_s <= start as f64;
        let get_load = |second: usize| {
            f64::from(write_counts.get(second).copied().unwrap_or(0)) * self.slot_bytes
        };
        let sustained_load = (start..end).map(get_load).fold(f64::INFINITY, f64::min);
        let network = NetworkLoad::from_sample(self.network.peers.into(), &sample);
        let depth = self.policy.choose_split_depth(get_load(end - 1), *hashes, &network);
        (is_watched && self.policy.is_significant(sustained_load, *hashes) && depth > 0)
            .then_some(depth)
    }

    fn split_partition(&mut self, index: usize, added_depth: u32) {
        let (first_child, child_count) = (self.partitions.len(), 1 << added_depth);
        let parent = &mut self.partitions[index];
        parent.children = first_child..first_child + child_count;
        let version = Version { start_s: self.now_s, is_spreading: true, ..*parent.get_version() };
        let first_epoch = parent.first_epoch + parent.versions.len();
        version.holders.iter().for_each(|peer| self.hot_counts[*peer] += child_count as u32 - 1);
        for hashes in parent.hashes.list_parts(added_depth) {
            self.schedule_event(self.now_s, Event::Lead(self.partitions.len()));
            let child = Partition::new(hashes, first_epoch, version);
            self.partitions.push(Partition { parent: Some(index), ..child });
        }
    }
}
