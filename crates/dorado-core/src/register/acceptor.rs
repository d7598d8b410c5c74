//! A holder's side of the registers.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::Ballot;
use crate::{Entry, Epoch};

/// The promises that a holder remembers one by one. An accepted entry replaces its promise.
pub const MAX_PROMISE_COUNT: usize = 100_000;

/// A holder's answer to the prepare of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyPromise {
    /// The round that it has promised at the epoch of the request, or 0 if it has promised none.
    pub round: u32,
    /// Its entry, unless that is a purged tombstone.
    pub entry: Option<Entry>,
}

/// Returns the round that a holder with `entry` promises after `promised`, which has its epoch.
/// Returns `None` if that epoch has no further round.
pub fn choose_round(promised: Ballot, entry: Option<&Entry>, minimum_round: u32) -> Option<u32> {
    let highest = entry.map_or(promised, |entry| entry.ballot.max(promised));
    Some(highest.round.checked_add(1)?.max(minimum_round))
}

/// Returns true if a holder with `entry` accepts `proposal`, or has done so. `promised` has its epoch.
pub fn may_accept(promised: Ballot, entry: Option<&Entry>, proposal: &Entry) -> bool {
    entry == Some(proposal)
        || proposal.ballot.epoch == promised.epoch
            && proposal.ballot >= promised
            && entry.is_none_or(|entry| entry.ballot <= proposal.ballot)
}

/// The promises of one process, for all of its ranges.
#[derive(Default)]
pub struct PromiseTable {
    ballots_by_key_hash: FxHashMap<u128, Ballot>,
    /// The highest evicted round of each epoch, which counts as promised for every key.
    evicted_rounds: BTreeMap<Epoch, u32>,
}

impl PromiseTable {
    /// Returns the highest ballot of `epoch` that may have been promised for `key`.
    pub fn get_promise(&self, key: &[u8], epoch: Epoch) -> Ballot {
        let evicted = Ballot { epoch, round: *self.evicted_rounds.get(&epoch).unwrap_or(&0) };
        let promised = self.ballots_by_key_hash.get(&xxh3_128(key));
        promised
            .filter(|ballot| ballot.epoch == epoch)
            .map_or(evicted, |ballot| evicted.max(*ballot))
    }

    /// Promises the next round of `key`, whose row has `entry`, and at least `minimum`.
    pub fn handle_prepare(
        &mut self,
        key: &[u8],
        entry: Option<Entry>,
        minimum: Ballot,
    ) -> KeyPromise {
        if self.ballots_by_key_hash.len() >= MAX_PROMISE_COUNT {
            for (_, Ballot { epoch, round }) in std::mem::take(&mut self.ballots_by_key_hash) {
                let evicted_round = self.evicted_rounds.entry(epoch).or_default();
                *evicted_round = round.max(*evicted_round);
            }
        }
        let round =
            choose_round(self.get_promise(key, minimum.epoch), entry.as_ref(), minimum.round);
        self.ballots_by_key_hash
            .extend(round.map(|round| (xxh3_128(key), Ballot { round, ..minimum })));
        KeyPromise { round: round.unwrap_or(0), entry }
    }

    /// Promises exactly `ballot`, if that is above every earlier promise of `key` and above its `entry`.
    /// Otherwise the answer has the round that prevents it, or 0 if that is the requested one.
    pub fn handle_exact_prepare(
        &mut self,
        key: &[u8],
        entry: Option<Entry>,
        ballot: Ballot,
    ) -> KeyPromise {
        let promised = self.get_promise(key, ballot.epoch);
        match entry.map_or(promised, |entry| entry.ballot.max(promised)) {
            highest if highest < ballot => self.handle_prepare(key, entry, ballot),
            Ballot { round, .. } if round == ballot.round => KeyPromise { round: 0, entry },
            Ballot { round, .. } => KeyPromise { round, entry },
        }
    }

    /// Forgets the promise of `key` unless it is above `accepted`, which the key's row has.
    pub fn release_promise(&mut self, key: &[u8], accepted: Ballot) {
        let key_hash = xxh3_128(key);
        if self.ballots_by_key_hash.get(&key_hash).is_some_and(|promised| *promised <= accepted) {
            self.ballots_by_key_hash.remove(&key_hash);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicted_promise_is_kept_and_not_repeated() {
        let mut table = PromiseTable::default();
        let first = Ballot { epoch: 3, round: 7 };
        assert_eq!(table.handle_prepare(b"key", None, first).round, 7);
        for index in 0..MAX_PROMISE_COUNT {
            table.handle_prepare(&index.to_le_bytes(), None, Ballot { epoch: 4, round: 0 });
        }
        assert_eq!(table.ballots_by_key_hash.len(), 1);
        assert_eq!(table.get_promise(b"key", 3), first);
        assert_eq!(table.handle_prepare(b"key", None, first).round, 8);
    }

    #[test]
    fn exact_round_is_promised_once_and_a_lower_one_preempts_nothing() {
        let mut table = PromiseTable::default();
        let answers = [7, 7, 5, 9].map(|round| {
            let answer = table.handle_exact_prepare(b"key", None, Ballot { epoch: 3, round });
            (answer.round, table.get_promise(b"key", 3).round)
        });
        assert_eq!(answers, [(7, 7), (0, 7), (7, 7), (9, 9)]);
    }

    #[test]
    fn last_round_of_an_epoch_is_promised_once() {
        let mut table = PromiseTable::default();
        let last = Ballot { epoch: 3, round: u32::MAX };
        assert_eq!(table.handle_prepare(b"key", None, last).round, u32::MAX);
        assert_eq!(table.handle_prepare(b"key", None, last).round, 0);
        assert_eq!(table.get_promise(b"key", 3), last);
    }
}
