//! Single-decree Paxos. One instance per range and epoch decides the range's next descriptors.
//!
//! A merge must be decided in the instances of both of its ranges, or in neither. The two ranges
//! have the same holders, so each acceptor promises and accepts in both instances atomically, and
//! the merge is decided when 9 have accepted it under one ballot.
//!
//! A later proposer in one instance may find a merge as the highest accepted proposal. It then
//! prepares in the partner instance too. A decided merge is the highest proposal there as well, so
//! any other merge was never decided and can be ignored. So can a merge whose partner has a
//! successor in its own generation: if that descends from the merge, 9 holders have adopted the merge and are fenced,
//! and no proposal in this instance can reach a quorum.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Descriptor, Incarnation, PeerId};

/// Orders proposals. The incarnation keeps a proposer with an old disk from reusing a ballot.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    /// Higher than any counter that the proposer has used or seen, in any instance.
    pub counter: u64,
    /// The proposer.
    pub peer: PeerId,
    /// The proposer's process.
    pub incarnation: Incarnation,
}

/// What an instance decides.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decree {
    /// The next descriptor, the children of a split, or the result of a merge.
    pub successors: Vec<Arc<Descriptor>>,
    /// The two ranges that a merge joins.
    pub merged: Option<[Arc<Descriptor>; 2]>,
}

impl Decree {
    /// Returns the other range of a merge that includes `own`.
    pub fn find_partner(&self, own: &Descriptor) -> Option<&Arc<Descriptor>> {
        self.merged.iter().flatten().find(|parent| parent.get_rectangle() != own.get_rectangle())
    }
}

/// A decree under a ballot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    /// The ballot.
    pub ballot: Ballot,
    /// The decree.
    pub decree: Decree,
}

/// A holder's votes in one instance. They are durable before a reply reveals them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acceptor {
    promised: Ballot,
    accepted: Option<Proposal>,
}

impl Acceptor {
    /// Returns the proposal with the highest ballot that this acceptor has accepted.
    pub fn get_accepted(&self) -> Option<&Proposal> {
        self.accepted.as_ref()
    }

    /// Returns true if a proposal was accepted, which may or may not be decided.
    pub fn has_accepted(&self) -> bool {
        self.accepted.is_some()
    }
}

/// What an acceptor last accepted: in the proposer's instance, and then in the partner instance if
/// one was prepared. The second is left out if the acceptor knows a successor of the partner.
pub type Promise = Vec<Option<Proposal>>;

/// Promises `ballot` in every one of `instances`, or returns a higher promise and changes nothing.
pub fn handle_prepare(instances: &mut [Acceptor], ballot: Ballot) -> Result<Promise, Ballot> {
    let promised = instances.iter().map(|acceptor| acceptor.promised).max().unwrap_or_default();
    if ballot < promised {
        return Err(promised);
    }
    instances.iter_mut().for_each(|acceptor| acceptor.promised = ballot);
    Ok(instances.iter().map(|acceptor| acceptor.accepted.clone()).collect())
}

/// Accepts `proposal` in every one of `instances`, or returns a higher promise.
pub fn handle_accept(instances: &mut [Acceptor], proposal: &Proposal) -> Result<(), Ballot> {
    handle_prepare(instances, proposal.ballot)?;
    instances.iter_mut().for_each(|acceptor| acceptor.accepted = Some(proposal.clone()));
    Ok(())
}

/// What a proposer does after a quorum has promised.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Choice {
    /// Sends this decree to the acceptors.
    Propose(Decree),
    /// Prepares again, with this partner instance.
    PreparePartner(Arc<Descriptor>),
    /// Gives up: the preferred merge conflicts with another proposal.
    Abandon,
}

/// Chooses the decree for the instance of `own`, from the `promises` of a quorum. `partner` is the
/// instance that was prepared with it.
pub fn choose_decree(
    own: &Descriptor,
    partner: Option<&Arc<Descriptor>>,
    promises: &[Promise],
    preferred: &Decree,
) -> Choice {
    let find_highest = |instance_index: usize| {
        let accepted = promises.iter().filter_map(|promise| promise.get(instance_index)?.as_ref());
        accepted.max_by_key(|proposal| proposal.ballot).map(|proposal| &proposal.decree)
    };
    let is_partner_open = promises.iter().all(|promise| promise.len() == 2);
    if let Some(accepted) = find_highest(0) {
        match accepted.find_partner(own) {
            None => return Choice::Propose(accepted.clone()),
            Some(other) if Some(other) != partner => return Choice::PreparePartner(other.clone()),
            Some(_) if is_partner_open && find_highest(1) == Some(accepted) => {
                return Choice::Propose(accepted.clone());
            }
            Some(_) => {}
        }
    }
    match preferred.find_partner(own) {
        Some(other) if Some(other) != partner || !is_partner_open || find_highest(1).is_some() => {
            Choice::Abandon
        }
        _ => Choice::Propose(preferred.clone()),
    }
}

/// Returns the split that an instance has decided, if its decree is one. `votes` are the accepted
/// proposals of a quorum, read after the instance is known to be decided.
pub fn find_decided_split(votes: impl IntoIterator<Item = Option<Proposal>>) -> Option<Decree> {
    let highest = votes.into_iter().flatten().max_by_key(|vote| vote.ballot)?;
    (highest.decree.successors.len() > 1).then_some(highest.decree)
}
