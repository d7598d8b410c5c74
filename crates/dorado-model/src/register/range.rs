//! The steps of holders and of the range's maintenance.

use std::hash::BuildHasher;

use dorado_core::{
    Entry, Epoch,
    register::{Ballot, Release, find_highest_entry, may_accept},
    row::RowState,
};
use rustc_hash::FxBuildHasher;

use super::{Holder, Mutation, RegisterModel, State, client::Client};

/// Why an epoch ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The range is split or merged, and keeps its holders.
    Split,
    /// A holder restarts with its disk.
    Restart,
    /// A holder restarts with the disk that it had at the start, and does not notice.
    Rollback,
    /// A peer without data replaces a holder.
    Replacement,
    /// A purge raises its next counter. A whole purge takes three steps.
    PurgeStep,
}

impl Event {
    pub(super) fn loses_disk(self) -> bool {
        matches!(self, Event::Rollback | Event::Replacement)
    }
}

impl State {
    /// Returns the canonical form of this state, in which the holders have no identity.
    pub(super) fn sort_holders(mut self) -> State {
        let mut order = Vec::from_iter(0..self.holders.len());
        order.sort_by_cached_key(|&index| {
            let votes = self
                .proposals
                .iter()
                .fold(0, |votes, (_, mask)| votes << 1 | u64::from(mask >> index & 1));
            (FxBuildHasher.hash_one(&self.holders[index]), votes)
        });
        self.holders = order.iter().map(|index| self.holders[*index].clone()).collect();
        for (_, mask) in &mut self.proposals {
            *mask = order.iter().enumerate().map(|(new, old)| (*mask >> old & 1) << new).sum();
        }
        self
    }
}

impl RegisterModel {
    /// Forgets the proposals and acceptances that cannot influence any later step.
    pub(super) fn prune_proposals(&self, mut state: State) -> State {
        let mut proposals = std::mem::take(&mut state.proposals);
        proposals.retain_mut(|(entry, mask)| {
            let open_holders = state.holders.iter().enumerate().filter(|(index, holder)| {
                *mask >> index & 1 == 0 && self.may_accept(state.epoch, holder, entry)
            });
            let open_mask: u8 = open_holders.map(|(index, _)| 1 << index).sum();
            let has_quorum = |mask: u8| mask.count_ones() as usize >= self.get_quorum_size();
            let awaited_ballot = state.clients.iter_mut().find_map(|client| match client {
                Client::Writer(_, ballot) if *ballot == Some(entry.ballot) => Some(ballot),
                _ => None,
            });
            match awaited_ballot {
                Some(_) if has_quorum(*mask | open_mask) => return true,
                Some(ballot) => *ballot = None,
                None => {}
            }
            *mask = 0;
            let changes_row = |holder: &Holder| {
                holder.row.entry != Some(*entry) && self.may_accept(state.epoch, holder, entry)
            };
            self.has_mutation(Mutation::AcceptAcrossEpochs) || state.holders.iter().any(changes_row)
        });
        proposals.sort_by_key(|(entry, _)| entry.get_rank());
        State { proposals, ..state }
    }

    fn may_accept(&self, epoch: Epoch, holder: &Holder, entry: &Entry) -> bool {
        let promised = match self.mutation {
            Some(Mutation::IgnorePromises) => entry.ballot,
            Some(Mutation::AcceptAcrossEpochs) if holder.promised_round == 0 => entry.ballot,
            _ => Ballot { epoch, round: holder.promised_round },
        };
        may_accept(promised, holder.row.entry.as_ref(), entry)
    }

    pub(super) fn accept_proposal(
        &self,
        state: &mut State,
        proposal_index: usize,
        holder_index: usize,
    ) -> Option<()> {
        let ((entry, mask), holder) =
            (&mut state.proposals[proposal_index], &mut state.holders[holder_index]);
        self.may_accept(state.epoch, holder, entry).then(|| {
            *mask |= 1 << holder_index;
            if entry.ballot.epoch == state.epoch {
                holder.promised_round = holder.promised_round.max(entry.ballot.round);
            }
            match self.has_mutation(Mutation::ReleaseOnAccept) {
                true => holder.row.release_older_versions(*entry),
                false => holder.row.commit_entry(*entry),
            }
            holder.row.revert_preempted_fragments(state.epoch);
        })
    }

