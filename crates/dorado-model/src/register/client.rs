//! The steps of writers and readers, and the ballots of maintenance.

use dorado_core::{
    Entry, WriteId,
    purge::PurgeCounters,
    register::{
        Ballot, Condition, Decision, KeyPromise, Proposer, Release, choose_round, confirms_read,
        find_chosen_entry, find_highest_entry, find_promised_ballot, get_base,
    },
};

use super::{
    INITIAL_VERSION, Mutation, Operation, RegisterModel, State, get_value,
    history::{Call, Response, UPLOAD_VALUE, get_response_mask},
};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Client {
    /// A writer, and the ballot of the accept that it waits for.
    Writer(Proposer, Option<Ballot>),
    /// A reader, and the highest entry of its quorum while that is undecided.
    Reader(Option<Entry>),
    Finished,
}

impl Client {
    /// The low byte of `write_id` is the value.
    pub fn new(operation: Operation, write_id: WriteId) -> Client {
        let write_id = match operation {
            Operation::Upload => WriteId(write_id.0 << u16::BITS | u64::from(UPLOAD_VALUE)),
            _ => write_id,
        };
        let value = [write_id.0 as u8];
        let (condition, value) = match operation {
            Operation::Read => return Client::Reader(None),
            Operation::Put => (Condition::Always, Some(&value[..])),
            Operation::Delete => (Condition::Always, None),
            Operation::Insert => (Condition::IsAbsent, Some(&value[..])),
            Operation::Upload => (Condition::IsAbsentOrEqual, Some(&value[..])),
            Operation::InsertWithBase => {
                (Condition::HasBase(get_base(None, &PurgeCounters::default())), Some(&value[..]))
            }
            Operation::Swap => (Condition::HasVersion(INITIAL_VERSION), Some(&value[..])),
            Operation::DeleteIfUnchanged => (Condition::HasVersion(INITIAL_VERSION), None),
            Operation::DeleteIfPresent => (Condition::IsPresent, None),
        };
        Client::Writer(Proposer::new(condition, value, write_id), None)
    }
}

impl RegisterModel {
    fn start_call(&self, state: &mut State, index: usize) {
        let predecessor_mask = get_response_mask(&state.calls);
        state.calls[index].get_or_insert(Call {
            operation: self.operations[index],
            predecessor_mask,
            base_count: state.bases.count_bases() as u8,
            response: None,
        });
    }

    fn finish_call(state: &mut State, index: usize, response: Option<Response>) {
        state.clients[index] = Client::Finished;
        let call = state.calls[index].as_mut().expect("the call has started");
        call.response = response;
        let base_count = std::mem::take(&mut call.base_count);
        // A conditional delete has found a value, too.
        let has_had_value = match response {
            Some(Response::Acknowledged) => call.operation != Operation::Delete,
            Some(Response::Read(value)) => value.is_some(),
            _ => false,
        };
        if has_had_value {
            state.bases.record_value(base_count.into());
        }
    }

    fn get_writer_counters(&self, state: &State, client: Option<usize>) -> PurgeCounters {
        let is_delete = client.is_some_and(|index| {
            matches!(self.operations[index], Operation::Delete | Operation::DeleteIfPresent)
        });
        match self.mutation {
            Some(Mutation::IgnoreSeal) if is_delete => {
                PurgeCounters { sealed: 0, ..state.counters }
            }
            Some(Mutation::SealOnlyTombstones) if !is_delete => {
                PurgeCounters { sealed: state.counters.purged, ..state.counters }
            }
            Some(Mutation::IgnorePurge) if !is_delete => {
                PurgeCounters { sealed: 0, purged: 0, ..state.counters }
            }
            _ => state.counters,
        }
    }

    /// Collects the promises of `mask`. A retry asks for a round above all of theirs.
    fn collect_promises(state: &mut State, mask: u8, is_retry: bool) -> Option<Vec<KeyPromise>> {
        let (epoch, entries) = (state.epoch, Vec::from_iter(state.list_entries(mask)));
        let holders =
            state.holders.iter_mut().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
        let rounds = Vec::from_iter(holders.map(|(_, holder)| &mut holder.promised_round));
        let minimum_round = if is_retry { **rounds.iter().max()? + 1 } else { 0 };
        let promise_round = |(round, entry): (&mut u32, Option<Entry>)| {
            *round = choose_round(Ballot { epoch, round: *round }, entry.as_ref(), minimum_round)?;
            Some(KeyPromise { round: *round, entry })
        };
        rounds.into_iter().zip(entries).map(promise_round).collect()
    }

