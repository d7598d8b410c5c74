//! Collects the fragments of one index for a block request: by stored blocks where it can, and else by rows.

use std::ops::ControlFlow;

use dorado_core::{
    HashInterval, WriteId, packed_block::PackedBlock, packed_rows::KeyBuffer, row::find_fragment,
};
use dorado_storage::{RowView, ScanVisitor};

pub struct BlockVisitor {
    pub hashes: HashInterval,
    pub fragment_index: u8,
    pub byte_limit: usize,
    /// The rows that may still be visited.
    pub remaining_row_count: usize,
    /// The concatenated fragments.
    pub data: Vec<u8>,
    /// The write of each fragment.
    pub write_ids: Vec<WriteId>,
}

impl ScanVisitor for BlockVisitor {
    fn accepts_blocks(&self) -> bool {
        self.hashes == HashInterval::ALL
    }

    fn take_block(&mut self, block: &PackedBlock, _: &[u8]) -> bool {
        let row_count: usize = block.spans.iter().map(|span| span.row_count).sum();
        let byte_count: usize = block.spans.iter().map(|span| span.fragments.len()).sum();
        if block.fragment_index != self.fragment_index
            || row_count >= self.remaining_row_count
            || self.data.len() + byte_count > self.byte_limit
        {
            return false;
        }
        let earlier_write_count = self.write_ids.len();
        let result = block.unpack_rows(&mut KeyBuffer::default(), |_, entry, _| {
            if entry.value_length > 0 {
                self.write_ids.push(entry.version.write_id);
            }
        });
        if result.is_none() {
            self.write_ids.truncate(earlier_write_count);
            return false;
        }
        block.spans.iter().for_each(|span| self.data.extend_from_slice(span.fragments));
        self.remaining_row_count -= row_count;
        true
    }

    fn visit_row(&mut self, row: &RowView) -> ControlFlow<()> {
        if let Some(entry) = row.entry.filter(|_| self.hashes.contains_key(row.key))
            && let Some(position) =
                find_fragment(row.fragments, entry.version.write_id, self.fragment_index)
            && entry.value_length > 0
            && row.read_fragment(position, &mut self.data)
        {
            self.write_ids.push(entry.version.write_id);
        }
        self.remaining_row_count -= 1;
        match self.remaining_row_count > 0 && self.data.len() <= self.byte_limit {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    }
}
