//! Values that this peer has read, so that reading them again transfers no fragments.
//!
//! A read names what is cached in its interval: each large value by its write id, and small values by
//! the digests of their segments. The holders leave those out, but still answer with the digests of
//! their own entries, so the quorum decides every version as in any read. A value never changes given
//! its key and write id, nor a segment given its digest, so nothing here is ever invalidated.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
};

use bytes::Bytes;
use dorado_core::{
    Direction, Entry, Key, WriteId,
    erasure::MAX_COLUMN_VALUE_BYTES,
    page::{Digest, PAGE_BYTES, PageQuery},
    resolve::KnownSegment,
};

use crate::Record;

/// A shorter value is cached only with its segment.
const MIN_VALUE_BYTES: usize = MAX_COLUMN_VALUE_BYTES + 1;
/// The most cached values that one page can have.
pub const MAX_LISTED_WRITES: usize = PAGE_BYTES / MIN_VALUE_BYTES + 1;
/// Twice the mean number of segments in a full page.
const MAX_LISTED_SEGMENTS: usize = 256;
/// The passes of eviction that an item survives after many reads.
const MAX_READ_COUNT: u8 = 3;
/// The map's node, the queue's slot and the allocator's headers.
const ITEM_OVERHEAD_BYTES: usize = 256;

enum Content {
    Value(WriteId, Bytes),
    /// Scans in the two directions have different segments.
    Segment(Direction, Digest, KnownSegment),
}

struct Item {
    content: Content,
    byte_count: usize,
    /// Each read adds one, and each pass of eviction removes one.
    read_count: u8,
}

/// What a page may have that is cached.
#[derive(Default)]
pub struct CachedContent {
    pub writes: Vec<WriteId>,
    pub segments: Vec<(Digest, KnownSegment)>,
}

/// The newest value or segment that was read at each lowest key. Eviction is by generalized CLOCK.
pub struct ReadCache {
    capacity_bytes: usize,
    used_bytes: usize,
    items: BTreeMap<Key, Item>,
    /// Each key of `items` once, the next to be considered for eviction first.
    eviction_queue: VecDeque<Key>,
}

impl ReadCache {
    pub fn new(capacity_bytes: usize) -> ReadCache {
        let (used_bytes, items, eviction_queue) = Default::default();
        ReadCache { capacity_bytes, used_bytes, items, eviction_queue }
    }

    /// Returns what the page of `query` may have.
    pub fn list_content(&self, query: &PageQuery) -> CachedContent {
        let mut cached = CachedContent::default();
        if !query.reads_values || query.interval.is_empty() {
            return cached;
        }
        let end = query.interval.end.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
        let mut items = self.items.range::<Key, _>((Bound::Included(&query.interval.start), end));
        let (mut row_count, mut byte_count) = (0, 0);
        // The limits of the query are not enough: overwrites leave items that no page has.
        for _ in 0..MAX_LISTED_WRITES + 2 * MAX_LISTED_SEGMENTS {
            let next = if query.direction == Direction::Forward {
                items.next()
            } else {
                items.next_back()
            };
            let is_page_full = row_count >= query.value_limit as usize
                || row_count >= 2 * query.entry_limit as usize
                || byte_count >= 2 * PAGE_BYTES;
            let Some((_, item)) = next.filter(|_| !is_page_full) else { break };
            match &item.content {
                Content::Value(write_id, _) if cached.writes.len() < MAX_LISTED_WRITES => {
                    cached.writes.push(*write_id);
                    row_count += 1;
                }
                Content::Segment(direction, digest, segment)
                    if *direction == query.direction
                        && cached.segments.len() < MAX_LISTED_SEGMENTS =>
                {
                    cached.segments.push((*digest, segment.clone()));
                    row_count += segment.entries.len();
                }
                _ => continue,
            }
            byte_count += item.byte_count;
        }
        cached
    }

    /// Returns the large value of `key` with `write_id`.
    pub fn find_value(&self, key: &Key, write_id: WriteId) -> Option<Bytes> {
        match &self.items.get(key)?.content {
            Content::Value(cached_id, value) if *cached_id == write_id => Some(value.clone()),
            _ => None,
        }
    }

    /// Keeps the large values of `records`, which are verified and have a buffer each.
    pub fn insert_records(&mut self, records: &[Record]) {
        for Record { key, version, value, .. } in records {
            if value.len() >= MIN_VALUE_BYTES {
                self.insert_item(key, Content::Value(version.write_id, value.clone()), value.len());
            }
        }
    }

    /// Keeps `segment`, which has its verified values, and is from a page in `direction`.
    pub fn insert_segment(&mut self, direction: Direction, digest: Digest, segment: KnownSegment) {
        let lowest = match direction {
            Direction::Forward => segment.entries.first(),
            Direction::Reverse => segment.entries.last(),
        };
        let Some((key, _)) = lowest.cloned() else { return };
        let row_bytes = size_of::<(Key, Entry)>() + 2 * key.len();
        let byte_count =
            segment.entries.len() * row_bytes + segment.values.as_ref().map_or(0, Bytes::len);
        self.insert_item(&key, Content::Segment(direction, digest, segment), byte_count);
    }

    /// Adds an item, or counts a read if its key has one already.
    fn insert_item(&mut self, key: &Key, content: Content, content_bytes: usize) {
        let byte_count = content_bytes + key.len() + ITEM_OVERHEAD_BYTES;
        if byte_count > self.capacity_bytes {
            return;
        }
        self.used_bytes += byte_count;
        if let Some(item) = self.items.get_mut(key) {
            self.used_bytes -= item.byte_count;
            *item =
                Item { content, byte_count, read_count: MAX_READ_COUNT.min(item.read_count + 1) };
        } else {
            // A slice would keep the other keys of its segment in memory.
            let key = Key::from(&key[..]);
            self.items.insert(key.clone(), Item { content, byte_count, read_count: 0 });
            self.eviction_queue.push_back(key);
        }
        while self.used_bytes > self.capacity_bytes
            && let Some(key) = self.eviction_queue.pop_front()
        {
            let item = self.items.get_mut(&key).expect("every queued key has an item");
            if item.read_count > 0 {
                item.read_count -= 1;
                self.eviction_queue.push_back(key);
            } else {
                self.used_bytes -= item.byte_count;
                self.items.remove(&key);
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
        let capacity_bytes = 2 * (MIN_VALUE_BYTES + 1 + ITEM_OVERHEAD_BYTES);
        let mut cache = ReadCache::new(capacity_bytes);
        cache.insert_records(&[
            create_record("a", 1),
            create_record("a", 2),
            create_record("b", 3),
        ]);
        assert_eq!(cache.find_value(&"a".into(), WriteId(1)), None);
        assert_eq!(cache.find_value(&"a".into(), WriteId(2)), Some(create_record("a", 2).value));
        cache.insert_records(&[create_record("c", 4)]);
        assert!(cache.items.keys().eq(&["a".into(), Key::from("c")]));
        assert_eq!(cache.used_bytes, capacity_bytes);
    }
}
