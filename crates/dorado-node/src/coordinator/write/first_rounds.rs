//! The rounds for which writes ask in their store rounds.
//!
//! Holders that have evicted their promises start an epoch's unwritten keys at different rounds, so none
//! would have a quorum. Only the number of prepares depends on what a coordinator remembers of that.

use dorado_core::{Epoch, register::KeyPromise};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

const MAX_EPOCH_COUNT: usize = 1024;

#[derive(Default)]
pub struct FirstRounds(Mutex<FxHashMap<Epoch, u32>>);

impl FirstRounds {
    pub(super) fn get_round(&self, epoch: Epoch) -> u32 {
        self.0.lock().get(&epoch).copied().unwrap_or(0)
    }

    /// Records the `promises` of a store round that has no ballot, unless the key's entry or a
    /// competing write explains them.
    pub(super) fn record_unequal_promises(&self, epoch: Epoch, promises: &[KeyPromise]) {
        let mut entries = promises.iter().flat_map(|promise| promise.entry);
        if entries.any(|entry| entry.ballot.epoch == epoch)
            || promises.iter().any(|promise| promise.round == 0)
        {
            return;
        }
        let mut rounds = self.0.lock();
        if rounds.len() >= MAX_EPOCH_COUNT {
            rounds.clear();
        }
        rounds
            .extend(promises.iter().map(|promise| promise.round).max().map(|round| (epoch, round)));
    }
}
