//! One CASPaxos register for each key, through which every write goes.
//!
//! A proposer collects promises of one [`Ballot`] from a commit quorum, derives an entry from the highest
//! one among their answers, and asks the holders to accept it. An entry that a commit quorum has accepted
//! is *chosen*. Every entry of a higher ballot then equals it or is derived from it, and a derived entry
//! has a higher version. So the chosen entries and their ancestors are one sequence in version order.
//!
//! A holder promises each round once, so at most one proposer gets a quorum for a ballot. Promises are
//! only in memory: a ballot is accepted only at its own epoch, and a restarted holder serves only later ones.

mod acceptor;
mod condition;
mod proposer;
mod reader_rounds;
mod tally;
mod writer_rounds;

use serde::{Deserialize, Serialize};

pub use self::{
    acceptor::{KeyPromise, MAX_PROMISE_COUNT, PromiseTable, choose_round, may_accept},
    condition::{Condition, get_base},
    proposer::{Decision, Proposer, Release},
    reader_rounds::ReaderRound,
    tally::{
        confirms_read, find_chosen_entry, find_highest_entry, find_promised_ballot, is_never_chosen,
    },
    writer_rounds::{WriterRound, WriterStep, find_open_block},
};
use crate::Epoch;

/// Orders the proposals for one key. An entry of a release without registers has the default.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    /// The epoch of the key's range at which the holders promised it.
    pub epoch: Epoch,
    /// Counts from 1 in each epoch.
    pub round: u32,
}
