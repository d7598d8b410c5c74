//! The peer's one cache: verified values, segments and forwarded fragments.
//!
//! It keeps the pages that busy holders ask it to, for the readers that they refer here, and every
//! page if the operator has given it a size. A read names what is cached in its interval: each large
//! value by its write id, and small values by the digests of their segments. The holders leave those
//! out, but still answer with the digests of their own entries, so the quorum decides every version
//! as in any read. A value never changes given its key and write id, nor a segment given its digest,
//! so nothing here is ever invalidated.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
};

use bytes::Bytes;
use dorado_core::{
    Direction, Entry, Key, MAX_KEY_BYTES, WriteId,
    erasure::MAX_COLUMN_VALUE_BYTES,
    packing::Rows,
    page::{Digest, MAX_LISTED_WRITES, PAGE_BYTES, PageQuery, is_whole_segment},
    resolve::KnownSegment,
};

use super::decoding::DecodedPage;
use crate::{Record, quorum::CachedContent, rpc::messages::CachedSegment};

/// The capacity unless the operator sets one: the pages of a few popular stations.
const DEFAULT_CAPACITY_BYTES: usize = 8 << 20;
/// Twice the mean number of segments in a full page.
const MAX_LISTED_SEGMENTS: usize = 256;
/// The segments that start at or before a key and are searched for its value. Overwrites leave
/// segments that overlap.
const MAX_SEARCHED_SEGMENTS: usize = 4;
/// The passes of eviction that an item survives after many reads.
const MAX_READ_COUNT: u8 = 3;
/// The maps' nodes, the queue's slot and the allocator's headers.
const ITEM_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// A value that a read names by its write id.
    LargeValue,
    /// A value that no cached segment has.
    SmallValue,
    /// Scans in the two directions have different segments.
    Segment {
        is_reverse: bool,
    },
    Fragment(u8),
}

impl Kind {
    fn for_segment(direction: Direction) -> Kind {
        Kind::Segment { is_reverse: direction == Direction::Reverse }
    }
}

/// The kind of an item, and its lowest key.
type ItemId = (Kind, Key);

enum Content {
    Data(WriteId, Bytes),
    Segment(Digest, KnownSegment),
}

struct Item {
    content: Content,
    byte_count: usize,
    /// Each read adds one, and each pass of eviction removes one.
    read_count: u8,
}

/// The newest item of each kind at each key. Eviction is by generalized CLOCK.
pub struct ReadCache {
    capacity_bytes: usize,
    used_bytes: usize,
    items: BTreeMap<ItemId, Item>,
    segment_ids: BTreeMap<Digest, ItemId>,
    /// Each id of `items` once, the next to be considered for eviction first.
    eviction_queue: VecDeque<ItemId>,
}

/// Returns the lowest and the highest key of `segment`, unless it is empty.
fn get_key_span(segment: &KnownSegment) -> Option<(&Key, &Key)> {
    let first = &segment.entries.first()?.0;
    let last = &segment.entries.last()?.0;
    Some((first.min(last), first.max(last)))
}

/// Iterates over the entries of `segment` with their values, if it has those.
fn list_rows(segment: &KnownSegment) -> impl Iterator<Item = (&Key, &Entry, Option<&[u8]>)> {
    let mut values = segment.values.as_deref();
    segment.entries.iter().map(move |(key, entry)| {
        (key, entry, values.as_mut().and_then(|values| values.split_off(..entry.get_value_bytes())))
    })
}

impl ReadCache {
    pub fn new(capacity_bytes: Option<usize>) -> ReadCache {
        ReadCache {
            capacity_bytes: capacity_bytes.unwrap_or(DEFAULT_CAPACITY_BYTES),
            used_bytes: 0,
            items: BTreeMap::new(),
            segment_ids: BTreeMap::new(),
            eviction_queue: VecDeque::new(),
        }
    }

