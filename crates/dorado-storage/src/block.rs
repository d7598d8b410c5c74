//! Blocks: sorted rows with compressed keys.
//!
//! A block whose rows are all compact, with one fragment index, is a [`PackedBlock`], which a scan
//! can use without decoding it. Any other block is a list of keys and bodies. Decoding covers a whole
//! block, which gives binary search and reverse iteration without restart points.

use std::ops::Range;

use dorado_core::{
    KeyInterval,
    packed_block::{PackedBlock, PackedBlockBuilder},
    packed_rows::{KeyBuffer, pack_key},
};

use crate::{
    Sequence,
    body::{append_compact, decode_compact},
    codec::{Reader, write_slice},
    row::RawRow,
};

/// The first byte of a block.
const LIST_KIND: u8 = 0;
const PACKED_KIND: u8 = 1;

/// Encodes one block, in both forms for as long as its rows allow.
pub struct BlockBuilder {
    list: Vec<u8>,
    packed: Option<PackedBlockBuilder>,
}

impl Default for BlockBuilder {
    fn default() -> BlockBuilder {
        BlockBuilder { list: Vec::new(), packed: Some(PackedBlockBuilder::default()) }
    }
}

impl BlockBuilder {
    /// Returns the length of the rows as a list. The packed form differs by a few bytes per span.
    pub fn get_length(&self) -> usize {
        self.list.len()
    }

    /// `previous_key` is empty for the first row.
    pub fn add_row(&mut self, previous_key: &[u8], key: &[u8], body: &[u8]) {
        pack_key(previous_key, key, &mut self.list);
        write_slice(&mut self.list, body);
        self.packed.take_if(|packed| {
            !decode_compact(body).is_some_and(|(entry, info, data)| {
                data.len() == info.length as usize
                    && packed.push_row(previous_key, key, &entry, (info.index, data))
            })
        });
    }

    /// Returns the block, which must have a row, and starts the next.
    pub fn take_block(&mut self) -> Vec<u8> {
        let mut block = Vec::with_capacity(self.list.len() * 9 / 8);
        match self.packed.replace(PackedBlockBuilder::default()) {
            Some(packed) => {
                block.push(PACKED_KIND);
                packed.append_block(&mut block);
            }
            None => {
                block.push(LIST_KIND);
                block.extend_from_slice(&self.list);
            }
        }
        self.list.clear();
        block
    }
}

/// Parses `block` if it is packed and well-formed.
pub fn parse_packed(block: &[u8]) -> Option<PackedBlock<'_>> {
    PackedBlock::parse(block.strip_prefix(&[PACKED_KIND])?)
}

struct RowBounds {
    key: Range<u32>,
    body: Range<u32>,
    sequence: Sequence,
}

/// Decoded rows in ascending key order. Its buffers are reused from block to block.
#[derive(Default)]
pub struct RowBuffer {
    /// Encoded blocks.
    pub data: Vec<u8>,
    /// The bodies of the rows, unless they are in `data`.
    copied_bodies: Vec<u8>,
    keys: KeyBuffer,
    rows: Vec<RowBounds>,
}

impl RowBuffer {
    fn clear_rows(&mut self) {
        self.copied_bodies.clear();
        self.keys.clear();
        self.rows.clear();
    }

    /// Replaces the rows with those of the block in `data[block]`. Returns `None` if it is
    /// malformed.
    pub fn decode_block(&mut self, block: Range<usize>) -> Option<()> {
        self.clear_rows();
        let mut reader = Reader(self.data.get(block.clone())?);
        if reader.read_byte()? != LIST_KIND {
            return self.decode_packed(block);
        }
        while self.rows.is_empty() || !reader.0.is_empty() {
            let key_start = self.keys.unpack_key(&mut reader)?;
            let body_length = reader.read_slice()?.len();
            let body_end = block.end - reader.0.len();
            self.rows.push(RowBounds {
                key: key_start as u32..self.keys.get_bytes().len() as u32,
                body: (body_end - body_length) as u32..body_end as u32,
                sequence: 0,
            });
        }
        Some(())
    }

