//! A writer's side of a register.
//!
//! A write has at most one version that may still be chosen. It takes another, with another write id, only
//! once a chosen entry shows that the first never will be. So no write takes effect twice.

use super::{Ballot, Condition};
use crate::{Entry, Epoch, Version, WriteId, purge::PurgeCounters};

/// What a chosen entry means for a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    /// It has taken effect with this version.
    Succeeded(Version),
    /// Its condition is false, and it never takes effect. The key has a value with this version, or none.
    Failed(Option<Version>),
    /// Later writes or a purge hide whether it has taken effect.
    Unknown,
}

/// The fragments that a chosen entry makes garbage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Release {
    /// Those of the versions below this entry of the write.
    OlderVersions(Entry),
    /// The pending ones with this id, which is never chosen from now on.
    Write(WriteId),
}

/// The state of one write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Proposer {
    condition: Condition,
    /// The entry to write. Its counter is 0 until the write has a version.
    entry: Entry,
    /// The last ballot at which a holder may have been asked to accept that version.
    last_ballot: Option<Ballot>,
    /// True if that version has never taken effect, and no holder has it.
    is_proposal_lost: bool,
    /// The version of a merged value that a later archive may still retract.
    provisional_version: Option<Version>,
}

impl Proposer {
    /// Starts a put of `value`, or a delete if it is `None`. `write_id` is random.
    pub fn new(condition: Condition, value: Option<&[u8]>, write_id: WriteId) -> Proposer {
        let version = match condition {
            Condition::IsBelow(version) => version,
            _ => Version { counter: 0, write_id: write_id.with_delete_mark(value.is_none()) },
        };
        Proposer {
            condition,
            entry: Entry::new(version, value),
            last_ballot: None,
            is_proposal_lost: false,
            provisional_version: None,
        }
    }

    /// Records that the key's entry with `version` is [provisional](crate::archive). A put of an equal value
    /// then replaces it, because an acknowledgement must not rest on it.
    pub fn set_provisional_version(&mut self, version: Version) {
        self.provisional_version = Some(version);
    }

    /// Returns the id under which each prepare must store the fragments.
    pub fn get_write_id(&self) -> WriteId {
        self.entry.version.write_id
    }

    /// Returns true if the write may take effect even if it gives up now.
    pub fn has_proposal(&self) -> bool {
        self.last_ballot.is_some()
    }

    /// Returns true if the write may not treat a key of an open loss as one without a value. Uploads and
    /// imports may, so that a lost range takes new readings.
    pub fn needs_known_state(&self) -> bool {
        use Condition::*;
        matches!(self.condition, IsAbsent | IsPresent | HasVersion(_))
    }

    /// Returns true if no entry can refer to the fragments that the write has stored.
    pub fn owns_fragments(&self) -> bool {
        !self.has_proposal() && !self.has_fixed_version()
    }

    /// Handles the answers to a prepare, which have `highest` and may agree on a `ballot`. Returns the entry
    /// to accept: that of the write, or else `highest` again.
    ///
    /// The write takes a version even without a ballot, so that a competing write can supersede it. It keeps
    /// that version until it has a ballot, or else a high write id would stay above every competitor's.
    pub fn propose_entry(
        &mut self,
        ballot: Option<Ballot>,
        highest: Option<Entry>,
        counters: &PurgeCounters,
    ) -> Option<Entry> {
        let counter = self.entry.version.counter;
        let may_be_superseded = counter > counters.floor
            && highest.is_none_or(|entry| entry.conditional_counter < counter);
        if self.owns_fragments() && (ballot.is_some() || !may_be_superseded) {
            let highest_counter = highest.map_or(0, |entry| entry.version.counter);
            self.entry.version.counter = counters.choose_counter(highest_counter);
        }
        let ballot = ballot?;
        if !self.may_replace(highest, counters) {
            return highest.map(|entry| entry.with_ballot(ballot));
        }
        (self.last_ballot, self.is_proposal_lost) = (Some(ballot), false);
        let counter = self.entry.version.counter;
        let conditional_counter = match self.is_conditional() {
            true => counter,
            false => highest
                .map_or(counters.purged, |entry| entry.conditional_counter)
                .min(counter.saturating_sub(1)),
        };
        Some(Entry { conditional_counter, ..self.entry.with_ballot(ballot) })
    }

