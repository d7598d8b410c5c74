//! Rows under reconfiguration: writes, reads, scans, Sync, handoff, garbage collection and purge.
//!
//! A [`Configuration`] fixes the order of a few events, and the search interleaves them with every
//! delivery of every request. A holder adopts a descriptor only with a request that it serves, or
//! to start a task. An earlier adoption would only make it refuse more, as a lost request does.

mod client;
mod configuration;
mod history;
mod maintenance;
mod peer;
mod recovery;
mod round;
mod scan;
mod script;

use std::{collections::BTreeSet, sync::Arc};

use client::Client;
pub use configuration::{
    Change, Configuration, Event, KEYS, Maintenance, Mutation, Quorums, SPARE_PEER,
};
use dorado_core::{Descriptor, Entry, Rectangle, WriteId, region::Role};
use history::{ABSENT, History, HistoryEvent, Value};
use maintenance::{Job, Task};
use peer::{Entries, Peer, Request, create_entry, list_keys};
use round::Round;
use rustc_hash::FxHashMap;
use scan::Scan;

use crate::{
    descriptors::{create_descriptor, describe_descriptor},
    holder::Disk,
    interner::{Id, Interner},
    search::Model,
};

/// Safety: each key's history is linearizable, with a scan as a read of every key that it does not
/// report missing. It stays so if any read quorum answers now. So no deleted value returns.
pub const LINEARIZABLE: &str = "reads and scans are linearizable";
/// Safety: the version that any read quorum of the newest descriptor selects has enough fragments
/// to survive the rest of the loss budget.
pub const DECODABLE: &str = "the newest version is decodable within the loss budget";
/// Liveness: wherever [`Event::Recover`] happens, the remaining holders regain a read quorum.
pub const RECOVERABLE: &str = "a range within the loss budget becomes readable again";
/// Reachability: every event of the script has happened.
pub const SCRIPT_FINISHED: &str = "script finished";

const PEER_COUNT: usize = SPARE_PEER + 1;
const CLIENT_COUNT: usize = 3;
/// A multiple of 64, so that each initial entry ends a segment of its page.
const INITIAL_WRITE_ID: Value = 64;

/// The peers, the operations and the messages in flight. Every part is interned.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    peers: [Id; PEER_COUNT],
    /// Each peer's Sync, and its other task.
    tasks: [[Option<Id>; 2]; PEER_COUNT],
    clients: [Option<Id>; CLIENT_COUNT],
    histories: [Id; KEYS.len()],
    /// The decided descriptors, oldest first.
    decided: Id,
    late_requests: Id,
    snapshot: Option<Id>,
    event_count: u8,
    /// Restarts that lost a fragment. Each uses up one unit of the loss budget.
    loss_count: u8,
    /// True if [`Event::Recover`] has ended without a read quorum.
    is_unrecoverable: bool,
}

/// One step.
#[derive(Clone, Copy)]
pub struct Action(Step);

#[derive(Clone, Copy)]
enum Step {
    Script,
    Refuse { client: u8, descriptor: Id },
    Timeout { client: u8 },
    Deliver { origin: &'static str, slot_index: u8, descriptor: Id, request: Request },
    StartTask { owner: u8, descriptor: Id, job: Job },
    FinishRound { owner: u8, job: Job },
    Local { owner: u8, descriptor: Id, request: Request },
}

impl Step {
    fn deliver(
        origin: &'static str,
        slot_index: usize,
        Round { descriptor, request, .. }: Round,
    ) -> Step {
        Step::Deliver { origin, slot_index: slot_index as u8, descriptor, request }
    }
}

type Transitions = Vec<(Step, State)>;

/// The transition system for one [`Configuration`].
pub struct ClusterModel {
    configuration: Configuration,
    initial_peers: [Id; PEER_COUNT],
    witnesses: BTreeSet<&'static str>,
    peers: Interner<Peer>,
    descriptors: Interner<Arc<Descriptor>>,
    descriptor_lists: Interner<Vec<Id>>,
    entries: Interner<Entries>,
    late_requests: Interner<BTreeSet<(Id, Request)>>,
    clients: Interner<Client>,
    scans: Interner<Scan>,
    tasks: Interner<Task>,
    histories: Interner<History>,
    // These functions are deterministic, so each runs once per input.
    outcomes: FxHashMap<(Id, Id, Request), Option<(Id, Id)>>,
    page_outcomes: FxHashMap<(Id, Round), (Id, Option<Id>)>,
    remaining_requests: FxHashMap<([Id; PEER_COUNT], Id), Id>,
    history_steps: FxHashMap<(Id, usize, HistoryEvent), Id>,
    decisions: FxHashMap<([Id; PEER_COUNT], Id, u8, usize), Option<Id>>,
}

impl ClusterModel {
    /// Starts with one range, in which peer `i` is the synced holder of slot `i`.
    pub fn new(configuration: Configuration) -> ClusterModel {
        ClusterModel {
            configuration,
            initial_peers: [0; PEER_COUNT],
            witnesses: BTreeSet::new(),
            peers: Interner::default(),
            descriptors: Interner::default(),
            descriptor_lists: Interner::default(),
            entries: Interner::default(),
            late_requests: Interner::default(),
            clients: Interner::default(),
            scans: Interner::default(),
            tasks: Interner::default(),
            histories: Interner::default(),
            outcomes: FxHashMap::default(),
            page_outcomes: FxHashMap::default(),
            remaining_requests: FxHashMap::default(),
            history_steps: FxHashMap::default(),
            decisions: FxHashMap::default(),
        }
    }

