//! Fills a page from the store: by blocks where their rows need no decision, and else by rows.

use std::ops::ControlFlow;

use dorado_core::{
    Descriptor, Entry, HashInterval, Key, KeyInterval, WriteId, packed_block::PackedBlock,
    page::PageBuilder, row::find_fragment,
};
use dorado_storage::{RowView, ScanVisitor, Sequence};

use super::referral::CachePlan;

/// The entry of a fragment this large is always listed, so that the fragment is of use to the reader
/// even if the holder that lists the entries fails.
const MIN_LISTED_FRAGMENT_BYTES: usize = 64 << 10;

pub struct PageVisitor<'a, 'b> {
    pub builder: PageBuilder<'a>,
    /// The store also has the rows of any other partitions of the same keys.
    pub hashes: HashInterval,
    pub slot_index: u8,
    pub descriptor: &'b Descriptor,
    pub first_recent_sequence: Sequence,
    pub cache: Option<&'a CachePlan>,
    pub cached_writes: &'a [WriteId],
    /// The bytes of the visited values among `cached_writes`.
    pub cached_bytes: usize,
    /// The page depends on the writes up to this one anyway, or they are durable.
    pub base_sequence: Sequence,
    /// The keys that had no entry at some time after that write. They are left out.
    pub omitted_keys: &'b [Key],
    /// The last write that the page reflects.
    pub sequence: Sequence,
    /// Includes the visited keys whose fragments are absent.
    pub lacking_keys: Option<KeyInterval>,
}

impl ScanVisitor for PageVisitor<'_, '_> {
    fn accepts_blocks(&self) -> bool {
        self.hashes == HashInterval::ALL && self.cache.is_none()
    }

    /// A block has no tombstone, no pending fragment and no row that is still in memory.
    fn take_block(&mut self, block: &PackedBlock, last_key: &[u8]) -> bool {
        let first_key = block.spans.first().map_or(&[][..], |span| span.first_key);
        let cutoff_s =
            self.descriptor.cutoffs.find_highest_cutoff_s(first_key, |key| key <= last_key);
        block.fragment_index == self.slot_index
            && cutoff_s.is_none()
            && self.builder.push_block(block, last_key)
    }

    #[inline(always)]
    fn visit_row(&mut self, row: &RowView) -> ControlFlow<()> {
        if !self.hashes.contains_key(row.key) || self.descriptor.cutoffs.is_expired(row.key) {
            return ControlFlow::Continue(());
        }
        let is_large = |entry: Entry| entry.get_fragment_length() >= MIN_LISTED_FRAGMENT_BYTES;
        if row.entry.is_none_or(is_large) || row.sequence >= self.first_recent_sequence {
            self.builder.mark_unsettled();
        }
        if row.sequence > self.base_sequence
            && self.omitted_keys.iter().any(|key| **key == *row.key)
        {
            return ControlFlow::Continue(());
        }
        if let Some(entry) =
            row.entry.as_ref().filter(|entry| !self.descriptor.counters.is_purged(entry))
        {
            self.sequence = self.sequence.max(row.sequence);
            let is_cached = self.cache.is_some_and(|plan| plan.is_cached(row));
            if is_cached {
                self.builder.mark_cached();
            }
            let position = find_fragment(row.fragments, entry.version.write_id, self.slot_index);
            if position.is_none() && entry.value_length > 0 {
                let key = KeyInterval::from_key(&row.key.into());
                self.lacking_keys = Some(key.extend(self.lacking_keys.as_ref().unwrap_or(&key)));
            }
            let is_known = self.cached_writes.contains(&entry.version.write_id);
            if is_known {
                self.cached_bytes += entry.get_value_bytes();
            }
            let is_referred = is_cached && self.cache.is_some_and(|plan| !plan.sends_edges);
            self.builder.push_entry(row.key, entry, |output| {
                !is_known
                    && !is_referred
                    && position.is_some_and(|position| row.read_fragment(position, output))
            });
        }
        if self.builder.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