    /// Returns true if the outcome for a key without an entry is known only once every holder has answered.
    pub fn needs_all_holders(&self, counters: &PurgeCounters) -> bool {
        let mut next = *self;
        self.entry.version.counter > counters.purged
            && next.handle_chosen(None, counters, WriteId::default) == Some(Decision::Unknown)
    }

    /// Handles answers at `epoch` in which every holder has `entry`. Each must be recorded as synced.
    pub fn handle_unanimous_entry(
        &mut self,
        entry: Option<Entry>,
        epoch: Epoch,
        counters: &PurgeCounters,
    ) {
        self.condition = self.condition.advance_base(entry.as_ref(), counters);
        // The accepts are fenced, and a chosen one would have left an entry that is not yet purged.
        self.is_proposal_lost |= entry.is_none()
            && self.last_ballot.is_some_and(|ballot| ballot.epoch < epoch)
            && self.entry.version.counter > counters.purged;
    }

    /// Returns true if [`Proposer::handle_chosen`] would decide the write or change its id.
    pub fn is_affected_by(&self, chosen: Option<Entry>, counters: &PurgeCounters) -> bool {
        let mut next = *self;
        next.handle_chosen(chosen, counters, WriteId::default).is_some() || next != *self
    }

    /// Handles an entry that was the last chosen one at some time during the write. Returns `None` if the
    /// write needs another ballot. It may then have another id: a new one, or that of an equal value.
    pub fn handle_chosen(
        &mut self,
        chosen: Option<Entry>,
        counters: &PurgeCounters,
        generate_id: impl FnOnce() -> WriteId,
    ) -> Option<Decision> {
        let version = self.entry.version;
        let is_unconditional = self.condition == Condition::Always;
        if chosen.is_some_and(|entry| {
            entry.version == version
                || is_unconditional && version.counter > 0 && entry.supersedes(version)
        }) {
            return Some(Decision::Succeeded(version));
        }
        if self.has_fixed_version() {
            return match self.condition.is_met(chosen.as_ref(), counters) {
                true => (!self.may_replace(chosen, counters)).then_some(Decision::Unknown),
                false => Some(Decision::Failed(chosen.as_ref().and_then(Entry::get_value_version))),
            };
        }
        if let Some(last_ballot) = self.last_ballot {
            if self.may_replace(chosen, counters) {
                return None;
            }
            match chosen {
                None if is_unconditional && self.entry.is_tombstone => {
                    return Some(Decision::Succeeded(version));
                }
                _ if self.is_proposal_lost => self.restart_write(generate_id()),
                None => return Some(Decision::Unknown),
                Some(entry)
                    if entry.version.counter > version.counter
                        || entry.is_tombstone && Some(entry.version) == version.get_successor() =>
                {
                    return Some(Decision::Unknown);
                }
                // The proposal is derived from `chosen`, and a holder may have it.
                Some(entry) if entry.ballot < last_ballot => return None,
                // The proposal is no ancestor of `chosen`, and cannot be derived from it.
                Some(_) => self.restart_write(generate_id()),
            }
        }
        if self.is_condition_met(chosen, counters) {
            return None;
        }
        match chosen {
            Some(entry) if self.condition.allows_equal_value() && self.has_value_of(&entry) => {
                (self.entry.version, self.last_ballot) = (entry.version, Some(entry.ballot));
                None
            }
            _ => Some(Decision::Failed(chosen.as_ref().and_then(Entry::get_value_version))),
        }
    }

