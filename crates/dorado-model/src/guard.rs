//! Guarded and unguarded writes of one key on 3 holders, while holders are replaced.
//!
//! A writer may stop at any step, as a refused or late one does. A read or an inspection of a quorum
//! is one step. So is an epoch change, whose new holder copies entries and no pending fragment.
//!
//! [`WriteKind::StoringPut`] stores on all 3 holders. As with 12, 9 and 9 of 14, its store quorum then shares a
//! holder with the intersection of any two other quorums.

use std::collections::BTreeSet;

use dorado_core::{
    Descriptor, Entry, Epoch, Rectangle, ValueHash, Version, WriteId,
    guard::{
        KeyState, choose_ballot, choose_delete_version, create_unguarded_id, get_lower_bound,
        hash_put, is_committable, is_guarded, outranks_ballot,
    },
    row::RowState,
};

use crate::{
    descriptors::create_descriptor,
    interner::{Id, Interner},
    search::Model,
};

/// Safety.
pub const KEEPS_NEWER_WRITES: &str =
    "no guarded write replaces an acknowledged write above its base";
/// Safety.
pub const KEEPS_VALUES_DELETED: &str =
    "no second version of a put outranks an acknowledged guarded delete of its first";

const SLOT_COUNT: usize = 3;
const KEY: &[u8] = b"key";
/// The ballots that a put draws before it times out.
const MAX_BALLOT_COUNT: u8 = 2;

/// What a writer sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    /// A put without a base, whose fragments no inspection finds.
    Put,
    /// The same in a single step, which keeps the model small. It also releases older fragments.
    AtomicPut,
    /// A put without a base, with its store round.
    StoringPut,
    /// A delete without a base.
    Delete,
    /// A put with a base.
    GuardedPut,
    /// A delete with a base.
    GuardedDelete,
}

/// A rule that is broken on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A write commits although its key has changed.
    NoCheckBeforeCommit,
    /// The inspection after the commit ignores pending fragments.
    IgnorePendingFragments,
    /// Every ballot is one of the first epoch.
    BallotWithoutEpoch,
    /// A put keeps its ballot however many holders change.
    BallotNeverExpires,
    /// An unguarded write may draw an id below a ballot.
    NoUnguardedFlag,
    /// An unguarded delete may draw an id above that of an unguarded put.
    NoUnguardedPutFlag,
    /// A guarded put does not wait for an unguarded put that may have the counter of its base.
    IgnoreInterveningPuts,
    /// An unguarded put repeats its commit at a later epoch without an inspection.
    IgnoreLaterBallots,
    /// A put commits a ballot whose successor takes the next counter.
    CommitAnyBallot,
    /// The inspection after the commit takes every higher entry for a successor.
    AnyEntryIsSuccessor,
    /// It takes a higher entry for a successor if that is unguarded.
    UnguardedEntryIsSuccessor,
    /// A retry adopts its earlier entry although another put has a higher ballot.
    AdoptOutbidEntry,
    /// A retry adopts its earlier entry however many holders have changed.
    AdoptExpiredEntry,
    /// A guarded delete commits although the put of its base also has a higher ballot.
    DeleteBelowIdenticalBallot,
}

/// Returns the entry of the writer with `index`. Each put has another value.
fn create_entry(version: Version, index: usize, is_delete: bool) -> Entry {
    Entry::new(version, (!is_delete).then_some(&[index as u8]))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Read,
    Store,
    Check,
    Commit,
    Verify,
    Acknowledged,
    Refused,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Writer {
    phase: Phase,
    base: Option<Version>,
    /// The hash of the value that a guarded delete has read, in a model with retries.
    base_value_hash: Option<ValueHash>,
    write_id: WriteId,
    version: Option<Version>,
    /// The epoch at which an unguarded put chose `version`.
    version_epoch: Epoch,
    /// The highest counter in the answers to the store round of an unguarded put.
    highest_counter: u64,
    ballot_count: u8,
    /// True if `version` is that of an earlier attempt.
    has_adopted: bool,
    /// A bit for each slot that has answered the present round.
    answered_slots: u8,
}

/// The holders' rows, and each writer's position.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct State {
    epoch_index: usize,
    /// The last epoch that replaced a holder, in a model with retries.
    replacement_epoch: Epoch,
    rows: [Id; SLOT_COUNT],
    writers: Vec<Id>,
}