    /// Lists the deliveries of late requests.
    fn deliver_late_requests(&mut self, state: &State, output: &mut Transitions) {
        for (descriptor, request) in self.late_requests[state.late_requests].clone() {
            for slot_index in 0..self.configuration.quorums.slot_count {
                let mut next = *state;
                self.deliver_to_slot(&mut next, slot_index, descriptor, request);
                if next != *state {
                    output.push((
                        Step::deliver("a late", slot_index, Round::new(descriptor, request)),
                        next,
                    ));
                }
            }
        }
    }

    /// Drops the late requests that can change no holder any more.
    fn drop_obsolete_requests(&mut self, state: &mut State) {
        let key = (state.peers, state.late_requests);
        if !self.remaining_requests.contains_key(&key) {
            let mut remaining = self.late_requests[state.late_requests].clone();
            remaining.retain(|&(descriptor, request)| {
                (0..self.configuration.quorums.slot_count).any(|index| {
                    let mut next = *state;
                    if self.deliver_to_slot(&mut next, index, descriptor, Request::Survey).is_none()
                    {
                        return false;
                    }
                    // Within an epoch, a synced holder loses fragments but never a newer entry.
                    let adopted = next;
                    self.configuration.tracks_fragments
                        || self.deliver_to_slot(&mut next, index, descriptor, request).is_none()
                        || next != adopted
                })
            });
            self.remaining_requests.insert(key, self.late_requests.intern_value(remaining));
        }
        state.late_requests = self.remaining_requests[&key];
    }

    fn count_fragments(&self, state: &State, key: usize, entry: &Entry) -> usize {
        let fragments = state.peers.iter().flat_map(|peer| &self.peers[*peer].rows[key].fragments);
        let fragments = fragments.filter(|info| info.write_id == entry.version.write_id);
        fragments.fold(0u16, |indexes, info| indexes | 1 << info.index).count_ones() as usize
    }

    /// Checks what each read quorum of `descriptor` would answer now.
    fn check_read_quorums(&mut self, state: &State, id: Id) -> Option<&'static str> {
        let quorums = self.configuration.quorums;
        let read_slot =
            |index| self.deliver_to_slot(&mut { *state }, index, id, Request::Read(Role::Synced));
        let replies: Vec<_> = (0..quorums.slot_count).filter_map(read_slot).collect();
        let descriptor = &self.descriptors[id];
        let reports_loss = descriptor.has_open_loss;
        for key in list_keys(descriptor.get_rectangle()) {
            let mut answers: Vec<_> =
                replies.iter().map(|reply| self.entries[*reply][key]).collect();
            answers.sort_by_key(|entry| entry.map(|entry| entry.version));
            // An answer is the highest of some quorum if enough others are no higher.
            for answer in answers.iter().skip(quorums.read - 1) {
                let entry = answer.filter(|entry| !entry.is_tombstone);
                let value = entry.map_or(ABSENT, |entry| entry.version.write_id.0 as Value);
                let is_missing = reports_loss && answer.is_none();
                if !is_missing && !self.histories[state.histories[key]].allows_value(value) {
                    return Some(LINEARIZABLE);
                }
                let required_count =
                    quorums.durable_fragment_count.saturating_sub(state.loss_count.into());
                if self.configuration.tracks_fragments
                    && entry.is_some_and(|entry| {
                        self.count_fragments(state, key, &entry) < required_count
                    })
                    && self.find_newest_descriptor(state, key) == id
                {
                    return Some(DECODABLE);
                }
            }
        }
        None
    }
}

