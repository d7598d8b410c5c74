//! Fills a page from the store: by blocks where their rows need no decision, and else by rows.

use std::ops::ControlFlow;

use dorado_core::{
    Descriptor, HashInterval, WriteId, packed_block::PackedBlock, page::PageBuilder,
    row::find_fragment,
};
use dorado_storage::{RowView, ScanVisitor, Sequence};

pub struct PageVisitor<'a, 'b> {
    pub builder: PageBuilder<'a>,
    /// The store also has the rows of any other partitions of the same keys.
    pub hashes: HashInterval,
    pub slot_index: u8,
    pub descriptor: &'b Descriptor,
    pub first_recent_sequence: Sequence,
    pub cached_writes: &'a [WriteId],
    /// The last write that the page reflects.
    pub sequence: Sequence,
}

impl ScanVisitor for PageVisitor<'_, '_> {
    fn accepts_blocks(&self) -> bool {
        self.hashes == HashInterval::ALL
    }

    /// A block has no tombstone, no pending fragment and no row that is still in memory.
    fn take_block(&mut self, block: &PackedBlock, last_key: &[u8]) -> bool {
        let cutoffs = &self.descriptor.extensions.cutoffs;
        let first_key = block.spans.first().map_or(&[][..], |span| span.first_key);
        block.fragment_index == self.slot_index
            && cutoffs.find_highest_cutoff_s(first_key, |key| key <= last_key).is_none()
            && self.builder.push_block(block, last_key)
    }

    #[inline(always)]
    fn visit_row(&mut self, row: &RowView) -> ControlFlow<()> {
        if !self.hashes.contains_key(row.key)
            || self.descriptor.extensions.cutoffs.is_expired(row.key)
        {
            return ControlFlow::Continue(());
        }
        if row.entry.is_none() || row.sequence >= self.first_recent_sequence {
            self.builder.mark_unsettled();
        }
        if let Some(entry) =
            row.entry.as_ref().filter(|entry| !self.descriptor.counters.is_purged(entry))
        {
            self.sequence = self.sequence.max(row.sequence);
            self.builder.push_entry(row.key, entry, |output| {
                !self.cached_writes.contains(&entry.version.write_id)
                    && find_fragment(row.fragments, entry.version.write_id, self.slot_index)
                        .is_some_and(|position| row.read_fragment(position, output))
            });
        }
        if self.builder.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
