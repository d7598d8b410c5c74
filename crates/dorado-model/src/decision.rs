//! How descriptors are decided: Paxos with competing proposers, splits, merges and declared loss.
//!
//! Each delivery of a request is one step, at any time, any number of times or never. A decided
//! descriptor may reach any holder at any time. A retry is another proposer. A proposer's ballot is
//! fixed by its index, which loses no order of ballots, because it may start at any time and with
//! any decree. All slots are alike, so states that differ only in the order of holders are one.

use std::{collections::BTreeSet, sync::Arc};

use dorado_core::{
    Descriptor, Incarnation, Key, Rectangle,
    paxos::{self, Ballot, Choice, Decree, Promise, Proposal},
    reconfiguration::{Successor, merge_ranges},
    region::{Region, Role},
    restore::QuorumRule,
};
use rustc_hash::FxHashMap;

use crate::{
    descriptors::{create_descriptor, describe_descriptor},
    holder::Disk,
    interner::{Id, Interner},
    search::Model,
};

/// Safety: all decrees that are decided for one descriptor are equal.
pub const NO_FORK: &str = "no descriptor has two decided successors";
/// Safety: a split that a holder reads from the votes of a decided instance is the decided one.
pub const NO_FALSE_SPLIT: &str = "a split that is read from the votes was decided";
/// Safety: a holder that knows every descriptor has no region that is narrower than its descriptor.
pub const NO_ORPHANED_KEYS: &str = "every key's newest descriptor can serve";

const MAX_PROPOSER_COUNT: usize = 3;
/// Ballot counters that each proposer has for preparing with different partners.
const BALLOTS_PER_PROPOSER: u8 = 4;

/// A deliberately broken rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A proposer proposes its own decree, whatever the promises contain.
    IgnoreAccepted,
    /// A proposer that finds a merge ignores it, without preparing in the partner instance.
    IgnoreMerge,
    /// An acceptor accepts a merge only in the proposer's instance.
    AcceptMergeInOneInstance,
    /// Proposers share a ballot, as two incarnations would if ballots did not name them.
    ReuseBallot,
    /// An acceptor reports a merge partner that was declared lost as one that has a successor.
    ReportDeclaredPartnerAsSuperseded,
    /// Any number of restored holders count in a quorum.
    NoRestoredLimit,
    /// A holder votes although it was restored after the proposal began.
    UnnamedRestoredVoter,
    /// A holder reads the votes of an instance without knowing a successor.
    ReadUndecidedVotes,
    /// A holder reads the votes of so few acceptors that it can miss a decision.
    ReadTooFewVotes,
}

/// The interval that an operator may declare lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Declaration {
    /// All initial ranges, because they are adjacent and have the same holders.
    AdjacentRanges,
    /// Any one initial range, as with a stale view of its neighbors.
    OneRange,
}

/// The bounds of one search.
#[derive(Clone, Debug)]
pub struct Bounds {
    /// Holders of every range.
    pub holder_count: usize,
    /// Promises, and acceptances, that a proposer requires.
    pub quorum: usize,
    /// Proposals in one execution, at most 3.
    pub proposer_count: usize,
    /// Times that a holder restarts with its initial disk, and so without its votes and fences.
    pub old_disk_count: u8,
    /// True if such a holder finds that out, and flags its regions.
    pub detects_restores: bool,
    /// The bounds between the initial ranges, ascending.
    pub boundaries: &'static [&'static str],
    /// The keys at which a proposer may split a range.
    pub split_keys: &'static [&'static str],
    /// The hash bits by which each initial range is partitioned.
    pub initial_depth: u32,
    /// The hash bits up to which a proposer may partition a range.
    pub max_depth: u32,
    /// What an operator may declare lost, once and at any time.
    pub declaration: Option<Declaration>,
    /// The safety properties to check.
    pub properties: &'static [&'static str],
    /// The rule to break.
    pub mutation: Option<Mutation>,
}