/// The transition system.
pub struct GuardModel {
    kinds: Vec<WriteKind>,
    /// The descriptor of each epoch.
    descriptors: Vec<Descriptor>,
    mutation: Option<Mutation>,
    /// The ballot that earlier puts of the first epoch have reached.
    used_ballot: Option<WriteId>,
    has_retries: bool,
    rows: Interner<RowState>,
    writers: Interner<Writer>,
}

impl GuardModel {
    /// Returns a model with a writer for each of `kinds`, and `epoch_count` epochs.
    pub fn new(kinds: &[WriteKind], epoch_count: u64, mutation: Option<Mutation>) -> GuardModel {
        let descriptors = (1..=epoch_count)
            .map(|epoch| Descriptor { epoch, ..create_descriptor(Rectangle::default(), 0) })
            .collect();
        let (rows, writers) = Default::default();
        GuardModel {
            kinds: kinds.to_vec(),
            descriptors,
            mutation,
            used_ballot: None,
            has_retries: false,
            rows,
            writers,
        }
    }

    /// Makes earlier puts use up the committable ballots of the first epoch. The first writer is the
    /// last of those puts, and runs in a single step, which keeps the model small.
    pub fn exhaust_ballots(mut self) -> GuardModel {
        let base = KeyState::default().get_base(&self.descriptors[0]);
        while self.used_ballot.is_none_or(is_committable) {
            self.used_ballot = choose_ballot(base, &self.descriptors[0], self.used_ballot, 0);
        }
        self
    }

    /// Makes the client of the first writer, a guarded put, send it again with the same base at each epoch.
    pub fn enable_retries(self) -> GuardModel {
        GuardModel { has_retries: true, ..self }
    }

    /// Returns the version that a retry of the put with `index` and `base` may adopt.
    fn find_adoptable_version(
        &self,
        state: &State,
        index: usize,
        base: Version,
        key_state: &KeyState,
    ) -> Option<Version> {
        if !self.has_retries || index > 0 {
            return None;
        }
        let mut descriptor = self.descriptors[state.epoch_index].clone();
        if self.mutation != Some(Mutation::AdoptExpiredEntry) {
            descriptor.slots.iter_mut().for_each(|slot| slot.entry_epoch = state.replacement_epoch);
        }
        let mut entry_state = KeyState::default();
        entry_state.add_answer(key_state.entry, &[]);
        let ignores_ballots = self.mutation == Some(Mutation::AdoptOutbidEntry);
        let key_state = if ignores_ballots { &entry_state } else { key_state };
        let value_hash = create_entry(base, index, false).value_hash;
        Some(key_state.find_identical_put(KEY, base, value_hash, &descriptor)?.version)
    }

    /// Returns what the holders other than that of `silent_slot` have.
    fn inspect_quorum(&self, state: &State, silent_slot: usize) -> KeyState {
        let mut key_state = KeyState::default();
        for slot in (0..SLOT_COUNT).filter(|slot| *slot != silent_slot) {
            let row = &self.rows[state.rows[slot]];
            let write_ids: Vec<_> = row.fragments.iter().map(|info| info.write_id).collect();
            key_state.add_answer(row.entry, &write_ids);
            key_state.add_pending_writes(&row.fragments);
        }
        key_state
    }

    fn edit_row(&mut self, state: &mut State, slot: usize, edit: impl FnOnce(&mut RowState)) {
        let mut row = self.rows[state.rows[slot]].clone();
        edit(&mut row);
        row.fragments.sort_by_key(|info| info.write_id);
        state.rows[slot] = self.rows.intern_value(row);
    }

    /// Restarts the guarded put with `index` under a new ballot, unless it already has a version.
    fn draw_ballot(
        &self,
        state: &State,
        index: usize,
        writer: &mut Writer,
        competing: Option<WriteId>,
    ) {
        let has_epoch = self.mutation != Some(Mutation::BallotWithoutEpoch);
        let descriptor = &self.descriptors[if has_epoch { state.epoch_index } else { 0 }];
        let ballot = writer.base.and_then(|base| {
            let hash = hash_put(KEY, base, create_entry(base, index, false).value_hash);
            choose_ballot(base, descriptor, competing.max(self.used_ballot), hash)
        });
        writer.ballot_count += 1;
        match ballot.filter(|_| writer.version.is_none() && writer.ballot_count <= MAX_BALLOT_COUNT)
        {
            Some(ballot) => (writer.write_id, writer.phase) = (ballot, Phase::Store),
            None => writer.phase = Phase::Refused,
        }
    }

