//! The rounds for which a writer asks after its first prepare has lost to another writer of its key.
//!
//! Each block of [rounds](super::ReaderRound) chooses one entry. Every waiting writer draws a round in the block after
//! that of the chosen entry, and a holder promises exactly that round or none. So the highest draw wins, however
//! many writers arrive. A writer delays its prepare the longer the lower its draw is, and meanwhile polls the key.

use std::time::Duration;

use super::{
    KeyPromise, find_chosen_entry,
    reader_rounds::{BLOCK_MASK, BLOCK_ROUND_TRIP_COUNT},
};
use crate::{Entry, Epoch};

/// The round trips for which the lowest draw of an unconditional write waits.
const UNCONDITIONAL_DELAY_COUNT: u32 = 2;
/// The same for a conditional write. It exceeds the time by which the last winner's client learns of its
/// version before the others, who would otherwise never win.
const CONDITIONAL_DELAY_COUNT: u32 = 6;
/// The losses after which the draws of an unconditional write stop rising.
const MAX_UNCONDITIONAL_LOSS_COUNT: u32 = 3;
/// The levels of the draws of conditional writes. So many clients take about equal turns.
const LEVEL_COUNT: u32 = 12;
/// The levels that a conditional write gains with each lost block that leaves its condition true.
const LEVELS_PER_BLOCK: u32 = 4;
/// The rounds of the best level.
const MIN_RANK_COUNT: u32 = 4;
/// The timeouts after which the time in a block stops doubling.
const MAX_DOUBLING_COUNT: u32 = 6;

/// Returns the first round of the block in which the writers of a key compete, given the `promises` of `epoch`.
pub fn find_open_block(promises: &[KeyPromise], epoch: Epoch, quorum_size: usize) -> u32 {
    let get_round = |entry: Option<Entry>| {
        entry.filter(|entry| entry.ballot.epoch == epoch).map_or(0, |entry| entry.ballot.round)
    };
    let chosen = find_chosen_entry(promises.iter().map(|promise| promise.entry), quorum_size);
    let rounds = promises.iter().map(|promise| promise.round.max(get_round(promise.entry)));
    rounds.fold(chosen.map_or(0, |entry| find_next_block(get_round(entry))), u32::max) & !BLOCK_MASK
}

fn find_next_block(round: u32) -> u32 {
    (round | BLOCK_MASK).saturating_add(1) & !BLOCK_MASK
}

/// The next request of a writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriterStep {
    /// When to send it.
    pub time: Duration,
    /// The round to ask for, or `None` to poll the key.
    pub round: Option<u32>,
}

#[derive(Clone, Copy)]
enum Phase {
    /// The prepare is due at this time.
    Delayed(Duration),
    /// The prepare has been sent.
    Prepared,
    /// A higher draw has until this time to choose its entry.
    Preempted(Duration),
}

/// The state of one writer at one epoch.
pub struct WriterRound {
    is_conditional: bool,
    /// The drawn round.
    draw: Option<(u32, Phase)>,
    loss_count: u32,
    timeout_count: u32,
}

impl WriterRound {
    /// Starts a write that has lost `loss_count` times.
    pub fn for_unconditional_write(loss_count: u32) -> WriterRound {
        WriterRound { is_conditional: false, draw: None, loss_count, timeout_count: 0 }
    }

    /// Starts a write that has lost `loss_count` times, together with the earlier requests of its client.
    pub fn for_conditional_write(loss_count: u32) -> WriterRound {
        let loss_count = loss_count.min(LEVEL_COUNT - 1);
        WriterRound { is_conditional: true, ..WriterRound::for_unconditional_write(loss_count) }
    }

    /// Returns the step after one that found `open_block` and did not decide the write. If that one
    /// included an accept, it took `accept_time`, which the competitor may need too.
    pub fn choose_step(
        &mut self,
        open_block: u32,
        round_trip: Duration,
        accept_time: Duration,
        now: Duration,
        random: u64,
    ) -> WriterStep {
        let competitor_end = now + accept_time;
        let (round, phase) = match self.draw.filter(|(round, _)| *round >= open_block) {
            None => self.draw_round(open_block, round_trip, competitor_end, random),
            Some((round, Phase::Prepared)) => {
                let timeout = round_trip * (BLOCK_ROUND_TRIP_COUNT << self.timeout_count);
                (round, Phase::Preempted(competitor_end + timeout))
            }
            Some((round, Phase::Preempted(deadline))) if now >= deadline => {
                self.timeout_count = MAX_DOUBLING_COUNT.min(self.timeout_count + 1);
                self.draw_round(find_next_block(round), round_trip, now, random)
            }
            Some(draw) => draw,
        };
        let poll_time = now + round_trip;
        match phase {
            // The answer of a poll would arrive too late.
            Phase::Delayed(time) if time <= poll_time + round_trip => {
                self.draw = Some((round, Phase::Prepared));
                WriterStep { time, round: Some(round) }
            }
            _ => {
                self.draw = Some((round, phase));
                WriterStep { time: poll_time, round: None }
            }
        }
    }

    /// Each loss raises the draws, so that a writer overtakes those that arrive later. A conditional write starts
    /// low, so that it leaves time for those that have lost more often.
    fn draw_round(
        &mut self,
        block: u32,
        round_trip: Duration,
        start_time: Duration,
        random: u64,
    ) -> (u32, Phase) {
        // The distance from the last round of the block.
        let (rank, delay_count) = if self.is_conditional {
            let min_rank =
                BLOCK_MASK / 2 * LEVEL_COUNT.saturating_sub(self.loss_count) / LEVEL_COUNT;
            (min_rank + random as u32 % min_rank.max(MIN_RANK_COUNT), CONDITIONAL_DELAY_COUNT)
        } else {
            let rank_count = BLOCK_MASK >> self.loss_count.min(MAX_UNCONDITIONAL_LOSS_COUNT);
            (random as u32 % rank_count, UNCONDITIONAL_DELAY_COUNT)
        };
        self.loss_count += if self.is_conditional { LEVELS_PER_BLOCK } else { 1 };
        let delay = round_trip * delay_count * rank / BLOCK_MASK;
        ((block | BLOCK_MASK) - rank, Phase::Delayed(start_time + delay))
    }
}
