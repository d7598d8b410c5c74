//! The rounds of the [registers](dorado_core::register) of one range, for writers, readers and maintenance.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Entry, Key, SlotSet,
    packing::{MAX_ROW_COUNT, Rows},
    quorum::{COMMIT_QUORUM, READ_QUORUM, SLOT_COUNT, STORE_QUORUM},
    register::{
        KeyPromise, ReaderRound, find_chosen_entry, find_highest_entry, find_promised_ballot,
    },
};

use super::{Responders, Round, RoundEvent, Superseded};
use crate::{
    ring::{Ring, Route},
    rpc::{
        BlockingReason, Operation,
        messages::{CommitEntries, EntryStatus, InspectEntries, PrepareKeys},
    },
};

/// Entries in one message of a write-back.
const MAX_COMMIT_ENTRIES: usize = MAX_ROW_COUNT / 4;
/// The lowest round trip from which a proposer derives its delays.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(1);

/// The registers of the keys of `route`, at its epoch. Each method takes its keys in ascending order.
#[derive(Clone, Copy)]
pub struct Registers<'a> {
    pub ring: &'a Arc<Ring>,
    pub route: &'a Route,
    pub operation: &'a Operation,
}

/// The result of an accept round.
pub struct AcceptOutcome {
    /// For each entry, whether the required holders have accepted it.
    pub is_chosen: Vec<bool>,
    pub responders: Responders,
}

/// The result of a prepare round.
pub struct PrepareOutcome {
    /// For each key, the answers of the holders.
    pub promises: Vec<Vec<KeyPromise>>,
    pub round_trip: Duration,
    pub responders: Responders,
}

