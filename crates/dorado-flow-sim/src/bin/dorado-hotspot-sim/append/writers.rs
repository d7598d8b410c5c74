//! The writers: what each knows of the partitions, whom it asks, and its writes.

use dorado_core::{
    HashInterval,
    hot_lookup::{
        ASKED_WRITER_COUNT, MAX_ANSWER_COUNT, MovingRange, ROUNDS_PER_TIMEOUT, WAITING_ROUND_COUNT,
        list_answer_hashes,
    },
    hotspot::DESCRIPTOR_BYTES,
    quorum::{SLOT_COUNT, STORE_QUORUM},
    traffic::REQUEST_BYTES,
};
use rand::RngExt;

use super::{Event, FAILURE_TIMEOUT_S, Simulation};
use crate::CONNECTION_COUNT;

const ROUND_S: f64 = FAILURE_TIMEOUT_S / ROUNDS_PER_TIMEOUT as f64;
/// A former holder learns a partition's descriptors from its surveys, this much later.
const SURVEY_DELAY_S: f64 = FAILURE_TIMEOUT_S * 7.0 / 6.0;
/// The delay of a request that a holder has refused, or has answered without a descriptor.
const RETRY_DELAY_S: f64 = FAILURE_TIMEOUT_S / 3.0;
/// The bytes that a partition takes between two splits by size, each of which costs a redirect.
const SPLIT_BYTES: f64 = 32e6;
/// In `known_counts`, a partition of which a descendant is known.
const SPLIT: u8 = u8::MAX;

/// A descriptor: the index of its partition, and of its version there.
pub type DescriptorId = (usize, usize);

pub struct Writer {
    /// For each partition, the number of its latest known version, from 1.
    known_counts: Vec<u8>,
    /// The hash of the key that it is writing.
    hashes: HashInterval,
    /// When it stops waiting for a moving partition, and its rounds of questions so far.
    deadline_s: f64,
    round_index: u32,
    /// The descriptor at the start of the round, while it waits.
    pub awaited: Option<DescriptorId>,
    /// The holders that have the fragments of this write.
    stored_at: Vec<usize>,
    /// Counts its steps. An event for an earlier one is ignored.
    pub step_count: u32,
}

impl Default for Writer {
    fn default() -> Writer {
        let (deadline_s, round_index, awaited, stored_at, step_count) = Default::default();
        let (known_counts, hashes) = (vec![1], HashInterval::ALL);
        Writer { known_counts, hashes, deadline_s, round_index, awaited, stored_at, step_count }
    }
}

/// What a writer does next.
#[derive(Clone, Copy)]
pub enum Step {
    Start,
    Wait,
    Send,
    /// The answers to a write with this descriptor have arrived.
    Finish(DescriptorId),
}

