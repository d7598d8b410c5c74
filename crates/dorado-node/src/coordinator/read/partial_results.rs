//! Fragments that a read received before its epoch ended, or before it found too few.
//!
//! The next attempt asks only for entries, and fetches the fragments that are still
//! lacking. A fragment never changes given its key and write id, so its age does not matter.

use std::collections::BTreeMap;

use bytes::Bytes;
use dorado_core::{
    Entry, Key, KeyInterval, WriteId,
    page::{Page, PageQuery},
    quorum::DATA_FRAGMENT_COUNT,
};

use crate::{
    Record,
    quorum::{FragmentSet, PartialAnswers},
};

/// Fewer bytes take less time to send again than the extra round trip does.
const MIN_BYTES: usize = 256 << 10;

pub struct PartialResults {
    /// The keys that the answers covered.
    pub coverage: KeyInterval,
    /// The entries of one answer, which the next attempt is not sent again.
    pub entries: Option<Page>,
    sets: BTreeMap<(Key, WriteId), FragmentSet>,
    values: BTreeMap<(Key, WriteId), Bytes>,
}

impl PartialResults {
    /// Returns the fragments in the answers to `query`, if they are worth keeping.
    pub fn from_answers(
        PartialAnswers(answers): PartialAnswers,
        query: &PageQuery,
    ) -> Option<Self> {
        let slots = Some(answers.get_resolved_slots()).filter(|slots| !slots.is_empty())?;
        let merged = answers.merge_pages(slots, &query.interval, query.direction);
        let coverage = merged.coverage.clone();
        let mut sets = BTreeMap::new();
        let mut byte_count = 0;
        for row in merged {
            let set = FragmentSet::from_slices(row.key, row.entry, &row.fragments);
            byte_count += set.count_fragments() * set.length;
            sets.insert((set.key.clone(), set.write_id), set);
        }
        (byte_count >= MIN_BYTES).then_some(PartialResults {
            coverage,
            entries: None,
            sets,
            values: BTreeMap::new(),
        })
    }

    /// Returns the verified `records` of a page and the `sets` of its undecoded ones, if they are worth
    /// keeping.
    pub fn from_page(
        coverage: KeyInterval,
        records: &[Record],
        mut sets: Vec<FragmentSet>,
    ) -> Option<Self> {
        // A set that has enough fragments and fails its hash is fetched anew.
        sets.retain(|set| set.count_fragments() < DATA_FRAGMENT_COUNT);
        let byte_count = records.iter().map(|record| record.value.len()).sum::<usize>()
            + sets.iter().map(|set| set.count_fragments() * set.length).sum::<usize>();
        let index_value =
            |record: &Record| ((record.key.clone(), record.version.write_id), record.value.clone());
        (byte_count >= MIN_BYTES).then(|| PartialResults {
            coverage,
            entries: None,
            sets: sets.into_iter().map(|set| ((set.key.clone(), set.write_id), set)).collect(),
            values: records.iter().map(index_value).collect(),
        })
    }

    /// Returns the verified value of a write, if it was kept.
    pub fn take_value(&mut self, key: &Key, write_id: WriteId) -> Option<Bytes> {
        self.values.remove(&(key.clone(), write_id))
    }

    /// Returns the fragments of `entry` that were kept.
    pub fn take_fragments(&mut self, key: &Key, entry: &Entry) -> FragmentSet {
        let kept = self.sets.remove(&(key.clone(), entry.version.write_id));
        kept.unwrap_or_else(|| FragmentSet::for_entry(key.clone(), entry))
    }
}
