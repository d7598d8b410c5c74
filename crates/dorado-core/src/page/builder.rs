//! Builds a holder's page from its rows and blocks.

use bytes::Bytes;

use super::{
    Digest, MEAN_SEGMENT_ENTRIES, PAGE_BYTES, Page, PageContent, PageQuery, Segment, is_segment_end,
};
use crate::{
    Direction, Entry, Key, KeyInterval,
    packed_block::PackedBlock,
    packed_rows::{KeyBuffer, pack_key, pack_row},
    packing::append_short,
    quorum::DATA_FRAGMENT_COUNT,
};

pub(super) const MAX_SEGMENT_ENTRIES: u16 = 512;
/// A list this short costs less than the round trip that a mismatched digest would.
const ALWAYS_LISTED_ENTRIES: u32 = 2;
/// The same for a page with a fragment limit. Its reader asks all holders, and waits for no particular one.
const ALWAYS_LISTED_LIMITED_ENTRIES: u32 = 32;

/// Builds a [`Page`] from a holder's rows, which are pushed in visiting order.
pub struct PageBuilder<'a> {
    query: &'a PageQuery,
    content: &'a PageContent,
    segments: Vec<Segment>,
    first_key: Option<Key>,
    previous_key: Vec<u8>,
    /// The entries and the fragments of all segments.
    packed_entries: Vec<u8>,
    fragments: Vec<u8>,
    /// The fragment bytes above which the page has none.
    fragment_limit: Option<usize>,
    omits_fragments: bool,
    /// Where each segment starts in those two, including the one in progress.
    segment_starts: Vec<(usize, usize)>,
    lacking_indexes: Vec<u16>,
    segment_entry_count: u16,
    cached_entry_count: u16,
    is_segment_unsettled: bool,
    is_page_unsettled: bool,
    entry_count: u32,
    value_count: u32,
    byte_count: usize,
}

impl<'a> PageBuilder<'a> {
    /// Starts an empty page.
    pub fn new(query: &'a PageQuery, content: &'a PageContent) -> Self {
        PageBuilder {
            query,
            content,
            segments: Vec::new(),
            first_key: None,
            previous_key: Vec::new(),
            packed_entries: Vec::new(),
            fragments: Vec::new(),
            fragment_limit: None,
            omits_fragments: false,
            segment_starts: vec![(0, 0)],
            lacking_indexes: Vec::new(),
            segment_entry_count: 0,
            cached_entry_count: 0,
            is_segment_unsettled: false,
            is_page_unsettled: false,
            entry_count: 0,
            value_count: 0,
            byte_count: 0,
        }
    }

    /// Leaves out all fragments if they have more than `byte_limit` bytes.
    pub fn limit_fragments(&mut self, byte_limit: usize) {
        self.fragment_limit = Some(byte_limit);
    }

    /// Notes that a write may be in flight at the next row. Other holders may then differ in this
    /// segment, so its entries are listed unasked, which saves the reader a round trip.
    pub fn mark_unsettled(&mut self) {
        self.is_segment_unsettled = true;
        self.is_page_unsettled = true;
    }

    /// Notes that the reader is referred to one that has the next entry and its value.
    pub fn mark_cached(&mut self) {
        self.cached_entry_count += 1;
    }

    /// Adds an entry. `read_fragment` appends the holder's fragment, or returns false.
    #[inline]
    pub fn push_entry(
        &mut self,
        key: &[u8],
        entry: &Entry,
        read_fragment: impl FnOnce(&mut Vec<u8>) -> bool,
    ) {
        let previous_key = if self.segment_entry_count == 0 { &[] } else { &*self.previous_key };
        pack_row(previous_key, key, entry, &mut self.packed_entries);
        self.first_key.get_or_insert_with(|| key.into());
        self.previous_key.clear();
        append_short(&mut self.previous_key, key);
        self.byte_count += key.len();
        if self.query.reads_values && entry.value_length > 0 {
            self.byte_count += entry.value_length as usize;
            if !self.omits_fragments {
                self.reserve_fragment(entry.get_fragment_length());
                if !read_fragment(&mut self.fragments) {
                    self.lacking_indexes.push(self.segment_entry_count);
                }
                // The fragments of a known segment are dropped at its end, so they do not count.
                self.omits_fragments = self.content.known_segments.is_empty()
                    && self.fragment_limit.is_some_and(|limit| self.fragments.len() > limit);
            }
        }
        self.segment_entry_count += 1;
        self.entry_count += 1;
        self.value_count += u32::from(!entry.is_tombstone);
        let is_last = is_segment_end(entry) || self.segment_entry_count == MAX_SEGMENT_ENTRIES;
        if is_last && !self.is_full() {
            // The bounds of a query cut its first and last segments, so no other reader has the same.
            let is_cached =
                self.cached_entry_count == self.segment_entry_count && !self.segments.is_empty();
            self.finish_segment(is_cached && !self.is_segment_unsettled);
        }
    }

