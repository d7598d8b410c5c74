//! One key under declarations at any time, without evidence.
//!
//! Each generation is an atomic register that serves until it is fenced, which creates its archive. One of them
//! has spares, which may stop following it. Their archive appears at any time, and may become unreachable
//! again. A merge reads and writes in separate steps, so two of them can overlap. The model has no fragments.

#![cfg(test)]

use std::collections::BTreeSet;

use dorado_core::{
    Contact, Descriptor, Entry, Incarnation, PeerId, Rectangle, Version, WriteId,
    archive::{ArchiveStatus, ArchivedKey, ArchivedReplica, select_settled_counter},
    purge::PurgeCounters,
};
use dorado_model::search::{Model, Report, check_model};

const NO_LOST_WRITE: &str = "an acknowledged put is readable, overwritten or exportable";
const NO_UNDONE_WRITE: &str = "a read undoes no put or delete of a registered archive or its range";
const NO_OMITTED_WRITE: &str = "a closure without a conflict keeps the last registered put";
const NO_PROVISIONAL_READ: &str = "a read in an open loss returns no overwritten value";
const NO_LATE_DELETED_VALUE: &str = "a value that was deleted before the closure is never late";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    ArchiveRows,
    KeepTombstonesInOpenLoss,
    UseSettledCounters,
    IgnoreFirstCounter,
    RequireLowerVersion,
    RequireOpenLoss,
    ReplaceMergedValues,
    RetractMergedValues,
    VisitProvisionalKeys,
    HideProvisionalValues,
    ReleaseOnlyApplied,
    ReleaseOnlyAfterClosure,
    RecordClosedGeneration,
    ArchiveConflictingDeletes,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Declare,
    Put,
    Delete,
    Purge,
    PlanMerge,
    FinishMerge,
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
    has_open_loss: bool,
    is_fenced: bool,
    /// The last write of a client.
    last_write: Option<Entry>,
    /// The write of an earlier generation, if any, that was the newest known one at the closure.
    newest_at_closure: Option<Entry>,
    /// True if a client has written after a closure, and so has overwritten what that had merged.
    has_overwritten: bool,
    /// The version of `newest_at_closure`, if the key was deleted and every earlier generation fenced.
    deleted_at_closure: Option<Version>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Spares {
    None,
    Following(ArchivedReplica),
    Exposed(ArchivedReplica),
    Hidden(ArchivedReplica),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    generations: Vec<Generation>,
    /// The archives of the fenced generations.
    archives: Vec<ArchivedReplica>,
    spares: Spares,
    /// The generation and entry of a merge that has read, and not yet written.
    pending_merge: Option<(usize, Entry)>,
    /// True once a superseded generation has deleted archived rows after a higher one began to merge. The
    /// closure of the higher one then finds no archive that records their writes.
    has_overlapping_release: bool,
    write_count: u8,
    violation: Option<&'static str>,
}

struct ArchiveModel {
    generation_count: usize,
    max_write_count: u8,
    omitted_rule: Option<Rule>,
}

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
        has_open_loss: index > 0,
        is_fenced: false,
        last_write: None,
        newest_at_closure: None,
        has_overwritten: false,
        deleted_at_closure: None,
    }
}

impl State {
    fn get_descriptor(&self, index: usize) -> Descriptor {
        let Generation { purged_counter: purged, has_open_loss, .. } = self.generations[index];
        let counters = PurgeCounters { floor: purged, sealed: purged, purged };
        Descriptor { counters, has_open_loss, ..start_descriptor(index) }
    }

    fn list_reachable_archives(&mut self) -> impl Iterator<Item = &mut ArchivedReplica> {
        let spares = match &mut self.spares {
            Spares::Exposed(archive) => Some(archive),
            _ => None,
        };
        self.archives.iter_mut().chain(spares)
    }

    fn list_replicas(&mut self) -> Vec<ArchivedReplica> {
        self.list_reachable_archives().map(|archive| *archive).collect()
    }

    /// Returns the last write of a client in the fenced generations below `index`. One that was too late
    /// for an earlier closure does not count.
    fn find_registered_write(&self, index: usize) -> Option<Entry> {
        self.generations[..index].iter().fold(None, |earlier, generation| {
            let inherited =
                if generation.has_open_loss { earlier } else { generation.newest_at_closure };
            generation.last_write.filter(|_| generation.is_fenced).or(inherited)
        })
    }
}

