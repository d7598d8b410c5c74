//! Decides what becomes of the rows that a new generation has superseded.
//!
//! A peer copies its rows to an archive before it adopts a higher generation. While the loss is open, a
//! merge gives each key the newest write among the archives that it finds:
//!
//! - A value keeps its version, which is below every version of the new generation. So it replaces no
//!   client's write, and a later merge replaces it with a newer archived one.
//! - A delete becomes a tombstone with the lowest version of the new generation, because one with its own
//!   version would count as purged. It too replaces only merged values.
//!
//! Both are *provisional* until the loss is closed: a read reports the key as missing. Closing ends the
//! merges, because the range then purges tombstones, and a merge could undo a delete.
//!
//! A value that a client has deleted in the new generation stays archived. Its archives also store that
//! tombstone, under the new generation, so that the value is still a conflict after the purge.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::{
    Descriptor, Entry, Key, KeyInterval, Rectangle, ValueHash, Version, WriteId,
    descriptor::compute_first_counter,
};

/// Describes the rows that one peer had in a rectangle when it left a generation. It is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// The generation that was superseded.
    pub generation: u32,
    /// The bounds of its keys.
    pub rectangle: Rectangle,
    /// Up to this counter it had the newest entry of every key, except purged tombstones.
    pub settled_counter: u64,
    /// The span of the rows that have been deleted since, and the highest generation of their ranges then.
    pub released: Option<(KeyInterval, u32)>,
}

impl Archive {
    /// Returns what this archive has for `key`, whose row has `entry`.
    pub fn create_replica(&self, key: &Key, entry: Option<Entry>) -> ArchivedReplica {
        let released = self.released.as_ref().filter(|(span, _)| span.contains_key(key));
        let closed_generation = released.map(|(_, generation)| *generation);
        let Archive { generation, settled_counter, .. } = *self;
        ArchivedReplica { generation, settled_counter, closed_generation, entry }
    }

    /// Records the deletion of the row of `key`, whose range has no open loss in `closed_generation`.
    pub fn record_release(&mut self, key: &Key, closed_generation: u32) {
        let added = KeyInterval::from_key(key);
        let (span, generation) = self.released.take().unwrap_or((added.clone(), 0));
        self.released = Some((span.extend(&added), generation.max(closed_generation)));
    }
}

/// What one peer's archive has for one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ArchivedReplica {
    /// The generation that was superseded.
    pub generation: u32,
    /// Up to this counter the archive had the newest entry of every key, except purged tombstones.
    pub settled_counter: u64,
    /// The generation after whose closure the key's row may have been deleted from the archive.
    pub closed_generation: Option<u32>,
    /// The entry of the key.
    pub entry: Option<Entry>,
}

/// The relation of an archived write to the current state of its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ArchiveStatus {
    /// The next merge writes it to the range.
    Mergeable,
    /// The range has this value, or has no value if this is a delete.
    Applied,
    /// A higher generation has a later write.
    Conflict,
    /// No later write is known, but no loss is open, so the range may have purged a later delete.
    Late,
    /// Its own generation has overwritten or deleted it.
    Superseded,
}

/// Returns the settled counter for an archive of `generation`, given that of its synced mark. A generation
/// starts with its first counter as settled, although merges then add lower versions to only some holders.
pub fn select_settled_counter(generation: u32, settled_counter: u64) -> u64 {
    if settled_counter == compute_first_counter(generation) { 0 } else { settled_counter }
}

impl Descriptor {
    /// Returns the version with which a merge deletes a key.
    pub fn get_retraction_version(&self) -> Version {
        Version { counter: self.counters.sealed.saturating_add(1), write_id: WriteId(0) }
    }

    /// Returns true if only a merge can have written `version`, and a later archive may supersede it.
    pub fn is_provisional(&self, version: Version) -> bool {
        self.has_open_loss
            && (version.counter <= self.counters.purged || version == self.get_retraction_version())
    }
}

/// One key, in its range and in the archives that were found.
pub struct ArchivedKey<'a> {
    /// One for each archive that covers the key, with or without an entry.
    pub replicas: &'a [ArchivedReplica],
    /// The key's entry in the range.
    pub current: Option<Entry>,
    /// The range, at the read of `current` or later.
    pub descriptor: &'a Descriptor,
}

fn get_value_hash(entry: Entry) -> Option<ValueHash> {
    (!entry.is_tombstone).then_some(entry.value_hash)
}

