//! One key under declarations and acceptances at any time, without evidence.
//!
//! Each generation is an atomic register that serves until it is fenced, which creates the archive of its holders.
//! One of them has spares, which may stop following it. Their archive appears at any time, and may become
//! unreachable again. What they last had is also the operator's backup. A merge reads and writes in separate steps,
//! so two of them can overlap. The model has no fragments.

#![cfg(test)]

use std::collections::BTreeSet;

use dorado_core::{
    Contact, Descriptor, Entry, Incarnation, PeerId, Rectangle, Version, WriteId,
    archive::{
        ArchivedKey, ArchivedReplica, HolderEvidence, MergeStep, Origin, select_settled_counter,
    },
    purge::PurgeCounters,
};
use dorado_model::search::{Model, Report, check_model};

const NO_LOST_WRITE: &str = "an acknowledged put is readable, overwritten or exportable";
const NO_UNDONE_WRITE: &str = "a read undoes no put or delete of a merged archive or its range";
const NO_OMITTED_WRITE: &str = "a merge with every holder keeps the last put";
const NO_OLDER_VALUE: &str = "a read returns an overwritten value only from an operator's backup";
const NO_ENDLESS_MERGE: &str = "a repeated merge writes nothing";
/// Spares that come and go would otherwise cause writes without end.
const MAX_LATE_WRITE_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    ArchiveRows,
    KeepTombstonesInOpenLoss,
    UseSettledCounters,
    IgnoreFirstCounter,
    RequireUnchangedKey,
    RequireOpenLoss,
    ReplaceMergedValues,
    RetractMergedValues,
    VisitKeysWithoutRows,
    HideProvisionalValues,
    ReleaseOnlyApplied,
    ReleaseOnlyAfterClosure,
    RecordClosedGeneration,
    ArchivePurgedTombstones,
    RequireHolders,
    NameSupersededGenerations,
    RecordOrigins,
    MergeAfterClosure,
    RewriteContestedKeys,
    ReplaceRetractionFirst,
    SearchAfterBase,
    ArchiveAcceptedEntries,
    RequireHoldersOfLaterGenerations,
    KeepRowsOfHigherGenerations,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Declare,
    AcceptSpares,
    Put,
    Delete,
    Import,
    Purge,
    /// Only without [`Rule::SearchAfterBase`].
    ReadArchivesEarly,
    PlanMerge,
    PlanAcceptance,
    FinishMerge,
    Close,
    MergeAndClose,
    Release,
    UpdateSpares,
    ExposeSpares,
    HideSpares,
    Fence,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Generation {
    entry: Option<Entry>,
    purged_counter: u64,
    /// The last tombstone that its holders have archived before a purge.
    purged_tombstone: Option<Entry>,
    has_open_loss: bool,
    is_fenced: bool,
    /// The last write of a client.
    last_write: Option<Entry>,
    /// True once a client has replaced an entry that it could read.
    has_overwritten: bool,
    /// The newest write of the holders that its last complete merge has found.
    newest_merged: Option<Entry>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Archive {
    generation: u32,
    settled_counter: u64,
    closed_generation: Option<u32>,
    /// The generation that has accepted its entry, or 0.
    next_generation: u32,
    has_holders: bool,
    entry: Option<Entry>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Spares {
    None,
    Following(Archive),
    Exposed(Archive),
    Hidden(Archive),
}

/// A merge that has read, and not yet written.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct PlannedWrite {
    index: usize,
    entry: Entry,
    /// The entry and the purged counter that a write outside an open loss requires.
    base: Option<(Option<Entry>, u64)>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    generations: Vec<Generation>,
    /// The archives of the fenced generations.
    archives: Vec<Archive>,
    spares: Spares,
    /// The entry that a late acceptance has archived on the range's holders.
    accepted_row: Option<Archive>,
    pending_merge: Option<PlannedWrite>,
    /// What the next merge of that generation has found before it reads the key.
    early_replicas: Option<(usize, Box<[ArchivedReplica]>)>,
    /// The writes of clients.
    writes: Vec<Entry>,
    /// True once the operator has accepted the spares, and once the backup is imported.
    has_accepted: bool,
    has_imported: bool,
    /// A bit for each generation that has deleted archived rows, and so has the only copy of their writes.
    releasing_generations: u8,
    late_write_count: u8,
    violation: Option<&'static str>,
}

#[derive(Clone, Copy, Debug)]
struct ArchiveModel {
    generation_count: usize,
    max_write_count: usize,
    omitted_rule: Option<Rule>,
    /// False if the operator neither accepts nor imports older values.
    uses_backups: bool,
    /// False if a generation may be declared by peers that do not know of the previous one. A merge may then write an
    /// older value, so only [`NO_LOST_WRITE`] is checked.
    knows_generations: bool,
}

const DEFAULT_MODEL: ArchiveModel = ArchiveModel {
    generation_count: 3,
    max_write_count: 2,
    omitted_rule: None,
    uses_backups: true,
    knows_generations: true,
};

fn start_descriptor(index: usize) -> Descriptor {
    let contact = Contact { id: PeerId([0; 16]), address: ([0; 4], 0).into() };
    Descriptor::start_generation(
        Rectangle::default(),
        index as u32,
        [(contact, Incarnation(1)); 14],
    )
}

fn start_generation(index: usize) -> Generation {
    Generation {
        entry: None,
        purged_counter: start_descriptor(index).counters.purged,
        purged_tombstone: None,
        has_open_loss: index > 0,
        is_fenced: false,
        last_write: None,
        has_overwritten: false,
        newest_merged: None,
    }
}

impl Generation {
    fn choose_version(&self, origin: Origin) -> Version {
        let counter = self.entry.map_or(0, |entry| entry.version.counter);
        Version {
            counter: counter.max(self.purged_counter) + 1,
            write_id: WriteId(7).with_origin(origin),
        }
    }
}

impl State {
    fn get_descriptor(&self, index: usize) -> Descriptor {
        let Generation { purged_counter: purged, has_open_loss, .. } = self.generations[index];
        let counters = PurgeCounters { floor: purged, sealed: purged, purged };
        Descriptor { counters, has_open_loss, ..start_descriptor(index) }
    }

    fn list_reachable_archives(&mut self) -> impl Iterator<Item = &mut Archive> {
        let spares = match &mut self.spares {
            Spares::Exposed(archive) => Some(archive),
            _ => None,
        };
        self.archives.iter_mut().chain(spares).chain(&mut self.accepted_row)
    }

    /// Returns the last write of a client in those generations up to `index` that `is_selected`.
    fn find_last_write(
        &self,
        index: usize,
        is_selected: impl Fn(&Generation) -> bool,
    ) -> Option<Entry> {
        self.generations[..=index]
            .iter()
            .rev()
            .filter(|x| is_selected(x))
            .find_map(|x| x.last_write)
    }

    /// Returns the version of the client's write that has the value of `entry`.
    fn find_original_version(&self, entry: Entry) -> Version {
        self.writes.iter().find(|write| write.value_hash == entry.value_hash).unwrap().version
    }
}

impl ArchiveModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.omitted_rule != Some(rule)
    }

    fn record_origin(&self, origin: Origin) -> Origin {
        if self.has_rule(Rule::RecordOrigins) { origin } else { Origin::Client }
    }

    fn create_archive(&self, index: usize, generation: &Generation, has_holders: bool) -> Archive {
        let settled_counter = match () {
            () if !self.has_rule(Rule::UseSettledCounters) => 0,
            () if !self.has_rule(Rule::IgnoreFirstCounter) => generation.purged_counter,
            () => select_settled_counter(index as u32, generation.purged_counter),
        };
        let entry = generation.entry.or(generation.purged_tombstone.filter(|_| has_holders));
        Archive {
            generation: index as u32,
            settled_counter,
            closed_generation: None,
            next_generation: 0,
            has_holders,
            entry,
        }
    }

    /// Returns what a merge in generation `index` finds.
    fn list_replicas(&self, state: &mut State, index: usize) -> Vec<ArchivedReplica> {
        let convert_archive = |archive: &mut Archive| {
            let Archive {
                generation, settled_counter, closed_generation, has_holders, entry, ..
            } = *archive;
            let evidence = match has_holders || !self.has_rule(Rule::RequireHolders) {
                true => HolderEvidence::COMPLETE,
                false => HolderEvidence::default(),
            };
            ArchivedReplica {
                generation,
                settled_counter,
                closed_generation,
                evidence,
                entry,
                ..Default::default()
            }
        };
        let mut replicas = Vec::from_iter(state.list_reachable_archives().map(convert_archive));
        let (generation, entry) = (index as u32, state.generations[index].purged_tombstone);
        replicas.push(ArchivedReplica { generation, entry, ..Default::default() });
        if self.has_rule(Rule::NameSupersededGenerations) && self.knows_generations {
            replicas.push(ArchivedReplica {
                generation: generation.saturating_sub(1),
                ..Default::default()
            });
        }
        replicas
    }

    fn plan_merge(
        &self,
        state: &mut State,
        index: usize,
        accepts_unconfirmed: bool,
    ) -> Option<PlannedWrite> {
        let mut replicas = self.list_replicas(state, index);
        if accepts_unconfirmed && !self.has_rule(Rule::RequireHoldersOfLaterGenerations) {
            let is_unconfirmed = |replica: &&mut ArchivedReplica| {
                (replica.generation as usize) + 1 < index && !state.generations[index - 1].is_fenced
            };
            let unconfirmed = replicas.iter_mut().filter(is_unconfirmed);
            unconfirmed.for_each(|replica| replica.evidence = HolderEvidence::COMPLETE);
        }
        self.plan_write(state, index, &replicas, accepts_unconfirmed)
    }

    fn plan_write(
        &self,
        state: &mut State,
        index: usize,
        replicas: &[ArchivedReplica],
        accepts_unconfirmed: bool,
    ) -> Option<PlannedWrite> {
        let (generation, descriptor) = (state.generations[index], state.get_descriptor(index));
        let current = generation.entry;
        let is_visited = replicas.iter().any(|replica| replica.entry.is_some())
            || current.is_some() && self.has_rule(Rule::VisitKeysWithoutRows);
        let key = ArchivedKey { replicas, current, descriptor: &descriptor, accepts_unconfirmed };
        let (entry, origin) = match key.plan_merge(|_| true).filter(|_| is_visited)? {
            MergeStep::Copy(entry)
                if !generation.has_open_loss
                    && key.has_retraction()
                    && self.has_rule(Rule::ReplaceRetractionFirst) =>
            {
                (Entry::new(entry.version, None), Origin::Archive)
            }
            MergeStep::Copy(entry) => (entry, Origin::Archive),
            MergeStep::Retract => {
                (Entry::new(descriptor.get_retraction_version(), None), Origin::Closure)
            }
        };
        let rule =
            if entry.is_tombstone { Rule::RetractMergedValues } else { Rule::ReplaceMergedValues };
        let version = match generation.has_open_loss {
            _ if current.is_some() && !self.has_rule(rule) => return None,
            true if entry.is_tombstone => descriptor.get_retraction_version(),
            true => entry.version,
            false if !self.has_rule(Rule::MergeAfterClosure) => return None,
            false => generation.choose_version(self.record_origin(origin)),
        };
        let base = (!generation.has_open_loss).then_some((current, generation.purged_counter));
        if let Some((generation, entry)) = key.find_accepted_value()
            && self.has_rule(Rule::ArchiveAcceptedEntries)
        {
            state.accepted_row = Some(Archive {
                generation,
                settled_counter: 0,
                closed_generation: state.accepted_row.and_then(|row| row.closed_generation),
                next_generation: index as u32,
                has_holders: false,
                entry: Some(entry),
            });
        }
        Some(PlannedWrite { index, entry: Entry { version, ..entry }, base })
    }

    fn write_merged_entry(
        &self,
        state: &mut State,
        PlannedWrite { index, entry, base }: PlannedWrite,
    ) {
        let generation = &mut state.generations[index];
        let is_unchanged = match base {
            Some(base) => base == (generation.entry, generation.purged_counter),
            None => generation.entry.is_none_or(|current| current.version < entry.version),
        };
        let is_sealed = base.is_none() && !generation.has_open_loss;
        if !generation.is_fenced
            && (is_unchanged || !self.has_rule(Rule::RequireUnchangedKey))
            && (!is_sealed || !self.has_rule(Rule::RequireOpenLoss))
        {
            let is_changed =
                generation.entry.is_some_and(|x| !x.is_tombstone) || !entry.is_tombstone;
            generation.entry = Some(entry);
            state.late_write_count += u8::from(base.is_some() && is_changed);
        }
    }

    fn rewrite_contested_key(&self, state: &mut State, index: usize) {
        let (replicas, descriptor) =
            (self.list_replicas(state, index), state.get_descriptor(index));
        let generation = &mut state.generations[index];
        let current = generation.entry;
        let key = ArchivedKey {
            replicas: &replicas,
            current,
            descriptor: &descriptor,
            accepts_unconfirmed: false,
        };
        let Some(entry) = key.plan_rewrite().filter(|_| self.has_rule(Rule::RewriteContestedKeys))
        else {
            return;
        };
        // A copy would only get a higher counter, without end. That fails the pending write and changes nothing else.
        if key.find_current_write().is_some_and(|x| x.get_origin() == Origin::Archive) {
            state.pending_merge.take_if(|write| write.index == index);
        } else {
            let version = generation.choose_version(self.record_origin(Origin::Archive));
            generation.entry = Some(Entry { version, ..entry });
        }
    }

    /// Takes the steps of `close-loss`.
    fn merge_and_close(&self, state: &mut State, index: usize) {
        // The last write follows the replacement of a retraction.
        for _ in 0..3 {
            if let Some(write) = self.plan_merge(state, index, false) {
                self.write_merged_entry(state, write);
            }
            state.generations[index].has_open_loss = false;
        }
        self.rewrite_contested_key(state, index);
        if self.plan_merge(state, index, false).is_some() {
            state.violation = Some(NO_ENDLESS_MERGE);
        }
        let is_complete = (state.generations.iter().enumerate()).all(|(other_index, other)| {
            other_index == index
                || state.releasing_generations >> other_index & 1 == 0
                || other.is_fenced && other_index < index
        });
        // A backup may have the write of a later generation whose row has been released, so an earlier one leaves it.
        let is_released =
            |archive: &Archive| archive.generation > 0 && archive.closed_generation.is_some();
        let is_imported =
            state.generations[index].entry.is_some_and(|x| x.get_origin() == Origin::Backup);
        let is_complete = is_complete && !(is_imported && state.archives.iter().any(is_released));
        // So does an unconfirmed write. It also leaves an accepted value whose row is unreachable.
        let is_unordered =
            is_imported || state.has_accepted && matches!(state.spares, Spares::Hidden(_));
        // A pending acceptance fails only if the newest write is confirmed. Otherwise the next merge replaces it.
        let is_unordered = is_unordered || state.pending_merge.is_some_and(|x| x.base.is_some());
        let is_complete = is_complete
            && (!is_unordered || state.generations[..index].iter().all(|x| x.is_fenced));
        // No disk has a tombstone that is purged, so a backup may undo its delete.
        let is_recorded = |write: &Entry| {
            !(state.has_imported && write.is_tombstone)
                || state.archives.iter().any(|archive| archive.entry == Some(*write))
        };
        state.generations[index].newest_merged =
            state.find_last_write(index, |x| x.is_fenced).filter(|x| is_complete && is_recorded(x));
        let has_all_archives = state.generations[..index].iter().all(|earlier| earlier.is_fenced);
        let (entry, last) =
            (state.generations[index].entry, state.find_last_write(index, |_| true));
        let is_kept = |put: Entry| entry.is_some_and(|entry| entry.value_hash == put.value_hash);
        if has_all_archives
            && is_complete
            && last.is_some_and(|put| !put.is_tombstone && !is_kept(put))
        {
            state.violation = Some(NO_OMITTED_WRITE);
        }
    }

    fn release_rows(&self, state: &mut State, index: usize) {
        self.rewrite_contested_key(state, index);
        let (replicas, mut descriptor) =
            (self.list_replicas(state, index), state.get_descriptor(index));
        let current = state.generations[index].entry;
        // A merge releases the rows of a page after its writes.
        if self.plan_merge(state, index, false).is_some() && !descriptor.has_open_loss {
            return;
        }
        descriptor.has_open_loss &= self.has_rule(Rule::ReleaseOnlyAfterClosure);
        let key = ArchivedKey {
            replicas: &replicas,
            current,
            descriptor: &descriptor,
            accepts_unconfirmed: false,
        };
        let mut redundant = key.list_redundant_writes();
        if !descriptor.has_open_loss && !self.has_rule(Rule::ReleaseOnlyApplied) {
            redundant =
                key.classify_writes().iter().map(|write| (write.0, write.1.version)).collect();
        }
        redundant.retain(|(generation, _)| (*generation as usize) < index);
        state.releasing_generations |= u8::from(!redundant.is_empty()) << index;
        let is_releasable = |archive: &&mut Archive| {
            archive.next_generation as usize <= index
                || !self.has_rule(Rule::KeepRowsOfHigherGenerations)
        };
        for archive in state.list_reachable_archives().filter(is_releasable) {
            let generation = archive.generation;
            archive.entry.take_if(|entry| redundant.contains(&(generation, entry.version)));
            if redundant.iter().any(|name| name.0 == generation)
                && self.has_rule(Rule::RecordClosedGeneration)
            {
                archive.closed_generation = archive.closed_generation.max(Some(index as u32));
            }
        }
    }

    fn apply_action(&self, mut state: State, action: Action, index: usize) -> Option<State> {
        let is_superseded = index + 1 < state.generations.len();
        let may_start_generation = !is_superseded && index + 1 < self.generation_count;
        let generation = &mut state.generations[index];
        match (action, state.spares) {
            (Action::Declare, _) if may_start_generation => {
                state.generations.push(start_generation(index + 1));
            }
            (Action::AcceptSpares, Spares::Following(archive))
                if may_start_generation
                    && archive.generation as usize == index
                    && !generation.has_open_loss =>
            {
                // Its first purge removes the tombstones of earlier generations.
                let entry = archive.entry.filter(|entry| !entry.is_tombstone);
                state.generations.push(Generation {
                    entry,
                    has_open_loss: false,
                    ..start_generation(index + 1)
                });
                state.has_accepted = true;
            }
            (Action::ExposeSpares, Spares::Following(archive) | Spares::Hidden(archive))
                if is_superseded && archive.generation as usize == index =>
            {
                state.spares = Spares::Exposed(archive);
            }
            (Action::HideSpares, Spares::Exposed(archive)) => {
                state.spares = Spares::Hidden(archive)
            }
            (Action::FinishMerge, _) => {
                let write = state.pending_merge.take().filter(|write| write.index == index)?;
                self.write_merged_entry(&mut state, write);
            }
            _ if generation.is_fenced => return None,
            (Action::Put | Action::Delete, _) if state.writes.len() < self.max_write_count => {
                let value = [state.writes.len() as u8];
                let value = matches!(action, Action::Put).then_some(&value[..]);
                let entry = Entry::new(generation.choose_version(Origin::Client), value);
                generation.has_overwritten |= !self.uses_backups && generation.entry.is_some();
                (generation.entry, generation.last_write) = (Some(entry), Some(entry));
                state.writes.push(entry);
            }
            (
                Action::Import,
                Spares::Following(archive) | Spares::Hidden(archive) | Spares::Exposed(archive),
            ) if !state.has_imported
                && (archive.generation as usize) < index
                && generation.last_write.is_none()
                && generation.entry.is_none_or(|entry| entry.is_tombstone) =>
            {
                let value = archive.entry.filter(|entry| !entry.is_tombstone)?;
                let version = generation.choose_version(self.record_origin(Origin::Backup));
                generation.entry = Some(Entry { version, ..value });
                state.generations[index..].iter_mut().for_each(|x| x.newest_merged = None);
                state.has_imported = true;
            }
            (Action::Purge, _)
                if !(generation.has_open_loss && self.has_rule(Rule::KeepTombstonesInOpenLoss)) =>
            {
                let tombstone = generation.entry.take().filter(|entry| entry.is_tombstone)?;
                generation.purged_counter = tombstone.version.counter;
                // A range that has closed no loss archives none.
                if index > 0
                    && !generation.has_open_loss
                    && self.has_rule(Rule::ArchivePurgedTombstones)
                {
                    generation.purged_tombstone = Some(tombstone);
                }
            }
            (Action::ReadArchivesEarly, _)
                if !self.has_rule(Rule::SearchAfterBase) && state.early_replicas.is_none() =>
            {
                state.early_replicas = Some((index, self.list_replicas(&mut state, index).into()));
            }
            (Action::PlanMerge | Action::PlanAcceptance, _) if state.pending_merge.is_none() => {
                let is_accepted = matches!(action, Action::PlanAcceptance);
                state.pending_merge = Some(match state.early_replicas.take_if(|x| x.0 == index) {
                    Some((_, replicas)) => {
                        self.plan_write(&mut state, index, &replicas, is_accepted)?
                    }
                    None => self.plan_merge(&mut state, index, is_accepted)?,
                });
                state.has_accepted |= is_accepted;
            }
            (Action::Close, _) if generation.has_open_loss && !state.has_accepted => {
                generation.has_open_loss = false;
            }
            (Action::MergeAndClose, _) if index > 0 => self.merge_and_close(&mut state, index),
            (Action::Release, _) => self.release_rows(&mut state, index),
            (Action::UpdateSpares, Spares::None) if index + 1 < self.generation_count => {
                state.spares = Spares::Following(self.create_archive(index, generation, false));
            }
            (Action::Fence, _) if is_superseded => {
                generation.is_fenced = true;
                let archive = self.create_archive(index, generation, true);
                state.archives.extend(self.has_rule(Rule::ArchiveRows).then_some(archive));
                state.archives.sort_by_key(|archive| archive.generation);
            }
            _ => return None,
        }
        Some(state)
    }

    fn find_wrong_read(&self, state: &State, index: usize) -> Option<&'static str> {
        let generation = state.generations[index];
        let is_hidden = |entry: &Entry| {
            state.get_descriptor(index).is_provisional(entry.version)
                && self.has_rule(Rule::HideProvisionalValues)
        };
        let value = (generation.entry)
            .filter(|entry| !generation.is_fenced && !entry.is_tombstone && !is_hidden(entry))?;
        let is_newer = |write: Entry| write.version > state.find_original_version(value);
        if generation.last_write.or(generation.newest_merged).is_some_and(is_newer) {
            return Some(NO_UNDONE_WRITE);
        }
        let is_excused = state.has_imported
            || state.has_accepted && !state.get_descriptor(index).is_provisional(value.version);
        let is_older = state.find_last_write(index, |_| true).is_some_and(is_newer);
        (is_older && !is_excused).then_some(NO_OLDER_VALUE)
    }
}

