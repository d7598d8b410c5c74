//! Decodes and verifies the values of a merged page into one buffer.
//!
//! Consecutive short values are decoded first and then verified together. If one of them fails, each
//! is decoded again by itself, which also tries other subsets of its fragments.

use std::{collections::VecDeque, iter::Peekable, ops::Range};

use bytes::Bytes;

use crate::{
    batch_hash::{LANE_COUNT, MAX_LANE_BYTES, hash_short_values},
    erasure::Decoder,
    quorum::DATA_FRAGMENT_COUNT,
    resolve::{MergedPage, ResolvedRow},
};

/// Fewer values take less time to hash one by one.
const MIN_BATCH_ROWS: usize = 3;

/// A row, and the range of its verified value in [`PageDecoder::into_values`] if it has one.
pub type DecodedRow<'a> = (ResolvedRow<'a>, Option<Range<usize>>);

/// Iterates over the rows of a page with their values.
pub struct PageDecoder<'a> {
    rows: Peekable<MergedPage<'a>>,
    reads_values: bool,
    decoder: Decoder,
    values: Vec<u8>,
    batch: VecDeque<DecodedRow<'a>>,
}

impl<'a> PageDecoder<'a> {
    /// Starts at the first row of `page`. It decodes nothing unless `reads_values` is true.
    pub fn new(page: MergedPage<'a>, reads_values: bool) -> PageDecoder<'a> {
        let (row_count, fragment_bytes) = page.measure_largest_answer();
        PageDecoder {
            rows: page.peekable(),
            reads_values,
            decoder: Decoder::default(),
            values: Vec::with_capacity(fragment_bytes * DATA_FRAGMENT_COUNT),
            batch: VecDeque::with_capacity(row_count.min(LANE_COUNT)),
        }
    }

    /// Returns the buffer with the values.
    pub fn into_values(self) -> Bytes {
        self.values.into()
    }

    fn decode_next_batch(&mut self) {
        let is_short = |row: &ResolvedRow| row.entry.value_length as usize <= MAX_LANE_BYTES;
        while self.batch.len() < LANE_COUNT
            && let Some(row) = self.rows.next_if(is_short)
        {
            self.batch.push_back((row, None));
        }
        if self.batch.is_empty() {
            self.batch.extend(self.rows.next().map(|row| (row, None)));
        }
        let batch_start = self.values.len();
        if self.batch.len() >= MIN_BATCH_ROWS && self.decode_together() {
            return;
        }
        self.values.truncate(batch_start);
        for (row, range) in &mut self.batch {
            let start = self.values.len();
            let is_decoded = !row.entry.is_tombstone
                && self.decoder.decode_value(row.entry, &row.fragments, &mut self.values);
            *range = is_decoded.then_some(start..self.values.len());
        }
    }

    /// Returns false if a value of the batch fails its hash.
    fn decode_together(&mut self) -> bool {
        for (ResolvedRow { entry, fragments, .. }, range) in &mut self.batch {
            let start = self.values.len();
            if !entry.is_tombstone
                && self.decoder.decode_padded(
                    entry.get_fragment_length(),
                    fragments,
                    &mut self.values,
                )
            {
                self.values.truncate(start + entry.value_length as usize);
                *range = Some(start..self.values.len());
            }
        }
        let get_value = |lane| Some(&self.values[self.batch.get(lane)?.1.clone()?]);
        let hashes =
            hash_short_values(&std::array::from_fn(|lane| get_value(lane).unwrap_or_default()));
        self.batch
            .iter()
            .zip(hashes)
            .all(|((row, range), hash)| range.is_none() || hash == row.entry.value_hash)
    }
}

impl<'a> Iterator for PageDecoder<'a> {
    type Item = DecodedRow<'a>;

    #[inline]
    fn next(&mut self) -> Option<DecodedRow<'a>> {
        if !self.reads_values {
            return Some((self.rows.next()?, None));
        }
        if self.batch.is_empty() {
            self.decode_next_batch();
        }
        self.batch.pop_front()
    }
}
