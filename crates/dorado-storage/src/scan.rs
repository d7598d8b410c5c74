//! Merges memtables and runs into one ordered stream of rows.
//!
//! Sources are ordered newest first, and of rows with equal keys only the first source's is
//! visited. Each source presents a buffer of rows. The merge compares keys once per stretch of
//! consecutive rows from one source, not once per row: in time series, runs rarely interleave.
//! A packed block between whose keys no other source has a visible row is offered undecoded.

use std::ops::ControlFlow;

use dorado_core::{Direction, Key, KeyInterval, packed_block::PackedBlock};

use crate::{
    StoreError,
    block::parse_packed,
    error::Result,
    files::Files,
    memtable::Memtable,
    row::RawRow,
    source::{Cursor, RunCursor, Source, get_index, take_indexes},
    table::{KeyHash, Run},
};

/// Fails if a forward scan that visited rows from `start` would resume at or before `start`.
pub fn check_progress(start: &Key, next_key: Option<&Key>) -> Result<()> {
    match next_key {
        Some(key) if key <= start => {
            Err(StoreError::UnknownFormat(format!("the rows after key {start:?} are out of order")))
        }
        _ => Ok(()),
    }
}

/// A merge in progress.
pub struct Scan<'a> {
    files: &'a Files,
    direction: Direction,
    /// Newest first. An exhausted source is removed.
    sources: Vec<Source<'a>>,
    /// Scratch space for the key at which a block ends in `direction`.
    far_key: Vec<u8>,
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
        let sources = memtable_cursors.chain(run_cursors).map(Source::new);
        let sources = if interval.is_empty() { Vec::new() } else { sources.collect() };
        Scan { files, direction, sources, far_key: Vec::new() }
    }

    /// Skips the rows that the whole block of `sources[index]` shadows. Returns true if no other
    /// source then has a row between its keys. A bulk write leaves such rows: the fragments are
    /// flushed before their entries arrive.
    fn skip_shadowed_rows(&mut self, index: usize) -> Result<bool> {
        let (newer, others) = self.sources.split_at_mut(index);
        let (source, older) = others.split_first_mut().expect("the index is in bounds");
        let direction = self.direction;
        let far_key = &mut self.far_key;
        source.peek_key(source.unvisited_rows.len() - 1, direction).clone_into(far_key);
        let has_row =
            |other: &Source| direction.compare_keys(other.peek_key(0, direction), far_key).is_le();
        if newer.iter().any(has_row) {
            return Ok(false);
        }
        for other in older {
            let mut first_distance = 0;
            while other.fill_buffer(self.files, direction)? && has_row(other) {
                source.decode_deferred_rows()?;
                let key = other.peek_key(0, direction);
                let mut distances = first_distance..source.unvisited_rows.len();
                match distances.find(|&distance| source.peek_key(distance, direction) == key) {
                    Some(distance) => first_distance = distance + 1,
                    None => return Ok(false),
                }
                other.skip_row(direction)?;
            }
        }
        Ok(true)
    }

    /// Returns the source of the next rows and their number, after skipping shadowed rows and the
    /// blocks that `take_block` accepts.
    fn find_next_rows(
        &mut self,
        mut take_block: impl FnMut(&PackedBlock, &[u8]) -> bool,
    ) -> Result<Option<(usize, usize)>> {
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
            if let Some(block) = &source.whole_block {
                let position = block.position.clone();
                let last_key = block.get_last_key();
                let is_isolated = self.skip_shadowed_rows(index)?;
                let source = &mut self.sources[index];
                let block = parse_packed(&source.buffer.data[position]);
                if is_isolated && block.is_some_and(|block| take_block(&block, last_key)) {
                    (source.whole_block, source.unvisited_rows) = (None, 0..0);
                } else {
                    source.split_whole_block()?;
                }
                continue;
            }
            match find_first_except(index) {
                None => return Ok(Some((index, source.unvisited_rows.len()))),
                Some((_, next_key)) if next_key != key => {
                    return Ok(Some((index, source.count_rows_before(next_key, direction))));
                }
                Some((shadowed_index, _)) => self.sources[shadowed_index].skip_row(direction)?,
            }
        }
    }

    /// Visits the newest row of each key, including deleted rows, until `visitor` breaks.
    #[inline]
    pub fn visit_rows(
        self,
        mut visitor: impl FnMut(RawRow<'_>) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        self.visit_all(&mut (), |(), _, _| false, |(), row| visitor(row))
    }

    /// Makes the scan offer its packed blocks to the `take_block` of [`Scan::visit_all`].
    pub fn offer_blocks(&mut self) {
        self.sources.iter_mut().for_each(|source| source.offers_blocks = true);
    }

    /// Like [`Scan::visit_rows`], but leaves out the rows of each block for which `take_block`, which
    /// also gets its last key, returns true.
    #[inline]
    pub fn visit_all<V>(
        mut self,
        visitor: &mut V,
        take_block: impl Fn(&mut V, &PackedBlock, &[u8]) -> bool,
        mut visit_row: impl FnMut(&mut V, RawRow<'_>) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let direction = self.direction;
        while let Some((source_index, row_count)) =
            self.find_next_rows(|block, last_key| take_block(visitor, block, last_key))?
        {
            let source = &mut self.sources[source_index];
            let indexes = take_indexes(&mut source.unvisited_rows, row_count, direction);
            for distance in 0..row_count {
                let row = source.buffer.get_row(get_index(&indexes, distance, direction));
                if visit_row(visitor, row)?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}