    /// Adds the rows of `block`, whose highest key is `last_key`. The result equals that
    /// of [`PageBuilder::push_entry`] for each row. Returns false, adding nothing, if a limit of the
    /// page or of a segment might be reached among them.
    pub fn push_block(&mut self, block: &PackedBlock, last_key: &[u8]) -> bool {
        let row_count: usize = block.spans.iter().map(|span| span.row_count).sum();
        let byte_count =
            block.key_bytes + if self.query.reads_values { block.value_bytes } else { 0 };
        if usize::from(self.segment_entry_count) + row_count >= MAX_SEGMENT_ENTRIES.into()
            || self.is_full_after(row_count as u32, byte_count)
        {
            return false;
        }
        if self.query.direction == Direction::Reverse {
            return self.push_reversed(block, row_count);
        }
        self.first_key.get_or_insert_with(|| block.spans[0].first_key.into());
        for span in &block.spans {
            let previous_key =
                if self.segment_entry_count == 0 { &[] } else { &*self.previous_key };
            pack_key(previous_key, span.first_key, &mut self.packed_entries);
            self.packed_entries.extend_from_slice(span.entries);
            if self.query.reads_values && !self.omits_fragments {
                self.reserve_fragment(span.fragments.len());
                self.fragments.extend_from_slice(span.fragments);
            }
            self.segment_entry_count += span.row_count as u16;
            if span.ends_segment {
                self.finish_segment(false);
            }
        }
        last_key.clone_into(&mut self.previous_key);
        self.entry_count += row_count as u32;
        self.value_count += row_count as u32;
        self.byte_count += byte_count;
        true
    }

    /// A descending key is packed against another neighbour, so this costs per row.
    fn push_reversed(&mut self, block: &PackedBlock, row_count: usize) -> bool {
        let mut keys = KeyBuffer::default();
        let mut rows = Vec::with_capacity(row_count);
        keys.reserve_bytes(block.key_bytes);
        if block.unpack_rows(&mut keys, |key, entry, data| rows.push((key, entry, data))).is_none()
        {
            return false;
        }
        for (key, entry, fragment) in rows.into_iter().rev() {
            self.push_entry(&keys.get_bytes()[key], &entry, |output| {
                append_short(output, fragment);
                true
            });
        }
        true
    }

    /// Grows the buffer to one segment and then to a whole page, so that it is seldom copied.
    #[inline]
    fn reserve_fragment(&mut self, length: usize) {
        if self.fragments.capacity() - self.fragments.len() < length {
            let page_bytes =
                PAGE_BYTES.saturating_sub(self.byte_count) / DATA_FRAGMENT_COUNT + 2 * length;
            let segment_bytes = length * 2 * MEAN_SEGMENT_ENTRIES as usize;
            self.fragments.reserve(if self.fragments.is_empty() {
                page_bytes.min(segment_bytes)
            } else {
                page_bytes
            });
        }
    }

    /// Returns the smallest interval with every key that was pushed, unless there is none.
    pub fn get_key_span(&self) -> Option<KeyInterval> {
        let first = KeyInterval::from_key(self.first_key.as_ref()?);
        Some(first.extend(&KeyInterval::from_key(&Key::from(&*self.previous_key))))
    }

    /// Returns the bytes of the keys that were pushed, and of their values if the query reads them.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the number of entries that were pushed.
    pub fn get_entry_count(&self) -> usize {
        self.entry_count as usize
    }

    /// Returns true if no further entry may be pushed.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.is_full_after(0, 0)
    }

    #[inline]
    fn is_full_after(&self, value_count: u32, byte_count: usize) -> bool {
        let entry_count = self.entry_count + value_count;
        let value_count = self.value_count + value_count;
        self.query.is_page_full(entry_count, value_count, self.byte_count + byte_count)
    }

    /// Returns the page. Unless it is full, every row of the interval must have been pushed.
    pub fn finish(self) -> Page {
        self.finish_limited().0
    }

    /// Does the same, and also returns true if the fragments were left out for their limit.
    pub fn finish_limited(mut self) -> (Page, bool) {
        let mut coverage = self.query.interval.clone();
        if self.is_full() {
            coverage =
                coverage.truncate_after(&Key::from(&*self.previous_key), self.query.direction);
            // An entry more or less before this point shifts the end of a full page.
            self.is_segment_unsettled = self.is_page_unsettled;
        }
        self.is_segment_unsettled |= self.entry_count <= ALWAYS_LISTED_ENTRIES;
        if self.segment_entry_count > 0 {
            self.finish_segment(false);
        }
        let mut entries = Bytes::from(self.packed_entries);
        let mut fragments = Bytes::from(self.fragments);
        for (segment, (entry_start, fragment_start)) in
            self.segments.iter_mut().zip(&self.segment_starts).rev()
        {
            segment.entries = entries.split_off(*entry_start);
            match self.omits_fragments {
                true => segment.lacking_indexes.clear(),
                false => segment.fragments = fragments.split_off(*fragment_start),
            }
        }
        (Page { coverage, segments: self.segments }, self.omits_fragments)
    }

    fn finish_segment(&mut self, is_cached: bool) {
        let (entry_start, fragment_start) = self.segment_starts[self.segments.len()];
        let digest = Digest::from_packed(&self.packed_entries[entry_start..]);
        let is_sent = !is_cached && !self.content.known_segments.contains(&digest);
        if !is_sent {
            self.fragments.truncate(fragment_start);
        }
        if let Some(limit) = self.fragment_limit {
            self.omits_fragments |= self.fragments.len() > limit;
            self.is_segment_unsettled |= self.entry_count <= ALWAYS_LISTED_LIMITED_ENTRIES;
        }
        if !is_sent
            || !(self.content.listed_parts.contains(digest.get_listing_part())
                || self.is_segment_unsettled)
        {
            self.packed_entries.truncate(entry_start);
        }
        let lacking_indexes = if is_sent { self.lacking_indexes.clone() } else { Vec::new() };
        let (entries, fragments) = Default::default();
        self.segments.push(Segment { digest, entries, fragments, lacking_indexes, is_cached });
        self.segment_starts.push((self.packed_entries.len(), self.fragments.len()));
        self.lacking_indexes.clear();
        (self.segment_entry_count, self.cached_entry_count) = (0, 0);
        self.is_segment_unsettled = false;
    }
}
