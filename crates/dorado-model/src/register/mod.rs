//! The register of one key, with its fragments, while epochs and holders change and tombstones are purged.
//!
//! A prepare or a read is one step on a quorum. An accept reaches each holder in a step of its own, at any
//! later time of its epoch. An epoch ends on all holders at once: [`crate::cluster`] checks the fence.

mod bases;
mod client;
mod history;
mod range;

use std::collections::BTreeSet;

use dorado_core::{
    Entry, Epoch, Version, WriteId,
    purge::PurgeCounters,
    register::{Release, find_chosen_entry, find_highest_entry},
    row::RowState,
};

use self::{
    bases::BaseHistory,
    client::Client,
    history::{Call, INITIAL_VALUE, Response, Value, get_response_mask, is_linearizable},
};
pub use self::{history::Operation, range::Event};
use crate::search::Model;

/// The property that the responses, and a read at any time, have a valid order.
pub const IS_LINEARIZABLE: &str = "the calls are linearizable";
/// The property that only the loss of a disk removes a fragment of a chosen value.
pub const KEEPS_FRAGMENTS: &str = "a chosen value keeps its fragments";
/// The property on which archives and the survivors of a restore rely.
pub const KEEPS_SETTLED: &str =
    "every synced holder has each chosen version up to the settled counter";
/// The property that a write takes effect with one version, and never after a false condition.
pub const KEEPS_ABANDONED: &str = "no write id is chosen after its writer has abandoned it";
/// The property that a base stays false once its key has had a value since.
pub const ENDS_BASES: &str = "no base holds after a later value";

const INITIAL_VERSION: Version = Version { counter: 1, write_id: WriteId(INITIAL_VALUE as u64) };

/// A rule that is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A holder accepts a ballot below its promise.
    IgnorePromises,
    /// A holder accepts a ballot of an earlier epoch, whose promises it has forgotten.
    AcceptAcrossEpochs,
    /// A proposer uses the highest of unequal promises.
    UnequalPromises,
    /// An entry that Sync has copied counts as accepted.
    CountCopies,
    /// A client takes the highest entry of a quorum for chosen.
    TrustHighestEntry,
    /// A write whose outcome is unknown starts again.
    RepeatUnknownWrite,
    /// An entry does not show that it or an ancestor had a condition.
    ForgetConditions,
    /// A writer proposes a sealed tombstone.
    IgnoreSeal,
    /// A writer proposes a sealed value that is not purged.
    SealOnlyTombstones,
    /// A writer proposes a version that a purge may have forgotten.
    IgnorePurge,
    /// A writer takes the answers of a quorum for those of every holder.
    QuorumIsUnanimous,
    /// Anti-entropy spreads the highest entry, chosen or not.
    SpreadHighestEntry,
    /// Garbage collection removes pending fragments of the current epoch.
    CollectCurrentEpoch,
    /// Garbage collection removes pending fragments although the highest entry is not chosen.
    CollectBeforeDecision,
    /// A writer that has made a proposal does not store its fragments again.
    StoreOnce,
    /// A holder releases older versions when it accepts an entry.
    ReleaseOnAccept,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct RegisterModel {
    /// The holders. A majority of them is a quorum.
    pub holder_count: usize,
    /// True if the key has a value at the start.
    pub has_initial_value: bool,
    /// The operation of each client, at most 7.
    pub operations: &'static [Operation],
    /// The first clients start with a proposal whose accept was lost, so their versions share a counter.
    pub stalled_writer_count: usize,
    /// The further prepares of all clients and of maintenance together.
    pub max_prepare_count: u8,
    /// The events that end the epochs, in order.
    pub events: &'static [Event],
    /// The highest counter of a tombstone of the range's other keys. A purge can seal any version up to it.
    pub other_tombstone_counter: u64,
    /// True to store, release and collect fragments.
    pub tracks_fragments: bool,
    /// True to check every base that a client could read.
    pub tracks_bases: bool,
    /// The rule that is left out.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Holder {
    is_synced: bool,
    promised_round: u32,
    row: RowState,
}

/// The state of the range and its clients.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct State {
    /// Counts from 1, so it also selects the next event.
    epoch: Epoch,
    counters: PurgeCounters,
    settled_counter: u64,
    holders: Vec<Holder>,
    /// The accepts in flight, each with a bit for every holder that has accepted it.
    proposals: Vec<(Entry, u8)>,
    /// The ids that writers have stored at this epoch, with the index of each writer.
    stored_ids: BTreeSet<(usize, WriteId)>,
    /// The releases in flight.
    releases: Vec<Release>,
    /// The ids that writers have given up, in ascending order.
    abandoned_ids: Vec<WriteId>,
    bases: BaseHistory,
    prepare_count: u8,
    clients: Vec<Client>,
    calls: Vec<Option<Call>>,
}

