//! An external merge sort of rows by key.
//!
//! Sorting puts the rows of one key next to each other, however far apart they were, without a
//! table of all keys. Runs of bounded length go to one temporary file. The merge divides a fixed
//! amount of buffer among them.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Read, Write},
    ops::Range,
    os::unix::fs::FileExt,
    sync::Arc,
};

use bytes::{Buf, BufMut, Bytes};

const DEFAULT_RUN_BYTES: usize = 16 << 20;
const MERGE_BUFFER_BYTES: usize = 8 << 20;
const MIN_RUN_BUFFER_BYTES: usize = 1 << 10;
/// The lengths of the key and of the value, and the origin.
const ROW_HEADER_BYTES: usize = 20;

/// Where a row was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin {
    /// The index of its file among those of the import.
    pub file_index: u32,
    /// Its number in that file.
    pub number: u64,
}

/// One row. Rows are ordered by key, then by origin.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortedRow {
    /// The key.
    pub key: String,
    /// Where it was read.
    pub origin: Origin,
    /// The stored form.
    pub value: Bytes,
}

/// Collects rows, in the order of their origins.
pub struct Sorter {
    run_bytes: usize,
    buffer: Vec<u8>,
    /// The position of each row in `buffer`, and the length of its key.
    rows: Vec<(Range<u32>, u32)>,
    file: File,
    runs: Vec<Range<u64>>,
    last_key: String,
    /// True while each key is greater than the one before it.
    is_ascending: bool,
}

impl Sorter {
    /// Creates the temporary file, which has no name and so cannot be left behind.
    pub fn new() -> io::Result<Sorter> {
        Sorter::with_run_bytes(DEFAULT_RUN_BYTES)
    }

    /// As [`Sorter::new`], with at most about `run_bytes` of rows in memory.
    pub fn with_run_bytes(run_bytes: usize) -> io::Result<Sorter> {
        let file = tempfile::tempfile()?;
        Ok(Sorter {
            run_bytes,
            buffer: Vec::new(),
            rows: Vec::new(),
            file,
            runs: Vec::new(),
            last_key: String::new(),
            is_ascending: true,
        })
    }

    /// Adds one row.
    pub fn add_row(&mut self, key: &str, origin: Origin, value: &[u8]) -> io::Result<()> {
        if self.is_ascending {
            self.is_ascending = key > self.last_key.as_str();
            key.clone_into(&mut self.last_key);
        }
        let start = self.buffer.len() as u32;
        self.buffer.put_u32(key.len() as u32);
        self.buffer.put_u32(value.len() as u32);
        self.buffer.put_u32(origin.file_index);
        self.buffer.put_u64(origin.number);
        self.buffer.put_slice(key.as_bytes());
        self.buffer.put_slice(value);
        self.rows.push((start..self.buffer.len() as u32, key.len() as u32));
        if self.buffer.len() >= self.run_bytes { self.write_run() } else { Ok(()) }
    }

    /// Returns false if the order of the rows has shown that their keys are distinct.
    pub fn may_repeat_keys(&self) -> bool {
        !self.is_ascending
    }

    fn write_run(&mut self) -> io::Result<()> {
        let get_row = |range: &Range<u32>| &self.buffer[range.start as usize..range.end as usize];
        // The sort is stable, so equal keys stay in the order of their origins.
        (self.rows)
            .sort_by_key(|(range, length)| &get_row(range)[ROW_HEADER_BYTES..][..*length as usize]);
        let mut writer = BufWriter::with_capacity(256 << 10, &self.file);
        self.rows.drain(..).try_for_each(|(range, _)| writer.write_all(get_row(&range)))?;
        writer.flush()?;
        let start = self.runs.last().map_or(0, |run| run.end);
        self.runs.push(start..start + self.buffer.len() as u64);
        self.buffer.clear();
        Ok(())
    }

    /// Returns all rows in order.
    pub fn finish(mut self) -> io::Result<SortedRows> {
        self.write_run()?;
        SortedRows::merge_runs(Arc::new(self.file), self.runs)
    }
}

/// The part of one run that is not yet read.
struct Run {
    file: Arc<File>,
    range: Range<u64>,
}

impl Read for Run {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.range.end - self.range.start).min(buffer.len() as u64) as usize;
        self.file.read_exact_at(&mut buffer[..length], self.range.start)?;
        self.range.start += length as u64;
        Ok(length)
    }
}

/// The merge of the runs.
pub struct SortedRows {
    file: Arc<File>,
    ranges: Vec<Range<u64>>,
    runs: Vec<BufReader<Run>>,
    /// The first unread row of each run, and the index of the run.
    heads: BinaryHeap<Reverse<(SortedRow, usize)>>,
}

impl SortedRows {
    fn merge_runs(file: Arc<File>, ranges: Vec<Range<u64>>) -> io::Result<SortedRows> {
        let buffer_bytes = (MERGE_BUFFER_BYTES / ranges.len()).max(MIN_RUN_BUFFER_BYTES);
        let runs = (ranges.iter().cloned())
            .map(|range| BufReader::with_capacity(buffer_bytes, Run { file: file.clone(), range }))
            .collect();
        let mut rows = SortedRows { file, ranges, runs, heads: BinaryHeap::new() };
        (0..rows.runs.len()).try_for_each(|index| rows.read_head(index))?;
        Ok(rows)
    }

    /// Returns an independent reader of all rows, from the first.
    pub fn reopen(&self) -> io::Result<SortedRows> {
        SortedRows::merge_runs(self.file.clone(), self.ranges.clone())
    }

    /// Returns the next row, or `None` after the last.
    pub fn read_row(&mut self) -> io::Result<Option<SortedRow>> {
        let Some(Reverse((row, run_index))) = self.heads.pop() else { return Ok(None) };
        self.read_head(run_index)?;
        Ok(Some(row))
    }

    fn read_head(&mut self, run_index: usize) -> io::Result<()> {
        let run = &mut self.runs[run_index];
        if run.fill_buf()?.is_empty() {
            return Ok(());
        }
        let mut read_bytes = |length: usize| {
            let mut bytes = vec![0; length];
            run.read_exact(&mut bytes).map(|()| bytes)
        };
        let header = read_bytes(ROW_HEADER_BYTES)?;
        let mut header = &header[..];
        let key =
            String::from_utf8(read_bytes(header.get_u32() as usize)?).map_err(io::Error::other)?;
        let value = read_bytes(header.get_u32() as usize)?.into();
        let origin = Origin { file_index: header.get_u32(), number: header.get_u64() };
        self.heads.push(Reverse((SortedRow { key, origin, value }, run_index)));
        Ok(())
    }
}
