//! Merges holders' pages into the newest entry of each key.
//!
//! An acknowledged version is on 9 of 14 holders, so any 10 answers at one epoch include it or a
//! later one. That holds only where every one of those answers reaches, so the merged page covers
//! their intersection. A page counts only once the entries of each of its digests are known.

use std::{collections::hash_map::Entry::Vacant, sync::Arc};

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::{
    Direction, Entry, Key, KeyInterval, WriteId,
    erasure::FragmentSlices,
    packed_rows::{pack_row, unpack_rows},
    packing::DecodeError,
    page::{Digest, Page, Segment},
    page_decoder::verify_values,
    quorum::SLOT_COUNT,
    slot_set::SlotSet,
};

/// The entries that a digest stands for. Only a cache has `values`.
#[derive(Clone)]
pub struct KnownSegment {
    /// The entries in visiting order.
    pub entries: Arc<Vec<(Key, Entry)>>,
    /// Their verified values, concatenated.
    pub values: Option<Bytes>,
}

impl From<Vec<(Key, Entry)>> for KnownSegment {
    fn from(entries: Vec<(Key, Entry)>) -> KnownSegment {
        KnownSegment { entries: entries.into(), values: None }
    }
}

/// The pages that holders of one epoch sent for one query.
#[derive(Default)]
pub struct Answers {
    pages: [Option<Page>; SLOT_COUNT],
    entries_by_digest: FxHashMap<Digest, KnownSegment>,
    resolved_slots: SlotSet,
}

impl Answers {
    /// Starts with the `segments` that the reader has cached. They count only for the holders that
    /// send their digest.
    pub fn from_cached(segments: impl IntoIterator<Item = (Digest, KnownSegment)>) -> Answers {
        Answers { entries_by_digest: segments.into_iter().collect(), ..Answers::default() }
    }

    /// Records the page of `slot_index`. If it follows an earlier page of that slot, it was
    /// requested with [`Answers::list_known_segments`], and those segments are carried over.
    pub fn insert_page(&mut self, slot_index: usize, mut page: Page) -> Result<(), DecodeError> {
        let earlier_segments = self.pages[slot_index].take().map(|page| page.segments);
        self.resolved_slots.remove(slot_index);
        for segment in &mut page.segments {
            let packed = std::mem::take(&mut segment.entries);
            if !packed.is_empty() {
                if let Vacant(vacant) = self.entries_by_digest.entry(segment.digest) {
                    vacant.insert(unpack_rows(&packed)?.into());
                }
            } else if let Some(earlier) =
                earlier_segments.iter().flatten().find(|other| other.digest == segment.digest)
            {
                segment.clone_from(earlier);
            }
        }
        self.pages[slot_index] = Some(page);
        self.update_resolved_slots();
        Ok(())
    }

    /// Records the entries that `page` lists. They count only for the holders that send their digest.
    pub fn insert_listed_entries(&mut self, page: &Page) {
        for segment in page.segments.iter().filter(|segment| !segment.entries.is_empty()) {
            if let Ok(entries) = unpack_rows(&segment.entries) {
                self.entries_by_digest.entry(segment.digest).or_insert(entries.into());
            }
        }
    }

    fn update_resolved_slots(&mut self) {
        let is_known = |segment: &Segment| self.entries_by_digest.contains_key(&segment.digest);
        self.resolved_slots = SlotSet::from_predicate(|index| {
            self.resolved_slots.contains(index)
                || self.pages[index].as_ref().is_some_and(|page| page.segments.iter().all(is_known))
        });
    }

    /// Returns the digests in the page of `slot_index` whose entries are known.
    pub fn list_known_segments(&self, slot_index: usize) -> Vec<Digest> {
        let segments = self.pages[slot_index].iter().flat_map(|page| &page.segments);
        let digests = segments.map(|segment| segment.digest);
        digests.filter(|digest| self.entries_by_digest.contains_key(digest)).collect()
    }

    /// Returns the digests that some holder sent in place of a segment, because a cache has it, and
    /// whose values are not known yet.
    pub fn list_cached_segments(&self) -> Vec<Digest> {
        let segments = self.pages.iter().flatten().flat_map(|page| &page.segments);
        let mut digests: Vec<_> =
            segments.filter(|segment| segment.is_cached).map(|segment| segment.digest).collect();
        digests.sort();
        digests.dedup();
        digests.retain(|digest| {
            self.entries_by_digest.get(digest).is_none_or(|known| known.values.is_none())
        });
        digests
    }