/// One step. A `mask` has a bit for each holder that answers.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the fields are indexes and masks")]
pub enum Action {
    /// A client, or else maintenance, prepares a ballot and sends its accept.
    Prepare { client: Option<usize>, mask: u8, is_retry: bool },
    /// A proposal reaches a holder.
    Accept { proposal: usize, holder: usize },
    /// A client learns that a quorum has accepted its proposal.
    Learn { client: usize },
    /// A client reads the entries of a quorum.
    Inspect { client: usize, mask: u8 },
    /// A writer learns that every holder has one entry.
    InspectAll { client: usize },
    /// A writer's release reaches every synced holder.
    Release { release: usize },
    /// Anti-entropy and garbage collection reach every holder.
    Spread,
    /// The next event ends the epoch.
    EndEpoch { holder: usize },
    /// A holder copies the entry of its sources.
    Sync { holder: usize, mask: u8 },
}

fn get_value(entry: Option<Entry>) -> Value {
    Some(entry?.get_value_version()?.write_id.0 as u8)
}

impl State {
    fn list_entries(&self, mask: u8) -> impl Iterator<Item = Option<Entry>> + Clone {
        let holders =
            self.holders.iter().enumerate().filter(move |(index, _)| mask >> index & 1 == 1);
        holders.map(|(_, holder)| holder.row.entry.filter(|entry| !self.counters.is_purged(entry)))
    }

    fn get_synced_mask(&self) -> u8 {
        self.holders
            .iter()
            .enumerate()
            .map(|(index, holder)| u8::from(holder.is_synced) << index)
            .sum()
    }

    /// Returns every set of `holder_count` synced holders.
    fn list_masks(&self, holder_count: usize) -> impl Iterator<Item = u8> {
        let synced = self.get_synced_mask();
        (0..=synced)
            .filter(move |mask| mask & !synced == 0 && mask.count_ones() as usize == holder_count)
    }
}

impl RegisterModel {
    fn get_quorum_size(&self) -> usize {
        self.holder_count / 2 + 1
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn create_initial_row(&self) -> RowState {
        let mut row = RowState::default();
        if self.has_initial_value {
            if self.tracks_fragments {
                row.add_fragment(INITIAL_VERSION.write_id, 0, 1, 0);
            }
            row.commit_entry(Entry::new(INITIAL_VERSION, Some(&[INITIAL_VALUE])));
        }
        row
    }

    /// Returns the entry that the holders of `mask` show as chosen, or with `mutation` their highest.
    fn find_entry(&self, state: &State, mask: u8, mutation: Mutation) -> Option<Option<Entry>> {
        match self.has_mutation(mutation) {
            true => Some(find_highest_entry(state.list_entries(mask))),
            false => find_chosen_entry(state.list_entries(mask), self.get_quorum_size()),
        }
    }

    fn find_chosen(&self, state: &State) -> Option<Option<Entry>> {
        find_chosen_entry(state.list_entries(state.get_synced_mask()), self.get_quorum_size())
    }

    /// Returns the steps that may be enabled in `state`.
    pub fn list_actions(&self, state: &State) -> Vec<Action> {
        let mut actions = vec![Action::Spread];
        let clients =
            (0..state.clients.len()).filter(|index| state.clients[*index] != Client::Finished);
        for mask in state.list_masks(self.get_quorum_size()) {
            actions.extend(clients.clone().map(|client| Action::Inspect { client, mask }));
            if state.prepare_count < self.max_prepare_count {
                for client in clients.clone().map(Some).chain([None]) {
                    actions.extend([false, true].map(|is_retry| Action::Prepare {
                        client,
                        mask,
                        is_retry,
                    }));
                }
            }
        }
        if state.counters.sealed > 0 {
            actions.extend(clients.clone().map(|client| Action::InspectAll { client }));
        }
        actions.extend(clients.map(|client| Action::Learn { client }));
        actions.extend((0..state.releases.len()).map(|release| Action::Release { release }));
        for holder in 0..self.holder_count {
            actions.push(Action::EndEpoch { holder });
            if state.holders[holder].is_synced {
                actions.extend(
                    (0..state.proposals.len()).map(|proposal| Action::Accept { proposal, holder }),
                );
            } else {
                // The fewest sources that meet every quorum, as when the others have old disks.
                let masks = state.list_masks(self.holder_count - self.get_quorum_size() + 1);
                actions.extend(masks.map(|mask| Action::Sync { holder, mask }));
            }
        }
        actions
    }

    /// Returns the state after `action`, unless that is disabled or changes nothing.
    pub fn apply_action(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Prepare { client, mask, is_retry } => {
                self.prepare_ballot(&mut next, client, mask, is_retry)
            }
            Action::Accept { proposal, holder } => {
                self.accept_proposal(&mut next, proposal, holder)
            }
            Action::Learn { client } => self.learn_proposal(&mut next, client),
            Action::Inspect { client, mask } => self.inspect_entries(&mut next, client, mask),
            Action::InspectAll { client } => self.inspect_all_holders(&mut next, client),
            Action::Release { release } => Self::deliver_release(&mut next, release),
            Action::Spread => self.spread_entry(&mut next),
            Action::EndEpoch { holder } => self.end_epoch(&mut next, holder),
            Action::Sync { holder, mask } => self.sync_holder(&mut next, holder, mask),
        }?;
        if let Some(chosen) = self.find_chosen(&next).filter(|_| self.tracks_bases) {
            next.bases.record_chosen(chosen, &next.counters);
        }
        (next != *state).then_some(next)
    }
}