impl Model for ArchiveModel {
    type State = State;
    type Action = (Action, usize);

    fn create_initial_state(&mut self) -> State {
        State {
            generations: vec![start_generation(0)],
            archives: Vec::new(),
            spares: Spares::None,
            accepted_row: None,
            pending_merge: None,
            early_replicas: None,
            writes: Vec::new(),
            has_accepted: false,
            has_imported: false,
            releasing_generations: 0,
            late_write_count: 0,
            violation: None,
        }
    }

    fn list_transitions(&mut self, state: &State) -> Vec<(Self::Action, State)> {
        use Action::*;
        let client_actions = [Put, Delete, Purge, UpdateSpares, ExposeSpares, HideSpares, Fence];
        let operator_actions = [
            Declare,
            AcceptSpares,
            Import,
            ReadArchivesEarly,
            PlanMerge,
            PlanAcceptance,
            FinishMerge,
            Close,
            MergeAndClose,
            Release,
        ];
        let mut transitions = Vec::new();
        for index in 0..state.generations.len() {
            for &action in client_actions.iter().chain(&operator_actions) {
                if !self.uses_backups && matches!(action, AcceptSpares | PlanAcceptance | Import) {
                    continue;
                }
                let next = self.apply_action(state.clone(), action, index);
                let next = next.filter(|next| next.late_write_count <= MAX_LATE_WRITE_COUNT);
                transitions.extend(next.map(|next| ((action, index), next)));
            }
        }
        transitions
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let serving = state.generations.iter().filter(|generation| !generation.is_fenced);
        let entries: Vec<_> = (serving.filter_map(|generation| generation.entry))
            .chain(state.archives.iter().filter_map(|archive| archive.entry))
            .collect();
        let last = state.find_last_write(state.generations.len() - 1, |_| true);
        let is_lost = |put: Entry| {
            !put.is_tombstone && entries.iter().all(|entry| entry.value_hash != put.value_hash)
        };
        // A put that has lost a conflict stays too, unless a client has seen and replaced the key's entry.
        let has_lost_conflict = |index: usize| {
            !self.uses_backups
                && state.generations[index].last_write.is_some_and(is_lost)
                && state.generations[index + 1..].iter().all(|later| !later.has_overwritten)
        };
        let indexes = 0..state.generations.len();
        let is_put_lost = last.is_some_and(is_lost) || indexes.clone().any(has_lost_conflict);
        (indexes.into_iter().find_map(|index| self.find_wrong_read(state, index)))
            .or(state.violation)
            .filter(|_| self.knows_generations)
            .or(is_put_lost.then_some(NO_LOST_WRITE))
    }

