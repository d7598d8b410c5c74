//! Decodes and verifies the values of a merged page.
//!
//! A segment on which all answers agree is decoded whole: its concatenated fragments are one
//! codeword, so missing data fragments cost one matrix multiplication. Elsewhere the rows are merged
//! one by one. Short values are verified 16 at a time. If one of them fails, each is decoded again
//! by itself, which also tries other subsets of its fragments.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{
    Entry, Key, SlotSet, ValueHash,
    batch_hash::{LANE_COUNT, MAX_LANE_BYTES, hash_short_values},
    erasure::{Decoder, FragmentSlices},
    packing::append_short,
    page::{Digest, is_whole_segment},
    quorum::SLOT_COUNT,
    resolve::{KnownSegment, MergedPage, ResolvedRow, ResolvedSegment},
};

/// Fewer values take less time to hash one by one.
const MIN_BATCH_ROWS: usize = 3;

/// The newest entry of one key among the answers, with its value.
pub struct DecodedRow<'a> {
    /// The key.
    pub key: &'a Key,
    /// The entry with the highest version.
    pub entry: &'a Entry,
    /// The slots that answered with this entry.
    pub holders: SlotSet,
    /// The verified value, or else the fragments that the answers had. It is empty for a tombstone,
    /// and if values are not read.
    pub value: Result<Bytes, Box<FragmentSlices<'a>>>,
}

/// Iterates over the rows of a page with their values.
pub struct PageDecoder<'a> {
    page: MergedPage<'a>,
    reads_values: bool,
    decoder: Decoder,
    decoded_rows: VecDeque<DecodedRow<'a>>,
    is_at_start: bool,
    /// The segments that were decoded whole or were cached, with their values. It leaves out those
    /// that the bounds of the query have cut, which other pages seldom have.
    pub whole_segments: Vec<(Digest, KnownSegment)>,
}

/// Returns true if `values` is the concatenation of the values of `entries`.
pub(crate) fn verify_values<'e>(
    entries: impl Iterator<Item = &'e Entry>,
    mut values: &[u8],
) -> bool {
    let verify_lanes = |lanes: &[&[u8]; LANE_COUNT], expected: &[ValueHash]| match expected.len() {
        ..MIN_BATCH_ROWS => {
            lanes.iter().zip(expected).all(|(value, hash)| ValueHash::from_value(value) == *hash)
        }
        _ => hash_short_values(lanes).starts_with(expected),
    };
    let mut lanes = [&[][..]; LANE_COUNT];
    let mut expected = [ValueHash::default(); LANE_COUNT];
    let mut lane_count = 0;
    let mut is_valid = true;
    for entry in entries.filter(|entry| !entry.is_tombstone) {
        let Some(value) = values.split_off(..entry.value_length as usize) else { return false };
        if value.len() > MAX_LANE_BYTES {
            is_valid &= ValueHash::from_value(value) == entry.value_hash;
            continue;
        }
        (lanes[lane_count], expected[lane_count]) = (value, entry.value_hash);
        lane_count = (lane_count + 1) % LANE_COUNT;
        if lane_count == 0 {
            is_valid &= verify_lanes(&lanes, &expected);
        }
    }
    is_valid && verify_lanes(&lanes, &expected[..lane_count])
}

/// Returns the concatenated values of `rows`, if all are valid. It takes one matrix multiplication,
/// so it uses only the fragment indexes that every row has, and only short values.
pub fn decode_rows<'r>(
    decoder: &mut Decoder,
    rows: impl Iterator<Item = (&'r Entry, FragmentSlices<'r>)> + Clone,
) -> Option<Bytes> {
    let entries = rows.clone().map(|(entry, _)| entry);
    let column_bytes = entries.clone().map(Entry::get_fragment_length).sum();
    let mut columns: [Vec<u8>; SLOT_COUNT] = Default::default();
    for (_, fragments) in rows {
        for (column, fragment) in columns.iter_mut().zip(fragments) {
            if let Some(fragment) = fragment {
                column.reserve(usize::saturating_sub(column_bytes, column.len()));
                append_short(column, fragment);
            }
        }
    }
    let values =
        decoder.decode_columns(entries.clone(), &columns.each_ref().map(|x| Some(&x[..])))?;
    verify_values(entries, &values).then(|| values.into())
}

