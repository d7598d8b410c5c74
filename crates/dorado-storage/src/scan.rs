//! Merges memtables and runs into one ordered stream of rows.
//!
//! Sources are ordered newest first, and of rows with equal keys only the first source's is
//! visited. Each source presents a buffer of rows. The merge compares keys once per stretch of
//! consecutive rows from one source, not once per row: in time series, runs rarely interleave.

use std::{
    ops::{ControlFlow, Range},
    sync::Arc,
};

use dorado_core::{Direction, Key, KeyInterval};

use crate::{
    StoreError,
    block::RowBuffer,
    error::Result,
    files::Files,
    memtable::Memtable,
    row::RawRow,
    table::{KeyHash, Run, Table},
};

const MEMTABLE_ROWS_PER_BUFFER: usize = 32;
/// Readahead starts at one block and doubles, so a short scan reads little.
const MAX_READAHEAD_BLOCKS: usize = 16;

/// Fails if a forward scan that visited rows from `start` would resume at or before `start`.
pub fn check_progress(start: &Key, next_key: Option<&Key>) -> Result<()> {
    match next_key {
        Some(key) if key <= start => {
            Err(StoreError::Damaged(format!("the rows after key {start:?} are out of order")))
        }
        _ => Ok(()),
    }
}

/// Removes up to `count` indexes from the end of `range` at which `direction` starts.
#[inline(always)]
fn take_indexes(range: &mut Range<usize>, count: usize, direction: Direction) -> Range<usize> {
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
fn get_index(range: &Range<usize>, distance: usize, direction: Direction) -> usize {
    match direction {
        Direction::Forward => range.start + distance,
        Direction::Reverse => range.end - 1 - distance,
    }
}

/// Iterates over the blocks of a run that may have rows in an interval.
struct RunCursor<'a> {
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
    fn new(run: &'a Run, interval: &KeyInterval) -> RunCursor<'a> {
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

    /// Decodes the next block, and returns the indexes of its rows in the interval.
    fn decode_next_block(
        &mut self,
        files: &Files,
        direction: Direction,
        buffer: &mut RowBuffer,
    ) -> Result<Option<Range<usize>>> {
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
        let table = &self.tables[self.table_index];
        if self.undecoded_blocks.is_empty() {
            let blocks = take_indexes(&mut self.unread_blocks, self.readahead_blocks, direction);
            table.read_blocks(files, blocks.clone(), buffer)?;
            (self.first_read_block, self.undecoded_blocks) = (blocks.start, blocks);
            self.readahead_blocks = MAX_READAHEAD_BLOCKS.min(2 * self.readahead_blocks);
        }
        let block_index = take_indexes(&mut self.undecoded_blocks, 1, direction).start;
        table.decode_block(self.first_read_block, block_index, buffer)?;
        Ok(Some(buffer.find_indexes(&self.interval)))
    }
}

enum Cursor<'a> {
    Memtable(Box<dyn Iterator<Item = RawRow<'a>> + 'a>),
    Run(RunCursor<'a>),
}

struct Source<'a> {
    cursor: Cursor<'a>,
    buffer: RowBuffer,
    unvisited_rows: Range<usize>,
}

impl Source<'_> {
    /// Refills the buffer if it is used up. Returns false if the source has no more rows.
    fn fill_buffer(&mut self, files: &Files, direction: Direction) -> Result<bool> {
        while self.unvisited_rows.is_empty() {
            let indexes = match &mut self.cursor {
                Cursor::Memtable(rows) => {
                    self.buffer.copy_rows(rows.take(MEMTABLE_ROWS_PER_BUFFER));
                    Some(0..self.buffer.get_row_count()).filter(|indexes| !indexes.is_empty())
                }
                Cursor::Run(run) => run.decode_next_block(files, direction, &mut self.buffer)?,
            };
            let Some(indexes) = indexes else { return Ok(false) };
            self.unvisited_rows = indexes;
        }
        Ok(true)
    }

    #[inline(always)]
    fn peek_key(&self, distance: usize, direction: Direction) -> &[u8] {
        self.buffer.get_key(get_index(&self.unvisited_rows, distance, direction))
    }

    /// Returns the number of unvisited rows in the buffer that precede `key`, which must follow
    /// the first of them.
    fn count_rows_before(&self, key: &[u8], direction: Direction) -> usize {
        let is_before =
            |index| direction.compare_keys(self.peek_key(index, direction), key).is_lt();
        let row_count = self.unvisited_rows.len();
        if is_before(row_count - 1) {
            return row_count;
        }
        (1..row_count).find(|&distance| !is_before(distance)).unwrap_or(row_count)
    }
}

