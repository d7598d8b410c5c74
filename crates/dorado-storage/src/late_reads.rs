//! Keeps the results of the reads that ended after their timeout, for the retries of their callers.
//!
//! The page cache cannot do that: it keeps no error, and a file system need not have one. With these
//! results, each retry of an operation gets at least one read further, however slow the disk is.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use crate::{error::Result, files::FileId};

/// Above what one request, or one step of a background job, reads.
const MAX_RETAINED_BYTES: usize = 64 << 20;
/// The results are dropped once no read has been late for this long.
const RETENTION: Duration = Duration::from_secs(600);

/// The bytes that a read requests. They never change while their file is open.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadRange {
    pub file_id: FileId,
    pub offset: u64,
    pub length: usize,
}

pub type ReadResult = Result<Vec<u8>>;

#[derive(Default)]
pub struct LateReads {
    results: BTreeMap<ReadRange, ReadResult>,
    /// The keys of `results`, oldest first.
    ranges: VecDeque<ReadRange>,
    last_insertion_time: Option<Instant>,
}

impl LateReads {
    pub fn insert_result(&mut self, range: ReadRange, result: ReadResult) {
        self.last_insertion_time = Some(Instant::now());
        if self.results.insert(range, result).is_none() {
            self.ranges.push_back(range);
        }
        let mut retained_bytes: usize = self.ranges.iter().map(|range| range.length).sum();
        while retained_bytes > MAX_RETAINED_BYTES.max(range.length)
            && let Some(oldest) = self.ranges.pop_front()
        {
            self.results.remove(&oldest);
            retained_bytes -= oldest.length;
        }
    }

    /// Repeats the outcome of the late read of `range`, if there was one.
    pub fn copy_result(&self, range: ReadRange, buffer: &mut [u8]) -> Option<Result<()>> {
        Some(match self.results.get(&range)? {
            Ok(data) => {
                buffer.copy_from_slice(data);
                Ok(())
            }
            Err(error) => Err(error.clone()),
        })
    }

    pub fn remove_results(&mut self, is_removed: impl Fn(&ReadRange, &ReadResult) -> bool) {
        self.results.retain(|range, result| !is_removed(range, result));
        self.ranges.retain(|range| self.results.contains_key(range));
    }

    pub fn remove_expired_results(&mut self) {
        if self.last_insertion_time.is_some_and(|time| time.elapsed() > RETENTION) {
            *self = LateReads::default();
        }
    }
}
