//! A holder's answer to a read: the entries of an interval, as digests, and its fragments.
//!
//! For small values, ten copies of the entries would outweigh the fragments. So a page is cut
//! into segments, every holder sends a digest of each, and only one holder lists its entries.
//! A segment ends at an entry that its write id selects, so holders that differ in one entry still
//! agree on every other segment.

mod builder;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Direction, Entry, HashInterval, Key, KeyInterval, Rectangle, SlotSet, WriteId,
    erasure::MAX_COLUMN_VALUE_BYTES, packed_rows::pack_row, packing::MAX_ROW_COUNT,
    quorum::READ_QUORUM,
};

pub use self::builder::PageBuilder;

/// Mean entries per segment.
pub const MEAN_SEGMENT_ENTRIES: u64 = 64;
/// The parts into which the listing of a page's entries is divided.
pub const LISTING_PART_COUNT: usize = READ_QUORUM;
/// Key and value bytes after which a page ends.
pub const PAGE_BYTES: usize = 2_500_000;
/// The most values, each too long to be cached with its segment, that one page can have.
pub const MAX_LISTED_WRITES: usize = PAGE_BYTES / (MAX_COLUMN_VALUE_BYTES + 1) + 1;

/// Returns true if `entry` is the last of its segment, whatever precedes it. Table blocks record
/// these positions, so the rule is part of the stored format.
#[inline]
pub fn is_segment_end(entry: &Entry) -> bool {
    entry.version.write_id.0.is_multiple_of(MEAN_SEGMENT_ENTRIES)
}

/// Returns true if `entries` end where their segment does, and not only where their page does.
pub fn is_whole_segment(entries: &[(Key, Entry)]) -> bool {
    entries.len() == usize::from(builder::MAX_SEGMENT_ENTRIES)
        || entries.last().is_some_and(|(_, entry)| is_segment_end(entry))
}

/// The XXH3-128 hash of a segment's packed entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "postcard::fixint::le")] pub u128);

impl Digest {
    fn from_packed(packed_entries: &[u8]) -> Digest {
        Digest(xxhash_rust::xxh3::xxh3_128(packed_entries))
    }

    /// Returns the part of a page to which this segment belongs, below [`LISTING_PART_COUNT`].
    pub fn get_listing_part(self) -> usize {
        self.0 as u32 as usize % LISTING_PART_COUNT
    }

    /// Returns the digest of a segment with `entries`.
    pub fn from_entries(entries: &[(Key, Entry)]) -> Digest {
        let mut packed = Vec::new();
        let mut previous_key = &[][..];
        for (key, entry) in entries {
            pack_row(std::mem::replace(&mut previous_key, key), key, entry, &mut packed);
        }
        Digest::from_packed(&packed)
    }
}

/// Returns a checksum of a sequence of writes. A collision costs only time, as values have hashes.
pub fn compute_write_checksum(write_ids: impl IntoIterator<Item = WriteId>) -> [u8; 4] {
    let bytes = Vec::from_iter(write_ids.into_iter().flat_map(|id| id.0.to_le_bytes()));
    (xxhash_rust::xxh3::xxh3_64(&bytes) as u32).to_le_bytes()
}

/// Selects a page. Holders with equal entries answer equal queries with equal digests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageQuery {
    /// The keys to visit, all within one range.
    pub interval: KeyInterval,
    /// The hashes of the keys to visit, all within that range.
    pub hashes: HashInterval,
    /// The order of the entries.
    pub direction: Direction,
    /// Maximum entries, tombstones included.
    pub entry_limit: u32,
    /// Maximum entries that are not tombstones.
    pub value_limit: u32,
    /// Key and value bytes after which the page ends, at most [`PAGE_BYTES`].
    pub byte_limit: usize,
    /// True if the reader decodes values, so that their lengths count towards `byte_limit`.
    pub reads_values: bool,
}

impl PageQuery {
    /// Returns true if a page with these totals has reached a limit.
    #[inline]
    pub fn is_page_full(&self, entry_count: u32, value_count: u32, byte_count: usize) -> bool {
        entry_count >= self.entry_limit.clamp(1, MAX_ROW_COUNT as u32)
            || value_count >= self.value_limit.max(1)
            || byte_count >= self.byte_limit.clamp(1, PAGE_BYTES)
    }

    /// Returns the keys to visit.
    pub fn get_rectangle(&self) -> Rectangle {
        Rectangle { interval: self.interval.clone(), hashes: self.hashes }
    }
}

/// What one holder sends besides the digests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PageContent {
    /// The parts whose entries are listed. See [`Digest::get_listing_part`].
    pub listed_parts: SlotSet,
    /// Segments for which the digest is enough, because the reader has all the rest.
    pub known_segments: Vec<Digest>,
}

/// Consecutive entries of one holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    /// The digest of the entries.
    pub digest: Digest,
    /// The packed entries. Empty unless they are listed.
    #[serde(deserialize_with = "crate::packing::deserialize_shared")]
    pub entries: Bytes,
    /// The holder's fragment of each entry, concatenated. Empty unless the query reads values.
    #[serde(deserialize_with = "crate::packing::deserialize_shared")]
    pub fragments: Bytes,
    /// The ascending indexes of the entries whose fragment the holder lacks.
    pub lacking_indexes: Vec<u16>,
    /// True if only the digest is sent, because an earlier reader has the entries and their values.
    pub is_cached: bool,
}

/// One holder's answer to a [`PageQuery`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// The first part of the queried interval. The segments have all of the holder's entries in it.
    pub coverage: KeyInterval,
    /// The entries in visiting order.
    pub segments: Vec<Segment>,
}

impl Page {
    /// Returns a digest of the covered interval and of every entry in it.
    pub fn compute_digest(&self) -> Digest {
        let digests: Vec<_> = self.segments.iter().map(|segment| segment.digest).collect();
        Digest::from_packed(&crate::packing::encode(&(&self.coverage, digests)))
    }

    /// Returns true if this page covers a first part of `query`, so that its reader advances.
    pub fn is_answer_to(&self, query: &PageQuery) -> bool {
        let has_gap =
            query.interval.get_remainder(&self.coverage, query.direction.reverse()).is_some();
        self.coverage.overlaps(&query.interval) && !has_gap
    }
}
