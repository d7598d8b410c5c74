//! The steps that a guarded write adds to the two rounds. [`dorado_core::guard`] has their rules.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, Direction, Entry, Epoch, Key, ValueHash, Version, WriteId,
    guard::{
        KeyState, MAX_CHANGED_SLOTS, choose_ballot, choose_delete_version, count_changed_slots,
        get_lower_bound, hash_put, is_committable, outranks_ballot,
    },
    packing::Rows,
    quorum::{COMMIT_QUORUM, READ_QUORUM},
    region::Role,
    wire::Added,
};
use dorado_net::TrafficClass;

use super::{PendingWrite, span_keys, take_unrouted_writes};
use crate::{
    RequestError, Write, WriteBase,
    coordinator::Coordinator,
    quorum::{Round, RoundEvent, Superseded},
    ring::Route,
    rpc::{
        Operation,
        messages::{InspectEntries, InspectRows},
    },
};

/// The attempts for which a guarded put waits for an unguarded one, before it asks for a new epoch.
const INTERVENING_PUT_RETRY_COUNT: u32 = 2;

/// The state of one guarded write.
pub struct Guard {
    base: Version,
    pub status: GuardStatus,
    /// The descriptor at which a put drew its ballot.
    ballot_descriptor: Option<Arc<Descriptor>>,
    /// The highest ballot of another put that this one has found.
    competing_ballot: Option<WriteId>,
    /// The last epoch whose end a put has waited for.
    blocked_epoch: Option<Epoch>,
    /// The entry of an identical put with another ballot. This put stores and commits only that.
    adopted_entry: Option<Entry>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GuardStatus {
    Valid,
    /// The put has committed nothing, and starts again with a new ballot.
    NeedsBallot,
    /// The write ends with [`RequestError::Conflict`], or is refused if it is unguarded.
    Conflict,
}

impl Guard {
    pub fn new(base: Version, is_delete: bool) -> Guard {
        let status = if is_delete { GuardStatus::Valid } else { GuardStatus::NeedsBallot };
        Guard {
            base,
            status,
            ballot_descriptor: None,
            competing_ballot: None,
            blocked_epoch: None,
            adopted_entry: None,
        }
    }

    /// Returns the guard of a put of `base` that adopts `entry` without first storing a ballot of its own.
    pub fn for_adoption(base: Version, entry: Entry) -> Guard {
        Guard { adopted_entry: Some(entry), ..Guard::new(base, false) }
    }

    /// A write never has two versions, because a reader may have returned the first.
    fn abandon_ballot(&mut self, entry: Option<Entry>) {
        self.status = entry.map_or(GuardStatus::NeedsBallot, |_| GuardStatus::Conflict);
    }

    /// Ends the put with a conflict unless `state` still allows it to adopt `entry`.
    fn check_adoption(
        &mut self,
        key: &Key,
        entry: Entry,
        state: &KeyState,
        descriptor: &Descriptor,
    ) {
        if state.find_identical_put(key, self.base, entry.value_hash, descriptor) != Some(entry) {
            self.status = GuardStatus::Conflict;
        }
    }

    /// Makes the put of `ballot` wait for the next epoch, unless this one has another ballot for it.
    fn wait_if_exhausted(&mut self, ballot: WriteId, descriptor: &Descriptor) {
        // The low bits of a ballot are those of its put's hash.
        let next_ballot = choose_ballot(self.base, descriptor, self.competing_ballot, ballot.0);
        if !next_ballot.is_some_and(is_committable) {
            self.blocked_epoch = Some(descriptor.epoch);
        }
    }
}

impl PendingWrite {
    pub(super) fn get_status(&self) -> GuardStatus {
        match &self.guard {
            Some(guard) => guard.status,
            None if self.has_later_ballot => GuardStatus::Conflict,
            None => GuardStatus::Valid,
        }
    }

    /// Returns true for a guarded put that waits for the end of `epoch`.
    pub(super) fn needs_new_epoch(&self, epoch: Epoch) -> bool {
        self.guard.as_ref().is_some_and(|guard| {
            guard.status == GuardStatus::NeedsBallot && guard.blocked_epoch == Some(epoch)
        })
    }

    /// Returns true if the write inspects the holders before its commit, given the `highest_counter`
    /// of its store round. An unguarded put does so only if it repeats its rounds with a version that
    /// a guarded put may outrank.
    pub(super) fn needs_inspection(&self, highest_counter: u64) -> bool {
        let is_reached =
            |entry: Entry| !entry.is_tombstone && entry.version.counter <= highest_counter;
        self.guard.is_some() || self.entry.is_some_and(is_reached)
    }

