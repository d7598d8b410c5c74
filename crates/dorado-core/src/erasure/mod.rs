//! The 10+4 erasure code: plain Reed-Solomon for small values, and for values above 40,950 bytes
//! mostly a Clay code, which couples Reed-Solomon codewords so that one fragment is cheap to rebuild.
//!
//! A large value is cut into 10 equal payloads, as in the plain code. The longest prefix of each
//! payload that 256 divides uses the Clay code, and the suffix uses the plain code, so there is no
//! further padding. Prefixes and suffixes are separate codewords of codes that decode from any 10
//! fragments, so whole fragments do too. The split depends only on the fragment length.
//!
//! Repair from shares never sees the value, so it cannot check the value hash, and the shares have
//! no redundancy. Each large fragment therefore ends with a trailer: the sum of the checksums of
//! all 14 payloads, computed by the writer. Helpers send the checksums of 13 payloads, which
//! leaves the expected checksum of the rebuilt one.

mod clay;
mod plain;

use bytes::Bytes;
use clay::{BLOCK_BYTES, GRID_WIDTH, LAYER_COUNT};
use plain::PlainDecoder;

use crate::{
    Entry, ValueHash,
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
};

/// The fragments at hand for one value, by index.
pub type FragmentSlices<'a> = [Option<&'a [u8]>; SLOT_COUNT];

/// Below this payload length, the cost per sub-chunk would dominate encoding and decoding.
const MIN_PAYLOAD_BYTES: usize = LAYER_COUNT * BLOCK_BYTES;
/// A longer value gets a buffer of its own, and is hashed while it is in the CPU's cache.
pub const MAX_COLUMN_VALUE_BYTES: usize = 16 << 10;
const CHECKSUM_BYTES: usize = size_of::<u64>();

/// Returns the length of each fragment of a value of `value_length` bytes.
pub fn get_fragment_length(value_length: usize) -> usize {
    let payload_length = value_length.div_ceil(DATA_FRAGMENT_COUNT);
    payload_length + if payload_length < MIN_PAYLOAD_BYTES { 0 } else { CHECKSUM_BYTES }
}

/// Returns true if fragments of `length` bytes can be rebuilt from shares.
pub fn is_clay_coded(length: usize) -> bool {
    length >= MIN_PAYLOAD_BYTES + CHECKSUM_BYTES
}

/// Returns the prefix and suffix lengths of a Clay-coded fragment of `length` bytes.
fn split_length(length: usize) -> (usize, usize) {
    let payload_length = length - CHECKSUM_BYTES;
    (payload_length - payload_length % LAYER_COUNT, payload_length % LAYER_COUNT)
}

/// The seed makes the checksum of a payload differ at every other index.
fn compute_checksum(index: usize, payload: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(payload, index as u64)
}

/// Returns the 14 fragments of `value`.
pub fn encode_value(value: &[u8]) -> [Bytes; SLOT_COUNT] {
    let length = get_fragment_length(value.len());
    if !is_clay_coded(length) {
        return plain::encode_value(value);
    }
    let (prefix_length, _) = split_length(length);
    let payload_length = length - CHECKSUM_BYTES;
    let mut buffer = vec![0; length * SLOT_COUNT];
    for (source, target) in value.chunks(payload_length).zip(buffer.chunks_mut(length)) {
        target[..source.len()].copy_from_slice(source);
    }
    let (data, parity) = buffer.split_at_mut(length * DATA_FRAGMENT_COUNT);
    let prefixes = std::array::from_fn(|index| data.get(index * length..)?.get(..prefix_length));
    let prefixes = clay::recover_fragments(&prefixes, prefix_length).expect("10 are present");
    let suffixes: Vec<_> = data.chunks(length).map(|f| &f[prefix_length..payload_length]).collect();
    let suffixes = plain::encode_value(&suffixes.concat());
    for (index, fragment) in (DATA_FRAGMENT_COUNT..).zip(parity.chunks_mut(length)) {
        fragment[..prefix_length].copy_from_slice(&prefixes[index]);
        fragment[prefix_length..payload_length].copy_from_slice(&suffixes[index]);
    }
    let trailer = (buffer.chunks(length).enumerate())
        .map(|(index, fragment)| compute_checksum(index, &fragment[..payload_length]))
        .fold(0, u64::wrapping_add);
    for fragment in buffer.chunks_mut(length) {
        fragment[payload_length..].copy_from_slice(&trailer.to_le_bytes());
    }
    let buffer = Bytes::from(buffer);
    std::array::from_fn(|index| buffer.slice(index * length..(index + 1) * length))
}