    /// Returns what the holders may drop after [`Proposer::handle_chosen`] has returned `decision` for
    /// `chosen`. The write had `previous_id` before that call.
    pub fn find_release(
        &self,
        previous_id: WriteId,
        chosen: Option<Entry>,
        decision: Option<Decision>,
    ) -> Option<Release> {
        let is_abandoned = match decision {
            Some(decision) => decision != Decision::Unknown,
            None => self.get_write_id() != previous_id,
        };
        match chosen.filter(|entry| entry.version.write_id == previous_id) {
            Some(entry) => Some(Release::OlderVersions(entry)),
            None => is_abandoned.then_some(Release::Write(previous_id)),
        }
    }

    fn restart_write(&mut self, write_id: WriteId) {
        self.entry.version =
            Version { counter: 0, write_id: write_id.with_delete_mark(self.entry.is_tombstone) };
        (self.last_ballot, self.is_proposal_lost) = (None, false);
    }

    /// Returns true if the caller has chosen the write's version.
    pub fn has_fixed_version(&self) -> bool {
        matches!(self.condition, Condition::IsBelow(_))
    }

    /// Returns true if the write depends on the state of its key.
    pub fn is_conditional(&self) -> bool {
        self.condition != Condition::Always && !self.has_fixed_version()
    }

    fn is_condition_met(&self, current: Option<Entry>, counters: &PurgeCounters) -> bool {
        self.condition.is_met(current.as_ref(), counters)
            || current.is_some_and(|entry| {
                Some(entry.version) == self.provisional_version
                    && self.condition.allows_equal_value()
                    && self.has_value_of(&entry)
            })
    }

    fn has_value_of(&self, entry: &Entry) -> bool {
        !entry.is_tombstone && !self.entry.is_tombstone && entry.value_hash == self.entry.value_hash
    }

    /// Returns true if the write would delete a value that may be later than a [base](super::get_base) with the
    /// counter of the floor, and would leave that base true. Its last proposal already followed any lower ballot.
    fn hides_later_value(&self, current: &Entry, counters: &PurgeCounters) -> bool {
        self.entry.is_tombstone
            && !current.is_tombstone
            && self.entry.version.counter <= counters.floor
            && Some(current.ballot) > self.last_ballot
    }

    /// Returns true if the write's version may follow `current`. Only unconditional writes share a counter.
    fn may_replace(&self, current: Option<Entry>, counters: &PurgeCounters) -> bool {
        let version = self.entry.version;
        let is_next = match current {
            _ if self.has_fixed_version() => true,
            None => true,
            Some(entry) if self.hides_later_value(&entry, counters) => false,
            Some(entry) if self.is_conditional() || entry.is_conditional() => {
                entry.version.counter < version.counter
            }
            Some(entry) => entry.version < version,
        };
        // A merge of archives restores values with the versions of an earlier generation.
        let is_merged_value = self.has_fixed_version() && !self.entry.is_tombstone;
        is_next
            && (is_merged_value || !counters.is_sealed(version))
            && self.is_condition_met(current, counters)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conditional_put_whose_value_was_cleared_has_an_unknown_outcome() {
        let (counters, ballot) = (PurgeCounters::default(), Ballot { epoch: 1, round: 1 });
        let base = Entry::new(Version { counter: 1, write_id: WriteId(1) }, Some(b"base"));
        let condition = Condition::HasVersion(base.version);
        let mut proposer = Proposer::new(condition, Some(b"value"), WriteId(7));
        let version = proposer.propose_entry(Some(ballot), Some(base), &counters).unwrap().version;
        let handle_tombstone = |version| {
            let tombstone = Entry::new(version, None).with_ballot(Ballot { round: 2, ..ballot });
            proposer.clone().handle_chosen(Some(tombstone), &counters, WriteId::default)
        };
        assert_eq!(handle_tombstone(version.get_successor().unwrap()), Some(Decision::Unknown));
        let competitor = Version { write_id: WriteId(9), ..version };
        assert_eq!(handle_tombstone(competitor), Some(Decision::Failed(None)));
    }
}