/// A message to a holder. Descriptors and decrees are interned.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Request {
    Publish(Id),
    Prepare { ballot: u8, own: Id, partner: Option<Id>, preferred: Id },
    Accept { ballot: u8, own: Id, decree: Id },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Proposer {
    Idle,
    Sending(Request),
    Decided { own: Id, decree: Id },
    Abandoned,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Holder {
    disk: Id,
    /// The promise that each proposer has from this holder. An acceptance is an empty promise.
    replies: [Option<Id>; MAX_PROPOSER_COUNT],
    is_restored: bool,
    /// Its answer to the one read of the votes of the first range: its role and its accepted proposal.
    read_vote: Option<(Role, Id)>,
    /// Whether each proposer has named this incarnation as a restored voter.
    is_named: [bool; MAX_PROPOSER_COUNT],
}

/// The holders, in sorted order, and the proposers.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct State {
    holders: Vec<Holder>,
    proposers: [Proposer; MAX_PROPOSER_COUNT],
    old_disk_count: u8,
    declaration: Option<Id>,
}

/// One step.
#[derive(Clone, Copy)]
pub struct Action(Step);

#[derive(Clone, Copy)]
enum Step {
    Start(Request),
    Deliver(Request),
    RestoreOldDisk,
    ReadVote,
    DeclareLoss(Id),
}

/// The transition system for one set of [`Bounds`].
pub struct DecisionModel {
    bounds: Bounds,
    initial_descriptors: Vec<Id>,
    initial_disk: Id,
    restored_disk: Id,
    descriptors: Interner<Arc<Descriptor>>,
    decrees: Interner<Decree>,
    promises: Interner<Promise>,
    disks: Interner<Disk>,
    /// Handlers are deterministic, so each runs once per disk and request.
    outcomes: FxHashMap<(Id, Request), (Id, Option<Id>)>,
    successors: FxHashMap<Id, Vec<Id>>,
    /// For each list of decided descriptors, the pairs of an instance and a decree to propose.
    proposals: FxHashMap<Vec<Id>, Vec<(Id, Id)>>,
}

fn create_ballot(counter: u8) -> Ballot {
    Ballot { counter: counter.into(), ..Ballot::default() }
}

impl DecisionModel {
    /// Starts with adjacent ranges that have the same holders, at epochs 2, 4 and so on.
    pub fn new(bounds: Bounds) -> DecisionModel {
        assert!(bounds.proposer_count <= MAX_PROPOSER_COUNT, "proposer_count exceeds 3");
        let boundaries: Vec<_> = bounds.boundaries.iter().map(|key| Key::from(*key)).collect();
        let first = create_descriptor(Rectangle::default(), 0);
        let mut initial = Successor::new(&first)
            .finish_with_parts(&boundaries, |_| (first.activity, bounds.initial_depth))
            .successors;
        for (index, descriptor) in initial.iter_mut().enumerate() {
            Arc::make_mut(descriptor).epoch += 2 * index as u64;
        }
        let (mut descriptors, mut disks) = (Interner::default(), Interner::default());
        let mut restored_disk = Disk::new_synced(&initial);
        if bounds.detects_restores {
            restored_disk.flag_regions();
        }
        DecisionModel {
            bounds,
            restored_disk: disks.intern_value(restored_disk),
            initial_disk: disks.intern_value(Disk::new_synced(&initial)),
            initial_descriptors: initial.into_iter().map(|d| descriptors.intern_value(d)).collect(),
            descriptors,
            decrees: Interner::default(),
            promises: Interner::default(),
            disks,
            outcomes: FxHashMap::default(),
            successors: FxHashMap::default(),
            proposals: FxHashMap::default(),
        }
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.bounds.mutation == Some(mutation)
    }

    fn get_quorum_rule(&self) -> QuorumRule {
        let Bounds { holder_count, quorum, .. } = self.bounds;
        let limit = (2 * quorum).saturating_sub(holder_count + 1);
        let is_limited = !self.has_mutation(Mutation::NoRestoredLimit);
        QuorumRule { size: quorum, max_restored_count: if is_limited { limit } else { quorum } }
    }

    /// Returns what is decided for the first range, in its own instance or in that of a merge partner.
    fn find_first_decree(&self, state: &State) -> Option<&Decree> {
        let first = self.initial_descriptors[0];
        list_decisions(state).find_map(|(own, decree)| {
            let mut merged = self.decrees[decree].merged.iter().flatten();
            (own == first || merged.any(|parent| *parent == self.descriptors[first]))
                .then(|| &self.decrees[decree])
        })
    }

    /// Returns the split that the votes which have been read yield, once they are a quorum.
    fn find_read_split(&self, state: &State) -> Option<Decree> {
        let votes = state.holders.iter().filter_map(|holder| holder.read_vote);
        let mut rule = self.get_quorum_rule();
        rule.size -= 2 * usize::from(self.has_mutation(Mutation::ReadTooFewVotes));
        rule.is_met(votes.clone().map(|(role, _)| role)).then_some(())?;
        paxos::find_decided_split(votes.map(|(_, vote)| self.promises[vote][0].clone()))
    }