    /// Records `entries` from a cache. They count only for the holders that sent their digest, and
    /// their concatenated `values` only if each has the hash of its entry.
    pub fn insert_segment(&mut self, entries: Vec<(Key, Entry)>, values: Bytes) {
        let known =
            self.entries_by_digest.entry(Digest::from_entries(&entries)).or_insert(entries.into());
        if verify_values(known.entries.iter().map(|(_, entry)| entry), &values) {
            known.values = Some(values);
        }
        self.update_resolved_slots();
    }

    /// Returns the page of a resolved slot with every entry listed, and without fragments.
    pub fn list_entries(&self, slot_index: usize) -> Option<Page> {
        let page = self.pages[slot_index].as_ref()?;
        let list_segment = |segment: &Segment| {
            let mut packed = Vec::new();
            let mut previous_key = &[][..];
            for (key, entry) in self.entries_by_digest.get(&segment.digest)?.entries.iter() {
                pack_row(std::mem::replace(&mut previous_key, key), key, entry, &mut packed);
            }
            Some(Segment {
                digest: segment.digest,
                entries: packed.into(),
                fragments: Bytes::new(),
                lacking_indexes: Vec::new(),
                is_cached: false,
            })
        };
        Some(Page {
            coverage: page.coverage.clone(),
            segments: page.segments.iter().map(list_segment).collect::<Option<_>>()?,
        })
    }

    /// Returns every known segment, in the order of their digests.
    pub fn into_segments(self) -> Vec<(Digest, KnownSegment)> {
        let mut segments: Vec<_> = self.entries_by_digest.into_iter().collect();
        segments.sort_by_key(|(digest, _)| *digest);
        segments
    }

    /// Returns the values of the cached segments. A holder sends no fragments of these, so they
    /// complete the rows of a segment on which the holders differ.
    pub fn index_cached_values(&self) -> FxHashMap<(&Key, WriteId), Bytes> {
        let mut index = FxHashMap::default();
        for KnownSegment { entries, values } in self.entries_by_digest.values() {
            let Some(mut values) = values.clone() else { continue };
            index.extend(entries.iter().map(|(key, entry)| {
                ((key, entry.version.write_id), values.split_to(entry.get_value_bytes()))
            }));
        }
        index
    }

    /// Returns the slots that sent a page.
    pub fn get_answered_slots(&self) -> SlotSet {
        SlotSet::from_predicate(|index| self.pages[index].is_some())
    }

    /// Returns the slots whose page has no digest with unknown entries.
    pub fn get_resolved_slots(&self) -> SlotSet {
        self.resolved_slots
    }

    /// Merges the pages of `slots`, which must be resolved, for a query of `interval`.
    pub fn merge_pages(
        &self,
        slots: SlotSet,
        interval: &KeyInterval,
        direction: Direction,
    ) -> MergedPage<'_> {
        let mut merged = MergedPage { coverage: interval.clone(), direction, cursors: Vec::new() };
        for slot_index in slots {
            let page = self.pages[slot_index].as_ref().expect("a resolved slot has a page");
            merged.coverage = merged.coverage.intersect(&page.coverage);
            let segments = page.segments.iter();
            let segments =
                segments.map(|segment| (segment, &self.entries_by_digest[&segment.digest]));
            let mut cursor =
                Cursor { slot_index, segments: segments.rev().collect(), ..Cursor::default() };
            cursor.skip_empty_segments();
            merged.cursors.push(cursor);
        }
        merged
    }
}

type ListedSegment<'a> = (&'a Segment, &'a KnownSegment);

/// A position in one holder's page.
#[derive(Default)]
struct Cursor<'a> {
    slot_index: usize,
    /// The segments after the current one, last first.
    segments: Vec<ListedSegment<'a>>,
    current_segment: Option<ListedSegment<'a>>,
    entries: &'a [(Key, Entry)],
    fragments: &'a [u8],
    lacking_indexes: &'a [u16],
    entry_index: usize,
}

impl<'a> Cursor<'a> {
    fn skip_empty_segments(&mut self) {
        while self.entries.is_empty()
            && let Some((segment, known)) = self.segments.pop()
        {
            self.current_segment = Some((segment, known));
            self.entries = &known.entries;
            self.fragments = &segment.fragments;
            self.lacking_indexes = &segment.lacking_indexes;
            self.entry_index = 0;
        }
    }