    /// Prepares a guarded put for an attempt at `descriptor`.
    pub(super) fn update_ballot(&mut self, descriptor: &Arc<Descriptor>) {
        let Some(guard) = &mut self.guard else { return };
        if guard.status == GuardStatus::NeedsBallot {
            let value_hash = ValueHash::from_value(self.value.as_deref().unwrap_or_default());
            let hash = hash_put(&self.key, guard.base, value_hash);
            // Without a higher ballot it repeats its first one, which loses until the epoch ends.
            let ballot = (guard.adopted_entry.map(|entry| entry.version.write_id))
                .or_else(|| choose_ballot(guard.base, descriptor, guard.competing_ballot, hash))
                .or_else(|| choose_ballot(guard.base, descriptor, None, hash));
            match ballot {
                Some(ballot) => (self.write_id, guard.status) = (ballot, GuardStatus::Valid),
                None => guard.status = GuardStatus::Conflict,
            }
            guard.ballot_descriptor = Some(descriptor.clone());
        } else if let Some(earlier) = &guard.ballot_descriptor {
            // After a seal, an identical put may have committed this ballot with another counter.
            let has_sealed = earlier.counters.sealed != descriptor.counters.sealed;
            if has_sealed || count_changed_slots(earlier, descriptor) > MAX_CHANGED_SLOTS {
                guard.abandon_ballot(self.entry);
            }
        }
    }

    /// Decides from `state` whether the write may commit, and if so gives a guarded one its entry.
    pub(super) fn check_before_commit(&mut self, state: &KeyState, descriptor: &Descriptor) {
        let Some(guard) = &mut self.guard else {
            if let Some(entry) = self.entry.filter(|entry| !entry.is_tombstone) {
                self.has_later_ballot =
                    state.has_later_ballot(entry.version, self.version_epoch, descriptor.epoch);
            }
            return;
        };
        if let Some(entry) = guard.adopted_entry {
            self.entry = Some(entry);
            return guard.check_adoption(&self.key, entry, state, descriptor);
        }
        let bound = get_lower_bound(guard.base, descriptor);
        let version = match self.value {
            Some(_) => Version { write_id: self.write_id, ..bound },
            None => choose_delete_version(guard.base, descriptor, self.write_id.0),
        };
        let entry = self.entry.unwrap_or_else(|| Entry::new(version, self.value.as_deref()));
        if state.get_base(descriptor) != guard.base
            && state.entry != Some(entry)
            && !has_successor(state, &self.key, self.entry)
        {
            if self.value.is_some() && self.entry.is_none() {
                guard.adopted_entry =
                    state.find_identical_put(&self.key, guard.base, entry.value_hash, descriptor);
            }
            guard.status =
                guard.adopted_entry.map_or(GuardStatus::Conflict, |_| GuardStatus::NeedsBallot);
            return;
        }
        if self.value.is_none()
            && self.entry.is_none()
            && state.has_higher_identical_ballot(guard.base, descriptor.epoch)
        {
            guard.status = GuardStatus::Conflict;
            return;
        }
        // A ballot that was drawn at an outdated descriptor may be below its base.
        if self.value.is_some() && !outranks_ballot(self.write_id, bound.write_id) {
            return guard.abandon_ballot(self.entry);
        }
        if self.value.is_some() && !is_committable(self.write_id) {
            guard.wait_if_exhausted(self.write_id, descriptor);
            return guard.abandon_ballot(self.entry);
        }
        if self.value.is_some()
            && self.entry.is_none()
            && state.has_intervening_put(guard.base, descriptor)
        {
            // It ends only one epoch, because a put that is still running stores again at the next.
            if self.retry_count >= INTERVENING_PUT_RETRY_COUNT {
                guard.blocked_epoch.get_or_insert(descriptor.epoch);
            }
            return guard.abandon_ballot(None);
        }
        if self.value.is_some()
            && let Some(competing) = state.find_competing_ballot(
                &self.key,
                self.write_id,
                self.entry.map(|entry| entry.version),
                guard.base,
                descriptor.epoch,
            )
        {
            // A put yields once even to a lower ballot, whose put may be about to commit.
            let is_first = guard.competing_ballot.replace(competing).is_none();
            if !outranks_ballot(self.write_id, competing) || is_first && self.entry.is_none() {
                guard.wait_if_exhausted(self.write_id, descriptor);
                return guard.abandon_ballot(self.entry);
            }
        }
        self.entry = Some(entry);
    }

    /// Returns true for a guarded put that has not failed.
    pub(super) fn has_ballot(&self) -> bool {
        self.guard.is_some() && self.value.is_some() && self.get_status() == GuardStatus::Valid
    }

