//! Tables, which are immutable files of sorted rows, and runs, which are sequences of tables.
//!
//! A table is its blocks followed by its index, and each has a checksum. The manifest records the
//! index's offset and checksum, so a truncated or substituted table is detected at open.

use std::{ops::Range, sync::Arc};

use dorado_core::Key;
use serde::{Deserialize, Serialize};

use crate::{
    StoreError,
    block::{BlockBuilder, RowBuffer},
    body::get_row_bytes,
    codec::{append_checksum, compute_checksum, verify_checksum},
    error::{IoContext, Result},
    files::{FileId, Files},
    table_repair::rebuild_leading_blocks,
};

/// Gives about 3% false positives.
const FILTER_BITS_PER_KEY: usize = 8;

/// The tables of a run whose filters stay in memory. Filters are a byte per row, which would make a
/// large store's memory grow with its rows. Without one, a lookup of an absent key reads a block.
const MAX_FILTERED_TABLE_COUNT: usize = 16;

/// The hash of a key for Bloom filters. It is part of the file format.
#[derive(Clone, Copy)]
pub struct KeyHash(u32);

impl KeyHash {
    pub fn from_key(key: &[u8]) -> KeyHash {
        KeyHash(compute_checksum(key))
    }

    /// Returns a word index and 4 bits of that word, so that a probe costs one cache miss.
    fn select_bits(self, word_count: usize) -> (usize, u64) {
        let hash = u64::from(self.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (hash ^ (hash >> 32)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let word_index = ((hash >> 32) * word_count as u64) >> 32;
        let mask = [8, 14, 20, 26].iter().fold(0, |mask, shift| mask | 1 << (hash >> shift & 63));
        (word_index as usize, mask)
    }
}

/// What the manifest records about a table.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct TableInfo {
    pub id: u64,
    pub file_bytes: u64,
    /// The sum of [`get_row_bytes`] over the table's rows.
    pub row_bytes: u64,
    pub index_offset: u64,
    index_checksum: u32,
}

/// The part of a table that stays in memory.
#[derive(Default, Serialize, Deserialize)]
struct TableIndex {
    first_key: Vec<u8>,
    /// The last key of each block, concatenated.
    last_keys: Vec<u8>,
    /// For each block, its end in the file and the end of its key in `last_keys`.
    block_ends: Vec<(u32, u32)>,
    filter: Vec<[u8; 8]>,
}

impl TableIndex {
    /// Returns true if there is a filter, and the blocks tile the file up to `index_offset` and
    /// their keys tile `last_keys`.
    fn is_valid(&self, index_offset: u64) -> bool {
        let add_block = |(offset, key_offset): (u32, u32), &(end, key_end): &(u32, u32)| {
            (offset < end && key_offset <= key_end).then_some((end, key_end))
        };
        let ends = self.block_ends.iter().try_fold((0, 0), add_block);
        !self.filter.is_empty()
            && !self.block_ends.is_empty()
            && ends.is_some_and(|(end, key_end)| {
                u64::from(end) == index_offset && key_end as usize == self.last_keys.len()
            })
    }
}

/// A table with at least one row.
pub struct Table {
    pub info: TableInfo,
    index: TableIndex,
}

impl Table {
    pub fn open(files: &Files, info: TableInfo) -> Result<Table> {
        let id = FileId::Table(info.id);
        let TableInfo { index_offset, file_bytes, .. } = info;
        let length = files.open_file(id)?.get_length().add_context("read", id)?;
        if !(index_offset..=length).contains(&file_bytes) {
            return Err(StoreError::Damaged(format!(
                "{id} has {length} bytes, expected its index at {index_offset}..{file_bytes}"
            )));
        }
        let data = files.read_range(id, index_offset, file_bytes - index_offset)?;
        if compute_checksum(&data) != info.index_checksum {
            // A file that is too long may be that of an interrupted split, without its new index.
            if length > file_bytes
                && let Some((table, _)) = rebuild_leading_blocks(files, info.id, index_offset)?
                && table.info == info
            {
                return Ok(table);
            }
            return Err(StoreError::Damaged(format!("the index of {id} fails its checksum")));
        }
        let index = (postcard::from_bytes_exact::<TableIndex>(&data).ok())
            .filter(|index| index.is_valid(index_offset))
            .ok_or_else(|| {
                StoreError::UnknownFormat(format!("the index of {id} does not decode"))
            })?;
        Ok(Table::new(info, index))
    }