    /// Moves past the current entry, and returns the holder's fragment of it.
    fn take_fragment(&mut self) -> Option<&'a [u8]> {
        let length = self.entries[0].1.get_fragment_length();
        let fragment = match self.lacking_indexes {
            [index, remainder @ ..] if usize::from(*index) == self.entry_index => {
                self.lacking_indexes = remainder;
                None
            }
            _ => self.fragments.split_off(..length),
        };
        self.entries = &self.entries[1..];
        self.entry_index += 1;
        self.skip_empty_segments();
        fragment
    }
}

/// The newest entry of one key among the answers.
pub struct ResolvedRow<'a> {
    /// The key.
    pub key: &'a Key,
    /// The entry with the highest ballot.
    pub entry: &'a Entry,
    /// The slots that answered with this entry.
    pub holders: SlotSet,
    /// The fragments that they sent with it.
    pub fragments: FragmentSlices<'a>,
}

/// A whole segment that every merged answer has.
pub struct ResolvedSegment<'a> {
    /// The digest of the entries.
    pub digest: Digest,
    /// The entries, and their values if the reader had cached them.
    pub known: &'a KnownSegment,
    /// The slots that answered.
    pub holders: SlotSet,
    /// The concatenated fragments of each holder that lacks none.
    pub fragments: FragmentSlices<'a>,
}

/// Iterates over the resolved rows of the covered interval, in visiting order.
pub struct MergedPage<'a> {
    /// The interval that every merged answer covers.
    pub coverage: KeyInterval,
    direction: Direction,
    cursors: Vec<Cursor<'a>>,
}

impl<'a> MergedPage<'a> {
    /// Returns the most entries that one answer has left.
    pub fn count_most_entries(&self) -> usize {
        let count_entries = |cursor: &Cursor| {
            let later_counts = cursor.segments.iter().map(|(_, known)| known.entries.len());
            cursor.entries.len() + later_counts.sum::<usize>()
        };
        self.cursors.iter().map(count_entries).max().unwrap_or(0)
    }

    /// Returns the next rows if they are one covered segment, at whose start every answer is.
    pub fn peek_segment(&self) -> Option<ResolvedSegment<'a>> {
        let first = self.cursors.first().filter(|first| first.entry_index == 0)?;
        let (entries, (segment, known)) = (first.entries, first.current_segment?);
        let is_covered = |(key, _): &(Key, Entry)| self.coverage.contains_key(key);
        if !self.cursors.iter().all(|cursor| std::ptr::eq(cursor.entries, entries))
            || !is_covered(entries.first()?)
            || !is_covered(entries.last()?)
        {
            return None;
        }
        let mut holders = SlotSet::EMPTY;
        let mut fragments = [None; SLOT_COUNT];
        for cursor in &self.cursors {
            holders.insert(cursor.slot_index);
            fragments[cursor.slot_index] =
                cursor.lacking_indexes.is_empty().then_some(cursor.fragments);
        }
        Some(ResolvedSegment { digest: segment.digest, known, holders, fragments })
    }

    /// Moves past the segment that [`MergedPage::peek_segment`] has just returned.
    pub fn skip_segment(&mut self) {
        for cursor in &mut self.cursors {
            cursor.entries = &[];
            cursor.skip_empty_segments();
        }
    }
}

impl<'a> Iterator for MergedPage<'a> {
    type Item = ResolvedRow<'a>;

    fn next(&mut self) -> Option<ResolvedRow<'a>> {
        // Holders that agree on a segment share its rows, so most comparisons are of pointers.
        let heads = self.cursors.iter().filter_map(|cursor| cursor.entries.first());
        let newest = heads.reduce(|best, head| {
            let is_better = !std::ptr::eq(best, head)
                && (self.direction.compare_keys(&head.0, &best.0))
                    .then_with(|| best.1.get_rank().cmp(&head.1.get_rank()))
                    .is_lt();
            if is_better { head } else { best }
        })?;
        let (key, entry) = newest;
        if !self.coverage.contains_key(key) {
            return None;
        }
        let mut row =
            ResolvedRow { key, entry, holders: SlotSet::EMPTY, fragments: [None; SLOT_COUNT] };
        for cursor in &mut self.cursors {
            let Some(head) = cursor.entries.first() else { continue };
            if std::ptr::eq(head, newest) || head == newest {
                row.holders.insert(cursor.slot_index);
                row.fragments[cursor.slot_index] = cursor.take_fragment();
            } else if head.0 == *key {
                cursor.take_fragment();
            }
        }
        Some(row)
    }
}