/// Returns true for the 10 lowest indexes other than `lost_index`.
fn is_suffix_source(lost_index: usize, helper_index: usize) -> bool {
    helper_index != lost_index
        && helper_index < DATA_FRAGMENT_COUNT + usize::from(lost_index < DATA_FRAGMENT_COUNT)
}

/// Appends to `output` the share of one value's `fragment` for the repair of `lost_index`: a
/// quarter of the prefix, the suffix if needed, the checksum and the trailer. Returns false,
/// appending nothing, if `fragment` is not Clay-coded or `lost_index` is not below 14.
pub fn compute_share(
    lost_index: usize,
    helper_index: usize,
    fragment: &[u8],
    output: &mut Vec<u8>,
) -> bool {
    if lost_index >= SLOT_COUNT || !is_clay_coded(fragment.len()) {
        return false;
    }
    let (payload, trailer) = fragment.split_at(fragment.len() - CHECKSUM_BYTES);
    let (prefix, suffix) = payload.split_at(split_length(fragment.len()).0);
    clay::compute_share(lost_index, prefix, output);
    if is_suffix_source(lost_index, helper_index) {
        output.extend_from_slice(suffix);
    }
    output.extend_from_slice(&compute_checksum(helper_index, payload).to_le_bytes());
    output.extend_from_slice(trailer);
    true
}

/// Decodes values and rebuilds fragments. Reusing one is faster than creating many.
#[derive(Default)]
pub struct Decoder {
    plain: PlainDecoder,
}

impl Decoder {
    /// Appends the value of `entry` to `output` if `fragments` decode to its hash. Returns false,
    /// appending nothing, otherwise.
    pub fn decode_value(
        &mut self,
        entry: &Entry,
        fragments: &FragmentSlices,
        output: &mut Vec<u8>,
    ) -> bool {
        let mut decode_subset = |subset: &FragmentSlices| {
            let offset = output.len();
            let has_quorum = self.decode_padded(entry.get_fragment_length(), subset, output);
            output.truncate(offset + entry.value_length as usize);
            let is_valid =
                has_quorum && ValueHash::from_value(&output[offset..]) == entry.value_hash;
            if !is_valid {
                output.truncate(offset);
            }
            is_valid
        };
        // A fragment can be wrong although its checksum matches, after an error in memory.
        decode_subset(fragments)
            || (0..SLOT_COUNT).filter(|&index| fragments[index].is_some()).any(|index| {
                let mut subset = *fragments;
                subset[index] = None;
                decode_subset(&subset)
            })
    }

    /// Appends the value and its padding to `output`, unverified. Returns false, appending nothing,
    /// if fewer than 10 of `fragments` have `length` bytes.
    pub fn decode_padded(
        &mut self,
        length: usize,
        fragments: &FragmentSlices,
        output: &mut Vec<u8>,
    ) -> bool {
        if !is_clay_coded(length) {
            return self.plain.decode_padded(length, fragments, output);
        }
        let (prefix_length, suffix_length) = split_length(length);
        let payload_length = prefix_length + suffix_length;
        let payloads = fragments.map(|f| Some(&f.filter(|f| f.len() == length)?[..payload_length]));
        if !payloads[..DATA_FRAGMENT_COUNT].contains(&None) {
            return self.plain.decode_padded(payload_length, &payloads, output);
        }
        let prefixes = payloads.map(|payload| Some(&payload?[..prefix_length]));
        let Some(recovered) = clay::recover_fragments(&prefixes, prefix_length) else {
            return false;
        };
        let suffixes = payloads.map(|payload| Some(&payload?[prefix_length..]));
        let suffixes = self.decode_suffixes(suffix_length, &suffixes);
        for index in 0..DATA_FRAGMENT_COUNT {
            output.extend_from_slice(prefixes[index].unwrap_or(&recovered[index]));
            output.extend_from_slice(&suffixes[index * suffix_length..][..suffix_length]);
        }
        true
    }

