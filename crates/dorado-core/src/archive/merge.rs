//! The rules of a merge, for one key.

use std::{cmp::Reverse, collections::BTreeSet};

use super::{ArchivedReplica, HolderEvidence, Origin, select_last_entry};
use crate::{
    Descriptor, Entry, ValueHash, Version, WriteId,
    descriptor::{compute_first_counter, find_counter_generation},
};

/// That of the tombstone which an archive implies by the absence of a key.
const IMPLIED_WRITE_ID: WriteId = WriteId(u64::MAX);

/// The relation of an archived write to the current state of its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ArchiveStatus {
    /// The next merge writes it to the range, which has an open loss.
    Mergeable,
    /// The same without an open loss.
    Late,
    /// No later write is known, but absent holders may have one. The operator must accept it.
    Unconfirmed,
    /// The range has this value, or has no value if this is a delete.
    Applied,
    /// A higher generation has a later write, or may have had one.
    Conflict,
    /// Its own generation has overwritten or deleted it, or never acknowledged it.
    Superseded,
}

/// What a merge writes for one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MergeStep {
    /// This archived value or delete.
    Copy(Entry),
    /// A tombstone, because the key's value is outdated, and the newest write is unconfirmed or undecodable.
    Retract,
}

/// One key, in its range and in the archives that were found.
#[derive(Clone, Copy)]
pub struct ArchivedKey<'a> {
    /// One for each archive that covers the key, with or without an entry.
    pub replicas: &'a [ArchivedReplica],
    /// The key's entry in the range.
    pub current: Option<Entry>,
    /// The range, at the read of `current` or later.
    pub descriptor: &'a Descriptor,
    /// True if the operator accepts unconfirmed writes, as those of a backup.
    pub accepts_unconfirmed: bool,
}

pub(super) fn get_value_hash(entry: Entry) -> Option<ValueHash> {
    (!entry.is_tombstone).then_some(entry.value_hash)
}

/// Returns true if a client has written `entry` in `generation`.
fn is_original(generation: u32, entry: Entry) -> bool {
    entry.get_origin() == Origin::Client
        && entry.version.counter > compute_first_counter(generation)
}

