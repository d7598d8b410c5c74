//! Rebuilds a table from its intact blocks.
//!
//! The index is a function of the blocks, so a rebuilt table whose index has the checksum in the
//! manifest is the original, and nothing was lost. Without an index, a block is recognized by the
//! checksum at its end, and the blocks after a damaged one cannot be found.

use dorado_core::{Key, KeyInterval};

use crate::{
    StoreError,
    block::RowBuffer,
    body::list_locations,
    codec::{find_checksummed_prefixes, verify_checksum},
    error::Result,
    files::{FileId, Files},
    table::{Table, TableBuilder},
};

/// Within this many bytes, a checksum matches by chance once in 250,000 searches. A later match that
/// does not decode is taken for such a chance, and an earlier one for a block of another format.
const MAX_CONCLUSIVE_MATCH_BYTES: usize = 16 << 10;

/// The table that has the intact blocks of a file.
pub struct RebuiltTable {
    /// `None` if no block is intact.
    pub table: Option<Table>,
    pub contents: Vec<u8>,
    /// True if the file is readable, and already has `contents`.
    pub is_file_intact: bool,
    /// The keys of the damaged blocks, if the index was known.
    pub lost_intervals: Vec<KeyInterval>,
    /// The highest log file that has a fragment of a row, or 0.
    pub last_log_file_id: u64,
}

#[derive(Default)]
struct BlockCopier {
    builder: TableBuilder,
    rows: RowBuffer,
    last_log_file_id: u64,
}

impl BlockCopier {
    /// Decodes `block`, which ends in a valid checksum. Returns false if it is malformed.
    fn decode_block(&mut self, block: &[u8]) -> bool {
        block.clone_into(&mut self.rows.data);
        self.rows.decode_block(0..block.len() - size_of::<u32>()).is_some()
    }

    fn copy_decoded_block(&mut self) -> Result<()> {
        for index in 0..self.rows.get_row_count() {
            for (location, _) in list_locations(self.rows.get_row(index).body)? {
                self.last_log_file_id = self.last_log_file_id.max(location.log_file_id);
            }
        }
        self.builder.copy_block(&self.rows.data, &self.rows);
        Ok(())
    }

    fn finish_table(mut self, table_id: u64) -> Option<(Table, Vec<u8>)> {
        Some((self.builder.finish_table(table_id)?, self.builder.take_chunk().1))
    }

    /// Copies the intact ones of the blocks that `table` lists. Returns the keys of the others.
    fn copy_indexed_blocks(&mut self, table: &Table, contents: &[u8]) -> Result<Vec<KeyInterval>> {
        let mut lost_intervals = Vec::new();
        let mut start = Key::from(table.get_first_key());
        for index in 0..table.get_block_count() {
            let offsets = table.get_block_offset(index)..table.get_block_offset(index + 1);
            let end = Key::from(table.get_block_last_key(index)).get_successor();
            match contents.get(offsets.clone()).filter(|block| verify_checksum(block).is_some()) {
                Some(block) if self.decode_block(block) => self.copy_decoded_block()?,
                Some(_) => return Err(describe_unknown_block(table.info.id, offsets.start)),
                None => lost_intervals.push(KeyInterval { start, end: Some(end.clone()) }),
            }
            start = end;
        }
        Ok(lost_intervals)
    }

    /// Copies the blocks up to the index or the first damaged one.
    fn copy_leading_blocks(&mut self, table_id: u64, contents: &[u8]) -> Result<()> {
        let mut offset = 0;
        let mut last_key = None;
        while let Some(length) = self.decode_first_block(table_id, contents, offset)? {
            // After a power loss, an unfinished table can have stale blocks of another file.
            if last_key.as_deref() >= Some(self.rows.get_key(0)) {
                break;
            }
            last_key = Some(self.rows.get_key(self.rows.get_row_count() - 1).to_vec());
            self.copy_decoded_block()?;
            offset += length;
        }
        Ok(())
    }

