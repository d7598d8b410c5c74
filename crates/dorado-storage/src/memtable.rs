//! The rows that changed since the last flush.
//!
//! A put looks its key up six times and inserts it once, and each descent of a tree of keys has
//! about ten cache misses. So lookups use a hash table, and only scans and new keys use the tree.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Bound,
    sync::Arc,
};

use dorado_core::KeyInterval;

use crate::{Sequence, body::get_row_bytes, row::RawRow};

/// Covers the allocations and tree slot of a row, or the frame header of a small batch.
const CHANGE_OVERHEAD_BYTES: u64 = 48;

struct MemtableRow {
    body: Box<[u8]>,
    sequence: Sequence,
}

/// Sorted rows, including deleted ones, and the counters that decide when to flush them.
#[derive(Default)]
pub struct Memtable {
    rows: Vec<MemtableRow>,
    /// Indexes into `rows`, in key order.
    ordered_indexes: BTreeMap<Arc<[u8]>, usize>,
    /// The same by hash. It is never iterated, so its random seed affects no result.
    hashed_indexes: HashMap<Arc<[u8]>, usize>,
    /// Counts every change, even a replaced one, so it bounds both memory and the log to replay.
    pub change_bytes: u64,
    /// Estimates the disk space that a flush needs.
    pub flush_bytes: u64,
    /// Bytes of rows and large fragments that the changes turned into garbage.
    pub released_bytes: u64,
}

impl Memtable {
    pub fn insert_row(&mut self, key: &[u8], body: Box<[u8]>, sequence: Sequence) {
        self.count_change(get_row_bytes(key, &body));
        let row = MemtableRow { body, sequence };
        if let Some(&index) = self.hashed_indexes.get(key) {
            let replaced = std::mem::replace(&mut self.rows[index], row);
            self.flush_bytes -= get_row_bytes(key, &replaced.body);
            return;
        }
        let key = Arc::<[u8]>::from(key);
        self.ordered_indexes.insert(key.clone(), self.rows.len());
        self.hashed_indexes.insert(key, self.rows.len());
        self.rows.push(row);
    }

    pub fn count_change(&mut self, bytes: u64) {
        self.change_bytes += bytes + CHANGE_OVERHEAD_BYTES;
        self.flush_bytes += bytes;
    }

    pub fn find_row(&self, key: &[u8]) -> Option<RawRow<'_>> {
        self.hashed_indexes.get_key_value(key).map(|item| self.borrow_row(item))
    }

    /// Requires `interval` not to be empty.
    pub fn iterate_rows<'a>(
        &'a self,
        interval: &KeyInterval,
    ) -> impl DoubleEndedIterator<Item = RawRow<'a>> + use<'a> {
        let end = interval.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let bounds = (Bound::Included(&interval.start[..]), end);
        self.ordered_indexes.range::<[u8], _>(bounds).map(|item| self.borrow_row(item))
    }

    fn borrow_row<'a>(&'a self, (key, index): (&'a Arc<[u8]>, &usize)) -> RawRow<'a> {
        let MemtableRow { body, sequence } = &self.rows[*index];
        RawRow { key, body, sequence: *sequence }
    }
}