impl ArchivedKey<'_> {
    fn list_replicas(&self, generation: u32) -> impl Iterator<Item = &ArchivedReplica> + Clone {
        self.replicas.iter().filter(move |replica| replica.generation == generation)
    }

    /// Returns the last write of `generation`. An acknowledged one is on 9 holders, so it is the highest
    /// entry. An archive without an entry stands for a purged tombstone at its settled counter.
    pub fn find_last_write(&self, generation: u32) -> Option<Entry> {
        let entries = self.list_replicas(generation).filter_map(|replica| replica.entry);
        let highest = select_last_entry(generation, entries)
            .filter(|_| !self.is_absent_on_holders(generation));
        // Any later delete has a row or a span on the holders, so the absence of the key on a spare shows none.
        if highest.is_some_and(|entry| entry.get_origin() == Origin::Closure)
            && !self.list_replicas(generation).any(|replica| replica.may_be_purged)
        {
            return highest;
        }
        let counter = (self.list_replicas(generation))
            .filter(|replica| replica.entry.is_none() && !self.is_released(replica))
            .map(|replica| replica.settled_counter)
            .max()
            .filter(|counter| *counter >= highest.map_or(1, |entry| entry.version.counter));
        let create_tombstone =
            |counter| Entry::new(Version { counter, write_id: IMPLIED_WRITE_ID }, None);
        counter.map(create_tombstone).or(highest)
    }

    /// Returns true if a quorum of holders had no entry, so that any other row is outdated or was never
    /// acknowledged. The archive of a full holder has no settled counter that would show it.
    fn is_absent_on_holders(&self, generation: u32) -> bool {
        self.has_holder_quorum(generation)
            && (self.list_replicas(generation))
                .all(|replica| replica.entry.is_none() || replica.evidence.count_holders() == 0)
    }

    /// Returns true if `replica` may have had a row, and has none. No row is deleted while its loss is open.
    fn is_released(&self, replica: &ArchivedReplica) -> bool {
        replica.entry.is_none()
            && replica.closed_generation.is_some_and(|closed| {
                closed != self.descriptor.get_generation() || !self.descriptor.has_open_loss
            })
    }

    /// Returns the holders of the replicas of `generation` that `is_counted` selects.
    fn collect_evidence(
        &self,
        generation: u32,
        is_counted: impl Fn(&ArchivedReplica) -> bool,
    ) -> HolderEvidence {
        let get_evidence = |replica: &ArchivedReplica| match is_counted(replica) {
            true => replica.evidence,
            false => replica.evidence.without_holders(),
        };
        let evidence = self.list_replicas(generation).map(get_evidence);
        evidence.fold(HolderEvidence::default(), HolderEvidence::unite)
    }

    /// Returns the key's entry in the range, or else its last tombstone that the range has purged.
    pub fn find_current_write(&self) -> Option<Entry> {
        let purged = || self.find_last_write(self.descriptor.get_generation());
        self.current.or_else(|| purged().filter(|entry| entry.is_tombstone))
    }

    /// Does the same, or else returns the last stored write of the superseded generations after `generation`.
    fn find_later_write(&self, generation: u32) -> Option<Entry> {
        let later_generations = generation + 1..self.descriptor.get_generation();
        let generations = self.replicas.iter().map(|replica| replica.generation);
        self.find_current_write().or_else(|| {
            (BTreeSet::from_iter(generations.filter(|x| later_generations.contains(x))).into_iter())
                .rev()
                .filter_map(|later| self.find_last_write(later))
                .find(|entry| entry.version.write_id != IMPLIED_WRITE_ID)
        })
    }

    /// Returns true if the range has received the last write of `generation`, so that any remaining row is
    /// an outdated copy. A closure may have deleted that write again, and an import may have replaced its tombstone.
    fn is_exhausted(&self, generation: u32) -> bool {
        self.collect_evidence(generation, |replica| self.is_released(replica)).has_quorum()
            && match self.find_later_write(generation).map(|entry| entry.get_origin()) {
                Some(Origin::Closure) => false,
                Some(Origin::Backup) => !self.has_holder_quorum(generation),
                _ => true,
            }
    }

    /// Returns true if some replica of `generation` has its last acknowledged write.
    fn has_holder_quorum(&self, generation: u32) -> bool {
        self.collect_evidence(generation, |replica| !self.is_released(replica)).has_quorum()
    }

    /// Returns true if each known generation between `generation` and the range's has a quorum of holders.
    fn has_later_holders(&self, generation: u32) -> bool {
        let named_generations = self.replicas.iter().flat_map(|replica| {
            [replica.generation, replica.next_generation, replica.closed_generation.unwrap_or(0)]
        });
        let later_generations = generation + 1..self.descriptor.get_generation();
        let later =
            BTreeSet::from_iter(named_generations.filter(|x| later_generations.contains(x)));
        later.into_iter().all(|later| self.collect_evidence(later, |_| true).has_quorum())
    }

    /// Returns true if no absent holder of `generation`, or of a later one, can have an acknowledged write.
    pub fn is_confirmed(&self, generation: u32) -> bool {
        self.has_holder_quorum(generation) && self.has_later_holders(generation)
    }

    /// Returns true if a merge may have found a delete after `newest`, the last known write of `generation`, and
    /// released it. No disk then has that delete, so no later merge could correct an acceptance of `newest`.
    fn may_have_released_delete(&self, generation: u32, newest: Entry) -> bool {
        let has_holder = |is_counted: &dyn Fn(&ArchivedReplica) -> bool| {
            self.collect_evidence(generation, is_counted).count_holders() > 0
        };
        let is_released_by_holder = self.current.and_then(get_value_hash).is_none()
            && has_holder(&|replica| self.is_released(replica))
            && !has_holder(&|replica| replica.entry.is_some_and(|x| x.version == newest.version));
        !self.has_holder_quorum(generation)
            && (is_released_by_holder || !self.has_later_holders(generation))
    }

    /// Returns true if `archived`, the last write of `generation`, is later than what `other` stands for.
    fn supersedes(&self, (generation, archived): (u32, Entry), other: Entry) -> bool {
        let is_implied = archived.version.write_id == IMPLIED_WRITE_ID;
        if other.version <= archived.version {
            // A generation whose loss was closed without a value lacks its key too.
            let was_never_merged = is_implied
                && !self.descriptor.has_open_loss
                && other.version.counter <= compute_first_counter(generation)
                && self.list_replicas(generation).all(|replica| replica.entry.is_none());
            // A copy or a backup may stand for an earlier write than one that has been merged and released.
            let original_generation = find_counter_generation(other.version.counter);
            let is_released_later =
                |x: &ArchivedReplica| self.is_released(x) && x.closed_generation > Some(generation);
            let collect_evidence = |is_counted: &dyn Fn(&ArchivedReplica) -> bool| {
                self.collect_evidence(original_generation, is_counted)
            };
            // A release by spares alone has followed an acceptance, if the holders were merged before it.
            let is_accepted = collect_evidence(&|x| self.is_released(x)).has_quorum()
                && collect_evidence(&is_released_later).count_holders() == 0;
            let may_be_earlier = archived.get_origin() != Origin::Client
                && other.get_origin() == Origin::Client
                && self.list_replicas(original_generation).any(is_released_later)
                && !is_accepted;
            return other.version != archived.version && !was_never_merged && !may_be_earlier;
        }
        // The write that `other` stands for is among the replicas, unless it has been released.
        let may_be_released = |first_generation| {
            let has_value = |replica: &ArchivedReplica| {
                replica.entry.is_some_and(|entry| get_value_hash(entry) == get_value_hash(other))
            };
            self.replicas.iter().any(|replica| {
                replica.generation >= first_generation
                    && self.is_released(replica)
                    && (self.is_exhausted(replica.generation)
                        || !self.list_replicas(replica.generation).any(has_value))
            })
        };
        // The merge that has released an earlier generation did not know of this one, which may have an outdated copy.
        let may_be_outdated = !is_original(generation, archived)
            && self.replicas.iter().any(|x| {
                x.generation < generation
                    && self.is_released(x)
                    && x.closed_generation > Some(generation)
            });
        match other.get_origin() {
            Origin::Client => false,
            Origin::Closure => true,
            Origin::Archive if may_be_outdated => false,
            Origin::Archive if self.is_confirmed(generation) => !may_be_released(generation + 1),
            // The records of a release may be absent, so only the row of a copied value shows that it is older.
            Origin::Archive => {
                let mut entries = self.replicas.iter().filter_map(|replica| replica.entry);
                !may_be_released(generation)
                    && (other.is_tombstone
                        || entries.any(|entry| entry.value_hash == other.value_hash))
            }
            // A backup may be newer than an unconfirmed write, and may have keys that the range never had.
            Origin::Backup => {
                !is_implied && self.is_confirmed(generation) && !may_be_released(generation + 1)
            }
        }
    }

    /// Returns the newest write of the superseded generations, with the last of them that had it.
    fn find_newest_write(&self) -> Option<(u32, Entry)> {
        let generations = BTreeSet::from_iter(self.replicas.iter().map(|x| x.generation));
        let last_writes = (generations.range(..self.descriptor.get_generation()))
            .filter(|generation| !self.is_exhausted(**generation))
            .filter_map(|&generation| Some((generation, self.find_last_write(generation)?)));
        last_writes.reduce(|earlier, later| {
            // The merge that has made a copy has released most rows of its original. An acceptance releases none.
            let is_confirmed_copy = !later.1.is_tombstone
                && get_value_hash(earlier.1) == get_value_hash(later.1)
                && !self.is_confirmed(earlier.0)
                && self.is_confirmed(later.0)
                && self.collect_evidence(earlier.0, |x| self.is_released(x)).count_holders() > 0;
            // An import that has followed the purge of a client's delete is later than that delete.
            let is_deleted = later.1.get_origin() == Origin::Backup
                && (self.list_replicas(later.0).filter_map(|replica| replica.entry))
                    .any(|entry| entry.is_tombstone && is_original(later.0, entry));
            let is_superseded = self.supersedes(earlier, later.1);
            if is_superseded && !is_confirmed_copy && !is_deleted { earlier } else { later }
        })
    }

    /// Returns the same, if it is later than the current write.
    pub(super) fn find_pending_write(&self) -> Option<(u32, Entry)> {
        let purged = self.find_last_write(self.descriptor.get_generation());
        self.find_newest_write().filter(|&newest| {
            let may_be_purged =
                self.replicas.iter().any(|x| x.may_be_purged && x.generation > newest.0);
            let is_pending = |current| self.supersedes(newest, current);
            match self.current {
                Some(current) if current.get_origin() != Origin::Backup => is_pending(current),
                // A backup may have followed a delete that is purged.
                current => !may_be_purged && current.into_iter().chain(purged).all(is_pending),
            }
        })
    }

    /// Returns what a merge writes, if the key still has its current entry by then.
    pub fn plan_merge(&self, is_decodable: impl FnOnce(&Entry) -> bool) -> Option<MergeStep> {
        let (generation, newest) = self.find_pending_write()?;
        let current_hash = self.current.and_then(get_value_hash);
        let is_accepted = self.is_confirmed(generation)
            || self.accepts_unconfirmed && !self.may_have_released_delete(generation, newest);
        if self.descriptor.has_open_loss {
            // Any other entry has a version of this generation, so only a write after the closure replaces it.
            let is_lower = |current: Entry| current.version < newest.version;
            if !self.current.is_none_or(is_lower) || !self.descriptor.is_provisional(newest.version)
            {
                return None;
            }
        } else if current_hash == get_value_hash(newest) {
            return None;
        }
        let is_copied = match newest.is_tombstone {
            // An absent holder may have written the key again, so the value is given up as a loss.
            true if current_hash.is_some() => self.is_confirmed(generation),
            true => is_accepted,
            false => is_accepted && is_decodable(&newest),
        };
        match is_copied {
            true => Some(MergeStep::Copy(newest)),
            // An imported value may be the only copy, and may differ from `newest` only in its encoding.
            false if self.current.is_some_and(|entry| entry.get_origin() == Origin::Backup) => None,
            // The release of other rows ends the evidence of an implied delete, so only this tombstone records it.
            // Every archived value would supersede that of a retraction.
            false if newest.version.write_id == IMPLIED_WRITE_ID => {
                current_hash.map(|_| MergeStep::Copy(newest))
            }
            false => current_hash.map(|_| MergeStep::Retract),
        }
    }

    /// Returns true if `step` deletes the key's value, although its last write may be a value.
    pub fn is_loss(&self, step: MergeStep) -> bool {
        let is_unconfirmed_delete = |(generation, entry): (u32, Entry)| {
            entry.is_tombstone && !self.is_confirmed(generation)
        };
        step == MergeStep::Retract
            || self.current.and_then(get_value_hash).is_some()
                && self.find_pending_write().is_some_and(is_unconfirmed_delete)
    }

    /// Returns each archived write with its generation and status, newest first.
    pub fn classify_writes(&self) -> Vec<(u32, Entry, ArchiveStatus)> {
        let replicas = self.replicas.iter();
        let mut writes: Vec<_> =
            replicas.filter_map(|replica| Some((replica.generation, replica.entry?))).collect();
        writes.retain(|(generation, _)| *generation != self.descriptor.get_generation());
        writes.sort_by_key(|(generation, entry)| Reverse((*generation, entry.version)));
        writes.dedup_by_key(|(generation, entry)| (*generation, entry.version));
        let pending = self.find_pending_write();
        let classify_write = |(generation, entry): (u32, Entry)| {
            let is_applied = self.current.and_then(get_value_hash) == get_value_hash(entry);
            let is_last =
                self.find_last_write(generation).is_some_and(|x| x.version == entry.version);
            let status = match pending.filter(|(_, pending)| pending.version == entry.version) {
                _ if is_applied => ArchiveStatus::Applied,
                Some((last, _)) if !self.is_confirmed(last) => ArchiveStatus::Unconfirmed,
                Some(_) if self.descriptor.has_open_loss => ArchiveStatus::Mergeable,
                Some(_) => ArchiveStatus::Late,
                None if !is_last || self.is_exhausted(generation) => ArchiveStatus::Superseded,
                None => ArchiveStatus::Conflict,
            };
            (generation, entry, status)
        };
        writes.into_iter().map(classify_write).collect()
    }

    /// Returns the generation and version of each archived write that may be deleted without an operator
    /// naming it: one that the range has, and its predecessors. In an open loss a merge still needs them.
    pub fn list_redundant_writes(&self) -> Vec<(u32, Version)> {
        let has_state =
            |entry: Entry| self.current.and_then(get_value_hash) == get_value_hash(entry);
        // Otherwise only the row shows which write the range has, and a later archive may have an older one.
        let is_final = |generation, last: Entry| {
            self.current.is_some_and(|x| x.get_origin() == Origin::Client)
                || self.is_confirmed(generation) && is_original(generation, last)
                || self.is_exhausted(generation)
        };
        let is_redundant = |&(generation, entry, _): &(u32, Entry, ArchiveStatus)| {
            // A delete of a later generation hides the values of peers that have not returned.
            let is_needed = entry.is_tombstone && entry.version.counter > compute_first_counter(1);
            self.find_last_write(generation).is_some_and(|last| {
                let is_stored = last.version.write_id != IMPLIED_WRITE_ID;
                (has_state(entry) || has_state(last) && is_stored)
                    && is_final(generation, last)
                    && !(is_needed && last.is_tombstone)
            })
        };
        let (mut redundant, remaining): (Vec<_>, Vec<_>) = (self.classify_writes().into_iter())
            .partition(|write| !self.descriptor.has_open_loss && is_redundant(write));
        // A later generation may have had an outdated copy, which would then count as the newest write.
        redundant.retain(|&(generation, entry, _)| {
            remaining.iter().all(|&(later, kept, _)| {
                later <= generation || !self.supersedes((generation, entry), kept)
            })
        });
        redundant.into_iter().map(|(generation, entry, _)| (generation, entry.version)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Contact, Incarnation, KeyInterval, PeerId, Rectangle, archive::Archive};

    #[test]
    fn value_is_not_merged_into_the_span_of_purged_tombstones() {
        let holder = (Contact { id: PeerId([0; 16]), address: ([0; 4], 0).into() }, Incarnation(1));
        let descriptor = Descriptor {
            has_open_loss: false,
            ..Descriptor::start_generation(Rectangle::default(), 1, [holder; 14])
        };
        let entry = Entry::new(Version { counter: 1, write_id: WriteId(7) }, Some(b"value"));
        let archived = ArchivedReplica {
            evidence: HolderEvidence::COMPLETE,
            entry: Some(entry),
            ..Default::default()
        };
        for (may_be_purged, expected) in [(false, Some(MergeStep::Copy(entry))), (true, None)] {
            let replicas =
                &[archived, ArchivedReplica { generation: 1, may_be_purged, ..Default::default() }];
            let key = ArchivedKey {
                replicas,
                current: None,
                descriptor: &descriptor,
                accepts_unconfirmed: true,
            };
            assert_eq!(key.plan_merge(|_| true), expected);
        }
    }

    fn create_value(counter: u64, origin: Origin, value: &[u8]) -> Entry {
        Entry::new(Version { counter, write_id: WriteId(7).with_origin(origin) }, Some(value))
    }

    /// Plans the merge of an undecodable value of generation 0, or with `accepts_unconfirmed` a decodable one.
    fn plan_late_merge(
        current: Option<Entry>,
        holder_count: usize,
        accepts_unconfirmed: bool,
    ) -> Option<MergeStep> {
        let holder = (Contact { id: PeerId([0; 16]), address: ([0; 4], 0).into() }, Incarnation(1));
        let mut descriptor = Descriptor::start_generation(Rectangle::default(), 1, [holder; 14]);
        descriptor.has_open_loss = false;
        descriptor.counters.purged += 5;
        let entry = Some(create_value(1, Origin::Client, b"archived"));
        let replicas = &[create_replica(holder_count, entry, None)];
        ArchivedKey { replicas, current, descriptor: &descriptor, accepts_unconfirmed }
            .plan_merge(|_| accepts_unconfirmed)
    }

    /// Returns the replica of generation 0 that has the evidence of `holder_count` holders.
    fn create_replica(
        holder_count: usize,
        entry: Option<Entry>,
        closed_generation: Option<u32>,
    ) -> ArchivedReplica {
        let holder = (Contact { id: PeerId([0; 16]), address: ([0; 4], 0).into() }, Incarnation(1));
        let first = Descriptor::new_first([holder; 14]);
        let holders = (0..holder_count).map(|index| HolderEvidence::new(&first, Some((index, 1))));
        let evidence = holders.fold(HolderEvidence::default(), HolderEvidence::unite);
        ArchivedReplica { evidence, entry, closed_generation, ..Default::default() }
    }

    fn plan_acceptance(
        replicas: &[ArchivedReplica],
        current: Option<Entry>,
        generation: u32,
    ) -> Option<MergeStep> {
        let holder = (Contact { id: PeerId([0; 16]), address: ([0; 4], 0).into() }, Incarnation(1));
        let open = Descriptor::start_generation(Rectangle::default(), generation, [holder; 14]);
        let descriptor = &Descriptor { has_open_loss: false, ..open };
        ArchivedKey { replicas, current, descriptor, accepts_unconfirmed: true }
            .plan_merge(|_| true)
    }

    #[test]
    fn spare_is_not_accepted_for_an_absent_key_that_fewer_than_six_holders_have_released() {
        let entry = create_value(1, Origin::Client, b"outdated");
        let spare = create_replica(0, Some(entry), None);
        for (holder_count, expected) in [(0, Some(MergeStep::Copy(entry))), (1, None), (5, None)] {
            let released = create_replica(holder_count, None, Some(1));
            assert_eq!(plan_acceptance(&[spare, released], None, 1), expected, "{holder_count}");
        }
    }

    #[test]
    fn spare_is_not_merged_for_a_key_that_six_holders_without_settled_counters_lack() {
        let spare = create_replica(0, Some(create_value(1, Origin::Client, b"purged")), None);
        assert_eq!(plan_acceptance(&[spare, create_replica(6, None, None)], None, 1), None);
        assert!(plan_acceptance(&[spare, create_replica(5, None, None)], None, 1).is_some());
    }

    #[test]
    fn merged_delete_replaces_an_accepted_value_whose_spares_a_later_generation_has_released() {
        let accepted = Some(create_value(1, Origin::Client, b"outdated"));
        let counter = compute_first_counter(1) + 1;
        let delete = Entry::new(Version { counter, write_id: WriteId::RETRACTION }, None);
        let merged = ArchivedReplica { generation: 1, ..create_replica(14, Some(delete), None) };
        for (closed_generation, expected) in [(1, Some(MergeStep::Copy(delete))), (2, None)] {
            let holders = create_replica(14, None, Some(closed_generation));
            let replicas = [holders, create_replica(0, None, Some(2)), merged];
            assert_eq!(plan_acceptance(&replicas, accepted, 2), expected);
        }
    }

    /// The first holders are survivors of an acceptance. The others have purged the key's tombstone.
    #[test]
    fn repaired_copy_hides_no_delete_that_its_sources_imply() {
        let holder = (Contact { id: PeerId([0; 16]), address: ([0; 4], 0).into() }, Incarnation(1));
        let first = Descriptor::new_first([holder; 14]);
        let accepted = Some(create_value(1, Origin::Client, b"outdated"));
        for (survivor_count, holder_count) in [(2, 14), (3, 6), (6, 14)] {
            let create_archive = |index| Archive {
                evidence: HolderEvidence::new(&first, Some((index, 1))),
                released: (index < survivor_count).then_some((KeyInterval::default(), 1)),
                settled_counter: if index < survivor_count { 0 } else { 5 },
                ..Archive::default()
            };
            let archives = Vec::from_iter((0..holder_count).map(create_archive));
            let copy = Archive::default().unite_sources(&Vec::from_iter(&archives));
            let plan_step = |archives: &[&[Archive]]| {
                let archives = archives.iter().copied().flatten();
                let replicas = archives.map(|archive| archive.create_replica(&"key".into(), None));
                plan_acceptance(&Vec::from_iter(replicas), accepted, 1)
            };
            let (copies, expected) = (&[copy], plan_step(&[&archives]));
            assert_eq!(expected.is_some(), survivor_count < 6);
            assert_eq!(plan_step(&[&archives, copies]), expected, "{survivor_count}");
            if holder_count == 14 {
                assert_eq!(plan_step(&[copies]), expected, "{survivor_count}");
            }
        }
    }

    /// 4 holders of the original were off when it was merged, and a second closure has deleted the copy.
    #[test]
    fn confirmed_copy_is_merged_although_rows_of_its_original_remain() {
        let holder = (Contact { id: PeerId([0; 16]), address: ([0; 4], 0).into() }, Incarnation(1));
        let open = Descriptor::start_generation(Rectangle::default(), 2, [holder; 14]);
        let copy = create_value(compute_first_counter(1) + 1, Origin::Archive, b"value");
        let replicas = &[
            create_replica(10, None, Some(1)),
            create_replica(4, Some(create_value(1, Origin::Client, b"value")), None),
            ArchivedReplica { generation: 1, ..create_replica(14, Some(copy), None) },
        ];
        let version = Version { counter: compute_first_counter(2) + 1, write_id: WriteId::CLOSURE };
        let (current, descriptor) =
            (Some(Entry::new(version, None)), &Descriptor { has_open_loss: false, ..open });
        let key = ArchivedKey { replicas, current, descriptor, accepts_unconfirmed: false };
        assert_eq!(key.plan_merge(|_| true), Some(MergeStep::Copy(copy)));
    }

    /// Plans a merge in generation 2 over an import. Generation 0 has `older`, and generation 1 has `later`.
    fn plan_merge_over_import(older: ArchivedReplica, later: &[Entry]) -> Option<MergeStep> {
        let create_later =
            |&entry| ArchivedReplica { generation: 1, ..create_replica(14, Some(entry), None) };
        let replicas = Vec::from_iter(later.iter().map(create_later).chain([older]));
        let import = create_value(compute_first_counter(2) + 1, Origin::Backup, b"corrected");
        plan_acceptance(&replicas, Some(import), 2)
    }

    #[test]
    fn accepted_copy_of_an_unconfirmed_value_replaces_no_import() {
        let spare = create_replica(0, Some(create_value(1, Origin::Client, b"outdated")), None);
        let copy = create_value(compute_first_counter(1) + 1, Origin::Archive, b"outdated");
        assert_eq!(plan_merge_over_import(spare, &[copy]), None);
    }

    #[test]
    fn archived_import_that_has_undone_a_purged_delete_outranks_older_generations() {
        let outdated = create_value(1, Origin::Client, b"outdated");
        let holders = create_replica(14, Some(outdated), None);
        let counter = compute_first_counter(1) + 1;
        let delete = Entry::new(Version { counter, write_id: WriteId(7) }, None);
        let import = create_value(counter + 1, Origin::Backup, b"corrected");
        assert_eq!(plan_merge_over_import(holders, &[delete, import]), None);
        assert_eq!(plan_merge_over_import(holders, &[import]), Some(MergeStep::Copy(outdated)));
    }

    #[test]
    fn outdated_holders_replace_neither_a_merged_nor_an_imported_value() {
        let create_current =
            |origin| Some(create_value(compute_first_counter(1) + 1, origin, b"newer"));
        for origin in [Origin::Archive, Origin::Backup] {
            assert_eq!(plan_late_merge(create_current(origin), 2, false), None, "{origin:?}");
            assert_eq!(plan_late_merge(create_current(origin), 2, true), None, "{origin:?}");
        }
        assert_eq!(plan_late_merge(create_current(Origin::Backup), 6, false), None);
        assert!(plan_late_merge(create_current(Origin::Backup), 6, true).is_some());
    }
}