impl ArchiveModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.omitted_rule != Some(rule)
    }

    fn create_archive(&self, index: usize, generation: &Generation) -> ArchivedReplica {
        let settled_counter = match () {
            () if !self.has_rule(Rule::UseSettledCounters) => 0,
            () if !self.has_rule(Rule::IgnoreFirstCounter) => generation.purged_counter,
            () => select_settled_counter(index as u32, generation.purged_counter),
        };
        let (generation, entry) = (index as u32, generation.entry);
        ArchivedReplica { generation, settled_counter, closed_generation: None, entry }
    }

    fn plan_merge(&self, state: &mut State, index: usize) -> Option<Entry> {
        let (replicas, descriptor) = (state.list_replicas(), state.get_descriptor(index));
        let current = state.generations[index].entry;
        let is_visited = replicas.iter().any(|replica| replica.entry.is_some())
            || current.is_some() && self.has_rule(Rule::VisitProvisionalKeys);
        let key = ArchivedKey { replicas: &replicas, current, descriptor: &descriptor };
        key.plan_merge(|_| true).filter(|entry| {
            let rule = match entry.is_tombstone {
                true => Rule::RetractMergedValues,
                false => Rule::ReplaceMergedValues,
            };
            is_visited && (current.is_none() || self.has_rule(rule))
        })
    }

    fn write_merged_entry(&self, generation: &mut Generation, entry: Entry) {
        let is_lower = generation.entry.is_none_or(|current| current.version < entry.version);
        if (is_lower || !self.has_rule(Rule::RequireLowerVersion))
            && (generation.has_open_loss || !self.has_rule(Rule::RequireOpenLoss))
        {
            generation.entry = Some(entry);
        }
    }

    fn archive_delete(&self, state: &mut State, index: usize) {
        let (replicas, descriptor) = (state.list_replicas(), state.get_descriptor(index));
        let current = state.generations[index].entry;
        let key = ArchivedKey { replicas: &replicas, current, descriptor: &descriptor };
        let entry = key.find_conflicting_delete(|_| true);
        if entry.is_some() && self.has_rule(Rule::ArchiveConflictingDeletes) {
            let generation = index as u32;
            state.archives.push(ArchivedReplica { generation, entry, ..Default::default() });
            state.archives.sort_by_key(|archive| archive.generation);
        }
    }

    fn merge_and_close(&self, state: &mut State, index: usize) {
        let newest = state.find_registered_write(index);
        // A merged delete is a conflict, which leaves the put exportable. So is another closure without it.
        let has_conflict =
            state.generations.iter().enumerate().skip(1).any(|(other_index, other)| {
                let has_put = other_index < index && other.is_fenced && other.entry == newest;
                !other.has_open_loss && !has_put
                    || other.entry.is_some_and(|x| x.is_tombstone && Some(x) != other.last_write)
            });
        // So are the later writes of a generation that still serves, if its spares have them.
        let has_later_spares = matches!(state.spares, Spares::Exposed(archive)
            if !state.generations[archive.generation as usize].is_fenced);
        let has_all_archives = state.generations[..index].iter().all(|earlier| earlier.is_fenced);
        self.archive_delete(state, index);
        if let Some(entry) = self.plan_merge(state, index) {
            self.write_merged_entry(&mut state.generations[index], entry);
        }
        let generation = &mut state.generations[index];
        (generation.has_open_loss, generation.newest_at_closure) = (false, newest);
        if has_all_archives && generation.last_write.is_some_and(|write| write.is_tombstone) {
            generation.deleted_at_closure = newest.map(|entry| entry.version);
        }
        let is_omitted = generation.last_write.is_none()
            && newest.is_some_and(|put| {
                let is_kept = |entry: Entry| !entry.is_tombstone && entry.version >= put.version;
                !put.is_tombstone && !generation.entry.is_some_and(is_kept)
            });
        if is_omitted && !has_conflict && !has_later_spares {
            state.violation = Some(NO_OMITTED_WRITE);
        }
    }

    fn release_rows(&self, state: &mut State, index: usize) {
        let (replicas, mut descriptor) = (state.list_replicas(), state.get_descriptor(index));
        descriptor.has_open_loss &= self.has_rule(Rule::ReleaseOnlyAfterClosure);
        let current = state.generations[index].entry;
        let key = ArchivedKey { replicas: &replicas, current, descriptor: &descriptor };
        let redundant = key.list_redundant_writes();
        state.has_overlapping_release |= !redundant.is_empty()
            && (state.pending_merge.is_some_and(|merge| merge.0 > index)
                || state.generations[index + 1..].iter().any(|later| later.entry.is_some()));
        for archive in state.list_reachable_archives() {
            let generation = archive.generation;
            let is_released = |entry: &mut Entry| {
                (generation as usize) < index
                    && (redundant.contains(&(generation, entry.version))
                        || !descriptor.has_open_loss && !self.has_rule(Rule::ReleaseOnlyApplied))
            };
            if archive.entry.take_if(is_released).is_some()
                && self.has_rule(Rule::RecordClosedGeneration)
            {
                archive.closed_generation = archive.closed_generation.max(Some(index as u32));
            }
        }
    }

    fn apply_action(&self, mut state: State, action: Action, index: usize) -> Option<State> {
        let is_superseded = index + 1 < state.generations.len();
        let generation = &mut state.generations[index];
        match (action, state.spares) {
            (Action::Declare, _) if !is_superseded && index + 1 < self.generation_count => {
                state.generations.push(start_generation(index + 1));
            }
            (Action::ExposeSpares, Spares::Following(archive) | Spares::Hidden(archive))
                if is_superseded && archive.generation as usize == index =>
            {
                state.spares = Spares::Exposed(archive);
            }
            // A merge that overlaps another one is assumed to have found no archive that the other misses.
            (Action::HideSpares, Spares::Exposed(archive)) if state.pending_merge.is_none() => {
                state.spares = Spares::Hidden(archive);
            }
            (Action::FinishMerge, _) => {
                let (_, entry) = state.pending_merge.take().filter(|merge| merge.0 == index)?;
                if !generation.is_fenced {
                    self.write_merged_entry(generation, entry);
                }
            }
            _ if generation.is_fenced => return None,
            (Action::Put | Action::Delete, _) if state.write_count < self.max_write_count => {
                state.write_count += 1;
                let counter = generation.entry.map_or(0, |entry| entry.version.counter);
                let counter = counter.max(generation.purged_counter) + 1;
                let value = [state.write_count];
                let value = matches!(action, Action::Put).then_some(&value[..]);
                let entry = Entry::new(Version { counter, write_id: WriteId(1) }, value);
                generation.has_overwritten |= generation.entry.is_some();
                (generation.entry, generation.last_write) = (Some(entry), Some(entry));
            }
            (Action::Purge, _)
                if !(generation.has_open_loss && self.has_rule(Rule::KeepTombstonesInOpenLoss)) =>
            {
                let tombstone = generation.entry.take().filter(|entry| entry.is_tombstone)?;
                generation.purged_counter = tombstone.version.counter;
            }
            (Action::PlanMerge, _) if state.pending_merge.is_none() => {
                state.pending_merge = Some((index, self.plan_merge(&mut state, index)?));
            }
            (Action::MergeAndClose, _) if generation.has_open_loss => {
                self.merge_and_close(&mut state, index);
            }
            (Action::Release, _) => self.release_rows(&mut state, index),
            (Action::UpdateSpares, Spares::None) if index + 1 < self.generation_count => {
                state.spares = Spares::Following(self.create_archive(index, generation));
            }
            (Action::Fence, _) if is_superseded => {
                generation.is_fenced = true;
                let archive = self.create_archive(index, generation);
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
        let is_newer = |write: Entry| write.version > value.version;
        let mut earlier_writes = state.generations[..index].iter().filter_map(|x| x.last_write);
        // Once a higher generation has closed its loss, this one can only serve stale reads.
        let is_last = !state.has_overlapping_release
            && state.generations[index + 1..].iter().all(|later| later.has_open_loss);
        let newest = generation.last_write.or(generation.newest_at_closure.filter(|_| is_last));
        if newest.is_some_and(is_newer) {
            return Some(NO_UNDONE_WRITE);
        }
        (generation.has_open_loss && earlier_writes.any(is_newer)).then_some(NO_PROVISIONAL_READ)
    }
}

/// Checks the statuses that an export of the highest generation gives.
fn find_late_deleted_value(state: &State) -> Option<&'static str> {
    let index = state.generations.len() - 1;
    let Generation { entry: current, deleted_at_closure, .. } = state.generations[index];
    let (version, descriptor) = (deleted_at_closure?, state.get_descriptor(index));
    let key = ArchivedKey { replicas: &state.archives, current, descriptor: &descriptor };
    let is_late = |(_, entry, status): (u32, Entry, ArchiveStatus)| {
        entry.version == version && !entry.is_tombstone && status == ArchiveStatus::Late
    };
    key.classify_writes().into_iter().any(is_late).then_some(NO_LATE_DELETED_VALUE)
}