    fn check_before_commit(
        &self,
        state: &State,
        index: usize,
        writer: &mut Writer,
        key_state: &KeyState,
    ) {
        let (kind, descriptor) = (self.kinds[index], &self.descriptors[state.epoch_index]);
        let current = key_state.get_base(descriptor);
        writer.phase = Phase::Commit;
        let Some(base) = writer.base else {
            let stored_counter = std::mem::take(&mut writer.highest_counter);
            let Some(version) = writer.version else {
                let highest =
                    if kind == WriteKind::StoringPut { stored_counter } else { current.counter };
                let counter = descriptor.counters.choose_counter(highest);
                writer.version = Some(Version { counter, write_id: writer.write_id });
                writer.version_epoch = descriptor.epoch;
                return;
            };
            if stored_counter >= version.counter
                && key_state.has_later_ballot(version, writer.version_epoch, descriptor.epoch)
                && self.mutation != Some(Mutation::IgnoreLaterBallots)
            {
                writer.phase = Phase::Refused;
            }
            return;
        };
        let competing = key_state.find_competing_ballot(
            KEY,
            writer.write_id,
            writer.version,
            base,
            descriptor.epoch,
        );
        let has_successor = kind == WriteKind::GuardedPut
            && writer.version.is_some_and(|version| key_state.has_successor_of(KEY, version));
        let has_changed = current != base && Some(current) != writer.version && !has_successor;
        let adoptable = self.find_adoptable_version(state, index, base, key_state);
        if writer.has_adopted {
            if adoptable != writer.version {
                writer.phase = Phase::Refused;
            }
        } else if let (Some(version), None) = (adoptable, writer.version) {
            (writer.version, writer.write_id) = (adoptable, version.write_id);
            (writer.has_adopted, writer.phase) = (true, Phase::Store);
        } else if has_changed && self.mutation != Some(Mutation::NoCheckBeforeCommit) {
            writer.phase = Phase::Refused;
        } else if kind == WriteKind::GuardedDelete {
            if writer.version.is_none()
                && key_state.has_higher_identical_ballot(base, descriptor.epoch)
                && self.mutation != Some(Mutation::DeleteBelowIdenticalBallot)
            {
                writer.phase = Phase::Refused;
                return;
            }
            // The highest id that a delete can draw.
            writer.version.get_or_insert(choose_delete_version(base, descriptor, u64::MAX));
        } else if !is_committable(writer.write_id)
            && self.mutation != Some(Mutation::CommitAnyBallot)
        {
            self.draw_ballot(state, index, writer, None);
        } else if writer.version.is_none()
            && key_state.has_intervening_put(base, descriptor)
            && self.mutation != Some(Mutation::IgnoreInterveningPuts)
        {
            writer.phase = Phase::Check;
        } else if competing.is_some_and(|ballot| !outranks_ballot(writer.write_id, ballot)) {
            self.draw_ballot(state, index, writer, competing);
        } else {
            let bound = get_lower_bound(base, descriptor);
            writer.version.get_or_insert(Version { write_id: writer.write_id, ..bound });
        }
    }