    fn decode_packed(&mut self, position: Range<usize>) -> Option<()> {
        let block = parse_packed(&self.data[position.clone()])?;
        self.copied_bodies.reserve(position.len());
        self.keys.reserve_bytes(block.key_bytes.min(2 * position.len()));
        self.rows.reserve(position.len() / 48);
        block.unpack_rows(&mut self.keys, |key, entry, fragment| {
            let body_start = self.copied_bodies.len();
            append_compact(&mut self.copied_bodies, &entry, block.fragment_index, fragment);
            self.rows.push(RowBounds {
                key: key.start as u32..key.end as u32,
                body: body_start as u32..self.copied_bodies.len() as u32,
                sequence: 0,
            });
        })
    }

    /// Replaces the rows with two without bodies: the first key of the block in `data[block]`, and its
    /// `last_key`. Returns the first key, or `None` if the block is not packed.
    pub fn decode_bounds(&mut self, block: Range<usize>, last_key: &[u8]) -> Option<&[u8]> {
        self.clear_rows();
        let first_key = parse_packed(&self.data[block])?.spans[0].first_key;
        for key in [first_key, last_key] {
            let start = self.keys.push_key(key) as u32;
            self.rows.push(RowBounds {
                key: start..start + key.len() as u32,
                body: 0..0,
                sequence: 0,
            });
        }
        Some(first_key)
    }

    /// Replaces the rows with copies of `rows`, which are in ascending or descending key order.
    pub fn copy_rows<'a>(&mut self, rows: impl Iterator<Item = RawRow<'a>>) {
        self.clear_rows();
        self.rows.extend(rows.map(|RawRow { key, body, sequence }| {
            let key_start = self.keys.push_key(key);
            let body_start = self.copied_bodies.len();
            self.copied_bodies.extend_from_slice(body);
            RowBounds {
                key: key_start as u32..(key_start + key.len()) as u32,
                body: body_start as u32..self.copied_bodies.len() as u32,
                sequence,
            }
        }));
        if self.rows.len() > 1 && self.get_key(0) > self.get_key(1) {
            self.rows.reverse();
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    #[inline(always)]
    pub fn get_key(&self, index: usize) -> &[u8] {
        get_bytes(self.keys.get_bytes(), &self.rows[index].key)
    }

    #[inline(always)]
    pub fn get_row(&self, index: usize) -> RawRow<'_> {
        let RowBounds { key, body, sequence } = &self.rows[index];
        let bodies = if self.copied_bodies.is_empty() { &self.data } else { &self.copied_bodies };
        let key = get_bytes(self.keys.get_bytes(), key);
        let body = get_bytes(bodies, body);
        RawRow { key, body, sequence: *sequence }
    }

    /// Returns the number of rows below `key`.
    fn count_rows_below(&self, key: &[u8]) -> usize {
        self.rows.partition_point(|row| get_bytes(self.keys.get_bytes(), &row.key) < key)
    }

    pub fn find_row(&self, key: &[u8]) -> Option<RawRow<'_>> {
        let index = self.count_rows_below(key);
        (index < self.rows.len()).then(|| self.get_row(index)).filter(|row| row.key == key)
    }

    /// Returns the indexes of the rows in `interval`. Requires at least one row.
    pub fn find_indexes(&self, interval: &KeyInterval) -> Range<usize> {
        let is_start_inside = self.get_key(0) < &interval.start[..];
        let start = if is_start_inside { self.count_rows_below(&interval.start) } else { 0 };
        let end = interval.end.as_deref().filter(|end| *end <= self.get_key(self.rows.len() - 1));
        start..end.map_or(self.rows.len(), |end| self.count_rows_below(end))
    }
}

#[inline(always)]
fn get_bytes<'a>(buffer: &'a [u8], range: &Range<u32>) -> &'a [u8] {
    &buffer[range.start as usize..range.end as usize]
}
