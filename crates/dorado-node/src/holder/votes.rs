//! The acceptor's side of Paxos.

use std::sync::Arc;

use dorado_core::{
    Descriptor, RangeId,
    paxos::{self, Acceptor, Ballot, Promise, Proposal},
    region::Role,
    restore::Voters,
};
use dorado_storage::WriteBatch;

use super::{Holder, Outcome, Reply, metadata::save_region};
use crate::{
    peer::Peer,
    rpc::messages::{Accept, Prepare, Refusal},
};

impl Peer {
    pub fn handle_prepare(
        self: &Arc<Self>,
        range: &RangeId,
        request: Prepare,
    ) -> Outcome<Result<Promise, Ballot>> {
        let Prepare { ballot, partner, voters } = request;
        let promise_ballot = |instances: &mut [Acceptor]| paxos::handle_prepare(instances, ballot);
        // A declared loss replaces the partner without a vote, so it says nothing about a merge.
        match self.cast_votes(range, partner.as_ref(), &voters, promise_ballot) {
            Err(Refusal::Superseded(newer))
                if partner.as_ref().is_some_and(|partner| {
                    newer.iter().all(|newer| newer.get_generation() == partner.get_generation())
                }) =>
            {
                self.cast_votes(range, None, &voters, promise_ballot)
            }
            outcome => outcome,
        }
    }

    pub fn handle_accept(
        self: &Arc<Self>,
        range: &RangeId,
        request: Accept,
    ) -> Outcome<Result<(), Ballot>> {
        let Accept { proposal, voters } = request;
        let parents = proposal.decree.merged.iter().flatten();
        let partner = parents.into_iter().find(|parent| parent.get_rectangle() != range.rectangle);
        self.cast_votes(range, partner, &voters, |instances| {
            paxos::handle_accept(instances, &proposal)
        })
    }

    /// Applies `vote` to the instance of `range`, and atomically to that of `partner`.
    fn cast_votes<T>(
        self: &Arc<Self>,
        range: &RangeId,
        partner: Option<&Arc<Descriptor>>,
        voters: &Voters,
        vote: impl FnOnce(&mut [Acceptor]) -> T,
    ) -> Outcome<T> {
        let mut ranges = vec![range.clone()];
        if let Some(partner) = partner {
            self.learn_descriptors(std::slice::from_ref(partner));
            let newer = self.directory.lock().list_newer(&partner.get_rectangle(), partner.epoch);
            if !newer.is_empty() {
                return Err(Refusal::Superseded(newer));
            }
            ranges.push(partner.get_id());
        }
        let minimum_role = voters.get_minimum_role(self.incarnation);
        let roles = ranges.iter().map(|range| self.restrict_role(range, minimum_role));
        self.holder.edit_acceptors(&ranges, roles.max().unwrap_or(Role::Synced), vote)
    }

    /// Returns the lowest role in which this peer counts for `range`, given that a caller accepts
    /// `minimum_role`. A stand-in counts only once it has looked for a newer descriptor.
    pub fn restrict_role(&self, range: &RangeId, minimum_role: Role) -> Role {
        let may_stand_in = minimum_role < Role::Synced
            && self.tasks.get_task(range).is_ok_and(|task| task.state.lock().is_caught_up);
        if may_stand_in { minimum_role.max(Role::Restored) } else { Role::Synced }
    }
}

impl Holder {
    /// Returns this peer's role in `range` and what it has accepted there, if it still has the range
    /// or a remainder of it.
    pub fn read_vote(&self, range: &RangeId) -> Option<(Role, Option<Proposal>)> {
        let state = self.state.read();
        let mut regions =
            state.regions.find_overlapping(&range.rectangle).map(|piece| &piece.value);
        let held = regions.find(|held| held.region.descriptor.get_id() == *range)?;
        state.failure.is_none().then(|| (held.role, held.region.acceptor.get_accepted().cloned()))
    }

    fn edit_acceptors<T>(
        &self,
        ranges: &[RangeId],
        minimum_role: Role,
        edit: impl FnOnce(&mut [Acceptor]) -> T,
    ) -> Outcome<T> {
        let mut state = self.state.write();
        let regions =
            ranges.iter().map(|range| Ok(state.check_range(range, minimum_role)?.region.clone()));
        let mut regions = regions.collect::<Result<Vec<_>, Refusal>>()?;
        let mut acceptors: Vec<_> = regions.iter().map(|region| region.acceptor.clone()).collect();
        let value = edit(&mut acceptors);
        let mut batch = WriteBatch::default();
        for (region, acceptor) in regions.iter_mut().zip(acceptors) {
            region.acceptor = acceptor;
            save_region(&mut batch, &region.descriptor.get_rectangle(), Some(region));
        }
        let sequence = self.store.write_batch(batch)?;
        for region in regions {
            let held = state
                .regions
                .get_mut(&region.descriptor.get_rectangle())
                .expect("the range was checked");
            (held.region, held.sequence) = (region, sequence);
        }
        Ok(Reply { value, sequence })
    }
}