    /// Returns the concatenated values of `entries`, unverified. Each of `columns` is one index's
    /// fragments of all of them. Returns `None` if a value is long, or fewer than 10 are complete.
    pub fn decode_columns<'e>(
        &mut self,
        entries: impl Iterator<Item = &'e Entry> + Clone,
        columns: &FragmentSlices,
    ) -> Option<Vec<u8>> {
        let lengths = entries.map(|entry| entry.value_length as usize);
        (lengths.clone().all(|length| length <= MAX_COLUMN_VALUE_BYTES))
            .then(|| self.plain.decode_columns(lengths, columns))?
    }

    fn decode_suffixes(&mut self, length: usize, suffixes: &FragmentSlices) -> Vec<u8> {
        let mut data = Vec::with_capacity(length * DATA_FRAGMENT_COUNT);
        let is_decoded = self.plain.decode_padded(length, suffixes, &mut data);
        assert!(is_decoded, "fewer than 10 suffixes have {length} bytes");
        data
    }

    /// Returns fragment `lost_index` of `length` bytes, verified against the helpers' trailer.
    /// `shares[lost_index]` is ignored. The caller must ensure that the helpers read the intended
    /// version. Returns `None` if `length` is not Clay-coded, `lost_index` is not below 14, or a share
    /// is absent or corrupt. The caller must then decode the value from 10 whole fragments.
    pub fn rebuild_fragment(
        &mut self,
        lost_index: usize,
        shares: &[&[u8]; SLOT_COUNT],
        length: usize,
    ) -> Option<Vec<u8>> {
        if lost_index >= SLOT_COUNT || !is_clay_coded(length) {
            return None;
        }
        let (prefix_length, suffix_length) = split_length(length);
        let mut prefix_fractions = [&[][..]; SLOT_COUNT];
        let mut suffixes = [None; SLOT_COUNT];
        let mut expected_trailer = None;
        let mut checksum_sum = 0u64;
        for index in (0..SLOT_COUNT).filter(|&index| index != lost_index) {
            let (share, &trailer) = shares[index].split_last_chunk()?;
            let (share, &checksum) = share.split_last_chunk()?;
            let (prefix_fraction, suffix) = share.split_at_checked(prefix_length / GRID_WIDTH)?;
            let is_source = is_suffix_source(lost_index, index);
            if suffix.len() != suffix_length * usize::from(is_source)
                || trailer != *expected_trailer.get_or_insert(trailer)
            {
                return None;
            }
            prefix_fractions[index] = prefix_fraction;
            suffixes[index] = is_source.then_some(suffix);
            checksum_sum = checksum_sum.wrapping_add(u64::from_le_bytes(checksum));
        }
        let mut fragment = clay::rebuild_fragment(lost_index, &prefix_fractions, prefix_length)?;
        let suffixes = self.decode_suffixes(suffix_length, &suffixes);
        fragment.reserve_exact(length - prefix_length);
        fragment.extend_from_slice(&plain::encode_value(&suffixes)[lost_index]);
        let trailer =
            checksum_sum.wrapping_add(compute_checksum(lost_index, &fragment)).to_le_bytes();
        fragment.extend_from_slice(&trailer);
        (Some(trailer) == expected_trailer).then_some(fragment)
    }
}
