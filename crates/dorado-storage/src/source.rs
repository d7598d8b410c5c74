//! One input of a merge: the rows of a memtable or of a run in an interval, a buffer at a time.

use std::{ops::Range, sync::Arc};

use dorado_core::{Direction, KeyInterval};

use crate::{
    block::RowBuffer,
    error::Result,
    files::Files,
    row::RawRow,
    table::{Run, Table},
};

const MEMTABLE_ROWS_PER_BUFFER: usize = 32;
/// Readahead starts at one block and quadruples, so a short scan reads little.
const MAX_READAHEAD_BLOCKS: usize = 16;

/// Removes up to `count` indexes from the end of `range` at which `direction` starts.
#[inline(always)]
pub fn take_indexes(range: &mut Range<usize>, count: usize, direction: Direction) -> Range<usize> {
    let count = count.min(range.len());
    match direction {
        Direction::Forward => {
            range.start += count;
            range.start - count..range.start
        }
        Direction::Reverse => {
            range.end -= count;
            range.end..range.end + count
        }
    }
}

/// Returns the index that is `distance` steps into `range` in `direction`.
#[inline(always)]
pub fn get_index(range: &Range<usize>, distance: usize, direction: Direction) -> usize {
    match direction {
        Direction::Forward => range.start + distance,
        Direction::Reverse => range.end - 1 - distance,
    }
}

/// A verified block in a source's buffer.
pub struct LoadedBlock<'a> {
    table: &'a Table,
    index: usize,
    pub position: Range<usize>,
}

impl<'a> LoadedBlock<'a> {
    pub fn get_last_key(&self) -> &'a [u8] {
        self.table.get_block_last_key(self.index)
    }

    fn decode_rows(&self, buffer: &mut RowBuffer) -> Result<()> {
        self.table.decode_block(self.index, self.position.clone(), buffer)
    }
}

/// Iterates over the blocks of a run that may have rows in an interval.
pub struct RunCursor<'a> {
    interval: KeyInterval,
    tables: &'a [Arc<Table>],
    unopened_tables: Range<usize>,
    table_index: usize,
    unread_blocks: Range<usize>,
    first_read_block: usize,
    undecoded_blocks: Range<usize>,
    readahead_blocks: usize,
}

impl<'a> RunCursor<'a> {
    pub fn new(run: &'a Run, interval: &KeyInterval) -> RunCursor<'a> {
        let interval = interval.intersect(&KeyInterval { start: run.start.clone(), end: None });
        let end = run.tables.partition_point(|table| interval.ends_after(table.get_first_key()));
        RunCursor {
            unopened_tables: run.find_table(&interval.start)..end,
            interval,
            tables: &run.tables,
            table_index: 0,
            unread_blocks: 0..0,
            first_read_block: 0,
            undecoded_blocks: 0..0,
            readahead_blocks: 1,
        }
    }

    fn load_next_block(
        &mut self,
        files: &Files,
        direction: Direction,
        buffer: &mut RowBuffer,
    ) -> Result<Option<LoadedBlock<'a>>> {
        while self.undecoded_blocks.is_empty() && self.unread_blocks.is_empty() {
            if self.unopened_tables.is_empty() {
                return Ok(None);
            }
            self.table_index = take_indexes(&mut self.unopened_tables, 1, direction).start;
            let table = &self.tables[self.table_index];
            let end =
                self.interval.end.as_ref().map_or(usize::MAX, |end| table.find_block(end) + 1);
            self.unread_blocks =
                table.find_block(&self.interval.start)..end.min(table.get_block_count());
        }
        let table = &*self.tables[self.table_index];
        if self.undecoded_blocks.is_empty() {
            let blocks = take_indexes(&mut self.unread_blocks, self.readahead_blocks, direction);
            table.read_blocks(files, blocks.clone(), buffer)?;
            (self.first_read_block, self.undecoded_blocks) = (blocks.start, blocks);
            self.readahead_blocks = MAX_READAHEAD_BLOCKS.min(4 * self.readahead_blocks);
        }
        let index = take_indexes(&mut self.undecoded_blocks, 1, direction).start;
        let position = table.verify_block(self.first_read_block, index, buffer)?;
        Ok(Some(LoadedBlock { table, index, position }))
    }
}

