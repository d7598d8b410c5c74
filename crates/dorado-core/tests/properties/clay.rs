//! The Clay-coded fragments of large values, over all erasure patterns and lost indexes.

use bytes::Bytes;
use dorado_core::erasure::{self, Decoder};

/// Empty, plain only, either side of the threshold, and with and without a suffix.
const VALUE_LENGTHS: [usize; 8] = [0, 1, 250, 4_000, 40_950, 40_951, 100_000, 102_400];

fn generate_value(length: usize) -> Vec<u8> {
    let mut value = vec![0; length];
    blake3::Hasher::new().update(&(length as u64).to_le_bytes()).finalize_xof().fill(&mut value);
    value
}

fn compute_fractions(fragments: &[Bytes; 14], lost_index: usize) -> [Vec<u8>; 14] {
    let mut shares: [Vec<u8>; 14] = Default::default();
    for index in (0..14).filter(|&index| index != lost_index) {
        erasure::compute_share(lost_index, index, &fragments[index], &mut shares[index]);
    }
    shares
}

fn rebuild_fragment(lost_index: usize, shares: &[Vec<u8>; 14], length: usize) -> Option<Vec<u8>> {
    let shares = shares.each_ref().map(Vec::as_slice);
    Decoder::default().rebuild_fragment(lost_index, &shares, length)
}

#[test]
fn code_rebuilds_every_index_of_large_values_only() {
    for value in VALUE_LENGTHS.map(generate_value) {
        let fragments = erasure::encode_value(&value);
        for (lost_index, fragment) in fragments.iter().enumerate() {
            assert_eq!(fragment.len(), erasure::get_fragment_length(value.len()));
            let shares = compute_fractions(&fragments, lost_index);
            let expected = (value.len() > 40_950).then(|| fragment.to_vec());
            assert_eq!(rebuild_fragment(lost_index, &shares, fragment.len()), expected);
            if value.len() == 100_000 {
                assert_eq!(shares.concat().len(), 32_816);
            }
        }
    }
}

#[test]
fn code_decodes_any_10_fragments_and_rejects_9() {
    for value in [250, 40_951, 43_777].map(generate_value) {
        let fragments = erasure::encode_value(&value);
        let (mut decoder, length) = (Decoder::default(), fragments[0].len());
        for mask in (0..1u32 << 14).filter(|mask| mask.count_ones() >= 9) {
            let slices = std::array::from_fn(|i| (mask >> i & 1 == 1).then_some(&fragments[i][..]));
            let mut output = Vec::new();
            let is_decoded = decoder.decode_padded(length, &slices, &mut output);
            assert_eq!(is_decoded, mask.count_ones() >= 10, "mask {mask:014b}");
            output.truncate(value.len());
            assert!(output == if is_decoded { &value[..] } else { &[] }, "mask {mask:014b}");
        }
    }
}

#[test]
fn parity_matches_the_stored_format() {
    let parity = erasure::encode_value(&generate_value(100_000))[10..].concat();
    assert_eq!(&blake3::hash(&parity).to_hex()[..16], "dd3773702225d3de");
}

#[test]
fn repair_rejects_invalid_lengths_and_indexes() {
    let fragments = erasure::encode_value(&generate_value(100_000));
    let shares = compute_fractions(&fragments, 3);
    assert_eq!(rebuild_fragment(14, &shares, 10_008), None);
    for index in (0..14).filter(|&index| index != 3) {
        let mut shares = shares.clone();
        shares[index].pop();
        assert_eq!(rebuild_fragment(3, &shares, 10_008), None);
    }
}

#[test]
fn repair_rejects_a_corrupt_share() {
    let fragments = erasure::encode_value(&generate_value(100_000));
    let shares = compute_fractions(&fragments, 0);
    for helper_index in 1..14 {
        // The last 40 offsets cover the suffix, the checksum and the trailer.
        let length = shares[helper_index].len();
        for offset in (0..length - 40).step_by(39).chain(length - 40..length) {
            let mut shares = shares.clone();
            shares[helper_index][offset] ^= 1;
            assert_eq!(rebuild_fragment(0, &shares, 10_008), None, "{helper_index} at {offset}");
        }
    }
}

#[test]
fn repair_rejects_a_fragment_of_another_value_or_index() {
    let fragments = erasure::encode_value(&generate_value(100_000));
    let other_fragments = erasure::encode_value(&generate_value(99_999));
    for index in 1..14 {
        for replacement in [&other_fragments[index], &fragments[index - 1]] {
            let mut fragments = fragments.clone();
            fragments[index] = replacement.clone();
            let shares = compute_fractions(&fragments, 0);
            assert_eq!(rebuild_fragment(0, &shares, 10_008), None);
        }
    }
}