    /// Delivers the request of the writer with `index` to `slot`, or lets it read the other slots.
    fn advance_writer(&mut self, state: &State, index: usize, slot: usize) -> Option<State> {
        let (mut next, mut writer) = (state.clone(), self.writers[state.writers[index]]);
        let (kind, key_state) = (self.kinds[index], self.inspect_quorum(state, slot));
        let epoch = self.descriptors[state.epoch_index].epoch;
        match writer.phase {
            Phase::Read if kind == WriteKind::AtomicPut => {
                let counter = key_state.entry.map_or(0, |entry| entry.version.counter) + 1;
                let version = Version { counter, write_id: create_unguarded_id(0, false) };
                for other in (0..SLOT_COUNT).filter(|other| *other != slot) {
                    self.edit_row(&mut next, other, |row| {
                        row.release_older_versions(create_entry(version, index, false))
                    });
                }
                (writer.version, writer.phase) = (Some(version), Phase::Acknowledged);
            }
            Phase::Read if !matches!(kind, WriteKind::GuardedPut | WriteKind::GuardedDelete) => {
                // Random ids are further apart than a guarded delete and its base.
                let (random, is_delete) = ((index as u64) << 40, kind == WriteKind::Delete);
                writer.write_id = match self.mutation {
                    Some(Mutation::NoUnguardedFlag) => WriteId(1),
                    Some(Mutation::NoUnguardedPutFlag) => create_unguarded_id(random, false),
                    _ => create_unguarded_id(random, is_delete),
                };
                writer.phase =
                    if kind == WriteKind::StoringPut { Phase::Store } else { Phase::Check };
            }
            Phase::Read => {
                for other in (0..SLOT_COUNT).filter(|other| *other != slot) {
                    self.edit_row(&mut next, other, |row| {
                        key_state.entry.into_iter().for_each(|entry| row.commit_entry(entry))
                    });
                }
                writer.base = Some(key_state.get_base(&self.descriptors[state.epoch_index]));
                writer.base_value_hash = (key_state.entry)
                    .filter(|_| self.has_retries && kind == WriteKind::GuardedDelete)
                    .map(|entry| entry.value_hash);
                writer.phase = Phase::Check;
                if kind == WriteKind::GuardedPut {
                    self.draw_ballot(state, index, &mut writer, None);
                }
            }
            Phase::Store | Phase::Commit => {
                let is_store = writer.phase == Phase::Store;
                // Only the rules for unguarded fragments read it, and it multiplies the states.
                let stored_epoch =
                    if self.kinds.contains(&WriteKind::StoringPut) { epoch } else { 0 };
                self.edit_row(&mut next, slot, |row| match writer.version.filter(|_| !is_store) {
                    Some(version) => row.commit_entry(create_entry(
                        version,
                        index,
                        matches!(kind, WriteKind::Delete | WriteKind::GuardedDelete),
                    )),
                    None => row.add_fragment(writer.write_id, 0, 0, stored_epoch),
                });
                writer.answered_slots |= 1 << slot;
                let is_unguarded_store = is_store && kind == WriteKind::StoringPut;
                if is_unguarded_store && let Some(entry) = self.rows[state.rows[slot]].entry {
                    writer.highest_counter = writer.highest_counter.max(entry.version.counter);
                }
                let required_count = if is_unguarded_store { SLOT_COUNT } else { SLOT_COUNT - 1 };
                if writer.answered_slots.count_ones() as usize == required_count {
                    writer.answered_slots = 0;
                    writer.phase = match kind {
                        _ if is_store => Phase::Check,
                        WriteKind::GuardedPut => Phase::Verify,
                        _ => Phase::Acknowledged,
                    };
                }
            }
            Phase::Check => self.check_before_commit(state, index, &mut writer, &key_state),
            Phase::Verify if writer.has_adopted => {
                let adoptable = self.find_adoptable_version(state, index, writer.base?, &key_state);
                writer.phase =
                    if adoptable == writer.version { Phase::Acknowledged } else { Phase::Refused };
            }
            Phase::Verify => {
                let competing = (key_state.find_competing_ballot(
                    KEY,
                    writer.write_id,
                    writer.version,
                    writer.base?,
                    epoch,
                ))
                .filter(|_| self.mutation != Some(Mutation::IgnorePendingFragments));
                let has_taken_effect = key_state.entry.map(|entry| entry.version) == writer.version
                    || key_state.has_successor_of(KEY, writer.version?)
                    || self.mutation == Some(Mutation::UnguardedEntryIsSuccessor)
                        && key_state.entry.is_some_and(|entry| {
                            Some(entry.version) > writer.version
                                && !is_guarded(entry.version.write_id, epoch)
                        });
                let is_highest = has_taken_effect && competing < Some(writer.write_id)
                    || self.mutation == Some(Mutation::AnyEntryIsSuccessor)
                        && key_state.entry?.version > writer.version?;
                writer.phase = if is_highest { Phase::Acknowledged } else { Phase::Refused };
            }
            Phase::Acknowledged | Phase::Refused => return None,
        }
        next.writers[index] = self.writers.intern_value(writer);
        Some(next)
    }

    /// Advances the first writer to its end, for each slot in turn from `first_slot` on.
    fn run_first_writer(&mut self, state: &State, first_slot: usize) -> Option<State> {
        let (mut next, mut slot) = (self.advance_writer(state, 0, first_slot)?, first_slot + 1);
        while let Some(later) = self.advance_writer(&next, 0, slot % SLOT_COUNT) {
            (next, slot) = (later, slot + 1);
        }
        Some(next)
    }