    /// Decides from `state` whether a guarded put that has committed may be acknowledged.
    pub(super) fn check_after_commit(&mut self, state: &KeyState, descriptor: &Descriptor) {
        let has_ballot = self.has_ballot();
        let Some(guard) = self.guard.as_mut().filter(|_| has_ballot) else { return };
        if let Some(entry) = guard.adopted_entry {
            return guard.check_adoption(&self.key, entry, state, descriptor);
        }
        let version = self.entry.map(|entry| entry.version);
        let competing = state.find_competing_ballot(
            &self.key,
            self.write_id,
            version,
            guard.base,
            descriptor.epoch,
        );
        let has_taken_effect =
            state.entry == self.entry || has_successor(state, &self.key, self.entry);
        if !has_taken_effect || competing > Some(self.write_id) {
            guard.status = GuardStatus::Conflict;
        }
    }
}

/// Returns true if `entry` is that of a put, and a write that has read it has replaced it.
fn has_successor(state: &KeyState, key: &Key, entry: Option<Entry>) -> bool {
    entry.is_some_and(|entry| !entry.is_tombstone && state.has_successor_of(key, entry.version))
}

fn list_keys(group: &[PendingWrite]) -> Rows<()> {
    group.iter().map(|write| (write.key.clone(), ())).collect()
}

impl Coordinator {
    /// Returns the entries and fragments that a commit quorum has for each key of `group`.
    pub(super) async fn inspect_group(
        &self,
        route: &Route,
        group: &[PendingWrite],
        operation: &Operation,
    ) -> Result<Vec<KeyState>, Superseded> {
        let mut round =
            Round::new(&self.ring, operation, route, "listed their writes", COMMIT_QUORUM);
        round.broadcast(InspectRows(list_keys(group), Added(Some(true))));
        let mut states = vec![KeyState::default(); group.len()];
        // A store quorum is synced at this epoch, so an unsynced holder need not be asked again.
        let mut synced_count = 0;
        while synced_count < COMMIT_QUORUM {
            if let RoundEvent::Answer(_, (Role::Synced, rows)) = round.next_event().await? {
                synced_count += 1;
                for (state, row) in states.iter_mut().zip(rows) {
                    state.add_answer(row.entry, &row.intact_writes);
                    state.add_pending_writes(&row.pending_fragments.0.unwrap_or_default());
                }
            }
        }
        Ok(states)
    }

    /// Returns the base of each of `keys`, in their order.
    pub async fn read_bases(
        self: &Arc<Self>,
        keys: &[Key],
        timeout: Duration,
    ) -> Result<Vec<WriteBase>, RequestError> {
        keys.iter().try_for_each(Key::validate)?;
        self.require_initialized()?;
        // The keys are grouped by range as their writes will be.
        let create_write = |key: &Key| {
            PendingWrite::new(0, Write { key: key.clone(), value: None }.into(), WriteId(0))
        };
        let mut group: Vec<_> = keys.iter().map(create_write).collect();
        let operation = Operation::new(&self.ring.rpc, TrafficClass::Foreground, timeout);
        let mut bases = BTreeMap::new();
        let read_groups = async {
            while !group.is_empty() {
                group.sort_by(|first, second| first.key.cmp(&second.key));
                let mut route =
                    self.ring.find_route(&span_keys(&group), Direction::Forward, &operation).await;
                let remainder = take_unrouted_writes(&route, &mut group);
                route.rectangle = span_keys(&group);
                if let Ok(group_bases) = self.read_group_bases(&route, &group, &operation).await {
                    bases.extend(group.drain(..).map(|write| write.key).zip(group_bases));
                    operation.progress.record_chunk();
                }
                group.extend(remainder);
            }
        };
        (operation.run(read_groups).await)
            .map_err(|reason| RequestError::Unavailable(format!("read failed: {reason}")))?;
        Ok(keys.iter().map(|key| bases[key]).collect())
    }

    /// Like any read, it commits an entry that fewer than a commit quorum have.
    pub(super) async fn read_group_bases(
        self: &Arc<Self>,
        route: &Route,
        group: &[PendingWrite],
        operation: &Operation,
    ) -> Result<Vec<WriteBase>, Superseded> {
        let mut round = Round::new(&self.ring, operation, route, "answered", READ_QUORUM);
        round.broadcast(InspectEntries(list_keys(group)));
        let answers = round.collect_quorum().await?;
        let (mut bases, mut uncommitted) = (Vec::new(), Vec::new());
        for (index, write) in group.iter().enumerate() {
            let entries = answers.iter().filter_map(|entries| entries.get(index));
            let mut state = KeyState::default();
            entries.clone().for_each(|entry| state.add_answer(*entry, &[]));
            if entries.filter(|entry| **entry == state.entry).count() < COMMIT_QUORUM {
                uncommitted.extend(state.entry.map(|entry| (write.key.clone(), entry)));
            }
            bases
                .push(WriteBase { version: state.get_base(&route.descriptor), entry: state.entry });
        }
        if !uncommitted.is_empty() {
            self.commit_entries(route, Rows(uncommitted), operation).await?;
        }
        Ok(bases)
    }
}