impl Model for RegisterModel {
    type State = State;
    type Action = Action;

    fn create_initial_state(&mut self) -> State {
        let holder = Holder { is_synced: true, promised_round: 0, row: self.create_initial_row() };
        let mut state = State {
            epoch: 1,
            counters: PurgeCounters::default(),
            settled_counter: 0,
            holders: vec![holder; self.holder_count],
            proposals: Vec::new(),
            stored_ids: BTreeSet::new(),
            releases: Vec::new(),
            abandoned_ids: Vec::new(),
            bases: BaseHistory::default(),
            prepare_count: 0,
            clients: (0..)
                .zip(self.operations)
                .map(|(id, operation)| Client::new(*operation, WriteId(id)))
                .collect(),
            calls: vec![None; self.operations.len()],
        };
        let mask = state.get_synced_mask();
        for client in 0..self.stalled_writer_count {
            self.prepare_ballot(&mut state, Some(client), mask, false).expect("it is a writer");
        }
        State { proposals: Vec::new(), prepare_count: 0, ..state }
    }

    fn list_transitions(&mut self, state: &State) -> Vec<(Action, State)> {
        let apply_action = |action| {
            Some((action, self.prune_proposals(self.apply_action(state, action)?).sort_holders()))
        };
        self.list_actions(state).into_iter().filter_map(apply_action).collect()
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let chosen = self.find_chosen(state);
        let final_read = chosen.map(|entry| Call {
            operation: Operation::Read,
            predecessor_mask: get_response_mask(&state.calls),
            base_count: 0,
            response: Some(Response::Read(get_value(entry))),
        });
        let calls = [&state.calls[..], &[final_read]].concat();
        if !is_linearizable(&calls, 0, self.has_initial_value.then_some(INITIAL_VALUE), false) {
            return Some(IS_LINEARIZABLE);
        }
        let accepts_outdated_base = |mask| {
            let highest = find_highest_entry(state.list_entries(mask));
            state.bases.accepts_outdated_base(highest, &state.counters)
        };
        if self.tracks_bases && state.list_masks(self.get_quorum_size()).any(accepts_outdated_base)
        {
            return Some(ENDS_BASES);
        }
        // The mutations must violate a property that clients observe.
        if self.mutation.is_none()
            && state.abandoned_ids.contains(&chosen.flatten()?.version.write_id)
        {
            return Some(KEEPS_ABANDONED);
        }
        let version = chosen.flatten()?.get_value_version()?;
        let mut entries = state.list_entries(state.get_synced_mask());
        if matches!(self.mutation, None | Some(Mutation::SealOnlyTombstones))
            && version.counter <= state.settled_counter
            && entries.any(|entry| entry.is_none_or(|entry| entry.version < version))
        {
            return Some(KEEPS_SETTLED);
        }
        let write_id = version.write_id;
        let holders =
            state.holders.iter().filter(|holder| holder.row.find_fragment(write_id, 0).is_some());
        let losses =
            self.events[..state.epoch as usize - 1].iter().filter(|event| event.loses_disk());
        (self.tracks_fragments && holders.count() + losses.count() < self.get_quorum_size())
            .then_some(KEEPS_FRAGMENTS)
    }

    fn record_witnesses(&self, state: &State, witnesses: &mut BTreeSet<&'static str>) {
        let has_all_responses =
            get_response_mask(&state.calls).count_ones() as usize == state.calls.len();
        if has_all_responses && state.epoch as usize > self.events.len() {
            witnesses.insert("every event and response");
        }
    }

    fn describe_action(&self, state: &State, action: Action) -> String {
        let describe_entry = |entry: Entry| {
            (entry.ballot.epoch, entry.ballot.round, entry.version.counter, get_value(Some(entry)))
        };
        let entries =
            Vec::from_iter(state.list_entries(u8::MAX).map(|entry| entry.map(describe_entry)));
        format!("{action:?} with (epoch, round, counter, value) {entries:?}")
    }
}