    /// Returns what the page of `query` may have.
    pub fn list_content(&self, query: &PageQuery) -> CachedContent {
        let mut cached = CachedContent::default();
        if !query.reads_values || query.interval.is_empty() {
            return cached;
        }
        let values = self.list_items(Kind::LargeValue, query).take(MAX_LISTED_WRITES);
        let segments = self.list_items(Kind::for_segment(query.direction), query);
        for content in values.chain(segments.take(MAX_LISTED_SEGMENTS)) {
            match content {
                Content::Data(write_id, _) => cached.writes.push(*write_id),
                Content::Segment(digest, segment) if segment.values.is_some() => {
                    cached.segments.push((*digest, segment.clone()));
                }
                Content::Segment(..) => {}
            }
        }
        cached
    }

    /// Iterates over the items of `kind` in the order of `query`, until they would fill its page twice.
    /// Overwrites leave items that no page has.
    fn list_items(&self, kind: Kind, query: &PageQuery) -> impl Iterator<Item = &Content> {
        let start = Bound::Included((kind, query.interval.start.clone()));
        let end = match &query.interval.end {
            Some(end) => Bound::Excluded((kind, end.clone())),
            None => Bound::Included((
                kind,
                Key::from(&[u8::MAX; MAX_KEY_BYTES][..]).max(query.interval.start.clone()),
            )),
        };
        let mut items = self.items.range((start, end));
        let row_limit = (query.value_limit as usize).min(2 * query.entry_limit as usize);
        let mut row_count = 0;
        let mut byte_count = 0;
        std::iter::from_fn(move || {
            let next = if query.direction == Direction::Forward {
                items.next()
            } else {
                items.next_back()
            };
            let (_, item) =
                next.filter(|_| row_count < row_limit && byte_count < 2 * PAGE_BYTES)?;
            byte_count += item.byte_count;
            row_count += match &item.content {
                Content::Data(..) => 1,
                Content::Segment(_, segment) => segment.entries.len(),
            };
            Some(&item.content)
        })
    }

    /// Returns the verified value that a write gave to `key`.
    pub fn find_value(&self, key: &Key, write_id: WriteId) -> Option<Bytes> {
        let search_segments = |direction| {
            let kind = Kind::for_segment(direction);
            let preceding = self.items.range((kind, Key::default())..=(kind, key.clone())).rev();
            preceding.take(MAX_SEARCHED_SEGMENTS).find_map(|(_, item)| {
                let Content::Segment(_, segment) = &item.content else { return None };
                let (.., value) = list_rows(segment).find(|(other, entry, _)| {
                    entry.version.write_id == write_id && *other == key
                })?;
                Some(segment.values.as_ref()?.slice_ref(value?))
            })
        };
        (self.find_data(Kind::LargeValue, key, write_id))
            .or_else(|| self.find_data(Kind::SmallValue, key, write_id))
            .or_else(|| search_segments(Direction::Forward))
            .or_else(|| search_segments(Direction::Reverse))
    }

    /// Returns a fragment that a holder has sent to this peer to be forwarded.
    pub fn find_fragment(&self, key: &Key, write_id: WriteId, index: u8) -> Option<Bytes> {
        self.find_data(Kind::Fragment(index), key, write_id)
    }

    fn find_data(&self, kind: Kind, key: &Key, write_id: WriteId) -> Option<Bytes> {
        match &self.items.get(&(kind, key.clone()))?.content {
            Content::Data(cached_id, data) if *cached_id == write_id => Some(data.clone()),
            _ => None,
        }
    }

    /// Returns the entries and values of the segment with `digest`.
    pub fn find_segment(&self, digest: Digest) -> Option<CachedSegment> {
        let item = self.items.get(self.segment_ids.get(&digest)?)?;
        let Content::Segment(_, segment) = &item.content else { return None };
        let complete_row = |(key, entry, value): (&Key, &Entry, Option<&[u8]>)| {
            let value = match segment.values.as_ref().zip(value) {
                Some((values, value)) => values.slice_ref(value),
                None if entry.is_tombstone => Bytes::new(),
                None => self.find_value(key, entry.version.write_id)?,
            };
            Some((key.clone(), (*entry, value)))
        };
        list_rows(segment).map(complete_row).collect::<Option<_>>().map(Rows)
    }

