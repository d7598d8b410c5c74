//! The stored description of an archive.

use serde::{Deserialize, Serialize};

use super::HolderEvidence;
use crate::{
    Entry, Key, KeyInterval, Rectangle,
    descriptor::{GENERATION_EPOCH_BITS, compute_first_counter},
};

/// Describes the rows that one peer had in a rectangle when it left a generation. It is stored, and
/// release d77054e3 wrote only the first four fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// The generation of the range that had the rows.
    pub generation: u32,
    /// The bounds of its keys.
    pub rectangle: Rectangle,
    /// Up to this counter it had the newest entry of every key, except purged tombstones.
    pub settled_counter: u64,
    /// The span of the rows that have been deleted since, and the highest generation of their ranges then.
    pub released: Option<(KeyInterval, u32)>,
    /// The holders whose entries it has.
    pub evidence: HolderEvidence,
    /// The generation that superseded it, or 0.
    pub next_generation: u32,
    /// The span of the purged tombstones that it has no rows for.
    pub purged_span: Option<KeyInterval>,
    /// Names its rows if another peer has sent them.
    pub copy_id: Option<u64>,
}

impl Archive {
    /// Returns what this archive has for `key`, whose row has `entry`.
    pub fn create_replica(&self, key: &Key, entry: Option<Entry>) -> ArchivedReplica {
        let released = self.released.as_ref().filter(|(span, _)| span.contains_key(key));
        let Archive { generation, settled_counter, evidence, next_generation, .. } = *self;
        ArchivedReplica {
            generation,
            settled_counter,
            closed_generation: released.map(|(_, generation)| *generation),
            evidence,
            next_generation,
            may_be_purged: self.purged_span.as_ref().is_some_and(|span| span.contains_key(key)),
            entry,
        }
    }

    /// Returns true if a range in `closed_generation` may delete rows of `generation` from this archive. The merges
    /// of a higher generation may depend on them.
    pub fn accepts_release(&self, generation: u32, closed_generation: u32) -> bool {
        generation == self.generation && closed_generation >= self.next_generation
    }

    /// Records that the rows of `keys` may be deleted, because their range has them in `closed_generation`.
    pub fn record_release(&mut self, keys: &KeyInterval, closed_generation: u32) {
        let (span, generation) = self.released.take().unwrap_or((keys.clone(), 0));
        self.released = Some((span.extend(keys), generation.max(closed_generation)));
    }

    /// Records that tombstones of `keys` are purged without a row.
    pub fn record_purge(&mut self, keys: &KeyInterval) {
        self.purged_span = Some(self.purged_span.as_ref().unwrap_or(keys).extend(keys));
    }

    /// Returns the same for rows that may be incomplete, so that an absent key shows nothing.
    pub fn to_incomplete(&self) -> Archive {
        Archive { settled_counter: 0, evidence: self.evidence.without_holders(), ..self.clone() }
    }

    /// Makes this describe the newest entries among its own and those of `other`, of the same generation.
    pub fn add_source(&mut self, other: &Archive) {
        other.released.iter().for_each(|(span, generation)| self.record_release(span, *generation));
        other.purged_span.iter().for_each(|span| self.record_purge(span));
        if other.rectangle.contains_rectangle(&self.rectangle) {
            self.next_generation = self.next_generation.max(other.next_generation);
            self.settled_counter = self.settled_counter.max(other.settled_counter);
            self.evidence = self.evidence.unite(other.evidence);
        } else {
            self.evidence = self.evidence.unite(other.evidence.without_holders());
        }
    }

    /// Returns the record for a copy of the newest entries among `sources`. A record stands for a release by all
    /// of its holders, so it has the holders that have released no row only if that adds no quorum of releases.
    pub fn unite_sources(&self, sources: &[&Archive]) -> Archive {
        let unite_holders = |is_counted: &dyn Fn(&Archive) -> bool| {
            let mut union = self.clone();
            for &source in sources {
                match is_counted(source) {
                    true => union.add_source(source),
                    false => union.add_source(&source.to_incomplete()),
                }
            }
            union
        };
        let union = unite_holders(&|_| true);
        let span =
            union.released.as_ref().map(|(span, _)| span.intersect(&self.rectangle.interval));
        let Some(span) = span.filter(|span| !span.is_empty()) else { return union };
        let released = unite_holders(&|source| {
            source.released.as_ref().is_some_and(|(own, _)| own.contains_interval(&span))
        });
        let unreleased = unite_holders(&|source| source.released.is_none());
        match () {
            () if released.evidence.has_quorum() => union,
            () if unreleased.evidence.has_quorum() => Archive { released: None, ..unreleased },
            () => released,
        }
    }

    /// Removes the holders that may have released a key, for a copy that has a row from that key's `replicas`.
    /// The row may be older than the released one, so those holders do not confirm it.
    pub fn remove_released_holders(&mut self, replicas: &[ArchivedReplica]) {
        let unreleased = (replicas.iter())
            .filter(|replica| replica.generation == self.generation)
            .filter(|replica| replica.entry.is_some() || replica.closed_generation.is_none())
            .fold(HolderEvidence::default(), |union, replica| union.unite(replica.evidence));
        self.evidence = self.evidence.intersect(unreleased);
    }
}

/// What one [`Archive`] has for one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ArchivedReplica {
    /// The generation of the range that had the key.
    pub generation: u32,
    /// Up to this counter the archive had the newest entry of every key, except purged tombstones.
    pub settled_counter: u64,
    /// The generation after whose closure the key's row may have been deleted from the archive.
    pub closed_generation: Option<u32>,
    /// The holders whose entries it has.
    pub evidence: HolderEvidence,
    /// The generation that superseded it, or 0.
    pub next_generation: u32,
    /// True if `generation` may have deleted the key, although `entry` does not show that.
    pub may_be_purged: bool,
    /// The entry of the key.
    pub entry: Option<Entry>,
}

/// Returns the settled counter for an archive of `generation`, given that of its synced mark. A generation
/// starts with its first counter as settled, although merges then add lower versions to only some holders.
pub fn select_settled_counter(generation: u32, settled_counter: u64) -> u64 {
    if settled_counter == compute_first_counter(generation) { 0 } else { settled_counter }
}

/// Returns the last write among the `entries` of archives of `generation`. One that a later generation has archived
/// before deleting it has a ballot of that generation, so only its version orders it.
pub fn select_last_entry(
    generation: u32,
    entries: impl Iterator<Item = Entry> + Clone,
) -> Option<Entry> {
    let is_inherited =
        |entry: &Entry| entry.ballot.epoch >> GENERATION_EPOCH_BITS > generation.into();
    let own = entries.clone().filter(|entry| !is_inherited(entry)).max_by_key(Entry::get_rank);
    entries.filter(is_inherited).chain(own).max_by_key(|entry| entry.version)
}
