//! Fragments that a read received before its epoch ended, or before it found too few.
//!
//! The next attempt asks only for entries, and fetches the fragments that are still
//! lacking. A fragment never changes given its key and write id, so its age does not matter.

use std::collections::BTreeMap;

use dorado_core::{
    Entry, Key, KeyInterval, WriteId,
    page::{Page, PageQuery},
};

use crate::quorum::{FragmentSet, PartialAnswers};

/// Fewer bytes take less time to send again than the extra round trip does.
pub const MIN_KEPT_BYTES: usize = 256 << 10;

pub struct PartialResults {
    /// The keys that the answers covered.
    pub coverage: KeyInterval,
    /// The entries of one answer, which the next attempt is not sent again.
    pub entries: Option<Page>,
    sets: BTreeMap<(Key, WriteId), FragmentSet>,
}

impl PartialResults {
    pub fn new(coverage: KeyInterval, entries: Option<Page>, sets: Vec<FragmentSet>) -> Self {
        let sets = sets.into_iter().map(|set| ((set.key.clone(), set.write_id), set)).collect();
        PartialResults { coverage, entries, sets }
    }

    /// Returns the fragments in the answers to `query`, if they are worth keeping.
    pub fn from_answers(
        PartialAnswers(answers): PartialAnswers,
        query: &PageQuery,
    ) -> Option<Self> {
        let slots = Some(answers.get_resolved_slots()).filter(|slots| !slots.is_empty())?;
        let merged = answers.merge_pages(slots, &query.interval, query.direction);
        let coverage = merged.coverage.clone();
        let (mut sets, mut byte_count) = (Vec::new(), 0);
        for row in merged {
            let set = FragmentSet::from_slices(row.key, row.entry, &row.fragments);
            byte_count += set.count_fragments() * set.length;
            sets.push(set);
        }
        (byte_count >= MIN_KEPT_BYTES).then(|| PartialResults::new(coverage, None, sets))
    }

    /// Returns the fragments of `entry` that were kept.
    pub fn take_fragments(&mut self, key: &Key, entry: &Entry) -> FragmentSet {
        let kept = self.sets.remove(&(key.clone(), entry.version.write_id));
        kept.unwrap_or_else(|| FragmentSet::for_entry(key.clone(), entry))
    }
}
