//! Merges the pages of an interval's partitions into pages in key order.
//!
//! Each page advances one of the [`PartitionCursors`]. Records wait here until every cursor has
//! passed them. An interval that one partition could not read is missing, although the records of
//! the others in it are returned. Without partitions there is one cursor, and pages pass through.

use crate::{
    Direction, HashInterval, Key, KeyInterval, Rectangle, coverage::MissingInterval,
    page::PAGE_BYTES, partition_cursors::PartitionCursors,
};

/// The bytes of waiting records, beyond which a partition is not read further ahead.
const MAX_READ_AHEAD_BYTES: usize = PAGE_BYTES;

/// What a scan returns for one key.
pub trait ScanRecord {
    /// Returns the key.
    fn get_key(&self) -> &Key;
    /// Returns the memory that the record takes.
    fn get_byte_count(&self) -> usize;
}

/// The outcome for the first part of an interval.
pub struct ScanPage<R> {
    /// Every key in it is absent, in `records` or in `missing`.
    pub visited: KeyInterval,
    /// The records in scan order.
    pub records: Vec<R>,
    /// The intervals that could not be read, in scan order.
    pub missing: Vec<MissingInterval>,
}

/// The progress of a scan, and the records that it has read but not returned.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct PartitionMerge<R> {
    cursors: PartitionCursors,
    direction: Direction,
    /// The records that may still be returned.
    limit: Option<u64>,
    /// In scan order, except while a round's pages are inserted.
    records: Vec<R>,
    missing: Vec<MissingInterval>,
    /// The keys in which the limit will probably be reached.
    expected_span: Option<KeyInterval>,
}

/// Returns the records to ask a partition for, so that one page usually has its part of `limit`.
fn compute_partition_limit(limit: u64, hashes: HashInterval) -> u64 {
    let expected_count = limit as f64 * hashes.get_fraction();
    limit.min((expected_count + 2.0 * expected_count.sqrt()).ceil() as u64)
}

/// Returns disjoint intervals with the keys of `missing`, in scan order. Each has the highest cause
/// of its parts.
fn unite_missing(mut missing: Vec<MissingInterval>, direction: Direction) -> Vec<MissingInterval> {
    missing.sort_by(|first, second| first.interval.start.cmp(&second.interval.start));
    missing.dedup_by(|next, last| {
        let is_overlapping = last.interval.overlaps(&next.interval);
        if is_overlapping {
            last.interval = last.interval.extend(&next.interval);
            if next.cause > last.cause {
                last.cause = next.cause;
                last.reason.clone_from(&next.reason);
            }
        }
        is_overlapping
    });
    if direction == Direction::Reverse {
        missing.reverse();
    }
    missing
}

impl<R: ScanRecord> PartitionMerge<R> {
    /// Starts with nothing of `rectangle` read.
    pub fn new(rectangle: Rectangle, direction: Direction, limit: Option<u64>) -> Self {
        let cursors = PartitionCursors::new(rectangle, direction);
        PartitionMerge {
            cursors,
            direction,
            limit,
            records: Vec::new(),
            missing: Vec::new(),
            expected_span: None,
        }
    }

    /// Returns true once every key, or the limit of records, has been returned.
    pub fn is_finished(&self) -> bool {
        self.limit == Some(0) || self.cursors.get_uncovered().is_none()
    }

    /// Reads only `span` until that is covered, so that no partition sends values beyond the limit.
    ///
    /// A copy of this merge must have found `span` without a missing interval: from its first record
    /// to its last. The keys before it then count as absent.
    pub fn narrow_reads(&mut self, span: KeyInterval) {
        for unread in self.cursors.list_unread() {
            if let Some(absent) = unread.interval.get_remainder(&span, self.direction.reverse()) {
                self.cursors.record_page(&unread.with_interval(absent));
            }
        }
        self.expected_span = Some(span);
    }

