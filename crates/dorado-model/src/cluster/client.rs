//! The steps of writers and readers.
//!
//! A write or a page starts at any decided descriptor of its keys, however stale, and may move to
//! any newer one at any time. A move is one step with the first reply at the new descriptor.

use dorado_core::{read_quorum::PagePurpose, region::Role};

use super::{
    ClusterModel, KEYS, Mutation, State, Step, Transitions,
    history::{ABSENT, HistoryEvent},
    peer::{Entries, Request, create_entry, is_expired},
    round::Round,
};
use crate::interner::Id;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Write {
    pub key: u8,
    pub write_id: u8,
    pub is_delete: bool,
    /// Chosen once, after the first store round that succeeds.
    pub counter: Option<u64>,
    pub needs_release: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Operation {
    Write(Write),
    /// `next` is the scan after the current page, while its entries are committed.
    Scan {
        scan: Id,
        next: Option<Id>,
    },
    /// A write that ended without a reply. It may still take effect.
    Abandoned,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Client {
    pub operation: Operation,
    pub round: Option<Round>,
}

impl ClusterModel {
    pub(super) fn set_client(
        &mut self,
        state: &mut State,
        index: usize,
        operation: Operation,
        round: Option<Round>,
    ) {
        state.clients[index] = Some(self.clients.intern_value(Client { operation, round }));
    }

    pub(super) fn record_event(
        &mut self,
        state: &mut State,
        index: usize,
        key: usize,
        event: HistoryEvent,
    ) {
        let history = &mut state.histories[key];
        *history = *self.history_steps.entry((*history, index, event)).or_insert_with(|| {
            self.histories.intern_value(self.histories[*history].apply_event(index, event))
        });
    }

    pub(super) fn advance_client(&mut self, state: &State, index: usize, output: &mut Transitions) {
        let Some(client) = state.clients[index].map(|id| self.clients[id]) else { return };
        for position in 0..self.descriptor_lists[state.decided].len() {
            let descriptor = self.descriptor_lists[state.decided][position];
            let Some(routed) = self.route_client(client, descriptor) else { continue };
            let mut next = *state;
            client.round.iter().for_each(|round| self.add_late_request(&mut next, *round));
            if routed.operation == Operation::Abandoned {
                self.set_client(&mut next, index, Operation::Abandoned, None);
                output.push((Step::Refuse { client: index as u8, descriptor }, next));
            }
            self.deliver_client_request(&next, index, routed, output);
        }
        if let Operation::Scan { scan, .. } = client.operation
            && self.configuration.allows_timeouts
        {
            let mut next = *state;
            client.round.iter().for_each(|round| self.add_late_request(&mut next, *round));
            let descriptor = client.round.map(|round| &*self.descriptors[round.descriptor]);
            let failed = self.scans[scan].fail_page(descriptor, &self.configuration);
            self.witnesses.insert(if descriptor.is_some() {
                "page failed"
            } else {
                "lookup failed"
            });
            let failed = self.scans.intern_value(failed);
            self.finish_page(&mut next, index, failed);
            output.push((Step::Timeout { client: index as u8 }, next));
        }
        self.deliver_client_request(state, index, client, output);
    }

    fn deliver_client_request(
        &mut self,
        state: &State,
        index: usize,
        client: Client,
        output: &mut Transitions,
    ) {
        let Some(round) = client.round else { return };
        let quorums = self.configuration.quorums;
        for slot_index in 0..quorums.slot_count {
            let Some((mut next, round)) = self.advance_round(*state, round, slot_index) else {
                continue;
            };
            let has_quorum = match round.request {
                Request::Read(_) => self.configuration.has_read_quorum(PagePurpose::Read, &round),
                Request::Store { .. } => round.get_replies().len() >= quorums.store,
                _ => round.get_replies().len() >= quorums.commit,
            };
            if !has_quorum {
                let is_read = matches!(round.request, Request::Read(_));
                let round = if is_read { round } else { self.merge_replies(round) };
                self.set_client(&mut next, index, client.operation, Some(round));
            } else {
                self.add_late_request(&mut next, round);
                self.finish_client_round(&mut next, index, client.operation, round);
            }
            output.push((Step::deliver("a client's", slot_index, round), next));
        }
    }

    fn route_client(&mut self, client: Client, id: Id) -> Option<Client> {
        let descriptor = &self.descriptors[id];
        if client
            .round
            .is_some_and(|round| self.descriptors[round.descriptor].epoch >= descriptor.epoch)
        {
            return None;
        }
        let (operation, round) = match client.operation {
            Operation::Abandoned => return None,
            Operation::Write(write) => {
                let Write { key, write_id, is_delete, counter, .. } = write;
                descriptor.contains_key(KEYS[usize::from(key)].as_bytes()).then_some(())?;
                let is_sealed =
                    counter.is_some_and(|counter| counter <= descriptor.counters.sealed);
                let ignores_cutoff = matches!(
                    self.configuration.mutation,
                    Some(Mutation::WriterIgnoresCutoff | Mutation::WriteBelowCutoff)
                );
                if is_expired(descriptor, key.into()) && !ignores_cutoff {
                    self.witnesses.insert("write of an expired key refused");
                    (Operation::Abandoned, None)
                } else if is_sealed && !self.configuration.has_mutation(Mutation::NoSealing) {
                    self.witnesses.insert("sealed writer refused");
                    (Operation::Abandoned, None)
                } else {
                    self.witnesses.extend(counter.map(|_| "write retried with its version"));
                    let has_fragments = !is_delete && self.configuration.tracks_fragments;
                    let request =
                        Request::Store { key, write_id: has_fragments.then_some(write_id) };
                    (client.operation, Some(Round::new(id, request)))
                }
            }
            Operation::Scan { scan, next } => {
                self.scans[scan].has_route(descriptor, &self.configuration).then_some(())?;
                let keeps_replies =
                    next.is_none() && self.configuration.has_mutation(Mutation::MixEpochs);
                let kept = client
                    .round
                    .filter(|_| keeps_replies)
                    .map(|round| round.replace_descriptor(id));
                let round = kept.unwrap_or(Round::new(id, Request::Read(Role::Synced)));
                (Operation::Scan { scan, next: None }, Some(round))
            }
        };
        Some(Client { operation, round })
    }

    fn finish_client_round(
        &mut self,
        state: &mut State,
        index: usize,
        operation: Operation,
        round: Round,
    ) {
        match (operation, round.request) {
            (Operation::Write(write), Request::Commit(entries)) => {
                if write.needs_release {
                    self.add_late_request(
                        state,
                        Round::new(round.descriptor, Request::Release(entries)),
                    );
                }
                let value = if write.is_delete { ABSENT } else { write.write_id };
                self.record_event(state, index, write.key.into(), HistoryEvent::Return(value));
                self.witnesses.insert("write acknowledged");
                state.clients[index] = None;
            }
            (Operation::Write(write), _) => self.begin_commit(state, index, write, round),
            (Operation::Scan { next: Some(next), .. }, _) => {
                self.witnesses.insert("read committed its version");
                self.finish_page(state, index, next);
            }
            (Operation::Scan { scan, next: None }, _) => match self.read_page(scan, round) {
                (next, None) => self.finish_page(state, index, next),
                (next, Some(entries)) => {
                    let round = Round::new(round.descriptor, Request::Commit(entries));
                    self.set_client(
                        state,
                        index,
                        Operation::Scan { scan, next: Some(next) },
                        Some(round),
                    );
                }
            },
            (Operation::Abandoned, _) => unreachable!("an abandoned write has no round"),
        }
    }

    fn begin_commit(&mut self, state: &mut State, index: usize, write: Write, round: Round) {
        let highest = self.find_newest_entries(round.get_replies())[usize::from(write.key)];
        let highest_counter = highest.map_or(0, |entry| entry.version.counter);
        let mut counters = self.descriptors[round.descriptor].counters;
        if self.configuration.has_mutation(Mutation::NoFloor) {
            counters.floor = 0;
        }
        let chosen =
            write.counter.filter(|_| !self.configuration.has_mutation(Mutation::NewVersionOnRetry));
        let counter = chosen.unwrap_or(counters.choose_counter(highest_counter));
        let entries =
            self.intern_entry(write.key, create_entry(counter, write.write_id, write.is_delete));
        let write = Write {
            counter: Some(counter),
            needs_release: highest_counter > 0 && self.configuration.tracks_fragments,
            ..write
        };
        let round = Round::new(round.descriptor, Request::Commit(entries));
        self.set_client(state, index, Operation::Write(write), Some(round));
    }

    /// Returns the scan after the page of `round`, and the entries to commit first.
    fn read_page(&mut self, scan: Id, round: Round) -> (Id, Option<Id>) {
        *self.page_outcomes.entry((scan, round)).or_insert_with(|| {
            let replies: Vec<_> = round.get_replies().iter().map(|id| &self.entries[*id]).collect();
            let descriptor = &self.descriptors[round.descriptor];
            let outcome = self.scans[scan].read_page(descriptor, &replies, &self.configuration);
            self.witnesses.extend(outcome.witnesses);
            let needs_commit = outcome.uncommitted != Entries::default()
                && !self.configuration.has_mutation(Mutation::NoWriteBack);
            let uncommitted = needs_commit.then(|| self.entries.intern_value(outcome.uncommitted));
            (self.scans.intern_value(outcome.scan), uncommitted)
        })
    }

    fn finish_page(&mut self, state: &mut State, index: usize, scan: Id) {
        if !self.scans[scan].is_finished() {
            return self.set_client(state, index, Operation::Scan { scan, next: None }, None);
        }
        let results = self.scans[scan].list_results();
        let is_complete = results.iter().all(|(_, value)| value.is_some());
        self.witnesses.insert(if is_complete { "complete read" } else { "partial read" });
        for (key, value) in results {
            self.record_event(
                state,
                index,
                key,
                value.map_or(HistoryEvent::Cancel, HistoryEvent::Return),
            );
        }
        state.clients[index] = None;
    }
}