    /// Returns every descriptor that a holder may be shown, except a declaration.
    fn list_decided(&mut self, state: &State) -> Vec<Id> {
        let mut decided = self.initial_descriptors.clone();
        for (_, decree) in list_decisions(state) {
            decided.extend(&*self.successors.entry(decree).or_insert_with(|| {
                let successors = self.decrees[decree].successors.iter();
                successors.map(|next| self.descriptors.intern_value(next.clone())).collect()
            }));
        }
        decided
    }

    fn list_proposals(&mut self, decided: Vec<Id>) -> Vec<(Id, Id)> {
        let create_proposals = |decided: &Vec<Id>| {
            let mut proposals = Vec::new();
            for &own in decided {
                let current = &self.descriptors[own];
                let split_keys = self.bounds.split_keys.iter().map(|key| Key::from(*key));
                let splits = split_keys
                    .filter(|key| {
                        current.interval.contains_key(key) && *key != current.interval.start
                    })
                    .map(|key| Successor::new(current).finish(&[key]));
                let merges = decided
                    .iter()
                    .filter_map(|left| merge_ranges(&self.descriptors[*left], current));
                let partitions = (current.hashes.get_depth() < self.bounds.max_depth).then(|| {
                    Successor::new(current).finish_with_parts(&[], |_| (current.activity, 1))
                });
                for decree in splits
                    .chain(partitions)
                    .chain(merges)
                    .chain([Successor::new(current).finish(&[])])
                {
                    proposals.push((own, self.decrees.intern_value(decree)));
                }
            }
            proposals
        };
        self.proposals.entry(decided).or_insert_with_key(create_proposals).clone()
    }

    /// Returns the holder's next disk, and its reply unless it refuses.
    fn deliver_request(&mut self, disk: Id, request: Request) -> (Id, Option<Id>) {
        if let Some(outcome) = self.outcomes.get(&(disk, request)) {
            return *outcome;
        }
        let mut edited = self.disks[disk].clone();
        let reply = self.handle_request(&mut edited, request);
        let reply = reply.map(|promise| self.promises.intern_value(promise));
        let outcome = (self.disks.intern_value(edited), reply);
        self.outcomes.insert((disk, request), outcome);
        outcome
    }

    fn handle_request(&self, disk: &mut Disk, request: Request) -> Option<Promise> {
        match request {
            Request::Publish(descriptor) => {
                disk.adopt_descriptor(&self.descriptors[descriptor]);
                None
            }
            Request::Prepare { ballot, own, partner, .. } => {
                let partner = partner.map(|partner| &self.descriptors[partner]);
                if partner.is_some_and(|partner| disk.has_higher_generation(partner))
                    && !self.has_mutation(Mutation::ReportDeclaredPartnerAsSuperseded)
                {
                    return None;
                }
                let partner = partner.filter(|partner| !disk.is_superseded(partner));
                cast_votes(disk, &self.descriptors[own], partner, |instances| {
                    paxos::handle_prepare(instances, create_ballot(ballot))
                })
            }
            Request::Accept { ballot, own, decree } => {
                let (own, decree) = (&self.descriptors[own], &self.decrees[decree]);
                let proposal = Proposal { ballot: create_ballot(ballot), decree: decree.clone() };
                let is_atomic = !self.has_mutation(Mutation::AcceptMergeInOneInstance);
                cast_votes(disk, own, decree.find_partner(own).filter(|_| is_atomic), |instances| {
                    paxos::handle_accept(instances, &proposal).map(|()| Promise::new())
                })
            }
        }
    }

