//! A holder's side of the registers.

use std::{collections::BTreeMap, time::Duration};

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

/// The promise of one key, and the writers that compete for it.
#[derive(Clone, Copy, Default)]
struct KeyState {
    ballot: Ballot,
    /// The last round whose accept found competing writers, or else 0.
    contended_round: u32,
    /// The first prepares since that accept.
    writer_count: u8,
    /// Until when a first prepare is declined.
    reservation_end: Duration,
}

/// The promises of one process, for all of its ranges.
pub struct PromiseTable {
    states_by_key_hash: FxHashMap<u128, KeyState>,
    /// The highest evicted round of each epoch, which counts as promised for every key.
    evicted_rounds: BTreeMap<Epoch, u32>,
    reservation_timeout: Duration,
}

impl PromiseTable {
    /// Returns an empty table, in which a key stays reserved for `reservation_timeout` after each prepare.
    pub fn new(reservation_timeout: Duration) -> PromiseTable {
        let (states_by_key_hash, evicted_rounds) = Default::default();
        PromiseTable { states_by_key_hash, evicted_rounds, reservation_timeout }
    }

    /// Returns the highest ballot of `epoch` that may have been promised for `key`.
    pub fn get_promise(&self, key: &[u8], epoch: Epoch) -> Ballot {
        self.get_state(xxh3_128(key), epoch).ballot
    }

    fn get_state(&self, key_hash: u128, epoch: Epoch) -> KeyState {
        let evicted = Ballot { epoch, round: *self.evicted_rounds.get(&epoch).unwrap_or(&0) };
        let state = self.states_by_key_hash.get(&key_hash);
        let state = state.filter(|state| state.ballot.epoch == epoch).copied().unwrap_or_default();
        KeyState { ballot: state.ballot.max(evicted), ..state }
    }

    fn reserve_key(&mut self, key_hash: u128, state: KeyState, now: Duration) {
        if self.states_by_key_hash.len() >= MAX_PROMISE_COUNT {
            for (_, KeyState { ballot, .. }) in std::mem::take(&mut self.states_by_key_hash) {
                let evicted_round = self.evicted_rounds.entry(ballot.epoch).or_default();
                *evicted_round = ballot.round.max(*evicted_round);
            }
        }
        let reservation_end = now + self.reservation_timeout;
        self.states_by_key_hash.insert(key_hash, KeyState { reservation_end, ..state });
    }

    /// Handles a writer's first prepare of `key`, whose row has `entry`. It promises the next round, and at
    /// least `minimum`. With `may_decline`, it promises none while the key is reserved, because that would
    /// preempt another writer. This one then [draws a round](super::WriterRound).
    pub fn handle_prepare(
        &mut self,
        key: &[u8],
        entry: Option<Entry>,
        minimum: Ballot,
        may_decline: bool,
        now: Duration,
    ) -> KeyPromise {
        let key_hash = xxh3_128(key);
        let mut state = self.get_state(key_hash, minimum.epoch);
        let is_reserved = now < state.reservation_end;
        if !is_reserved {
            state = KeyState { ballot: state.ballot, ..KeyState::default() };
        }
        let round = choose_round(state.ballot, entry.as_ref(), minimum.round)
            .filter(|_| !(is_reserved && may_decline));
        state.ballot.round = round.unwrap_or(state.ballot.round);
        state.writer_count = state.writer_count.saturating_add(1);
        self.reserve_key(key_hash, state, now);
        KeyPromise { round: round.unwrap_or(0), entry }
    }

    /// Promises exactly `ballot`, if that is above every earlier promise of `key` and above its `entry`.
    /// Otherwise the answer has the round that prevents it, or 0 if that is the requested one.
    pub fn handle_exact_prepare(
        &mut self,
        key: &[u8],
        entry: Option<Entry>,
        ballot: Ballot,
        now: Duration,
    ) -> KeyPromise {
        let key_hash = xxh3_128(key);
        let state = self.get_state(key_hash, ballot.epoch);
        match entry.map_or(state.ballot, |entry| entry.ballot.max(state.ballot)) {
            highest if highest < ballot => {
                self.reserve_key(key_hash, KeyState { ballot, ..state }, now);
                KeyPromise { round: ballot.round, entry }
            }
            Ballot { round, .. } if round == ballot.round => KeyPromise { round: 0, entry },
            Ballot { round, .. } => KeyPromise { round, entry },
        }
    }