    /// Keeps the records of `page`, and the `segments` of the answers from which it was merged.
    pub fn insert_page(
        &mut self,
        direction: Direction,
        page: &DecodedPage,
        segments: Vec<(Digest, KnownSegment)>,
    ) {
        let whole: BTreeMap<_, _> = page.whole_segments.iter().cloned().collect();
        let others = segments.into_iter().filter(|(digest, _)| !whole.contains_key(digest));
        // The bounds of the query have cut some of these, so their values are kept one by one.
        for (digest, KnownSegment { entries, .. }) in others {
            if is_whole_segment(&entries) && !self.segment_ids.contains_key(&digest) {
                self.insert_segment(direction, digest, KnownSegment { entries, values: None });
            }
        }
        for (digest, segment) in &page.whole_segments {
            self.insert_segment(direction, *digest, segment.clone());
        }
        let spans: BTreeMap<_, _> = whole.values().filter_map(get_key_span).collect();
        let is_in_segment = |key: &Key| {
            spans.range::<&Key, _>(..=key).next_back().is_some_and(|(_, highest)| key <= *highest)
        };
        for Record { key, version, value, .. } in
            page.records.iter().filter(|record| !is_in_segment(&record.key))
        {
            let is_large = value.len() > MAX_COLUMN_VALUE_BYTES;
            let kind = if is_large { Kind::LargeValue } else { Kind::SmallValue };
            // The value may be a slice, which would keep the other values of its buffer in memory.
            let cached = self.find_data(kind, key, version.write_id);
            let data = cached.unwrap_or_else(|| Bytes::copy_from_slice(value));
            self.insert_item(kind, key, Content::Data(version.write_id, data), value.len());
        }
    }

    pub fn insert_fragment(&mut self, key: &Key, write_id: WriteId, index: u8, data: Bytes) {
        let byte_count = data.len();
        self.insert_item(Kind::Fragment(index), key, Content::Data(write_id, data), byte_count);
    }

    fn insert_segment(&mut self, direction: Direction, digest: Digest, segment: KnownSegment) {
        let Some(key) = get_key_span(&segment).map(|(lowest, _)| lowest.clone()) else { return };
        let row_bytes = size_of::<(Key, Entry)>() + 2 * key.len();
        let byte_count =
            segment.entries.len() * row_bytes + segment.values.as_ref().map_or(0, Bytes::len);
        self.insert_item(
            Kind::for_segment(direction),
            &key,
            Content::Segment(digest, segment),
            byte_count,
        );
    }

    /// Adds an item. One that replaces another of its kind and key counts as a read of that one.
    fn insert_item(&mut self, kind: Kind, key: &Key, content: Content, content_bytes: usize) {
        let byte_count = content_bytes + key.len() + ITEM_OVERHEAD_BYTES;
        if byte_count > self.capacity_bytes {
            return;
        }
        // A slice would keep the other keys of its segment in memory.
        let id = (kind, Key::from(&key[..]));
        let replaced = self.remove_item(&id);
        if replaced.is_none() {
            self.eviction_queue.push_back(id.clone());
        }
        if let Content::Segment(digest, _) = &content {
            self.segment_ids.insert(*digest, id.clone());
        }
        let read_count = replaced.map_or(0, |item| MAX_READ_COUNT.min(item.read_count + 1));
        self.items.insert(id, Item { content, byte_count, read_count });
        self.used_bytes += byte_count;
        while self.used_bytes > self.capacity_bytes
            && let Some(id) = self.eviction_queue.pop_front()
        {
            let item = self.items.get_mut(&id).expect("every queued id has an item");
            if item.read_count > 0 {
                item.read_count -= 1;
                self.eviction_queue.push_back(id);
            } else {
                self.remove_item(&id);
            }
        }
    }