    /// Returns the proposer's next phase, given the `replies` of a quorum to `request`.
    fn finish_phase(&mut self, request: Request, replies: &[Id]) -> Proposer {
        let (ballot, own, partner, preferred) = match request {
            Request::Prepare { ballot, own, partner, preferred } => {
                (ballot, own, partner, preferred)
            }
            Request::Accept { own, decree, .. } => return Proposer::Decided { own, decree },
            Request::Publish(_) => unreachable!("a publication has no reply"),
        };
        let promises = replies.iter().filter(|_| !self.has_mutation(Mutation::IgnoreAccepted));
        let promises: Vec<_> = promises.map(|reply| self.promises[*reply].clone()).collect();
        let choice = paxos::choose_decree(
            &self.descriptors[own],
            partner.map(|partner| &self.descriptors[partner]),
            &promises,
            &self.decrees[preferred],
        );
        Proposer::Sending(match choice {
            Choice::Abandon => return Proposer::Abandoned,
            Choice::Propose(decree) => {
                Request::Accept { ballot, own, decree: self.decrees.intern_value(decree) }
            }
            Choice::PreparePartner(_) if self.has_mutation(Mutation::IgnoreMerge) => {
                Request::Accept { ballot, own, decree: preferred }
            }
            Choice::PreparePartner(_) if (ballot + 1).is_multiple_of(BALLOTS_PER_PROPOSER) => {
                return Proposer::Abandoned;
            }
            Choice::PreparePartner(other) => {
                let partner = Some(self.descriptors.intern_value(other));
                Request::Prepare { ballot: ballot + 1, own, partner, preferred }
            }
        })
    }

    fn advance_proposer(&mut self, state: &State, index: usize, output: &mut Vec<(Step, State)>) {
        let Proposer::Sending(request) = state.proposers[index] else { return };
        for (holder_index, holder) in state.holders.iter().enumerate() {
            // The broken rule names a restored holder when it votes, and only limits their number.
            let is_named_late = self.has_mutation(Mutation::UnnamedRestoredVoter)
                && holder.is_restored
                && (state.holders.iter())
                    .filter(|other| other.is_named[index] && other.replies[index].is_some())
                    .count()
                    < self.get_quorum_rule().max_restored_count;
            if holder.is_restored && !(holder.is_named[index] || is_named_late) {
                continue;
            }
            let (disk, reply) = self.deliver_request(holder.disk, request);
            let mut next = state.clone();
            next.holders[holder_index].disk = disk;
            next.holders[holder_index].is_named[index] |=
                is_named_late && holder.replies[index].is_none();
            next.holders[holder_index].replies[index] = holder.replies[index].or(reply);
            let replies: Vec<_> = next.holders.iter().filter_map(|h| h.replies[index]).collect();
            if replies.len() == self.bounds.quorum {
                next.proposers[index] = self.finish_phase(request, &replies);
                let is_sending = matches!(next.proposers[index], Proposer::Sending(_));
                for holder in &mut next.holders {
                    holder.replies[index] = None;
                    holder.is_named[index] &= is_sending;
                }
            }
            output.push((Step::Deliver(request), next));
        }
    }

    fn start_proposer(&mut self, state: &State, index: usize, output: &mut Vec<(Step, State)>) {
        let rank = if self.has_mutation(Mutation::ReuseBallot) { 0 } else { index as u8 };
        let ballot = (rank + 1) * BALLOTS_PER_PROPOSER;
        let decided = self.list_decided(state);
        for (own, preferred) in self.list_proposals(decided) {
            let partner = self.decrees[preferred].find_partner(&self.descriptors[own]);
            let partner = partner.map(|partner| {
                let is_partner = |id: &Id| self.descriptors[*id].get_id() == partner.get_id();
                (0..).find(is_partner).expect("a partner is a decided descriptor")
            });
            let request = Request::Prepare { ballot, own, partner, preferred };
            // The survey may miss any holders. Which restored ones it names is all that matters.
            for surveyed in 0..1u32 << state.holders.len() {
                let is_surveyed = |slot: &usize| surveyed >> slot & 1 == 1;
                let slots: Vec<_> = (0..state.holders.len()).filter(is_surveyed).collect();
                if !slots.iter().all(|slot| state.holders[*slot].is_restored) {
                    continue;
                }
                let holders = slots.iter().map(|slot| (Role::Restored, Incarnation(*slot as u64)));
                let voters = self.get_quorum_rule().select_voters(&holders.collect::<Vec<_>>());
                let mut next = state.clone();
                next.proposers[index] = Proposer::Sending(request);
                for (slot, holder) in (0..).zip(&mut next.holders) {
                    holder.is_named[index] =
                        voters.get_minimum_role(Incarnation(slot)) == Role::Restored;
                }
                output.push((Step::Start(request), next));
            }
        }
    }

    fn describe_descriptor(&self, id: Id) -> String {
        describe_descriptor(&self.descriptors[id])
    }