/// A merge in progress.
pub struct Scan<'a> {
    files: &'a Files,
    direction: Direction,
    /// Newest first. An exhausted source is removed.
    sources: Vec<Source<'a>>,
}

impl<'a> Scan<'a> {
    /// Prepares to merge `memtables`, newest first, and `runs`, oldest first.
    pub fn new(
        files: &'a Files,
        memtables: impl Iterator<Item = &'a Memtable>,
        runs: &'a [Run],
        interval: &KeyInterval,
        direction: Direction,
    ) -> Scan<'a> {
        let memtable_cursors = memtables.map(|memtable| match direction {
            Direction::Forward => Cursor::Memtable(Box::new(memtable.iterate_rows(interval))),
            Direction::Reverse => Cursor::Memtable(Box::new(memtable.iterate_rows(interval).rev())),
        });
        // A get is a scan of one key, for which the Bloom filters exclude most runs.
        let key = &interval.start[..];
        let is_one_key =
            interval.end.as_deref().and_then(|end| end.strip_suffix(&[0])) == Some(key);
        let hash = is_one_key.then(|| KeyHash::from_key(key));
        let may_have_rows = |run: &&Run| {
            hash.is_none_or(|hash| {
                run.tables.get(run.find_table(key)).is_some_and(|table| table.may_contain(hash))
            })
        };
        let run_cursors = runs
            .iter()
            .rev()
            .filter(may_have_rows)
            .map(|run| Cursor::Run(RunCursor::new(run, interval)));
        let sources = memtable_cursors.chain(run_cursors).map(|cursor| Source {
            cursor,
            buffer: RowBuffer::default(),
            unvisited_rows: 0..0,
        });
        let sources = if interval.is_empty() { Vec::new() } else { sources.collect() };
        Scan { files, direction, sources }
    }

    /// Returns the source of the next rows and their number, after skipping shadowed rows.
    fn find_next_rows(&mut self) -> Result<Option<(usize, usize)>> {
        let direction = self.direction;
        loop {
            for index in (0..self.sources.len()).rev() {
                if !self.sources[index].fill_buffer(self.files, direction)? {
                    self.sources.remove(index);
                }
            }
            // `min_by` returns the first of equal elements, which is the newest.
            let find_first_except = |excluded_index: usize| {
                let keys = self.sources.iter().map(|source| source.peek_key(0, direction));
                let candidates = keys.enumerate().filter(|(index, _)| *index != excluded_index);
                candidates.min_by(|(_, a), (_, b)| direction.compare_keys(a, b))
            };
            let Some((index, key)) = find_first_except(usize::MAX) else { return Ok(None) };
            let source = &self.sources[index];
            match find_first_except(index) {
                None => return Ok(Some((index, source.unvisited_rows.len()))),
                Some((_, next_key)) if next_key != key => {
                    return Ok(Some((index, source.count_rows_before(next_key, direction))));
                }
                Some((shadowed_index, _)) => {
                    take_indexes(&mut self.sources[shadowed_index].unvisited_rows, 1, direction);
                }
            }
        }
    }

    /// Visits the newest row of each key, including deleted rows, until `visitor` breaks.
    #[inline]
    pub fn visit_rows(
        mut self,
        mut visitor: impl FnMut(RawRow<'_>) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let direction = self.direction;
        while let Some((source_index, row_count)) = self.find_next_rows()? {
            let source = &mut self.sources[source_index];
            let indexes = take_indexes(&mut source.unvisited_rows, row_count, direction);
            for distance in 0..row_count {
                let row = source.buffer.get_row(get_index(&indexes, distance, direction));
                if visitor(row)?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}