    /// Returns the waiting record after which nothing needs to be read yet.
    fn find_horizon(&self) -> Option<&Key> {
        let mut byte_count = 0;
        let (_, record) = (1..).zip(&self.records).find(|(record_count, record)| {
            byte_count += record.get_byte_count();
            byte_count >= MAX_READ_AHEAD_BYTES || self.limit == Some(*record_count)
        })?;
        Some(record.get_key())
    }

    /// Returns the rectangles of which to read a page next, each with its limit. `find_hashes`
    /// returns the hashes of the known range at which a scan of a rectangle begins.
    pub fn plan_reads(
        &mut self,
        find_hashes: impl Fn(&Rectangle) -> Option<HashInterval>,
    ) -> Vec<(Rectangle, Option<u64>)> {
        self.cursors.join_cursors();
        let mut unplanned = self.cursors.list_unread();
        let mut reads = Vec::new();
        let horizon = self.find_horizon().cloned();
        self.expected_span
            .take_if(|span| unplanned.iter().all(|unread| !unread.interval.overlaps(span)));
        while let Some(unread) = unplanned.pop() {
            let known_depth = find_hashes(&unread).unwrap_or(unread.hashes).get_depth();
            if known_depth > unread.hashes.get_depth() {
                self.cursors.split_cursor(unread.hashes);
                unplanned.extend(unread.hashes.list_parts(1).map(|half| unread.with_hashes(half)));
                continue;
            }
            if let Some(span) = &self.expected_span {
                reads.extend(unread.intersect(&span.clone().into()).map(|part| (part, self.limit)));
                continue;
            }
            // A cursor that has reached a wider range waits for the others, to read it with them.
            let is_due = self.cursors.get_uncovered() == Some(&unread.interval)
                || known_depth == unread.hashes.get_depth()
                    && horizon.as_ref().is_none_or(|key| unread.interval.contains_key(key));
            if is_due {
                let limit = self.limit.map(|limit| compute_partition_limit(limit, unread.hashes));
                reads.push((unread, limit));
            }
        }
        reads
    }

    /// Records the outcome of a planned read. Without a page, `hashes` has several partitions.
    pub fn insert_page(&mut self, hashes: HashInterval, page: Option<ScanPage<R>>) {
        let Some(page) = page else { return self.cursors.split_cursor(hashes) };
        self.cursors.record_page(&Rectangle { interval: page.visited, hashes });
        self.missing.extend(page.missing);
        match self.records.is_empty() {
            true => self.records = page.records,
            false => self.records.extend(page.records),
        }
    }

    /// Returns the keys that every partition has covered since the last call.
    pub fn take_page(&mut self) -> Option<ScanPage<R>> {
        let direction = self.direction;
        self.records
            .sort_by(|first, second| direction.compare_keys(first.get_key(), second.get_key()));
        let mut visited = self.cursors.take_covered()?;
        let covered_count =
            self.records.partition_point(|record| visited.contains_key(record.get_key()));
        let waiting = self.records.split_off(covered_count);
        let mut records = std::mem::replace(&mut self.records, waiting);
        if let Some(limit) = &mut self.limit {
            records.truncate(usize::try_from(*limit).unwrap_or(usize::MAX));
            *limit -= records.len() as u64;
            if let Some(last) = records.last().filter(|_| *limit == 0) {
                visited = visited.truncate_after(last.get_key(), direction);
            }
        }
        let mut missing = Vec::new();
        for MissingInterval { interval, cause, reason } in std::mem::take(&mut self.missing) {
            let create_part =
                |interval| MissingInterval { interval, cause, reason: reason.clone() };
            missing.extend(
                interval.overlaps(&visited).then(|| create_part(interval.intersect(&visited))),
            );
            self.missing.extend(interval.get_remainder(&visited, direction).map(create_part));
        }
        let missing = unite_missing(missing, direction);
        Some(ScanPage { visited, records, missing })
    }
}