impl Simulation<'_> {
    pub(super) fn take_step(&mut self, peer: usize, step: Step) {
        let writer = &mut self.writers[peer];
        match step {
            Step::Start => {
                writer.hashes = HashInterval::from_key(&self.random.random::<[u8; 8]>());
                writer.deadline_s = self.now_s + ROUND_S * f64::from(WAITING_ROUND_COUNT);
                (writer.round_index, writer.stored_at) = (0, Vec::new());
                self.wait_for_route(peer);
            }
            Step::Wait => self.wait_for_route(peer),
            Step::Send => self.send_write(peer),
            Step::Finish(sent)
                if sent == self.find_current(self.writers[peer].hashes, self.now_s) =>
            {
                self.acknowledged_count += 1;
                let holders = self.partitions[sent.0].versions[sent.1].holders;
                holders.iter().for_each(|holder| self.stored_counts[*holder] += 1);
                self.take_step(peer, Step::Start);
            }
            // A holder that the successor names knows it. The others have surveyed it some time ago.
            Step::Finish(sent) => {
                let holders = self.partitions[sent.0].versions[sent.1].holders;
                let hashes = self.writers[peer].hashes;
                let known = holders.map(|holder| self.find_known_to_holder(holder, hashes));
                known.into_iter().for_each(|id| self.learn_descriptor(peer, id));
                let is_redirected = self.find_known(peer, hashes).0 != sent;
                let delay_s = if is_redirected { 0.0 } else { RETRY_DELAY_S };
                self.schedule_step(peer, self.now_s + delay_s, Step::Send);
            }
        }
    }

    fn schedule_step(&mut self, peer: usize, time_s: f64, step: Step) {
        self.writers[peer].step_count += 1;
        self.schedule_event(time_s, Event::Step(peer, self.writers[peer].step_count, step));
    }

    fn get_epoch(&self, (partition, version): DescriptorId) -> usize {
        self.partitions[partition].first_epoch + version
    }

    /// Returns the descriptor of `hashes` at `time_s`.
    fn find_current(&self, hashes: HashInterval, time_s: f64) -> DescriptorId {
        let mut index = 0;
        while let Some(child) = self.partitions[index].find_child(hashes)
            && self.partitions[child].versions[0].start_s <= time_s
        {
            index = child;
        }
        (index, self.partitions[index].versions.partition_point(|v| v.start_s <= time_s).max(1) - 1)
    }

    fn find_known_to_holder(&self, holder: usize, hashes: HashInterval) -> DescriptorId {
        let mut id @ (partition, version) = self.find_current(hashes, self.now_s);
        let surveyed = self.find_current(hashes, self.now_s - SURVEY_DELAY_S);
        // A decision is announced to the holders before it too.
        let versions = &self.partitions[partition].versions;
        let last_held = versions.iter().rposition(|version| version.holders.contains(&holder));
        id.1 = last_held.map_or(0, |index| version.min(index + 1));
        if last_held.is_some() && self.get_epoch(id) > self.get_epoch(surveyed) {
            return id;
        }
        // A holder of an ancestor left before the last split, and has not heard of it.
        match self.partitions[surveyed.0].parent.filter(|_| last_held.is_none()) {
            Some(parent) if !self.has_held(holder, surveyed.0) => {
                (parent, self.partitions[parent].versions.len() - 1)
            }
            _ => surveyed,
        }
    }

    fn has_held(&self, holder: usize, partition: usize) -> bool {
        self.partitions[partition].versions.iter().any(|version| version.holders.contains(&holder))
    }

    /// Returns the latest descriptor of `hashes` that `peer` knows, and whether it knows of its split.
    fn find_known(&self, peer: usize, hashes: HashInterval) -> (DescriptorId, bool) {
        let get_count = |index: usize| self.writers[peer].known_counts.get(index).map_or(0, |c| *c);
        let mut index = 0;
        while let Some(child) = self.partitions[index].find_child(hashes)
            && get_count(child) > 0
        {
            index = child;
        }
        let count = usize::from(get_count(index)).min(self.partitions[index].versions.len());
        ((index, count - 1), get_count(index) == SPLIT)
    }

    fn learn_descriptor(&mut self, peer: usize, (mut partition, version): DescriptorId) {
        let counts = &mut self.writers[peer].known_counts;
        counts.resize(counts.len().max(partition + 1), 0);
        counts[partition] = counts[partition].max(version as u8 + 1);
        while let Some(parent) = self.partitions[partition].parent {
            (counts[parent], partition) = (SPLIT, parent);
        }
    }

    fn find_moving_range(&self, peer: usize) -> Option<(DescriptorId, MovingRange)> {
        let (id @ (index, version), is_split) = self.find_known(peer, self.writers[peer].hashes);
        let partition = &self.partitions[index];
        let is_spreading = partition.versions[version].is_spreading;
        (is_spreading || is_split)
            .then_some((id, MovingRange { hashes: partition.hashes, is_spreading }))
    }

    /// One round of `wait_for_hot_route`.
    fn wait_for_route(&mut self, peer: usize) {
        let Writer { deadline_s, round_index, hashes, .. } = self.writers[peer];
        let Some((id, range)) = self.find_moving_range(peer).filter(|_| self.now_s < deadline_s)
        else {
            return self.send_write(peer);
        };
        if range.asks_writers(self.writers.len(), round_index) {
            self.ask_writers(peer, id, range);
        }
        if self.random.random_bool(range.compute_holder_fraction(self.writers.len(), round_index)) {
            let version = &self.partitions[id.0].versions[id.1];
            let is_moved = range.is_spreading && id.1 > 0;
            let slot = if is_moved {
                version.newest_slot
            } else {
                self.random.random_range(0..SLOT_COUNT)
            };
            self.ask_peer(peer, version.holders[slot], true, id, range.get_holder_question(hashes));
        }
        (self.writers[peer].round_index, self.writers[peer].awaited) = (round_index + 1, Some(id));
        self.schedule_step(peer, deadline_s.min(self.now_s + ROUND_S), Step::Wait);
    }

    fn ask_writers(&mut self, peer: usize, known: DescriptorId, range: MovingRange) {
        for _ in 0..ASKED_WRITER_COUNT {
            let other = self.random.random_range(0..self.writers.len());
            self.ask_peer(peer, other, false, known, range.get_writer_question());
        }
    }

    /// Sends a lookup for `question` to `other`, whose answer waits for its uplink.
    fn ask_peer(
        &mut self,
        peer: usize,
        other: usize,
        is_holder: bool,
        known: DescriptorId,
        question: HashInterval,
    ) {
        let find_descriptor = |hashes| match is_holder {
            true => self.find_known_to_holder(other, hashes),
            false => self.find_known(other, hashes).0,
        };
        let mut answer = Vec::new();
        for part in list_answer_hashes(question, self.writers[peer].hashes) {
            let (mut start, mut free_count) =
                (Some(part.get_start()), MAX_ANSWER_COUNT - answer.len());
            while let Some(hash) = start.filter(|_| free_count > 0) {
                let hashes = HashInterval::from_start(hash, HashInterval::MAX_DEPTH);
                let id = find_descriptor(hashes);
                // A range that has split is known only in the gaps between its known children.
                let step = self.partitions[id.0].find_child(hashes).unwrap_or(id.0);
                start = self.partitions[step].hashes.get_end();
                start.take_if(|end| part.get_end().is_some_and(|last| *end >= last));
                let is_new = self.get_epoch(id) > self.get_epoch(known) && !answer.contains(&id);
                answer.extend(is_new.then_some(id));
                free_count -= 1;
            }
        }
        let byte_count = (answer.len() * DESCRIPTOR_BYTES) as f64 + REQUEST_BYTES as f64;
        let sent_s = self.use_uplink(other, byte_count + self.network.get_handshake_bytes());
        if !answer.is_empty() {
            self.schedule_event(sent_s + self.network.get_call_s(), Event::Answer(peer, answer));
        }
    }

    pub(super) fn handle_answer(&mut self, peer: usize, answer: Vec<DescriptorId>) {
        answer.into_iter().for_each(|id| self.learn_descriptor(peer, id));
        let Writer { awaited: Some(awaited), round_index, .. } = self.writers[peer] else { return };
        if self.find_moving_range(peer).is_none_or(|(id, _)| round_index == 1 && id != awaited) {
            self.wait_for_route(peer);
        }
    }

    /// Returns when `peer` has sent `byte_count` further bytes.
    fn use_uplink(&mut self, peer: usize, byte_count: f64) -> f64 {
        let idle_s = &mut self.uplink_idle_s[peer];
        *idle_s = idle_s.max(self.now_s) + byte_count / self.network.get_upload_rate();
        *idle_s
    }

    fn send_write(&mut self, peer: usize) {
        let hashes = self.writers[peer].hashes;
        let (id @ (partition, version), _) = self.find_known(peer, hashes);
        let mut holders = self.partitions[partition].versions[version].holders.to_vec();
        holders.retain(|holder| !self.writers[peer].stored_at.contains(holder));
        let byte_count = self.slot_bytes + self.network.get_handshake_bytes();
        let transfer_s = byte_count / self.network.get_download_rate();
        // A holder refuses connections beyond its limit, which bounds its queue.
        let has_new_holder = !holders.is_empty();
        holders.retain(|holder| {
            self.downlink_idle_s[*holder] < self.now_s + CONNECTION_COUNT * transfer_s
        });
        let mut stored_s = self.use_uplink(peer, holders.len() as f64 * byte_count);
        for &holder in &holders {
            let idle_s = &mut self.downlink_idle_s[holder];
            *idle_s = idle_s.max(self.now_s) + transfer_s;
            stored_s = stored_s.max(*idle_s);
        }
        let writer = &mut self.writers[peer];
        writer.awaited = None;
        if writer.stored_at.is_empty() && !holders.is_empty() {
            self.count_write(hashes);
        }
        let writer = &mut self.writers[peer];
        writer.stored_at.extend(holders);
        let all = self.partitions[partition].versions[version].holders;
        let answer_count = all.iter().filter(|holder| writer.stored_at.contains(holder)).count();
        let is_current = id == self.find_current(hashes, self.now_s);
        let round_trip_s = self.network.get_round_trip_s();
        let call_s = if has_new_holder { self.network.get_call_s() } else { round_trip_s };
        if answer_count < if is_current { STORE_QUORUM } else { 1 } {
            let range =
                MovingRange { hashes: self.partitions[partition].hashes, is_spreading: false };
            if range.compute_holder_fraction(self.writers.len(), 0) < 1.0 {
                self.ask_writers(peer, id, range);
            }
            let delay_s = RETRY_DELAY_S * self.random.random_range(0.75..1.25);
            return self.schedule_step(peer, self.now_s + delay_s, Step::Send);
        }
        // A partition splits by size between two of its writes from most writers.
        let written_bytes = self.writers.len() as f64 * self.value_bytes;
        let redirect_count = 1.0 - (-written_bytes / SPLIT_BYTES).exp();
        let further_s = if is_current { (1.0 + redirect_count) * round_trip_s } else { 0.0 };
        self.schedule_step(peer, stored_s + call_s + further_s, Step::Finish(id));
    }

    /// Counts a write for the leader of its partition.
    fn count_write(&mut self, hashes: HashInterval) {
        let (index, second) = (self.find_current(hashes, self.now_s).0, self.now_s as usize);
        let counts = &mut self.partitions[index].write_counts;
        counts.resize(second + 1, 0);
        counts[second] += 1;
    }
}