    fn describe_decree(&self, id: Id) -> String {
        let successors = self.decrees[id].successors.iter();
        successors.map(|next| describe_descriptor(next)).collect::<Vec<_>>().join(" + ")
    }
}

/// Returns the instance and the decree of each proposer that has a quorum of acceptances.
fn list_decisions(state: &State) -> impl Iterator<Item = (Id, Id)> {
    state.proposers.into_iter().filter_map(|proposer| match proposer {
        Proposer::Decided { own, decree } => Some((own, decree)),
        _ => None,
    })
}

/// All slots are alike, so every holder acts as that of the first.
fn get_role(region: &Region) -> Role {
    let slot = &region.descriptor.slots[0];
    region.get_role(slot.contact.id, slot.incarnation)
}

/// Applies `vote` to the instance of `own`, and atomically to that of `partner`.
fn cast_votes(
    disk: &mut Disk,
    own: &Arc<Descriptor>,
    partner: Option<&Arc<Descriptor>>,
    vote: impl FnOnce(&mut [paxos::Acceptor]) -> Result<Promise, Ballot>,
) -> Option<Promise> {
    let instances: Vec<_> = [own].into_iter().chain(partner).collect();
    let mut acceptors = Vec::new();
    for descriptor in &instances {
        let region = disk.find_region(descriptor)?;
        (get_role(region) >= Role::Restored).then_some(())?;
        acceptors.push(region.acceptor.clone());
    }
    let promise = vote(&mut acceptors).ok()?;
    for (descriptor, acceptor) in instances.into_iter().zip(acceptors) {
        disk.find_region(descriptor)?.acceptor = acceptor;
    }
    Some(promise)
}

impl Model for DecisionModel {
    type State = State;
    type Action = Action;

    fn create_initial_state(&mut self) -> State {
        let holder = Holder {
            disk: self.initial_disk,
            replies: [None; MAX_PROPOSER_COUNT],
            is_restored: false,
            read_vote: None,
            is_named: [false; MAX_PROPOSER_COUNT],
        };
        State {
            holders: vec![holder; self.bounds.holder_count],
            proposers: [Proposer::Idle; MAX_PROPOSER_COUNT],
            old_disk_count: 0,
            declaration: None,
        }
    }

    fn list_transitions(&mut self, state: &State) -> Vec<(Action, State)> {
        let mut output = Vec::new();
        for index in 0..self.bounds.proposer_count {
            match state.proposers[index] {
                Proposer::Idle => self.start_proposer(state, index, &mut output),
                _ => self.advance_proposer(state, index, &mut output),
            }
        }
        let decided = self.list_decided(state);
        let published = decided[self.initial_descriptors.len()..].iter().chain(&state.declaration);
        let may_read_votes = self.bounds.properties.contains(&NO_FALSE_SPLIT)
            && (self.has_mutation(Mutation::ReadUndecidedVotes)
                || self.find_first_decree(state).is_some());
        for (index, holder) in state.holders.iter().enumerate() {
            for request in published.clone().map(|descriptor| Request::Publish(*descriptor)) {
                let mut next = state.clone();
                next.holders[index].disk = self.deliver_request(holder.disk, request).0;
                output.push((Step::Deliver(request), next));
            }
            if state.old_disk_count < self.bounds.old_disk_count
                && holder.disk != self.restored_disk
            {
                let mut next = State { old_disk_count: state.old_disk_count + 1, ..state.clone() };
                next.holders[index] = Holder {
                    disk: self.restored_disk,
                    is_restored: self.bounds.detects_restores,
                    is_named: [false; MAX_PROPOSER_COUNT],
                    ..*holder
                };
                output.push((Step::RestoreOldDisk, next));
            }
            let parent = &self.descriptors[self.initial_descriptors[0]];
            if may_read_votes
                && holder.read_vote.is_none()
                && let Some(region) = self.disks[holder.disk].find_remainder(parent)
            {
                let vote =
                    self.promises.intern_value(vec![region.acceptor.get_accepted().cloned()]);
                let mut next = state.clone();
                next.holders[index].read_vote = Some((get_role(region), vote));
                output.push((Step::ReadVote, next));
            }
        }
        if let Some(extent) = self.bounds.declaration.filter(|_| state.declaration.is_none()) {
            for &lost in &self.initial_descriptors {
                // The operator's peer may reach no holder that knows a successor of `lost`.
                let rectangle = match extent {
                    Declaration::AdjacentRanges => Rectangle::default(),
                    Declaration::OneRange => self.descriptors[lost].get_rectangle(),
                };
                let id = self.descriptors.intern_value(Arc::new(create_descriptor(rectangle, 1)));
                let next = State { declaration: Some(id), ..state.clone() };
                output.push((Step::DeclareLoss(id), next));
            }
        }
        output.iter_mut().for_each(|(_, next)| next.holders.sort_unstable());
        output.into_iter().map(|(step, next)| (Action(step), next)).collect()
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let is_fork = |(own, decree): (Id, Id), (other_own, other): (Id, Id)| {
            let mut merged = self.decrees[decree].merged.iter().flatten();
            decree != other
                && (own == other_own || merged.any(|parent| *parent == self.descriptors[other_own]))
        };
        let has_fork = list_decisions(state)
            .any(|first| list_decisions(state).any(|second| is_fork(first, second)));
        if has_fork && self.bounds.properties.contains(&NO_FORK) {
            return Some(NO_FORK);
        }
        if self
            .find_read_split(state)
            .is_some_and(|split| Some(&split) != self.find_first_decree(state))
        {
            return Some(NO_FALSE_SPLIT);
        }
        let known = self.list_decided(state).into_iter().chain(state.declaration);
        let disk = known.fold(self.initial_disk, |disk, descriptor| {
            self.deliver_request(disk, Request::Publish(descriptor)).0
        });
        (self.disks[disk].has_partial_region()
            && self.bounds.properties.contains(&NO_ORPHANED_KEYS))
        .then_some(NO_ORPHANED_KEYS)
    }