impl<'a> PageDecoder<'a> {
    /// Starts at the first row of `page`. It decodes nothing unless `reads_values` is true.
    pub fn new(page: MergedPage<'a>, reads_values: bool) -> PageDecoder<'a> {
        PageDecoder {
            page,
            reads_values,
            decoder: Decoder::default(),
            decoded_rows: VecDeque::new(),
            is_at_start: true,
            whole_segments: Vec::new(),
        }
    }

    /// Returns the concatenated values of `segment`, if all of them are valid.
    fn decode_segment(&mut self, segment: &ResolvedSegment) -> Option<Bytes> {
        if let Some(values) = &segment.known.values {
            return Some(values.clone());
        }
        let entries = segment.known.entries.iter().map(|(_, entry)| entry);
        let values = self.decoder.decode_columns(entries.clone(), &segment.fragments)?;
        verify_values(entries, &values).then(|| values.into())
    }

    /// Queues the next rows without their values.
    fn list_next_rows(&mut self) {
        let create_row =
            |key, entry, holders| DecodedRow { key, entry, holders, value: Ok(Bytes::new()) };
        let Some(ResolvedSegment { known, holders, .. }) = self.page.peek_segment() else {
            let row = self.page.next().map(|row| create_row(row.key, row.entry, row.holders));
            return self.decoded_rows.extend(row);
        };
        let rows = known.entries.iter().map(|(key, entry)| create_row(key, entry, holders));
        self.decoded_rows.extend(rows);
        self.page.skip_segment();
    }

    fn decode_next_rows(&mut self) {
        let is_at_start = std::mem::take(&mut self.is_at_start);
        if let Some(segment) = self.page.peek_segment()
            && let Some(mut values) = self.decode_segment(&segment)
        {
            let entries = &segment.known.entries;
            if !is_at_start && is_whole_segment(entries) {
                let known = KnownSegment { entries: entries.clone(), values: Some(values.clone()) };
                self.whole_segments.push((segment.digest, known));
            }
            self.decoded_rows.extend(entries.iter().map(|(key, entry)| {
                let value = Ok(values.split_to(entry.get_value_bytes()));
                DecodedRow { key, entry, holders: segment.holders, value }
            }));
            return self.page.skip_segment();
        }
        let is_long = |row: &ResolvedRow| row.entry.value_length as usize > MAX_LANE_BYTES;
        let mut rows = Vec::new();
        while rows.len() < LANE_COUNT
            && (rows.is_empty() || self.page.peek_segment().is_none())
            && let Some(row) = self.page.next()
        {
            rows.push(row);
            if rows.last().is_some_and(is_long) {
                break;
            }
        }
        // A long value is hashed by itself.
        let mut values = self.decode_together(&rows[..rows.partition_point(|row| !is_long(row))]);
        for row in rows {
            let values = values.as_mut().filter(|_| !is_long(&row));
            let ResolvedRow { key, entry, holders, fragments } = row;
            let value = match values {
                Some(values) => Ok(values.split_to(entry.get_value_bytes())),
                None => self.decode_alone(entry, &fragments).ok_or_else(|| Box::new(fragments)),
            };
            self.decoded_rows.push_back(DecodedRow { key, entry, holders, value });
        }
    }

    /// Returns the concatenated values of `rows`, if there are several and all are valid.
    fn decode_together(&mut self, rows: &[ResolvedRow]) -> Option<Bytes> {
        (rows.len() >= MIN_BATCH_ROWS).then_some(())?;
        let mut values = Vec::new();
        for ResolvedRow { entry, fragments, .. } in rows {
            let end = values.len() + entry.get_value_bytes();
            let length = entry.get_fragment_length();
            self.decoder.decode_padded(length, fragments, &mut values).then_some(())?;
            values.truncate(end);
        }
        verify_values(rows.iter().map(|row| row.entry), &values).then(|| values.into())
    }

    fn decode_alone(&mut self, entry: &Entry, fragments: &FragmentSlices) -> Option<Bytes> {
        let mut value = Vec::new();
        (entry.is_tombstone || self.decoder.decode_value(entry, fragments, &mut value))
            .then(|| value.into())
    }
}

impl<'a> Iterator for PageDecoder<'a> {
    type Item = DecodedRow<'a>;

    #[inline]
    fn next(&mut self) -> Option<DecodedRow<'a>> {
        if self.decoded_rows.is_empty() {
            if self.reads_values { self.decode_next_rows() } else { self.list_next_rows() }
        }
        self.decoded_rows.pop_front()
    }
}
