//! Stored rows in the form in which a page sends them, so that a holder's cost is per block.
//!
//! Every row has a value's entry and exactly its fragment, and the keys ascend. The rows are divided
//! into spans, which end where a page's segments end. A span has its packed entries, which start with
//! a whole key, and its concatenated fragments.

use std::ops::Range;

use crate::{
    Entry,
    packed_rows::{KeyBuffer, pack_row, read_first_key, unpack_entry},
    page::is_segment_end,
    varint::{Reader, write_slice, write_varint},
};

/// Consecutive rows of one segment.
#[derive(Clone, Copy)]
pub struct Span<'a> {
    /// The number of rows.
    pub row_count: usize,
    /// True if the last row ends its segment.
    pub ends_segment: bool,
    /// The key of the first row.
    pub first_key: &'a [u8],
    /// The packed rows, without `first_key`.
    pub entries: &'a [u8],
    /// The fragment of each row.
    pub fragments: &'a [u8],
}

/// A parsed block, which has at least one span.
pub struct PackedBlock<'a> {
    /// The index in the code of every fragment.
    pub fragment_index: u8,
    /// The total length of the keys.
    pub key_bytes: usize,
    /// The total length of the values.
    pub value_bytes: usize,
    /// The rows.
    pub spans: Vec<Span<'a>>,
}

impl<'a> PackedBlock<'a> {
    /// Parses what [`PackedBlockBuilder::append_block`] wrote, without decoding its rows.
    pub fn parse(bytes: &'a [u8]) -> Option<PackedBlock<'a>> {
        let mut reader = Reader(bytes);
        let fragment_index = reader.read_byte()?;
        let key_bytes = u32::try_from(reader.read_varint()?).ok()? as usize;
        let value_bytes = u32::try_from(reader.read_varint()?).ok()? as usize;
        let mut spans = Vec::new();
        while spans.is_empty() || !reader.0.is_empty() {
            let header = u32::try_from(reader.read_varint()?).ok()?;
            let mut entries = Reader(reader.read_slice()?);
            spans.push(Span {
                row_count: header as usize >> 1,
                ends_segment: header & 1 == 1,
                first_key: read_first_key(&mut entries)?,
                entries: entries.0,
                fragments: reader.read_slice()?,
            });
        }
        Some(PackedBlock { fragment_index, key_bytes, value_bytes, spans })
    }

    /// Appends each key to `keys`, and passes its position there to `visit_row`, with its entry and its
    /// fragment. Returns `None` if a row is malformed.
    #[inline(always)]
    pub fn unpack_rows(
        &self,
        keys: &mut KeyBuffer,
        mut visit_row: impl FnMut(Range<usize>, Entry, &'a [u8]),
    ) -> Option<()> {
        for span in &self.spans {
            let mut entries = Reader(span.entries);
            let mut fragments = Reader(span.fragments);
            let mut key_start = keys.push_key(span.first_key);
            loop {
                let entry = unpack_entry(&mut entries)?;
                let fragment = fragments.read_bytes(entry.get_fragment_length())?;
                visit_row(key_start..keys.get_bytes().len(), entry, fragment);
                if entries.0.is_empty() {
                    break;
                }
                key_start = keys.unpack_key(&mut entries)?;
            }
        }
        Some(())
    }
}

/// Encodes a [`PackedBlock`].
#[derive(Default)]
pub struct PackedBlockBuilder {
    fragment_index: Option<u8>,
    key_bytes: usize,
    value_bytes: usize,
    finished_spans: Vec<u8>,
    /// The rows of the span in progress.
    row_count: u64,
    entries: Vec<u8>,
    fragments: Vec<u8>,
}

impl PackedBlockBuilder {
    /// Adds the row that follows `previous_key`. Returns false, adding nothing, if earlier rows have
    /// another `fragment_index`.
    pub fn push_row(
        &mut self,
        previous_key: &[u8],
        key: &[u8],
        entry: &Entry,
        (fragment_index, fragment): (u8, &[u8]),
    ) -> bool {
        if *self.fragment_index.get_or_insert(fragment_index) != fragment_index {
            return false;
        }
        let previous_key = if self.row_count == 0 { &[] } else { previous_key };
        pack_row(previous_key, key, entry, &mut self.entries);
        self.fragments.extend_from_slice(fragment);
        self.row_count += 1;
        self.key_bytes += key.len();
        self.value_bytes += entry.value_length as usize;
        if is_segment_end(entry) {
            self.finish_span(true);
        }
        true
    }

    fn finish_span(&mut self, ends_segment: bool) {
        write_varint(&mut self.finished_spans, self.row_count << 1 | u64::from(ends_segment));
        write_slice(&mut self.finished_spans, &self.entries);
        write_slice(&mut self.finished_spans, &self.fragments);
        self.row_count = 0;
        self.entries.clear();
        self.fragments.clear();
    }

    /// Appends the block, which must have a row, to `output`.
    pub fn append_block(mut self, output: &mut Vec<u8>) {
        if self.row_count > 0 {
            self.finish_span(false);
        }
        output.push(self.fragment_index.expect("a row was added"));
        write_varint(output, self.key_bytes as u64);
        write_varint(output, self.value_bytes as u64);
        output.extend_from_slice(&self.finished_spans);
    }
}