    fn remove_item(&mut self, id: &ItemId) -> Option<Item> {
        let item = self.items.remove(id)?;
        self.used_bytes -= item.byte_count;
        if let Content::Segment(digest, _) = &item.content {
            self.segment_ids.remove(digest);
        }
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use dorado_core::Version;

    use super::*;

    const LARGE_BYTES: usize = MAX_COLUMN_VALUE_BYTES + 1;

    fn create_record(key: &str, write_id: u64, value_length: usize) -> Record {
        let version = Version { counter: 1, write_id: WriteId(write_id) };
        let value = Bytes::from(vec![write_id as u8; value_length]);
        Record { key: key.into(), version, value_length: value.len() as u32, value }
    }

    fn insert_record(cache: &mut ReadCache, record: Record) {
        let page = DecodedPage { records: vec![record], ..DecodedPage::default() };
        cache.insert_page(Direction::Forward, &page, Vec::new());
    }

    #[test]
    fn eviction_keeps_the_capacity_and_spares_a_value_that_was_read_again() {
        let capacity_bytes = 2 * (LARGE_BYTES + 1 + ITEM_OVERHEAD_BYTES);
        let mut cache = ReadCache::new(Some(capacity_bytes));
        for (key, write_id) in [("a", 1), ("a", 2), ("b", 3)] {
            insert_record(&mut cache, create_record(key, write_id, LARGE_BYTES));
        }
        assert_eq!(cache.find_value(&"a".into(), WriteId(1)), None);
        assert_eq!(
            cache.find_value(&"a".into(), WriteId(2)),
            Some(create_record("a", 2, LARGE_BYTES).value)
        );
        insert_record(&mut cache, create_record("c", 4, LARGE_BYTES));
        assert!(cache.items.keys().map(|(_, key)| key).eq(&["a".into(), Key::from("c")]));
        assert_eq!(cache.used_bytes, capacity_bytes);
    }

    #[test]
    fn cached_value_does_not_keep_the_buffer_of_which_it_was_a_slice() {
        let buffer = Bytes::from(vec![0; 4 * LARGE_BYTES]);
        let mut cache = ReadCache::new(None);
        let record =
            Record { value: buffer.slice(..LARGE_BYTES), ..create_record("a", 1, LARGE_BYTES) };
        insert_record(&mut cache, record);
        assert!(cache.find_value(&"a".into(), WriteId(1)).is_some());
        assert!(buffer.is_unique());
    }

    #[test]
    fn value_in_a_segment_is_found_by_its_key_and_write_id_in_either_direction() {
        for direction in [Direction::Forward, Direction::Reverse] {
            let mut records =
                vec![create_record("a", 1, 3), create_record("b", 2, 5), create_record("c", 3, 7)];
            records.sort_by(|first, second| direction.compare_keys(&first.key, &second.key));
            let create_row = |record: &Record| {
                (record.key.clone(), Entry::new(record.version, Some(&record.value)))
            };
            let entries: Vec<_> = records.iter().map(create_row).collect();
            let digest = Digest::from_entries(&entries);
            let values = records.iter().flat_map(|record| record.value.clone()).collect();
            let whole_segments =
                vec![(digest, KnownSegment { entries: entries.into(), values: Some(values) })];
            let page = DecodedPage { records, whole_segments, ..DecodedPage::default() };
            let mut cache = ReadCache::new(None);
            cache.insert_page(direction, &page, Vec::new());

            assert_eq!(cache.items.len(), 1);
            for Record { key, version, value, .. } in &page.records {
                assert_eq!(cache.find_value(key, version.write_id).as_ref(), Some(value));
            }
            assert_eq!(cache.find_value(&"b".into(), WriteId(1)), None);
            let Rows(rows) = cache.find_segment(digest).expect("the segment is cached");
            assert!(
                rows.iter()
                    .map(|(_, (_, value))| value)
                    .eq(page.records.iter().map(|record| &record.value))
            );
        }
    }
}