impl Registers<'_> {
    /// Asks the holders to accept `entries`. Returns once `quorum_size` have accepted each, or else once
    /// `answer_count` have answered or no further holder does. The answers of a store quorum are recent.
    pub async fn accept_entries(
        self,
        entries: &[(Key, Entry)],
        quorum_size: usize,
        answer_count: usize,
        is_transfer: bool,
    ) -> Result<AcceptOutcome, Superseded> {
        let create_request =
            |entries: &[_]| CommitEntries(Rows(entries.to_vec()), EntryStatus::Proposed);
        let mut round =
            Round::new(self.ring, self.operation, self.route, "committed the entry", quorum_size);
        if is_transfer {
            round.count_answers_as_progress();
        }
        round.broadcast(create_request(entries));
        let mut answered = SlotSet::EMPTY;
        let mut refusals = vec![SlotSet::EMPTY; entries.len()];
        let is_chosen = loop {
            if let RoundEvent::Answer(slot_index, refused_indexes) = round.next_event().await? {
                answered.insert(slot_index);
                for index in refused_indexes {
                    if let Some(slots) = refusals.get_mut(index as usize) {
                        slots.insert(slot_index);
                    }
                }
            }
            let is_chosen = |refused: &SlotSet| (answered - *refused).len() >= quorum_size;
            let is_decided =
                |refused: &SlotSet| is_chosen(refused) || refused.len() > SLOT_COUNT - quorum_size;
            if round.has_quorum()
                && (answered.len() >= answer_count
                    || round.is_settled()
                    || refusals.iter().all(is_decided))
            {
                break Vec::from_iter(refusals.iter().map(is_chosen));
            }
        };
        if quorum_size == STORE_QUORUM {
            round.await_recent_quorum(|| create_request(&[])).await?;
        }
        Ok(AcceptOutcome { is_chosen, responders: round.get_responders() })
    }

    /// Returns, for each of `keys`, the entries of `answer_count` synced holders.
    pub async fn inspect_entries(
        self,
        keys: &[Key],
        answer_count: usize,
    ) -> Result<Vec<Vec<Option<Entry>>>, Superseded> {
        let mut round = Round::new(self.ring, self.operation, self.route, "answered", answer_count);
        round.broadcast(InspectEntries(keys.iter().map(|key| (key.clone(), ())).collect()));
        let answers = round.collect_quorum().await?;
        Ok((0..keys.len()).map(|index| select_column(&answers, index)).collect())
    }

    /// Returns the chosen entry of each of `keys`.
    pub async fn read_entries(self, keys: &[Key]) -> Result<Vec<Option<Entry>>, Superseded> {
        let mut entries = vec![None; keys.len()];
        let (mut undecided, mut undecided_indexes) = (Vec::new(), Vec::new());
        for (index, answers) in
            self.inspect_entries(keys, READ_QUORUM).await?.into_iter().enumerate()
        {
            if let Some(chosen) = find_chosen_entry(answers.iter().copied(), COMMIT_QUORUM) {
                entries[index] = chosen;
            } else if let Some(highest) = find_highest_entry(answers) {
                undecided.push((keys[index].clone(), highest));
                undecided_indexes.push(index);
            }
        }
        let decided = self.decide_entries(&undecided, READ_QUORUM).await?;
        undecided_indexes
            .into_iter()
            .zip(decided)
            .for_each(|(index, entry)| entries[index] = Some(entry));
        Ok(entries)
    }

    /// Returns, for each of `entries`, a chosen entry whose ballot is not lower. It first repeats their
    /// accept, which preempts no writer. `answer_count` holders are known to be reachable.
    pub async fn decide_entries(
        self,
        entries: &[(Key, Entry)],
        answer_count: usize,
    ) -> Result<Vec<Entry>, Superseded> {
        let mut chosen = Vec::with_capacity(entries.len());
        for entries in entries.chunks(MAX_COMMIT_ENTRIES) {
            let proposals = Vec::from_iter(
                entries.iter().map(|(key, entry)| (key.clone(), entry.with_ballot(entry.ballot))),
            );
            let outcome =
                self.accept_entries(&proposals, COMMIT_QUORUM, answer_count, false).await?;
            let mut rows =
                Vec::from_iter(proposals.into_iter().map(|(key, entry)| (key, Some(entry))));
            let refused =
                rows.iter_mut().zip(outcome.is_chosen).filter(|(_, is_chosen)| !is_chosen);
            self.run_ballots(refused.map(|(row, _)| row).collect(), false).await?;
            chosen.extend(
                rows.into_iter().map(|(_, entry)| entry.expect("a ballot lowers no entry")),
            );
        }
        Ok(chosen)
    }

    /// Accepts the entry of each of `keys` again, so that no earlier proposal that a commit quorum lacks can
    /// be chosen. It does nothing for a key without an entry.
    pub async fn preempt_proposals(self, keys: Vec<Key>) -> Result<(), Superseded> {
        let mut rows = Vec::from_iter(keys.into_iter().map(|key| (key, None)));
        self.run_ballots(rows.iter_mut().collect(), true).await
    }

    /// Replaces the highest known entry of each of `rows` with a chosen one that is not lower.
    async fn run_ballots(
        self,
        mut rows: Vec<&mut (Key, Option<Entry>)>,
        needs_new_ballot: bool,
    ) -> Result<(), Superseded> {
        let Registers { ring, route, operation } = self;
        let epoch = route.descriptor.epoch;
        let ballots = rows.iter().flat_map(|(_, entry)| entry).map(|entry| entry.ballot);
        let accepted_round =
            ballots.max().filter(|ballot| ballot.epoch == epoch).unwrap_or_default().round;
        let mut own_round =
            ReaderRound::new(accepted_round, ring.runtime.now(), ring.runtime.generate_u64());
        while !rows.is_empty() {
            let keys = Vec::from_iter(rows.iter().map(|(key, _)| key.clone()));
            let PrepareOutcome { promises, round_trip: round_time, .. } =
                self.prepare_keys(keys, own_round.get_round(), COMMIT_QUORUM).await?;

            let mut highest_round = 0;
            let (mut proposals, mut proposed_rows) = (Vec::new(), Vec::new());
            for (row, promises) in std::mem::take(&mut rows).into_iter().zip(promises) {
                let entries = promises.iter().map(|promise| promise.entry);
                row.1 = find_highest_entry(entries.clone().chain([row.1]));
                let is_chosen =
                    !needs_new_ballot && find_chosen_entry(entries, COMMIT_QUORUM) == Some(row.1);
                let Some(highest) = row.1.filter(|_| !is_chosen) else { continue };
                highest_round =
                    promises.iter().map(|promise| promise.round).fold(highest_round, u32::max);
                match find_promised_ballot(&promises, epoch, COMMIT_QUORUM) {
                    Some(ballot)
                        if ballot.round == own_round.get_round() && ballot > highest.ballot =>
                    {
                        proposals.push((row.0.clone(), highest.with_ballot(ballot)));
                        proposed_rows.push(row);
                    }
                    _ => rows.push(row),
                }
            }
            if !proposals.is_empty() {
                let outcome =
                    self.accept_entries(&proposals, COMMIT_QUORUM, COMMIT_QUORUM, false).await?;
                for ((row, (_, entry)), is_chosen) in
                    proposed_rows.into_iter().zip(proposals).zip(outcome.is_chosen)
                {
                    row.1 = Some(entry);
                    rows.extend((!is_chosen).then_some(row));
                }
                rows.sort_by(|first, second| first.0.cmp(&second.0));
            }
            let (now, random) = (ring.runtime.now(), ring.runtime.generate_u64());
            if !rows.is_empty() && !own_round.handle_failure(highest_round, round_time, now, random)
            {
                operation.set_blocking_reason(BlockingReason::CompetingWrite);
                ring.runtime.sleep(round_time.min(ring.timing.ballot_retry_delay) / 2).await;
            }
        }
        Ok(())
    }

    /// Asks for promises of exactly `round`, or with 0 for none. Returns the answers of `answer_count` holders
    /// for each of `keys`.
    pub async fn prepare_keys(
        self,
        keys: Vec<Key>,
        round: u32,
        answer_count: usize,
    ) -> Result<PrepareOutcome, Superseded> {
        let request = PrepareKeys {
            minimum_round: round,
            keys: keys.into_iter().map(|key| (key, ())).collect(),
        };
        let (key_count, start_time) = (request.keys.0.len(), self.ring.runtime.now());
        let mut round =
            Round::new(self.ring, self.operation, self.route, "promised a ballot", answer_count);
        round.broadcast(request);
        let answers = round.collect_quorum().await?;
        Ok(PrepareOutcome {
            promises: (0..key_count).map(|index| select_column(&answers, index)).collect(),
            round_trip: (self.ring.runtime.now() - start_time).max(MIN_ROUND_TRIP),
            responders: round.get_responders(),
        })
    }
}

/// Returns the element at `index` of each of `answers`.
fn select_column<T: Copy>(answers: &[Vec<T>], index: usize) -> Vec<T> {
    answers.iter().filter_map(|answer| answer.get(index).copied()).collect()
}