    fn record_witnesses(&self, state: &State, witnesses: &mut BTreeSet<&'static str>) {
        let mut record_if = |is_true: bool, name| witnesses.extend(is_true.then_some(name));
        for (index, (own, id)) in list_decisions(state).enumerate() {
            let decree = &self.decrees[id];
            let is_repeated = list_decisions(state).take(index).any(|(_, other)| other == id);
            record_if(decree.successors.len() > 1, "split decided");
            record_if(decree.merged.is_some(), "merge decided");
            record_if(
                decree.merged.iter().flatten().any(|parent| parent.is_partition()),
                "partitions merged",
            );
            record_if(
                decree.successors[0].hashes.get_depth() > self.descriptors[own].hashes.get_depth(),
                "partitioned",
            );
            record_if(is_repeated, "decree decided twice");
            record_if(is_repeated && decree.merged.is_some(), "merge decided twice");
            record_if(!self.initial_descriptors.contains(&own), "successor's successor decided");
            record_if(state.old_disk_count > 0, "decision with an old disk");
        }
        record_if(self.find_read_split(state).is_some(), "split read from the votes");
        let is_restored_voter = |holder: &Holder| {
            (0..MAX_PROPOSER_COUNT)
                .any(|index| holder.is_named[index] && holder.replies[index].is_some())
        };
        record_if(state.holders.iter().any(is_restored_voter), "vote of a restored holder");
        record_if(state.proposers.contains(&Proposer::Abandoned), "proposal abandoned");
        let has_partial_region = |holder: &Holder| self.disks[holder.disk].has_partial_region();
        record_if(state.holders.iter().any(has_partial_region), "partial region");
    }

    fn describe_action(&self, _state: &State, Action(step): Action) -> String {
        let describe_request = |request| match request {
            Request::Publish(descriptor) => {
                format!("publish {}", self.describe_descriptor(descriptor))
            }
            Request::Prepare { ballot, own, partner, preferred } => format!(
                "prepare ballot {ballot} in {}, partner {}, preferring {}",
                self.describe_descriptor(own),
                partner.map_or("none".into(), |partner| self.describe_descriptor(partner)),
                self.describe_decree(preferred)
            ),
            Request::Accept { ballot, own, decree } => format!(
                "accept ballot {ballot} in {}: {}",
                self.describe_descriptor(own),
                self.describe_decree(decree)
            ),
        };
        match step {
            Step::Start(request) => format!("a proposer sends: {}", describe_request(request)),
            Step::Deliver(request) => format!("a holder handles: {}", describe_request(request)),
            Step::RestoreOldDisk => "a holder restarts with its initial disk".into(),
            Step::ReadVote => "a holder reports its vote".into(),
            Step::DeclareLoss(lost) => {
                format!("an operator declares {} lost", self.describe_descriptor(lost))
            }
        }
    }
}