impl Model for ArchiveModel {
    type State = State;
    type Action = (Action, usize);

    fn create_initial_state(&mut self) -> State {
        State {
            generations: vec![start_generation(0)],
            archives: Vec::new(),
            spares: Spares::None,
            pending_merge: None,
            has_overlapping_release: false,
            write_count: 0,
            violation: None,
        }
    }

    fn list_transitions(&mut self, state: &State) -> Vec<(Self::Action, State)> {
        use Action::*;
        let client_actions = [Put, Delete, Purge, UpdateSpares, ExposeSpares, HideSpares, Fence];
        let operator_actions = [Declare, PlanMerge, FinishMerge, MergeAndClose, Release];
        let mut transitions = Vec::new();
        for index in 0..state.generations.len() {
            for &action in client_actions.iter().chain(&operator_actions) {
                let next = self.apply_action(state.clone(), action, index);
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
        let is_lost = |(index, generation): (usize, &Generation)| {
            generation.last_write.is_some_and(|put| {
                !put.is_tombstone
                    && entries.iter().all(|entry| entry.value_hash != put.value_hash)
                    && state.generations[index + 1..].iter().all(|later| !later.has_overwritten)
            })
        };
        let indexes = 0..state.generations.len();
        (indexes.into_iter().find_map(|index| self.find_wrong_read(state, index)))
            .or(state.generations.iter().enumerate().any(is_lost).then_some(NO_LOST_WRITE))
            .or(state.violation)
            .or_else(|| find_late_deleted_value(state))
    }

    fn record_witnesses(&self, state: &State, witnesses: &mut BTreeSet<&'static str>) {
        for generation in state.generations.iter().filter(|x| x.last_write.is_none()) {
            witnesses.extend(generation.entry.map(|entry| match entry.is_tombstone {
                true => "merged delete",
                false => "merged value",
            }));
        }
    }

    fn describe_action(&self, _: &State, (action, index): Self::Action) -> String {
        format!("{action:?} in generation {index}")
    }
}

fn run_model(generation_count: usize, max_write_count: u8, omitted_rule: Option<Rule>) -> Report {
    let report = check_model(ArchiveModel { generation_count, max_write_count, omitted_rule });
    println!("without {omitted_rule:?}: {report}");
    report
}

#[test]
fn declarations_without_evidence_destroy_no_write() {
    for (generation_count, max_write_count) in [(2, 4), (3, 3)] {
        let report = run_model(generation_count, max_write_count, None);
        assert!(report.counterexample.is_none(), "{report}");
        assert_eq!(Vec::from_iter(report.witnesses), ["merged delete", "merged value"]);
    }
}

#[test]
fn each_omitted_rule_has_a_counterexample() {
    for (rule, expected) in [
        (Rule::ArchiveRows, NO_LOST_WRITE),
        (Rule::KeepTombstonesInOpenLoss, NO_UNDONE_WRITE),
        (Rule::UseSettledCounters, NO_UNDONE_WRITE),
        (Rule::IgnoreFirstCounter, NO_OMITTED_WRITE),
        (Rule::RequireLowerVersion, NO_LOST_WRITE),
        (Rule::RequireOpenLoss, NO_UNDONE_WRITE),
        (Rule::ReplaceMergedValues, NO_UNDONE_WRITE),
        (Rule::RetractMergedValues, NO_UNDONE_WRITE),
        (Rule::VisitProvisionalKeys, NO_UNDONE_WRITE),
        (Rule::HideProvisionalValues, NO_PROVISIONAL_READ),
        (Rule::ReleaseOnlyApplied, NO_LOST_WRITE),
        (Rule::ReleaseOnlyAfterClosure, NO_UNDONE_WRITE),
        (Rule::RecordClosedGeneration, NO_UNDONE_WRITE),
        (Rule::ArchiveConflictingDeletes, NO_LATE_DELETED_VALUE),
    ] {
        let property = run_model(3, 2, Some(rule)).counterexample.map(|found| found.property);
        assert_eq!(property, Some(expected), "{rule:?}");
    }
}
