//! The contents of the store as readers see them.
//!
//! Every change passes through [`State::apply_row`] together with the row that it replaces, both
//! when it is written and when it is replayed. [`LiveBytes`] is therefore exact, and a log file
//! that it does not list has no fragment that a row refers to.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicU64},
};

use bytes::Bytes;
use dorado_core::{Direction, KeyInterval};
use serde::{Deserialize, Serialize};

use crate::{
    Sequence,
    block::RowBuffer,
    body::{Location, get_row_bytes, list_locations},
    error::Result,
    files::Files,
    frame::HEADER_BYTES,
    memtable::Memtable,
    row::RawRow,
    scan::Scan,
    table::{KeyHash, Run},
};

/// The small named records of a store.
pub type Metadata = BTreeMap<Vec<u8>, Bytes>;

/// The bytes that current rows occupy.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LiveBytes {
    /// The sum of [`get_row_bytes`] over all rows that are not deleted.
    pub row_bytes: u64,
    /// For each log file with a referenced fragment, the log bytes that relocating those fragments
    /// would write. Counting the overhead keeps relocated data from looking like garbage again.
    pub log_file_bytes: BTreeMap<u64, u64>,
}

/// Returns the bytes of a row that count as live.
fn get_live_bytes(key: &[u8], body: &[u8]) -> u64 {
    if body.is_empty() { 0 } else { get_row_bytes(key, body) }
}

impl LiveBytes {
    /// Counts a row whose large fragments have these `locations` and lengths.
    pub fn add_row(&mut self, key: &[u8], body: &[u8], locations: &[(Location, u32)]) {
        let row_bytes = get_live_bytes(key, body);
        self.row_bytes += row_bytes;
        for (location, length) in locations {
            *self.log_file_bytes.entry(location.log_file_id).or_default() +=
                u64::from(*length) + row_bytes + 2 * HEADER_BYTES;
        }
    }
}

#[derive(Default)]
pub struct State {
    pub memtable: Memtable,
    /// The memtable that is being flushed.
    pub frozen_memtable: Option<Arc<Memtable>>,
    /// Oldest first.
    pub runs: Vec<Run>,
    pub metadata: Metadata,
    pub live: LiveBytes,
    /// The size of every file except log files, plus the space reserved for new ones. It
    /// grows only under the lock of the log, which serializes admission.
    pub file_bytes: AtomicU64,
    pub manifest_bytes: u64,
    /// See [`crate::Store::set_evictable_bytes`].
    pub evictable_bytes: AtomicU64,
}

/// The block that a lookup decoded last, which makes lookups of neighboring keys cheap.
#[derive(Default)]
pub struct BlockCache {
    /// The table id and block index of the rows in `buffer`.
    block_id: Option<(u64, usize)>,
    buffer: RowBuffer,
}

impl State {
    /// Returns the memtables, newest first.
    pub fn get_memtables(&self) -> impl Iterator<Item = &Memtable> {
        [&self.memtable].into_iter().chain(self.frozen_memtable.as_deref())
    }

    pub fn start_scan<'a>(
        &'a self,
        files: &'a Files,
        interval: &KeyInterval,
        direction: Direction,
    ) -> Scan<'a> {
        Scan::new(files, self.get_memtables(), &self.runs, interval, direction)
    }

    /// Returns the newest row of `key`, which may be a deleted row.
    pub fn find_row<'a>(
        &'a self,
        files: &Files,
        key: &[u8],
        cache: &'a mut BlockCache,
    ) -> Result<Option<RawRow<'a>>> {
        if let Some(row) = self.get_memtables().find_map(|memtable| memtable.find_row(key)) {
            return Ok(Some(row));
        }
        let hash = KeyHash::from_key(key);
        for run in self.runs.iter().rev().filter(|run| *run.start <= *key) {
            let Some(table) = run.tables.get(run.find_table(key)) else { continue };
            if key < table.get_first_key() || !table.may_contain(hash) {
                continue;
            }
            let block_index = table.find_block(key);
            let block_id = Some((table.info.id, block_index));
            if cache.block_id.take() != block_id {
                table.load_block(files, block_index, &mut cache.buffer)?;
            }
            cache.block_id = block_id;
            if cache.buffer.find_row(key).is_some() {
                return Ok(cache.buffer.find_row(key));
            }
        }
        Ok(None)
    }

    /// Returns a copy of the body of `key`, which is empty if there is no row.
    pub fn copy_body(
        &self,
        files: &Files,
        key: &[u8],
        cache: &mut BlockCache,
    ) -> Result<Box<[u8]>> {
        Ok(self.find_row(files, key, cache)?.map(|row| row.body.into()).unwrap_or_default())
    }

    /// Replaces `old_body`, which must be the current body of `key`, with `body`.
    pub fn apply_row(
        &mut self,
        key: &[u8],
        old_body: &[u8],
        body: Box<[u8]>,
        sequence: Sequence,
    ) -> Result<()> {
        let old_locations = list_locations(old_body)?;
        let locations = list_locations(&body)?;
        let [old_row_bytes, row_bytes] = [old_body, &body].map(|body| get_live_bytes(key, body));
        self.live.add_row(key, &body, &locations);
        // A wrong count in the manifest is not worth discarding the rows for.
        self.live.row_bytes = self.live.row_bytes.saturating_sub(old_row_bytes);
        self.memtable.released_bytes += old_row_bytes.saturating_sub(row_bytes);
        let log_file_bytes = &mut self.live.log_file_bytes;
        for old_location @ (location, length) in &old_locations {
            let live_bytes = log_file_bytes.entry(location.log_file_id).or_default();
            *live_bytes =
                live_bytes.saturating_sub(u64::from(*length) + old_row_bytes + 2 * HEADER_BYTES);
            if *live_bytes == 0 {
                log_file_bytes.remove(&location.log_file_id);
            }
            if !locations.contains(old_location) {
                self.memtable.released_bytes += u64::from(*length);
            }
        }
        self.memtable.insert_row(key, body, sequence);
        Ok(())
    }

    pub fn apply_metadata(&mut self, name: &[u8], value: Option<&[u8]>) {
        let record_bytes = get_row_bytes(name, value.unwrap_or_default());
        self.memtable.count_change(record_bytes);
        let replaced = match value {
            // The copy avoids retaining a larger buffer that `value` may be a slice of.
            Some(value) => self.metadata.insert(name.to_vec(), Bytes::copy_from_slice(value)),
            None => self.metadata.remove(name),
        };
        let replaced_bytes = replaced.map_or(0, |value| get_row_bytes(name, &value));
        self.memtable.released_bytes += replaced_bytes;
        // The next manifest has only the last value of a record.
        self.memtable.flush_bytes -= replaced_bytes.min(record_bytes);
    }
}
