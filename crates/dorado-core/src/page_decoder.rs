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
    page::Digest,
    resolve::{MergedPage, ResolvedRow, ResolvedSegment},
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
    /// The concatenated, verified values of each segment that was decoded whole.
    pub decoded_segments: Vec<(Digest, Bytes)>,
}

/// Returns true if `values` is the concatenation of the values of `entries`.
fn verify_values<'e>(entries: impl Iterator<Item = &'e Entry>, mut values: &[u8]) -> bool {
    let verify_lanes = |lanes: &[&[u8]; LANE_COUNT], expected: &[ValueHash]| match expected.len() {
        ..MIN_BATCH_ROWS => {
            lanes.iter().zip(expected).all(|(value, hash)| ValueHash::from_value(value) == *hash)
        }
        _ => hash_short_values(lanes).starts_with(expected),
    };
    let (mut lanes, mut expected) = ([&[][..]; LANE_COUNT], [ValueHash::default(); LANE_COUNT]);
    let (mut lane_count, mut is_valid) = (0, true);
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

/// Returns the length that `entry` has in concatenated values.
pub fn get_value_length(entry: &Entry) -> usize {
    if entry.is_tombstone { 0 } else { entry.value_length as usize }
}

impl<'a> PageDecoder<'a> {
    /// Starts at the first row of `page`. It decodes nothing unless `reads_values` is true.
    pub fn new(page: MergedPage<'a>, reads_values: bool) -> PageDecoder<'a> {
        let (decoder, decoded_rows, decoded_segments) = Default::default();
        PageDecoder { page, reads_values, decoder, decoded_rows, decoded_segments }
    }

    /// Returns the concatenated values of `segment`, if all of them are valid.
    fn decode_segment(&mut self, segment: &ResolvedSegment) -> Option<Bytes> {
        if let Some(values) = segment.cached_values {
            return Some(values.clone());
        }
        let entries = segment.entries.iter().map(|(_, entry)| entry);
        let values = Bytes::from(self.decoder.decode_columns(entries.clone(), &segment.fragments)?);
        verify_values(entries, &values).then(|| {
            self.decoded_segments.push((segment.digest, values.clone()));
            values
        })
    }

    fn decode_next_rows(&mut self) {
        if let Some(segment) = self.page.peek_segment()
            && let Some(mut values) = self.decode_segment(&segment)
        {
            self.decoded_rows.extend(segment.entries.iter().map(|(key, entry)| {
                let value = Ok(values.split_to(get_value_length(entry)));
                DecodedRow { key, entry, holders: segment.holders, value }
            }));
            return self.page.skip_segment();
        }
        let mut rows = Vec::new();
        while rows.len() < LANE_COUNT
            && (rows.is_empty() || self.page.peek_segment().is_none())
            && let Some(row) = self.page.next()
        {
            let is_long = row.entry.value_length as usize > MAX_LANE_BYTES;
            rows.push(row);
            if is_long {
                break;
            }
        }
        let mut values = self.decode_together(&rows);
        for ResolvedRow { key, entry, holders, fragments } in rows {
            let value = match &mut values {
                Some(values) => Ok(values.split_to(get_value_length(entry))),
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
            let end = values.len() + get_value_length(entry);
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
        if !self.reads_values {
            let ResolvedRow { key, entry, holders, .. } = self.page.next()?;
            return Some(DecodedRow { key, entry, holders, value: Ok(Bytes::new()) });
        }
        if self.decoded_rows.is_empty() {
            self.decode_next_rows();
        }
        self.decoded_rows.pop_front()
    }
}