    pub(super) fn deliver_release(state: &mut State, release_index: usize) -> Option<()> {
        let release = state.releases.remove(release_index);
        for Holder { row, .. } in state.holders.iter_mut().filter(|holder| holder.is_synced) {
            match release {
                Release::OlderVersions(entry) => row.release_older_versions(entry),
                Release::Write(write_id) => {
                    row.remove_pending_fragments(|id| id == write_id, Epoch::MAX);
                }
            }
            row.revert_preempted_fragments(state.epoch);
        }
        Some(())
    }

    pub(super) fn spread_entry(&self, state: &mut State) -> Option<()> {
        let mask = state.list_masks(self.holder_count).next()?;
        let highest = find_highest_entry(state.list_entries(mask));
        let chosen = self
            .find_entry(state, mask, Mutation::SpreadHighestEntry)
            .filter(|chosen| *chosen == highest)
            .or(self.has_mutation(Mutation::CollectBeforeDecision).then_some(None))?;
        let epoch =
            if self.has_mutation(Mutation::CollectCurrentEpoch) { Epoch::MAX } else { state.epoch };
        for holder in &mut state.holders {
            chosen.into_iter().for_each(|entry| holder.row.release_older_versions(entry));
            holder.row.revert_preempted_fragments(state.epoch);
            holder.row.remove_pending_fragments(|_| true, epoch);
        }
        state.settled_counter = state.counters.sealed;
        Some(())
    }

    pub(super) fn end_epoch(&self, state: &mut State, holder_index: usize) -> Option<()> {
        let event = *self.events.get(state.epoch as usize - 1)?;
        let mask = state.list_masks(self.holder_count).next()?;
        let tombstones = state.list_entries(mask).flatten().filter(|entry| entry.is_tombstone);
        let tombstone_counter = tombstones
            .map(|entry| entry.version.counter)
            .fold(self.other_tombstone_counter, u64::max);
        let holder = &mut state.holders[holder_index];
        holder.is_synced = matches!(event, Event::Split | Event::PurgeStep);
        match event {
            Event::Split | Event::Restart => {}
            Event::Rollback => holder.row = self.create_initial_row(),
            Event::Replacement => holder.row = RowState::default(),
            Event::PurgeStep => {
                state.counters =
                    state.counters.advance_step(tombstone_counter, state.settled_counter)?
            }
        }
        state.epoch += 1;
        state.releases.clear();
        state.stored_ids.clear();
        for holder in &mut state.holders {
            holder.promised_round = 0;
            holder.row.purge_tombstone(&state.counters);
        }
        if !self.has_mutation(Mutation::AcceptAcrossEpochs) {
            state.proposals.clear();
        }
        for client in &mut state.clients {
            match client {
                Client::Writer(_, awaited_ballot) => *awaited_ballot = None,
                Client::Reader(seen) => *seen = None,
                Client::Finished => {}
            }
        }
        Some(())
    }

    pub(super) fn sync_holder(
        &self,
        state: &mut State,
        holder_index: usize,
        mask: u8,
    ) -> Option<()> {
        let highest = find_highest_entry(state.list_entries(mask));
        let source_count = state.list_entries(mask).filter(|entry| *entry == highest).count();
        let has_quorum =
            source_count >= self.get_quorum_size() || self.has_mutation(Mutation::CountCopies);
        let holder = &mut state.holders[holder_index];
        highest.into_iter().for_each(|entry| holder.row.commit_entry(entry.to_synced(has_quorum)));
        holder.row.revert_preempted_fragments(state.epoch);
        (!std::mem::replace(&mut holder.is_synced, true)).then_some(())
    }
}
