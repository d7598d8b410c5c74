//! Large values that this peer has read, so that reading them again transfers no fragments.
//!
//! A read names the cached writes in its interval, and the holders leave out their fragments. They
//! still answer with their entries, so the quorum decides the version as in any read. A value never
//! changes given its key and write id, so nothing here is ever invalidated.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
};

use bytes::Bytes;
use dorado_core::{
    Direction, Key, WriteId,
    page::{PAGE_BYTES, PageQuery},
};

use crate::Record;

/// A read of shorter values costs mostly for their entries, which a cache does not save.
const MIN_VALUE_BYTES: usize = 16 << 10;
/// The most cached values that one page can have.
pub const MAX_LISTED_WRITES: usize = PAGE_BYTES / MIN_VALUE_BYTES + 1;

struct CachedValue {
    write_id: WriteId,
    value: Bytes,
    /// True if it was read since eviction last passed it.
    is_referenced: bool,
}

/// The newest value read for each key. Eviction is by the CLOCK algorithm.
pub struct ReadCache {
    capacity_bytes: usize,
    used_bytes: usize,
    values: BTreeMap<Key, CachedValue>,
    /// Each key of `values` once, the next to be considered for eviction first.
    eviction_queue: VecDeque<Key>,
}

impl ReadCache {
    pub fn new(capacity_bytes: usize) -> ReadCache {
        let (used_bytes, values, eviction_queue) = Default::default();
        ReadCache { capacity_bytes, used_bytes, values, eviction_queue }
    }

    /// Returns the cached writes that the page of `query` may have.
    pub fn list_writes(&self, query: &PageQuery) -> Vec<WriteId> {
        if !query.reads_values || query.interval.is_empty() {
            return Vec::new();
        }
        let end = query.interval.end.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
        let values = self.values.range::<Key, _>((Bound::Included(&query.interval.start), end));
        let write_ids = values.map(|(_, cached)| cached.write_id);
        match query.direction {
            Direction::Forward => write_ids.take(MAX_LISTED_WRITES).collect(),
            Direction::Reverse => write_ids.rev().take(MAX_LISTED_WRITES).collect(),
        }
    }

    pub fn find_value(&mut self, key: &Key, write_id: WriteId) -> Option<Bytes> {
        let cached = self.values.get_mut(key).filter(|cached| cached.write_id == write_id)?;
        cached.is_referenced = true;
        Some(cached.value.clone())
    }

    /// Keeps the large values of `records`, which are verified.
    pub fn insert_records(&mut self, records: &[Record]) {
        let cached_lengths = MIN_VALUE_BYTES..=self.capacity_bytes;
        for Record { key, version, value, .. } in records {
            let write_id = version.write_id;
            if !cached_lengths.contains(&value.len())
                || self.values.get(key).is_some_and(|cached| cached.write_id == write_id)
            {
                continue;
            }
            // A slice would keep its whole page in memory.
            let (key, value) = (Key::from(&key[..]), Bytes::copy_from_slice(value));
            self.used_bytes += value.len();
            match self
                .values
                .insert(key.clone(), CachedValue { write_id, value, is_referenced: false })
            {
                Some(replaced) => self.used_bytes -= replaced.value.len(),
                None => self.eviction_queue.push_back(key),
            }
            self.evict_values();
        }
    }

    fn evict_values(&mut self) {
        while self.used_bytes > self.capacity_bytes
            && let Some(key) = self.eviction_queue.pop_front()
        {
            let cached = self.values.get_mut(&key).expect("every queued key has a value");
            if std::mem::take(&mut cached.is_referenced) {
                self.eviction_queue.push_back(key);
            } else {
                self.used_bytes -= cached.value.len();
                self.values.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use dorado_core::Version;

    use super::*;

    fn create_record(key: &str, write_id: u64) -> Record {
        let version = Version { counter: 1, write_id: WriteId(write_id) };
        let value = Bytes::from(vec![write_id as u8; MIN_VALUE_BYTES]);
        Record { key: key.into(), version, value_length: value.len() as u32, value }
    }

    #[test]
    fn eviction_keeps_the_capacity_and_spares_a_value_that_was_read_again() {
        let mut cache = ReadCache::new(2 * MIN_VALUE_BYTES);
        cache.insert_records(&[
            create_record("a", 1),
            create_record("a", 2),
            create_record("b", 3),
        ]);
        assert_eq!(cache.find_value(&"a".into(), WriteId(1)), None);
        assert_eq!(cache.find_value(&"a".into(), WriteId(2)), Some(create_record("a", 2).value));
        cache.insert_records(&[create_record("c", 4)]);
        assert!(cache.values.keys().eq(&["a".into(), Key::from("c")]));
        assert_eq!(cache.used_bytes, 2 * MIN_VALUE_BYTES);
    }
}