    fn new(info: TableInfo, mut index: TableIndex) -> Table {
        index.last_keys.shrink_to_fit();
        index.block_ends.shrink_to_fit();
        index.filter.shrink_to_fit();
        Table { info, index }
    }

    pub fn get_block_count(&self) -> usize {
        self.index.block_ends.len()
    }

    pub fn get_first_key(&self) -> &[u8] {
        &self.index.first_key
    }

    pub fn get_last_key(&self) -> &[u8] {
        self.get_block_last_key(self.get_block_count() - 1)
    }

    fn get_block_starts(&self, block_index: usize) -> (u32, u32) {
        block_index.checked_sub(1).map_or((0, 0), |previous| self.index.block_ends[previous])
    }

    pub fn get_block_last_key(&self, block_index: usize) -> &[u8] {
        let start = self.get_block_starts(block_index).1 as usize;
        &self.index.last_keys[start..self.index.block_ends[block_index].1 as usize]
    }

    /// Returns the end of the last block for the block count.
    pub fn get_block_offset(&self, block_index: usize) -> usize {
        self.get_block_starts(block_index).0 as usize
    }

    /// Returns the index of the first block whose last key is at least `key`, or the block count.
    pub fn find_block(&self, key: &[u8]) -> usize {
        let mut low = 0;
        let mut high = self.get_block_count();
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if self.get_block_last_key(middle) < key {
                (middle + 1, high)
            } else {
                (low, middle)
            };
        }
        low
    }

    /// Returns false only if the table has no row with this hash.
    pub fn may_contain(&self, hash: KeyHash) -> bool {
        if self.index.filter.is_empty() {
            return true;
        }
        let (word_index, mask) = hash.select_bits(self.index.filter.len());
        u64::from_le_bytes(self.index.filter[word_index]) & mask == mask
    }

    /// Reads consecutive blocks into `buffer` with one system call.
    pub fn read_blocks(
        &self,
        files: &Files,
        blocks: Range<usize>,
        buffer: &mut RowBuffer,
    ) -> Result<()> {
        let offset = self.get_block_offset(blocks.start);
        let length = self.get_block_offset(blocks.end) - offset;
        buffer.data.resize(buffer.data.len().max(length), 0);
        files.read_at(FileId::Table(self.info.id), offset as u64, &mut buffer.data[..length])
    }

    /// Reads, verifies and decodes one block.
    pub fn load_block(
        &self,
        files: &Files,
        block_index: usize,
        buffer: &mut RowBuffer,
    ) -> Result<()> {
        self.read_blocks(files, block_index..block_index + 1, buffer)?;
        let position = self.verify_block(block_index, block_index, buffer)?;
        self.decode_block(block_index, position, buffer)
    }

    /// Verifies one of the blocks that were read starting at `first_block_index`, and returns its
    /// position in `buffer.data`.
    pub fn verify_block(
        &self,
        first_block_index: usize,
        block_index: usize,
        buffer: &RowBuffer,
    ) -> Result<Range<usize>> {
        let [base, start, end] =
            [first_block_index, block_index, block_index + 1].map(|x| self.get_block_offset(x));
        let block = verify_checksum(&buffer.data[start - base..end - base]);
        let block = block.ok_or_else(|| {
            StoreError::Damaged(format!("{} fails its checksum", self.describe_block(block_index)))
        })?;
        Ok(start - base..start - base + block.len())
    }

    /// Decodes the block that [`Table::verify_block`] found at `position`.
    pub fn decode_block(
        &self,
        block_index: usize,
        position: Range<usize>,
        buffer: &mut RowBuffer,
    ) -> Result<()> {
        buffer.decode_block(position).ok_or_else(|| {
            StoreError::UnknownFormat(format!(
                "{} does not decode",
                self.describe_block(block_index)
            ))
        })
    }

    fn describe_block(&self, block_index: usize) -> String {
        let offset = self.get_block_offset(block_index);
        let id = FileId::Table(self.info.id);
        format!("the block at offset {offset} of {id}")
    }
}

/// Encodes one table, whose file the caller takes in chunks.
#[derive(Default)]
pub struct TableBuilder {
    /// The file offset of `chunk`.
    chunk_offset: u64,
    chunk: Vec<u8>,
    block: BlockBuilder,
    previous_key: Vec<u8>,
    hashes: Vec<KeyHash>,
    row_bytes: u64,
    index: TableIndex,
}

impl TableBuilder {
    pub fn get_length(&self) -> u64 {
        self.chunk_offset + (self.chunk.len() + self.block.get_length()) as u64
    }