    pub(super) fn prepare_ballot(
        &self,
        state: &mut State,
        client: Option<usize>,
        mask: u8,
        is_retry: bool,
    ) -> Option<()> {
        state.prepare_count += 1;
        let (epoch, counters) = (state.epoch, self.get_writer_counters(state, client));
        let promises = Self::collect_promises(state, mask, is_retry)?;
        let highest = find_highest_entry(promises.iter().map(|promise| promise.entry));
        let ballot = match self.has_mutation(Mutation::UnequalPromises) {
            true => promises.iter().map(|promise| Ballot { epoch, round: promise.round }).max(),
            false => find_promised_ballot(&promises, epoch, self.get_quorum_size()),
        };
        client.into_iter().for_each(|index| self.start_call(state, index));
        let proposal = match client.map(|index| &mut state.clients[index]) {
            None => Some(highest?.with_ballot(ballot?)),
            Some(Client::Reader(Some(seen))) => {
                let highest = find_highest_entry([highest, Some(*seen)])?;
                Some(highest.with_ballot(ballot.filter(|ballot| *ballot > highest.ballot)?))
            }
            Some(Client::Writer(proposer, awaited_ballot)) => {
                // A writer that has lost its first prepare draws rounds without storing again.
                let is_first_prepare = self.tracks_fragments
                    && state.stored_ids.insert((client?, proposer.get_write_id()));
                let is_stored = is_retry && !is_first_prepare
                    || proposer.has_proposal() && self.has_mutation(Mutation::StoreOnce);
                for (index, holder) in state.holders.iter_mut().enumerate() {
                    if self.tracks_fragments && !is_stored && mask >> index & 1 == 1 {
                        holder.row.add_fragment(proposer.get_write_id(), 0, 1, epoch);
                    }
                }
                *awaited_ballot = ballot;
                proposer.propose_entry(ballot, highest, &counters)
            }
            Some(_) => return None,
        };
        if let Some(mut entry) = proposal {
            if self.has_mutation(Mutation::ForgetConditions) {
                entry.conditional_counter = 0;
            }
            state.proposals.push((entry, 0));
        }
        Some(())
    }

    pub(super) fn learn_proposal(&self, state: &mut State, index: usize) -> Option<()> {
        let Client::Writer(_, Some(ballot)) = state.clients[index] else { return None };
        let &(entry, mask) = state.proposals.iter().find(|(entry, _)| entry.ballot == ballot)?;
        (mask.count_ones() as usize >= self.get_quorum_size())
            .then(|| self.handle_chosen(state, index, Some(entry)))
    }

    pub(super) fn inspect_entries(&self, state: &mut State, index: usize, mask: u8) -> Option<()> {
        self.start_call(state, index);
        match self.find_entry(state, mask, Mutation::TrustHighestEntry) {
            Some(chosen) => self.handle_chosen(state, index, chosen),
            None if state.clients[index] == Client::Reader(None) => {
                state.clients[index] = Client::Reader(find_highest_entry(state.list_entries(mask)));
            }
            None => return None,
        }
        Some(())
    }

    pub(super) fn inspect_all_holders(&self, state: &mut State, index: usize) -> Option<()> {
        let mask = state.list_masks(self.holder_count).next()?;
        let holder_count = match self.has_mutation(Mutation::QuorumIsUnanimous) {
            true => self.get_quorum_size(),
            false => self.holder_count,
        };
        let entry = find_chosen_entry(state.list_entries(mask), holder_count)?;
        state.calls[index]?;
        let Client::Writer(proposer, _) = &mut state.clients[index] else { return None };
        proposer.handle_unanimous_entry(entry, state.epoch, &state.counters);
        Some(())
    }

    fn handle_chosen(&self, state: &mut State, index: usize, chosen: Option<Entry>) {
        let counters = self.get_writer_counters(state, Some(index));
        let response = match &mut state.clients[index] {
            Client::Reader(seen) => {
                let confirmed = seen.filter(|seen| {
                    chosen.is_some_and(|chosen| confirms_read(&chosen, seen, &counters))
                });
                Some(Response::Read(get_value(confirmed.or(chosen))))
            }
            Client::Writer(proposer, _) => {
                let (write_id, had_proposal) = (proposer.get_write_id(), proposer.has_proposal());
                let next_id = WriteId(write_id.0 + (1 << u8::BITS));
                let decision = proposer.handle_chosen(chosen, &counters, || next_id);
                let release = proposer.find_release(write_id, chosen, decision);
                state.releases.extend(release.filter(|_| self.tracks_fragments));
                // The tombstone of a sealed delete of an absent key may still be chosen, which changes nothing.
                let is_idle_delete =
                    chosen.is_none() && matches!(decision, Some(Decision::Succeeded(_)));
                if had_proposal && !is_idle_delete && release == Some(Release::Write(write_id)) {
                    state.abandoned_ids.push(write_id);
                    state.abandoned_ids.sort();
                }
                match decision {
                    None => return,
                    Some(Decision::Succeeded(_)) => Some(Response::Acknowledged),
                    Some(Decision::Failed(_)) => Some(Response::ConditionFailed),
                    Some(Decision::Unknown) if self.has_mutation(Mutation::RepeatUnknownWrite) => {
                        state.clients[index] = Client::new(self.operations[index], next_id);
                        return;
                    }
                    Some(Decision::Unknown) => None,
                }
            }
            Client::Finished => return,
        };
        Self::finish_call(state, index, response);
    }
}
