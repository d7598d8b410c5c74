//! What a range's leader does: it splits the range, moves slots and replaces holders.

use std::{net::SocketAddr, time::Duration};

use dorado_core::{
    Contact, Key, PeerId,
    distribution::{get_max_rank_distance, get_window_size},
    placement::{
        Candidate, MOVE_CANDIDATE_COUNT, PeerLoad, REPLACEMENT_CANDIDATE_COUNT, take_best_candidate,
    },
    rebalancing::{MoveContext, choose_move},
    split::{SplitFinder, count_split_parts},
};
use rand::RngExt;

use super::{FAILURE_TIMEOUT, READING_SLOT_BYTES, Range, Simulation, keys::SimKey};

/// From the decision of a move to the survey that finds the new holder complete.
const MOVE_DURATION: Duration = Duration::from_millis(1000);

/// The ranks of the peers whose positions are within some keys.
pub type Ranks = std::ops::Range<usize>;

impl Range {
    fn get_slot_bytes(&self) -> u64 {
        self.reading_count * READING_SLOT_BYTES
    }

    fn compute_write_rate(&self, now: Duration) -> u64 {
        let Some((start, _)) = self.recent_writes.front() else { return 0 };
        let byte_count = (self.recent_writes.len() as u64 - 1) * READING_SLOT_BYTES;
        (byte_count as f64 / (now - *start).as_secs_f64().max(1.0)) as u64
    }
}

fn build_contact(peer: usize) -> Contact {
    Contact { id: PeerId((peer as u128).to_be_bytes()), address: SocketAddr::from(([0; 4], 0)) }
}

fn get_peer_index(contact: Contact) -> usize {
    u128::from_be_bytes(contact.id.0) as usize
}

impl Simulation {
    pub(super) fn lead_range(&mut self, range_index: usize) {
        let range = &self.ranges[range_index];
        if range.reading_count >= self.options.traffic.range_readings {
            self.split_range(range_index);
        } else if self.now >= range.search_time.max(range.settled_time) {
            let has_moved = self.move_one_holder(range_index);
            let jitter = self.random.random_range(0.75..1.25);
            let range = &mut self.ranges[range_index];
            range.fruitless_count = if has_moved { 0 } else { range.fruitless_count + 1 };
            // Surveys are 2 to 10 timeouts apart, and up to 3 in a row skip the search.
            let is_active = range.recent_writes.back().is_some_and(|w| w.0 >= range.search_time);
            let survey_timeouts = if is_active { 2 } else { (1 + range.fruitless_count).min(10) };
            let timeouts = survey_timeouts * range.fruitless_count.min(4);
            range.search_time = self.now + (FAILURE_TIMEOUT * timeouts).mul_f64(jitter);
        }
    }