impl Model for ClusterModel {
    type State = State;
    type Action = Action;

    fn create_initial_state(&mut self) -> State {
        let Configuration { quorums, initial_key_count, .. } = self.configuration;
        let first = [Arc::new(create_descriptor(Rectangle::default(), 0))];
        self.initial_peers = std::array::from_fn(|index| {
            let mut peer = Peer::new(index);
            if index < quorums.slot_count {
                peer.disk = Disk::new_synced(&first);
                for row in &mut peer.rows[..initial_key_count] {
                    row.commit_entry(create_entry(1, INITIAL_WRITE_ID, false));
                    if self.configuration.tracks_fragments {
                        row.add_fragment(WriteId(INITIAL_WRITE_ID.into()), index as u8, 0, 0);
                    }
                }
            }
            self.peers.intern_value(peer)
        });
        let create_history =
            |key| History::new(if key < initial_key_count { INITIAL_WRITE_ID } else { ABSENT });
        let decided = first.map(|descriptor| self.descriptors.intern_value(descriptor)).to_vec();
        State {
            peers: self.initial_peers,
            histories: std::array::from_fn(|key| self.histories.intern_value(create_history(key))),
            decided: self.descriptor_lists.intern_value(decided),
            late_requests: self.late_requests.intern_value(BTreeSet::new()),
            ..State::default()
        }
    }

    fn list_transitions(&mut self, state: &State) -> Vec<(Action, State)> {
        let mut output = Vec::with_capacity(32);
        self.advance_script(state, &mut output);
        (0..CLIENT_COUNT).for_each(|index| self.advance_client(state, index, &mut output));
        self.deliver_late_requests(state, &mut output);
        let decided = self.descriptor_lists[state.decided].clone();
        for owner in 0..PEER_COUNT {
            state.tasks[owner]
                .iter()
                .flatten()
                .for_each(|task| self.advance_task(state, owner, *task, &mut output));
            decided.iter().for_each(|id| self.start_tasks(state, owner, *id, &mut output));
        }
        for (_, next) in &mut output {
            self.cancel_stale_tasks(next);
            self.drop_obsolete_requests(next);
        }
        output.into_iter().map(|(step, next)| (Action(step), next)).collect()
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        if !state.histories.iter().all(|history| self.histories[*history].is_linearizable()) {
            return Some(LINEARIZABLE);
        }
        if state.is_unrecoverable {
            return Some(RECOVERABLE);
        }
        let decided = self.descriptor_lists[state.decided].clone();
        decided.into_iter().find_map(|descriptor| self.check_read_quorums(state, descriptor))
    }

    fn record_witnesses(&self, _state: &State, witnesses: &mut BTreeSet<&'static str>) {
        if witnesses.len() < self.witnesses.len() {
            witnesses.clone_from(&self.witnesses);
        }
    }

    fn describe_action(&self, state: &State, Action(step): Action) -> String {
        let describe = |id| describe_descriptor(&self.descriptors[id]);
        match step {
            Step::Script => {
                format!("{:?}", self.configuration.script[usize::from(state.event_count)])
            }
            Step::Refuse { client, descriptor } => {
                format!(
                    "client {client} finds its version sealed or its key expired at {}",
                    describe(descriptor)
                )
            }
            Step::Timeout { client } => format!("a page of client {client} times out"),
            Step::Deliver { origin, slot_index, descriptor, request } => {
                format!(
                    "slot {slot_index} of {} handles {origin} {request:?}",
                    describe(descriptor)
                )
            }
            Step::StartTask { owner, descriptor, job } => {
                format!("peer {owner} starts {job:?} at {}", describe(descriptor))
            }
            Step::FinishRound { owner, job } => {
                format!("peer {owner} acts on the replies for {job:?}")
            }
            Step::Local { owner, descriptor, request } => {
                format!("peer {owner} runs {request:?} at {}", describe(descriptor))
            }
        }
    }
}