impl ArchivedKey<'_> {
    /// Returns the last write of `generation`. An acknowledged one is on 9 holders, so it is the highest
    /// entry. An archive without an entry stands for a purged tombstone at its settled counter.
    pub(crate) fn find_last_write(&self, generation: u32) -> Option<Entry> {
        let replicas = || self.replicas.iter().filter(|replica| replica.generation == generation);
        let highest = replicas().filter_map(|replica| replica.entry).max_by_key(Entry::get_rank);
        let counter = replicas()
            .filter(|replica| replica.entry.is_none() && !self.is_released(replica))
            .map(|replica| replica.settled_counter)
            .max()
            .filter(|counter| *counter >= highest.map_or(1, |entry| entry.version.counter));
        let create_tombstone =
            |counter| Entry::new(Version { counter, write_id: WriteId(u64::MAX) }, None);
        counter.map(create_tombstone).or(highest)
    }

    /// Returns true if `replica` may lack a row that it had. No row is deleted while its loss is open.
    fn is_released(&self, replica: &ArchivedReplica) -> bool {
        replica.closed_generation.is_some_and(|closed| {
            closed != self.descriptor.get_generation() || !self.descriptor.has_open_loss
        })
    }

    /// Returns true if writes of `generation` may be merged. After a closure they may not, even in a later
    /// loss: the archived deletes that superseded them may be gone.
    fn is_open(&self, generation: u32) -> bool {
        let mut released = self.replicas.iter().filter(|replica| self.is_released(replica));
        self.descriptor.has_open_loss
            && generation < self.descriptor.get_generation()
            && released.all(|replica| replica.closed_generation <= Some(generation))
    }

    /// Returns the newest archived write that may be merged, if it is to replace the current entry.
    fn find_mergeable_write(&self) -> Option<Entry> {
        let generations = self.replicas.iter().map(|replica| replica.generation);
        (generations.filter(|generation| self.is_open(*generation)))
            .filter_map(|generation| self.find_last_write(generation))
            .max_by_key(|entry| entry.version)
            .filter(|entry| self.descriptor.is_provisional(entry.version))
            .filter(|entry| self.current.is_none_or(|current| current.version < entry.version))
    }

    /// Returns the entry that a merge writes, unless the key has a higher version by then. If the newest
    /// value fails `is_decodable`, it only deletes an older merged one, which would be stale.
    pub fn plan_merge(&self, is_decodable: impl FnOnce(&Entry) -> bool) -> Option<Entry> {
        let newest = self.find_mergeable_write()?;
        if !newest.is_tombstone && is_decodable(&newest) {
            return Some(newest);
        }
        (newest.is_tombstone || self.current.is_some())
            .then(|| Entry::new(self.descriptor.get_retraction_version(), None))
    }

    /// Returns each archived write with its generation and status, newest first.
    pub fn classify_writes(&self) -> Vec<(u32, Entry, ArchiveStatus)> {
        let replicas = self.replicas.iter();
        let mut writes: Vec<_> =
            replicas.filter_map(|replica| Some((replica.generation, replica.entry?))).collect();
        writes.sort_by_key(|(generation, entry)| Reverse((*generation, entry.version)));
        writes.dedup_by_key(|(generation, entry)| (*generation, entry.version));
        let mergeable = self.find_mergeable_write().map(|entry| entry.version);
        let classify_write = |(generation, entry): (u32, Entry)| {
            let last_version = self.find_last_write(generation).map(|last| last.version);
            let is_later = |other: Entry| other.version > entry.version;
            let has_later_write = self.current.is_some_and(is_later)
                || self.replicas.iter().filter_map(|replica| replica.entry).any(is_later);
            let status = match () {
                () if mergeable == Some(entry.version) => ArchiveStatus::Mergeable,
                () if self.current.and_then(get_value_hash) == get_value_hash(entry) => {
                    ArchiveStatus::Applied
                }
                () if last_version != Some(entry.version) => ArchiveStatus::Superseded,
                () if has_later_write || self.is_open(generation) => ArchiveStatus::Conflict,
                () => ArchiveStatus::Late,
            };
            (generation, entry, status)
        };
        writes.into_iter().map(classify_write).collect()
    }

    /// Returns the current entry if it is a client's delete that the archives must store. After a closure it
    /// may be that of an unavailable key, so an archived value must then pass `is_decodable`.
    pub fn find_conflicting_delete(
        &self,
        mut is_decodable: impl FnMut(&Entry) -> bool,
    ) -> Option<Entry> {
        let first_counter = compute_first_counter(self.descriptor.get_generation());
        let tombstone = self.current.filter(|Entry { is_tombstone, version, .. }| {
            *is_tombstone && version.counter > first_counter && version.write_id != WriteId(0)
        })?;
        let has_conflict = self.classify_writes().iter().any(|(_, entry, status)| {
            *status == ArchiveStatus::Conflict
                && !entry.is_tombstone
                && (self.descriptor.has_open_loss || is_decodable(entry))
        });
        has_conflict.then_some(tombstone)
    }

    /// Returns the generation and version of each archived write that may be deleted without an operator
    /// naming it: one that the range has, and its predecessors. In an open loss a merge still needs them.
    pub fn list_redundant_writes(&self) -> Vec<(u32, Version)> {
        let writes = self.classify_writes();
        let is_applied = |generation| {
            let last = self.find_last_write(generation);
            last.and_then(get_value_hash) == self.current.and_then(get_value_hash)
                && writes.iter().any(|write| {
                    write.0 == generation
                        && Some(write.1.version) == last.map(|entry| entry.version)
                })
        };
        let (mut redundant, remaining): (Vec<&(u32, Entry, ArchiveStatus)>, Vec<_>) =
            writes.iter().partition(|(generation, _, status)| {
                !self.descriptor.has_open_loss
                    && (*status == ArchiveStatus::Applied || is_applied(*generation))
            });
        // Without its tombstone, a deleted value would count as late.
        redundant.retain(|(generation, entry, _)| {
            !entry.is_tombstone
                || remaining.iter().all(|(other, kept, _)| kept.is_tombstone || other >= generation)
        });
        let redundant = redundant.into_iter();
        redundant.map(|(generation, entry, _)| (*generation, entry.version)).collect()
    }
}
