//! Whom a writer asks for the descriptor of a partition that is new or moving.
//!
//! Every peer may be writing at one append point, and the holders cannot answer them all. So writers
//! pull the descriptors of a whole split from each other, which triples the informed ones in each
//! round, and only a bounded number asks a holder.

use crate::{HashInterval, hotspot::MAX_SPLIT_DEPTH, quorum::SLOT_COUNT};

/// The rounds of questions in a failure timeout.
pub const ROUNDS_PER_TIMEOUT: u32 = 8;
/// The rounds for which a write waits.
pub const WAITING_ROUND_COUNT: u32 = ROUNDS_PER_TIMEOUT / 2;
/// The random peers that a writer asks in one round.
pub const ASKED_WRITER_COUNT: usize = 2;
/// The descriptors in one answer.
pub const MAX_ANSWER_COUNT: usize = 1 << MAX_SPLIT_DEPTH;

/// The questions that a holder gets in one round, if every peer is waiting.
const HOLDER_QUESTION_COUNT: f64 = 64.0;
/// A holder is asked for the partitions that share this many hash bits with the key beyond its own.
const HOLDER_QUESTION_DEPTH: u32 = 3;

/// What a writer knows about the range of its key.
#[derive(Clone, Copy, Debug)]
pub struct MovingRange {
    /// The hashes of its latest known descriptor.
    pub hashes: HashInterval,
    /// True if that is spreading, and false if it has been replaced by unknown partitions.
    pub is_spreading: bool,
}

impl MovingRange {
    /// Returns the fraction of the waiting writers that ask a holder in the round with `round_index`.
    /// It is 1 in a small network.
    pub fn compute_holder_fraction(&self, peer_count: usize, round_index: u32) -> f64 {
        let writer_count = peer_count as f64 * self.hashes.get_fraction();
        // A spreading partition's newcomer gets every question. Where random peers have not known
        // the partitions of a parent, few are writing, and its holders can answer more of them.
        let factor = if self.is_spreading { 1 } else { SLOT_COUNT << (2 * round_index.min(8)) };
        (HOLDER_QUESTION_COUNT * factor as f64 / writer_count).min(1.0)
    }

    /// Returns true if random peers are asked in the round with `round_index`.
    pub fn asks_writers(&self, peer_count: usize, round_index: u32) -> bool {
        round_index == 0 && !self.is_spreading || self.compute_holder_fraction(peer_count, 0) < 1.0
    }

    /// Returns the hashes whose descriptors a random peer is asked for.
    pub fn get_writer_question(&self) -> HashInterval {
        let depth = self.hashes.get_depth();
        self.hashes
            .with_depth(depth - if self.is_spreading { MAX_SPLIT_DEPTH.min(depth) } else { 0 })
    }

    /// Returns the hashes whose descriptors a holder is asked for, given those of the key.
    pub fn get_holder_question(&self, key_hashes: HashInterval) -> HashInterval {
        let depth = self.hashes.get_depth() + HOLDER_QUESTION_DEPTH;
        key_hashes.with_depth(depth.min(HashInterval::MAX_DEPTH))
    }
}

/// Returns disjoint intervals that cover `question`, from the one with `key_hashes` outward. An answer
/// lists descriptors in this order, so that the most useful ones are within its limit.
pub fn list_answer_hashes(question: HashInterval, key_hashes: HashInterval) -> Vec<HashInterval> {
    if !question.contains_interval(key_hashes) {
        return vec![question];
    }
    let depths = (question.get_depth() + 1..=key_hashes.get_depth()).rev();
    let siblings = depths.filter_map(|depth| key_hashes.with_depth(depth).get_sibling());
    [key_hashes].into_iter().chain(siblings).collect()
}