    /// Forgets the promise of `key` unless it is above `accepted`, which the key's row has. If several writers
    /// have competed for it, the key stays reserved, so that the next one does not overtake those that wait.
    pub fn release_promise(&mut self, key: &[u8], accepted: Ballot) {
        let key_hash = xxh3_128(key);
        let Some(state) = self.states_by_key_hash.get_mut(&key_hash) else { return };
        // Readers repeat an accept.
        let is_repeated = accepted == Ballot { round: state.contended_round, ..state.ballot };
        if state.ballot > accepted || is_repeated {
            return;
        }
        if state.writer_count > 1 {
            *state = KeyState {
                ballot: accepted,
                contended_round: accepted.round,
                writer_count: 0,
                ..*state
            };
        } else {
            self.states_by_key_hash.remove(&key_hash);
        }
    }

    /// Ends the reservation of `key` if it is that of a lone writer, which has ended without an accept.
    pub fn end_reservation(&mut self, key: &[u8]) {
        let state = self.states_by_key_hash.get_mut(&xxh3_128(key));
        if let Some(state) =
            state.filter(|state| (state.writer_count, state.contended_round) == (1, 0))
        {
            state.reservation_end = Duration::ZERO;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(3);
    const FIRST_BALLOT: Ballot = Ballot { epoch: 3, round: 7 };

    fn prepare_key(table: &mut PromiseTable, minimum: Ballot, now: Duration) -> u32 {
        table.handle_prepare(b"key", None, minimum, true, now).round
    }

    #[test]
    fn evicted_promise_is_kept_and_not_repeated() {
        let (mut table, now) = (PromiseTable::new(TIMEOUT), Duration::ZERO);
        assert_eq!(prepare_key(&mut table, FIRST_BALLOT, now), 7);
        for index in 0..MAX_PROMISE_COUNT {
            table.handle_prepare(
                &index.to_le_bytes(),
                None,
                Ballot { epoch: 4, round: 0 },
                true,
                now,
            );
        }
        assert_eq!(table.states_by_key_hash.len(), 1);
        assert_eq!(table.get_promise(b"key", 3), FIRST_BALLOT);
        assert_eq!(prepare_key(&mut table, FIRST_BALLOT, now), 8);
    }

    #[test]
    fn exact_round_is_promised_once_and_a_lower_one_preempts_nothing() {
        let mut table = PromiseTable::new(TIMEOUT);
        let answers = [7, 7, 5, 9].map(|round| {
            let answer = table.handle_exact_prepare(
                b"key",
                None,
                Ballot { epoch: 3, round },
                Duration::ZERO,
            );
            (answer.round, table.get_promise(b"key", 3).round)
        });
        assert_eq!(answers, [(7, 7), (0, 7), (7, 7), (9, 9)]);
    }

    #[test]
    fn last_round_of_an_epoch_is_promised_once() {
        let mut table = PromiseTable::new(TIMEOUT);
        let last = Ballot { epoch: 3, round: u32::MAX };
        assert_eq!(prepare_key(&mut table, last, Duration::ZERO), u32::MAX);
        assert_eq!(prepare_key(&mut table, last, TIMEOUT), 0);
        assert_eq!(table.get_promise(b"key", 3), last);
    }

    #[test]
    fn first_prepare_preempts_no_recent_promise() {
        let mut table = PromiseTable::new(TIMEOUT);
        let rounds = [0, 2, 4, 7]
            .map(|time_s| prepare_key(&mut table, FIRST_BALLOT, Duration::from_secs(time_s)));
        assert_eq!(rounds, [7, 0, 0, 8]);
        table.end_reservation(b"key");
        assert_eq!(prepare_key(&mut table, FIRST_BALLOT, Duration::from_secs(7)), 9);
    }

    #[test]
    fn key_stays_reserved_until_a_write_has_had_no_competitor() {
        let (mut table, now) = (PromiseTable::new(TIMEOUT), Duration::ZERO);
        assert_eq!([(); 2].map(|()| prepare_key(&mut table, FIRST_BALLOT, now)), [7, 0]);
        for _ in 0..2 {
            table.release_promise(b"key", FIRST_BALLOT);
        }
        assert_eq!(prepare_key(&mut table, FIRST_BALLOT, now), 0);
        table.release_promise(b"key", Ballot { round: 300, ..FIRST_BALLOT });
        assert!(table.states_by_key_hash.is_empty());
    }
}
