//! The BLAKE3 hashes of many short values, with one value in each SIMD lane.
//!
//! BLAKE3 is parallel only across chunks of 1 KiB. For a shorter value the library runs one chain of
//! dependent compressions, which was 40% of a scan's work, and it has no stable interface for
//! several inputs. This is the hash of one chunk from the BLAKE3 specification, sections 2.2 and
//! 2.4. It only verifies: writers use the library, so an error here could reject a value but never
//! accept one.

use pulp::Simd;

use crate::ValueHash;

/// The number of values that are hashed together.
pub const LANE_COUNT: usize = 16;
/// The length of a chunk.
pub const MAX_LANE_BYTES: usize = 1024;

const BLOCK_BYTES: usize = 64;
const CHUNK_START: u32 = 1;
const CHUNK_END_AND_ROOT: u32 = 2 | 8;
const IV: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
const MESSAGE_PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

/// One word of every lane.
type Words = [u32; LANE_COUNT];

/// Returns `(first ^ second).rotate_right(bit_count)` in each lane.
#[inline(always)]
fn rotate_difference<S: Simd>(simd: S, first: S::u32s, second: S::u32s, bit_count: u32) -> S::u32s {
    let words = simd.xor_u32s(first, second);
    let low = simd.wrapping_dyn_shr_u32s(words, simd.splat_u32s(bit_count));
    simd.or_u32s(low, simd.wrapping_dyn_shl_u32s(words, simd.splat_u32s(32 - bit_count)))
}

/// The quarter-round function G.
#[inline(always)]
fn mix_words<S: Simd>(
    simd: S,
    state: &mut [S::u32s; 16],
    [a, b, c, d]: [usize; 4],
    message: &[S::u32s],
) {
    for (word, first_rotation, second_rotation) in [(message[0], 16, 12), (message[1], 8, 7)] {
        state[a] = simd.add_u32s(simd.add_u32s(state[a], word), state[b]);
        state[d] = rotate_difference(simd, state[d], state[a], first_rotation);
        state[c] = simd.add_u32s(state[c], state[d]);
        state[b] = rotate_difference(simd, state[b], state[c], second_rotation);
    }
}

/// Compresses one block in every lane, and leaves the chaining values in the first 8 of `states`.
#[inline(always)]
fn compress_blocks<S: Simd>(simd: S, states: &mut [Words; 16], messages: &[Words; 16]) {
    for vector_index in 0..LANE_COUNT / S::U32_LANES {
        let load_vector = |words: &Words| S::as_simd_u32s(words).0[vector_index];
        let mut state = states.each_ref().map(load_vector);
        let mut message = messages.each_ref().map(load_vector);
        for _ in 0..7 {
            mix_words(simd, &mut state, [0, 4, 8, 12], &message[0..]);
            mix_words(simd, &mut state, [1, 5, 9, 13], &message[2..]);
            mix_words(simd, &mut state, [2, 6, 10, 14], &message[4..]);
            mix_words(simd, &mut state, [3, 7, 11, 15], &message[6..]);
            mix_words(simd, &mut state, [0, 5, 10, 15], &message[8..]);
            mix_words(simd, &mut state, [1, 6, 11, 12], &message[10..]);
            mix_words(simd, &mut state, [2, 7, 8, 13], &message[12..]);
            mix_words(simd, &mut state, [3, 4, 9, 14], &message[14..]);
            let previous = message;
            for (word, index) in message.iter_mut().zip(MESSAGE_PERMUTATION) {
                *word = previous[index];
            }
        }
        for (index, words) in states[..8].iter_mut().enumerate() {
            S::as_mut_simd_u32s(words).0[vector_index] =
                simd.xor_u32s(state[index], state[index + 8]);
        }
    }
}

struct LaneHasher<'a>(&'a [&'a [u8]; LANE_COUNT]);

impl pulp::WithSimd for LaneHasher<'_> {
    type Output = [ValueHash; LANE_COUNT];

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) -> Self::Output {
        let block_counts = self.0.map(|value| value.len().div_ceil(BLOCK_BYTES).max(1));
        let mut states = [Words::default(); 16];
        let mut messages = [Words::default(); 16];
        states[..8].copy_from_slice(&IV.map(|word| [word; LANE_COUNT]));
        // Words 12 and 13 are the chunk counter, which stays 0.
        states.copy_within(..4, 8);
        let mut hashes = [ValueHash::default(); LANE_COUNT];
        for block_index in 0..block_counts.into_iter().max().unwrap_or(0) {
            for (lane, value) in self.0.iter().enumerate() {
                let remainder = value.get(block_index * BLOCK_BYTES..).unwrap_or_default();
                let mut padded = [0; BLOCK_BYTES];
                let block = remainder.first_chunk().unwrap_or_else(|| {
                    padded[..remainder.len()].copy_from_slice(remainder);
                    &padded
                });
                for (words, bytes) in messages.iter_mut().zip(block.as_chunks().0) {
                    words[lane] = u32::from_le_bytes(*bytes);
                }
                states[14][lane] = remainder.len().min(BLOCK_BYTES) as u32;
                states[15][lane] = if block_index == 0 { CHUNK_START } else { 0 }
                    | if remainder.len() <= BLOCK_BYTES { CHUNK_END_AND_ROOT } else { 0 };
            }
            compress_blocks(simd, &mut states, &messages);
            for lane in (0..LANE_COUNT).filter(|&lane| block_counts[lane] == block_index + 1) {
                for (bytes, words) in hashes[lane].0.as_chunks_mut().0.iter_mut().zip(&states) {
                    *bytes = words[lane].to_le_bytes();
                }
            }
        }
        hashes
    }
}

/// Returns [`ValueHash::from_value`] of each of `values`, which have at most [`MAX_LANE_BYTES`].
pub fn hash_short_values(values: &[&[u8]; LANE_COUNT]) -> [ValueHash; LANE_COUNT] {
    pulp::Arch::new().dispatch(LaneHasher(values))
}