    /// Estimates the length of the file with its index, if one more row of `row_bytes` is added.
    pub fn estimate_next_file_bytes(&self, row_bytes: u64) -> u64 {
        let TableIndex { first_key, last_keys, block_ends, .. } = &self.index;
        let key_bytes = 2 * first_key.len() + last_keys.len();
        let filter_bytes = self.hashes.len() * FILTER_BITS_PER_KEY / 8;
        let index_bytes =
            key_bytes + size_of::<(u32, u32)>() * (block_ends.len() + 4) + filter_bytes;
        self.get_length() + index_bytes as u64 + row_bytes
    }

    /// Returns the length of the chunk that [`TableBuilder::take_chunk`] would return.
    pub fn get_finished_bytes(&self) -> usize {
        self.chunk.len()
    }

    /// Returns the next part of the file, with its offset.
    pub fn take_chunk(&mut self) -> (u64, Vec<u8>) {
        let offset = self.chunk_offset;
        self.chunk_offset += self.chunk.len() as u64;
        (offset, std::mem::take(&mut self.chunk))
    }

    pub fn add_row(&mut self, key: &[u8], body: &[u8], block_bytes: usize) {
        self.block.add_row(&self.previous_key, key, body);
        self.index_row(key, body);
        if self.block.get_length() >= block_bytes {
            self.finish_block();
        }
    }

    /// Copies `block`, which includes its checksum and decodes to `rows`. Requires that no block is in
    /// progress.
    pub fn copy_block(&mut self, block: &[u8], rows: &RowBuffer) {
        for row in (0..rows.get_row_count()).map(|index| rows.get_row(index)) {
            self.index_row(row.key, row.body);
        }
        self.append_block(block);
    }

    fn index_row(&mut self, key: &[u8], body: &[u8]) {
        if self.hashes.is_empty() {
            self.index.first_key = key.to_vec();
        }
        key.clone_into(&mut self.previous_key);
        self.hashes.push(KeyHash::from_key(key));
        self.row_bytes += get_row_bytes(key, body);
    }

    fn finish_block(&mut self) {
        let mut block = self.block.take_block();
        append_checksum(&mut block);
        self.append_block(&block);
    }

    fn append_block(&mut self, block: &[u8]) {
        self.chunk.extend_from_slice(block);
        self.index.last_keys.append(&mut self.previous_key);
        self.index.block_ends.push((self.get_length() as u32, self.index.last_keys.len() as u32));
    }

    /// Adds the last block and the index to the chunk. Returns `None` if no row was added.
    pub fn finish_table(&mut self, id: u64) -> Option<Table> {
        if self.hashes.is_empty() {
            return None;
        }
        if self.block.get_length() > 0 {
            self.finish_block();
        }
        let word_count = (self.hashes.len() * FILTER_BITS_PER_KEY).div_ceil(64);
        self.index.filter = vec![[0; 8]; word_count];
        for hash in std::mem::take(&mut self.hashes) {
            let (word_index, mask) = hash.select_bits(word_count);
            let word = &mut self.index.filter[word_index];
            *word = (u64::from_le_bytes(*word) | mask).to_le_bytes();
        }
        let index = postcard::to_vec(&self.index).expect("an index is serializable");
        let index_offset = self.get_length();
        let index_checksum = compute_checksum(&index);
        self.chunk.extend_from_slice(&index);
        let file_bytes = self.get_length();
        let row_bytes = self.row_bytes;
        let info = TableInfo { id, file_bytes, row_bytes, index_offset, index_checksum };
        Some(Table::new(info, std::mem::take(&mut self.index)))
    }
}

/// Tables with disjoint, ascending keys.
#[derive(Clone, Default)]
pub struct Run {
    /// Rows below this key do not belong to the run: a compaction has moved them to another run.
    pub start: Key,
    pub tables: Vec<Arc<Table>>,
}

impl Run {
    /// Appends `table`, whose keys must be above those of the run.
    pub fn push_table(&mut self, mut table: Table) {
        if self.tables.len() >= MAX_FILTERED_TABLE_COUNT {
            table.index.filter = Vec::new();
        }
        self.tables.push(Arc::new(table));
    }

    /// Returns the index of the first table whose last key is at least `key`, or the table count.
    pub fn find_table(&self, key: &[u8]) -> usize {
        self.tables.partition_point(|table| table.get_last_key() < key)
    }

    pub fn get_file_bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.info.file_bytes).sum()
    }

    /// Removes the rows below `start`.
    pub fn trim_below(&mut self, start: &Key) {
        self.tables.drain(..self.find_table(start));
        self.start = start.max(&self.start).clone();
    }
}