pub enum Cursor<'a> {
    Memtable(Box<dyn Iterator<Item = RawRow<'a>> + 'a>),
    Run(RunCursor<'a>),
}

pub struct Source<'a> {
    cursor: Cursor<'a>,
    pub buffer: RowBuffer,
    pub unvisited_rows: Range<usize>,
    pub offers_blocks: bool,
    /// A packed block within the interval that has not been offered, and has no visited row.
    pub whole_block: Option<LoadedBlock<'a>>,
    /// True while the buffer has only the first and the last key of `whole_block`.
    is_decoding_deferred: bool,
}

impl<'a> Source<'a> {
    pub fn new(cursor: Cursor<'a>) -> Source<'a> {
        Source {
            cursor,
            buffer: RowBuffer::default(),
            unvisited_rows: 0..0,
            offers_blocks: false,
            whole_block: None,
            is_decoding_deferred: false,
        }
    }

    /// Refills the buffer if it is used up. Returns false if the source has no more rows.
    #[inline(always)]
    pub fn fill_buffer(&mut self, files: &Files, direction: Direction) -> Result<bool> {
        while self.unvisited_rows.is_empty() {
            let Some(indexes) = self.load_rows(files, direction)? else { return Ok(false) };
            self.unvisited_rows = indexes;
        }
        Ok(true)
    }

    /// Replaces the buffer, and returns the indexes of its rows in the interval.
    fn load_rows(&mut self, files: &Files, direction: Direction) -> Result<Option<Range<usize>>> {
        let buffer = &mut self.buffer;
        let run = match &mut self.cursor {
            Cursor::Run(run) => run,
            Cursor::Memtable(rows) => {
                buffer.copy_rows(rows.take(MEMTABLE_ROWS_PER_BUFFER));
                return Ok(Some(0..buffer.get_row_count()).filter(|indexes| !indexes.is_empty()));
            }
        };
        let Some(block) = run.load_next_block(files, direction, buffer)? else { return Ok(None) };
        self.is_decoding_deferred = self.offers_blocks
            && run.interval.contains_key(block.get_last_key())
            && (buffer.decode_bounds(block.position.clone(), block.get_last_key()))
                .is_some_and(|key| run.interval.contains_key(key));
        if self.is_decoding_deferred {
            self.whole_block = Some(block);
            return Ok(Some(0..2));
        }
        block.decode_rows(buffer)?;
        Ok(Some(buffer.find_indexes(&run.interval)))
    }

    pub fn decode_deferred_rows(&mut self) -> Result<()> {
        if let Some(block) = &self.whole_block
            && std::mem::take(&mut self.is_decoding_deferred)
        {
            block.decode_rows(&mut self.buffer)?;
            self.unvisited_rows = 0..self.buffer.get_row_count();
        }
        Ok(())
    }

    /// Makes the rows of `whole_block` ordinary ones.
    pub fn split_whole_block(&mut self) -> Result<()> {
        self.decode_deferred_rows()?;
        self.whole_block = None;
        Ok(())
    }

    pub fn skip_row(&mut self, direction: Direction) -> Result<()> {
        self.split_whole_block()?;
        take_indexes(&mut self.unvisited_rows, 1, direction);
        Ok(())
    }

    #[inline(always)]
    pub fn peek_key(&self, distance: usize, direction: Direction) -> &[u8] {
        self.buffer.get_key(get_index(&self.unvisited_rows, distance, direction))
    }

    /// Returns the number of unvisited rows in the buffer that precede `key`, which must follow
    /// the first of them.
    pub fn count_rows_before(&self, key: &[u8], direction: Direction) -> usize {
        let is_before =
            |index| direction.compare_keys(self.peek_key(index, direction), key).is_lt();
        let row_count = self.unvisited_rows.len();
        if is_before(row_count - 1) {
            return row_count;
        }
        (1..row_count).find(|&distance| !is_before(distance)).unwrap_or(row_count)
    }
}
