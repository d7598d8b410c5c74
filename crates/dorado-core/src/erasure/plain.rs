//! The plain Reed-Solomon 10+4 code.
//!
//! A value is padded with zeros and cut into 10 equal data fragments, and 4 parity fragments are
//! computed over GF(2^8). The matrix is a stored format, which a test vector pins.

use std::sync::LazyLock;

use bytes::Bytes;
use rusty_erasure::{Coder, DecodePlan};

use super::FragmentSlices;
use crate::{
    packing::append_short,
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
};

/// The SIMD kernels process the tail of a buffer byte by byte unless it is padded to this length.
const VECTOR_BYTES: usize = 32;

static CODER: LazyLock<Coder> = LazyLock::new(|| {
    let parity_count = SLOT_COUNT - DATA_FRAGMENT_COUNT;
    rusty_erasure::compat::reed_solomon_erasure_matrix(DATA_FRAGMENT_COUNT, parity_count)
        .and_then(rusty_erasure::coder)
        .expect("10+4 is a valid code")
});

/// Returns the 14 fragments of `value`.
pub fn encode_value(value: &[u8]) -> [Bytes; SLOT_COUNT] {
    if value.is_empty() {
        return Default::default();
    }
    let length = value.len().div_ceil(DATA_FRAGMENT_COUNT);
    let stride = length.next_multiple_of(VECTOR_BYTES);
    let mut buffer = vec![0; stride * SLOT_COUNT];
    for (source, target) in value.chunks(length).zip(buffer.chunks_mut(stride)) {
        target[..source.len()].copy_from_slice(source);
    }
    let (data, parity) = buffer.split_at_mut(stride * DATA_FRAGMENT_COUNT);
    let data: Vec<_> = data.chunks(stride).collect();
    let mut parity: Vec<_> = parity.chunks_mut(stride).collect();
    CODER.encode(&data, &mut parity).expect("the fragments have equal lengths");
    let buffer = Bytes::from(buffer);
    std::array::from_fn(|index| buffer.slice(index * stride..index * stride + length))
}

/// Decodes values. It keeps the inverted matrix, because a page's values share their sources.
#[derive(Default)]
pub struct PlainDecoder {
    plan: Option<([bool; SLOT_COUNT], DecodePlan)>,
    scratch: Vec<u8>,
}

impl PlainDecoder {
    /// Appends the 10 data fragments to `output`, unverified. Returns false, appending nothing,
    /// if fewer than 10 of `fragments` have `length` bytes.
    pub fn decode_padded(
        &mut self,
        length: usize,
        fragments: &FragmentSlices,
        output: &mut Vec<u8>,
    ) -> bool {
        if length == 0 {
            return true;
        }
        output.reserve(length * DATA_FRAGMENT_COUNT);
        let data_fragments = &fragments[..DATA_FRAGMENT_COUNT];
        if data_fragments.iter().all(|fragment| fragment.is_some_and(|data| data.len() == length)) {
            data_fragments.iter().flatten().for_each(|data| append_short(output, data));
            return true;
        }
        let fragments = fragments.map(|fragment| fragment.filter(|data| data.len() == length));
        let is_present = fragments.map(|fragment| fragment.is_some());
        if fragments.iter().flatten().count() < DATA_FRAGMENT_COUNT {
            return false;
        }
        let stride = length.next_multiple_of(VECTOR_BYTES);
        self.recover_into_scratch(&fragments, is_present, stride);
        for (index, fragment) in fragments[..DATA_FRAGMENT_COUNT].iter().enumerate() {
            let data = fragment.unwrap_or_else(|| &self.scratch[index * stride..][..length]);
            append_short(output, data);
        }
        true
    }

    /// Returns values of `value_lengths`, concatenated and unverified. Each of `columns` is one
    /// index's fragments of all of them. Returns `None` if fewer than 10 have the expected length.
    pub fn decode_columns(
        &mut self,
        value_lengths: impl Iterator<Item = usize> + Clone,
        columns: &FragmentSlices,
    ) -> Option<Vec<u8>> {
        let get_length = |value_length: usize| value_length.div_ceil(DATA_FRAGMENT_COUNT);
        let column_bytes: usize = value_lengths.clone().map(get_length).sum();
        let columns = columns.map(|column| column.filter(|data| data.len() == column_bytes));
        let is_present = columns.map(|column| column.is_some());
        if columns.iter().flatten().count() < DATA_FRAGMENT_COUNT {
            return None;
        }
        let stride = column_bytes.max(1).next_multiple_of(VECTOR_BYTES);
        if is_present[..DATA_FRAGMENT_COUNT].contains(&false) {
            self.recover_into_scratch(&columns, is_present, stride);
        }
        let columns: [_; DATA_FRAGMENT_COUNT] = std::array::from_fn(|index| {
            columns[index].unwrap_or_else(|| &self.scratch[index * stride..][..column_bytes])
        });
        let mut values = vec![0; column_bytes * DATA_FRAGMENT_COUNT + VECTOR_BYTES];
        let mut offset = 0;
        let mut value_offset = 0;
        for value_length in value_lengths {
            let length = get_length(value_length);
            // A move of a fixed size is one instruction. The next one overwrites its excess.
            if length <= VECTOR_BYTES && offset + VECTOR_BYTES <= column_bytes {
                for (index, column) in columns.iter().enumerate() {
                    values[value_offset + index * length..][..VECTOR_BYTES]
                        .copy_from_slice(&column[offset..][..VECTOR_BYTES]);
                }
            } else {
                for (index, column) in columns.iter().enumerate() {
                    values[value_offset + index * length..][..length]
                        .copy_from_slice(&column[offset..][..length]);
                }
            }
            offset += length;
            value_offset += value_length;
        }
        values.truncate(value_offset);
        Some(values)
    }

    fn recover_into_scratch(
        &mut self,
        fragments: &FragmentSlices,
        is_present: [bool; SLOT_COUNT],
        stride: usize,
    ) {
        self.plan.take_if(|(planned, _)| *planned != is_present);
        let (_, plan) = self.plan.get_or_insert_with(|| {
            let absent: Vec<_> = (0..DATA_FRAGMENT_COUNT).filter(|&i| !is_present[i]).collect();
            let plan = CODER.decode_plan(&is_present, &absent);
            (is_present, plan.expect("any 10 fragments decode"))
        });
        // Each byte column is a codeword of its own, so stale bytes in the padding are harmless.
        self.scratch.resize(stride * SLOT_COUNT, 0);
        let mut sources = [None; SLOT_COUNT];
        let mut targets = Vec::with_capacity(SLOT_COUNT - DATA_FRAGMENT_COUNT);
        for (index, buffer) in self.scratch.chunks_mut(stride).enumerate() {
            if let Some(fragment) = fragments[index] {
                buffer[..fragment.len()].copy_from_slice(fragment);
                sources[index] = Some(&*buffer);
            } else if index < DATA_FRAGMENT_COUNT {
                targets.push(buffer);
            }
        }
        CODER.recover_with(plan, &sources, &mut targets).expect("the plan matches the fragments");
    }
}