    /// Decodes the block at `offset`, and returns its length. Returns `None` if there is no intact one.
    fn decode_first_block(
        &mut self,
        table_id: u64,
        contents: &[u8],
        offset: usize,
    ) -> Result<Option<usize>> {
        let mut has_unknown_block = false;
        for length in find_checksummed_prefixes(&contents[offset..]) {
            if self.decode_block(&contents[offset..offset + length]) {
                return Ok(Some(length));
            }
            // Erased flash reads as 0xff, and 4 such bytes are the checksum of 4 others.
            let is_erased = contents[offset..offset + length].ends_with(&[0xff; size_of::<u32>()]);
            has_unknown_block |= length <= MAX_CONCLUSIVE_MATCH_BYTES && !is_erased;
        }
        if has_unknown_block { Err(describe_unknown_block(table_id, offset)) } else { Ok(None) }
    }
}

/// Passes the key and the body of each row to `visit`, up to the index or the first damaged block.
pub fn visit_leading_rows(
    table_id: u64,
    contents: &[u8],
    visit: &mut impl FnMut(&[u8], &[u8]) -> Result<()>,
) -> Result<()> {
    let (mut copier, mut offset) = (BlockCopier::default(), 0);
    while let Some(length) = copier.decode_first_block(table_id, contents, offset)? {
        for index in 0..copier.rows.get_row_count() {
            let row = copier.rows.get_row(index);
            visit(row.key, row.body)?;
        }
        offset += length;
    }
    Ok(())
}

fn describe_unknown_block(table_id: u64, offset: usize) -> StoreError {
    let id = FileId::Table(table_id);
    StoreError::UnknownFormat(format!("the block at offset {offset} of {id} does not decode"))
}

/// Reads the file of table `table_id`, and changes nothing. `original` has its index, if that is known.
pub fn rebuild_table(
    files: &Files,
    table_id: u64,
    original: Option<&Table>,
) -> Result<RebuiltTable> {
    let max_length = original.map_or(u32::MAX.into(), |table| table.info.file_bytes);
    let file = files.read_partially(FileId::Table(table_id), max_length)?;
    let mut copier = BlockCopier::default();
    let lost_intervals = match original {
        Some(table) => copier.copy_indexed_blocks(table, &file.bytes)?,
        None => copier.copy_leading_blocks(table_id, &file.bytes).map(|()| Vec::new())?,
    };
    let table = copier.builder.finish_table(table_id);
    let get_info = |table: &Table| table.info;
    if original.is_some_and(|original| {
        lost_intervals.is_empty() && table.as_ref().map(get_info) != Some(original.info)
    }) {
        let id = FileId::Table(table_id);
        return Err(StoreError::UnknownFormat(format!(
            "the index of {id} does not match its rows"
        )));
    }
    let (_, contents) = copier.builder.take_chunk();
    Ok(RebuiltTable {
        is_file_intact: file.is_complete && table.is_some() && file.bytes == contents,
        table,
        contents,
        lost_intervals,
        last_log_file_id: copier.last_log_file_id,
    })
}

/// Returns the table that has the blocks in the first `length` bytes of a file, with its contents.
/// Returns `None` unless all of them are intact.
pub fn rebuild_leading_blocks(
    files: &Files,
    table_id: u64,
    length: u64,
) -> Result<Option<(Table, Vec<u8>)>> {
    let mut copier = BlockCopier::default();
    copier.copy_leading_blocks(table_id, &files.read_range(FileId::Table(table_id), 0, length)?)?;
    Ok(copier.finish_table(table_id).filter(|(table, _)| table.info.index_offset == length))
}

/// Does the same for the first `block_count` blocks of `table`, whose index saves the search for them.
pub fn rebuild_indexed_blocks(
    files: &Files,
    table: &Table,
    block_count: usize,
) -> Result<(Table, Vec<u8>)> {
    let id = FileId::Table(table.info.id);
    let contents = files.read_range(id, 0, table.get_block_offset(block_count) as u64)?;
    let mut copier = BlockCopier::default();
    copier.copy_indexed_blocks(table, &contents)?;
    let rebuilt = copier
        .finish_table(table.info.id)
        .filter(|(table, _)| table.get_block_count() == block_count);
    rebuilt.ok_or_else(|| StoreError::Damaged(format!("a block of {id} fails its checksum")))
}
