//! Verified pages that this peer has read from busy holders, kept for itself and for other readers.
//!
//! A value never changes given its key and write id, nor a segment given its digest, so nothing here
//! is ever invalidated. The holders' digests say which of them a read returns.

use std::collections::VecDeque;

use bytes::Bytes;
use dorado_core::{Entry, Key, KeyInterval, WriteId, packing::Rows, page::Digest};

use crate::{Record, rpc::messages::CachedSegment};

const CAPACITY_BYTES: usize = 8 << 20;

struct CachedPage {
    /// In ascending key order.
    records: Vec<Record>,
    segments: Vec<(Digest, Vec<(Key, Entry)>)>,
    byte_count: usize,
}

impl CachedPage {
    fn find_value(&self, key: &Key, write_id: WriteId) -> Option<Bytes> {
        let index = self.records.binary_search_by(|record| record.key.cmp(key)).ok()?;
        let record = &self.records[index];
        (record.version.write_id == write_id).then(|| record.value.clone())
    }

    fn find_segment(&self, digest: Digest) -> Option<CachedSegment> {
        let (_, entries) = self.segments.iter().find(|(other, _)| *other == digest)?;
        let add_value = |(key, entry): &(Key, Entry)| {
            let value = match entry.is_tombstone {
                true => Bytes::new(),
                false => self.find_value(key, entry.version.write_id)?,
            };
            Some((key.clone(), (*entry, value)))
        };
        entries.iter().map(add_value).collect::<Option<_>>().map(Rows)
    }
}

/// Pages, oldest first.
#[derive(Default)]
pub struct ValueCache {
    pages: VecDeque<CachedPage>,
    byte_count: usize,
}

impl ValueCache {
    pub fn insert_page(
        &mut self,
        mut records: Vec<Record>,
        segments: Vec<(Digest, Vec<(Key, Entry)>)>,
    ) {
        records.sort_by(|first, second| first.key.cmp(&second.key));
        let measure_record =
            |record: &Record| size_of::<Record>() + record.key.len() + record.value.len();
        let entry_count: usize = segments.iter().map(|(_, entries)| entries.len()).sum();
        let byte_count = records.iter().map(measure_record).sum::<usize>()
            + entry_count * size_of::<(Key, Entry)>();
        // The minimum bounds the number of pages that a lookup searches.
        let byte_count = byte_count.max(CAPACITY_BYTES / 64);
        self.pages.push_back(CachedPage { records, segments, byte_count });
        self.byte_count += byte_count;
        while self.byte_count > CAPACITY_BYTES
            && let Some(evicted) = self.pages.pop_front()
        {
            self.byte_count -= evicted.byte_count;
        }
    }

    pub fn find_value(&self, key: &Key, write_id: WriteId) -> Option<Bytes> {
        self.pages.iter().rev().find_map(|page| page.find_value(key, write_id))
    }

    pub fn has_value_in(&self, interval: &KeyInterval) -> bool {
        self.pages.iter().any(|CachedPage { records, .. }| {
            let index = records.partition_point(|record| record.key < interval.start);
            records.get(index).is_some_and(|record| interval.contains_key(&record.key))
        })
    }

    /// Returns the entries and values of the segment with `digest`.
    pub fn find_segment(&self, digest: Digest) -> Option<CachedSegment> {
        self.pages.iter().rev().find_map(|page| page.find_segment(digest))
    }
}