    fn record_witnesses(&self, state: &State, witnesses: &mut BTreeSet<&'static str>) {
        for generation in state.generations.iter().filter(|x| x.last_write.is_none()) {
            witnesses.extend(generation.entry.map(|entry| {
                match (entry.get_origin(), entry.is_tombstone) {
                    (Origin::Backup, _) => "imported value",
                    (Origin::Archive, false) => "late value",
                    (_, true) => "merged delete",
                    (_, false) => "merged value",
                }
            }));
        }
    }

    fn describe_action(&self, _: &State, (action, index): Self::Action) -> String {
        format!("{action:?} in generation {index}")
    }
}

fn run_model(model: ArchiveModel) -> Report {
    let report = check_model(model);
    println!("{model:?}: {report}");
    report
}

fn assert_properties(model: ArchiveModel) {
    let report = run_model(model);
    assert!(report.counterexample.is_none(), "{report}");
    let expected = ["imported value", "late value", "merged delete", "merged value"];
    assert_eq!(Vec::from_iter(report.witnesses), expected[usize::from(!model.uses_backups)..]);
}

#[test]
fn declarations_without_evidence_destroy_no_write() {
    assert_properties(ArchiveModel { generation_count: 2, max_write_count: 4, ..DEFAULT_MODEL });
}

