//! The acceptor's side of Paxos.

use std::sync::Arc;

use dorado_core::{
    Descriptor, RangeId,
    paxos::{self, Acceptor, Ballot, Promise},
    restore::Voters,
};

use super::Holder;
use crate::rpc::{
    Outcome,
    messages::{Accept, Prepare, Refusal},
};

impl Holder {
    pub fn handle_prepare(
        &self,
        range: &RangeId,
        request: Prepare,
    ) -> Outcome<Result<Promise, Ballot>> {
        let Prepare { ballot, partner, voters, cutoffs } = request;
        let promise_ballot = |instances: &mut [Acceptor]| paxos::handle_prepare(instances, ballot);
        // A declared loss replaces the partner without a vote, so it says nothing about a merge.
        let outcome = match self.cast_votes(range, partner.as_ref(), &voters, promise_ballot) {
            Err(Refusal::Superseded(newer))
                if partner.as_ref().is_some_and(|partner| {
                    newer.iter().all(|newer| newer.get_generation() == partner.get_generation())
                }) =>
            {
                self.cast_votes(range, None, &voters, promise_ballot)
            }
            outcome => outcome,
        };
        if let Some(cutoffs) = cutoffs.0.filter(|_| outcome.is_ok()) {
            let partner_range = partner.map(|partner| partner.get_id());
            for range in partner_range.iter().chain([range]) {
                self.regions.announce_cutoffs(range, &cutoffs);
            }
        }
        outcome
    }

    pub fn handle_accept(&self, range: &RangeId, request: Accept) -> Outcome<Result<(), Ballot>> {
        let Accept { proposal, voters } = request;
        let parents = proposal.decree.merged.iter().flatten();
        let partner = parents.into_iter().find(|parent| parent.get_rectangle() != range.rectangle);
        self.cast_votes(range, partner, &voters, |instances| {
            paxos::handle_accept(instances, &proposal)
        })
    }

    /// Applies `vote` to the instance of `range`, and atomically to that of `partner`.
    fn cast_votes<T>(
        &self,
        range: &RangeId,
        partner: Option<&Arc<Descriptor>>,
        voters: &Voters,
        vote: impl FnOnce(&mut [Acceptor]) -> T,
    ) -> Outcome<T> {
        let mut ranges = vec![range.clone()];
        if let Some(partner) = partner {
            self.ring.learn_descriptors(std::slice::from_ref(partner));
            let newer =
                self.ring.get_directory().list_newer(&partner.get_rectangle(), partner.epoch);
            if !newer.is_empty() {
                return Err(Refusal::Superseded(newer));
            }
            ranges.push(partner.get_id());
        }
        self.regions.edit_acceptors(&ranges, voters.get_minimum_role(self.ring.incarnation), vote)
    }
}