    /// Starts the next epoch. The new holder of `replaced_slot` does not hear from `silent_slot`.
    fn change_epoch(
        &mut self,
        state: &State,
        replaced_slot: Option<usize>,
        silent_slot: usize,
    ) -> State {
        let mut next = State { epoch_index: state.epoch_index + 1, ..state.clone() };
        if let Some(slot) = replaced_slot {
            let entry = self.inspect_quorum(state, silent_slot).entry;
            self.edit_row(&mut next, slot, |row| *row = RowState { entry, fragments: Vec::new() });
        }
        let expires =
            replaced_slot.is_some() && self.mutation != Some(Mutation::BallotNeverExpires);
        if self.has_retries && replaced_slot.is_some() {
            next.replacement_epoch = self.descriptors[next.epoch_index].epoch;
        }
        for index in 0..self.kinds.len() {
            let mut writer = Writer {
                answered_slots: 0,
                highest_counter: 0,
                ..self.writers[state.writers[index]]
            };
            match (writer.phase, self.kinds[index]) {
                _ if self.has_retries && index == 0 && writer.base.is_some() => {
                    writer = Writer { base: writer.base, ..Writer::default() };
                    self.draw_ballot(&next, index, &mut writer, None)
                }
                (Phase::Read | Phase::Acknowledged | Phase::Refused, _) => {}
                (_, WriteKind::GuardedPut) if expires => {
                    self.draw_ballot(&next, index, &mut writer, None)
                }
                (_, WriteKind::StoringPut | WriteKind::GuardedPut) => writer.phase = Phase::Store,
                _ => writer.phase = Phase::Check,
            }
            next.writers[index] = self.writers.intern_value(writer);
        }
        next
    }
}

/// One step.
#[derive(Clone, Copy, Debug)]
pub enum Action {
    /// A step of the writer with the first index, for the slot with the second.
    Advance(usize, usize),
    /// An epoch change, with its replaced slot and the slot that its Sync omits.
    ChangeEpoch(Option<usize>, usize),
}

impl Model for GuardModel {
    type State = State;
    type Action = Action;

    fn create_initial_state(&mut self) -> State {
        let rows = [self.rows.intern_value(RowState::default()); SLOT_COUNT];
        let writers = vec![self.writers.intern_value(Writer::default()); self.kinds.len()];
        State { epoch_index: 0, replacement_epoch: 0, rows, writers }
    }

    fn list_transitions(&mut self, state: &State) -> Vec<(Action, State)> {
        let mut transitions = Vec::new();
        for slot in 0..SLOT_COUNT {
            for index in 0..self.kinds.len() {
                let next = match index == 0 && self.used_ballot.is_some() {
                    true => self.run_first_writer(state, slot),
                    false => self.advance_writer(state, index, slot),
                };
                transitions.extend(next.map(|next| (Action::Advance(index, slot), next)));
            }
            if state.epoch_index + 1 < self.descriptors.len() {
                // The slots are symmetric, so each epoch replaces a fixed one.
                for replaced_slot in [None, Some(state.epoch_index % SLOT_COUNT)] {
                    let next = self.change_epoch(state, replaced_slot, slot);
                    transitions.push((Action::ChangeEpoch(replaced_slot, slot), next));
                }
            }
        }
        transitions
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let writers = || state.writers.iter().map(|id| self.writers[*id]);
        let is_replaced = |acknowledged: Writer| {
            writers().any(|other| match (acknowledged.version, other.base, other.version) {
                (Some(version), Some(base), Some(other_version)) => {
                    base < version && version < other_version
                }
                _ => false,
            })
        };
        let is_undone = |delete: Writer| {
            let mut entries = state.rows.iter().filter_map(|id| self.rows[*id].entry);
            entries.any(|entry| {
                delete.base_value_hash == Some(entry.value_hash)
                    && Some(entry.version) > delete.version
            })
        };
        if writers().any(|writer| writer.phase == Phase::Acknowledged && is_undone(writer)) {
            return Some(KEEPS_VALUES_DELETED);
        }
        // Of a guarded delete and a guarded put of one base, the put takes effect last.
        let mut acknowledged = writers().zip(&self.kinds).filter(|(writer, kind)| {
            writer.phase == Phase::Acknowledged && **kind != WriteKind::GuardedDelete
        });
        acknowledged.any(|(writer, _)| is_replaced(writer)).then_some(KEEPS_NEWER_WRITES)
    }

    fn record_witnesses(&self, state: &State, witnesses: &mut BTreeSet<&'static str>) {
        let is_done = state.writers.iter().all(|id| self.writers[*id].phase == Phase::Acknowledged);
        witnesses.extend(is_done.then_some("every write acknowledged"));
    }

    fn describe_action(&self, state: &State, action: Action) -> String {
        let phases: Vec<_> = state.writers.iter().map(|id| self.writers[*id].phase).collect();
        format!("{action:?} in {phases:?}")
    }
}