#[test]
fn three_generations_with_three_writes_destroy_no_write() {
    assert_properties(ArchiveModel { max_write_count: 3, uses_backups: false, ..DEFAULT_MODEL });
}

#[test]
fn merge_that_overlaps_the_return_of_an_unknown_generation_loses_no_put() {
    let model = ArchiveModel { knows_generations: false, ..DEFAULT_MODEL };
    let report =
        run_model(ArchiveModel { omitted_rule: Some(Rule::RewriteContestedKeys), ..model });
    assert_eq!(report.counterexample.map(|found| found.property), Some(NO_LOST_WRITE));
    assert_properties(model);
}

#[test]
fn each_omitted_rule_has_a_counterexample() {
    let cases = [
        (Rule::ArchiveRows, NO_LOST_WRITE),
        (Rule::KeepTombstonesInOpenLoss, NO_UNDONE_WRITE),
        (Rule::UseSettledCounters, NO_UNDONE_WRITE),
        (Rule::IgnoreFirstCounter, NO_OMITTED_WRITE),
        (Rule::RequireUnchangedKey, NO_LOST_WRITE),
        (Rule::RequireOpenLoss, NO_UNDONE_WRITE),
        (Rule::ReplaceMergedValues, NO_UNDONE_WRITE),
        (Rule::RetractMergedValues, NO_UNDONE_WRITE),
        (Rule::VisitKeysWithoutRows, NO_UNDONE_WRITE),
        (Rule::HideProvisionalValues, NO_OLDER_VALUE),
        (Rule::ReleaseOnlyApplied, NO_LOST_WRITE),
        (Rule::ReleaseOnlyAfterClosure, NO_UNDONE_WRITE),
        (Rule::RecordClosedGeneration, NO_OMITTED_WRITE),
        (Rule::ArchivePurgedTombstones, NO_UNDONE_WRITE),
        (Rule::RequireHolders, NO_OLDER_VALUE),
        (Rule::NameSupersededGenerations, NO_OLDER_VALUE),
        (Rule::RecordOrigins, NO_UNDONE_WRITE),
        (Rule::MergeAfterClosure, NO_OMITTED_WRITE),
        (Rule::RewriteContestedKeys, NO_UNDONE_WRITE),
        (Rule::ReplaceRetractionFirst, NO_UNDONE_WRITE),
        (Rule::SearchAfterBase, NO_UNDONE_WRITE),
        (Rule::KeepRowsOfHigherGenerations, NO_UNDONE_WRITE),
    ];
    let find_property = |rule| {
        let report = run_model(ArchiveModel { omitted_rule: Some(rule), ..DEFAULT_MODEL });
        report.counterexample.map(|found| found.property)
    };
    assert_eq!(
        cases.map(|(rule, _)| (rule, find_property(rule))),
        cases.map(|(rule, expected)| (rule, Some(expected)))
    );
}

/// Fails unless `model` undoes a write without `rule`, and has every property with it.
fn assert_rule_prevents_undone_write(model: ArchiveModel, rule: Rule) {
    let report = run_model(ArchiveModel { omitted_rule: Some(rule), ..model });
    assert_eq!(report.counterexample.map(|found| found.property), Some(NO_UNDONE_WRITE));
    assert_properties(model);
}

#[test]
fn acceptance_whose_spares_stop_during_the_merge_of_returning_holders_undoes_no_delete() {
    let model = ArchiveModel { generation_count: 2, ..DEFAULT_MODEL };
    assert_rule_prevents_undone_write(model, Rule::ArchiveAcceptedEntries);
}

#[test]
fn acceptance_beside_a_merge_in_a_superseded_generation_undoes_no_delete() {
    assert_rule_prevents_undone_write(DEFAULT_MODEL, Rule::RequireHoldersOfLaterGenerations);
}