    fn split_range(&mut self, range_index: usize) {
        let mut parent = self.ranges[range_index].clone();
        let keys: Vec<_> =
            self.keys.list_keys(parent.start).take(parent.reading_count as usize).collect();
        let fullness = keys.len() as f64 / self.options.traffic.range_readings as f64;
        let mut finder = SplitFinder::new(keys.len() as f64, count_split_parts(fullness));
        let recent_keys =
            parent.recent_writes.iter().rev().map(|(_, key)| key.to_be_bytes()[..].into());
        finder.set_recent_keys(recent_keys, fullness);
        keys.iter().for_each(|key| finder.push_row(&key.to_be_bytes(), 1.0));
        let decode_key = |key: &Key| {
            SimKey::from_be_bytes(std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)))
        };
        let split_keys: Vec<_> = finder.finish().iter().map(decode_key).collect();
        (parent.search_time, parent.fruitless_count) = (self.now, 0);
        let bounds = [&[parent.start][..], &split_keys, &[parent.end]].concat();
        for &[start, end] in bounds.array_windows() {
            let reading_count = keys.iter().filter(|key| (start..end).contains(key)).count() as u64;
            let mut child = Range { start, end, reading_count, ..parent.clone() };
            child.recent_writes.retain(|(_, key)| (start..end).contains(key));
            match start == parent.start {
                true => self.ranges[range_index] = child,
                false => self.add_range(child),
            }
        }
    }

    fn move_one_holder(&mut self, range_index: usize) -> bool {
        let range = &self.ranges[range_index];
        let (ranks, holders) = (self.find_ranks(range.start, range.end), range.holders);
        let preceding =
            range.start.checked_sub(1).map(|key| self.ranges[self.find_range(key)].holders);
        let context = MoveContext {
            slot_bytes: range.get_slot_bytes(),
            written_bytes_per_second: range.compute_write_rate(self.now),
            fullness: range.reading_count as f64 / self.options.traffic.range_readings as f64,
            holders: holders.map(|peer| build_contact(peer).id),
            preceding_holders: preceding.map(|peers| peers.map(|peer| build_contact(peer).id)),
            mean: self.peers[holders[range_index % holders.len()]].mean.get_level(self.now),
            ..MoveContext::default()
        };
        let candidates = self.probe_window(&ranks, &holders, MOVE_CANDIDATE_COUNT);
        let loads = holders.map(|peer| self.probe_peer(peer, &ranks));
        let Some((slot_index, candidate_index)) = choose_move(&loads, &candidates, &context) else {
            return false;
        };
        self.replace_holder(range_index, slot_index, candidates[candidate_index].0);
        self.moved_reading_count += self.ranges[range_index].reading_count;
        self.move_count += 1;
        true
    }

    /// Replaces `peer`, which has failed, in one of its ranges.
    pub(super) fn repair_range(&mut self, range_index: usize, peer: usize) {
        let range = &self.ranges[range_index];
        let (ranks, holders) = (self.find_ranks(range.start, range.end), range.holders);
        let slot_bytes = range.get_slot_bytes();
        let mut candidates = self.probe_window(&ranks, &holders, REPLACEMENT_CANDIDATE_COUNT);
        let (contact, _) = take_best_candidate(&mut candidates, &[], slot_bytes)
            .expect("a window has more peers than a range has slots");
        let slot_index = holders.iter().position(|holder| *holder == peer);
        self.replace_holder(range_index, slot_index.expect("the peer holds the range"), contact);
    }

    fn replace_holder(&mut self, range_index: usize, slot_index: usize, contact: Contact) {
        let range = &mut self.ranges[range_index];
        let outgoing = &mut self.peers[range.holders[slot_index]];
        outgoing.reading_count -= range.reading_count;
        outgoing.ranges.retain(|other| *other != range_index);
        range.holders[slot_index] = get_peer_index(contact);
        let incoming = &mut self.peers[range.holders[slot_index]];
        incoming.reading_count += range.reading_count;
        incoming.ranges.push(range_index);
        range.settled_time = self.now + MOVE_DURATION;
    }

    pub(super) fn find_ranks(&self, start: SimKey, end: SimKey) -> Ranks {
        let [start, end] = [start, end].map(|key| self.ring.partition_point(|(p, _)| *p < key));
        start..end
    }

    /// Returns `count` random peers of the window around `ranks`, other than `excluded`.
    pub(super) fn probe_window(
        &mut self,
        ranks: &Ranks,
        excluded: &[usize],
        count: usize,
    ) -> Vec<Candidate> {
        let peer_count = self.ring.len();
        let size = get_window_size(peer_count).max(ranks.len());
        let first_rank = ranks.start + peer_count - (size - ranks.len()) / 2;
        let mut peers = Vec::new();
        for _ in 0..count * 16 {
            let (_, peer) =
                self.ring[(first_rank + self.random.random_range(0..size)) % peer_count];
            peers.extend((!excluded.contains(&peer) && !peers.contains(&peer)).then_some(peer));
            if peers.len() == count {
                break;
            }
        }
        peers.into_iter().map(|peer| (build_contact(peer), self.probe_peer(peer, ranks))).collect()
    }

    fn probe_peer(&self, peer: usize, ranks: &Ranks) -> PeerLoad {
        let (rank, peer_count) = (self.peers[peer].rank, self.ring.len());
        let distances = [ranks.start + peer_count - rank, rank + peer_count + 1 - ranks.end];
        let is_far = |distance| distance % peer_count > get_max_rank_distance(peer_count);
        let is_misplaced = !ranks.contains(&rank) && distances.into_iter().all(is_far);
        PeerLoad { is_misplaced, ..self.peers[peer].get_load() }
    }
}
