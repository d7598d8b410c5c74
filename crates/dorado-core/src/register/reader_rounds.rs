//! The rounds for which readers and maintenance ask, so that any number of them can decide one key.
//!
//! If each asked for a round above the last promise, they would preempt each other for as long as new ones
//! arrive. So the rounds form blocks, and a reader draws one round in each block. A holder promises
//! exactly that round or none, so the highest draw wins, and a further reader rarely exceeds it. A reader enters
//! the next block only after the winner has had time for its accept.

use std::time::Duration;

/// The last round of a block has these bits.
pub(super) const BLOCK_MASK: u32 = 255;
/// The round trips for which a proposer stays in its first block.
pub(super) const BLOCK_ROUND_TRIP_COUNT: u32 = 4;
/// The blocks after which that time stops doubling.
const MAX_DOUBLING_COUNT: u32 = 3;

/// The state of one reader.
pub struct ReaderRound {
    round: u32,
    /// When the reader entered the block of `round`.
    entry_time: Duration,
    timeout_count: u32,
}

/// Returns a round above `lower_round` in its block, or `lower_round` if that is the last.
fn draw_round(lower_round: u32, random: u64) -> u32 {
    let last_round = lower_round | BLOCK_MASK;
    last_round - (random as u32).checked_rem(last_round - lower_round).unwrap_or(0)
}

impl ReaderRound {
    /// Starts above `accepted_round`, which is the highest that the reader has seen in an entry of this epoch.
    pub fn new(accepted_round: u32, now: Duration, random: u64) -> ReaderRound {
        ReaderRound { round: draw_round(accepted_round, random), entry_time: now, timeout_count: 0 }
    }

    /// Returns the round to ask for.
    pub fn get_round(&self) -> u32 {
        self.round
    }

    /// Handles a prepare that took `round_trip`, found `highest_round`, and has not led to a chosen entry.
    /// Returns true if the reader has a new round. Otherwise a further prepare only polls the entries.
    pub fn handle_failure(
        &mut self,
        highest_round: u32,
        round_trip: Duration,
        now: Duration,
        random: u64,
    ) -> bool {
        let timeout = round_trip * (BLOCK_ROUND_TRIP_COUNT << self.timeout_count);
        let block_start = if highest_round > self.round | BLOCK_MASK {
            highest_round & !BLOCK_MASK
        } else if now >= self.entry_time + timeout {
            self.timeout_count = MAX_DOUBLING_COUNT.min(self.timeout_count + 1);
            (self.round | BLOCK_MASK).saturating_add(1)
        } else {
            return false;
        };
        (self.round, self.entry_time) = (draw_round(block_start, random), now);
        true
    }
}
